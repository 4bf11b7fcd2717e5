package rangejob_test

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

const parallelism = 32

// runTasks runs a job whose tasks last getDuration of the number of running tasks.
// It returns the mean number of running tasks in the job's second half.
func runTasks(t *testing.T, pacer *rangejob.Pacer, getDuration func(runningCount int64) time.Duration) float64 {
	const taskCount = 2000
	var runningCount, startedCount, runningSum atomic.Int64
	runTask := func(context.Context, change.KeyRange) ([]change.KeyRange, error) {
		index, count := startedCount.Add(1)-1, runningCount.Add(1)
		defer runningCount.Add(-1)
		if index >= taskCount/2 {
			runningSum.Add(count)
		}
		// Tasks that end at the same instant would see too few others.
		time.Sleep(getDuration(count) + time.Duration(index)*time.Microsecond)
		return nil, nil
	}
	if err := pacer.ProcessRanges(t.Context(), make([]change.KeyRange, taskCount), math.MaxInt, runTask); err != nil {
		t.Fatal(err)
	}
	return float64(runningSum.Load()) / (taskCount / 2)
}

func TestPacerFollowsLagAndIgnoresConstantDuration(t *testing.T) {
	for name, test := range map[string]struct {
		duration, lag time.Duration
		expected      float64
	}{
		"short tasks":        {200 * time.Millisecond, 0, parallelism},
		"long tasks":         {time.Minute, 0, parallelism},
		"high lag":           {200 * time.Millisecond, 3 * time.Second, 1},
		"lag of a dead sink": {200 * time.Millisecond, time.Minute, parallelism},
	} {
		bubble.Test(t, func(t *testing.T) {
			pacer := rangejob.NewPacer(func() int { return parallelism }, func() time.Duration { return test.lag })
			concurrency := runTasks(t, pacer, func(int64) time.Duration { return test.duration })
			if concurrency < 0.9*test.expected || concurrency > test.expected {
				t.Errorf("%s: %.1f tasks ran at a time, expected %v", name, concurrency, test.expected)
			}
		})
	}
}

func TestPacerRunsFewerTasksWhileNodesAdmitNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pacer, start := rangejob.NewPacer(func() int { return parallelism }, nil), time.Now()
		stalledLimit := make(chan int, 1)
		time.AfterFunc(49*time.Second, func() { stalledLimit <- pacer.GetLimit() })
		concurrency := runTasks(t, pacer, func(int64) time.Duration {
			return max(time.Second, 50*time.Second-time.Since(start))
		})
		if limit := <-stalledLimit; limit != 1 || concurrency < 0.9*parallelism {
			t.Fatalf("the limit was %d in the stall, and %.1f tasks ran afterwards", limit, concurrency)
		}
	})
}

func TestConcurrencyRisesOnlyAsTasksFinish(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const taskDuration = 5 * time.Second
		var startedCounts [2]atomic.Int64
		start := time.Now()
		runTasks(t, rangejob.NewPacer(func() int { return 400 }, nil), func(int64) time.Duration {
			if round := int(time.Since(start) / taskDuration); round < len(startedCounts) {
				startedCounts[round].Add(1)
			}
			return taskDuration
		})
		if first, second := startedCounts[0].Load(), startedCounts[1].Load(); first != 12 || second != 24 {
			t.Fatalf("the first two rounds had %d and %d tasks, expected 12 and 24", first, second)
		}
	})
}

func TestProcessRangesEndsAtTheFirstError(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		expected, callCount := errors.New("injected"), atomic.Int64{}
		pacer := rangejob.NewPacer(func() int { return 2 }, nil)
		err := pacer.ProcessRanges(t.Context(), make([]change.KeyRange, 10), math.MaxInt,
			func(ctx context.Context, _ change.KeyRange) ([]change.KeyRange, error) {
				if callCount.Add(1) == 2 {
					return nil, expected
				}
				return nil, jobtest.Hang(ctx, "")
			})
		if !errors.Is(err, expected) || callCount.Load() != 2 {
			t.Fatalf("got error %v after %d calls", err, callCount.Load())
		}
	})
}
