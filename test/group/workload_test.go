package group

import (
	"context"
	_ "embed"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

//go:embed testdata/violations.sql
var violationQuery string

const oldestShipment = "(SELECT min(shipment_id) FROM shipments WHERE account_id = {account})"

// transactions keep the invariants of violations.sql. A new shipment takes the newest carrier that its side has.
var transactions = []string{
	`INSERT INTO shipments (shipment_id, account_id, carrier, weight_grams)
		SELECT {id}, {account}, code, 2 FROM carriers ORDER BY revision DESC LIMIT 1;
	WITH added AS (INSERT INTO items (shipment_id, account_id, quantity, sizes)
		SELECT {id}, {account}, n, ARRAY[n] FROM generate_series(1, 3) n RETURNING id)
	INSERT INTO labels SELECT 'N' || id, id, {account} FROM added;
	INSERT INTO events (kind, shipment_id, account_id, payload)
		VALUES (0, {id}, {account}, NULL), (1, {id}, {account}, repeat(md5('{id}'), 100));
	UPDATE accounts SET quantity = quantity + 6 WHERE id = {account}`,

	`UPDATE accounts SET quantity = quantity - (SELECT coalesce(sum(quantity), 0) FROM items WHERE shipment_id = ` +
		oldestShipment + `) WHERE id = {account};
	DELETE FROM shipments WHERE account_id = {account} AND shipment_id = ` + oldestShipment,

	// These updates leave TOAST values unchanged, and move a row to another partition.
	`UPDATE events SET retry_count = retry_count + 1
		WHERE shipment_id = (SELECT max(shipment_id) FROM shipments WHERE account_id = {account});
	UPDATE events SET kind = 1 - kind WHERE shipment_id = ` + oldestShipment,
}

// carrierTransaction adds a carrier, and updates another without its TOAST value.
const carrierTransaction = `INSERT INTO carriers VALUES ('n{id}', 'New {id}', {id});
	UPDATE carriers SET name = 'Renamed {id}' WHERE code = 'c' || {id} % 10`

// routedLoad writes the group on its write sides, and checks the invariants in every store.
type routedLoad struct {
	*cluster
	lastID, writeCount, checkCount atomic.Int64
	// isChecking must be false while a sink may be incomplete.
	isChecking atomic.Bool
	goroutines *errgroup.Group
	running    context.Context
	cancel     context.CancelFunc
}

func (c *cluster) startWorkload() *routedLoad {
	const writerCount, pause = 3, 10 * time.Millisecond
	ctx, cancel := context.WithCancel(c.Context())
	w := &routedLoad{cluster: c, cancel: cancel}
	w.goroutines, w.running = errgroup.WithContext(ctx)
	w.lastID.Store(1_000_000)
	repeat := func(interval time.Duration, step func() error) {
		w.goroutines.Go(func() error {
			for wait.Sleep(w.running, interval) {
				if err := step(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for seed := range writerCount {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		repeat(pause, func() error {
			return w.writeAccount(1+random.IntN(accountCount), transactions[random.IntN(len(transactions))])
		})
	}
	repeat(10*pause, func() error {
		_, err := c.source.Exec(c.Context(), w.expand(carrierTransaction, 0))
		return err
	})
	repeat(10*pause, w.checkStores)
	return w
}

func (w *routedLoad) expand(statements string, account int) string {
	return strings.NewReplacer("{id}", fmt.Sprint(w.lastID.Add(1)), "{account}", strconv.Itoa(account)).Replace(statements)
}

// writeAccount first locks the account's row, which serializes its transactions.
func (w *routedLoad) writeAccount(account int, statements string) error {
	statements = w.expand("UPDATE accounts SET write_count = write_count + 1 WHERE id = {account}; "+statements, account)
	err := w.router.RunTransaction(w.Context(), account, func(tx pgx.Tx) error {
		_, err := tx.Exec(w.Context(), statements)
		return err
	})
	if err != nil {
		return fmt.Errorf("write account %d: %w", account, err)
	}
	w.writeCount.Add(1)
	return nil
}

func (w *routedLoad) checkStores() error {
	if !w.isChecking.Load() {
		return nil
	}
	for _, checked := range w.listStores() {
		var violations string
		if err := checked.QueryRow(w.Context(), violationQuery).Scan(&violations); err != nil {
			return err
		} else if violations != "" {
			return fmt.Errorf("%s has %s", checked.name, violations)
		}
	}
	w.checkCount.Add(1)
	return nil
}

// waitForProgress returns after more writes, and after more checks if those are on.
func (w *routedLoad) waitForProgress() {
	w.Helper()
	writeCount, checkCount := w.writeCount.Load()+100, w.checkCount.Load()+3
	for w.writeCount.Load() < writeCount || w.isChecking.Load() && w.checkCount.Load() < checkCount {
		if !wait.Sleep(w.running, 10*time.Millisecond) {
			w.Fatal(w.goroutines.Wait())
		}
	}
}

// stop fails the test unless every write succeeded, and every store has each of them once.
func (w *routedLoad) stop() {
	w.Helper()
	w.cancel()
	w.require(w.goroutines.Wait())
	w.requireEqualStores()
	if count := w.source.queryTexts("SELECT sum(write_count)::text FROM accounts")[0]; count != fmt.Sprint(w.writeCount.Load()) {
		w.Fatalf("the accounts count %s writes, and %d were acknowledged", count, w.writeCount.Load())
	}
}
