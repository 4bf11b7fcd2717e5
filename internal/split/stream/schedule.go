package stream

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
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

// staggerStep is about the CPU time of a PostgreSQL sink's batch.
const staggerStep = 1500 * time.Microsecond

// computeStagger returns how long the batches for target, one of shardCount shards or another sink, wait after a page.
// A page of the total log has records for every shard. A change.AtomicSink commits them in a session of its own, so
// batches at one instant would share nothing, and would take every core of a host that has many shards.
func computeStagger(target change.Target, shardCount int) time.Duration {
	if _, isAtomic := target.Sink.(change.AtomicSink); !isAtomic || target.Log < 0 {
		return 0
	}
	return time.Duration(target.Log) * min(staggerStep, batchIntervals[urgencyNormal]/time.Duration(shardCount))
}

func (f *follower) raiseUrgency(level urgency) {
	if f.urgency == urgencyNone {
		f.dueAt = time.Now()
	}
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

// computeDelay returns the time until the period of the last batch has ended, and the stagger has passed since dueAt.
// Periods are aligned to the wall clock, so that the batches of all sinks and readers without a stagger share Raft rounds
// and fsyncs. Only the phase depends on that clock, so it may jump.
func (f *follower) computeDelay(period time.Duration, dueAt time.Time) time.Duration {
	if period == 0 || f.sentAt.IsZero() {
		return 0
	}
	phase := time.Duration(f.sentAt.Add(-f.stagger).UnixNano()) % period
	return max(period-phase-time.Since(f.sentAt), f.stagger-time.Since(dueAt))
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
		level, dueAt, isConnected := f.urgency, f.dueAt, f.isConnected
		f.reader.mutex.Unlock()
		period := batchIntervals[level]
		if addedDelay, _ := change.GetBatchDelay(f.target.Sink); period > 0 {
			period = max(period, batchIntervals[urgencyNormal]+addedDelay)
		}
		delay := f.computeDelay(period, dueAt)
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
