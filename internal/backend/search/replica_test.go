package search

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

type logEntry struct{ command, attachment []byte }

// testReplica drives one partition as the replication layer does, and keeps its log.
type testReplica struct {
	*partition
	t       testing.TB
	options Options
	sizes   limits
	log     []logEntry
	// chunkFormat is FormatV1 to store what the first release did.
	chunkFormat segment.Format
	// position is the last position sent from the total table's log.
	position uint64
}

func newTestReplica(t testing.TB, options Options, sizes limits) *testReplica {
	if options.PartitionCount = 1; options.Directory == "" {
		options.Directory = "/index"
	}
	if options.FS == nil {
		options.FS = vfs.NewCrashableMem()
	}
	r := &testReplica{t: t, options: options, sizes: sizes, chunkFormat: segment.FormatV2}
	requireNoError(t, r.open())
	t.Cleanup(func() {
		if r.partition != nil {
			r.releaseResources()
		}
	})
	requireNoError(t, r.commit(commandJoin, &change.Join{Log: change.TotalLog}, nil))
	return r
}

// open opens the partition and replays the log after its applied index.
func (r *testReplica) open() (err error) {
	if r.partition, err = openTestEngine(r.t, r.options, r.sizes).openPartition(0); err != nil {
		return err
	}
	for index := r.AppliedIndex() + 1; index <= uint64(len(r.log)) && err == nil; index++ {
		_, err = r.applyEntry(index)
	}
	return err
}

func (r *testReplica) applyEntry(index uint64) (replication.Command, error) {
	entry := r.log[index-1]
	commands := []replication.Command{{Data: entry.command}}
	if len(entry.attachment) > 0 {
		commands[0].AttachmentPath = r.options.FS.PathJoin(r.options.Directory, fmt.Sprint("attachment-", index))
		requireNoError(r.t, r.directory.writeFile(commands[0].AttachmentPath, bytes.NewReader(bytes.Clone(entry.attachment))))
		defer func() { requireNoError(r.t, r.options.FS.Remove(commands[0].AttachmentPath)) }()
	}
	err := r.Apply(commands, index)
	return commands[0], err
}

// commitEntry returns the error that a proposer gets.
func (r *testReplica) commitEntry(entry logEntry) error {
	r.log = append(r.log, entry)
	command, err := r.applyEntry(uint64(len(r.log)))
	if err != nil {
		return err
	}
	return command.Err
}

func (r *testReplica) commit(kind commandKind, message wire.Message, attachment []byte) error {
	return r.commitEntry(logEntry{appendCommand(nil, kind, message), attachment})
}

// newBatch returns the next batch of the total table's log, and sets the version of each row.
func newBatch(position *uint64, rows []change.Row) *change.Batch {
	batch := &change.Batch{Log: change.TotalLog, Page: change.Page{After: *position}}
	for i := range rows {
		*position++
		row, kind := &rows[i], change.RecordPut
		if row.Version = (change.Version{Epoch: change.InitialEpoch, Position: *position}); row.Deleted {
			kind = change.RecordDelete
		}
		batch.Records = append(batch.Records, change.Record{
			Position: *position, Kind: kind, Origin: change.TotalLog, Shard: row.Shard, Version: row.Version, Key: row.Key, Value: row.Value,
		})
	}
	batch.Through = *position
	return batch
}

func (r *testReplica) streamRows(rows []change.Row) error {
	return r.commitEntry(logEntry{command: new(batchEncoder).encodeBatch(r.options.Schema, newBatch(&r.position, rows))})
}

func listSnapshots(shards []int, position uint64) (snapshots []change.Snapshot) {
	version := change.Version{Epoch: change.InitialEpoch, Position: position}
	for _, shard := range shards {
		snapshots = append(snapshots, change.Snapshot{Shard: shard, Low: version, High: version})
	}
	return snapshots
}

func (r *testReplica) listSnapshots() []change.Snapshot {
	return listSnapshots(change.ListShards(r.options.ShardCount, 0, 1), r.position)
}

// encodeChunk returns a chunk of rows, which are in key order, at the current position.
func (r *testReplica) encodeChunk(keys change.KeyRange, rows []change.Row) logEntry {
	buffer := chunkBuffer{builder: r.engine.layout.NewBuilder()}
	for i := range rows {
		if requireNoError(r.t, buffer.builder.Add(&rows[i])); buffer.builder.GetRowCount() == r.sizes.segmentRows {
			buffer.finishSegment(r.chunkFormat)
		}
	}
	buffer.finishSegment(r.chunkFormat)
	return logEntry{appendCommand(nil, commandChunk, &change.Chunk{Range: keys, Snapshots: r.listSnapshots()}), buffer.segments}
}

func (r *testReplica) collectThrough(position uint64) {
	limits := versionList(change.ListTargets(listSnapshots(change.ListShards(r.options.ShardCount, 0, 1), position)))
	requireNoError(r.t, r.commit(commandCollect, &limits, nil))
}

// cutPower restarts the replica with none, or a random share, of its unsynced writes.
func (r *testReplica) cutPower(random *rand.Rand) {
	durableIndex := r.DurableIndex()
	survivor := r.options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random})
	r.releaseResources()
	r.options.FS = survivor
	clear(r.log[:durableIndex]) // replaying a compacted entry fails
	requireNoError(r.t, r.open())
}

// waitUntilIdle returns once no flush or merge is due.
func (r *testReplica) waitUntilIdle() {
	r.mergeSignal.Notify() // rows that were masked since the last flush wake no merge
	requireNoError(r.t, r.waitUntil(r.t.Context(), func() bool {
		sources, _ := r.index.planMergeStep(r.sizes)
		if sources != nil {
			sources.release()
		}
		return sources == nil && r.index.countFullMemtables() == 0
	}))
}

func (p *partition) search(q *query.Query) (*query.Result, error) {
	result, err := p.runQuery(context.Background(), q)
	if err != nil {
		return nil, err
	}
	return q.MergeResults(p.layout.Load().GetSchema(), []query.Result{*result})
}

// listRows returns the live rows, whether or not their ranges are copied.
func (r *testReplica) listRows() (rows []change.Row) {
	requireNoError(r.t, r.readView(func(whole *view) error {
		return r.scanRows(whole, change.KeyRange{}, r.listSnapshots(), false, func(row *change.Row) bool {
			rows = append(rows, change.Row{Shard: row.Shard, Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Version: row.Version})
			return true
		})
	}))
	return rows
}

func assertEqualRows(t testing.TB, actual, expected []change.Row) {
	t.Helper()
	for i := range min(len(actual), len(expected)) {
		if !bytes.Equal(wire.Marshal(&actual[i]), wire.Marshal(&expected[i])) {
			t.Fatalf("row %d is %+v; expected %+v", i, actual[i], expected[i])
		}
	}
	if len(actual) != len(expected) {
		t.Fatalf("there are %d rows; expected %d", len(actual), len(expected))
	}
}
