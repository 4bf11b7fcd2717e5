package rowstore

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// modelKeyTypes is the types of the primary keys that the seeds alternate between.
var modelKeyTypes = [][]schema.Type{
	{schema.Bytes}, {schema.Int64}, {schema.Bytes, schema.Int64}, {schema.Int64, schema.Bytes},
}

func newModelSchema(t *testing.T, keyTypes []schema.Type) *schema.Schema {
	definition := schema.Definition{Table: "things", ShardKey: "key0", Columns: []schema.Column{
		{Name: "status", Type: schema.String}, {Name: "carrier", Type: schema.String}, {Name: "details", Type: schema.String},
	}}
	for i, keyType := range keyTypes {
		name := fmt.Sprint("key", i)
		definition.Columns = append(definition.Columns, schema.Column{Name: name, Type: keyType})
		definition.PrimaryKey = append(definition.PrimaryKey, name)
	}
	table, err := schema.New(definition)
	requireNoError(t, err)
	return table
}

// drawKeyCell returns cells that are prefixes and successors of each other, and that often end in 0x00 or 0xff.
func drawKeyCell(random *rand.Rand, keyType schema.Type) []byte {
	if keyType == schema.Int64 {
		center := []int64{0, 256, 1 << 32, math.MaxInt64}[random.IntN(4)]
		return schema.AppendInt64(nil, center+random.Int64N(120)-60)
	}
	cell := make([]byte, random.IntN(6))
	for i := range cell {
		cell[i] = []byte{0, 1, 0xfe, 0xff}[random.IntN(4)]
	}
	return cell
}

// drawShardKeys returns the sorted keys of each shard.
func drawShardKeys(random *rand.Rand, table *schema.Schema, keyCount int) (keys [testShardCount][][]byte) {
	distinct, cells := map[string]bool{}, make([][]byte, len(table.Columns()))
	for len(distinct) < keyCount {
		for index, column := range table.Columns() {
			if table.IsKeyColumn(index) {
				cells[index] = drawKeyCell(random, column.Type)
			}
		}
		distinct[string(table.AppendKey(nil, cells))] = true
	}
	for _, key := range slices.Sorted(maps.Keys(distinct)) {
		shard := table.ComputeShard([]byte(key), testShardCount)
		keys[shard] = append(keys[shard], []byte(key))
	}
	return keys
}

// shardModel is the reference model of one shard, and the generator of its Raft log. The replica must hold exactly the
// source's rows whose keys are in copied or in isDelivered.
type shardModel struct {
	*testReplica
	random *rand.Rand
	schema *schema.Schema
	shard  int
	keys   [][]byte
	// entries is the Raft log, for the replay after a power loss.
	entries []testEntry

	sourceRows map[string]change.Row
	// position is the head of the source's log, and floorPosition the oldest position that a chunk may have.
	position, floorPosition uint64
	copied                  change.RangeSet
	// isDelivered has the keys that a change or a repair has brought.
	isDelivered   map[string]bool
	pendingChunks []pendingChunk
	// rowHistory has the expected rows at the applied index after each step.
	rowHistory map[uint64]map[string]change.Row
}

// pendingChunk was read at position, and is not yet delivered.
type pendingChunk struct {
	entry    testEntry
	keys     change.KeyRange
	position uint64
}

func (m *shardModel) joinSource() {
	m.position, m.sourceRows, m.isDelivered = 1, map[string]change.Row{}, map[string]bool{}
	m.rowHistory = map[uint64]map[string]change.Row{}
	for _, key := range m.keys {
		if m.random.IntN(8) > 0 {
			m.sourceRows[string(key)] = change.Row{Shard: m.shard, Key: key, Value: m.drawValue(), Version: m.getVersion()}
		}
	}
	owners := m.view.Load().state.ListOwners()
	m.mustCommit(newEntry(commandJoin, &change.Join{Log: change.TotalLog, Position: 1, Owners: owners}))
	m.mustCommit(newUpgradeEntry())
	m.mustCommit(newEntry(commandReceipts, &change.ReceiptPage{Snapshots: m.listSnapshots(), IsLast: true}))
}

func (m *shardModel) commitEntry(entry testEntry) error {
	m.entries = append(m.entries, entry)
	return m.applyEntries(entry)[0].Err
}

func (m *shardModel) mustCommit(entry testEntry) {
	m.t.Helper()
	requireNoError(m.t, m.commitEntry(entry))
}

