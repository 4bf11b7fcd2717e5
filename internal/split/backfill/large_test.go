package backfill_test

import (
	"context"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// largeStore reports 900 GB, and takes as long for its split points as 180,000 disk reads of 1 ms.
type largeStore struct{ change.Store }

func (largeStore) GetStatistics(context.Context) (change.Statistics, error) {
	return change.Statistics{RowCount: 1.2e9, RowBytes: 900e9}, nil
}

func (s largeStore) SplitRanges(ctx context.Context, targetBytes int) ([]change.KeyRange, error) {
	if err := wait.SleepOrFail(ctx, 3*time.Minute); err != nil {
		return nil, err
	}
	return s.Store.SplitRanges(ctx, targetBytes)
}

func TestCopyAndVerifyWaitForTheSplitPointsOfALargeTable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, rowCount)
		cluster.Topology.Total = largeStore{cluster.Topology.Total}
		cluster.StartReaders()
		coordinator, _ := startCoordinator(cluster, newOptions(cluster))
		waitUntilComplete(cluster, coordinator)
		report, err := verify.Run(cluster.Context, verify.Options{Topology: cluster.Topology})
		if err != nil || report.RowCount != rowCount || !report.HasPassed() {
			t.Fatalf("verify returned %+v and error %v, expected %d equal rows", report, err, rowCount)
		}
	})
}
