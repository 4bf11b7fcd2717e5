package postgres_test

import "testing"

const stagingSetup = shipmentsSetup + "; CREATE SCHEMA staging; CREATE TABLE staging.shipments (LIKE shipments)"

func TestIndexOfAMigrationHasTheSettingsOfItsPosition(t *testing.T) {
	s, cluster := newMigratableSplit(t, stagingSetup)
	s.handOff(true)
	const script = `BEGIN; SET LOCAL search_path = staging; CREATE UNIQUE INDEX by_note ON shipments (note);
		SELECT pg_catalog.set_config('search_path', 'public', false); SET TIME ZONE 'Asia/Tokyo';
		ALTER TABLE shipments ADD at timestamptz; CREATE INDEX recent ON shipments (note) WHERE at > '2020-01-01 09:00';
		SET ROLE pg_monitor; COMMIT`
	for range 2 {
		s.runMigration(cluster, script)
	}
	s.assertQuery(s.source, "SELECT array_agg(schemaname) FROM pg_indexes WHERE indexname = 'by_note'", "{staging}")
	s.assertQuery(s.shards[0], `SELECT substring(pg_get_indexdef('recent'::regclass) FROM '''(.*)''')::timestamptz
		= '2020-01-01 00:00Z'`, "true")
}

func TestMigrationIsRefusedIfItsIndexWouldGetAnotherTable(t *testing.T) {
	s, cluster := newMigratableSplit(t, stagingSetup)
	const createIndex = "CREATE INDEX ON shipments (note);"
	s.assertMigrationIsRefused(cluster, "DO 'BEGIN SET search_path = staging; END';"+createIndex, "another table")
	s.assertMigrationIsRefused(cluster, "CREATE TEMPORARY TABLE shipments (note text);"+createIndex, "temporary")
	s.assertMigrationIsRefused(cluster, "SET search_path = staging;"+createIndex+
		"ALTER TABLE shipments RENAME TO old; CREATE TABLE shipments (note text)", "another table")
}

func TestIndexOfAMigrationNeedsAFreeName(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+"; CREATE INDEX taken ON shipments (note)")
	const createIndex = "CREATE INDEX taken ON shipments (lower(note))"
	s.assertErrorContains(s.buildIndexes(cluster, createIndex), "already exists")
	s.assertMigrationIsRefused(cluster, "ALTER TABLE shipments ADD price int;"+createIndex, "already exists")
	s.runMigration(cluster, "CREATE INDEX IF NOT EXISTS taken ON shipments (account_id)")
	s.runMigration(cluster, "DROP INDEX taken;"+createIndex)
	s.assertQuery(s.shards[0], "SELECT pg_get_indexdef('taken'::regclass, 1, true)", "lower(note)")
}

func TestMigrationCannotLiftItsTimeouts(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	s.runMigration(cluster, `SET statement_timeout = 0; SET lock_timeout = 0;
		SET idle_in_transaction_session_timeout = 0;
		CREATE TABLE seen AS SELECT concat_ws(' ', current_setting('statement_timeout'),
			current_setting('lock_timeout'),
			current_setting('idle_in_transaction_session_timeout'))`)
	s.assertQuery(s.source, "TABLE seen", "1500ms 200ms 1s")
}