func (m *shardModel) getVersion() change.Version {
	return change.Version{Epoch: change.InitialEpoch, Position: m.position}
}

func (m *shardModel) listSnapshots() []change.Snapshot {
	return []change.Snapshot{{Shard: m.shard, Low: m.getVersion(), High: m.getVersion()}}
}

func (m *shardModel) drawKey() []byte { return m.keys[m.random.IntN(len(m.keys))] }

// drawValue returns values on both sides of minDeltaValueBytes, of the size for a blob file and of a block's size.
func (m *shardModel) drawValue() []byte {
	cells := make([][]byte, len(m.schema.Columns()))
	repeatCount := m.random.IntN([]int{4, 60, 60, 60}[m.random.IntN(4)])
	if m.random.IntN(100) == 0 {
		repeatCount = chunkBlockBytes / 8
	}
	cells[2] = []byte(strings.Repeat(fmt.Sprintf("%08x", m.random.Uint32()), repeatCount))
	return m.schema.AppendValue(nil, cells)
}

func (m *shardModel) drawPatch() []byte {
	cells, isSet := make([][]byte, len(m.schema.Columns())), make([]bool, len(m.schema.Columns()))
	index := m.random.IntN(2)
	cells[index], isSet[index] = fmt.Append(nil, m.random.Uint32()), true
	return m.schema.AppendPatch(nil, cells, isSet)
}

// changeSourceRow updates, replaces or deletes the row with key, and returns the record of that.
func (m *shardModel) changeSourceRow(key []byte) change.Record {
	m.position++
	record := change.Record{
		Position: m.position, Kind: change.RecordPut, Origin: change.TotalLog, Shard: m.shard,
		Version: m.getVersion(), Key: key,
	}
	previous, exists := m.sourceRows[string(key)]
	m.isDelivered[string(key)] = true
	switch choice := m.random.IntN(4); {
	case choice == 0:
		record.Kind = change.RecordDelete
		delete(m.sourceRows, string(key))
		return record
	case choice == 1 || !exists:
		record.Value = m.drawValue()
	default:
		patch := m.drawPatch()
		value, err := m.schema.ApplyPatch(nil, previous.Value, patch)
		requireNoError(m.t, err)
		record.Value, record.ChangedColumns = value, schema.GetPatchedColumns(patch)
	}
	m.sourceRows[string(key)] = record.ToRow()
	return record
}

// streamChanges leaves most keys unchanged for long, because a live row would hide the loss of its base row.
func (m *shardModel) streamChanges() {
	page := change.Page{After: m.position}
	for range 1 + m.random.IntN(24) {
		index := m.random.IntN(len(m.keys))
		if m.random.IntN(20) > 0 {
			index -= index % 8
		}
		page.Records = append(page.Records, m.changeSourceRow(m.keys[index]))
	}
	var encoder patchEncoder
	encoder.encodeRecords(m.schema, &m.view.Load().state, page.Records)
	page.Through, page.Records = m.position, encoder.records
	m.mustCommit(newEntry(commandBatch, &change.Batch{Log: change.TotalLog, Page: page}))
}

// readChunk mostly reads the first missing range. Its other chunks leave gaps, or overlap earlier ones.
func (m *shardModel) readChunk() {
	first := slices.IndexFunc(m.keys, func(key []byte) bool {
		isPending := slices.ContainsFunc(m.pendingChunks, func(chunk pendingChunk) bool { return chunk.keys.Contains(key) })
		return !isPending && !m.copied.Contains(key)
	})
	if first < 0 || m.random.IntN(12) == 0 {
		first = m.random.IntN(len(m.keys))
	}
	end := min(first+1+m.random.IntN(5), len(m.keys))
	var keys change.KeyRange
	if first > 0 {
		keys.Start = m.keys[first]
	}
	if end < len(m.keys) {
		keys.End = m.keys[end]
	}
	var rows []change.Row
	for _, key := range m.keys[first:end] {
		if row, exists := m.sourceRows[string(key)]; exists {
			rows = append(rows, row)
		}
	}
	chunk := &change.Chunk{Range: keys, Snapshots: m.listSnapshots()}
	entry := newChunkEntry(m.t, m.id, m.view.Load().generation, chunk, rows)
	m.pendingChunks = append(m.pendingChunks, pendingChunk{entry, keys, m.position})
}

