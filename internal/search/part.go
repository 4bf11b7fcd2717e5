package search

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/search/segment"
)

// part is a segment or a memtable, with the set of its rows that are no longer current.
type part struct {
	memtable *memtable
	segment  *segment.Segment
	file     *segmentFile
	// verifiedAt is the time since processStart at which the segment's checksum last held.
	verifiedAt atomic.Int64
	// misindexed is the rows with a wrong posting, or nil before verifyPostings.
	misindexed atomic.Pointer[segment.Bitset]

	// The remaining fields are guarded by the partition's mutex.
	masked *maskedRows
	// currentCount is the number of rows and tombstones that are not masked, and tombstoneCount that of the tombstones among them.
	currentCount, tombstoneCount int
	isDropped                    bool
}

var processStart = time.Now()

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
	p.verifiedAt.Store(int64(time.Since(processStart)))
	for row := range stored.IterateTombstones {
		if !masked.Contains(row) {
			p.tombstoneCount++
		}
	}
	return p
}

func (p *part) isCurrent(row int) bool { return !p.isDropped && !p.masked.rows.Contains(row) }

// getHeader returns a row, without its value if it is in a segment.
func (p *part) getHeader(row int) change.Row {
	if p.memtable != nil {
		return p.memtable.rows[row]
	}
	return p.segment.GetHeader(row)
}

// mask makes a current row invisible to later views.
func (p *part) mask(row int) {
	var capacity int
	var isTombstone bool
	if p.memtable != nil {
		capacity, isTombstone = cap(p.memtable.rows), p.memtable.rows[row].Deleted
	} else {
		capacity, isTombstone = p.segment.GetRowCount(), p.tombstoneCount > 0 && p.segment.IsTombstone(row)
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

// verifyChecksum checks a segment, unless that was done within interval.
func (p *part) verifyChecksum(interval time.Duration) error {
	now := time.Since(processStart)
	if p.segment == nil || now-time.Duration(p.verifiedAt.Load()) < interval {
		return nil
	}
	if err := p.segment.VerifyChecksum(); err != nil {
		return fmt.Errorf("read %s: %w", p.file.directory.getSegmentPath(p.file.number), err)
	}
	p.verifiedAt.Store(int64(now))
	return nil
}

// run is segments with disjoint key ranges, in key order, so a key lookup probes at most one of them.
type run struct {
	parts []*part
	// isMerging marks an input or the output of a merge.
	isMerging bool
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
