package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

func TestNewPartitionDoesNotHideARewrite(t *testing.T) {
	s := newEventsSplit(t)
	s.exec(s.source, "ALTER TABLE events ALTER note TYPE text USING upper(note); "+createMonth4)
	if _, err := s.total.Handoff(s.ctx, fenceStep); err == nil || !strings.Contains(err.Error(), "rewritten") {
		t.Fatalf("the fence returned %v, expected a halt for the rewrite", err)
	}
	s.exec(s.source, "SELECT "+s.getMetadata()+".resume_stream()")
	s.assertConverged()
}

func TestUnloggedPeriodOfAPartitionLosesNoRows(t *testing.T) {
	s := newEventsSplit(t)
	s.assertSQLState(s.source, "ALTER TABLE month_1 SET UNLOGGED", "55000")
	s.exec(s.source, "CREATE UNLOGGED TABLE month_4 PARTITION OF events FOR VALUES FROM (4) TO (5); "+
		fillMonth4+"ALTER TABLE month_4 SET LOGGED")
	s.handOff(true)
	s.assertQuery(s.shards[0], "SELECT count(*) > 0 FROM events WHERE month = 4", "true")
	s.assertSQLState(s.shards[0], "ALTER TABLE month_1 SET UNLOGGED", "55000")

	s.handOff(false)
	s.exec(s.source, "ALTER TABLE events DETACH PARTITION month_1")
	s.waitUntil(func() error { _, err := s.source.Exec(s.ctx, "ALTER TABLE month_1 SET UNLOGGED"); return err })
	s.stopStreams()
	s.abortStores(s.stores...)
	s.assertQuery(s.source, "SELECT count(*) FROM pg_publication", "0")
}

func TestVacuumFullOfAPartitionCostsNoRepair(t *testing.T) {
	s := newEventsSplit(t)
	s.exec(s.source, "VACUUM FULL month_1")
	s.handOff(true)
	if count := s.countRejoinsOfAllLogs(); count != 0 {
		t.Fatalf("the sinks rejoined %d times, expected no repair", count)
	}
}

func TestRowsAttachedToAnotherShardRefuseTheRollback(t *testing.T) {
	s := newEventsSplit(t)
	s.handOff(true)
	s.exec(s.shards[0], attachMonth4)
	if _, err := handoff.Run(s.ctx, s.topology, handoff.Request{Shards: []int{0}}); err == nil {
		t.Fatal("the rollback succeeded, expected a refusal")
	}
	s.waitForMessage(0, "month_4", "another write side")
	s.exec(s.shards[0], "ALTER TABLE events DETACH PARTITION month_4")
	s.handOff(false)
	s.assertConverged()
}

func TestSinkWithoutItsFenceIsRepairedBeforeItBecomesTheWriteSide(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOff(true)
	s.exec(s.source, "ALTER TABLE shipments DISABLE TRIGGER ALL; UPDATE shipments SET note = 'bypassed'")
	s.waitForRefusal(handoff.Request{}, "fence triggers")
	s.exec(s.source, "SELECT "+s.getMetadata()+".resume_stream()")
	s.handOff(false)
	s.assertQuery(s.source, "SELECT count(*) FROM shipments WHERE note = 'loaded'", "200")
}

// newMigratableSplit returns a started split of the table shipments, whose shards are schemas.
func newMigratableSplit(t *testing.T, setup string) (*split, *postgres.Cluster) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s, shardsURL := newSource(t, server, setup), server.createDatabase(t)
	cluster := s.openCluster(shardsURL, shardCount)
	for shard := range shardCount {
		s.shards = append(s.shards, s.connect(fmt.Sprintf("%s&search_path=shard_%d", shardsURL, shard)))
	}
	requireNoError(t, cluster.Prepare(s.ctx, s.topology))
	return s.start(), cluster
}

// adoptOwnAlteration does what migrate does after the user's tool has altered every table.
func (s *split) adoptOwnAlteration(cluster *postgres.Cluster) {
	s.Helper()
	checkCurrent := func(context.Context) error { return nil }
	migration, err := cluster.NewMigrator().AlterSource(s.ctx, s.schema.GetLatest(), "", checkCurrent)
	requireNoError(s.T, err)
	next, err := s.schema.GetLatest().ApplyMigration(migration)
	requireNoError(s.T, err)
	requireNoError(s.T, cluster.NewMigrator().AlterCopies(s.ctx, next, checkCurrent))
	requireNoError(s.T, s.schema.AdoptMigrations(next.EncodeMigrations()))
}

