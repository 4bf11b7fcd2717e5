// Package verify reads back what every replica of every sink stores, and compares it with the write side
// while writes continue. Run and Incremental coordinate and handle no rows; RunTask compares one key range on any node.
package verify

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// MaxListedDifferences is the most differences that a Report or a Result lists. All are counted.
	MaxListedDifferences = 1000
	// MaxRangeRowCount is the rows for which a task's range is sized.
	MaxRangeRowCount = 128 << 10

	defaultTimeout    = 90 * time.Second
	defaultRangeBytes = 128 << 20
	// The concurrent tasks are half of the splitters' slots, within these bounds. A task waits for its slowest replica,
	// so many hosts need more tasks to keep the total table busy. Each task scans its range on every replica of that
	// table, so still more would only wait there, while rows change and attempts time out.
	baseTaskCount, maxTaskCount = 16, 32
	// firstAttemptTimeout doubles whenever an attempt exceeds it, for all later ranges too.
	firstAttemptTimeout = 10 * time.Second
	// targetsPerTimeout is the number of targets that the default timeouts allow for.
	targetsPerTimeout = 128
	// executeMargin lets a task that timed out return its own error, which names the replica.
	executeMargin = 2 * time.Second
	retryDelay    = 250 * time.Millisecond
)

type executeFunc = func(ctx context.Context, task Task) (Result, error)

// Options configures Run. Only Topology is required.
type Options struct {
	Topology *change.Topology
	// Repair patches the rows that differ, and reads them back again.
	Repair bool
	// Execute runs RunTask on some node, and may fail at any point. Nil runs it in this process.
	Execute executeFunc
	// GetParallelism bounds the concurrent tasks. GetLag returns the largest lag of the sinks that are not paused.
	GetParallelism func() int
	GetLag         func() time.Duration
	// Pacer, if set, replaces GetParallelism and GetLag.
	Pacer *rangejob.Pacer
	// OnProgress is called after each range, by one goroutine at a time.
	OnProgress func(Progress)
	// Timeout is how long a replica may be unreachable, or a sink incomplete, before Run fails. The default is 90 s per 128 targets.
	Timeout time.Duration
	// RangeBytes is the largest size of a range's rows. The default is 128 MiB.
	RangeBytes int
}

// Progress describes a running verify.
type Progress struct {
	Fraction        float64 `json:"fraction"`
	RowCount        int64   `json:"row_count"`
	DifferenceCount int64   `json:"difference_count"`
}

// Findings is what the comparison of some ranges found.
type Findings struct {
	// RowCount is the write side's rows. ReplicaRowCount is the rows read back from all replicas together.
	RowCount        int64 `json:"row_count"`
	ReplicaRowCount int64 `json:"replica_row_count"`
	// DifferenceCount counts each key once per replica that differs. RepairedCount of them were repaired.
	DifferenceCount int64 `json:"difference_count"`
	RepairedCount   int64 `json:"repaired_count"`
	// Differences has at most MaxListedDifferences entries: the unrepaired ones first, and then in key order.
	Differences []Difference `json:"differences"`
	// SavedCount is the rows that a repair saved before it discarded them, and SavedLocations says where.
	SavedCount     int64    `json:"saved_count,omitempty"`
	SavedLocations []string `json:"saved_locations,omitempty"`
}

// MayHaveTotalDifference is Report.HasTotalDifference, or true if f does not list every unrepaired difference.
func (f *Findings) MayHaveTotalDifference() bool {
	isInTotal := func(d Difference) bool {
		return d.Target == change.TotalLog.String() && !d.IsWriteSide && !d.IsRepaired
	}
	return f.DifferenceCount-f.RepairedCount > int64(len(f.Differences)) || slices.ContainsFunc(f.Differences, isInTotal)
}

