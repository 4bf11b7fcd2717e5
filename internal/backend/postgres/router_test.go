package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/pgroute"
)

func TestRouterAppliesEachTransactionOnce(t *testing.T) {
	s := newSplit(t, "counters", "account_id", "CREATE TABLE counters (account_id int PRIMARY KEY, value int); INSERT INTO counters SELECT generate_series(0, 3), 0")
	router := pgroute.New("counters", pgroute.Table{Database: s.source}, []pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}})
	var isStopped atomic.Bool
	var total atomic.Int64
	var clients sync.WaitGroup
	stop := func() {
		isStopped.Store(true)
		clients.Wait()
	}
	defer stop()
	for account := range 4 {
		clients.Go(func() {
			for expected := 0; !isStopped.Load(); expected++ {
				err := router.RunTransaction(s.ctx, account, func(tx pgx.Tx) error {
					var value int
					if err := tx.QueryRow(s.ctx, "SELECT value FROM counters WHERE account_id = $1", account).Scan(&value); err != nil || value != expected {
						return errors.Join(err, fmt.Errorf("account %d has value %d, expected %d", account, value, expected))
					}
					_, err := tx.Exec(s.ctx, "UPDATE counters SET value = $2 WHERE account_id = $1", account, value+1)
					return err
				})
				if err != nil {
					t.Error(err)
					return
				}
				total.Add(1)
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	s.start()
	for i := range 5 {
		s.handOff(i%2 == 0)
		time.Sleep(150 * time.Millisecond)
	}
	stop()
	s.assertConverged()
	s.assertQuery(s.source, "SELECT sum(value) FROM counters", fmt.Sprint(total.Load()))
}

// countRows counts the rows of account in a transaction for shardKey.
func countRows(ctx context.Context, router *pgroute.Router, shardKey any, account int) (rowCount int, err error) {
	err = router.RunTransaction(ctx, shardKey, func(tx pgx.Tx) error {
		return tx.QueryRow(ctx, "SELECT count(*) FROM shipments WHERE account_id = $1", account).Scan(&rowCount)
	})
	return rowCount, err
}

// accountID has a display form that is not its value in the table.
type accountID int64

func (id accountID) String() string { return fmt.Sprint("account-", int64(id)) }

// A read on the wrong shard would return no row and no error.
func TestRouterNeverReadsTheWrongShard(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOff(true)
	source, shards := pgroute.Table{Database: s.source}, []pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}}
	router := pgroute.New("shipments", source, shards)
	for account := range 10 {
		for _, shardKey := range []any{account, &account, accountID(account), pgtype.Int8{Int64: int64(account), Valid: true}, fmt.Sprint(account)} {
			if rowCount, err := countRows(s.ctx, router, shardKey, account); err != nil || rowCount != 20 {
				t.Fatalf("account %d as %T has %d rows with error %v, expected 20", account, shardKey, rowCount, err)
			}
		}
	}
	for _, shardKey := range []any{nil, 1e6, []byte("1"), pgtype.Int8{}} {
		if _, err := countRows(s.ctx, router, shardKey, 1); err == nil {
			t.Errorf("shard key %#v was accepted", shardKey)
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	account := findShardKey(1, 0)
	if rowCount, err := countRows(ctx, pgroute.New("shipments", source, shards[:1]), account, account); err == nil {
		t.Fatalf("a router that lacks shard 1 found %d rows, expected an error", rowCount)
	}
}

// stoppableDatabase fails as a server that is down does, while isDown is set.
type stoppableDatabase struct {
	pool   *pgxpool.Pool
	isDown bool
}

func (d *stoppableDatabase) Begin(ctx context.Context) (pgx.Tx, error) {
	if d.isDown {
		return nil, pgconn.ErrConnClosed
	}
	return d.pool.Begin(ctx)
}

func TestRouterNeedsOnlyTheWriteSide(t *testing.T) {
	s := newShipmentsSplit(t).start()
	source, shard, account := &stoppableDatabase{pool: s.source}, &stoppableDatabase{pool: s.shards[0]}, findShardKey(0, 0)
	router := pgroute.New("shipments", pgroute.Table{Database: source}, []pgroute.Table{{Database: shard}, {Database: s.shards[1]}})
	for _, isOnShard := range []bool{true, false} {
		s.handOff(isOnShard)
		source.isDown, shard.isDown = isOnShard, !isOnShard
		if rowCount, err := countRows(s.ctx, router, account, account); err != nil || rowCount != 20 {
			t.Fatalf("with the old write side down, the router found %d rows with error %v, expected 20", rowCount, err)
		}
		source.isDown, shard.isDown = !isOnShard, isOnShard
		if _, err := countRows(s.ctx, router, account, account); !errors.Is(err, pgconn.ErrConnClosed) || s.ctx.Err() != nil {
			t.Fatalf("with the write side down, the router returned error %v, expected that side's", err)
		}
	}
}

func TestRouterWithoutASourceUsesOnlyTheShards(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOff(true)
	shard := &stoppableDatabase{pool: s.shards[0], isDown: true}
	router := pgroute.New("shipments", pgroute.Table{}, []pgroute.Table{{Database: shard}, {Database: s.shards[1]}})
	account := findShardKey(0, 0)
	if _, err := countRows(s.ctx, router, account, account); !errors.Is(err, pgconn.ErrConnClosed) {
		t.Fatalf("with the shard down, the router returned error %v, expected the shard's", err)
	}
	shard.isDown = false
	if rowCount, err := countRows(s.ctx, router, account, account); err != nil || rowCount != 20 {
		t.Fatalf("the router found %d rows with error %v, expected 20", rowCount, err)
	}
	account = findShardKey(1, 0)
	requireNoError(t, router.RunBatch(s.ctx, account, func(batch *pgx.Batch, _ pgroute.Table) {
		batch.Queue("DELETE FROM shipments WHERE account_id = $1", account)
	}))
	s.assertQuery(s.shards[1], fmt.Sprint("SELECT count(*) FROM shipments WHERE account_id = ", account), "0")
}

func TestRouterAcceptsAnySpellingOfTheKey(t *testing.T) {
	s := newSplit(t, "tenants", "id", "CREATE TABLE tenants (id uuid PRIMARY KEY); INSERT INTO tenants SELECT md5(n::text)::uuid FROM generate_series(1, 16) n").start()
	s.handOff(true)
	router := pgroute.New(s.table, pgroute.Table{Database: s.source}, []pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}})
	for id := range strings.FieldsSeq(s.queryText(s.source, "SELECT upper(string_agg(id::text, ' ')) FROM tenants")) {
		requireNoError(t, router.RunTransaction(s.ctx, id, func(tx pgx.Tx) error {
			s.assertQuery(tx, "SELECT count(*) FROM tenants WHERE id = '"+id+"'", "1")
			return nil
		}))
	}
}

// transactionCounter counts the transactions that take more than one round trip.
type transactionCounter struct {
	*pgxpool.Pool
	count *int
}

func (c transactionCounter) Begin(ctx context.Context) (pgx.Tx, error) {
	*c.count++
	return c.Pool.Begin(ctx)
}

func TestRouterRunsABatchOnceAndInOneRoundTrip(t *testing.T) {
	s := newSplit(t, "counters", "id", "CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters VALUES (1, 0)")
	var transactionCount, expected int
	newTable := func(pool *pgxpool.Pool) pgroute.Table {
		return pgroute.Table{Database: transactionCounter{pool, &transactionCount}}
	}
	increment := func(router *pgroute.Router) {
		t.Helper()
		var value int
		err := router.RunBatch(s.ctx, 1, func(batch *pgx.Batch, _ pgroute.Table) {
			batch.Queue("UPDATE counters SET value = value + 1")
			batch.Queue("SELECT value FROM counters").QueryRow(func(row pgx.Row) error { return row.Scan(&value) })
		})
		if expected++; err != nil || value != expected {
			t.Fatalf("the batch read value %d with error %v, expected %d", value, err, expected)
		}
	}
	source, shards := newTable(s.source), []pgroute.Table{newTable(s.shards[0]), newTable(s.shards[1])}
	router := pgroute.New(s.table, source, shards)
	for _, step := range []func(){func() {}, func() { s.start() }, func() { s.handOff(true) }, func() { s.handOff(false) }} {
		step()
		increment(pgroute.New(s.table, source, shards))
		increment(router)
		transactionCount = 0
		if increment(router); transactionCount > 0 {
			t.Fatalf("a batch on a known route began %d transactions, expected none", transactionCount)
		}
	}
}

func TestRouterLearnsEveryRouteFromOneRefusal(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOff(true)
	shards := []pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}}
	router := pgroute.New(s.table, pgroute.Table{Database: s.source}, shards)
	_, err := countRows(s.ctx, router, findShardKey(0, 0), 0)
	requireNoError(t, err)
	if side, err := router.GetLastKnownSide(findShardKey(1, 0)); err != nil || side != shards[1] {
		t.Fatalf("the other shard's side is %v with error %v, expected the shard", side, err)
	}
}