func TestOwnAlterationLeavesNoStaleValueAfterARollback(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ before, update, after, condition string }{
		"column added again": {"ADD is_insured bool DEFAULT true", "note = 'updated'",
			"DROP is_insured, ADD is_insured bool DEFAULT false", "NOT is_insured"},
		"name reused": {"ADD rank int", "rank = 7",
			"RENAME rank TO old_rank; ALTER TABLE shipments ADD rank int", "old_rank = 7 AND rank IS NULL"},
		"expression dropped": {"ALTER price DROP EXPRESSION", "price = 999", "ADD rank int", "price = 999"},
	} {
		t.Run(name, func(t *testing.T) {
			s, cluster := newMigratableSplit(t, shipmentsSetup+addGeneratedPrice)
			s.handOff(true)
			for _, shard := range s.shards {
				s.exec(shard, "ALTER TABLE shipments "+test.before+"; UPDATE shipments SET "+test.update)
			}
			s.waitForMessage(0, "migrate")
			s.exec(s.source, "ALTER TABLE shipments "+test.before)
			for _, table := range append(s.shards, s.source) {
				s.exec(table, "ALTER TABLE shipments "+test.after)
			}
			s.adoptOwnAlteration(cluster)
			s.handOff(false)
			s.assertQuery(s.source, "SELECT count(*) FROM shipments WHERE "+test.condition, "200")
		})
	}
}

func TestMigrationIsRefusedIfTheCopiesWouldDiffer(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+addGeneratedPrice)
	for script, expected := range map[string]string{
		replicaTriggerSetup:                                  "second time",
		"ALTER TABLE shipments ADD manifest xml":             "tablesplit_exact_manifest",
		"ALTER TABLE shipments DROP price, ADD price bigint": "replaced",
	} {
		_, err := cluster.NewMigrator().AlterSource(s.ctx, s.schema, script, func(context.Context) error { return nil })
		if !failure.Is(err, failure.Refused) || !strings.Contains(err.Error(), expected) {
			t.Fatalf("AlterSource(%q) returned %v, expected a refusal with %q", script, err, expected)
		}
	}
}

// A rebuild truncates the table and repeats its column grants. Together they change the catalog as a rewrite does.
func TestRebuildIsNotTakenForARewrite(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.stopStreams()
	requireNoError(t, s.stores[1].Reset(s.ctx, &change.Reset{Discard: true}))
	s.exec(s.shards[0], "GRANT SELECT (note) ON shipments TO PUBLIC")
	s.assertQuery(s.shards[0], "SELECT coalesce("+s.getMetadata()+".find_alteration(), 'unaltered')", "unaltered")
}

func TestRenamedValueOfTheShardKeyIsNotAccepted(t *testing.T) {
	s := newSplit(t, "parcels", "region", `CREATE TYPE region AS ENUM ('north', 'far east', 'south', 'west');
		CREATE TABLE parcels (id int, region region, PRIMARY KEY (id, region));
		INSERT INTO parcels SELECT n, unnest(enum_range(NULL::region)) FROM generate_series(1, 10) n`).start()
	s.handOff(true)
	tables := append(s.shards, s.source)
	for _, table := range tables {
		s.exec(table, "ALTER TYPE region RENAME VALUE 'far east' TO 'east'")
		s.assertSQLState(table, "SELECT "+s.getMetadata()+".resume_stream()", "P0001")
	}
	s.waitForMessage(0, "only the old name")
	for _, table := range tables {
		s.exec(table, "ALTER TYPE region RENAME VALUE 'east' TO 'far east'")
	}
	s.handOff(false)
	s.assertQuery(s.source, "SELECT count(*) FROM parcels", "40")
}

func TestSinkIsIncompleteAsSoonAsItsPartitionIsDropped(t *testing.T) {
	s := newEventsSplit(t)
	s.stopStreams()
	s.exec(s.shards[0], "DROP TABLE month_1")
	if state, err := s.stores[1].GetState(s.ctx); err != nil || state.IsComplete() {
		t.Fatalf("GetState returned %+v and error %v, expected an incomplete shard", state, err)
	}
	s.startStreams()
	s.assertConverged()
}

func TestRewriteOfAPartitionThatAnotherRoleOwnsCostsARepair(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	role := server.createRole(t, "REPLICATION")
	s := newSource(t, server, `CREATE TABLE parcels (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
		ALTER TABLE parcels OWNER TO `+role)
	s.exec(s.source, "GRANT SET ON PARAMETER session_replication_role TO "+role)
	s.exec(s.source, "GRANT CREATE ON DATABASE "+s.queryText(s.source, "SELECT current_database()")+" TO "+role)
	s.sourceURL = replaceUser(s.sourceURL, role)
	s.openStores(server, "parcels", "id").start()
	s.exec(s.source, `CREATE UNLOGGED TABLE loaded PARTITION OF parcels DEFAULT; INSERT INTO parcels SELECT generate_series(1, 20);
		ALTER TABLE loaded SET LOGGED`)
	s.assertConverged()
}
