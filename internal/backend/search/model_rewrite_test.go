package search

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// rewriteModel is modelTest with views that stay open across flushes, merges and tombstone collection.
type rewriteModel struct {
	*modelTest
	// values draws the values and the requests, for the same table with a string as its first key column.
	values generator
	views  []*openView
	// The counts are of the parts that a rewrite removed from the index while a view had them, and of the tombstones
	// that were collected meanwhile.
	flushedCount, mergedCount, collectedCount int
}

type openView struct {
	*view
	expected []change.Row
}

// newBinaryKeyCell returns a distinct cell for each number below a million. The cells are prefixes of each other and
// have the bytes that the key encoding escapes, and two thirds share 7 or 10 bytes, around readPrefix's 8.
func newBinaryKeyCell(number int) []byte {
	cell := [][]byte{{}, bytes.Repeat([]byte{2}, 7), bytes.Repeat([]byte{0xff}, 10)}[number%3]
	for rest := number / 3; rest > 0; rest = (rest - 1) / 4 {
		cell = append(cell, []byte{0, 1, 0xfe, 0xff}[(rest-1)%4])
	}
	return cell
}

// newBinaryKeyRow returns a row without a value, of a table whose first key column has the type bytes.
func newBinaryKeyRow(g *generator, number int) change.Row {
	cells := make([][]byte, len(g.table.Columns()))
	cells[0], cells[1] = newBinaryKeyCell(number), schema.AppendInt64(nil, int64(number%7))
	key := g.table.AppendKey(nil, cells)
	return change.Row{Shard: g.table.ComputeShard(key, g.shardCount), Key: key}
}

func newRewriteModel(t *testing.T, seed uint64) *rewriteModel {
	options := Options{Schema: newAllTypesSchema(schema.Bytes), ShardCount: 3}
	// Half of the seeds evict blocks and close files all the time.
	if seed%2 == 1 {
		options.MemoryBytes, options.OpenFileCount = 1, 2
	}
	m := &rewriteModel{modelTest: &modelTest{
		testReplica: newTestReplica(t, options, smallLimits),
		generator: generator{
			Rand: rand.New(rand.NewPCG(seed, 0)), table: options.Schema, shardCount: options.ShardCount, keyCount: 500,
		},
		owner: map[string]change.Row{}, isDelivered: map[string]bool{},
	}}
	m.values = m.generator
	m.values.table = newAllTypesSchema(schema.String)
	for number := range m.keyCount * 3 / 4 {
		row := m.drawRow(number)
		row.Version = change.Version{Epoch: change.InitialEpoch, Position: 1}
		m.owner[string(row.Key)] = row
	}
	m.position = 1
	requireNoError(t, m.commit(commandBatch, &change.Batch{Log: change.TotalLog, Page: change.Page{Through: 1}}, nil))
	return m
}

func (m *rewriteModel) drawKey() []byte { return newBinaryKeyRow(&m.generator, m.IntN(m.keyCount)).Key }

func (m *rewriteModel) drawRow(number int) change.Row {
	row := newBinaryKeyRow(&m.generator, number)
	row.Value = m.values.drawRow(number).Value
	return row
}

func (m *rewriteModel) drawRequest() map[string]any {
	request := m.values.drawRequest()
	filter := request["filter"].(map[string]any)
	delete(filter, "id")
	if m.IntN(3) == 0 {
		id := json.RawMessage(schema.Bytes.AppendJSON(nil, newBinaryKeyCell(m.IntN(m.keyCount))))
		filter["id"] = pick[any](&m.generator, id, map[string]any{pick(&m.generator, "gt", "gte", "lt", "lte"): id})
	}
	return request
}

func (m *rewriteModel) writeRows() {
	rows := make([]change.Row, 1+m.IntN(3*m.sizes.memtableRows))
	for i := range rows {
		rows[i] = m.drawRow(m.IntN(pick(&m.generator, 10, m.keyCount, m.keyCount)))
		if m.IntN(5) == 0 {
			rows[i].Deleted, rows[i].Value = true, nil
		}
	}
	requireNoError(m.t, m.streamRows(rows))
	for _, row := range rows {
		m.owner[string(row.Key)], m.isDelivered[string(row.Key)] = row, true
		if row.Deleted {
			delete(m.owner, string(row.Key))
		}
	}
}

func (m *rewriteModel) listExpectedRows() []change.Row {
	return m.listOwnerRows(func(key []byte) bool { return m.isDelivered[string(key)] || m.copied.Contains(key) })
}

func (m *rewriteModel) openView() {
	whole, err := m.acquireView()
	requireNoError(m.t, err)
	m.views = append(m.views, &openView{view: whole, expected: m.listExpectedRows()})
}

func (m *rewriteModel) searchView(whole *view, q *query.Query) (*query.Result, error) {
	searcher := whole.layout.NewSearcher(q)
	requireNoError(m.t, m.engine.searchMemtables(searcher, whole, change.ListShards(m.shardCount, 0, 1)))
	for p := range whole.iterateSegments {
		searcher.AddSegment(p.part.segment, p.masked.rows)
	}
	result, err := searcher.Finish()
	requireNoError(m.t, err)
	return q.MergeResults(m.table, []query.Result{*result})
}

