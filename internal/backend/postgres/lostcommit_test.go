package postgres_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// assertTruncated expects store's log not to continue after a position.
func (s *split) assertTruncated(store postgres.Store, after uint64) {
	s.Helper()
	err := s.runStep(func() error { return store.Tail(s.ctx, after, func(change.Page) error { return errEnough }) })
	if !failure.Is(err, failure.Truncated) {
		s.Fatalf("Tail after position %d returned %v, expected Truncated", after, err)
	}
}

func (s *split) readSnapshotOfShard0() []change.Snapshot {
	s.Helper()
	patch, err := s.total.ReadRows(s.ctx, nil)
	requireNoError(s.T, err)
	return patch.Snapshots[:1]
}

func TestRepairDoesNotCompleteARangeAcrossARestartOfTheSink(t *testing.T) {
	s := newTwoServerSplit(t)
	before, err := s.stores[1].GetState(s.ctx)
	requireNoError(t, err)
	patch := &change.Patch{Snapshots: s.readSnapshotOfShard0(), Completed: []change.KeyRange{{}}}
	patch.Revisions = before.SumRevisions(patch.Snapshots)
	requireNoError(t, s.stores[1].Repair(s.ctx, patch))
	requireNoError(t, errors.Join(s.shardServer.stop(syscall.SIGQUIT), s.shardServer.start()))
	if err := s.runStep(func() error { return s.stores[1].Repair(s.ctx, patch) }); !failure.Is(err, failure.BelowFloor) {
		t.Fatalf("Repair returned %v after the restart, expected BelowFloor", err)
	}
}

func TestChunkFromBeforeAJumpIsRejected(t *testing.T) {
	s := newShipmentsSplit(t).start()
	patch := &change.Patch{Snapshots: s.readSnapshotOfShard0()}
	s.exec(s.source, "SELECT "+s.getMetadata()+".jump_log(0); UPDATE shipments SET note = 'after the jump'")
	s.assertConverged()
	if err := s.stores[1].Repair(s.ctx, patch); !failure.Is(err, failure.BelowFloor) || s.countRejoins() > 0 {
		t.Fatalf("Repair returned %v after %d rejoins, expected BelowFloor and none", err, s.countRejoins())
	}
}

func TestTailFromAboveTheHeadOfADormantLogIsTruncated(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.stopStreams()
	s.assertTruncated(s.stores[1], 1<<44)
}

func TestSlotThatWasReplacedBetweenTwoSessionsIsTruncated(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	s := newSource(t, server, shipmentsSetup).openStores(server, "shipments", "account_id")
	requireNoError(t, s.total.Retain(s.ctx, 0))
	head := s.getHead()
	slotName := s.queryText(s.source, "SELECT slot_name FROM pg_replication_slots WHERE database = current_database()")
	s.exec(s.source, "DELETE FROM shipments")
	s.exec(s.source, "SELECT pg_drop_replication_slot($1), pg_create_logical_replication_slot($1, 'pgoutput')", slotName)
	s.assertTruncated(s.total, head)
}

func TestUnconfirmedShardDoesNotAdoptAnEpochFromAJoin(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.stopStreams()
	state, err := s.stores[1].GetState(s.ctx)
	requireNoError(t, err)
	// The constraint makes each confirmation fail.
	s.exec(s.shards[0], "UPDATE "+s.getMetadata()+".ownership SET confirmed_incarnation = ''; ALTER TABLE "+
		s.getMetadata()+".ownership ADD CHECK (confirmed_incarnation = '')")
	cursor := state.FindCursor(change.TotalLog)
	_, err = s.stores[1].Join(s.ctx, &change.Join{Log: change.TotalLog, ReaderTerm: cursor.ReaderTerm,
		Previous: cursor.Position, Position: cursor.Position + 2, Owners: []change.Ownership{{Epoch: 3}}})
	if !failure.Is(err, failure.Unavailable) {
		t.Fatalf("Join returned %v, expected Unavailable", err)
	}
}