func (f *Findings) add(other Findings) {
	f.RowCount += other.RowCount
	f.ReplicaRowCount += other.ReplicaRowCount
	f.DifferenceCount += other.DifferenceCount
	f.RepairedCount += other.RepairedCount
	f.SavedCount += other.SavedCount
	f.SavedLocations = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.SavedLocations, other.SavedLocations))))
	f.Differences = slices.Concat(f.Differences, other.Differences)
	slices.SortFunc(f.Differences, func(a, b Difference) int {
		if a.IsRepaired != b.IsRepaired {
			if b.IsRepaired {
				return -1
			}
			return 1
		}
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Target, b.Target), cmp.Compare(a.Replica, b.Replica))
	})
	f.Differences = slices.Clone(f.Differences[:min(len(f.Differences), MaxListedDifferences)])
}

// addRepaired counts as repaired those differences of earlier, a comparison of the same range, that f lacks. A task that
// fails after a patch returns no findings, and its repetition no longer finds those rows.
func (f *Findings) addRepaired(earlier Findings) {
	missingCount := earlier.DifferenceCount - f.DifferenceCount
	if missingCount <= 0 {
		return
	}
	repaired := Findings{DifferenceCount: missingCount, RepairedCount: missingCount}
	for _, difference := range earlier.Differences {
		isListed := slices.ContainsFunc(f.Differences, func(other Difference) bool {
			return bytes.Equal(other.Key, difference.Key) && other.Target == difference.Target && other.Replica == difference.Replica
		})
		if difference.IsRepaired = true; !isListed && int64(len(repaired.Differences)) < missingCount {
			repaired.Differences = append(repaired.Differences, difference)
		}
	}
	f.add(repaired)
}

// Report is the result of a verify that read every replica.
type Report struct {
	Findings
	// HasTotalDifference is that of any Result.
	HasTotalDifference bool          `json:"has_total_difference,omitempty"`
	Duration           time.Duration `json:"duration"`
}

// HasPassed reports whether every replica now matches the write side.
func (r *Report) HasPassed() bool { return r.DifferenceCount == r.RepairedCount }

type coordinator struct {
	Options
	attemptTimeout atomic.Int64
	// attemptCount is the attempts that are running, and successCount those that have succeeded.
	attemptCount, successCount atomic.Int64

	mutex sync.Mutex
	// verified is the ranges that findings covers.
	verified           change.RangeSet
	findings           Findings
	hasTotalDifference bool
	// compared is verified, and the ranges that lack only some replicas. Those wait in pendingRanges.
	compared      change.RangeSet
	pendingRanges []pendingRange
	// pendingCount of rangeCount ranges are not compared yet.
	rangeCount, pendingCount int
}

// Run compares every replica of every target with the write side. Differences are in the Report, and are no error.
// An error means that something could not be read, and the Report is then partial.
func Run(ctx context.Context, options Options) (Report, error) {
	start, c := time.Now(), newCoordinator(options)
	err := c.verifyRemainder(ctx, context.Context.Err)
	return Report{Findings: c.findings, HasTotalDifference: c.hasTotalDifference, Duration: time.Since(start)}, err
}

func newCoordinator(options Options) *coordinator {
	c := &coordinator{Options: options}
	// A task calls every replica of every target, so its duration grows with their number.
	scale := time.Duration(max(1, len(c.Topology.Targets)/targetsPerTimeout))
	c.Timeout, c.RangeBytes = cmp.Or(c.Timeout, scale*defaultTimeout), cmp.Or(c.RangeBytes, defaultRangeBytes)
	c.attemptTimeout.Store(int64(scale * firstAttemptTimeout))
	if c.Pacer == nil {
		c.Pacer = rangejob.NewPacer(c.GetParallelism, c.GetLag)
	}
	if c.Execute == nil {
		c.Execute = func(ctx context.Context, task Task) (Result, error) { return RunTask(ctx, c.Topology, task) }
	}
	return c
}

func (c *coordinator) getTaskLimit() int {
	return min(max(c.Pacer.GetParallelism()/2, baseTaskCount), maxTaskCount)
}

func (c *coordinator) getProgress() (change.RangeSet, Findings) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.verified, c.findings
}

