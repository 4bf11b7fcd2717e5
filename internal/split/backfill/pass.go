package backfill

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// taskTimeout bounds a task on a node that stopped answering, beside its CommitTimeout. It doubles while tasks keep timing out.
	taskTimeout = 2 * rangejob.CallTimeout
	// maxAttemptCount is how often a pass tries a range whose task fails as a whole.
	maxAttemptCount = 3
	taskRetryDelay  = 250 * time.Millisecond
	pauseInterval   = 50 * time.Millisecond
)

// pass is one visit of every range.
type pass struct {
	*Coordinator
	layout *rangejob.Layout
}

// processRange fills the start of keyRange in the sinks that lack it, and returns the rest.
func (p *pass) processRange(ctx context.Context, keyRange change.KeyRange) ([]change.KeyRange, error) {
	for attempt := 1; ; attempt++ {
		subrange, tasks := p.sinks.planRange(keyRange)
		rest := change.RangeSet{subrange}.FindMissing(keyRange)
		if len(tasks) == 0 {
			return rest, nil
		}
		remaining, err := p.runTasks(ctx, tasks)
		if err == nil || ctx.Err() != nil {
			return append(remaining, rest...), ctx.Err()
		}
		p.recordError(err)
		if attempt == maxAttemptCount {
			return rest, nil
		}
		if !wait.Sleep(ctx, taskRetryDelay) {
			return nil, ctx.Err()
		}
		// The failed task may have committed some chunks, and the owners may have changed.
		p.poll(ctx)
	}
}

// runTasks runs the tasks of one subrange, and returns the parts of the subrange that they left.
func (p *pass) runTasks(ctx context.Context, tasks []Task) ([]change.KeyRange, error) {
	var remaining []change.KeyRange
	for done := []change.KeyRange{tasks[0].Range}; len(tasks) > 0 && len(done) > 0; tasks = tasks[1:] {
		// A task covers only what the previous one did, because all are planned again for the remaining parts.
		task := tasks[0]
		task.Range = done[0]
		result, err := p.runThrottledTask(ctx, task)
		if err != nil {
			return nil, err
		}
		done, remaining = findDone(task, result), append(result.Remaining, remaining...)
		if task.Kind == TaskCopy && len(done) > 0 && p.sinks.isCopiedEverywhere(done[0], task, result) {
			for _, part := range splitForVerify(done[0], result) {
				p.options.OnCopied(ctx, part)
			}
		}
	}
	return remaining, nil
}

// splitForVerify divides the range that result covers into even parts of at most about verify.MaxRangeRowCount rows.
func splitForVerify(done change.KeyRange, result Result) []change.KeyRange {
	parts := []change.KeyRange{done}
	partCount := 1 + len(result.SampleKeys)*sampleInterval/verify.MaxRangeRowCount
	for i := 1; i < partCount; i++ {
		parts[i-1].End = result.SampleKeys[i*len(result.SampleKeys)/partCount]
		parts = append(parts, change.KeyRange{Start: parts[i-1].End, End: done.End})
	}
	return parts
}

// findDone returns the part of the task's range that its result covers: nothing, or one range at the start.
func findDone(task Task, result Result) []change.KeyRange {
	var remaining change.RangeSet
	for _, keyRange := range result.Remaining {
		remaining = remaining.Add(keyRange)
	}
	return remaining.FindMissing(task.Range)
}

func (p *pass) runThrottledTask(ctx context.Context, task Task) (Result, error) {
	reservedRowCount, isLimited, err := p.throttle.reserve(ctx, p.layout.RangeBytes/p.layout.MeanRowBytes)
	for err == nil && p.options.IsPaused(CopyName) {
		wait.Sleep(ctx, pauseInterval)
		err = ctx.Err()
	}
	if err != nil {
		return Result{}, err
	}
	// A range is only estimated, so it may exceed RangeBytes before the scan is cut short.
	maxBytes := p.layout.RangeBytes * 3 / 2
	if isLimited {
		maxBytes = reservedRowCount * p.layout.MeanRowBytes
	}
	if task.Kind == TaskCopy {
		task.MaxBytes = p.divideAmongOwners(task, maxBytes)
	}
	start := time.Now()
	result, err := p.execute(ctx, task)
	p.throttle.recordTask(reservedRowCount, int(result.RowCount), time.Since(start))
	return result, err
}

// divideAmongOwners returns each owner's part of maxBytes, in proportion to its size.
func (p *pass) divideAmongOwners(task Task, maxBytes int) map[change.LogID]int {
	shardsByOwner := rangejob.GroupByOwner(task.listShards(), task.Owners)
	weights, weightSum := map[change.LogID]float64{}, 0.0
	for owner, shards := range shardsByOwner {
		weight := float64(p.layout.StoreBytes[owner] + 1)
		if owner == change.TotalLog {
			weight *= float64(len(shards)) / float64(len(task.Owners))
		}
		weights[owner], weightSum = weight, weightSum+weight
	}
	limits := map[change.LogID]int{}
	for owner, weight := range weights {
		// The first scan that is cut short ends the range for all, so a small or misjudged owner gets a minimum.
		limits[owner] = max(1, int(float64(maxBytes)*max(weight/weightSum, 0.5/float64(len(weights)))))
	}
	return limits
}

// execute runs a task and records its result.
func (p *pass) execute(ctx context.Context, task Task) (Result, error) {
	start := time.Now()
	task.CommitTimeout, task.Generation = p.sinks.getCommitTimeout(task), p.options.Topology.Generation
	taskContext, cancel := context.WithTimeout(ctx, taskTimeout<<min(p.timeoutCount.Load(), 4)+task.sumCommitTimeouts())
	defer cancel()
	result, err := p.options.Execute(taskContext, task)
	if err != nil {
		if taskContext.Err() != nil {
			p.timeoutCount.Add(1)
		}
		// A reconciliation also reads the owners within CommitTimeout.
		if task.Kind == TaskReconcile && time.Since(start) >= task.CommitTimeout {
			for name := range task.Targets {
				p.sinks.recordTimeout(name, task.CommitTimeout)
			}
		}
		return Result{}, fmt.Errorf("%s task: %w", task.Kind, err)
	}
	p.timeoutCount.Store(0)
	p.progress.recordResult(task, result)
	for _, name := range slices.Sorted(maps.Keys(task.Targets)) {
		if targetErr := result.Failures[name]; targetErr != nil {
			if time.Since(start) >= task.CommitTimeout {
				p.sinks.recordTimeout(name, task.CommitTimeout)
			}
			p.sinks.recordFailure(name, targetErr)
			p.recordError(fmt.Errorf("%s to %s: %w", task.Kind, name, targetErr))
		} else {
			p.sinks.recordSuccess(name)
		}
	}
	return result, nil
}

func (p *pass) copyReceipts(ctx context.Context) {
	task := p.sinks.planReceipts()
	if len(task.Targets) == 0 {
		return
	}
	if _, err := p.execute(ctx, task); err != nil && ctx.Err() == nil {
		p.recordError(err)
		wait.Sleep(ctx, taskRetryDelay)
	}
	p.poll(ctx)
}
