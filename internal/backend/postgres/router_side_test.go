package postgres_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/pgroute"
)

func TestLastKnownSideIsTheShardOfAnySpellingOfTheKey(t *testing.T) {
	t.Parallel()
	for keyType, test := range map[string]struct{ value, spelling string }{
		"uuid":     {"md5(n::text)::uuid", "unnest(ARRAY[upper(id::text), replace(id::text, '-', ''), '{' || id || '}'])"},
		"int":      {"n", "unnest(ARRAY['0' || id, '+' || id, ' ' || id, id::text])"},
		"char(12)": {"'key' || n", "id || '  '"},
		"text":     {"'0' || n", "id"},
	} {
		t.Run(keyType, func(t *testing.T) {
			setup := fmt.Sprintf("CREATE TABLE tenants (id %s PRIMARY KEY); INSERT INTO tenants SELECT %s FROM generate_series(1, 12) n", keyType, test.value)
			s := newSplit(t, "tenants", "id", setup).start()
			s.handOff(true)
			// Without a source, no side is known from an earlier call.
			router := pgroute.New(s.table, pgroute.Table{}, []pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}})
			for key := range strings.SplitSeq(s.queryText(s.source, "SELECT string_agg(key, ',') FROM (SELECT "+test.spelling+" FROM tenants) keys (key)"), ",") {
				side, err := router.GetLastKnownSide(key)
				if err != nil || side.Database == nil {
					t.Fatalf("the side of key %q is %v with error %v, expected a shard", key, side, err)
				}
				s.assertQuery(side.Database.(*pgxpool.Pool), "SELECT count(*) FROM tenants WHERE id = '"+key+"'", "1")
			}
		})
	}
}

func TestLastKnownSideWithoutASourceIsAShard(t *testing.T) {
	shard := pgroute.Table{Database: &stoppableDatabase{isDown: true}}
	if side, err := pgroute.New("shipments", pgroute.Table{}, []pgroute.Table{shard}).GetLastKnownSide(7); err != nil || side != shard {
		t.Fatalf("the side is %v with error %v, expected the shard", side, err)
	}
}

// silenceableConn discards what the client sends while isSilent is set.
type silenceableConn struct {
	net.Conn
	isSilent *atomic.Bool
}

func (c silenceableConn) Write(data []byte) (int, error) {
	if c.isSilent.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (s *split) connectSilenceable(pool *pgxpool.Pool, isSilent *atomic.Bool) *pgxpool.Pool {
	config := pool.Config()
	conns := make(chan net.Conn, 100)
	config.ConnConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			conns <- conn
		}
		return silenceableConn{conn, isSilent}, err
	}
	silenceable, err := pgxpool.NewWithConfig(s.ctx, config)
	requireNoError(s.T, err)
	s.Cleanup(func() {
		for isSilent.Store(false); len(conns) > 0; {
			_ = (<-conns).Close()
		}
		silenceable.Close()
	})
	return silenceable
}

// incrementBoth increments a counter through each of two routers, with RunTransaction and with RunBatch.
func incrementBoth(ctx context.Context, routers [2]*pgroute.Router) error {
	const increment = "UPDATE counters SET value = value + 1"
	err := routers[0].RunTransaction(ctx, 1, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, increment)
		return err
	})
	if err != nil {
		return err
	}
	return routers[1].RunBatch(ctx, 1, func(batch *pgx.Batch, _ pgroute.Table) { batch.Queue(increment) })
}

const countersSetup = "CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters VALUES (1, 0)"

func TestRouterLeavesASilentSide(t *testing.T) {
	s := newSplit(t, "counters", "id", countersSetup).start()
	var isSourceSilent, isShardSilent atomic.Bool
	source := pgroute.Table{Database: s.connectSilenceable(s.source, &isSourceSilent)}
	shards := []pgroute.Table{{Database: s.connectSilenceable(s.shards[0], &isShardSilent)}, {Database: s.connectSilenceable(s.shards[1], &isShardSilent)}}
	routers := [2]*pgroute.Router{pgroute.New(s.table, source, shards), pgroute.New(s.table, source, shards)}
	requireNoError(t, incrementBoth(s.ctx, routers))
	for _, isOnShard := range []bool{true, false} {
		s.handOff(isOnShard)
		isSourceSilent.Store(isOnShard)
		isShardSilent.Store(!isOnShard)
		requireNoError(t, incrementBoth(s.ctx, routers))
	}
	s.assertQuery(s.source, "SELECT value FROM counters", "6")
}

// slowDatabase is a write side whose pool has no free connection for a while.
type slowDatabase struct{ pool *pgxpool.Pool }

func (d slowDatabase) Begin(ctx context.Context) (pgx.Tx, error) {
	time.Sleep(time.Second)
	return d.pool.Begin(ctx)
}

func TestRouterWaitsForASlowWriteSide(t *testing.T) {
	s := newSplit(t, "counters", "id", countersSetup).start()
	router := pgroute.New(s.table, pgroute.Table{Database: slowDatabase{s.source}}, []pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}})
	requireNoError(t, incrementBoth(s.ctx, [2]*pgroute.Router{router, router}))
	s.assertQuery(s.source, "SELECT value FROM counters", "2")
}

// countingDatabase counts the transactions that are begun, and those whose context ends during a delay before them.
type countingDatabase struct {
	pool                      *pgxpool.Pool
	beginCount, canceledCount atomic.Int32
}

func (d *countingDatabase) Begin(ctx context.Context) (pgx.Tx, error) {
	d.beginCount.Add(1)
	if !wait.Sleep(ctx, 700*time.Millisecond) {
		d.canceledCount.Add(1)
	}
	return d.pool.Begin(ctx)
}

// Probes that add to a backlog, or close connections, keep it from clearing.
func TestBacklogCausesFewProbesAndCancelsNone(t *testing.T) {
	const requestCount = 100
	s := newSplit(t, "counters", "id", countersSetup).start()
	other := &countingDatabase{pool: s.shards[0]}
	router := pgroute.New(s.table, pgroute.Table{Database: slowDatabase{s.source}}, []pgroute.Table{{Database: other}, {Database: other}})
	var requests errgroup.Group
	for key := range requestCount {
		requests.Go(func() error { return router.RunTransaction(s.ctx, key, func(pgx.Tx) error { return nil }) })
	}
	requireNoError(t, requests.Wait())
	if count, canceledCount := other.beginCount.Load(), other.canceledCount.Load(); count > requestCount/4 || canceledCount > 0 {
		t.Fatalf("%d slow requests caused %d probes, of which %d were canceled", requestCount, count, canceledCount)
	}
}

// stalledPooler accepts statements for a server that is down.
type stalledPooler struct{ pool *pgxpool.Pool }

func (p stalledPooler) Begin(ctx context.Context) (pgx.Tx, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (p stalledPooler) SendBatch(ctx context.Context, batch *pgx.Batch) pgx.BatchResults {
	expired, cancel := context.WithTimeout(ctx, 0)
	defer cancel()
	return p.pool.SendBatch(expired, batch)
}

func TestFirstBatchIsNotSentToAnUncheckedSide(t *testing.T) {
	s := newSplit(t, "counters", "id", countersSetup).start()
	s.handOff(true)
	source, shards := pgroute.Table{Database: stalledPooler{s.source}}, []pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}}
	requireNoError(t, incrementBoth(s.ctx, [2]*pgroute.Router{pgroute.New(s.table, source, shards), pgroute.New(s.table, source, shards)}))
}
