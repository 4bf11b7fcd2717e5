package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
)

func (s *split) runMigration(cluster *postgres.Cluster, script string) {
	s.Helper()
	s.alterTables(cluster, script)
	requireNoError(s.T, s.buildIndexes(cluster, script))
}

func (s *split) assertMigrationIsRefused(cluster *postgres.Cluster, script, expected string) {
	s.Helper()
	s.assertErrorContains(s.runStep(func() error {
		_, err := cluster.NewMigrator().AlterSource(s.ctx, s.schema.GetLatest(), script, acceptStep)
		return err
	}), expected)
}

func TestWriteSidesDoNotFollowASourceThatHasLostAMigration(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	s.handOff(true)
	const addCheck = "ALTER TABLE shipments ADD CONSTRAINT has_note CHECK (note <> '')"
	const dropCheck = "ALTER TABLE shipments DROP CONSTRAINT has_note"
	s.runMigration(cluster, addCheck)
	s.exec(s.source, dropCheck+"; DELETE FROM "+s.getMetadata()+".migration_count")
	s.assertMigrationIsRefused(cluster, "ALTER TABLE shipments ADD price int", "has_note")
	s.exec(s.source, addCheck)
	s.runMigration(cluster, "")
	s.runMigration(cluster, dropCheck)
	s.exec(s.shards[0], "UPDATE shipments SET note = ''")
}

func TestWriteSidesKeepAColumnThatASourceWithoutMetadataLacks(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	s.handOff(true)
	s.stopStreams()
	s.waitUntil(func() error {
		_, err := s.source.Exec(s.ctx, "ALTER TABLE shipments DROP note; DROP SCHEMA "+s.getMetadata()+" CASCADE")
		return err
	})
	s.assertMigrationIsRefused(cluster, "", "the source has lost migrations")
}

func TestMigrationFailsIfAWriteSideCannotFollowIt(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	s.handOff(true)
	const createTable = "CREATE TABLE public.audit (id bigint);"
	const script = createTable + `CREATE FUNCTION public.audit_row() RETURNS trigger LANGUAGE plpgsql
		AS 'BEGIN INSERT INTO public.audit VALUES (NEW.shipment_id); RETURN NEW; END';
		CREATE TRIGGER audit_row AFTER INSERT ON shipments FOR EACH ROW EXECUTE FUNCTION audit_row()`
	s.assertMigrationIsRefused(cluster, script, "lacks relation public.audit")
	s.exec(s.shards[0], createTable) // The shards are schemas of one database.
	s.runMigration(cluster, script)

	s.exec(s.shards[0], "CREATE FUNCTION public.is_visible() RETURNS int RETURN 1")
	const addPolicy = `CREATE FUNCTION public.is_visible() RETURNS boolean RETURN true;
		CREATE POLICY visible ON shipments AS RESTRICTIVE USING (is_visible())`
	s.alterTables(cluster, addPolicy)
	s.assertErrorContains(s.buildIndexes(cluster, addPolicy), `cannot create policy "visible"`)
}

func TestMigrationBuildsTheIndexesOfItsOwnFile(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+"; CREATE INDEX by_note ON shipments (note)")
	const statements = "UPDATE shipments SET note = note || '+' WHERE shipment_id = 1; DROP INDEX by_note; "
	const createUnique = "CREATE UNIQUE INDEX by_note ON shipments (account_id, shipment_id, note)"
	s.runMigration(cluster, statements+"CREATE INDEX by_note ON shipments (account_id, note)")
	s.assertErrorContains(s.buildIndexes(cluster, createUnique), "already exists")

	// The statements run again for another file, but not for the correction of a failed one.
	const failingScript = statements + "CREATE UNIQUE INDEX by_note ON shipments (account_id)"
	s.alterTables(cluster, failingScript)
	s.assertErrorContains(s.buildIndexes(cluster, failingScript), "could not create unique index")
	s.runMigration(cluster, statements+createUnique)
	s.assertQuery(s.source, "SELECT note FROM shipments WHERE shipment_id = 1", "loaded++")
	s.assertQuery(s.shards[0], "SELECT indisunique FROM pg_index WHERE indexrelid = 'by_note'::regclass", "true")
}

func TestMigrationCannotDropAUniqueIndexBeforeItsReplacementIsBuilt(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+"; CREATE UNIQUE INDEX by_note ON shipments (account_id, shipment_id, note)")
	s.assertMigrationIsRefused(cluster,
		"CREATE UNIQUE INDEX ON shipments (account_id, shipment_id, lower(note)); DROP INDEX by_note", "drops a unique index")
}

func TestMigrationCannotBypassTheFenceOrChangeACompositeType(t *testing.T) {
	t.Parallel()
	for script, expected := range map[string]string{
		`ALTER TABLE shipments DISABLE TRIGGER USER; UPDATE shipments SET note = 'backfilled';
			ALTER TABLE shipments ENABLE TRIGGER USER`: "fence triggers",
		"ALTER TYPE extent ADD ATTRIBUTE z int": "composite type",
	} {
		t.Run(expected, func(t *testing.T) {
			s, cluster := newMigratableSplit(t, shipmentsSetup+"; CREATE TYPE extent AS (x int, y int); ALTER TABLE shipments ADD size extent")
			s.handOff(true)
			s.assertMigrationIsRefused(cluster, script, expected)
			s.runMigration(cluster, "ALTER TABLE shipments ADD packed_size extent")
		})
	}
}

