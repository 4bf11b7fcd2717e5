package backfill_test

import (
	"context"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

func TestThrottledCopyWithSlowCommitsOvertakesAscendingInserts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const initialRowCount, rowLimit, insertsPerSecond = 100, 20, 8
		cluster := jobtest.NewCluster(t, initialRowCount)
		cluster.StartReaders()
		cluster.Links["shard/0"].SetHook(func(ctx context.Context, method string) error {
			if method == "Commit" {
				return wait.SleepOrFail(ctx, 3*time.Second)
			}
			return nil
		})
		stopInserts := cluster.Start(func(ctx context.Context) {
			for keyNumber := initialRowCount; wait.Sleep(ctx, time.Second/insertsPerSecond); keyNumber++ {
				cluster.Put(keyNumber, 0)
			}
		})
		options, start := newOptions(cluster), time.Now()
		options.GetRowLimit = func() int { return rowLimit }
		coordinator, _ := startCoordinator(cluster, options)
		progress := waitUntilComplete(cluster, coordinator)
		if rate := float64(progress.RowCount) / time.Since(start).Seconds(); rate > rowLimit {
			t.Errorf("the copy read %.1f rows/s, expected at most %d", rate, rowLimit)
		}
		stopInserts()
		cluster.AssertConverged()
	})
}
