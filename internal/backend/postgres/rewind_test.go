package postgres_test

import (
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
