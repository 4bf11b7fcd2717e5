package postgres_test

import (
	"fmt"
	"testing"
)

func TestWriteSideLosesWhatTheSourceHasDropped(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+`; CREATE TYPE priority AS ENUM ('urgent', 'high', 'low');
		ALTER TABLE shipments ADD old_priority priority, ADD stamp text;
		CREATE FUNCTION get_fee(int) RETURNS int LANGUAGE sql AS 'SELECT 2';
		CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
			AS 'BEGIN NEW.stamp := concat(public.get_fee(1), current_user); RETURN NEW; END';
		CREATE TRIGGER stamp BEFORE UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION stamp();
		GRANT CREATE ON SCHEMA public TO pg_monitor`)
	s.handOff(true)
	s.exec(s.shards[0], "GRANT CREATE ON SCHEMA public TO pg_monitor")
	s.runMigration(cluster, `DROP FUNCTION get_fee; CREATE FUNCTION get_fee(numeric) RETURNS int LANGUAGE sql AS 'SELECT 3';
		ALTER FUNCTION stamp OWNER TO pg_monitor; ALTER TABLE shipments DROP old_priority; DROP TYPE priority`)
	s.exec(s.shards[0], buildRowUpdate(findShardKey(0, 1), "stamped"))
	s.assertQuery(s.shards[0], "SELECT max(stamp) FROM shipments", "3pg_monitor")
	s.runMigration(cluster, "CREATE TYPE priority AS ENUM ('low', 'high'); ALTER TABLE shipments ADD priority priority")
	s.assertQuery(s.shards[0], "SELECT enum_range(NULL::public.priority)", "{low,high}")
}

func TestWriteSideNeverLacksBothVersionsOfAnObject(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+`; ALTER TABLE shipments ADD dock int4range;
		ALTER TABLE shipments ADD CONSTRAINT no_overlap EXCLUDE USING gist (dock WITH &&);
		CREATE POLICY visible ON shipments AS RESTRICTIVE USING (false); CREATE INDEX by_note ON shipments (note)`)
	s.handOff(true)
	const rename = "ALTER TABLE shipments RENAME CONSTRAINT no_overlap TO one_per_dock"
	s.exec(s.source, rename)
	s.alterTables(cluster, "")
	s.assertSQLState(s.shards[0], "UPDATE shipments SET dock = '[1,2)'", "23P01")
	s.assertQuery(s.shards[0], "SELECT conname FROM pg_constraint WHERE contype = 'x' AND conrelid = 'shipments'::regclass", "one_per_dock")

	// An index is dropped only when that blocks no statement for long.
	reader, err := s.shards[0].Begin(s.ctx)
	requireNoError(t, err)
	_, err = reader.Exec(s.ctx, "LOCK shipments IN ACCESS SHARE MODE")
	requireNoError(t, err)
	s.exec(s.source, "DROP INDEX by_note")
	s.assertErrorContains(cluster.NewMigrator().BuildIndexes(s.ctx, "", acceptStep), "lock timeout")
	requireNoError(t, reader.Rollback(s.ctx))

	s.exec(s.shards[0], "CREATE FUNCTION public.is_visible() RETURNS int RETURN 1")
	s.exec(s.source, "CREATE FUNCTION public.is_visible() RETURNS boolean RETURN true; ALTER POLICY visible ON shipments USING (is_visible())")
	s.assertErrorContains(s.runStep(func() error { return cluster.NewMigrator().AlterCopies(s.ctx, s.schema.GetLatest(), acceptStep) }),
		`cannot create policy "visible"`)
	s.assertQuery(s.shards[0], "SELECT count(*) FROM pg_policy WHERE polrelid = 'shipments'::regclass", "1")
}

func TestMigrationKeepsTheOrderOfItsEffects(t *testing.T) {
	const stamp = "CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s RETURN NEW; END';"
	s, cluster := newMigratableSplit(t, shipmentsSetup+"; CREATE TABLE carriers (name text); INSERT INTO carriers VALUES ('rail');"+
		fmt.Sprintf(stamp, "")+"CREATE TRIGGER stamp BEFORE UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION stamp()")
	s.handOff(true)
	s.runMigration(cluster, "CREATE UNIQUE INDEX CONCURRENTLY ON carriers (name); INSERT INTO carriers VALUES ('rail'), ('road') ON CONFLICT DO NOTHING")
	s.assertQuery(s.source, "SELECT count(*) FROM carriers", "2")

	// The shards share the function, so none may take a write before it has the column.
	requireNoError(t, s.runStep(func() error {
		script := "ALTER TABLE shipments ADD revision int;" + fmt.Sprintf(stamp, "NEW.revision := 1;")
		_, err := cluster.NewMigrator().AlterSource(s.ctx, s.schema.GetLatest(), script, acceptStep)
		return err
	}))
	s.assertSQLState(s.shards[1], buildRowUpdate(findShardKey(1, 1), "early"), "TS002")
}

func TestRepeatedMigrationIsNotSkippedAfterAReversal(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	const createFunction = "CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"
	s.alterTables(cluster, createFunction)
	s.exec(s.source, "DROP FUNCTION get_fee")
	s.alterTables(cluster, createFunction)
	s.assertQuery(s.source, "SELECT get_fee()", "2")

	const addChecks = "ALTER TABLE shipments ADD CONSTRAINT first CHECK (note <> 'a'), ADD CONSTRAINT second CHECK (note <> 'b')"
	s.alterTables(cluster, addChecks)
	s.alterTables(cluster, addChecks)
	s.exec(s.source, "ALTER TABLE shipments DROP CONSTRAINT second")
	s.assertMigrationIsRefused(cluster, addChecks, "only some of its changes were reverted")
}
