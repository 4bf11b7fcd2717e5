package search

import (
	"bytes"
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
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
	// probeOrder is the runs by descending hitCount. It is sorted again after remainingLookups.
	probeOrder       []*run
	remainingLookups int
	reader           segment.Reader
}

const lookupsPerProbeOrder = 1024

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

// findRow returns the current row or tombstone of key, whose segment.HashKey is hash.
func (x *index) findRow(key []byte, hash uint64) (rowLocation, bool) {
	for _, p := range slices.Backward(x.memtables) {
		if row, isFound := p.memtable.findRow(key, hash); isFound && p.isCurrent(row) {
			return rowLocation{p, row}, true
		}
	}
	if x.remainingLookups--; x.remainingLookups < 0 {
		x.sortProbeOrder()
	}
	for _, r := range x.probeOrder {
		i := r.searchPart(key)
		if i == len(r.parts) || bytes.Compare(r.parts[i].segment.GetFirstKey(), key) > 0 {
			continue
		}
		x.reader.Select(r.parts[i].segment)
		if row, isFound := x.reader.FindRow(key, hash, r.parts[i].masked.rows); isFound {
			r.hitCount++
			return rowLocation{r.parts[i], row}, true
		}
	}
	return rowLocation{}, false
}

// sortProbeOrder shortens lookups. A key has one current row, so a lookup can try the runs in any order and stop there.
func (x *index) sortProbeOrder() {
	clear(x.probeOrder)
	x.probeOrder, x.remainingLookups = append(x.probeOrder[:0], x.runs...), lookupsPerProbeOrder
	slices.SortStableFunc(x.probeOrder, func(a, b *run) int { return b.hitCount - a.hitCount })
	for _, r := range x.runs {
		r.hitCount /= 2
	}
}

func (x *index) insertRun(position int, added *run) {
	x.runs, x.remainingLookups = slices.Insert(x.runs, position, added), 0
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

// hasFlushBacklog reports whether so many memtables wait for a flush that Apply must wait too.
func (x *index) hasFlushBacklog() bool {
	const maxFullMemtables = 4
	return x.countFullMemtables()*max(x.memtableRows, minMemtableRows) > maxFullMemtables*minMemtableRows
}

// getVersion returns the version of the key's row or tombstone, or zero.
func (x *index) getVersion(key []byte) change.Version {
	if stored, isFound := x.findRow(key, segment.HashKey(key)); isFound {
		return stored.part.readVersion(&x.reader, stored.row)
	}
	return change.Version{}
}

// addCopiedSegment adds a chunk's segment under the version guard. It visits only the stored rows in the segment's key range.
func (x *index) addCopiedSegment(copied *part) {
	firstKey, lastKey := copied.segment.GetFirstKey(), copied.segment.GetLastKey()
	copiedReader := segment.AcquireReader()
	defer copiedReader.Release()
	applyGuard := func(stored *part, row int, key []byte, version change.Version) {
		copiedReader.Select(copied.segment)
		if copiedRow, isFound := copiedReader.FindRow(key, segment.HashKey(key), nil); !isFound {
			return
		} else if change.PassesGuard(copiedReader.GetVersion(copiedRow), version) {
			x.mask(rowLocation{stored, row})
		} else {
			x.mask(rowLocation{copied, copiedRow})
		}
	}
	keys := change.KeyRange{Start: firstKey, End: append(bytes.Clone(lastKey), 0)}
	for _, p := range x.memtables {
		current := partView{part: p, masked: p.masked, rows: p.memtable.rows}
		for _, selected := range current.selectRows(0, len(current.rows), keys) {
			applyGuard(p, selected.row, current.rows[selected.row].Key, current.rows[selected.row].Version)
		}
	}
	var target *run
	for _, r := range x.runs {
		for _, p := range r.parts[r.searchPart(firstKey):] {
			if bytes.Compare(p.segment.GetFirstKey(), lastKey) > 0 {
				break
			}
			x.reader.Select(p.segment)
			row, _ := x.reader.SearchKey(firstKey)
			for row = p.masked.rows.FindAbsent(row); row < p.segment.GetRowCount(); row = p.masked.rows.FindAbsent(row + 1) {
				key := x.reader.GetKey(row)
				if bytes.Compare(key, lastKey) > 0 {
					break
				}
				applyGuard(p, row, key, x.reader.GetVersion(row))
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
	x.insertRun(len(x.runs), &run{parts: []*part{added}})
}

// collectTombstones removes each tombstone whose version is at most that of its shard in limits.
func (x *index) collectTombstones(limits map[int]change.Version) {
	for p := range x.iterateParts {
		switch {
		case p.tombstoneCount == 0:
		case p.segment != nil:
			x.reader.Select(p.segment)
			for row := range p.segment.GetTombstones().IterateRows {
				if p.isCurrent(row) && !limits[x.reader.GetShard(row)].Less(x.reader.GetVersion(row)) {
					x.mask(rowLocation{p, row})
				}
			}
		default:
			for number := range p.memtable.rows {
				if row := &p.memtable.rows[number]; row.Deleted && p.isCurrent(number) && !limits[row.Shard].Less(row.Version) {
					x.mask(rowLocation{p, number})
				}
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
