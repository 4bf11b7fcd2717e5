package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

func TestShardsGetWhatTriggersNameAndPlansUse(t *testing.T) {
	s, _ := newMigratableSplit(t, shipmentsSetup+`; ALTER TABLE shipments ADD words tsvector, ADD stems tsvector,
			ALTER note SET STATISTICS 500, ALTER account_id SET (n_distinct = 10);
		CREATE STATISTICS by_account (ndistinct, mcv) ON account_id, lower(note) FROM shipments;
		CREATE TEXT SEARCH CONFIGURATION in_body (COPY = german);
			CREATE TEXT SEARCH CONFIGURATION in_argument (COPY = english);
		CREATE TEXT SEARCH DICTIONARY plain (TEMPLATE = simple); CREATE COLLATION bytewise FROM "C";
		CREATE FUNCTION set_words() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			NEW.words := to_tsvector('public.in_body',
				(ts_lexize('public.plain', NEW.note COLLATE public.bytewise))[1]);
			RETURN NEW; END$$;
		CREATE TRIGGER set_words BEFORE UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION set_words();
		CREATE TRIGGER set_stems BEFORE UPDATE ON shipments FOR EACH ROW
			EXECUTE FUNCTION tsvector_update_trigger(stems, 'public.in_argument', note)`)
	s.runCutover(handoff.Request{})
	s.exec(s.shards[0], "UPDATE shipments SET note = 'Loading'")
	s.assertQuery(s.shards[0], "SELECT min(concat(words, stems)) FROM shipments", "'loading':1'load':1")
	const describePlanning = `SELECT ARRAY(SELECT (stxname, stxkind, pg_get_statisticsobjdef_columns(oid))::text
		FROM pg_statistic_ext
		WHERE stxrelid = 'shipments'::regclass UNION SELECT (attname, attstattarget, attoptions)::text FROM pg_attribute
		WHERE attrelid = 'shipments'::regclass ORDER BY 1)`
	s.assertQuery(s.shards[0], describePlanning, s.queryText(s.source, describePlanning))
}

func TestShardsDivideASequenceThatIsNamedAfterTheTable(t *testing.T) {
	s, _ := newMigratableSplit(t, shipmentsSetup+"; CREATE SEQUENCE shipments_seq START 1000 INCREMENT 50")
	s.runCutover(handoff.Request{})
	limit := s.queryText(s.source, "SELECT seqmax FROM pg_sequence WHERE seqrelid = 'shipments_seq'::regclass")
	s.assertQuery(s.shards[0], "SELECT nextval('shipments_seq') > "+limit, "true")
}

func TestCheckNamesASequenceThatMayFillTheKey(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s := newSource(t, server, shipmentsSetup+"; CREATE SEQUENCE hibernate_sequence")
	findings := fmt.Sprint(s.openCluster(server.createDatabase(t), 1).Check(s.ctx))
	if !strings.Contains(findings, "hibernate_sequence") {
		t.Fatalf("the findings are %s, expected one about hibernate_sequence", findings)
	}
}

const monthlySetup = `CREATE TABLE shipments (id int NOT NULL, shipment_id int NOT NULL, month int NOT NULL,
	note varchar(9))
		PARTITION BY LIST (month);
	CREATE TABLE month_1 PARTITION OF shipments (PRIMARY KEY (id)) FOR VALUES IN (1);
	CREATE TABLE other_months PARTITION OF shipments (PRIMARY KEY (id)) DEFAULT;
	INSERT INTO shipments SELECT id, id, month FROM generate_series(1, 20) id, generate_series(1, 2) month`

func TestTableWithPrimaryKeysOnlyOnItsPartitionsIsSplit(t *testing.T) {
	s, cluster := newMigratableSplit(t, monthlySetup)
	s.exec(s.source, "CREATE TABLE month_3 PARTITION OF shipments FOR VALUES IN (3)")
	s.waitForCutoverRefusal("month_3 lacks a primary key")
	s.exec(s.source, "ALTER TABLE month_3 ADD PRIMARY KEY (id)")
	s.runMigration(cluster, "ALTER TABLE shipments ADD price int, ALTER note TYPE text")
	s.exec(s.source, "UPDATE shipments SET month = 3 WHERE month = 2 AND id < 10; DELETE FROM month_1 WHERE id > 15")
	s.assertConverged()
	s.runCutover(handoff.Request{RelaxConstraints: true})
	s.assertSQLState(s.shards[0], "INSERT INTO month_1 TABLE month_1", "23505")
	s.exec(s.shards[0], "UPDATE shipments SET note = 'longer than before' WHERE month = 1; DELETE FROM month_3")
	s.handOff(false)
	s.assertConverged()
}

func TestTotalTableFollowsADefaultPartitionThatAWriteSideHasDrained(t *testing.T) {
	s, _ := newMigratableSplit(t,
		strings.NewReplacer(" (PRIMARY KEY (id))", "", "note varchar(9)", "PRIMARY KEY (shipment_id, month)").
			Replace(monthlySetup))
	s.runCutover(handoff.Request{})
	s.exec(s.shards[0], `CREATE TEMPORARY TABLE parked ON COMMIT DROP AS TABLE other_months; DELETE FROM other_months;
		CREATE TABLE month_2 PARTITION OF shipments FOR VALUES IN (2); INSERT INTO shipments TABLE parked`)
	for _, table := range append(s.shards, s.source) {
		s.waitForQuery(table, "SELECT to_regclass('month_2') IS NOT NULL AND NOT EXISTS (TABLE other_months)", "true")
	}
	s.handOff(false)
	s.assertQuery(s.source, "SELECT count(*) FROM month_2", "20")
	s.assertConverged()
}

func TestIndexBuildThatWaitsForASnapshotIsAProblem(t *testing.T) {
	s := newSplit(t, "shipments", "shipment_id", shipmentsSetup+"; CREATE INDEX ON shipments USING hash (note)")
	report := s.begin(s.shards[0], "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	s.startStreams()
	expected := "process " + s.queryText(report, "SELECT pg_backend_pid()")
	s.waitUntil(func() error {
		statistics, err := s.stores[1].(change.Sink).GetStatistics(s.ctx)
		if err == nil && !strings.Contains(statistics.Problem, expected) {
			return fmt.Errorf("the problem is %q, expected one with %q", statistics.Problem, expected)
		}
		return err
	})
	requireNoError(t, report.Rollback(s.ctx))
	s.waitUntilComplete()
}
