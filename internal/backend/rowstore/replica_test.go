package rowstore

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// followerGroup is the consensus of a table that a test drives through Apply.
type followerGroup struct {
	consensus
	id uint32
}

func (g followerGroup) ID() uint32 { return g.id }

func (g followerGroup) IsLeader() bool { return false }

// testReplica is one table with an engine of its own.
type testReplica struct {
	*table
	t testing.TB
	// joinsEntries makes applyEntries put the commands between two chunks into one entry.
	joinsEntries bool
}

// testEntry is a Raft entry with one command.
type testEntry struct{ command, attachment []byte }

func openReplica(t testing.TB, options Options, log change.LogID) *testReplica {
	t.Helper()
	engine, err := Open(options)
	requireNoError(t, err)
	opened, err := engine.openTable(followerGroup{id: routing.LogGroup(log)})
	requireNoError(t, err)
	return &testReplica{table: opened, t: t}
}

// startReplica opens a replica on a new in-memory disk until the test ends.
func startReplica(t testing.TB, log change.LogID) *testReplica {
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	replica := openReplica(t, options, log)
	t.Cleanup(replica.stop)
	return replica
}

func (r *testReplica) stop() { requireNoError(r.t, r.engine.Close()) }

// applyEntries applies the next entries in one call.
func (r *testReplica) applyEntries(entries ...testEntry) []replication.Command {
	r.t.Helper()
	commands, index := make([]replication.Command, len(entries)), r.AppliedIndex()
	for i, entry := range entries {
		index++
		if commands[i].Index, commands[i].Data = index, entry.command; len(entry.attachment) > 0 {
			commands[i].AttachmentPath = r.writeAttachment(index, entry.attachment)
		}
	}
	for i := len(commands) - 2; i >= 0 && r.joinsEntries; i-- {
		if !isChunkCommand(commands[i]) && !isChunkCommand(commands[i+1]) {
			commands[i].Index = commands[i+1].Index
		}
	}
	requireNoError(r.t, r.Apply(commands, index))
	return commands
}

func (r *testReplica) writeAttachment(index uint64, data []byte) string {
	fs := r.engine.options.FS
	path := r.engine.getPath(fmt.Sprintf("attachment-%d-%d", r.id, index))
	requireNoError(r.t, fs.RemoveAll(path))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(r.t, err)
	_, err = file.Write(bytes.Clone(data))
	requireNoError(r.t, err)
	requireNoError(r.t, file.Sync())
	requireNoError(r.t, file.Close())
	requireNoError(r.t, fsutil.SyncDirectory(fs, r.engine.options.Directory))
	return path
}

// mustApply applies one entry, which must succeed, and returns its result.
func (r *testReplica) mustApply(entry testEntry) []byte {
	r.t.Helper()
	command := r.applyEntries(entry)[0]
	requireNoError(r.t, command.Err)
	return command.Result
}

func (r *testReplica) flush() {
	requireNoError(r.t, r.engine.flushTables())
}

// listRows returns the live rows by key.
func (r *testReplica) listRows() map[string]change.Row {
	layers, err := r.openLayerSnapshot()
	requireNoError(r.t, err)
	defer closeQuietly(layers)
	rows := map[string]change.Row{}
	work := admission.NewWork(r.t.Context(), admission.Bulk)
	requireNoError(r.t, layers.visitRows(work, change.KeyRange{}, math.MaxInt, func(row *change.Row) (bool, error) {
		rows[string(row.Key)] = change.Row{Shard: row.Shard, Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Version: row.Version}
		return true, nil
	}))
	return rows
}

func (r *testReplica) listRecords(after uint64) []change.Record {
	reader := r.view.Load().log.NewReader(after)
	defer reader.Close()
	var records []change.Record
	for {
		encoded, err := reader.ReadPage(math.MaxUint64)
		if requireNoError(r.t, err); encoded == nil {
			return records
		}
		var page change.Page
		requireNoError(r.t, decodePage(bytes.Clone(encoded), &page))
		records = append(records, page.Records...)
	}
}

func newEntry(kind commandKind, message wire.Message) testEntry {
	return testEntry{command: encodeCommand(kind, message)}
}

func newWriteEntry(shard int, write *change.Write) testEntry {
	return testEntry{command: appendWriteCommand(nil, shard, &rowHint{}, wire.Marshal(write))}
}

func newChunkEntry(t testing.TB, group, generation uint32, chunk *change.Chunk, rows []change.Row) testEntry {
	store := &remote{group: group, schema: testSchema}
	store.generation.Store(generation)
	writer := store.NewChunkWriter().(*chunkWriter)
	defer writer.Close()
	for i := range rows {
		if err := writer.Add(&rows[i]); err != nil {
			t.Fatal(err)
		}
	}
	request, err := writer.encodeRequest(chunk)
	requireNoError(t, err)
	attachment, command, err := splitChunkRequest(bytes.Clone(request))
	requireNoError(t, err)
	return testEntry{command, attachment}
}

// shardAccounts has an account id for each shard.
var shardAccounts = func() (accounts [testShardCount]int64) {
	for account := int64(100); account > 0; account-- {
		accounts[testSchema.ComputeShardOfCell(schema.AppendInt64(nil, account), testShardCount)] = account
	}
	return accounts
}()

func newKey(shard int, id int64) []byte { return newAccountKey(shardAccounts[shard], id) }

func newAccountKey(account, id int64) []byte {
	return schema.AppendInt64(schema.AppendInt64(nil, id), account)
}

// newCells returns cells in which only the named column is set.
func newCells(column, text string) (cells [][]byte, isSet []bool) {
	index, _ := testSchema.ColumnIndex(column)
	cells, isSet = make([][]byte, len(testSchema.Columns())), make([]bool, len(testSchema.Columns()))
	cells[index], isSet[index] = []byte(text), true
	return cells, isSet
}

func newValue(details string) []byte {
	cells, _ := newCells("details", details)
	return testSchema.AppendValue(nil, cells)
}

func newPatch(column, text string) []byte {
	cells, isSet := newCells(column, text)
	return testSchema.AppendPatch(nil, cells, isSet)
}

func (followerGroup) GetDelayBeforeRound(time.Duration) (time.Duration, bool) { return 0, false }
