package stream

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// urgency says how soon a follower's next batch is due.
type urgency int

const (
	urgencyNone urgency = iota
	// urgencyLow is a log that moved without any change of its own.
	urgencyLow
	urgencyNormal
	// urgencyImmediate is a handoff record, or more than one batch of records.
	urgencyImmediate
)

// batchIntervals is the period in which a sink gets at most one batch. See journal/stream-reader.md.
var batchIntervals = [...]time.Duration{urgencyLow: 200 * time.Millisecond, urgencyNormal: 100 * time.Millisecond, urgencyImmediate: 0}

const pausePollInterval = 50 * time.Millisecond

func (f *follower) raiseUrgency(level urgency) {
	if level > f.urgency {
		f.urgency = level
		f.wakeup.Notify()
	}
}

func (f *follower) isPaused() bool {
	return f.reader.options.IsPaused != nil && f.reader.options.IsPaused(f.target.Name)
}

func (f *follower) waitUntilResumed(ctx context.Context) {
	for f.isPaused() && wait.Sleep(ctx, pausePollInterval) {
	}
}

// computeDelay returns the time until the period of the last batch ends. Periods are aligned to the wall clock, so that
// the batches of all sinks and readers share Raft rounds and fsyncs. Only the phase depends on that clock, so it may jump.
func (f *follower) computeDelay(period time.Duration) time.Duration {
	if period == 0 || f.sentAt.IsZero() {
		return 0
	}
	return period - time.Duration(f.sentAt.UnixNano())%period - time.Since(f.sentAt)
}

// computeFirstCheckTime returns when to read the cursor of a sink that is now idle. The shards' checks are spread,
// because at one instant each would need a connection of its own.
func (f *follower) computeFirstCheckTime() time.Time {
	const phaseCount = 64
	phase := time.Duration(max(f.target.Log, 0) % phaseCount)
	return time.Now().Add(cursorCheckInterval - phase*cursorCheckInterval/2/phaseCount)
}

// waitForBatch returns true when a batch is due, and false if ctx has ended or the follower must connect again.
func (f *follower) waitForBatch(ctx context.Context) bool {
	for checkTime := f.computeFirstCheckTime(); ctx.Err() == nil; {
		f.reader.mutex.Lock()
		level, isConnected := f.urgency, f.isConnected
		f.reader.mutex.Unlock()
		delay := f.computeDelay(batchIntervals[level])
		switch {
		case !isConnected:
			return false
		case level == urgencyNone && time.Now().Before(checkTime):
			f.wakeup.WaitAtMost(ctx, time.Until(checkTime))
		case level == urgencyNone:
			if f.hasCursorMoved(ctx) {
				return false
			}
			checkTime = time.Now().Add(cursorCheckInterval)
		case delay > 0:
			f.wakeup.WaitAtMost(ctx, delay)
		case f.isPaused():
			wait.Sleep(ctx, pausePollInterval)
		default:
			return true
		}
	}
	return false
}
