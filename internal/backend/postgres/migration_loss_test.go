package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/pgroute"
)

const (
	compositeKeySetup = `CREATE TABLE shipments (shipment_id bigint, account_id bigint, note text,
		PRIMARY KEY (shipment_id, account_id)); INSERT INTO shipments SELECT generate_series(1, 20), 1, 'loaded'`
	createUniqueNoteIndex = "CREATE UNIQUE INDEX by_note ON shipments (shipment_id, note)"
	deleteMigrationCount  = "DELETE FROM META.migration_count"
)

// getShardMetadata returns the metadata schema of shard 0, which may share its database with other shards.
func (s *split) getShardMetadata() string {
	return s.queryText(s.shards[0], `SELECT DISTINCT pronamespace::regnamespace::text FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
		WHERE tgrelid = 'shipments'::regclass`)
}

// restoreShardWithoutIndex leaves shard 0 as a restore from before index by_note does, and waits for its confirmation.
// metadataChange restores the shard's metadata, whose schema it calls META.
func (s *split) restoreShardWithoutIndex(metadataChange string) {
	s.Helper()
	s.stopStreams()
	s.exec(s.shards[0], strings.ReplaceAll(metadataChange+"; DROP INDEX IF EXISTS by_note; UPDATE META.ownership SET confirmed_incarnation = ''",
		"META", s.getShardMetadata()))
	s.waitUntil(func() error {
		_, err := s.stores[1].PollState(s.ctx)
		return err
	})
	s.startStreams()
}

func TestShardThatLostAUniqueIndexRefusesWritesUntilItIsBuilt(t *testing.T) {
	s, cluster := newMigratableSplit(t, compositeKeySetup)
	s.handOff(true)
	s.runMigration(cluster, createUniqueNoteIndex)
	s.restoreShardWithoutIndex(deleteMigrationCount)
	shardKey := findShardKey(0, 1)
	insertDuplicate := fmt.Sprintf("INSERT INTO shipments VALUES (%d, 2, 'loaded')", shardKey)
	s.assertSQLState(s.shards[0], insertDuplicate, pgroute.CodeFenced)

	// The first step of the repeated migration builds no index.
	s.alterTables(cluster, "")
	key, value := s.encodeRow(map[string]any{"shipment_id": shardKey, "account_id": 2, "note": "loaded"})
	_, err := s.stores[1].Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
	s.assertErrorContains(err, "has lost a migration")
	if !cluster.NewMigrator().HasOutdatedShard(s.ctx) {
		t.Fatal("HasOutdatedShard returned false, expected true while the shard refuses writes")
	}
	requireNoError(t, s.buildIndexes(cluster, ""))
	s.assertSQLState(s.shards[0], insertDuplicate, "23505")
	s.exec(s.shards[0], buildRowUpdate(shardKey, "reopened"))
}

func TestShardThatLostANonUniqueIndexTakesWrites(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	s.handOff(true)
	s.runMigration(cluster, "CREATE INDEX by_note ON shipments (note)")
	s.restoreShardWithoutIndex(deleteMigrationCount)
	s.exec(s.shards[0], buildRowUpdate(findShardKey(0, 1), "reopened"))
}

func TestShardFromWithinAMigrationRefusesWritesUntilTheOperatorConfirmsIt(t *testing.T) {
	s, cluster := newMigratableSplit(t, compositeKeySetup)
	s.handOff(true)
	s.alterTables(cluster, createUniqueNoteIndex)
	s.exec(s.shards[0], "CREATE TABLE saved_flag AS TABLE "+s.getShardMetadata()+".flag")
	requireNoError(t, s.buildIndexes(cluster, createUniqueNoteIndex))
	s.restoreShardWithoutIndex("INSERT INTO META.flag TABLE saved_flag ON CONFLICT DO NOTHING")
	update := buildRowUpdate(findShardKey(0, 1), "reopened")
	s.assertSQLState(s.shards[0], update, pgroute.CodeFenced)
	s.exec(s.shards[0], "SELECT "+s.getShardMetadata()+".confirm_ownership()")
	s.exec(s.shards[0], update)
}

func TestShardThatRestartsDuringAMigrationTakesWrites(t *testing.T) {
	t.Parallel()
	for clause, isPaused := range map[string]bool{"ALTER note SET DEFAULT 'new'": false, "ADD CHECK (note <> '')": true} {
		t.Run(clause, func(t *testing.T) {
			s, cluster := newMigratableSplit(t, shipmentsSetup)
			s.handOff(true)
			requireNoError(t, s.runStep(func() error {
				_, err := cluster.NewMigrator().AlterSource(s.ctx, s.schema.GetLatest(), "ALTER TABLE shipments "+clause, acceptStep)
				return err
			}))
			update, setExpiry := buildRowUpdate(findShardKey(0, 1), "reopened"), "UPDATE "+s.getShardMetadata()+".write_pause SET expires_at = "
			s.exec(s.shards[0], setExpiry+"'infinity'")
			s.restoreShardWithoutIndex("")
			if isPaused {
				// The pause outlasts the restart, and is all that keeps the shard from taking writes.
				s.assertSQLState(s.shards[0], update, pgroute.CodeFenced)
				s.exec(s.shards[0], setExpiry+"now()")
			}
			s.exec(s.shards[0], update)
		})
	}
}

func TestShardThatIsRestoredDuringAMigrationRefusesWrites(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	s.handOff(true)
	s.exec(s.shards[0], buildRowUpdate(findShardKey(0, 1), "lost"))
	s.waitForQuery(s.source, "SELECT count(*) FROM shipments WHERE note = 'lost'", "1")
	s.alterTables(cluster, "ALTER TABLE shipments ADD CONSTRAINT has_note CHECK (note <> '')")
	s.restoreShardWithoutIndex(deleteMigrationCount + `; ALTER TABLE shipments DROP CONSTRAINT has_note;
		UPDATE META.log_head SET position = 2; UPDATE META.log_progress SET reserved_position = 0`)
	s.assertSQLState(s.shards[0], buildRowUpdate(findShardKey(0, 1), ""), pgroute.CodeFenced)
}

// Expected to fail: see journal/bugs/restored-shard-lacks-migrated-index.md. The test passes while the shard takes the duplicate.
func TestKnownBugFinishedShardThatLostAUniqueIndexTakesADuplicate(t *testing.T) {
	s, cluster := newMigratableSplit(t, compositeKeySetup)
	s.handOff(true)
	for _, store := range s.stores {
		s.waitUntil(func() error { return store.Reset(s.ctx, &change.Reset{Action: change.ActionFinish, Generation: 1}) })
	}
	s.runMigration(cluster, createUniqueNoteIndex)
	s.restoreShardWithoutIndex(deleteMigrationCount)
	s.exec(s.shards[0], "INSERT INTO shipments VALUES ($1, 2, 'loaded')", findShardKey(0, 1))
}
