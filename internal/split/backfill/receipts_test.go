package backfill_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
)

func TestRowsAreNotCompleteBeforeTheReceipts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, 10)
		cluster.StartReaders()
		var isHealed atomic.Bool
		options := newOptions(cluster)
		execute := options.Execute
		options.Execute = func(ctx context.Context, task backfill.Task) (backfill.Result, error) {
			if task.Kind == backfill.TaskReceipts && !isHealed.Load() {
				return backfill.Result{}, failure.New(failure.Unavailable, "injected")
			}
			return execute(ctx, task)
		}
		coordinator, _ := startCoordinator(cluster, options)
		time.Sleep(time.Minute)
		state, err := cluster.Topology.Shards[0].GetState(cluster.Context)
		cluster.Require(err)
		if shard := state.Shards[0]; !shard.NeedsReceipts || shard.Copied.Covers(change.KeyRange{}) {
			t.Fatalf("the shard has %+v, expected a copy that waits for the receipts", shard)
		}
		isHealed.Store(true)
		waitUntilComplete(cluster, coordinator)
		cluster.AssertConverged()
	})
}
