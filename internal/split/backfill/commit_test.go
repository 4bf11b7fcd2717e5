package backfill_test

import (
	"context"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

func TestThrottledCommitsRecopyNoRow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const tableRowCount = 2 * rangeRowCount
		cluster := jobtest.NewCluster(t, tableRowCount)
		cluster.StartReaders()
		for _, link := range cluster.Links {
			link.SetHook(func(ctx context.Context, method string) error {
				if method == "Commit" {
					return wait.SleepOrFail(ctx, 35*time.Second)
				}
				return nil
			})
		}
		coordinator, _ := startCoordinator(cluster, newOptions(cluster))
		waitUntilComplete(cluster, coordinator)
		cluster.AssertConverged()
		if scanned := cluster.Links["total"].ScannedRowCount.Load(); scanned != tableRowCount {
			t.Fatalf("scanned %d rows, expected %d", scanned, tableRowCount)
		}
	})
}
