package search

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

var seedCount = flag.Int("seeds", 12, "number of seeds for the property tests")

// modelTest checks a replica against the write side: it must hold exactly the write side's live rows among the keys that it was told about.
type modelTest struct {
	*testReplica
	generator
	// owner is the write side's live rows.
	owner map[string]change.Row
	// isDelivered has the keys that a change or a patch has brought. copied has the ranges that a chunk has.
	isDelivered map[string]bool
	copied      change.RangeSet
	heldChunks  []heldChunk
	floor       uint64
}

type heldChunk struct {
	logEntry
	keys     change.KeyRange
	position uint64
}

func newModelTest(t *testing.T, seed uint64, keyCount int, sizes limits) *modelTest {
	table := newAllTypesSchema([]schema.Type{schema.Int64, schema.String}[seed%2])
	options := Options{Schema: table, ShardCount: 3}
	// Half of the seeds evict blocks and close files all the time, and change the formats halfway.
	if seed%4 >= 2 {
		options.MemoryBytes, options.OpenFileCount = 1, 2
	}
	m := &modelTest{
		testReplica: newTestReplica(t, options, sizes),
		generator:   generator{Rand: rand.New(rand.NewPCG(seed, 0)), table: table, shardCount: 3, keyCount: keyCount},
		owner:       map[string]change.Row{}, isDelivered: map[string]bool{},
	}
	if seed%4 >= 2 {
		m.chunkFormat = segment.FormatV1
	}
	for number := range keyCount * 3 / 4 {
		row := m.drawRow(number)
		row.Version = change.Version{Epoch: change.InitialEpoch, Position: 1}
		m.owner[string(row.Key)] = row
	}
	m.position = 1
	requireNoError(t, m.commit(commandBatch, &change.Batch{Log: change.TotalLog, Page: change.Page{Through: 1}}, nil))
	return m
}

func (m *modelTest) listOwnerRows(isSelected func(key []byte) bool) (rows []change.Row) {
	for _, row := range m.owner {
		if isSelected(row.Key) {
			row.Value = m.table.AppendProjection(nil, row.Value)
			rows = append(rows, row)
		}
	}
	return sortRows(rows)
}

func (m *modelTest) writeRows() {
	rows := make([]change.Row, 1+m.IntN(3*m.sizes.memtableRows))
	for i := range rows {
		if rows[i] = m.drawRow(m.IntN(pick(&m.generator, 10, m.keyCount, m.keyCount))); m.IntN(5) == 0 {
			rows[i].Deleted, rows[i].Value = true, nil
		}
	}
	requireNoError(m.t, m.streamRows(rows))
	for _, row := range rows {
		if m.owner[string(row.Key)], m.isDelivered[string(row.Key)] = row, true; row.Deleted {
			delete(m.owner, string(row.Key))
		}
	}
}

func (m *modelTest) readChunk() {
	bounds := [][]byte{m.drawKey(), m.drawKey(), m.drawKey()}
	slices.SortFunc(bounds, bytes.Compare)
	keys := pick(&m.generator, change.KeyRange{End: bounds[0]}, change.KeyRange{Start: bounds[0], End: bounds[1]}, change.KeyRange{Start: bounds[2]})
	if keys.EndsAfter(keys.Start) {
		m.heldChunks = append(m.heldChunks, heldChunk{m.encodeChunk(keys, m.listOwnerRows(keys.Contains)), keys, m.position})
	}
}

// deliverChunk commits a chunk of any age, possibly again.
func (m *modelTest) deliverChunk() {
	if len(m.heldChunks) == 0 {
		return
	}
	chunk := pick(&m.generator, m.heldChunks[max(0, len(m.heldChunks)-4):]...)
	err := m.commitEntry(chunk.logEntry)
	if chunk.position >= m.floor || m.copied.Covers(chunk.keys) {
		requireNoError(m.t, err)
		m.copied = m.copied.Add(chunk.keys)
	} else if !failure.Is(err, failure.BelowFloor) {
		m.t.Fatalf("a chunk at position %d, below the floor %d, returned %v", chunk.position, m.floor, err)
	}
}

// repairRows reads a patch, and commits it after later writes.
func (m *modelTest) repairRows() {
	patch := change.Patch{Snapshots: m.listSnapshots()}
	for range 1 + m.IntN(10) {
		key := m.drawKey()
		row, exists := m.owner[string(key)]
		if !exists {
			row = change.Row{Shard: m.table.ComputeShard(key, m.shardCount), Key: key, Version: patch.Snapshots[0].Low, Deleted: true}
		}
		patch.Rows, m.isDelivered[string(key)] = append(patch.Rows, row), true
	}
	m.writeRows()
	requireNoError(m.t, m.commitEntry(logEntry{command: encodePatch(m.table, &patch)}))
}

func (m *modelTest) discardRows() {
	requireNoError(m.t, m.commit(commandReset, &change.Reset{Discard: true}, nil))
	m.isDelivered, m.copied, m.floor = map[string]bool{}, nil, m.position
}

