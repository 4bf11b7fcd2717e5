package postgres_test

import (
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// The shards get a batch of which the source has no trace, as after its return to a snapshot of its memory. New changes
// then take the position of their cursors.
func TestLostCommitsAreRepairedIfNewChangesTakeTheirPositions(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.assertConverged()
	s.stopStreams()
	lostPosition := s.getHead() + 20
	for shard, store := range s.stores[1:] {
		state, err := store.GetState(s.ctx)
		requireNoError(t, err)
		record := change.Record{Position: lostPosition, Kind: change.RecordPut, Origin: change.TotalLog, Shard: shard,
			Version: change.Version{Epoch: change.InitialEpoch, Position: lostPosition}}
		record.Key, record.Value = s.encodeRow(map[string]any{"shipment_id": 1000 + shard, "account_id": findShardKey(shard, 0)})
		_, err = store.Apply(s.ctx, &change.Batch{Log: change.TotalLog, ReaderTerm: s.term,
			Page: change.Page{After: state.FindCursor(change.TotalLog).Position, Through: lostPosition, Records: []change.Record{record}}})
		requireNoError(t, err)
	}
	s.exec(s.source, "UPDATE shipments SET note = 'new history'")
	s.getHead()
	s.startStreams()
	s.assertConverged()

	// The next reader finds the cursors of an intact history.
	s.stopStreams()
	s.exec(s.source, "UPDATE shipments SET note = 'intact'")
	s.startStreams()
	s.assertConverged()
	if rejoinCount := s.countRejoins(); rejoinCount != 0 {
		t.Fatalf("%d sinks rejoined an intact log, expected 0", rejoinCount)
	}
}

func TestPausedSinkDoesNotCostTheOthersTheSlot(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	s := newSource(t, server, shipmentsSetup).openStores(requireServer(t, getSharedServer), "shipments", "account_id")
	var isPaused atomic.Bool
	s.isPaused = func(name string) bool { return name == "shard/1" && isPaused.Load() }
	s.start().assertConverged()
	s.stopStreams()
	isPaused.Store(true)
	s.exec(s.source, "ALTER SYSTEM SET max_slot_wal_keep_size = '96MB'")
	s.exec(s.source, "SELECT pg_reload_conf(); UPDATE shipments SET note = 'during the pause'")
	s.getHead()
	updateLSN := s.queryText(s.source, "SELECT pg_current_wal_lsn()")
	s.getHead()
	for range 5 {
		s.exec(s.source, "SELECT pg_logical_emit_message(false, 'other', ''), pg_switch_wal()")
	}
	s.startStreams()
	s.waitForQuery(s.source, "SELECT bool_and(confirmed_flush_lsn >= '"+updateLSN+"') FROM pg_replication_slots", "true")
	s.waitForQuery(s.shards[0], "SELECT max(note) FROM shipments", "during the pause")

	// The next reader lacks the paused sink's queue, and must find its gap.
	s.stopStreams()
	isPaused.Store(false)
	s.startStreams()
	s.assertConverged()
}
