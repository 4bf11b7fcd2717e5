package search

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// part is a segment or a memtable, with the set of its rows that are no longer current.
type part struct {
	memtable *memtable
	segment  *segment.Segment
	file     *segmentFile
	// misindexed is the rows with a wrong posting, or nil before checkSegment, which holds checkMutex.
	checkMutex sync.Mutex
	misindexed atomic.Pointer[segment.Bitset]

	// The remaining fields are guarded by the partition's mutex.
	masked *maskedRows
	// currentCount is the number of rows and tombstones that are not masked, and tombstoneCount that of the tombstones among them.
	currentCount, tombstoneCount int
	isDropped                    bool
}

// maskedRows is the rows that were replaced, collected or moved to another part. It is copied before a change if a view holds it.
type maskedRows struct {
	rows      segment.Bitset
	viewCount atomic.Int32
}

type rowLocation struct {
	part *part
	row  int
}

// newSegmentPart takes a reference to file.
func newSegmentPart(file *segmentFile, stored *segment.Segment, masked segment.Bitset) *part {
	file.references.Add(1)
	p := &part{segment: stored, file: file, masked: &maskedRows{rows: masked}, currentCount: stored.GetRowCount() - masked.Count()}
	for row := range stored.GetTombstones().IterateRows {
		if !masked.Contains(row) {
			p.tombstoneCount++
		}
	}
	return p
}

func (p *part) isCurrent(row int) bool { return !p.isDropped && !p.masked.rows.Contains(row) }

func (p *part) readVersion(reader *segment.Reader, row int) change.Version {
	if p.memtable != nil {
		return p.memtable.rows[row].Version
	}
	reader.Select(p.segment)
	return reader.GetVersion(row)
}

// mask makes a current row invisible to later views.
func (p *part) mask(row int) {
	var capacity int
	var isTombstone bool
	if p.memtable != nil {
		capacity, isTombstone = cap(p.memtable.rows), p.memtable.rows[row].Deleted
	} else {
		capacity, isTombstone = p.segment.GetRowCount(), p.tombstoneCount > 0 && p.segment.GetTombstones().Contains(row)
	}
	if row >= 64*len(p.masked.rows) || p.masked.viewCount.Load() > 0 {
		copied := &maskedRows{rows: segment.NewBitset(capacity)}
		copy(copied.rows, p.masked.rows)
		p.masked = copied
	}
	p.masked.rows.Add(row)
	p.currentCount--
	if isTombstone {
		p.tombstoneCount--
	}
}

func (p *part) drop() {
	p.isDropped = true
	if p.file != nil {
		p.file.release()
	}
}

// run is segments with disjoint key ranges, in key order, so a key lookup probes at most one of them.
type run struct {
	parts []*part
	// isMerging marks an input or the output of a merge.
	isMerging bool
	// hitCount is the recent key lookups that ended in this run.
	hitCount int
}

// searchPart returns the index of the first part whose last key is not below key.
func (r *run) searchPart(key []byte) int {
	return sort.Search(len(r.parts), func(i int) bool { return bytes.Compare(r.parts[i].segment.GetLastKey(), key) >= 0 })
}

// findPosition returns the index at which added belongs, and whether it overlaps no part of the run.
func (r *run) findPosition(added *part) (int, bool) {
	i := r.searchPart(added.segment.GetFirstKey())
	return i, i == len(r.parts) || bytes.Compare(added.segment.GetLastKey(), r.parts[i].segment.GetFirstKey()) < 0
}

func (r *run) countCurrentRows() (count int) {
	for _, p := range r.parts {
		count += p.currentCount
	}
	return count
}

func dropEmptyParts(parts []*part) []*part {
	return slices.DeleteFunc(parts, func(p *part) bool {
		if p.currentCount == 0 {
			p.drop()
		}
		return p.isDropped
	})
}
