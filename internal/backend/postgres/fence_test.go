package postgres_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

var fenceStep = []change.Handoff{{Kind: change.RecordFence, Ownership: change.Ownership{Shard: 0, Epoch: change.InitialEpoch}}}

func TestFenceExpiresWithoutAnyProcess(t *testing.T) {
	s := newShipmentsSplit(t)
	start := time.Now()
	owners, err := s.total.Handoff(s.ctx, fenceStep)
	requireNoError(t, err)
	s.exec(s.source, s.route(expandKeys("INSERT INTO shipments VALUES (1000, OWN)")))
	s.waitUntil(func() error {
		_, err := s.source.Exec(s.ctx, "INSERT INTO shipments VALUES (1001, $1)", findShardKey(0, 0))
		return err
	})
	if elapsed := time.Since(start); elapsed < change.FenceTimeout {
		t.Fatalf("a write passed the fence after %s, expected at least %s", elapsed, change.FenceTimeout)
	}
	// Even if the clock steps back, a fence that a write has passed is never released.
	s.exec(s.source, "UPDATE "+s.getMetadata()+".ownership SET fence_expires_at = now() + interval '1h'")
	owners, err = s.total.Handoff(s.ctx, []change.Handoff{{Kind: change.RecordRelease, Ownership: owners[0]}})
	if err != nil || owners[0] != fenceStep[0].Ownership {
		t.Fatalf("the late release returned %+v and error %v, expected an aborted fence", owners, err)
	}
}

func TestOpenTransactionDrainsOrAbortsTheHandoff(t *testing.T) {
	s := newShipmentsSplit(t).start()
	open := s.begin(s.source, "UPDATE shipments SET note = 'open'")
	if _, err := s.total.Handoff(s.ctx, fenceStep); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("the fence returned error %v, expected Unavailable", err)
	}
	s.exec(s.source, "INSERT INTO shipments VALUES (1000, $1)", findShardKey(0, 0))
	// This snapshot is older than the handoff, and so does not show the new ownership.
	stale := s.begin(s.source, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM shipments")
	committed := make(chan error, 1)
	time.AfterFunc(50*time.Millisecond, func() { committed <- open.Commit(s.ctx) })
	s.handOff(true)
	requireNoError(t, <-committed)
	s.assertSQLState(stale, "INSERT INTO shipments VALUES (1001, 1)", "40001")
	s.assertQuery(s.shards[1], "SELECT bool_and(note = 'open') FROM shipments", "true")
	s.assertConverged()
}

// newSplitWithAbsentStandby has a synchronous standby that never connects, so a commit with synchronous_commit = on stalls.
func newSplitWithAbsentStandby(t *testing.T) *split {
	t.Parallel()
	server := newPrivateServer(t)
	requireNoError(t, server.Exec(t.Context(), "postgres", "ALTER ROLE ALL SET synchronous_commit = local",
		"ALTER SYSTEM SET synchronous_standby_names = absent"))
	// A reload takes effect some time after it returns.
	requireNoError(t, errors.Join(server.stop(syscall.SIGINT), server.start()))
	return newSource(t, server, shipmentsSetup).openStores(server, "shipments", "account_id")
}

func TestCommitLoggedButNotVisible(t *testing.T) {
	s := newSplitWithAbsentStandby(t)
	requireNoError(t, s.total.Retain(s.ctx, 0))
	start := s.getHead()
	key, newValue := s.encodeRow(map[string]any{"shipment_id": 1, "account_id": 1, "note": "stalled"})
	var commit sync.WaitGroup
	// A snapshot is either behind the record, or has its value. Low must not pass the record while it is invisible.
	assertConsistent := func(patch *change.Patch, record change.Record) {
		t.Helper()
		snapshot, hasNewValue := patch.Snapshots[0], bytes.Equal(patch.Rows[0].Value, newValue)
		if hasNewValue && snapshot.High.Less(record.Version) || !hasNewValue && !snapshot.Low.Less(record.Version) {
			t.Errorf("snapshot %+v has the new value = %t, and the record has version %s", snapshot, hasNewValue, record.Version)
		}
	}
	commit.Go(func() {
		_, _ = s.source.Exec(s.ctx, "SET synchronous_commit = on; UPDATE shipments SET note = 'stalled' WHERE shipment_id = 1")
	})
	records, _ := s.tail(start, 1)
	s.assertQuery(s.source, "SELECT note FROM shipments WHERE shipment_id = 1", "loaded")
	if !bytes.Equal(records[0].Value, newValue) {
		t.Fatalf("the log has %q, expected %q", records[0].Value, newValue)
	}
	stalledContext, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if patch, err := s.total.ReadRows(stalledContext, [][]byte{key}); err == nil {
		assertConsistent(patch, records[0])
	} else if !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
	// The copy starts while the commit is still invisible.
	s.startStreams()
	time.Sleep(500 * time.Millisecond)
	s.assertQuery(s.source, "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'", "1")
	commit.Wait()
	patch, err := s.total.ReadRows(s.ctx, [][]byte{key})
	requireNoError(t, err)
	assertConsistent(patch, records[0])
	s.waitUntilComplete()
	s.assertConverged()
}

func TestPgbench(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s := newSource(t, server, "")
	program, err := pgserver.FindProgram("pgbench")
	requireNoError(t, err)
	runPgbench := func(arguments ...string) error {
		if output, err := exec.CommandContext(s.ctx, program, append(arguments, s.sourceURL)...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	requireNoError(t, runPgbench("--initialize"))
	s.openStores(server, "pgbench_accounts", "aid")

	var isCopied atomic.Bool
	loadErr := make(chan error, 1)
	go func() {
		var err error
		for err == nil && !isCopied.Load() {
			err = runPgbench("--no-vacuum", "--client=4", "--rate=400", "--time=1")
		}
		loadErr <- err
	}()
	s.start()
	isCopied.Store(true)
	requireNoError(t, <-loadErr)
	s.assertConverged()

	s.handOff(true)
	if err := runPgbench("--no-vacuum", "--transactions=1"); err == nil || !bytes.Contains([]byte(err.Error()), []byte("is not the write side")) {
		t.Fatalf("pgbench on the source returned error %v after cutover, expected the fence's error", err)
	}
	s.exec(s.shards[0], "UPDATE pgbench_accounts SET filler = 'after cutover' WHERE aid < 100")
	s.handOff(false)
	requireNoError(t, runPgbench("--no-vacuum", "--client=4", "--transactions=50"))
	s.assertConverged()
	s.assertQuery(s.source, "SELECT (SELECT sum(abalance) FROM pgbench_accounts) = sum(delta) AND count(*) > 200 FROM pgbench_history", "true")
}
