package backfill_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	rowCount      = 3000
	rangeRowCount = 200
)

func newOptions(cluster *jobtest.Cluster) backfill.Options {
	return backfill.Options{
		Topology: cluster.Topology, RangeBytes: rangeRowCount * jobtest.ValueBytes, Logger: slog.New(slog.DiscardHandler),
		GetParallelism: func() int { return 3 },
		Execute: func(ctx context.Context, task backfill.Task) (backfill.Result, error) {
			result, err := backfill.RunTask(ctx, cluster.Topology, jobtest.Transcode(task))
			return jobtest.Transcode(result), err
		},
	}
}

func startCoordinator(cluster *jobtest.Cluster, options backfill.Options) (coordinator *backfill.Coordinator, stop func()) {
	coordinator = backfill.NewCoordinator(options)
	return coordinator, cluster.Start(func(ctx context.Context) { _ = coordinator.Run(ctx) })
}

func waitUntilComplete(cluster *jobtest.Cluster, coordinator *backfill.Coordinator) backfill.Progress {
	coordinator.Refresh(cluster.Context)
	cluster.WaitUntil("the copy is complete", func() bool { return coordinator.GetProgress().IsComplete })
	return coordinator.GetProgress()
}

func TestScansEachRowOnceForAllSinks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, rowCount)
		coordinator, _ := startCoordinator(cluster, newOptions(cluster))
		// One sink joins late.
		cluster.Links["shard/2"].SetHook(func(context.Context, string) error { return failure.New(failure.Unavailable, "injected") })
		cluster.StartReaders()
		time.Sleep(500 * time.Millisecond)
		cluster.Links["shard/2"].SetHook(nil)
		progress := waitUntilComplete(cluster, coordinator)
		cluster.AssertConverged()
		expected := backfill.Progress{IsComplete: true, Fraction: 1, ShardCount: jobtest.ShardCount, RowCount: rowCount, ByteCount: rowCount * (8 + jobtest.ValueBytes)}
		if scanned := cluster.Links["total"].ScannedRowCount.Load(); progress != expected || scanned != rowCount {
			t.Fatalf("scanned %d rows with progress %+v, expected %+v", scanned, progress, expected)
		}
	})
}

func TestCopiesEmptyTable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, 0)
		cluster.StartReaders()
		coordinator, _ := startCoordinator(cluster, newOptions(cluster))
		if progress := waitUntilComplete(cluster, coordinator); progress.RowCount != 0 || !cluster.IsComplete() {
			t.Fatalf("unexpected progress %+v", progress)
		}
	})
}

func TestCopiesReceipts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, 10)
		write := &change.Write{Request: change.RequestID{Sequence: 1}, Operation: change.OperationInsert, Key: jobtest.FormatKey(10), Value: jobtest.FormatValue(0)}
		first, err := cluster.Stores.Write(cluster.Context, write)
		cluster.Require(err)
		cluster.StartReaders()
		coordinator, _ := startCoordinator(cluster, newOptions(cluster))
		waitUntilComplete(cluster, coordinator)
		cluster.HandOff(cluster.Stores.ComputeShard(write.Key))
		if retried, err := cluster.Stores.Write(cluster.Context, write); err != nil || retried != first {
			t.Fatalf("the retry returned %+v and error %v, expected %+v", retried, err, first)
		}
	})
}

func TestResumesAfterRestartWithoutRecopying(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, rowCount)
		cluster.StartReaders()
		var isPaused atomic.Bool
		options := newOptions(cluster)
		options.IsPaused = func(name string) bool { return name == backfill.CopyName && isPaused.Load() }
		options.GetRowLimit = func() int { return 1000 }
		coordinator, stop := startCoordinator(cluster, options)
		cluster.WaitUntil("a third is copied", func() bool { return coordinator.GetProgress().RowCount > rowCount/3 })
		isPaused.Store(true)
		time.Sleep(time.Minute)
		if progress := coordinator.GetProgress(); progress.Fraction < 0.3 || progress.Fraction > 0.6 || progress.IsComplete {
			t.Fatalf("the paused copy has progress %+v", progress)
		}
		stop()
		// The new ranges have other boundaries.
		options = newOptions(cluster)
		options.RangeBytes = options.RangeBytes * 17 / 10
		coordinator, _ = startCoordinator(cluster, options)
		waitUntilComplete(cluster, coordinator)
		cluster.AssertConverged()
		if scanned := cluster.Links["total"].ScannedRowCount.Load(); scanned != rowCount {
			t.Fatalf("scanned %d rows, expected %d", scanned, rowCount)
		}
	})
}

