package search

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// cursor walks the current rows of one run or one memtable that are in a key range, in key order.
type cursor struct {
	// parts starts with the part that has the cursor's row.
	parts []partView
	row   int
	key   []byte
	// remainingRows is a memtable's later rows, in key order.
	remainingRows []prefixedRow

	// The remaining fields are for a run.
	reader *segment.Reader
	keys   change.KeyRange
	// endRow is the end of the segment's rows in keys, and preloadedEnd that of those which reader has preloaded.
	endRow, preloadedEnd int
}

// prefixedRow lets most comparisons of a sort avoid a load of the keys.
type prefixedRow struct {
	prefix uint64
	row    int
}

func readPrefix(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// searchPartViews returns the index of the first part of a run whose last key is not below key.
func searchPartViews(parts []partView, key []byte) int {
	return sort.Search(len(parts), func(i int) bool { return bytes.Compare(parts[i].part.segment.GetLastKey(), key) >= 0 })
}

func newRunCursor(parts []partView, keys change.KeyRange, reader *segment.Reader) *cursor {
	first := searchPartViews(parts, keys.Start)
	end := sort.Search(len(parts), func(i int) bool { return !keys.EndsAfter(parts[i].part.segment.GetFirstKey()) })
	c := &cursor{parts: parts[first:max(first, end)], keys: keys, reader: reader}
	c.enterSegment()
	return c
}

// enterSegment moves to before the first row in keys of parts[0], if there is such a part.
func (c *cursor) enterSegment() {
	if len(c.parts) == 0 {
		return
	}
	stored := c.parts[0].part.segment
	c.reader.Select(stored)
	start, _ := c.reader.SearchKey(c.keys.Start)
	if c.row, c.endRow, c.preloadedEnd = start-1, stored.GetRowCount(), 0; !c.keys.EndsAfter(stored.GetLastKey()) {
		c.endRow, _ = c.reader.SearchKey(c.keys.End)
	}
}

// advance moves to the next row, and reports whether there is one. It invalidates what was read of the previous one.
func (c *cursor) advance() bool {
	if len(c.remainingRows) > 0 {
		c.row, c.remainingRows = c.remainingRows[0].row, c.remainingRows[1:]
		c.key = c.parts[0].rows[c.row].Key
		return true
	}
	for c.reader != nil && len(c.parts) > 0 {
		if c.row = c.parts[0].masked.rows.FindAbsent(c.row + 1); c.row < c.endRow {
			if c.row >= c.preloadedEnd {
				c.preloadedEnd = c.reader.Preload(c.row, c.endRow)
			}
			c.key = c.reader.GetKey(c.row)
			return true
		}
		c.parts = c.parts[1:]
		c.enterSegment()
	}
	return false
}

// readHeader returns the cursor's row, without its value if it is in a segment.
func (c *cursor) readHeader() change.Row {
	if c.reader != nil {
		return c.reader.GetHeader(c.row)
	}
	return c.parts[0].rows[c.row]
}

// selectRows returns a memtable's current rows from start up to end that are in keys.
func (p *partView) selectRows(start, end int, keys change.KeyRange) (selected []prefixedRow) {
	low, high := readPrefix(keys.Start), uint64(math.MaxUint64)
	if len(keys.End) > 0 {
		high = readPrefix(keys.End)
	}
	for i, prefix := range p.part.memtable.prefixes[start:end] {
		if row := start + i; prefix-low <= high-low && !p.masked.rows.Contains(row) &&
			(low < prefix && prefix < high || keys.Contains(p.rows[row].Key)) {
			selected = append(selected, prefixedRow{prefix, row})
		}
	}
	return selected
}

// sortRows is selectRows in key order.
func (p *partView) sortRows(start, end int, keys change.KeyRange) []prefixedRow {
	sorted := p.selectRows(start, end, keys)
	slices.SortFunc(sorted, func(a, b prefixedRow) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(p.rows[a.row].Key, p.rows[b.row].Key)
	})
	return sorted
}

// visitRows calls visit with a cursor at each current row and tombstone in keys, in key order, until it returns false.
func (v *view) visitRows(keys change.KeyRange, visit func(*cursor) bool) {
	var heap []*cursor
	for _, p := range v.memtables {
		heap = append(heap, &cursor{parts: []partView{p}, remainingRows: p.sortRows(0, len(p.rows), keys)})
	}
	for _, parts := range v.runs {
		reader := segment.AcquireBulkReader()
		defer reader.Release()
		heap = append(heap, newRunCursor(parts, keys, reader))
	}
	heap = slices.DeleteFunc(heap, func(c *cursor) bool { return !c.advance() })
	slices.SortFunc(heap, func(a, b *cursor) int { return bytes.Compare(a.key, b.key) })
	for len(heap) > 0 && keys.EndsAfter(heap[0].key) && visit(heap[0]) {
		if !heap[0].advance() {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		}
		siftDown(heap)
	}
}

func siftDown(heap []*cursor) {
	for parent, child := 0, 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && bytes.Compare(heap[child+1].key, heap[child].key) < 0 {
			child++
		}
		if bytes.Compare(heap[parent].key, heap[child].key) <= 0 {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
}
