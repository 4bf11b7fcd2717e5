package backfill

import (
	"bytes"
	"sort"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
)

// rateWindow is the period over which the rate and the ETA are measured.
const rateWindow = 5 * time.Second

// Progress describes the copy. The counts start at 0 with each Coordinator; the other fields come from the sinks.
type Progress struct {
	// IsComplete means that every sink was complete when it last answered.
	IsComplete bool `json:"is_complete"`
	// Fraction is the copied part of the shards that were incomplete since all were last complete.
	Fraction float64 `json:"fraction"`
	// RowCount and ByteCount are what was read from the owners, each row once however many sinks took it.
	RowCount  int64 `json:"row_count"`
	ByteCount int64 `json:"byte_count"`
	// RecopiedRowCount is the part of RowCount that patched a gap, or whose range had been scanned before.
	RecopiedRowCount int64   `json:"recopied_row_count"`
	RowsPerSecond    float64 `json:"rows_per_second"`
	// ETA is the estimated remaining time, or 0 if it is unknown.
	ETA time.Duration `json:"eta"`
	// LastError is the latest failure, until the copy is complete. It is being retried.
	LastError string `json:"last_error,omitempty"`
}

type progressTracker struct {
	mutex    sync.Mutex
	progress Progress
	ranges   []change.KeyRange
	// scanned is the ranges that TaskCopy has read, by shard.
	scanned []change.RangeSet
	// involved has the shards that Fraction covers.
	involved map[targetShard]bool
	samples  []progressSample
}

type targetShard struct{ target, shard int }

type progressSample struct {
	time     time.Time
	rowCount int64
	fraction float64
}

func (t *progressTracker) getProgress() Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.progress
}

func (t *progressTracker) setRanges(ranges []change.KeyRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ranges = ranges
}

// recordError reports whether err differs from the previous one.
func (t *progressTracker) recordError(err error) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isNew := t.progress.LastError != err.Error()
	t.progress.LastError = err.Error()
	return isNew
}

func (t *progressTracker) recordResult(task Task, result Result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress.RowCount += result.RowCount
	t.progress.ByteCount += result.ByteCount
	if task.Kind != TaskCopy {
		t.progress.RecopiedRowCount += result.RowCount
		return
	}
	for _, done := range findDone(task, result) {
		for _, shard := range task.listShards() {
			missing := t.scanned[shard].FindMissing(done)
			isFirstScan := len(missing) == 1 && bytes.Equal(missing[0].Start, done.Start) && bytes.Equal(missing[0].End, done.End)
			if !isFirstScan {
				t.progress.RecopiedRowCount += result.ShardRowCounts[shard]
			}
			t.scanned[shard] = t.scanned[shard].Add(done)
		}
	}
}

func (t *progressTracker) observeStates(sinks *sinkTable) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.involved == nil {
		t.involved = map[targetShard]bool{}
	}
	isComplete, copied := true, 0.0
	for target, state := range sinks.listStates() {
		if state == nil {
			isComplete = false
			continue
		}
		for i := range state.Shards {
			shard := &state.Shards[i]
			id := targetShard{target, shard.Shard}
			if !shard.IsComplete() {
				isComplete, t.involved[id] = false, true
			}
			if t.involved[id] {
				copied += t.computeFraction(shard.Copied)
			}
		}
	}
	p := &t.progress
	if p.IsComplete = isComplete; isComplete {
		p.Fraction, p.RowsPerSecond, p.ETA, p.LastError = 1, 0, 0, ""
		t.involved, t.samples = nil, nil
		return
	}
	p.Fraction = copied / float64(max(1, len(t.involved)))
	t.updateRate(time.Now())
}

// computeFraction returns the share of the ranges that start in copied.
func (t *progressTracker) computeFraction(copied change.RangeSet) float64 {
	rangeCount := 0
	for _, keyRange := range copied {
		first := sort.Search(len(t.ranges), func(i int) bool { return bytes.Compare(t.ranges[i].Start, keyRange.Start) >= 0 })
		rangeCount += sort.Search(len(t.ranges), func(i int) bool { return !keyRange.EndsAfter(t.ranges[i].Start) }) - first
	}
	return float64(rangeCount) / float64(max(1, len(t.ranges)))
}

func (t *progressTracker) updateRate(now time.Time) {
	p := &t.progress
	t.samples = append(t.samples, progressSample{now, p.RowCount, p.Fraction})
	for len(t.samples) > 2 && now.Sub(t.samples[1].time) > rateWindow {
		t.samples = t.samples[1:]
	}
	oldest := t.samples[0]
	p.RowsPerSecond, p.ETA = 0, 0
	if elapsed := now.Sub(oldest.time); elapsed > 0 {
		p.RowsPerSecond = float64(p.RowCount-oldest.rowCount) / elapsed.Seconds()
		if p.Fraction > oldest.fraction {
			p.ETA = time.Duration(float64(elapsed) * (1 - p.Fraction) / (p.Fraction - oldest.fraction))
		}
	}
}
