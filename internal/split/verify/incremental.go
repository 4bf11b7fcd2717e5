package verify

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// maxQueuedRangeCount lets the copy continue for some seconds while one replica admits no work.
	maxQueuedRangeCount = 2 * baseTaskCount
	checkpointInterval  = 2 * time.Second
	// maxCheckpointDifferences keeps a Checkpoint small, because the controller sends it to every node.
	maxCheckpointDifferences = 20
	// probeInterval is the least time between two attempts while tasks fail.
	probeInterval         = time.Second
	conditionPollInterval = 20 * time.Millisecond
)

// Checkpoint is the durable progress of an Incremental.
type Checkpoint struct {
	// Verified is the ranges that Findings covers.
	Verified  change.RangeSet `json:"verified,omitempty"`
	Findings  Findings        `json:"findings,omitzero"`
	StartTime time.Time       `json:"start_time,omitzero"`
}

// IncrementalOptions configures an Incremental. Its own fields are all required.
type IncrementalOptions struct {
	Options
	// Checkpoint is the last one that was saved, or the zero value.
	Checkpoint Checkpoint
	// SaveCheckpoint is called with the new progress once per checkpointInterval, until it succeeds.
	SaveCheckpoint func(context.Context, Checkpoint) error
	// IsCopyIdle reports whether the copy runs no task, and saw every sink complete at its last poll.
	IsCopyIdle func() bool
	// IsPaused prevents new tasks.
	IsPaused func() bool
	// MaySkipReplicas reports whether every node knows Task.SkipsUnreachable and Task.Pending.
	MaySkipReplicas func() bool
}

// Incremental is the verification that runs behind the copy, while the owner still has each range in memory.
// It runs the tasks of Run, and takes nothing from the copy but key ranges. While a replica is unreachable, the others
// are read, and later that replica or its replacement. While tasks fail, the copy continues and its ranges are
// deferred. The ranges that it is not told about wait for the end of the copy.
type Incremental struct {
	options     IncrementalOptions
	coordinator *coordinator
	// execute is Options.Execute. The coordinator has a wrapper, which records each task.
	execute executeFunc
	// stopped is closed when nothing receives from copiedRanges any more.
	copiedRanges chan change.KeyRange
	stopped      chan struct{}

	mutex sync.Mutex
	// attempted is the ranges that a task may have read.
	attempted change.RangeSet
	// deferred is the copied ranges that failed or were not tried, oldest first.
	deferred                   []change.KeyRange
	runningCount, successCount int
	// lastErr is the error of the last task that ended, and pendingErr that of the last one for a pendingRange.
	lastErr, pendingErr error
}

// NewIncremental returns an Incremental that does nothing until Run.
func NewIncremental(options IncrementalOptions) *Incremental {
	if options.Checkpoint.StartTime.IsZero() {
		options.Checkpoint.StartTime = time.Now().UTC()
	}
	c := newCoordinator(options.Options)
	c.verified, c.findings = options.Checkpoint.Verified, options.Checkpoint.Findings
	c.compared = c.verified
	v := &Incremental{
		options: options, coordinator: c, attempted: c.verified,
		copiedRanges: make(chan change.KeyRange, maxQueuedRangeCount), stopped: make(chan struct{}),
	}
	v.execute = c.Execute
	c.Execute = func(ctx context.Context, task Task) (Result, error) {
		v.recordTaskStart(task.Range)
		task.SkipsUnreachable = options.MaySkipReplicas()
		result, err := v.execute(ctx, task)
		v.recordTaskEnd(err)
		return result, err
	}
	return v
}

func (v *Incremental) recordTaskStart(keyRange change.KeyRange) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.attempted, v.runningCount = v.attempted.Add(keyRange), v.runningCount+1
}

func (v *Incremental) recordTaskEnd(err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.runningCount, v.lastErr = v.runningCount-1, err; err == nil {
		v.successCount++
	}
}

// HasAttempted reports whether the result may depend on what a sink has held in keyRange.
// The caller must void the verification before it copies such a range again (R13).
func (v *Incremental) HasAttempted(keyRange change.KeyRange) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.attempted.Overlaps(keyRange)
}

// GetLastError returns the failure that is being retried, or nil.
func (v *Incremental) GetLastError() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return cmp.Or(v.lastErr, v.pendingErr)
}

func (v *Incremental) isFailing() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.lastErr != nil
}

// AddCopiedRange verifies a range that every sink holds durably. It waits while the queue is full, so that the copy
// cannot run ahead, unless tasks fail or hang.
func (v *Incremental) AddCopiedRange(ctx context.Context, keyRange change.KeyRange) {
	for successCount := -1; !v.options.IsPaused() && v.isProgressing(&successCount); {
		select {
		case <-time.After(rangejob.CallTimeout):
			continue
		case v.copiedRanges <- keyRange:
		case <-v.stopped:
		case <-ctx.Done():
		}
		return
	}
	v.deferRanges(keyRange)
}