// drawBound returns a key, or a byte string just before or after one.
func (m *rewriteModel) drawBound() []byte {
	key := m.drawKey()
	return pick(&m.generator, key, key[:1+m.IntN(len(key))], append(bytes.Clone(key), pick[byte](&m.generator, 0, 0xff)))
}

func (m *rewriteModel) assertView(opened *openView) {
	bounds := [][]byte{m.drawBound(), m.drawBound()}
	slices.SortFunc(bounds, bytes.Compare)
	for _, keys := range []change.KeyRange{{}, {Start: bounds[0], End: bounds[1]}} {
		var rows []change.Row
		requireNoError(m.t, m.scanRows(opened.view, keys, m.listSnapshots(), false, func(row *change.Row) bool {
			rows = append(rows, change.Row{
				Shard: row.Shard, Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Version: row.Version,
			})
			return true
		}))
		expected := slices.DeleteFunc(slices.Clone(opened.expected), func(row change.Row) bool {
			return !keys.Contains(row.Key)
		})
		assertEqualRows(m.t, rows, expected)
	}
	for range 2 {
		assertSearch(m.t, m.table, m.drawRequest(), opened.expected, func(q *query.Query) (*query.Result, error) {
			return m.searchView(opened.view, q)
		})
	}
}

func (m *rewriteModel) closeOldestView() {
	opened := m.views[0]
	m.assertView(opened)
	requireNoError(m.t, m.runLocked(func() error {
		for _, p := range opened.memtables {
			if p.part.isDropped {
				m.flushedCount++
			}
		}
		for p := range opened.iterateSegments {
			// Only a merge moves rows that are still live out of a segment.
			if p.part.isDropped && m.hasUnchangedRow(p) {
				m.mergedCount++
			}
		}
		return nil
	}))
	opened.release()
	m.views = m.views[1:]
}

func (m *rewriteModel) hasUnchangedRow(p *partView) bool {
	reader := segment.AcquireReader()
	defer reader.Release()
	reader.Select(p.part.segment)
	row := p.masked.rows.FindAbsent(0)
	if row >= p.part.segment.GetRowCount() {
		return false
	}
	key := bytes.Clone(reader.GetKey(row))
	return m.owner[string(key)].Version == reader.GetVersion(row) && m.index.getVersion(key) == reader.GetVersion(row)
}

func (m *rewriteModel) collectTombstones() {
	tombstoneCount := m.measureSize().tombstoneCount
	m.floor += m.Uint64N(m.position - m.floor + 1)
	m.collectThrough(m.floor)
	if len(m.views) > 0 && m.measureSize().tombstoneCount < tombstoneCount {
		m.collectedCount++
	}
}

// copyTinyChunks reads consecutive chunks that findRewrite will join, and delivers them after later changes.
func (m *rewriteModel) copyTinyChunks() {
	keys := slices.Sorted(maps.Keys(m.owner))
	var chunks []heldChunk
	for start := m.IntN(len(keys)); len(chunks) < 12 && start+3 < len(keys); {
		end := start + 1 + m.IntN(3)
		chunk := change.KeyRange{Start: []byte(keys[start]), End: []byte(keys[end])}
		chunks = append(chunks, heldChunk{logEntry: m.encodeChunk(chunk, m.listOwnerRows(chunk.Contains)), keys: chunk})
		start = end
	}
	m.writeRows()
	for _, index := range m.Perm(len(chunks)) {
		requireNoError(m.t, m.commitEntry(chunks[index].logEntry))
		m.copied = m.copied.Add(chunks[index].keys)
	}
}

func (m *rewriteModel) runStep() {
	switch choice := m.IntN(100); {
	case choice < 40:
		m.writeRows()
	case choice < 54:
		m.copyTinyChunks()
	case choice < 64:
		m.collectTombstones()
	case choice < 70:
		m.waitUntilIdle()
	case choice < 74:
		// A checkpoint releases the files that only the views still need.
		requireNoError(m.t, m.writeCheckpoint())
	case choice < 86 && len(m.views) < 3:
		m.openView()
	case choice < 96 && len(m.views) > 0:
		m.closeOldestView()
	case choice == 96:
		m.discardRows()
	case choice > 96:
		for len(m.views) > 0 {
			m.closeOldestView()
		}
		m.cutPower(m.Rand)
	}
}

// See journal/storage-model-tests.md.
func TestOpenViewsEqualBruteForceScanAfterRewrites(t *testing.T) {
	t.Parallel()
	const minStepCount, maxStepCount = 150, 5000
	for seed := range uint64(*seedCount+2) / 3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := newRewriteModel(t, seed)
			for step := 0; step < minStepCount || min(m.flushedCount, m.mergedCount, m.collectedCount) < 3; step++ {
				if step == maxStepCount {
					t.Fatalf("open views saw %d flushes, %d merged segments and %d collections; expected 3 of each",
						m.flushedCount, m.mergedCount, m.collectedCount)
				}
				m.runStep()
				expected := m.listExpectedRows()
				assertEqualRows(t, m.listRows(), expected)
				assertSearch(t, m.table, m.drawRequest(), expected, m.search)
			}
			for len(m.views) > 0 {
				m.closeOldestView()
			}
		})
	}
}
