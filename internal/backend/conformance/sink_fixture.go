package conformance

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Sink is a new, empty sink under test that holds shard 0, and possibly shard 1. It must not be the total table.
type Sink struct {
	change.Sink
	// IsProjected means that the sink stores only the search projection of each row.
	IsProjected bool
	// Schema, if set, is the schema with which an index projects the rows that it is given.
	Schema *schema.Schema
	// Read, if set, is an application's read of the sink's copy.
	Read func(ctx context.Context, read *change.Read) (change.ReadResult, error)
	// CollectTombstones, if set, raises the floor to the checkpoint and deletes the tombstones through it.
	CollectTombstones func()
	// Restart, if set, stops the sink and returns it reopened from its durable state.
	Restart func() Sink
}

// joinPosition is where the sink joins the total table's log. Rows that predate the split have lower positions.
const joinPosition = 100

// sinkFixture plays the total table's reader and the copier for shard 0.
type sinkFixture struct {
	fixture
	Sink
	// position is the head of the simulated log.
	position uint64
	// generation is the one that the reader and the copier send.
	generation uint64
}

func newSinkFixture(t *testing.T, sink Sink) *sinkFixture {
	f := &sinkFixture{fixture: newFixture(t), Sink: sink}
	f.join(joinPosition)
	return f
}

func newVersion(position uint64) change.Version {
	return change.Version{Epoch: change.InitialEpoch, Position: position}
}

// newOldRow returns a row that was written before the sink joined.
func newOldRow(id int) change.Row { return newRow(0, id, id, newVersion(uint64(1+id%joinPosition))) }

func (f *sinkFixture) getTarget() *change.Target {
	return &change.Target{Name: "the sink", Sink: f.Sink.Sink, Shards: []int{0}, IsProjected: f.IsProjected}
}

func (f *sinkFixture) getShard() *change.ShardState { return f.getState(f.Sink).FindShard(0) }

// join attaches the sink at position, without the records before it.
func (f *sinkFixture) join(position uint64) {
	f.Helper()
	join := &change.Join{Log: change.TotalLog, ReaderTerm: 1, Previous: f.position, Position: position}
	for shard := range ShardCount {
		join.Owners = append(join.Owners, change.Ownership{Shard: shard, Epoch: change.InitialEpoch})
	}
	result, err := f.Join(f.ctx, join)
	if f.position = position; err != nil || result.Cursor != position {
		f.Fatalf("Join returned cursor %d and error %v, expected cursor %d", result.Cursor, err, position)
	}
}

// appendChanges adds rows and tombstones to the log, sets their versions, and returns their batch.
func (f *sinkFixture) appendChanges(rows ...*change.Row) *change.Batch {
	batch := &change.Batch{Log: change.TotalLog, ReaderTerm: 1, Page: change.Page{After: f.position}}
	for _, row := range rows {
		f.position++
		row.Version = newVersion(f.position)
		record := change.Record{Position: f.position, Kind: change.RecordPut, Origin: change.TotalLog, Shard: row.Shard, Version: row.Version, Key: row.Key, Value: row.Value}
		if row.Deleted {
			record.Kind, record.Value = change.RecordDelete, nil
		}
		batch.Records = append(batch.Records, record)
	}
	batch.Through, batch.Generation = f.position, f.generation
	return batch
}

func (f *sinkFixture) applyBatch(batch *change.Batch) {
	f.Helper()
	if result, err := f.Apply(f.ctx, batch); err != nil || result.Cursor < batch.Through {
		f.Fatalf("Apply returned cursor %d and error %v, expected cursor %d", result.Cursor, err, batch.Through)
	}
}

func (f *sinkFixture) streamPut(id, content int) change.Row {
	f.Helper()
	row := newRow(0, id, content, change.Version{})
	f.applyBatch(f.appendChanges(&row))
	return row
}

func newTombstone(id int, version change.Version) change.Row {
	return change.Row{Key: newKey(0, id), Version: version, Deleted: true}
}

func (f *sinkFixture) streamDelete(id int) {
	f.Helper()
	f.applyBatch(f.appendChanges(new(newTombstone(id, change.Version{}))))
}

func newSnapshots(position uint64) []change.Snapshot {
	return []change.Snapshot{{Low: newVersion(position), High: newVersion(position)}}
}

// commitChunk commits rows as all of keyRange at the log's given position.
func (f *sinkFixture) commitChunk(keyRange change.KeyRange, position uint64, rows ...change.Row) error {
	writer := f.NewChunkWriter()
	defer writer.Close()
	for _, row := range rows {
		// The writer must not retain its argument.
		row.Key, row.Value = bytes.Clone(row.Key), bytes.Clone(row.Value)
		if err := writer.Add(&row); err != nil {
			return err
		}
		clear(row.Key)
		clear(row.Value)
	}
	return writer.Commit(f.ctx, &change.Chunk{Range: keyRange, Snapshots: newSnapshots(position), Generation: f.generation})
}

// assertRows checks what every replica stores, and what reads of the first of those rows show.
func (f *sinkFixture) assertRows(expected ...change.Row) {
	f.Helper()
	f.assertStoredRows(f.getTarget(), expected)
	for _, row := range expected[:min(len(expected), 10)] {
		if f.Read == nil {
			return
		}
		if f.IsProjected {
			row.Value = table.AppendProjection(nil, row.Value)
		}
		result, err := f.Read(f.ctx, &change.Read{Key: row.Key})
		if err != nil || !slices.Equal(result.Value, row.Value) || hasRowVersions(f.Sink.Sink) && result.Version != row.Version {
			f.Fatalf("the read of %s returned version %s, value %q and error %v, expected %s and %q", table.FormatKey(row.Key), result.Version, result.Value, err, row.Version, row.Value)
		}
	}
}

// assertAbsent checks that a read of id fails with expected, or finds no row if that is 0.
func (f *sinkFixture) assertAbsent(id int, expected failure.Code) {
	f.Helper()
	if f.Read == nil {
		return
	}
	result, err := f.Read(f.ctx, &change.Read{Key: newKey(0, id)})
	if f.assertCode(err, expected); !result.Version.IsZero() {
		f.Fatalf("the read of id %d returned version %s, expected no row", id, result.Version)
	}
}
