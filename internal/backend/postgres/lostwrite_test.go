package postgres_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

const listLostWrites = `SELECT string_agg(concat_ws(' ', key->>'shipment_id', coalesce((content::shipments).note, operation)), ', '
	ORDER BY key->>'shipment_id') FROM %s.lost_write`

func TestSinksSaveTheWritesThatTheWriteSideHasLost(t *testing.T) {
	t.Parallel()
	for name, isCutOver := range map[string]bool{"failover of the source": false, "restore of a shard": true} {
		t.Run(name, func(t *testing.T) {
			s, account := newTwoServerSplit(t), findShardKey(0, 0)
			server, owner, sink, sinkStore := s.sourceServer, s.source, s.shards[0], s.stores[1]
			createCopy, startCopy := s.createStandby, s.failOver
			if isCutOver {
				server, owner, sink, sinkStore = s.shardServer, s.shards[0], s.source, s.total
				createCopy, startCopy = s.createBackup, s.startOldCopy
				s.handOff(true)
			}
			s.exec(owner, "INSERT INTO shipments SELECT id, $1, 'old' FROM generate_series(1001, 1004) id", account)
			s.assertConverged()
			s.stopStreams()
			// This commit is kept, but gets its position only in the history that is lost.
			s.exec(owner, buildRowUpdate(1004, "kept"))
			createCopy(server)
			s.startStreams()
			s.exec(owner, fmt.Sprintf("%s; DELETE FROM shipments WHERE shipment_id = 1002; %s; INSERT INTO shipments VALUES (1005, %d, 'inserted')",
				buildRowUpdate(1001, "updated"), buildRowUpdate(1003, "overwritten"), account))
			s.assertConverged()
			s.stopStreams()

			// The stream replaces one of the rows before the repair does.
			startCopy(server)
			s.isCopyDisabled = true
			s.startStreams()
			for _, target := range []database{sink, s.combinedCopy} {
				s.waitUntil(func() error {
					s.waitForSQLState(owner, buildRowUpdate(1003, "new"), "")
					if s.queryText(target, "SELECT note FROM shipments WHERE shipment_id = 1003") != "new" {
						return errors.New("the stream has not delivered row 1003")
					}
					return nil
				})
			}
			s.stopStreams()
			s.isCopyDisabled = false
			s.startStreams()
			s.assertConverged()
			for _, target := range []database{sink, s.combinedCopy} {
				s.assertQuery(target, fmt.Sprintf(listLostWrites, s.getMetadata()), "1001 updated, 1002 delete, 1003 overwritten, 1005 inserted")
			}
			s.waitUntil(func() error {
				if statistics, err := sinkStore.GetStatistics(s.ctx); !strings.Contains(statistics.Problem, ".lost_write") {
					return errors.Join(fmt.Errorf("the problem is %q, expected it to name lost_write", statistics.Problem), err)
				}
				return nil
			})
		})
	}
}

func TestSinkListsALostDeleteWhoseTombstoneIsCollected(t *testing.T) {
	s := newTwoServerSplit(t)
	s.stopStreams()
	s.createStandby(s.sourceServer)
	s.startStreams()
	s.exec(s.source, "DELETE FROM shipments WHERE shipment_id = $1", findShardKey(0, 1))
	s.assertConverged()
	s.waitUntil(func() error {
		if s.queryText(s.shards[0], "SELECT count(deleted_at) FROM "+s.getMetadata()+".row_version") != "0" {
			return errors.Join(errors.New("the tombstone is not collected"), s.stores[1].CollectGarbage(s.ctx, 0))
		}
		return nil
	})
	s.failOver(s.sourceServer)
	s.assertConverged()
	s.assertQuery(s.shards[0], fmt.Sprintf(listLostWrites, s.getMetadata()), fmt.Sprint(findShardKey(0, 1), " possible delete"))
}

func TestSinkSavesWhatASourceFromBeforeStartLacks(t *testing.T) {
	t.Parallel()
	s := &twoServerSplit{sourceServer: newPrivateServer(t), shardServer: newPrivateServer(t)}
	s.split = newSource(t, s.sourceServer, shipmentsSetup+"; ALTER TABLE shipments ADD details jsonb DEFAULT 'null'").
		openStores(s.shardServer, "shipments", "account_id")
	s.createStandby(s.sourceServer)
	s.exec(s.source, "INSERT INTO shipments VALUES (1001, $1, 'copied')", findShardKey(0, 0))
	s.start().exec(s.source, "INSERT INTO shipments VALUES (1002, $1, 'streamed')", findShardKey(0, 0))
	s.split.assertConverged()
	s.stopStreams()
	s.failOver(s.sourceServer)
	s.replaceStores().startStreams()
	s.split.assertConverged()
	s.assertQuery(s.shards[0], fmt.Sprintf(listLostWrites, s.getMetadata()), "1001 copied, 1002 streamed")
	s.assertQuery(s.shards[0], "SELECT count((content::shipments).details) FROM "+s.getMetadata()+".lost_write", "2")
}

func TestRepairWithoutLostCommitsSavesNoWrite(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.exec(s.source, "UPDATE shipments SET note = 'streamed'")
	s.assertConverged()
	s.stopStreams()
	s.exec(s.source, "UPDATE shipments SET note = 'repaired'")
	s.waitUntil(func() error {
		_, err := s.source.Exec(s.ctx, "SELECT "+s.getMetadata()+".restart_log(0)")
		return err
	})
	s.startStreams()
	s.assertConverged()
	s.assertQuery(s.shards[0], fmt.Sprintf(listLostWrites, s.getMetadata()), "")
}

// Expected to fail: see journal/bugs/recorded-1.18-postgresql.md. The test passes while the repair removes the row.
func TestKnownBugLostCommitLeavesTheTables(t *testing.T) {
	s := newTwoServerSplit(t)
	s.stopStreams()
	s.createStandby(s.sourceServer)
	s.startStreams()
	s.exec(s.source, "INSERT INTO shipments VALUES (1001, 1)")
	s.assertConverged()
	s.failOver(s.sourceServer)
	s.assertConverged()
	if s.queryText(s.source, "SELECT count(*) FROM shipments WHERE shipment_id = 1001") != "0" {
		t.Fatal("the tables have kept the row: make this a regular test, and remove the known issue")
	}
}
