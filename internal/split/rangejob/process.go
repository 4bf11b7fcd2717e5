package rangejob

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// sampleInterval is how often a job looks at the lag and at its running tasks.
const sampleInterval = 250 * time.Millisecond

// ProcessFunc handles a key range, and returns the parts of it that are left for later calls.
type ProcessFunc func(ctx context.Context, keyRange change.KeyRange) (remaining []change.KeyRange, err error)

// runningTask is one call of a ProcessFunc.
type runningTask struct {
	start     time.Time
	remaining []change.KeyRange
}

// ProcessRanges calls process for each range, in the order of pushRanges, with up to GetLimit and maxTaskCount calls
// at a time. The first error cancels the other calls and is the result. No call outlives ProcessRanges.
func (p *Pacer) ProcessRanges(
	ctx context.Context, ranges []change.KeyRange, maxTaskCount int, process ProcessFunc,
) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	p.resetLimit(maxTaskCount)
	goroutines.Go(func() {
		for wait.Sleep(ctx, sampleInterval) {
			p.sampleLag()
		}
	})

	stack, running, finished := pushRanges(nil, ranges), map[*runningTask]bool{}, make(chan *runningTask)
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for ctx.Err() == nil && len(stack)+len(running) > 0 {
		for len(stack) > 0 && len(running) < p.GetLimit() {
			keyRange, task := stack[len(stack)-1], &runningTask{start: time.Now()}
			stack, running[task] = stack[:len(stack)-1], true
			goroutines.Go(func() {
				var err error
				if task.remaining, err = process(ctx, keyRange); err != nil {
					cancel(err)
				}
				select {
				case finished <- task:
				case <-ctx.Done():
				}
			})
		}
		select {
		case task := <-finished:
			delete(running, task)
			p.recordFinishedTask(time.Since(task.start), maxTaskCount)
			stack = pushRanges(stack, task.remaining)
		case <-ticker.C:
			var durations []time.Duration
			for task := range running {
				durations = append(durations, time.Since(task.start))
			}
			p.recordRunningTasks(durations)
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
