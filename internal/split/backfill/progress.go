package backfill

import (
	"bytes"
	"sort"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	// rateWindow is the period over which the rate is measured.
	rateWindow = 5 * time.Second
	// progressRangeCount is the number of equal ranges by which Fraction is measured, if a pass has fewer.
	progressRangeCount = 500
	// minMeasuredFraction is the progress from which the rows read so far predict the rest better than the statistics.
	minMeasuredFraction = 0.05
	errorAge            = 10 * time.Second
)

// Progress describes the copy. The counts start at 0 with each Coordinator; the other fields come from the sinks.
type Progress struct {
	// IsComplete means that every sink was complete when it last answered.
	IsComplete bool `json:"is_complete"`
	// Fraction is the copied part of the shards that were incomplete since all were last complete.
	Fraction float64 `json:"fraction"`
	// RowCount and ByteCount are what was read from the owners, each row once however many sinks took it.
	RowCount  int64 `json:"row_count"`
	ByteCount int64 `json:"byte_count"`
	// IsRowCountInexact means that RowCount is not the number of copied rows: a task has failed or read a range again,
	// or the copy began before this Coordinator.
	IsRowCountInexact bool `json:"is_row_count_inexact,omitempty"`
	// ShardCount is the number of shards that Fraction covers, or 0 if this Coordinator has seen no incomplete one.
	ShardCount int `json:"shard_count,omitempty"`
	// CompletedRowCount is the part of RowCount from the copies that were complete before the latest one began.
	CompletedRowCount int64 `json:"completed_row_count,omitempty"`
	// RecopiedRowCount is the part of RowCount that patched a gap, or whose range had been scanned before.
	RecopiedRowCount int64   `json:"recopied_row_count"`
	RowsPerSecond    float64 `json:"rows_per_second"`
	// ETA is the estimated remaining time, or 0 if it is unknown.
	ETA time.Duration `json:"eta"`
	// LastError is the latest failure, until the copy is complete or has advanced for errorAge without one. It is being retried.
	LastError string `json:"last_error,omitempty"`
}

type progressTracker struct {
	mutex    sync.Mutex
	progress Progress
	// ranges divides the table evenly, and tableRowCount estimates its rows.
	ranges        []change.KeyRange
	tableRowCount int64
	// exactRowCount is the table's rows while one pass reads each of them once, and otherwise 0.
	// The ranges have equal bytes, so they misstate the progress in rows if the rows' sizes vary with the key.
	exactRowCount    int64
	isFractionOfRows bool
	// latestRowCount is exactRowCount as of the last poll.
	latestRowCount int64
	// areSinksEmpty means that no involved shard has a copied range, or rows to repair.
	areSinksEmpty bool
	errorTime     time.Time
	// first is the first sample whose fraction was measured by these ranges.
	first *progressSample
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

func (t *progressTracker) setRanges(ranges []change.KeyRange, tableRowCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ranges, t.tableRowCount, t.first = ranges, tableRowCount, nil
}

// beginPass takes the Layout.ExactRowCount of a pass.
func (t *progressTracker) beginPass(exactRowCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.exactRowCount, t.isFractionOfRows = 0, false
	if t.areSinksEmpty && t.progress.RowCount == t.progress.CompletedRowCount {
		t.exactRowCount, t.latestRowCount = exactRowCount, exactRowCount
	}
}

func (t *progressTracker) hasRanges() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.ranges != nil
}

// recordError reports whether err differs from the previous one.
func (t *progressTracker) recordError(err error) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isNew := t.progress.LastError != err.Error()
	t.progress.LastError, t.progress.IsRowCountInexact, t.errorTime = err.Error(), true, time.Now()
	return isNew
}

func (t *progressTracker) recordResult(task Task, result Result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress.RowCount += result.RowCount
	t.progress.ByteCount += result.ByteCount
	t.updateRowFraction()
	if result.RowCount > 0 && time.Since(t.errorTime) > errorAge {
		t.progress.LastError = ""
	}
	if task.Kind != TaskCopy {
		t.recordRecopiedRows(result.RowCount)
		return
	}
	for _, done := range findDone(task, result) {
		for _, shard := range task.listShards() {
			missing := t.scanned[shard].FindMissing(done)
			isFirstScan := len(missing) == 1 && bytes.Equal(missing[0].Start, done.Start) && bytes.Equal(missing[0].End, done.End)
			if !isFirstScan {
				t.recordRecopiedRows(result.ShardRowCounts[shard])
			}
			t.scanned[shard] = t.scanned[shard].Add(done)
		}
	}
}

