package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// directFeed sends puts of one row to shard 0, in place of the total table's reader.
type directFeed struct {
	*split
	position, term uint64
}

func newDirectFeed(t *testing.T) *directFeed {
	s := newSplit(t, "parcels", "id", notesSetup).start()
	s.stopStreams()
	state, err := s.stores[1].GetState(s.ctx)
	requireNoError(t, err)
	cursor := state.FindCursor(change.TotalLog)
	return &directFeed{split: s, position: cursor.Position, term: cursor.ReaderTerm}
}

func (f *directFeed) buildPut(note string) *change.Batch {
	f.position++
	key, value := f.encodeRow(map[string]any{"id": findShardKey(0, 0), "note": note})
	record := change.Record{Position: f.position, Kind: change.RecordPut, Origin: change.TotalLog, Key: key, Value: value,
		Version: change.Version{Epoch: change.InitialEpoch, Position: f.position}}
	page := change.Page{After: f.position - 1, Through: f.position, Records: []change.Record{record}}
	return &change.Batch{Log: change.TotalLog, ReaderTerm: f.term, Page: page}
}

func (f *directFeed) assertApply(store postgres.Store, batch *change.Batch, expected failure.Code, note string) {
	f.Helper()
	if _, err := store.Apply(f.ctx, batch); failure.CodeOf(err) != expected {
		f.Fatalf("Apply returned error %v, expected code %d", err, expected)
	}
	f.assertQuery(f.shards[0], "SELECT note FROM parcels", note)
}

// Each process's cached state is out of date after the other's commit.
func TestSinkFollowsTheCommitsOfAnotherProcess(t *testing.T) {
	f := newDirectFeed(t)
	first := f.stores[1]
	second := f.replaceStores().stores[1]
	f.assertApply(first, f.buildPut("1"), 0, "1")
	repeated := f.buildPut("2")
	f.assertApply(second, repeated, 0, "2")
	f.assertApply(second, f.buildPut("3"), 0, "3")
	f.assertApply(first, repeated, 0, "3")
	f.assertApply(second, f.buildPut("4"), 0, "4")
	f.assertApply(first, f.buildPut("5"), 0, "5")

	superseded := f.buildPut("superseded")
	takeover := &change.Batch{Log: change.TotalLog, ReaderTerm: f.term + 1,
		Page: change.Page{After: superseded.After, Through: superseded.After}}
	f.assertApply(second, takeover, 0, "5")
	f.assertApply(first, superseded, failure.Superseded, "5")
}

func TestBatchRightAfterAnAlterationChangesNoRow(t *testing.T) {
	t.Parallel()
	for name, alteration := range map[string]string{
		"column": "ALTER TABLE parcels ADD weight int DEFAULT 3",
		"trigger": `CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
			CREATE TRIGGER keep_row BEFORE UPDATE ON parcels FOR EACH ROW EXECUTE FUNCTION keep_row();
			ALTER TABLE parcels ENABLE ALWAYS TRIGGER keep_row`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newDirectFeed(t)
			f.assertApply(f.stores[1], f.buildPut("before"), 0, "before")
			f.exec(f.shards[0], alteration)
			f.assertApply(f.stores[1], f.buildPut("after"), failure.Halted, "before")
		})
	}
}
