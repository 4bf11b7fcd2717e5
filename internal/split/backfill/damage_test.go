package backfill_test

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// damages change one row in one replica. deleted is a row that the table no longer has.
var damages = map[string]func(link *jobtest.Link, replica int, live, deleted change.Row){
	"missing row": func(link *jobtest.Link, replica int, live, _ change.Row) { link.RemoveRow(replica, live.Key) },
	"altered row": func(link *jobtest.Link, replica int, live, _ change.Row) {
		live.Value = jobtest.FormatValue(-7)
		link.PlantRow(replica, live)
	},
	"resurrected row": func(link *jobtest.Link, replica int, _, deleted change.Row) { link.PlantRow(replica, deleted) },
}

// The in-memory store serves every scan and patch from replica 0. If that is damaged, a rebuild has to wait for it.
func TestRebuildDoesNotSpreadTheDamageOfOneReplica(t *testing.T) {
	for name, damage := range damages {
		for replica := range jobtest.ReplicaCount {
			for _, target := range []string{"total", "shard/1"} {
				t.Run(fmt.Sprintf("%s in replica %d to %s", name, replica, target), func(t *testing.T) {
					bubble.Test(t, func(t *testing.T) { rebuildFromDamagedOwner(t, target, replica, damage) })
				})
			}
		}
	}
}

func rebuildFromDamagedOwner(
	t *testing.T, targetName string, replica int, damage func(*jobtest.Link, int, change.Row, change.Row),
) {
	cluster := jobtest.NewCluster(t, rowCount)
	cluster.StartReaders()
	coordinator, _ := startCoordinator(cluster, newOptions(cluster))
	waitUntilComplete(cluster, coordinator)
	owner, target := cluster.Links["total"], cluster.Links[targetName]
	if targetName == "total" {
		owner = cluster.Links["shard/1"]
		cluster.HandOff(1)
	}
	rows := cluster.Links["shard/1"].ListRows(0)
	live, deleted := rows[0], rows[1]
	var deletedNumber int
	_, err := fmt.Sscanf(string(deleted.Key), "%d", &deletedNumber)
	cluster.Require(err)
	cluster.Delete(deletedNumber)
	time.Sleep(time.Second)
	expected := target.ListRows(0)

	damage(owner, replica, live, deleted)
	cluster.Require(target.Reset(cluster.Context, &change.Reset{Discard: targetName != "total"}))
	coordinator.Refresh(cluster.Context)
	time.Sleep(time.Minute)
	for _, row := range target.ListRows(0) {
		if !slices.ContainsFunc(expected, func(other change.Row) bool {
			return other.Version == row.Version && reflect.DeepEqual(row, other)
		}) {
			t.Fatalf("the rebuild stored the damaged row %s", row.Key)
		}
	}
	isComplete := cluster.IsComplete()
	if count := len(target.ListRows(0)); count != len(expected) && (isComplete || targetName == "total") {
		t.Fatalf("%s has %d rows after the rebuild, expected %d", targetName, count, len(expected))
	}
	if replica != 0 && !isComplete {
		t.Fatalf("the rebuild from an intact replica is not complete: %+v", coordinator.GetProgress())
	}

	owner.PlantRow(replica, live)
	owner.RemoveRow(replica, deleted.Key)
	waitUntilComplete(cluster, coordinator)
	cluster.AssertConverged()
}

// A copied range gets deltas, so a corrupt column that is in the sink when its range completes stays there.
func TestRebuildDoesNotCompleteWithACorruptRowThatChangesBetweenReads(t *testing.T) {
	for kind, isDiscarded := range map[backfill.TaskKind]bool{backfill.TaskCopy: true, backfill.TaskReconcile: false} {
		t.Run(string(kind), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { rebuildWithChangingRow(t, kind, isDiscarded) })
		})
	}
}

func rebuildWithChangingRow(t *testing.T, kind backfill.TaskKind, isDiscarded bool) {
	cluster := jobtest.NewCluster(t, rangeRowCount)
	cluster.StartReaders()
	coordinator, stop := startCoordinator(cluster, newOptions(cluster))
	waitUntilComplete(cluster, coordinator)
	stop()
	owner, target := cluster.Links["total"], cluster.Links["shard/1"]
	corrupt := target.ListRows(0)[0]
	corrupt.Value = jobtest.FormatValue(-7)
	keyNumber, err := strconv.Atoi(string(corrupt.Key))
	cluster.Require(err)
	for replica := range jobtest.ReplicaCount {
		target.PlantRow(replica, corrupt)
	}
	cluster.Require(target.Reset(cluster.Context, &change.Reset{Discard: isDiscarded}))

	// The replica that is read first has the corrupt row, which is written before the second one is read.
	var readCount atomic.Int32
	owner.SetHook(func(_ context.Context, method string) error {
		var replica int
		if _, err := fmt.Sscanf(method, "replica-%d", &replica); err != nil && method != "Scan" {
			return nil
		}
		if count := readCount.Add(1); count == 1 {
			owner.PlantRow(replica, corrupt)
		} else if count == 2 {
			cluster.Put(keyNumber, 1)
		}
		return nil
	})
	target.SetHook(func(ctx context.Context, method string) error {
		if method == "Apply" {
			return wait.SleepOrFail(ctx, 500*time.Millisecond)
		}
		return nil
	})
	result, err := backfill.RunTask(cluster.Context, cluster.Topology, backfill.Task{
		Kind: kind, IsRefill: true, Targets: map[string][]int{"shard/1": {1}},
		Owners: slices.Repeat([]change.LogID{change.TotalLog}, jobtest.ShardCount),
	})
	if cluster.Require(err); !cluster.IsComplete() {
		t.Fatalf("the task did not complete the range: %v", result.Failures)
	}
	if stored := target.ListRows(0)[0]; slices.Equal(stored.Value, corrupt.Value) {
		t.Fatalf("the range is complete, and row %s is corrupt", stored.Key)
	}
}
