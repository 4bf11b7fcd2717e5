package rangejob_test

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/rangejob"
	"github.com/tablesplit/tablesplit/internal/rangejob/jobtest"
	"github.com/tablesplit/tablesplit/internal/wait"
)

const parallelism = 32

// measureConcurrency runs a job whose write latency is getLatency of its running tasks,
// and returns the mean number of running tasks in its second half.
func measureConcurrency(cluster *jobtest.Cluster, pacer *rangejob.Pacer, getLatency func(runningCount int64) time.Duration) float64 {
	const taskCount, taskDuration = 1000, 200 * time.Millisecond
	var runningCount, startedCount atomic.Int64
	var halfTime time.Time
	cluster.Require(pacer.ProcessRanges(cluster.Context, make([]change.KeyRange, taskCount), math.MaxInt, func(context.Context, change.KeyRange) ([]change.KeyRange, error) {
		if startedCount.Add(1) == taskCount/2 {
			halfTime = time.Now()
		}
		cluster.Links["total"].WriteLatency.Store(int64(getLatency(runningCount.Add(1))))
		time.Sleep(taskDuration)
		if runningCount.Add(-1) == 0 {
			cluster.Links["total"].WriteLatency.Store(int64(getLatency(0)))
		}
		return nil, nil
	}))
	return float64(taskCount/2*taskDuration) / float64(time.Since(halfTime))
}

func TestPacerFindsTheConcurrencyWithinTheGuard(t *testing.T) {
	const baseline = 2 * time.Millisecond
	for name, test := range map[string]struct {
		latencyPerTask, lag time.Duration
		low, high           float64
	}{
		"no effect on writes":   {0, 0, parallelism - 3, parallelism},
		"guard at ten tasks":    {time.Millisecond, 0, 4, 9},
		"guard below one task":  {time.Second, 0, 0.8, 1.1},
		"high lag":              {0, 3 * time.Second, 0.9, 1.1},
		"lag of a dead sink":    {0, time.Minute, parallelism - 3, parallelism},
		"guard at twenty tasks": {time.Millisecond / 2, 0, 9, 18},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := jobtest.NewCluster(t, 0)
				cluster.Links["total"].WriteLatency.Store(int64(baseline))
				pacer := rangejob.NewPacer(cluster.Topology, func() int { return parallelism }, func() time.Duration { return test.lag })
				// The second job must not take the latency under the first as its baseline.
				for job := range 2 {
					concurrency := measureConcurrency(cluster, pacer, func(runningCount int64) time.Duration {
						return baseline + time.Duration(runningCount)*test.latencyPerTask
					})
					if concurrency < test.low || concurrency > test.high {
						t.Fatalf("job %d ran %.1f tasks at a time, expected %v to %v", job, concurrency, test.low, test.high)
					}
				}
			})
		})
	}
}

func TestPacerRecoversFromLatencyThatIsNotItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, 0)
		cluster.Links["total"].WriteLatency.Store(int64(time.Millisecond))
		pacer := rangejob.NewPacer(cluster.Topology, func() int { return parallelism }, nil)
		if concurrency := measureConcurrency(cluster, pacer, func(int64) time.Duration { return 30 * time.Millisecond }); concurrency < parallelism/2 {
			t.Fatalf("the job ran %.1f tasks at a time", concurrency)
		}
	})
}

// startNoise makes the write latency repeat milliseconds, one value per 250 ms, and returns a function that gives it.
func startNoise(t *testing.T, cluster *jobtest.Cluster, milliseconds ...time.Duration) func(int64) time.Duration {
	getLatency := func(int64) time.Duration {
		return milliseconds[time.Now().UnixMilli()/250%int64(len(milliseconds))] * time.Millisecond
	}
	cluster.Links["total"].WriteLatency.Store(int64(getLatency(0)))
	go func() {
		for wait.SleepOrFail(t.Context(), 50*time.Millisecond) == nil {
			cluster.Links["total"].WriteLatency.Store(int64(getLatency(0)))
		}
	}()
	return getLatency
}