func TestShardsLoseOnlyTheGrantsThatTheSourceHasRevoked(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+"; GRANT SELECT, UPDATE, DELETE ON shipments TO PUBLIC")
	s.exec(s.shards[0], "GRANT TRUNCATE ON shipments TO PUBLIC")
	s.exec(s.source, "REVOKE DELETE ON shipments FROM PUBLIC")
	s.waitForCutoverRefusal("REVOKE DELETE ON TABLE shipments FROM PUBLIC")
	s.runMigration(cluster, "")
	s.handOff(true)
	s.exec(s.source, "REVOKE SELECT ON shipments FROM PUBLIC")
	s.runMigration(cluster, "REVOKE UPDATE ON shipments FROM PUBLIC; GRANT UPDATE (note) ON shipments TO PUBLIC")
	s.assertQuery(s.shards[0], `SELECT array_agg(type) FROM unnest('{SELECT,UPDATE,DELETE,TRUNCATE}'::text[]) type
		WHERE has_table_privilege('public', 'shipments', type)`, "{TRUNCATE}")
	s.assertQuery(s.shards[0], "SELECT has_column_privilege('public', 'shipments', 'note', 'UPDATE')", "true")
}

func TestMigrationRevokesAGrantThatTheSourceAlreadyLacks(t *testing.T) {
	const revoke = "REVOKE DELETE ON shipments FROM PUBLIC"
	const listPrivileges = `SELECT array_agg(type) FROM unnest('{SELECT,INSERT,DELETE,TRUNCATE,TRIGGER}'::text[]) type
		WHERE has_table_privilege('public', 'shipments', type)`
	s, cluster := newMigratableSplit(t, shipmentsSetup+`; ALTER TABLE shipments ADD "sent FROM ""x" int;
		GRANT SELECT, INSERT, DELETE ON shipments TO PUBLIC`)
	s.handOff(true)
	s.exec(s.source, revoke+"; REVOKE INSERT ON shipments FROM PUBLIC")
	s.exec(s.shards[0], `GRANT TRUNCATE, TRIGGER ON shipments TO PUBLIC;
		GRANT UPDATE ("sent FROM ""x") ON shipments TO pg_monitor WITH GRANT OPTION`)
	s.runMigration(cluster, revoke+"; DO 'BEGIN REVOKE TRUNCATE, UPDATE ON shipments FROM PUBLIC, pg_monitor; END'")
	s.assertQuery(s.shards[0], listPrivileges, "{SELECT,TRIGGER}")
	s.assertQuery(s.shards[0], "SELECT has_any_column_privilege('pg_monitor', 'shipments', 'UPDATE')", "false")
	s.assertQuery(s.source, listPrivileges, "{SELECT}")
}

func TestMigrationAfterACutoverAddsNoConstraintThatSpansShards(t *testing.T) {
	const refusal = "cannot hold across shards"
	const addForeignKey = "ALTER TABLE shipments ADD FOREIGN KEY (code) REFERENCES codes"
	const createIndex = "CREATE UNIQUE INDEX by_code ON shipments (code) WHERE shipments.code > 0"
	s, cluster := newMigratableSplit(t, shipmentsSetup+"; ALTER TABLE shipments ADD code int; CREATE TABLE codes (id int PRIMARY KEY)")
	s.runMigration(cluster, `CREATE TYPE state AS ENUM ('new'); ALTER TABLE shipments ADD state state;
		CREATE UNIQUE INDEX by_note ON shipments (code, note)`)
	s.handOff(true)
	for _, script := range []string{
		addForeignKey, createIndex,
		"CREATE TABLE parcels (shipment_id bigint REFERENCES shipments)",
		"ALTER TABLE shipments ADD UNIQUE (code)",
		"ALTER TYPE state ADD VALUE 'sent'; CREATE UNIQUE INDEX ON shipments (code) WHERE state = 'sent'",
		"ALTER TABLE shipments ADD EXCLUDE (code WITH =)",
		"ALTER TABLE shipments ADD label text; CREATE UNIQUE INDEX ON shipments (label) INCLUDE (shipment_id)",
	} {
		s.assertMigrationIsRefused(cluster, script, refusal)
	}
	s.runMigration(cluster, "ALTER TABLE shipments ADD label text; CREATE UNIQUE INDEX ON shipments (label, shipment_id); CREATE UNIQUE INDEX ON codes (id)")
	s.runMigration(cluster, `ALTER INDEX by_note RENAME TO by_code_and_note; ALTER TYPE state ADD VALUE 'sent';
		CREATE UNIQUE INDEX ON shipments (shipment_id) WHERE public.shipments.state = 'sent'`)

	s.exec(s.source, createIndex)
	s.alterTables(cluster, "")
	s.assertErrorContains(s.buildIndexes(cluster, ""), refusal)
	s.handOff(true)
	s.runMigration(cluster, createIndex)
}

func TestMigrationDropsNoColumnThatAViewOfAShardUses(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	s.exec(s.shards[1], "CREATE VIEW notes AS SELECT note FROM shipments")
	s.assertMigrationIsRefused(cluster, "ALTER TABLE shipments DROP note", `uses column "note"`)
	s.runMigration(cluster, "ALTER TABLE shipments DROP account_id")
}
