package search

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/search/segment"
)

// view is an immutable state of some parts. It is created under the partition's mutex, and read without it.
type view struct {
	memtables []partView
	runs      [][]partView
	// state, appliedIndex and layout are set in a view of the whole partition.
	state        *change.State
	appliedIndex uint64
	layout       *segment.Layout
}

type partView struct {
	part   *part
	masked *maskedRows
	// rows is set for a memtable.
	rows []change.Row
}

func acquireParts(parts []*part) []partView {
	views := make([]partView, len(parts))
	for i, p := range parts {
		views[i] = partView{part: p, masked: p.masked}
		p.masked.viewCount.Add(1)
		if p.memtable != nil {
			views[i].rows = p.memtable.rows
		} else {
			p.file.references.Add(1)
		}
	}
	return views
}

func newView(memtables []*part, runs []*run) *view {
	v := &view{memtables: acquireParts(memtables), runs: make([][]partView, 0, len(runs))}
	for _, r := range runs {
		if len(r.parts) > 0 {
			v.runs = append(v.runs, acquireParts(r.parts))
		}
	}
	return v
}

func (v *view) iterateSegments(yield func(*partView) bool) {
	for _, parts := range v.runs {
		for i := range parts {
			if !yield(&parts[i]) {
				return
			}
		}
	}
}

func (v *view) release() {
	for _, p := range v.memtables {
		p.masked.viewCount.Add(-1)
	}
	for p := range v.iterateSegments {
		p.masked.viewCount.Add(-1)
		p.part.file.release()
	}
}

// cursor walks the current rows of one run or one memtable in key order.
type cursor struct {
	// parts starts with the part that has the cursor's row.
	parts []partView
	row   int
	key   []byte
	// remainingRows is a memtable's later rows, in key order.
	remainingRows []prefixedRow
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

// advance moves to the next row, and reports whether there is one.
func (c *cursor) advance() bool {
	if len(c.remainingRows) > 0 {
		c.row, c.remainingRows = c.remainingRows[0].row, c.remainingRows[1:]
		c.key = c.parts[0].rows[c.row].Key
		return true
	}
	for ; len(c.parts) > 0 && c.parts[0].part.segment != nil; c.parts, c.row = c.parts[1:], -1 {
		current := &c.parts[0]
		if c.row = current.masked.rows.FindAbsent(c.row + 1); c.row < current.part.segment.GetRowCount() {
			c.key = current.part.segment.GetKey(c.row)
			return true
		}
	}
	return false
}

// readHeader returns the cursor's row, without its value if it is in a segment.
func (c *cursor) readHeader() change.Row {
	if stored := c.parts[0].part.segment; stored != nil {
		return stored.GetHeader(c.row)
	}
	return c.parts[0].rows[c.row]
}

// sortRows returns a memtable's current rows from start up to end that are in keys, in key order.
func (p *partView) sortRows(start, end int, keys change.KeyRange) (sorted []prefixedRow) {
	for row := start; row < end; row++ {
		if key := p.rows[row].Key; !p.masked.rows.Contains(row) && keys.Contains(key) {
			sorted = append(sorted, prefixedRow{readPrefix(key), row})
		}
	}
	slices.SortFunc(sorted, func(a, b prefixedRow) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(p.rows[a.row].Key, p.rows[b.row].Key)
	})
	return sorted
}

func newRunCursor(parts []partView, start []byte) *cursor {
	first := sort.Search(len(parts), func(i int) bool { return bytes.Compare(parts[i].part.segment.GetLastKey(), start) >= 0 })
	c := &cursor{parts: parts[first:]}
	if len(c.parts) > 0 {
		row, _ := c.parts[0].part.segment.SearchKey(start)
		c.row = row - 1
	}
	return c
}

// visitRows calls visit with a cursor at each current row and tombstone in keys, in key order, until it returns false.
func (v *view) visitRows(keys change.KeyRange, visit func(*cursor) bool) {
	var heap []*cursor
	for _, p := range v.memtables {
		heap = append(heap, &cursor{parts: []partView{p}, remainingRows: p.sortRows(0, len(p.rows), keys)})
	}
	for _, parts := range v.runs {
		heap = append(heap, newRunCursor(parts, keys.Start))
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
