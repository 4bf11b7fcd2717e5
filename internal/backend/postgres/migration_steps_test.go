package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const addGeneratedPrice = "; ALTER TABLE shipments ADD price bigint GENERATED ALWAYS AS (3 * shipment_id) STORED"

func acceptStep(context.Context) error { return nil }

// runStep repeats a step of a migration after a transient error, as the splitter does, and returns its last error.
func (s *split) runStep(step func() error) error {
	err := step()
	for failure.IsTransient(err) && s.ctx.Err() == nil {
		err = step()
	}
	return err
}

// alterTables runs the steps of a migration that precede its index builds.
func (s *split) alterTables(cluster *postgres.Cluster, script string) {
	s.Helper()
	requireNoError(s.T, s.runStep(func() error {
		migration, err := cluster.NewMigrator().AlterSource(s.ctx, s.schema.GetLatest(), script, acceptStep)
		next := s.schema.GetLatest()
		if err == nil && !migration.IsEmpty() {
			next, err = next.ApplyMigration(migration)
		}
		if err == nil {
			err = cluster.NewMigrator().AlterCopies(s.ctx, next, acceptStep)
		}
		if err != nil {
			return err
		}
		return s.schema.AdoptMigrations(next.EncodeMigrations())
	}))
}

func (s *split) buildIndexes(cluster *postgres.Cluster, script string) error {
	return s.runStep(func() error { return cluster.NewMigrator().BuildIndexes(s.ctx, script, acceptStep) })
}

func TestWriteSideGetsItsTriggersAndConstraintsWithItsColumns(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+`; ALTER TABLE shipments ADD legacy text, ALTER account_id SET DEFAULT 1,
			ADD CONSTRAINT known CHECK (note IN ('loaded'));
		CREATE FUNCTION copy_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.legacy := NEW.note; RETURN NEW; END';
		CREATE TRIGGER copy_note BEFORE UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION copy_note();
		CREATE TRIGGER keep_note BEFORE UPDATE OF legacy ON shipments FOR EACH ROW EXECUTE FUNCTION copy_note();
		CREATE POLICY recent ON shipments USING (legacy IS NULL)`)
	s.handOff(true)
	const script = `DROP TRIGGER keep_note ON shipments; DROP POLICY recent ON shipments;
		CREATE OR REPLACE FUNCTION copy_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		ALTER TABLE shipments DROP legacy, ALTER account_id DROP NOT NULL, ALTER account_id DROP DEFAULT, DROP CONSTRAINT known,
			ADD CONSTRAINT known CHECK (note IN ('loaded', 'sent')), ALTER note SET NOT NULL;
		CREATE UNIQUE INDEX ON shipments (shipment_id, (note::int))`
	s.alterTables(cluster, script)
	s.exec(s.shards[0], "UPDATE shipments SET note = 'sent', account_id = DEFAULT")
	s.assertQuery(s.shards[0], "SELECT count(account_id) FROM shipments", "0")
	s.assertSQLState(s.shards[0], "UPDATE shipments SET note = 'unknown'", "23514")

	if err := s.buildIndexes(cluster, script); !failure.Is(err, failure.Refused) {
		t.Fatalf("BuildIndexes returned %v, expected a refusal of the unique index", err)
	}
	s.assertSQLState(s.shards[0], "UPDATE shipments SET note = NULL", "23502")
	s.assertQuery(s.shards[0], "SELECT bool_and(convalidated) FROM pg_constraint WHERE conname = 'known'", "true")
	s.assertConverged()
}

func TestNotNullColumnIsAddedBeforeTheStreamBringsItsValues(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	var isPaused atomic.Bool
	isPaused.Store(true)
	s.stopStreams()
	s.isPaused = func(string) bool { return isPaused.Load() }
	s.startStreams()
	s.exec(s.shards[0], `CREATE SEQUENCE public.attempt; CREATE FUNCTION count_attempt() RETURNS event_trigger LANGUAGE plpgsql AS
		$$BEGIN PERFORM nextval('public.attempt') WHERE current_query() LIKE '%grams SET NOT NULL%'; END$$;
		CREATE EVENT TRIGGER count_attempt ON ddl_command_start EXECUTE FUNCTION count_attempt();
		ALTER EVENT TRIGGER count_attempt ENABLE ALWAYS`)
	const script = `ALTER TABLE shipments ADD grams bigint; UPDATE shipments SET grams = shipment_id;
		ALTER TABLE shipments ALTER grams SET NOT NULL`
	s.alterTables(cluster, script)
	var build errgroup.Group
	build.Go(func() error { return s.buildIndexes(cluster, script) })
	s.waitForQuery(s.shards[0], "SELECT is_called FROM public.attempt", "true")
	isPaused.Store(false)
	requireNoError(t, build.Wait())
	s.assertConverged()
	s.runCutover(handoff.Request{})
	s.assertSQLState(s.shards[0], "UPDATE shipments SET grams = NULL", "23502")
}

