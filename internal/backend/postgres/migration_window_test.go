package postgres_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/pgroute"
)

func (s *split) alterSource(cluster *postgres.Cluster, script string) error {
	return s.runStep(func() error {
		_, err := cluster.NewMigrator().AlterSource(s.ctx, s.schema.GetLatest(), script, acceptStep)
		return err
	})
}

func TestStreamsContinueWhileAMigrationWaitsForALongQueryOnAShard(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+"; CREATE SEQUENCE attempt")
	s.handOff(true)
	const script = "SELECT nextval('attempt'); ALTER TABLE shipments ADD price int"
	longQuery := s.begin(s.shards[0], "TABLE shipments")
	var migration errgroup.Group
	migration.Go(func() error { return s.alterSource(cluster, script) })
	s.waitForQuery(s.source, "SELECT is_called FROM attempt", "true")
	s.exec(s.shards[1], "UPDATE shipments SET note = 'streamed'")
	s.waitForQuery(s.source, "SELECT max(note) FROM shipments", "streamed")
	requireNoError(t, longQuery.Rollback(s.ctx))
	requireNoError(t, migration.Wait())
	s.runMigration(cluster, script)
	s.assertConverged()
}

func TestSinkKeepsTheValueOfAColumnUntilItDropsIt(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	s.runMigration(cluster, "ALTER TABLE shipments ADD priority int DEFAULT 7")
	s.exec(s.source, "UPDATE shipments SET priority = 100")
	s.assertConverged()
	const script = "ALTER TABLE shipments DROP priority; UPDATE shipments SET note = 'later'"
	requireNoError(t, s.alterSource(cluster, script))
	s.waitForMessage(change.TotalLog, `has lost column "priority"`)
	s.assertQuery(s.shards[0], "SELECT min(priority) FROM shipments", "100")
	s.runMigration(cluster, script)
	s.assertConverged()
}

const narrowColumnsSetup = shipmentsSetup + `; ALTER TABLE shipments ALTER note TYPE varchar(6) COLLATE "C",
		ADD price numeric(4, 2), ADD at timestamp(0), ADD CONSTRAINT known CHECK (note NOT IN ('a', 'b'));
	CREATE INDEX ON shipments (note) WHERE note IN ('a', 'b');` + notePolicy

const notePolicy = "CREATE POLICY visible ON shipments USING (note <> 'hidden')"

// A sink with the old types would cut the note's spaces and round the time, without an error.
func TestMigrationWidensColumnsInEachPhase(t *testing.T) {
	s, cluster := newMigratableSplit(t, narrowColumnsSetup)
	widen := func(noteType string, precision int) string {
		return fmt.Sprintf(`DROP POLICY visible ON shipments; ALTER TABLE shipments ALTER note TYPE %s COLLATE "C",
			ALTER price TYPE numeric(%d, 2), ALTER at TYPE timestamp(%d); %s`, noteType, 4+precision, precision,
			notePolicy)
	}
	s.exec(s.source, "UPDATE shipments SET price = 1")
	script := widen("varchar(20)", 3) + "; UPDATE shipments SET note = 'spaces   ', at = '2020-01-01 00:00:00.123'"
	requireNoError(t, s.alterSource(cluster, script))
	s.waitForMessage(change.TotalLog, "wider column")
	s.runMigration(cluster, script)
	s.assertConverged()
	s.runCutover(handoff.Request{})

	s.exec(s.shards[0], "UPDATE shipments SET price = 12345")
	s.runMigration(cluster, widen("text", 6))
	s.exec(s.shards[0], "UPDATE shipments SET note = repeat('x', 50), price = 1234567, at = '2020-01-01 00:00:00.123456'")
	s.assertQuery(s.shards[0], "SELECT count(*) FROM pg_policy WHERE polrelid = 'shipments'::regclass", "1")
	s.handOff(false)
	s.assertConverged()
}

func TestMigrationRefusesATypeThatIsNotJustWider(t *testing.T) {
	s, cluster := newMigratableSplit(t, narrowColumnsSetup)
	for _, clause := range []string{"price TYPE numeric(6, 1)", "price TYPE numeric(6, 2) USING price + 1",
		"at TYPE timestamptz"} {
		s.assertMigrationIsRefused(cluster, "SET TIME ZONE UTC; ALTER TABLE shipments ALTER "+clause,
			"cannot change existing values")
	}
	s.exec(s.shards[0], "CREATE VIEW report AS SELECT price FROM shipments")
	s.assertMigrationIsRefused(cluster, "ALTER TABLE shipments ALTER price TYPE numeric", "view report")
}

func TestMigrationWidensTheShardKeyBehindTheFence(t *testing.T) {
	t.Parallel()
	for _, types := range [][2]string{{"varchar(3)", "text"}, {"numeric(4, 1)", "numeric(9, 1)"}} {
		t.Run(types[0], func(t *testing.T) {
			s, cluster := newMigratableSplit(t, "CREATE TABLE shipments (shipment_id "+types[0]+
				" PRIMARY KEY); INSERT INTO shipments SELECT generate_series(1, 20)")
			s.handOff(true)
			s.runMigration(cluster, "ALTER TABLE shipments ALTER shipment_id TYPE "+types[1])
			s.assertSQLState(s.shards[0], "UPDATE shipments SET shipment_id = concat(100, shipment_id)::numeric",
				"TS003")
			s.exec(s.shards[0], fmt.Sprintf(`INSERT INTO shipments SELECT id FROM generate_series(10000, 10020) id
				WHERE %[1]s.compute_shard(%[1]s.normalize_key(id::text)) = 0`,
				pgroute.GetMetadataSchema("shard_0", s.table)))
			s.handOff(false)
			s.assertConverged()
			s.assertMigrationIsRefused(cluster,
				"ALTER TABLE shipments ALTER shipment_id TYPE numeric USING shipment_id::numeric", "cannot")
		})
	}
}

func TestWriteSideWidensArraysAndTheColumnsOfUniqueIndexes(t *testing.T) {
	s, cluster := newMigratableSplit(t, narrowColumnsSetup+`; ALTER TABLE shipments ADD code varchar(3), ADD tags varchar(3)[],
			ADD rates numeric(3, 1)[], ADD CONSTRAINT by_price UNIQUE (shipment_id, price);
		CREATE UNIQUE INDEX by_code ON shipments (shipment_id, code varchar_pattern_ops) WHERE code IN ('a', 'b')`)
	s.handOff(true)
	const widenPrice = "ALTER TABLE shipments ALTER price TYPE numeric(9, 2)"
	s.assertMigrationIsRefused(cluster,
		widenPrice+", DROP CONSTRAINT by_price, ADD CONSTRAINT by_price UNIQUE (shipment_id, code)", "drops a unique index")
	s.runMigration(cluster, widenPrice+", ALTER code TYPE text, ALTER tags TYPE varchar[], ALTER rates TYPE numeric[]")
	s.exec(s.shards[0], "UPDATE shipments SET code = 'longer', tags = '{longer}', rates = '{1234.56}', price = 12345")
	s.handOff(false)
	s.assertConverged()
	s.runCutover(handoff.Request{})
}
