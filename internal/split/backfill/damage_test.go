package backfill_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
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
