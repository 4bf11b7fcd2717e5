package postgres_test

import (
	"path/filepath"
	"testing"
)

func TestMigrationRecordsSurviveADump(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+`; CREATE TABLE fees AS SELECT 1 AS amount;
		ALTER TABLE shipments ADD old int; ALTER TABLE shipments DROP old`)
	s.runMigration(cluster, "ALTER TABLE shipments ADD priority int DEFAULT 3, ADD weight int DEFAULT 4")
	const toCents = "ALTER TABLE shipments ALTER weight SET DEFAULT 100; UPDATE fees SET amount = amount * 100"
	s.runMigration(cluster, toCents)
	s.stopStreams()
	dump := filepath.Join(t.TempDir(), "dump")
	s.runCommand("pg_dump", "--dbname", s.sourceURL, "--format", "custom", "--file", dump)
	s.runCommand("pg_restore", "--dbname", s.sourceURL, "--clean", "--if-exists", dump)
	s.exec(s.source, "SELECT "+s.getMetadata()+".resume_stream()")
	s.start().assertConverged()

	s.runMigration(cluster, toCents)
	s.assertQuery(s.source, "TABLE fees", "100")
	s.runMigration(cluster, "ALTER TABLE shipments ADD discount int")
	s.assertQuery(s.source, "SELECT string_agg(attname || ' ' || value, ', ' ORDER BY attnum) FROM "+s.getMetadata()+
		".missing_value JOIN pg_attribute USING (attnum) WHERE attrelid = 'shipments'::regclass", "priority 3, weight 4")
	s.assertQuery(s.shards[0], "SELECT count(discount) FROM shipments", "0")
}

func TestEnumShardKeyIsComparedByItsLabelsAfterADump(t *testing.T) {
	s := newSplit(t, "shipments", "region", `CREATE TYPE region AS ENUM ('north', 'south');
		CREATE TABLE shipments (id int PRIMARY KEY, region region NOT NULL)`)
	s.waitUntil(func() error { return s.total.Prepare(s.ctx, nil) })
	// In a dump that is restored on a young server, a label can get the OID of another.
	restoreDump := func(first, second string) {
		s.exec(s.source, `UPDATE `+s.getMetadata()+`.accepted_definition SET enum_labels = ARRAY(
			SELECT oid || ' ' || CASE enumlabel WHEN 'north' THEN $1 ELSE $2 END FROM pg_enum)`, first, second)
		s.exec(s.source, "UPDATE "+s.getMetadata()+".accepted_catalog SET id = 'of the dump'")
	}
	resume := "SELECT " + s.getMetadata() + ".resume_stream()"
	restoreDump("south", "north")
	s.exec(s.source, resume)
	restoreDump("south", "renamed before the dump")
	s.assertSQLState(s.source, resume, "P0001")
}

func TestMigrationsRunAgainAfterAnEarlierDumpIsRestoredInPlace(t *testing.T) {
	s := newShipmentsSplit(t)
	s.waitUntil(func() error { return s.total.Prepare(s.ctx, nil) })
	s.total.Close()
	// pg_restore --clean drops only the objects of the dump, and brings back its list of scripts.
	s.exec(s.source, "DELETE FROM "+s.getMetadata()+".applied_script WHERE name >= 'migrations/090'")
	_, err := s.replaceStores().total.PollState(s.ctx)
	requireNoError(t, err)
}