func TestFailedSinkDoesNotStopOthers(t *testing.T) {
	hangOn := func(hungMethod string) jobtest.Hook {
		return func(ctx context.Context, method string) error {
			if hungMethod == "" || method == hungMethod {
				return jobtest.Hang(ctx, method)
			}
			return nil
		}
	}
	for name, hook := range map[string]jobtest.Hook{"dead": hangOn(""), "stalled stream": hangOn("Apply"), "stalled commit": hangOn("Commit"), "paused": nil} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := jobtest.NewCluster(t, rowCount)
				stopReaders := cluster.StartReaders()
				time.Sleep(time.Second)
				var isHealed atomic.Bool
				cluster.Links["shard/1"].SetHook(hook)
				cluster.Put(0, 1)
				options := newOptions(cluster)
				options.IsPaused = func(name string) bool { return hook == nil && name == "shard/1" && !isHealed.Load() }
				coordinator, _ := startCoordinator(cluster, options)
				time.Sleep(time.Minute)
				if !cluster.IsComplete("shard/0", "shard/2", "shard/3", "search/0", "search/1") || coordinator.GetProgress().IsComplete {
					t.Fatalf("unexpected progress %+v", coordinator.GetProgress())
				}
				isHealed.Store(true)
				cluster.Links["shard/1"].SetHook(nil)
				stopReaders()
				cluster.StartReaders()
				progress := waitUntilComplete(cluster, coordinator)
				cluster.AssertConverged()
				if progress.RecopiedRowCount != progress.RowCount-rowCount || progress.RecopiedRowCount > rowCount/2 {
					t.Fatalf("more than the failed shard was copied again: %+v", progress)
				}
			})
		})
	}
}

func TestWaitsForSinkWithLongCommits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, rangeRowCount/2)
		cluster.StartReaders()
		cluster.Links["shard/1"].SetHook(func(ctx context.Context, method string) error {
			if method == "Commit" {
				return wait.SleepOrFail(ctx, 2*time.Minute)
			}
			return nil
		})
		coordinator, _ := startCoordinator(cluster, newOptions(cluster))
		waitUntilComplete(cluster, coordinator)
		cluster.AssertConverged()
	})
}

func TestConvergesWhileTasksFailAndTombstonesAreCollected(t *testing.T) {
	for seed := range uint64(5) {
		bubble.Test(t, func(t *testing.T) {
			cluster := jobtest.NewCluster(t, rowCount)
			cluster.StartReaders()
			stopWrites := cluster.StartWrites(seed, rowCount+100)
			var callCount, commitCount atomic.Uint64
			for _, link := range cluster.Links {
				link.SetHook(func(_ context.Context, method string) error {
					if method == "Commit" && (commitCount.Add(1)+seed)%7 == 0 {
						time.Sleep(100 * time.Millisecond)
						link.CollectTombstones()
					}
					return nil
				})
			}
			options := newOptions(cluster)
			execute := options.Execute
			options.Execute = func(ctx context.Context, task backfill.Task) (backfill.Result, error) {
				if call := callCount.Add(1) + seed; call%3 == 0 {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, time.Duration(call%8)*time.Millisecond)
					defer cancel()
					_, _ = execute(ctx, task)
					return backfill.Result{}, failure.New(failure.OutcomeUnknown, "injected")
				}
				return execute(ctx, task)
			}
			coordinator, _ := startCoordinator(cluster, options)
			waitUntilComplete(cluster, coordinator)
			stopWrites()
			cluster.AssertConverged()
		})
	}
}

func TestRebuildsFromEitherSide(t *testing.T) {
	for name, test := range map[string]struct {
		cutShards []int
		target    string
	}{
		"shard from total":       {nil, "shard/3"},
		"total from shards":      {[]int{0, 1, 2, 3}, "total"},
		"search from both sides": {[]int{0}, "search/0"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := jobtest.NewCluster(t, rowCount)
				cluster.StartReaders()
				options := newOptions(cluster)
				// A limit cuts the scans short, each owner's at a different key.
				options.GetRowLimit = func() int { return rangeRowCount }
				coordinator, _ := startCoordinator(cluster, options)
				waitUntilComplete(cluster, coordinator)
				for _, shard := range test.cutShards {
					cluster.HandOff(shard)
				}
				time.Sleep(time.Second)
				for _, discard := range []bool{true, false} {
					stopWrites := cluster.StartWrites(1, rowCount)
					cluster.Require(cluster.Links[test.target].Reset(cluster.Context, &change.Reset{Discard: discard}))
					if coordinator.Refresh(cluster.Context); discard && coordinator.GetProgress().IsComplete {
						t.Fatal("the progress does not show the reset")
					}
					waitUntilComplete(cluster, coordinator)
					stopWrites()
					cluster.AssertConverged()
				}
			})
		})
	}
}