// isProgressing reports whether the last task succeeded, and any since *successCount, which it updates.
func (v *Incremental) isProgressing(successCount *int) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.successCount == *successCount && v.lastErr == nil {
		v.lastErr = fmt.Errorf("no task has ended for %s", rangejob.CallTimeout)
	}
	*successCount = v.successCount
	return v.lastErr == nil
}

func (v *Incremental) deferRanges(ranges ...change.KeyRange) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.deferred = append(v.deferred, ranges...)
}

// takeDeferredRange lets only one task run at a time while tasks fail.
func (v *Incremental) takeDeferredRange() (keyRange change.KeyRange, isFound bool) {
	isPaused := v.options.IsPaused()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if isPaused || len(v.deferred) == 0 || v.lastErr != nil && v.runningCount > 0 {
		return keyRange, false
	}
	keyRange, v.deferred = v.deferred[0], v.deferred[1:]
	return keyRange, true
}

// resubmitDeferredRanges competes with the copy's tasks for the workers, until stopped is closed.
func (v *Incremental) resubmitDeferredRanges() {
	for {
		delay := retryDelay
		if keyRange, isFound := v.takeDeferredRange(); isFound {
			select {
			case v.copiedRanges <- keyRange:
			case <-v.stopped:
			}
			if delay = 0; v.isFailing() {
				delay = probeInterval
			}
		}
		select {
		case <-time.After(delay):
		case <-v.stopped:
			return
		}
	}
}

// Run returns the final Checkpoint once every key is verified, or the error of ctx. It retries every failure.
func (v *Incremental) Run(ctx context.Context) (Checkpoint, error) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	goroutines.Go(func() { v.saveCheckpoints(ctx) })
	goroutines.Go(func() { v.completePendingRanges(ctx) })
	v.followCopy(ctx)
	for ctx.Err() == nil {
		err := v.coordinator.verifyRemainder(ctx, func(ctx context.Context) error {
			return waitUntil(ctx, func() bool { return !v.options.IsPaused() })
		})
		if c := v.coordinator; err == nil && c.hasPendingRanges() {
			// A sink that lost its rows meanwhile must not pass.
			err = cmp.Or(waitUntil(ctx, func() bool { return !c.hasPendingRanges() }), c.checkCompleteOnce(ctx))
		}
		if err == nil {
			return v.getCheckpoint(), nil
		}
		wait.Sleep(ctx, retryDelay)
	}
	return Checkpoint{}, ctx.Err()
}

// isIdle reports whether the copy is idle, and no range waits for a worker.
func (v *Incremental) isIdle() bool {
	isCopyIdle := v.options.IsCopyIdle()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return isCopyIdle && len(v.copiedRanges)+len(v.deferred) == 0
}

// followCopy verifies the ranges of AddCopiedRange until the copy is complete.
func (v *Incremental) followCopy(ctx context.Context) {
	var workers sync.WaitGroup
	for range v.coordinator.getTaskLimit() {
		workers.Go(func() {
			for {
				select {
				case keyRange := <-v.copiedRanges:
					v.verifyOrDefer(ctx, keyRange)
				case <-v.stopped:
					return
				}
			}
		})
	}
	workers.Go(v.resubmitDeferredRanges)
	// The copy's last poll can precede a reset.
	for waitUntil(ctx, v.isIdle) == nil && v.coordinator.checkCompleteOnce(ctx) != nil {
		wait.Sleep(ctx, retryDelay)
	}
	close(v.stopped)
	workers.Wait()
}

// verifyOrDefer has a long timeout, because a task that waits for a busy replica has already read all the others.
func (v *Incremental) verifyOrDefer(ctx context.Context, keyRange change.KeyRange) {
	remaining := []change.KeyRange{keyRange}
	if c := v.coordinator; !v.options.IsPaused() {
		ctx, cancel := rangejob.WithStallTimeout(ctx, c.Timeout+executeMargin)
		defer cancel()
		if parts, err := c.verifyRange(ctx, keyRange, c.Timeout); err == nil {
			remaining = parts
		}
	}
	v.deferRanges(remaining...)
}

func (v *Incremental) getCheckpoint() Checkpoint {
	verified, findings := v.coordinator.getProgress()
	findings.Differences = findings.Differences[:min(len(findings.Differences), maxCheckpointDifferences)]
	return Checkpoint{Verified: verified, Findings: findings, StartTime: v.options.Checkpoint.StartTime}
}

func (v *Incremental) saveCheckpoints(ctx context.Context) {
	for saved := v.options.Checkpoint.Verified; wait.Sleep(ctx, checkpointInterval); {
		checkpoint := v.getCheckpoint()
		isUnsaved := func(keyRange change.KeyRange) bool { return !saved.Covers(keyRange) }
		if slices.ContainsFunc(checkpoint.Verified, isUnsaved) && v.options.SaveCheckpoint(ctx, checkpoint) == nil {
			saved = checkpoint.Verified
		}
	}
}

func waitUntil(ctx context.Context, condition func() bool) error {
	for ctx.Err() == nil && !condition() {
		wait.Sleep(ctx, conditionPollInterval)
	}
	return ctx.Err()
}