// The p99 of a host with noisy neighbors: mostly 50 to 100 ms, with a low sample every 3 s, whatever the job does.
func TestPacerKeepsItsInitialLimitUnderNoisyLatency(t *testing.T) {
	for parallelism, expected := range map[int]float64{4: 4, 8: 4, 32: 16} {
		synctest.Test(t, func(t *testing.T) {
			cluster := jobtest.NewCluster(t, 0)
			getLatency := startNoise(t, cluster, 57, 26, 74, 90, 82, 74, 66, 49, 98, 57, 82, 100)
			pacer := rangejob.NewPacer(cluster.Topology, func() int { return parallelism }, nil)
			if concurrency := measureConcurrency(cluster, pacer, getLatency); concurrency < 0.875*expected || concurrency > 1.025*expected {
				t.Fatalf("the job ran %.1f of %d tasks at a time: expected about %v", concurrency, parallelism, expected)
			}
		})
	}
}

// The p99 varies around a median of 32 ms, whatever the job does. Its lowest value must not become the baseline.
func TestPacerTakesTheMedianAsItsBaseline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, 0)
		cluster.Links["total"].MedianWriteLatency.Store(int64(32 * time.Millisecond))
		getLatency := startNoise(t, cluster, 17, 32, 36, 41, 33, 38, 44, 35, 31, 40, 32, 30)
		pacer := rangejob.NewPacer(cluster.Topology, func() int { return parallelism }, nil)
		start := time.Now()
		// At full parallelism, the job takes 6.4 s. With a baseline of 17 ms it would slow down and probe.
		if measureConcurrency(cluster, pacer, getLatency); time.Since(start) > 8*time.Second {
			t.Fatalf("the job took %s, expected at most 8s", time.Since(start))
		}
	})
}

// The store serves the writes beside 6 tasks. Each further task adds to a backlog, and the first signal of it is 2 s late.
func TestPacerEndsABacklogQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const baseline, step = 60 * time.Millisecond, 50 * time.Millisecond
		cluster := jobtest.NewCluster(t, 0)
		cluster.Links["total"].WriteLatency.Store(int64(baseline))
		var runningCount, maxBacklog atomic.Int64
		go func() {
			backlogs := make([]time.Duration, 2*time.Second/step)
			for backlog := time.Duration(0); wait.SleepOrFail(t.Context(), step) == nil; backlogs = append(backlogs[1:], backlog) {
				backlog = max(backlog+time.Duration(runningCount.Load()-6)*step/50, 0)
				maxBacklog.Store(max(maxBacklog.Load(), int64(backlog)))
				cluster.Links["total"].WriteLatency.Store(int64(baseline + backlogs[0]))
			}
		}()
		pacer := rangejob.NewPacer(cluster.Topology, func() int { return parallelism }, nil)
		cluster.Require(pacer.ProcessRanges(cluster.Context, make([]change.KeyRange, 2000), math.MaxInt, func(context.Context, change.KeyRange) ([]change.KeyRange, error) {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			time.Sleep(200 * time.Millisecond)
			return nil, nil
		}))
		if backlog := time.Duration(maxBacklog.Load()); backlog > 2*time.Second {
			t.Fatalf("the backlog reached %s, expected at most 2s", backlog)
		}
	})
}

func TestConcurrencyRisesOnlyAsTasksFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskDuration = 10 * time.Second
		cluster, start := jobtest.NewCluster(t, 0), time.Now()
		cluster.Links["total"].WriteLatency.Store(int64(time.Millisecond))
		var startedCounts [2]atomic.Int64
		pacer := rangejob.NewPacer(cluster.Topology, func() int { return 400 }, nil)
		cluster.Require(pacer.ProcessRanges(cluster.Context, make([]change.KeyRange, 200), math.MaxInt, func(context.Context, change.KeyRange) ([]change.KeyRange, error) {
			if round := int(time.Since(start) / taskDuration); round < len(startedCounts) {
				startedCounts[round].Add(1)
			}
			time.Sleep(taskDuration)
			return nil, nil
		}))
		if first, second := startedCounts[0].Load(), startedCounts[1].Load(); first != 48 || second != 96 {
			t.Fatalf("the first two rounds had %d and %d tasks, expected 48 and 96", first, second)
		}
	})
}

func TestProcessRangesEndsAtTheFirstError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, 0)
		expected, callCount := errors.New("injected"), atomic.Int64{}
		err := rangejob.NewPacer(cluster.Topology, func() int { return 2 }, nil).ProcessRanges(cluster.Context, make([]change.KeyRange, 10), math.MaxInt,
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
