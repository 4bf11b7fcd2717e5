package search

import (
	"bytes"
	"slices"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/mutation"
	"github.com/tablesplit/tablesplit/internal/search/segment"
)

// index is the rows and tombstones of a partition. It is not safe for concurrent use.
//
// Invariant: a key has at most one current row among all parts. The order of the parts therefore means nothing,
// and replicas whose flushes and merges differ give the same answers.
type index struct {
	memtableRows int
	// memtables is in order of age. All but the last are full.
	memtables []*part
	runs      []*run
	merges    []*merge
	// hasEmptyParts is set when a part may have lost its last current row.
	hasEmptyParts bool
	// prefetched keeps the compiler from removing loads whose values are not needed.
	prefetched byte
}

func (x *index) iterateParts(yield func(*part) bool) {
	for _, p := range x.memtables {
		if !yield(p) {
			return
		}
	}
	for _, r := range x.runs {
		for _, p := range r.parts {
			if !yield(p) {
				return
			}
		}
	}
}

// findRow returns the current row or tombstone of key, whose segment.HashKey is hash. It tries recent parts first.
func (x *index) findRow(key []byte, hash uint64) (rowLocation, bool) {
	for _, p := range slices.Backward(x.memtables) {
		if row, isFound := p.memtable.findRow(key, hash); isFound && p.isCurrent(row) {
			return rowLocation{p, row}, true
		}
	}
	candidates := make([]*part, 0, 32)
	for _, r := range slices.Backward(x.runs) {
		if i := r.searchPart(key); i < len(r.parts) && bytes.Compare(r.parts[i].segment.GetFirstKey(), key) <= 0 {
			candidates = append(candidates, r.parts[i])
		}
	}
	// This loop has no branch on what it loads, so its cache misses overlap.
	for _, p := range candidates {
		x.prefetched += p.segment.PrefetchKey(hash)
	}
	for _, p := range candidates {
		if row, isFound := p.segment.FindRow(key, hash); isFound && p.isCurrent(row) {
			return rowLocation{p, row}, true
		}
	}
	return rowLocation{}, false
}

func (x *index) mask(location rowLocation) {
	location.part.mask(location.row)
	x.hasEmptyParts = x.hasEmptyParts || location.part.currentCount == 0
}

// putRow replaces the key's row or tombstone with a copy of row.
func (x *index) putRow(row change.Row) {
	hash := segment.HashKey(row.Key)
	if stored, isFound := x.findRow(row.Key, hash); isFound {
		x.mask(stored)
	}
	if row.Deleted && mutation.Enabled(mutation.Tombstones) {
		return
	}
	if x.countFullMemtables() == len(x.memtables) {
		x.memtables = append(x.memtables, &part{memtable: newMemtable(x.memtableRows), masked: &maskedRows{}})
	}
	active := x.memtables[len(x.memtables)-1]
	active.memtable.add(row, hash)
	active.currentCount++
	if row.Deleted {
		active.tombstoneCount++
	}
}

func (x *index) countFullMemtables() int {
	if count := len(x.memtables); count > 0 && !x.memtables[count-1].memtable.isFull() {
		return count - 1
	}
	return len(x.memtables)
}

// getVersion returns the version of the key's row or tombstone, or zero.
func (x *index) getVersion(key []byte) change.Version {
	if stored, isFound := x.findRow(key, segment.HashKey(key)); isFound {
		return stored.part.getHeader(stored.row).Version
	}
	return change.Version{}
}

// addCopiedSegment adds a chunk's segment under the version guard. It visits only the stored rows in the segment's key range.
func (x *index) addCopiedSegment(copied *part) {
	firstKey, lastKey := copied.segment.GetFirstKey(), copied.segment.GetLastKey()
	applyGuard := func(stored *part, row int, key []byte) {
		if copiedRow, isFound := copied.segment.FindRow(key, segment.HashKey(key)); !isFound {
			return
		} else if change.PassesGuard(copied.getHeader(copiedRow).Version, stored.getHeader(row).Version) {
			x.mask(rowLocation{stored, row})
		} else {
			x.mask(rowLocation{copied, copiedRow})
		}
	}
	for _, p := range x.memtables {
		for row := range p.memtable.rows {
			if key := p.memtable.rows[row].Key; bytes.Compare(firstKey, key) <= 0 && bytes.Compare(key, lastKey) <= 0 && p.isCurrent(row) {
				applyGuard(p, row, key)
			}
		}
	}
	var target *run
	for _, r := range x.runs {
		for _, p := range r.parts[r.searchPart(firstKey):] {
			if bytes.Compare(p.segment.GetFirstKey(), lastKey) > 0 {
				break
			}
			row, _ := p.segment.SearchKey(firstKey)
			for ; row < p.segment.GetRowCount() && bytes.Compare(p.segment.GetKey(row), lastKey) <= 0; row++ {
				if p.isCurrent(row) {
					applyGuard(p, row, p.segment.GetKey(row))
				}
			}
		}
		// Chunks are disjoint, so they collect in one run and need no merge.
		if _, fits := r.findPosition(copied); fits && !r.isMerging && (target == nil || len(r.parts) > len(target.parts)) {
			target = r
		}
	}
	x.insertSegment(copied, target)
}

// insertSegment puts added in target or, if target is nil, gone or overlapping, in a new run.
func (x *index) insertSegment(added *part, target *run) {
	if slices.Contains(x.runs, target) {
		if i, fits := target.findPosition(added); fits {
			target.parts = slices.Insert(target.parts, i, added)
			return
		}
	}
	x.runs = append(x.runs, &run{parts: []*part{added}})
}

// collectTombstones removes each tombstone whose version is at most that of its shard in limits.
func (x *index) collectTombstones(limits map[int]change.Version) {
	for p := range x.iterateParts {
		collect := func(row int) bool {
			if header := p.getHeader(row); header.Deleted && p.isCurrent(row) && !limits[header.Shard].Less(header.Version) {
				x.mask(rowLocation{p, row})
			}
			return p.tombstoneCount > 0
		}
		switch {
		case p.tombstoneCount == 0:
		case p.segment != nil:
			p.segment.IterateTombstones(collect)
		default:
			for row := range p.memtable.rows {
				collect(row)
			}
		}
	}
}

// dropEmptyParts removes the parts without a current row.
func (x *index) dropEmptyParts() {
	if !x.hasEmptyParts {
		return
	}
	x.memtables, x.hasEmptyParts = dropEmptyParts(x.memtables), false
	for _, r := range x.runs {
		r.parts = dropEmptyParts(r.parts)
	}
}

// dropAll removes every row, and ends the merges.
func (x *index) dropAll() {
	for p := range x.iterateParts {
		p.drop()
	}
	*x = index{memtableRows: x.memtableRows}
}
