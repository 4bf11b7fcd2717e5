package postgres_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestSinkSavesAHeldRowThatTheWriteSideHasLost(t *testing.T) {
	s := newTwoServerSplit(t)
	s.handOff(true)
	s.stopStreams()
	s.addToEveryTable("CREATE UNIQUE INDEX one_note ON shipments (note) WHERE note = 'held'")
	s.exec(s.shards[1], "INSERT INTO shipments VALUES (1001, $1, 'held')", findShardKey(1, 0))
	s.startStreams()
	s.waitForNote(s.source, 1001, "held")
	s.stopStreams()
	s.createBackup(s.shardServer)
	s.startStreams()
	s.exec(s.shards[0], "INSERT INTO shipments VALUES (1002, $1, 'held')", findShardKey(0, 0))
	s.waitForQuery(s.source, "SELECT count(*) FROM "+s.getMetadata()+".held_row", "1")
	s.stopStreams()

	s.startOldCopy(s.shardServer)
	s.startStreams()
	s.waitForQuery(s.source, "SELECT count(*) FROM "+s.getMetadata()+".held_row", "0")
	s.assertQuery(s.source, fmt.Sprintf(listLostWrites, s.getMetadata()), "1002 held")
}

func TestCombinedCopySavesTheWritesOfAnEpochThatBothTablesHaveLost(t *testing.T) {
	s, account := newTwoServerSplit(t), findShardKey(0, 0)
	s.stopStreams()
	s.createBackup(s.sourceServer)
	s.createBackup(s.shardServer)
	s.startStreams()
	s.exec(s.source, "INSERT INTO shipments VALUES (1001, $1, 'before cutover')", account)
	s.handOff(true)
	s.exec(s.shards[0], "INSERT INTO shipments VALUES (1002, $1, 'after cutover')", account)
	s.assertConverged()
	s.stopStreams()

	s.startOldCopy(s.sourceServer)
	s.startOldCopy(s.shardServer)
	s.startStreams()
	s.assertConverged()
	s.assertQuery(s.combinedCopy, fmt.Sprintf(listLostWrites, s.getMetadata()), "1001 before cutover, 1002 after cutover")
}

func TestSinkReportsLostWritesUntilItsRepairHasSavedThem(t *testing.T) {
	s := newTwoServerSplit(t)
	checkUnsavedWrites := func(expected bool) error {
		actual, err := s.topology.Targets[1].Sink.(change.SavingSink).HasUnsavedWrites(s.ctx)
		if actual != expected {
			err = errors.Join(err, fmt.Errorf("HasUnsavedWrites returned %t, expected %t", actual, expected))
		}
		return err
	}
	s.stopStreams()
	s.createBackup(s.sourceServer)
	s.startStreams()
	s.exec(s.source, "INSERT INTO shipments VALUES (1001, $1, 'lost')", findShardKey(0, 0))
	s.assertConverged()
	requireNoError(t, checkUnsavedWrites(false))
	s.stopStreams()

	s.startOldCopy(s.sourceServer)
	s.waitUntil(func() error { return checkUnsavedWrites(true) })
	s.isCopyDisabled = true
	s.startStreams()
	s.waitForQuery(s.shards[0], "SELECT count(*) > 0 FROM "+s.getMetadata()+".log_gap", "true")
	s.stopStreams()
	s.waitUntil(func() error { return checkUnsavedWrites(true) })
	s.isCopyDisabled = false
	s.startStreams()
	s.assertConverged()
	requireNoError(t, checkUnsavedWrites(false))
}

func TestRestoredSinkDoesNotRoundWidenedValues(t *testing.T) {
	t.Parallel()
	const widening, readValue = "ALTER TABLE shipments ALTER sent_at TYPE time(6)", "SELECT max(sent_at) FROM shipments"
	s := &twoServerSplit{sourceServer: newPrivateServer(t)}
	s.split = newSource(t, s.sourceServer, shipmentsSetup+"; ALTER TABLE shipments ADD sent_at time(0)")
	shardsURL := requireServer(t, getSharedServer).createDatabase(t)
	cluster, id := s.openCluster(shardsURL, shardCount), findShardKey(0, 1)
	s.start().handOff(true)
	s.stopStreams()
	s.createBackup(s.sourceServer)
	s.startStreams()
	s.runMigration(cluster, widening)
	s.exec(s.connect(shardsURL), "UPDATE shard_0.shipments SET sent_at = '12:00:00.75' WHERE shipment_id = $1", id)
	s.waitForQuery(s.source, readValue, "12:00:00.75")

	s.startOldCopy(s.sourceServer)
	s.waitForMessage(0, "is time(0) without time zone in total")
	s.assertQuery(s.source, readValue, "")
	s.exec(s.source, widening)
	s.runMigration(cluster, "")
	s.waitForQuery(s.source, readValue, "12:00:00.75")
}
