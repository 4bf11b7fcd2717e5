package stream

import (
	"sort"
	"time"
)

const (
	timelineResolution = 2 * time.Millisecond
	maxTimelineLength  = 4096
)

// timeline maps log positions to the time at which the reader learned of them, in bounded memory.
// Its error is always toward an earlier time, so lag is never understated.
type timeline []arrival

// arrival covers the positions after the previous arrival's, through its own.
type arrival struct {
	through uint64
	time    time.Time
}

func (t *timeline) add(through uint64, now time.Time) {
	arrivals := *t
	if len(arrivals) > 0 && now.Sub(arrivals[len(arrivals)-1].time) < timelineResolution {
		arrivals[len(arrivals)-1].through = through
		return
	}
	if len(arrivals) == maxTimelineLength {
		// Merge neighbours whose distance in time is a small fraction of their age.
		merged := arrivals[:1]
		for _, next := range arrivals[1:] {
			if last := &merged[len(merged)-1]; next.time.Sub(last.time) < now.Sub(next.time)/64 {
				last.through = next.through
			} else {
				merged = append(merged, next)
			}
		}
		arrivals = merged
	}
	*t = append(arrivals, arrival{through, now})
}

func (t timeline) findAfter(position uint64) int {
	return sort.Search(len(t), func(i int) bool { return t[i].through > position })
}

func (t *timeline) dropThrough(position uint64) { *t = (*t)[t.findAfter(position):] }

// computeLag returns the age of the first position after cursor, or 0 if there is none.
func (t timeline) computeLag(cursor uint64, now time.Time) time.Duration {
	if i := t.findAfter(cursor); i < len(t) {
		return now.Sub(t[i].time)
	}
	return 0
}