// restoreSnapshot replaces the replica with another that has other rows, and gets a snapshot that is written after later changes.
func (m *modelTest) restoreSnapshot() {
	snapshot, err := m.openSnapshot()
	requireNoError(m.t, err)
	m.writeRows()
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	requireNoError(m.t, err)
	requireNoError(m.t, snapshot.Close())
	m.releaseResources()

	m.options.FS = vfs.NewCrashableMem()
	receiver := newTestReplica(m.t, m.options, m.sizes)
	requireNoError(m.t, receiver.streamRows([]change.Row{m.drawRow(m.keyCount)}))
	previous := receiver.listRows()
	if receiver.Restore(io.LimitReader(bytes.NewReader(stream.Bytes()), m.Int64N(int64(stream.Len()))), snapshot.Index()) == nil {
		m.t.Fatal("a truncated snapshot was restored")
	}
	assertEqualRows(m.t, receiver.listRows(), previous)
	requireNoError(m.t, receiver.Restore(&stream, snapshot.Index()))
	if m.partition, receiver.partition = receiver.partition, nil; m.DurableIndex() != snapshot.Index() {
		m.t.Fatalf("the durable index is %d after a restore; expected %d", m.DurableIndex(), snapshot.Index())
	}
	_, err = m.applyEntry(snapshot.Index() + 1)
	requireNoError(m.t, err)
}

func (m *modelTest) assertContents(queryCount int) {
	expected := m.listOwnerRows(func(key []byte) bool { return m.isDelivered[string(key)] || m.copied.Contains(key) })
	assertEqualRows(m.t, m.listRows(), expected)
	if rowCount := m.measureSize().rowCount; rowCount != int64(len(expected)) {
		m.t.Fatalf("the replica counts %d rows; expected %d", rowCount, len(expected))
	}
	for range queryCount {
		assertSearch(m.t, m.table, m.drawRequest(), expected, m.search)
		key := m.drawKey()
		result, err := m.readRow(&change.Read{Key: key})
		// A collected tombstone outside the copied ranges makes its key unknown again.
		if _, isLive := m.owner[string(key)]; failure.Is(err, failure.NotReady) && !m.copied.Contains(key) && (!isLive || !m.isDelivered[string(key)]) {
			continue
		}
		if row := m.owner[string(key)]; err != nil || result.Version != row.Version {
			m.t.Fatalf("key %s reads as version %s with error %v; expected %s", m.table.FormatKey(key), result.Version, err, row.Version)
		}
	}
}

func (m *modelTest) runStep() {
	switch choice := m.IntN(100); {
	case choice < 45:
		m.writeRows()
	case choice < 57:
		m.readChunk()
	case choice < 70:
		m.deliverChunk()
	case choice < 75:
		m.repairRows()
	case choice < 79:
		m.floor += m.Uint64N(m.position - m.floor + 1)
		m.collectThrough(m.floor)
	case choice < 85:
		m.RequestFlush()
	case choice < 89:
		m.waitUntilIdle()
	case choice < 94:
		m.cutPower(m.Rand)
	case choice < 96:
		requireNoError(m.t, m.Close())
		requireNoError(m.t, m.open())
	case choice < 99:
		m.restoreSnapshot()
	default:
		m.discardRows()
	}
}

func TestResultsEqualBruteForceScan(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			// Every third seed has segments of several zones, and postings in both forms.
			keyCount, stepCount, sizes := 400, 200, smallLimits
			if seed%3 == 2 {
				keyCount, stepCount, sizes.memtableRows, sizes.segmentRows = 3000, 60, 200, 1500
			}
			m := newModelTest(t, seed, keyCount, sizes)
			for step := range stepCount {
				if step == stepCount/2 {
					m.chunkFormat = segment.FormatV2
				}
				m.runStep()
				m.assertContents(3)
			}
			requireNoError(t, m.commitEntry(m.encodeChunk(change.KeyRange{}, m.listOwnerRows(change.KeyRange{}.Contains))))
			m.copied = change.RangeSet{{}}
			m.waitUntilIdle()
			m.assertContents(150)
		})
	}
}

// A selective filter on a large segment is evaluated row by row, which small segments never are.
func TestSelectiveQueriesEqualBruteForceScan(t *testing.T) {
	t.Parallel()
	sizes := defaultLimits
	sizes.memtableRows = 1000
	m := newModelTest(t, 0, 16_000, sizes)
	requireNoError(t, m.commitEntry(m.encodeChunk(change.KeyRange{}, m.listOwnerRows(change.KeyRange{}.Contains))))
	m.writeRows()
	m.waitUntilIdle()
	rows := m.listOwnerRows(change.KeyRange{}.Contains)
	for range 200 {
		request, first := m.drawRequest(), 40+m.IntN(3900)
		filter := request["filter"].(map[string]any)
		filter["int64"] = pick[any](&m.generator, []int{first, first + 7, first + 50}, map[string]int{"gte": first, "lt": first + 6})
		if m.IntN(3) == 0 {
			filter["words"] = map[string]string{"match": pick(&m.generator, "pallet", "crate über", "w1")}
		}
		assertSearch(t, m.table, request, rows, m.search)
		assertSearch(t, m.table, m.drawRequest(), rows, m.search)
	}
}
