package backfill_test

import (
	"context"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
)

func TestChunksOfRunningTasksDoNotCountAsAnEarlierCoordinators(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, rowCount)
		cluster.StartReaders()
		cluster.Links["shard/0"].SetHook(func(_ context.Context, method string) error {
			if method == "Commit" {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		coordinator, _ := startCoordinator(cluster, newOptions(cluster))
		if progress := waitUntilComplete(cluster, coordinator); progress.IsRowCountInexact || progress.RowCount != rowCount {
			t.Fatalf("the progress is %+v, expected %d rows in all", progress, rowCount)
		}
	})
}

func TestErrorClearsOnceTheCopyAdvances(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, rowCount)
		cluster.StartReaders()
		cluster.Links["shard/0"].SetHook(func(_ context.Context, method string) error {
			if method == "Commit" {
				return context.DeadlineExceeded
			}
			return nil
		})
		options := newOptions(cluster)
		options.GetRowLimit = func() int { return rowCount / 100 }
		coordinator, _ := startCoordinator(cluster, options)
		time.Sleep(10 * time.Second)
		if progress := coordinator.GetProgress(); progress.LastError == "" {
			t.Fatalf("the progress is %+v, expected an error", progress)
		}
		cluster.Links["shard/0"].SetHook(nil)
		time.Sleep(30 * time.Second)
		if progress := coordinator.GetProgress(); progress.LastError != "" || progress.IsComplete {
			t.Fatalf("the progress is %+v, expected an incomplete copy without an error", progress)
		}
	})
}
