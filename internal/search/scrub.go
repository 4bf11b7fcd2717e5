package search

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/wait"
)

const (
	// A node verifies one segment's checksum per scrubInterval, unless all were verified within scrubAge.
	scrubInterval = time.Second
	scrubAge      = time.Minute
)

// runScrubber finds bytes that the disk or the memory has changed in segments that only queries read.
func (e *Engine) runScrubber(ctx context.Context) {
	for step := 0; wait.Sleep(ctx, scrubInterval); step++ {
		var next *partition
		e.mutex.Lock()
		if numbers := slices.Sorted(maps.Keys(e.partitions)); len(numbers) > 0 {
			next = e.partitions[numbers[step%len(numbers)]]
		}
		e.mutex.Unlock()
		if next != nil {
			_ = next.scrubSegment(scrubAge) // An error has stopped the replica.
		}
	}
}

// scrubSegment checks the segment that was verified longest ago, if that was at least minAge ago.
func (p *partition) scrubSegment(minAge time.Duration) error {
	return p.readView(func(whole *view) error {
		var oldest *part
		for stored := range whole.iterateSegments {
			if oldest == nil || stored.part.verifiedAt.Load() < oldest.verifiedAt.Load() {
				oldest = stored.part
			}
		}
		if err := p.engine.mappings.watch.checkFiles(); err != nil || oldest == nil {
			return err
		}
		return readInBulk(func() error { return oldest.verifyChecksum(minAge) })
	})
}

// checkUnmodified must precede each answer that was read from the segments.
func (p *partition) checkUnmodified() error {
	if p.IsPartial() {
		return failure.New(failure.Unavailable, "the replica of search/%d is being restored", p.number)
	}
	return p.checkStorage(p.engine.mappings.watch.checkFiles())
}

// scanVerifier checks each part when a scan first reaches it.
type scanVerifier struct {
	checksumInterval time.Duration
	checksPostings   bool
	last             *part
	isVerified       map[*part]bool
}

func (v *scanVerifier) verifyPart(next *part) error {
	if next == v.last {
		return nil
	}
	if v.last = next; v.isVerified[next] {
		return nil
	}
	if v.isVerified == nil {
		v.isVerified = map[*part]bool{}
	}
	v.isVerified[next] = true
	if err := next.verifyChecksum(v.checksumInterval); err != nil || !v.checksPostings {
		return err
	}
	return next.verifyPostings()
}

// verifyPostings compares a segment's postings with its rows. Once is enough while its checksum holds.
func (p *part) verifyPostings() error {
	if p.segment == nil || p.misindexed.Load() != nil {
		return nil
	}
	rows, err := p.segment.FindMisindexedRows()
	if err != nil {
		return fmt.Errorf("read %s: %w", p.file.directory.getSegmentPath(p.file.number), err)
	}
	p.misindexed.Store(&rows)
	return nil
}

// getComparedValue returns the value that a comparison hashes. It is altered for a row with a wrong posting, so that
// verify reports the key as corrupt, and a repair replaces the row and with it the posting.
func (p *part) getComparedValue(row int, value []byte) []byte {
	if rows := p.misindexed.Load(); rows != nil && rows.Contains(row) {
		return append(bytes.Clone(value), "misindexed"...)
	}
	return value
}