func TestMigrationDropsAnExpressionOnEveryTable(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+addGeneratedPrice)
	s.alterTables(cluster, "ALTER TABLE shipments ALTER price DROP EXPRESSION")
	s.handOff(true)
	s.exec(s.shards[0], "UPDATE shipments SET price = 999")
	s.handOff(false)
	s.assertConverged()
}

func TestVirtualColumnIsAddedOnlyWithAReplicaIdentityThatAllowsIt(t *testing.T) {
	s, cluster := newMigratableSplit(t, `CREATE TABLE shipments (id serial PRIMARY KEY, shipment_id int NOT NULL, weight int);
		INSERT INTO shipments (shipment_id) SELECT generate_series(1, 20)`)
	if s.queryText(s.source, "SELECT current_setting('server_version_num')::int < 180000") == "true" {
		t.Skip("virtual columns need PostgreSQL 18")
	}
	s.handOff(true)
	s.stopStreams()
	const script = "ALTER TABLE shipments ADD kilograms numeric GENERATED ALWAYS AS (weight / 1000.0)"
	_, err := cluster.NewMigrator().AlterSource(s.ctx, s.schema, script, acceptStep)
	if !failure.Is(err, failure.Refused) || !strings.Contains(err.Error(), "CREATE UNIQUE INDEX") {
		t.Fatalf("AlterSource returned %v, expected a refusal that asks for a unique index", err)
	}
	s.exec(s.source, "CREATE UNIQUE INDEX ON shipments (id, shipment_id)")
	s.alterTables(cluster, script)
	s.exec(s.shards[0], "UPDATE shipments SET weight = 1; DELETE FROM shipments WHERE id < 9")
	s.startStreams()
	s.assertConverged()
}

// The shard has read the source's definition, and is building its indexes, when the migration builds another.
// The load builds a small B-tree under a lock, and a hash index concurrently.
func TestShardThatEndsItsLoadDuringAMigrationGetsItsIndex(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	s, shardsURL := newSource(t, server, shipmentsSetup+"; CREATE INDEX ON shipments USING hash (note)"), server.createDatabase(t)
	cluster, shards := s.openCluster(shardsURL, shardCount), s.connect(shardsURL)
	requireNoError(t, cluster.Prepare(s.ctx, s.topology))
	s.exec(shards, `CREATE SEQUENCE gate; CREATE FUNCTION wait_for_gate() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN
			WHILE current_query() LIKE 'CREATE INDEX CONCURRENTLY%' AND NOT (SELECT is_called FROM public.gate) LOOP
				PERFORM pg_sleep(0.01); END LOOP; END$$;
		CREATE EVENT TRIGGER wait_for_gate ON ddl_command_start EXECUTE FUNCTION wait_for_gate();
		ALTER EVENT TRIGGER wait_for_gate ENABLE ALWAYS`)
	s.startStreams()
	s.waitForQuery(shards, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'CREATE INDEX CONCURRENTLY%'", "2")
	requireNoError(t, s.buildIndexes(cluster, "CREATE INDEX by_account ON shipments (account_id)"))
	s.exec(shards, "SELECT nextval('gate')")
	s.waitUntilComplete()
	s.assertQuery(shards, "SELECT count(*) FROM pg_class WHERE relname = 'by_account'", "2")
}

// The batch has the column's values, and reaches the copy between its alteration and the new schema.
func TestCombinedCopyKeepsNoValueOfAColumnThatPostgreSQLHasDropped(t *testing.T) {
	s := newShipmentsSplit(t)
	url := requireServer(t, getSharedServer).createDatabase(t)
	s.topology.AddCombinedCopy("bi",
		openCopy(t, postgres.Options{URL: url, Schema: s.schema, ShardCount: shardCount}, s.total))
	var isPaused atomic.Bool
	s.isPaused = func(name string) bool { return isPaused.Load() && strings.HasSuffix(name, "bi") }
	combinedCopy := s.start().connect(url)
	isPaused.Store(true)
	s.exec(s.source, "INSERT INTO shipments VALUES (1000, 1, 'queued')")
	s.waitUntilShardsEqualSource()
	alteration := "ALTER TABLE shipments DROP note; SELECT " + s.getMetadata() + ".accept_migration('{note}')"
	s.exec(combinedCopy, alteration)
	isPaused.Store(false)
	s.waitForQuery(combinedCopy, "SELECT count(*) FROM shipments", "201")
	for _, table := range append(s.shards, s.source) {
		s.exec(table, alteration)
	}
	next, err := s.schema.ApplyMigration(schema.Migration{Dropped: []string{"note"}})
	requireNoError(t, err)
	requireNoError(t, s.schema.AdoptMigrations(next.EncodeMigrations()))
	s.assertConverged()
}

func TestShardsGetTheValueOfANewColumnAfterTheSourceWasRewritten(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	const script = "ALTER TABLE shipments ADD area box DEFAULT '(3,4),(1,2)'"
	requireNoError(t, s.runStep(func() error {
		_, err := cluster.NewMigrator().AlterSource(s.ctx, s.schema, script, acceptStep)
		return err
	}))
	s.exec(s.source, "VACUUM FULL shipments")
	s.alterTables(cluster, script)
	s.assertQuery(s.shards[0], "SELECT min(area::text) FROM shipments", "(3,4),(1,2)")
	s.assertConverged()
}

// With its notes, the transaction is large enough for pgtable.NetChanges to reorder it.
func TestTransactionIsNotReplayedInAnotherOrderAfterAColumnIsDropped(t *testing.T) {
	const rowCount = 10000
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY DEFERRABLE, note text)")
	requireNoError(t, s.total.Retain(s.ctx, 0))
	start := s.getHead()
	s.exec(s.source, "INSERT INTO parcels SELECT generate_series(1, $1), repeat('x', 1000)", rowCount)
	records, _ := s.tail(start, rowCount)
	s.exec(s.source, "ALTER TABLE parcels DROP note; SELECT "+s.getMetadata()+".accept_migration('{note}')")
	next, err := s.schema.ApplyMigration(schema.Migration{Dropped: []string{"note"}})
	requireNoError(t, err)
	requireNoError(t, s.schema.AdoptMigrations(next.EncodeMigrations()))
	err = s.total.Tail(s.ctx, records[rowCount/2].Position, func(page change.Page) error {
		if len(page.Records) == 0 {
			return nil
		}
		return fmt.Errorf("the replay continues with row %s, where the first tail had %s",
			s.schema.FormatKey(page.Records[0].Key), s.schema.FormatKey(records[rowCount/2+1].Key))
	})
	if !failure.Is(err, failure.Truncated) {
		t.Fatalf("Tail returned %v, expected Truncated", err)
	}
}

