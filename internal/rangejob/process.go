package rangejob

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/wait"
)

// dispatchInterval is how soon a raised limit starts another task.
const dispatchInterval = 50 * time.Millisecond

// ProcessFunc handles a key range, and returns the parts of it that are left for later calls.
type ProcessFunc func(ctx context.Context, keyRange change.KeyRange) (remaining []change.KeyRange, err error)

// ProcessRanges calls process for each range, in the order of pushRanges, with up to GetLimit and maxTaskCount calls at a time.
// The first error cancels the other calls and is the result. No call outlives ProcessRanges.
func (p *Pacer) ProcessRanges(ctx context.Context, ranges []change.KeyRange, maxTaskCount int, process ProcessFunc) error {
	defer p.beginJob(ctx, maxTaskCount)()
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var runningCount atomic.Int64
	isSaturated := func() bool { return int(runningCount.Load()) >= p.GetLimit() }
	goroutines.Go(func() { p.adjustContinuously(ctx, isSaturated) })

	// A task's load on the sinks shows only near its end, so the calls at a time grow by at most one per finished call.
	allowedCount := min(p.GetLimit(), maxTaskCount)
	stack := pushRanges(nil, ranges)
	finished := make(chan []change.KeyRange)
	ticker := time.NewTicker(dispatchInterval)
	defer ticker.Stop()
	for ctx.Err() == nil && (len(stack) > 0 || runningCount.Load() > 0) {
		if p.needsProbe(len(stack)) && runningCount.Load() == 0 && wait.SleepOrFail(ctx, settleTime+sampleInterval) == nil {
			p.measureBaseline(ctx, true)
		}
		for len(stack) > 0 && !isSaturated() && int(runningCount.Load()) < allowedCount && !p.needsProbe(len(stack)) {
			keyRange := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			runningCount.Add(1)
			goroutines.Go(func() {
				remaining, err := process(ctx, keyRange)
				if err != nil {
					cancel(err)
				}
				select {
				case finished <- remaining:
				case <-ctx.Done():
				}
			})
		}
		select {
		case remaining := <-finished:
			runningCount.Add(-1)
			allowedCount = min(allowedCount+1, maxTaskCount)
			stack = pushRanges(stack, remaining)
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// pushRanges adds ranges so that they are popped in key order, except that an unbounded one comes first.
// With ascending keys that range grows with every insert, and a job that left it for last might never end.
func pushRanges(stack, ranges []change.KeyRange) []change.KeyRange {
	boundedCount := len(ranges)
	if boundedCount > 0 && len(ranges[boundedCount-1].End) == 0 {
		boundedCount--
	}
	for _, keyRange := range slices.Backward(ranges[:boundedCount]) {
		stack = append(stack, keyRange)
	}
	return append(stack, ranges[boundedCount:]...)
}

// CallTimeout is how long a task waits for one sink before it continues without it. It exceeds a leader failover
// plus the highest healthy lag, because a sink that is given up has its range read again.
const CallTimeout = 10 * time.Second