func TestGapTransfersOnlyWhatDiffers(t *testing.T) {
	for name, cutShards := range map[string][]int{"forward": nil, "reverse": {0, 1, 2, 3}, "mixed": {1}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := jobtest.NewCluster(t, rowCount)
				stopReaders := cluster.StartReaders()
				coordinator, _ := startCoordinator(cluster, newOptions(cluster))
				waitUntilComplete(cluster, coordinator)
				for _, shard := range cutShards {
					cluster.HandOff(shard)
				}
				time.Sleep(time.Second)
				stopReaders()
				const changedCount = rowCount / 100
				for i := range changedCount / 3 {
					cluster.Put(i*290, -1)
					cluster.Delete(i*290 + 100)
					cluster.Put(rowCount+i, -1)
				}
				for _, link := range cluster.Links {
					link.TruncateLog()
					// One replica of each store is down.
					link.SetHook(func(_ context.Context, method string) error {
						if method == "replica-1" {
							return failure.New(failure.Unavailable, "injected")
						}
						return nil
					})
				}
				cluster.StartReaders()
				time.Sleep(time.Second)
				progress := waitUntilComplete(cluster, coordinator)
				cluster.AssertConverged()
				if progress.RecopiedRowCount < changedCount || progress.RecopiedRowCount > 2*changedCount || progress.RowCount != rowCount+progress.RecopiedRowCount {
					t.Fatalf("%d rows changed, but the progress is %+v", changedCount, progress)
				}
			})
		})
	}
}

// The second gap hides a change that the reconciliation in flight has not seen, so its completion must be refused.
func TestSecondGapDuringReconciliation(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, 100)
		stopReaders := cluster.StartReaders()
		coordinator, _ := startCoordinator(cluster, newOptions(cluster))
		waitUntilComplete(cluster, coordinator)
		loseDeletes := func(first int) {
			stopReaders()
			for keyNumber := range 20 {
				cluster.Delete(first + keyNumber)
			}
			cluster.Stores.Total.TruncateLog()
			stopReaders = cluster.StartReaders()
			time.Sleep(500 * time.Millisecond)
		}
		isPatching, resume := make(chan struct{}), make(chan struct{})
		notify := sync.OnceFunc(func() { close(isPatching) })
		cluster.Links["shard/0"].SetHook(func(_ context.Context, method string) error {
			if method == "Repair" {
				notify()
				<-resume
			}
			return nil
		})
		loseDeletes(0)
		<-isPatching
		loseDeletes(50)
		close(resume)
		waitUntilComplete(cluster, coordinator)
		cluster.AssertConverged()
	})
}

func TestThrottleCapsTheRate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, rowCount)
		cluster.StartReaders()
		var rowLimit atomic.Int64
		rowLimit.Store(100)
		options := newOptions(cluster)
		options.GetRowLimit = func() int { return int(rowLimit.Load()) }
		coordinator, _ := startCoordinator(cluster, options)
		time.Sleep(10 * time.Second)
		progress := coordinator.GetProgress()
		if progress.RowCount < 900 || progress.RowCount > 1100 || progress.RowsPerSecond < 80 || progress.RowsPerSecond > 120 ||
			progress.ETA < 10*time.Second || progress.ETA > 40*time.Second {
			t.Fatalf("after 10 s at 100 rows/s the progress is %+v", progress)
		}
		rowLimit.Store(0)
		time.Sleep(2 * time.Second)
		if progress = coordinator.GetProgress(); !progress.IsComplete || progress.RowCount != rowCount {
			t.Fatalf("without a limit the progress is %+v", progress)
		}
	})
}

func TestRunTaskRejectsUnknownTasks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, 1)
		owners, targets := []change.LogID{-1, -1, -1, -1}, map[string][]int{"shard/0": {0}}
		for _, task := range []backfill.Task{
			{Kind: "other", Owners: owners, Targets: targets},
			{Kind: backfill.TaskCopy, Owners: owners[1:], Targets: targets},
			{Kind: backfill.TaskCopy, Owners: owners, Targets: map[string][]int{"shard/0": {1}}},
			{Kind: backfill.TaskCopy, Owners: owners},
		} {
			if _, err := backfill.RunTask(cluster.Context, cluster.Topology, task); !failure.Is(err, failure.Invalid) {
				t.Errorf("task %+v returned %v, expected an Invalid error", task, err)
			}
		}
	})
}