// verifyRemainder compares every key that is not verified yet. It calls beforeRange before each range.
func (c *coordinator) verifyRemainder(ctx context.Context, beforeRange func(context.Context) error) error {
	var ranges []change.KeyRange
	err := c.retry(ctx, func(attemptContext context.Context, _ time.Duration) error {
		if err := c.checkComplete(attemptContext); err != nil {
			return err
		}
		owners, err := rangejob.FindOwners(attemptContext, c.Topology)
		if err == nil {
			ranges, err = c.splitRemainder(ctx, owners)
		}
		return err
	})
	if err != nil || len(ranges) == 0 {
		return err
	}
	c.rangeCount, c.pendingCount = len(ranges), len(ranges)
	process := func(ctx context.Context, keyRange change.KeyRange) (remaining []change.KeyRange, err error) {
		if err := beforeRange(ctx); err != nil {
			return nil, err
		}
		result, err := c.executeWithRetries(ctx, keyRange, false)
		if err == nil && c.Repair && result.DifferenceCount > 0 {
			found := result.Findings
			if result, err = c.executeWithRetries(ctx, keyRange, true); len(result.Remaining) == 0 {
				result.addRepaired(found)
			}
		}
		if err != nil {
			return nil, err
		}
		c.recordResult(keyRange, result)
		return result.Remaining, nil
	}
	if err := c.Pacer.ProcessRanges(ctx, interleaveRanges(ranges), c.getTaskLimit(), process); err != nil {
		return err
	}
	// A sink that lost its rows after their range was compared must not pass.
	return c.checkCompleteOnce(ctx)
}

// splitRemainder returns the keys that are not verified, in ranges of a task's size.
func (c *coordinator) splitRemainder(ctx context.Context, owners []change.LogID) (ranges []change.KeyRange, err error) {
	c.mutex.Lock()
	compared := c.compared
	c.mutex.Unlock()
	if compared.Covers(change.KeyRange{}) {
		return nil, nil
	}
	layout, err := rangejob.SplitTable(ctx, c.Topology, owners, rangejob.RangeLimits{
		MaxBytes: c.RangeBytes, MaxRowCount: MaxRangeRowCount, Parallelism: min(c.Pacer.GetParallelism(), c.getTaskLimit()),
	})
	if err != nil {
		return nil, err
	}
	for _, keyRange := range layout.Ranges {
		ranges = append(ranges, compared.FindMissing(keyRange)...)
	}
	return ranges, nil
}

// interleaveRanges divides ranges into 16 sections, and takes one range from each in turn, in bit-reversed order.
// The last range stays last. Ranges that are written often are neighbors and cost several times more to read, so they
// should not run together. The verified keys still form few ranges, however large the table is.
func interleaveRanges(ranges []change.KeyRange) []change.KeyRange {
	const sectionBits, sectionCount = 4, 1 << 4
	interleaved, last := make([]change.KeyRange, 0, len(ranges)), len(ranges)-1
	sectionLength := (last + sectionCount - 1) / sectionCount
	for offset := range sectionLength {
		for counter := range uint8(sectionCount) {
			section := int(bits.Reverse8(counter) >> (8 - sectionBits))
			if index := section*sectionLength + offset; index < last {
				interleaved = append(interleaved, ranges[index])
			}
		}
	}
	return append(interleaved, ranges[last])
}

func (c *coordinator) checkCompleteOnce(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.checkComplete(ctx)
}

func (c *coordinator) checkComplete(ctx context.Context) error {
	var group errgroup.Group
	for i := range c.Topology.Targets {
		group.Go(func() error { return checkCopied(ctx, &c.Topology.Targets[i], change.KeyRange{}) })
	}
	return group.Wait()
}

func (c *coordinator) executeWithRetries(ctx context.Context, keyRange change.KeyRange, repairs bool) (result Result, err error) {
	err = c.retry(ctx, func(ctx context.Context, timeout time.Duration) (err error) {
		result, err = c.Execute(ctx, Task{Range: keyRange, Repair: repairs, Timeout: timeout, Generation: c.Topology.Generation})
		return err
	})
	return result, err
}