func (t *progressTracker) recordRecopiedRows(rowCount int64) {
	t.progress.RecopiedRowCount += rowCount
	t.progress.IsRowCountInexact = t.progress.IsRowCountInexact || rowCount > 0
}

func (t *progressTracker) observeStates(sinks *sinkTable) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.involved == nil {
		t.involved = map[targetShard]bool{}
	}
	t.areSinksEmpty = true
	wasIdle := len(t.involved) == 0
	isComplete, copied, minFraction := true, 0.0, 1.0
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
				t.areSinksEmpty = t.areSinksEmpty && len(shard.Copied) == 0 && !shard.Stale
				fraction := t.computeFraction(shard.Copied)
				copied, minFraction = copied+fraction, min(minFraction, fraction)
			}
		}
	}
	p := &t.progress
	if wasIdle && len(t.involved) > 0 {
		p.CompletedRowCount, p.IsRowCountInexact, t.exactRowCount = p.RowCount, !t.areSinksEmpty, 0
	}
	if len(t.involved) > 0 {
		p.ShardCount = t.countInvolvedShards()
	}
	if p.IsComplete = isComplete; isComplete {
		p.Fraction, p.RowsPerSecond, p.ETA, p.LastError = 1, 0, 0, ""
		t.involved, t.samples, t.first = nil, nil, nil
		return
	}
	p.Fraction = copied / float64(max(1, len(t.involved)))
	// A sink that is paused or failing does not get the rows that are read.
	const maxFractionSpread = 0.1
	t.isFractionOfRows = t.exactRowCount > 0 && t.countInvolvedShards() == len(t.scanned) && p.Fraction-minFraction < maxFractionSpread
	t.updateRowFraction()
	t.updateRate(time.Now())
}

func (t *progressTracker) updateRowFraction() {
	const maxIncompleteFraction = 0.99
	if p := &t.progress; t.isFractionOfRows && !p.IsComplete {
		// The pass reads only those new rows that are ahead of it, so the two counts bound the fraction.
		readCount := float64(p.RowCount - p.CompletedRowCount)
		first, second := readCount/float64(t.exactRowCount), readCount/float64(max(1, t.latestRowCount))
		p.Fraction = min(max(p.Fraction, min(first, second)), max(first, second), maxIncompleteFraction)
	}
}

func (t *progressTracker) setLatestRowCount(rowCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latestRowCount = rowCount
}

// computeFraction returns the share of the ranges that lie within copied.
func (t *progressTracker) computeFraction(copied change.RangeSet) float64 {
	rangeCount := 0
	for _, done := range copied {
		first := sort.Search(len(t.ranges), func(i int) bool { return bytes.Compare(t.ranges[i].Start, done.Start) >= 0 })
		end := sort.Search(len(t.ranges), func(i int) bool {
			return len(done.End) > 0 && (len(t.ranges[i].End) == 0 || bytes.Compare(t.ranges[i].End, done.End) > 0)
		})
		rangeCount += max(0, end-first)
	}
	return float64(rangeCount) / float64(max(1, len(t.ranges)))
}

func (t *progressTracker) updateRate(now time.Time) {
	p := &t.progress
	sample := progressSample{now, p.RowCount, p.Fraction}
	t.samples = append(t.samples, sample)
	for len(t.samples) > 2 && now.Sub(t.samples[1].time) > rateWindow {
		t.samples = t.samples[1:]
	}
	p.RowsPerSecond, p.ETA = 0, 0
	if len(t.ranges) == 0 {
		return
	}
	if t.first == nil {
		t.first = &sample
	}
	if oldest := t.samples[0]; p.RowCount > oldest.rowCount {
		p.RowsPerSecond = float64(p.RowCount-oldest.rowCount) / now.Sub(oldest.time).Seconds()
		p.ETA = time.Duration((1 - p.Fraction) * t.estimateRowCount() / p.RowsPerSecond * float64(time.Second))
	}
}

// estimateRowCount returns the rows that a Fraction of 1 stands for.
func (t *progressTracker) estimateRowCount() float64 {
	if measured := t.progress.Fraction - t.first.fraction; measured >= minMeasuredFraction {
		return float64(t.progress.RowCount-t.first.rowCount) / measured
	}
	return float64(t.tableRowCount) * float64(t.countInvolvedShards()) / float64(len(t.scanned))
}

func (t *progressTracker) countInvolvedShards() int {
	shards := map[int]bool{}
	for id := range t.involved {
		shards[id.shard] = true
	}
	return len(shards)
}
