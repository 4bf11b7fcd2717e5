package changelog

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// Budget is the disk space that several logs share. Each can always use its Options.ByteLimit, and exceeds
// that only for held records. Together they stay within the budget, or the sum of their limits if that is larger.
type Budget struct {
	byteLimit int64
	// mutex serializes the deletion of segments, because a crash must leave no gap between those of one log.
	// It is locked after Log.fileMutex and before Log.mutex.
	mutex sync.Mutex
	// logs is replaced under mutex, and can be read without waiting for a deletion.
	logs atomic.Pointer[[]*Log]
}

// NewBudget returns a Budget of byteLimit bytes.
func NewBudget(byteLimit int64) *Budget {
	b := &Budget{byteLimit: byteLimit}
	b.logs.Store(new([]*Log))
	return b
}

func (b *Budget) addLog(log *Log) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.logs.Store(new(append(slices.Clone(*b.logs.Load()), log)))
}

// removeLog returns once the budget no longer deletes files of log.
func (b *Budget) removeLog(log *Log) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.logs.Store(new(slices.DeleteFunc(slices.Clone(*b.logs.Load()), func(other *Log) bool { return other == log })))
}

// logUsage is a log's part of the budget.
type logUsage struct {
	// byteCount includes room for the log's next segment.
	byteCount, heldByteCount int64
	// canShrink means that there is a segment before the last one, and isOldestHeld that it has a held record.
	canShrink, isOldestHeld bool
}

func (l *Log) measureUsage() logUsage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := logUsage{byteCount: l.options.getSegmentBytes(), canShrink: len(l.segments) > 1}
	for _, stored := range l.segments {
		if usage.byteCount += stored.byteCount; stored.through > l.hold {
			usage.heldByteCount += stored.byteCount
		}
	}
	usage.isOldestHeld = usage.canShrink && l.segments[0].through > l.hold
	return usage
}

// selectLogToShrink returns the log whose oldest segment must go, or nil. A log loses records that are not held
// when it is over its own limit or another log needs the space. Only then does the largest log lose held ones.
func (b *Budget) selectLogToShrink() *Log {
	var largestHeld, largestUnheld *Log
	var totalBytes, largestHeldBytes, largestUnheldBytes int64
	for _, log := range *b.logs.Load() {
		usage := log.measureUsage()
		totalBytes += usage.byteCount
		switch isOverLimit := usage.byteCount > log.options.ByteLimit; {
		case !usage.canShrink:
		case !usage.isOldestHeld && isOverLimit:
			return log
		case !usage.isOldestHeld && usage.byteCount > largestUnheldBytes:
			largestUnheld, largestUnheldBytes = log, usage.byteCount
		case usage.isOldestHeld && isOverLimit && usage.byteCount > largestHeldBytes:
			largestHeld, largestHeldBytes = log, usage.byteCount
		}
	}
	if largestHeld == nil || totalBytes <= b.byteLimit {
		return nil
	}
	return cmp.Or(largestUnheld, largestHeld)
}

// enforceLimits deletes segments until the logs are within their limits.
func (b *Budget) enforceLimits() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for log := b.selectLogToShrink(); log != nil; log = b.selectLogToShrink() {
		if err := log.deleteOldestSegment(); err != nil {
			return err
		}
	}
	return nil
}

// deleteOldestSegment requires a closed segment. The caller holds the budget's mutex.
func (l *Log) deleteOldestSegment() error {
	l.mutex.Lock()
	oldest := l.segments[0]
	l.segments, l.start = l.segments[1:], oldest.through
	l.mutex.Unlock()
	return fsutil.Remove(l.options.FS, l.options.getSegmentPath(oldest.after))
}

// EstimateByteLimit returns the size at which the log loses held records, if all logs of its budget grow at one rate.
func (l *Log) EstimateByteLimit() int64 {
	logs, freeBytes := *l.options.Budget.logs.Load(), l.options.Budget.byteLimit
	for _, log := range logs {
		freeBytes -= log.measureUsage().heldByteCount
	}
	return max(l.options.ByteLimit, l.measureUsage().heldByteCount+freeBytes/int64(max(len(logs), 1)))
}
