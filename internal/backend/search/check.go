package search

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// segmentBuffers holds the *[]byte into which whole segments are loaded.
var segmentBuffers = sync.Pool{New: func() any { return new([]byte) }}

// checkSegments precedes a comparison of keys, which itself reads neither postings nor key tables. The first time, it
// compares a segment's postings with its rows. Later it verifies all its checksums in the range with its first key.
func (v *view) checkSegments(work *admission.Work, keys change.KeyRange) error {
	for stored := range v.iterateSegments {
		firstKey, lastKey := stored.part.segment.GetFirstKey(), stored.part.segment.GetLastKey()
		if keys.EndsAfter(firstKey) && bytes.Compare(keys.Start, lastKey) <= 0 {
			if err := cmp.Or(stored.part.checkSegment(keys.Contains(firstKey)), work.Yield()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *part) checkSegment(needsChecksums bool) error {
	p.checkMutex.Lock()
	defer p.checkMutex.Unlock()
	hasCheckedPostings := p.misindexed.Load() != nil
	if hasCheckedPostings && !needsChecksums {
		return nil
	}
	buffer := segmentBuffers.Get().(*[]byte)
	defer segmentBuffers.Put(buffer)
	loaded, err := p.segment.Load(buffer)
	if err != nil || hasCheckedPostings {
		return err
	}
	rows, err := loaded.FindMisindexedRows()
	if err != nil {
		return fmt.Errorf("read %s: %w", p.file.GetPath(), err)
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
