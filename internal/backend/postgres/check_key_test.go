package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/pgroute"
)

func TestKeyCheckRefusesAStatementThatBeganBeforeTheHandoff(t *testing.T) {
	s := newShipmentsSplit(t).start()
	blocker := s.begin(s.shards[0], "SELECT pg_advisory_xact_lock(1)")
	finished := make(chan error, 1)
	go func() {
		_, err := s.shards[0].Exec(s.ctx, "WITH checked AS ("+s.buildKeyCheck(0)+
			" FROM pg_advisory_xact_lock(1)) SELECT note FROM checked, shipments")
		finished <- err
	}()
	s.waitForQuery(s.shards[0], countBlockedSessions, "1")
	s.exec(s.source, "UPDATE shipments SET note = 'after the snapshot'")
	s.handOff(true)
	requireNoError(t, blocker.Rollback(s.ctx))
	if err := <-finished; !strings.Contains(fmt.Sprint(err), pgroute.CodeFenced) {
		t.Fatalf("the statement returned error %v, expected SQLSTATE %s", err, pgroute.CodeFenced)
	}
	s.exec(s.shards[0], s.buildKeyCheck(0))
	// The planner must not drop a check whose result is unused.
	s.assertSQLState(s.source, "WITH checked AS ("+s.buildKeyCheck(0)+") SELECT note FROM checked, shipments", pgroute.CodeWrongSide)
	s.assertSQLState(s.source, "SELECT note FROM ("+s.buildKeyCheck(0)+") checked, shipments", pgroute.CodeWrongSide)
}

const countBlockedSessions = `SELECT count(*) FROM pg_stat_activity
	WHERE datname = current_database() AND wait_event_type = 'Lock' AND query ~ 'checked'`

func TestKeyCheckFailsOnAStandby(t *testing.T) {
	t.Parallel()
	primary := newPrivateServer(t)
	s := &twoServerSplit{split: newSource(t, primary, shipmentsSetup)}
	s.openStores(requireServer(t, getSharedServer), "shipments", "account_id").start()
	standby := s.startStandby(primary)
	onStandby := s.connect(strings.Replace(s.sourceURL, fmt.Sprint(":", primary.Port, "/"), fmt.Sprint(":", standby.Port, "/"), 1))
	s.exec(s.source, s.buildKeyCheck(0))
	s.assertSQLState(onStandby, s.buildKeyCheck(0), pgroute.CodeFenced)
}

// lockTimeoutDatabase begins transactions with a short lock_timeout, each after a call of beforeBegin.
type lockTimeoutDatabase struct {
	pool        *pgxpool.Pool
	beforeBegin func()
}

func (d lockTimeoutDatabase) Begin(ctx context.Context) (pgx.Tx, error) {
	d.beforeBegin()
	return d.pool.BeginTx(ctx, pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL lock_timeout = '10ms'"})
}

func (s *split) newLockTimeoutRouter(beforeBegin func()) *pgroute.Router {
	return pgroute.New(s.table, pgroute.Table{Database: lockTimeoutDatabase{s.source, beforeBegin}},
		[]pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}})
}

func TestRouterWaitsForADrainThatOutlastsItsLockTimeout(t *testing.T) {
	s := newShipmentsSplit(t).start()
	drain := s.begin(s.source, "SELECT "+s.getMetadata()+".drain_writers(NULL)")
	var attemptCount atomic.Int64
	router := s.newLockTimeoutRouter(func() {
		if attemptCount.Add(1) == 6 {
			_ = drain.Rollback(s.ctx) // Otherwise the transaction below times out.
		}
	})
	requireNoError(t, router.RunTransaction(s.ctx, 1, func(pgx.Tx) error { return nil }))
}

// This is expected to fail: the side check does not wait for the table lock of the first cutover.
func TestKnownBugRoutedBodyTimesOutBehindTheFenceInstallation(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.begin(s.source, "SELECT "+s.getMetadata()+".install_fence()")
	err := s.newLockTimeoutRouter(func() {}).RunTransaction(s.ctx, findShardKey(0, 0), func(tx pgx.Tx) error {
		_, err := tx.Exec(s.ctx, buildUpdate(0, "routed"))
		return err
	})
	if !strings.Contains(fmt.Sprint(err), "55P03") {
		t.Fatalf("RunTransaction returned error %v, so the bug may be fixed: make this an ordinary test", err)
	}
	t.Logf("expected failure: %v", err)
}
