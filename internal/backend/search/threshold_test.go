package search

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// listWideRows returns rows of about textBytes that are all distinct, at position 1.
func listWideRows(g *generator, rowCount, textBytes int) (rows []change.Row) {
	column, _ := g.table.ColumnIndex("text")
	for number := range rowCount {
		row, cells := newBinaryKeyRow(g, number), make([][]byte, len(g.table.Columns()))
		cells[column] = fmt.Appendf(nil, "w%d %s", number, strings.Repeat("x", textBytes))
		row.Value = g.table.AppendProjection(nil, g.table.AppendValue(nil, cells))
		rows = append(rows, row)
	}
	return rows
}

// The thresholds are at their real values: a full memtable, then a merge that exceeds one segment's rows or bytes.
func TestMergeOfFullSegmentsKeepsEveryRow(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]struct{ rowCount, textBytes int }{
		"rows":  {2*maxMemtableRows + 100, 0},
		"bytes": {(2*minMemtableBytes + 1<<20) / (8 << 10), 8 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sizes := defaultLimits
			sizes.mergeFanIn, sizes.memtableRows = 2, min(size.rowCount, maxMemtableRows)
			g := &generator{table: newAllTypesSchema(schema.Bytes), shardCount: 3}
			r := newTestReplica(t, Options{Schema: g.table, ShardCount: g.shardCount, FS: vfs.NewMem()}, sizes)
			rows := listWideRows(g, size.rowCount, size.textBytes)
			for batch := range slices.Chunk(rows, 500) {
				requireNoError(t, r.streamRows(batch))
			}
			r.waitUntilIdle()
			requireNoError(t, r.runLocked(func() error {
				if !slices.ContainsFunc(r.index.runs, func(merged *run) bool { return len(merged.parts) > 1 }) {
					t.Errorf("none of the %d runs has a second segment", len(r.index.runs))
				}
				return nil
			}))
			requireNoError(t, r.Close())
			requireNoError(t, r.open())
			assertEqualRows(t, r.listRows(), sortRows(rows))
			for _, request := range []map[string]any{
				{"sort": "-text", "limit": 20, "facets": []string{"tenant"}},
				{"filter": map[string]any{"text": map[string]string{"prefix": "w20"}, "tenant": 4}, "sort": "id", "limit": 20},
			} {
				assertSearch(t, g.table, request, rows, r.search)
			}
		})
	}
}

// Each pair of chunks fits in a segment, but only a run above longRunParts joins so few.
func TestLongRunOfChunksIsJoinedAndKeepsEveryRow(t *testing.T) {
	t.Parallel()
	const chunkCount = longRunParts + 20
	sizes := defaultLimits
	sizes.segmentRows = 3
	r := newTestReplica(t, Options{Schema: shipments, ShardCount: benchmarkShards, FS: vfs.NewMem()}, sizes)
	rows := listShipments(0, chunkCount+1)
	for i := range chunkCount {
		requireNoError(t, r.commitEntry(r.encodeChunk(change.KeyRange{Start: rows[i].Key, End: rows[i+1].Key}, rows[i:i+1])))
	}
	r.waitUntilIdle()
	if segmentCount := r.measureSize().segmentCount; segmentCount > longRunParts {
		t.Errorf("the run has %d segments; expected at most %d", segmentCount, longRunParts)
	}
	assertEqualRows(t, r.listRows(), rows[:chunkCount])
}