// verifyRange runs one task without a repair, and returns the parts of keyRange that it left.
func (c *coordinator) verifyRange(
	ctx context.Context, keyRange change.KeyRange, timeout time.Duration,
) ([]change.KeyRange, error) {
	result, err := c.Execute(ctx, Task{Range: keyRange, Timeout: timeout, Generation: c.Topology.Generation})
	if err != nil {
		return nil, err
	}
	c.recordResult(keyRange, result)
	return result.Remaining, nil
}

func (c *coordinator) recordResult(keyRange change.KeyRange, result Result) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(result.Pending) > 0 {
		pending := pendingRange{keyRange, result.Pending, result.ReplicaRowCount - result.RowCount}
		c.compared, c.pendingRanges = c.compared.Add(keyRange), append(c.pendingRanges, pending)
		return
	}
	if c.findings.add(result.Findings); len(result.Remaining) == 0 {
		c.verified, c.compared = c.verified.Add(keyRange), c.compared.Add(keyRange)
	}
	c.hasTotalDifference = c.hasTotalDifference || result.HasTotalDifference
	c.rangeCount += len(result.Remaining)
	c.pendingCount += len(result.Remaining) - 1
	if c.OnProgress != nil {
		fraction := 1 - float64(c.pendingCount)/float64(c.rangeCount)
		c.OnProgress(Progress{Fraction: fraction, RowCount: c.findings.RowCount, DifferenceCount: c.findings.DifferenceCount})
	}
}

// runAttempt calls attempt with the current timeout, up to maxTimeout, and doubles a timeout that it exceeds.
func (c *coordinator) runAttempt(
	ctx context.Context, maxTimeout time.Duration, attempt func(ctx context.Context, timeout time.Duration) error,
) error {
	start, timeout := time.Now(), min(time.Duration(c.attemptTimeout.Load()), maxTimeout)
	ctx, cancel := rangejob.WithStallTimeout(ctx, timeout+executeMargin)
	defer cancel()
	err := attempt(ctx, timeout)
	if err != nil && time.Since(start) >= timeout {
		c.attemptTimeout.CompareAndSwap(int64(timeout), int64(2*timeout))
	}
	return err
}

// waitForPacer adds one to attemptCount once the pacer's limit allows it. Ranges that started under a higher limit
// would otherwise overload the stores, time out and be repeated together, however far the limit falls.
func (c *coordinator) waitForPacer(ctx context.Context) error {
	for {
		count := c.attemptCount.Load()
		if count >= int64(c.Pacer.GetLimit()) {
			if err := wait.SleepOrFail(ctx, retryDelay); err != nil {
				return err
			}
		} else if c.attemptCount.CompareAndSwap(count, count+1) {
			return nil
		}
	}
}

// retry calls attempt until it succeeds or has failed for c.Timeout, without the time that it waits for
// the pacer while other attempts succeed.
func (c *coordinator) retry(ctx context.Context, attempt func(ctx context.Context, timeout time.Duration) error) error {
	deadline := time.Now().Add(c.Timeout)
	backoff := wait.Backoff{MinDelay: retryDelay, MaxDelay: 4 * retryDelay}
	for {
		queued, successCount := time.Now(), c.successCount.Load()
		if err := c.waitForPacer(ctx); err != nil {
			return err
		}
		if c.successCount.Load() > successCount {
			deadline = deadline.Add(time.Since(queued))
		}
		err := c.runAttempt(ctx, max(time.Until(deadline), min(firstAttemptTimeout, c.Timeout)), attempt)
		c.attemptCount.Add(-1)
		switch {
		case err == nil:
			c.successCount.Add(1)
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case time.Now().After(deadline):
			return fmt.Errorf("verify did not finish, after retrying for %s: %w", c.Timeout, err)
		}
		if err := wait.SleepOrFail(ctx, backoff.NextDelay()); err != nil {
			return err
		}
	}
}