// copyChunks reads some chunks, and delivers all but a few of the pending ones in random order.
func (m *shardModel) copyChunks() {
	for range 1 + m.random.IntN(8) {
		m.readChunk()
	}
	for remainingCount := m.random.IntN(3); len(m.pendingChunks) > remainingCount; {
		index := m.random.IntN(len(m.pendingChunks))
		chunk := m.pendingChunks[index]
		m.pendingChunks = slices.Delete(m.pendingChunks, index, index+1)
		err := m.commitEntry(chunk.entry)
		if chunk.position >= m.floorPosition || m.copied.Covers(chunk.keys) {
			requireNoError(m.t, err)
			m.copied = m.copied.Add(chunk.keys)
		} else if !failure.Is(err, failure.BelowFloor) {
			m.t.Fatalf("a chunk at position %d, below the floor %d, returned %v", chunk.position, m.floorPosition, err)
		}
	}
}

// repairRows reads a repair, and commits it after later changes.
func (m *shardModel) repairRows() {
	patch := &change.Patch{Snapshots: m.listSnapshots()}
	for range 1 + m.random.IntN(3) {
		key := m.drawKey()
		row, exists := m.sourceRows[string(key)]
		if !exists {
			row = change.Row{Shard: m.shard, Key: key, Version: m.getVersion(), Deleted: true}
		}
		patch.Rows, m.isDelivered[string(key)] = append(patch.Rows, row), true
	}
	m.streamChanges()
	m.mustCommit(newEntry(commandPatch, patch))
}

func (m *shardModel) raiseFloor() {
	m.floorPosition += m.random.Uint64N(m.position - m.floorPosition + 1)
	floor := change.Version{Epoch: change.InitialEpoch, Position: m.floorPosition}
	m.mustCommit(newEntry(commandRaiseFloors, &versionList{{Shard: m.shard, Version: floor}}))
}

func (m *shardModel) discardRows() {
	m.mustCommit(newEntry(commandReset, &change.Reset{Discard: true}))
	m.mustCommit(newEntry(commandReceipts, &change.ReceiptPage{Snapshots: m.listSnapshots(), IsLast: true}))
	m.copied, m.isDelivered, m.pendingChunks, m.floorPosition = nil, map[string]bool{}, nil, m.position
}

func (m *shardModel) listExpectedRows() map[string]change.Row {
	rows := maps.Clone(m.sourceRows)
	maps.DeleteFunc(rows, func(key string, row change.Row) bool {
		return !m.isDelivered[key] && !m.copied.Contains(row.Key)
	})
	return rows
}

func cloneRow(row *change.Row) change.Row {
	return change.Row{Shard: row.Shard, Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Version: row.Version}
}

// assertModelRows reports the first key at which actual, which reader returned, differs from expected.
func assertModelRows(t testing.TB, reader string, actual, expected map[string]change.Row) {
	t.Helper()
	for _, rows := range []map[string]change.Row{expected, actual} {
		for key := range rows {
			a, e := actual[key], expected[key]
			if a.Shard != e.Shard || a.Version != e.Version || !bytes.Equal(a.Value, e.Value) {
				t.Fatalf("%s: key %x has version %s and value %.40q, expected %s and %.40q",
					reader, key, a.Version, a.Value, e.Version, e.Value)
			}
		}
	}
}

// assertLookups reads keys through the row cache, the write buffers and the layers.
func (m *shardModel) assertLookups(keys [][]byte) {
	m.t.Helper()
	rows, expected, allRows := map[string]change.Row{}, map[string]change.Row{}, m.listExpectedRows()
	for _, key := range keys {
		expected[string(key)] = allRows[string(key)]
		row, _, err := m.readRow(key)
		if requireNoError(m.t, err); !row.Deleted {
			rows[string(key)] = row
		}
	}
	assertModelRows(m.t, "a lookup", rows, expected)
}

// assertRowsBeforeReplay checks that the replay starts with every row of its index. Later chunks may add others.
func (m *shardModel) assertRowsBeforeReplay() {
	rows := m.listRows()
	for key, expected := range m.rowHistory[m.AppliedIndex()] {
		if actual := rows[key].Version; actual.Less(expected.Version) {
			m.t.Fatalf("key %x has version %s at the durable index %d, expected %s",
				key, actual, m.AppliedIndex(), expected.Version)
		}
	}
}
