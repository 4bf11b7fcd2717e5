package postgres_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/pgroute"
)

// countingPool counts the transactions that a router begins, each of which costs further round trips.
type countingPool struct {
	*pgxpool.Pool
	beginCount *atomic.Int64
}

func (p countingPool) Begin(ctx context.Context) (pgx.Tx, error) {
	p.beginCount.Add(1)
	return p.Pool.Begin(ctx)
}

func TestRouterHashesOnlyTheCanonicalTextOfAKey(t *testing.T) {
	t.Parallel()
	const rowCount = 12
	getTime := func(n int) any { return time.Date(2024, 1, n, 0, 0, 0, 0, time.FixedZone("", 3600)) }
	getNumber := func(n int) any { return n }
	getName := func(n int) any { return fmt.Sprint("Key ", n) }
	for keyType, test := range map[string]struct {
		getKey func(n int) any
		// isCanonical means that only the first key needs the server.
		isCanonical bool
	}{
		"date": {getTime, false}, "timestamptz": {getTime, false}, "numeric(10, 2)": {getNumber, false},
		"int": {getNumber, true}, "varchar(20)": {getName, true}, "char(12)": {getName, true},
		"uuid": {func(n int) any { return fmt.Sprintf("abcdef00-0000-0000-0000-%012d", n) }, true},
	} {
		t.Run(keyType, func(t *testing.T) {
			s := newSplit(t, "tenants", "id", "CREATE TABLE tenants (id "+keyType+" PRIMARY KEY)")
			for n := range rowCount {
				s.exec(s.source, "INSERT INTO tenants VALUES ($1)", test.getKey(n))
			}
			s.start().handOff(true)
			var beginCount atomic.Int64
			router := pgroute.New("tenants", pgroute.Table{}, []pgroute.Table{
				{Database: countingPool{s.shards[0], &beginCount}}, {Database: countingPool{s.shards[1], &beginCount}},
			})
			const statement = "DELETE FROM tenants WHERE id = $1"
			for n := range rowCount {
				side, err := router.GetLastKnownSide(test.getKey(n))
				requireNoError(t, err)
				s.exec(side.Database.(countingPool).Pool, statement, test.getKey(n))
			}
			for _, shard := range s.shards {
				s.assertQuery(shard, "SELECT count(*) FROM tenants", "0")
			}
			if count := beginCount.Load(); test.isCanonical && count != 1 {
				t.Errorf("GetLastKnownSide began %d transactions, expected 1", count)
			}
			runBatches := func() (addedCount int64) {
				before := beginCount.Load()
				for n := range rowCount {
					requireNoError(t, router.RunBatch(s.ctx, test.getKey(n), func(batch *pgx.Batch, _ pgroute.Table) {
						batch.Queue(statement, test.getKey(n))
					}))
				}
				return beginCount.Load() - before
			}
			runBatches()
			if count := runBatches(); count != 0 {
				t.Errorf("RunBatch began %d transactions for known keys, expected 0", count)
			}
		})
	}
}

// Client.Locate reads a row, so it would otherwise return the shard of the given spelling.
func TestReadRefusesAnotherSpellingOfTheShardKey(t *testing.T) {
	s := newSplit(t, "tenants", "id", "CREATE TABLE tenants (id numeric(10, 2) PRIMARY KEY)")
	readKey := func(text string) error {
		key, _ := s.encodeRow(map[string]any{"id": text})
		_, err := s.total.Read(s.ctx, &change.Read{Key: key, OwnerOnly: true})
		return err
	}
	requireNoError(t, readKey("42.00"))
	s.assertErrorContains(readKey("42"), `must be given as "42.00"`)
}

// region is sent as its label to an enum or a text, and as its number to an integer.
type region int

func (r region) String() string { return fmt.Sprint("region-", int(r)) }

func TestRouterHashesTheTextThatTheDriverSendsForAStringer(t *testing.T) {
	s := newSplit(t, "tenants", "id", `CREATE TABLE tenants (id text PRIMARY KEY);
		INSERT INTO tenants SELECT 'region-' || generate_series(0, 11)`).start()
	s.handOff(true)
	for key := range region(12) {
		router := pgroute.New("tenants", pgroute.Table{Database: s.source}, []pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}})
		requireNoError(t, router.RunTransaction(s.ctx, key, func(tx pgx.Tx) error {
			return tx.QueryRow(s.ctx, "SELECT 1 FROM tenants WHERE id = $1", key).Scan(nil)
		}))
	}
}

// Such a router finds no metadata, and would read the source for good.
func TestRouterRefusesAMemberOfAGroup(t *testing.T) {
	s := newOrderSplit(t, ticketsSetup, "tickets:account_id venues")
	router := pgroute.New("tickets", pgroute.Table{Database: s.source}, []pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}})
	runBatch := func() error {
		return router.RunBatch(s.ctx, 1, func(batch *pgx.Batch, _ pgroute.Table) { batch.Queue("SELECT FROM tickets") })
	}
	for range 2 {
		requireNoError(t, runBatch())
	}
	s.run()
	s.assertErrorContains(runBatch(), "expected the group's main table")
}