func TestLastMigrationRunsAgainOnlyIfItWasReverted(t *testing.T) {
	s := newShipmentsSplit(t)
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	migrator := s.openCluster(s.shardURLs[0], 1).NewMigrator()
	const countChecks = "SELECT count(*) FROM pg_constraint WHERE conrelid = 'shipments'::regclass AND contype = 'c'"
	const addition, removal = "ALTER TABLE shipments ADD CHECK (note <> '')", "ALTER TABLE shipments DROP CONSTRAINT shipments_note_check"
	for _, test := range []struct{ script, reversal, expectedCount string }{{addition, removal, "1"}, {removal, addition, "0"}} {
		for _, statement := range []string{"SELECT", "ALTER TABLE shipments ALTER note SET DEFAULT " + test.expectedCount, test.reversal} {
			s.exec(s.source, statement)
			requireNoError(t, s.runStep(func() error {
				_, err := migrator.AlterSource(s.ctx, s.schema.GetLatest(), test.script, acceptStep)
				return err
			}))
			s.assertQuery(s.source, countChecks, test.expectedCount)
		}
	}
}

func TestRowAPIWritesTextRowsAfterTheDropOfAnAddedColumnWithADefault(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+"; ALTER TABLE shipments ADD tags text[]")
	s.stopStreams()
	s.runMigration(cluster, "ALTER TABLE shipments ADD priority int DEFAULT 3")
	s.runMigration(cluster, "ALTER TABLE shipments DROP priority")
	s.schema = s.schema.GetLatest()
	for _, id := range []int{1, 1000} {
		key, value := s.encodeRow(map[string]any{"shipment_id": id, "account_id": 1, "note": "put"})
		_, err := s.sendWrite(s.total, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
		requireNoError(t, err)
	}
	s.assertQuery(s.source, "SELECT count(*) FROM shipments WHERE note = 'put'", "2")
}

func TestStoreKeepsItsSessionsWhileItsReaderWaitsForAMigration(t *testing.T) {
	s := newShipmentsSplit(t)
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	head := s.getHead()
	s.exec(s.source, "ALTER TABLE shipments ADD price int")
	alterationTime := s.queryText(s.source, "SELECT now()")
	for range 3 {
		s.assertErrorContains(s.runStep(func() error { return s.total.Tail(s.ctx, head, func(change.Page) error { return nil }) }), "was altered")
	}
	s.assertQuery(s.source, fmt.Sprintf(`SELECT count(*) > 0 FROM pg_stat_activity WHERE datname = current_database()
		AND application_name = '%s' AND backend_start < '%[2]s' AND query_start > '%[2]s'`, s.getMetadata(), alterationTime), "true")
}
