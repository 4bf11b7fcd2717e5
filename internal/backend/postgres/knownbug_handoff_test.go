package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Expected to fail: see journal/bugs/rollback-needs-controller.md. The test passes while the rollback is refused.
func TestKnownBugRollbackNeedsTheController(t *testing.T) {
	s, record := newShipmentsSplit(t), &epochRecord{epochs: map[int]uint32{}}
	s.total.SetEpochRecord(record)
	s.start().handOff(true)
	record.isDown.Store(true)
	s.assertErrorContains(s.total.PrepareHandoff(s.ctx, change.Ownership{Epoch: change.InitialEpoch + 1}), "record the handoff in the controller")
}

// Expected to fail: see journal/bugs/long-read-delays-partition.md. The test passes while the partition waits for the reader.
func TestKnownBugLongReadDelaysAPartitionBesideADefaultPartition(t *testing.T) {
	s := newSplit(t, "events", "account_id", eventsSetup+"; CREATE TABLE other_months PARTITION OF events DEFAULT").start()
	report := s.begin(s.shards[0], "SELECT count(*) FROM events")
	s.exec(s.source, createMonth4)
	if postgres.MirrorPartitions(s.ctx, s.stores[1]) == nil {
		t.Fatal("the shard has got the partition: make this a regular test, and remove the known issue")
	}
	requireNoError(t, report.Commit(s.ctx))
	s.waitForEqualPartitions()
}

// Expected to fail: see journal/bugs/view-blocks-abort.md. The test passes while the view keeps the abort incomplete.
func TestKnownBugViewOnACombinedCopyDelaysAnAbort(t *testing.T) {
	s, cluster, reports := newCopyOfBuiltInStore(t)
	combinedCopy := cluster.Copies[0]
	s.exec(reports, "CREATE VIEW daily_report AS TABLE scans")
	requireNoError(t, combinedCopy.Reset(s.ctx, &change.Reset{Action: change.ActionStop, Generation: 1, Discard: true}))
	s.assertErrorContains(combinedCopy.Uninstall(s.ctx), "view daily_report depends on")
	s.exec(reports, "DROP VIEW daily_report")
	requireNoError(t, combinedCopy.Uninstall(s.ctx))
	s.assertQuery(reports, "SELECT to_regclass('scans') IS NULL", "true")
}
