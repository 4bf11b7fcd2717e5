package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/pgroute"
)

const routingSetup = `CREATE VIEW renamed AS SELECT account_id AS owner, note FROM shipments;
	CREATE FUNCTION mark_rows() RETURNS text LANGUAGE plpgsql
		AS $$BEGIN UPDATE shipments SET note = note WHERE note = 'new'; RETURN 'marked'; END$$;
	CREATE TABLE events (id int);
	CREATE FUNCTION delete_rows() RETURNS trigger LANGUAGE plpgsql
		AS $$BEGIN DELETE FROM shipments WHERE note = 'new'; RETURN NULL; END$$;
	CREATE TRIGGER delete_rows AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION delete_rows();
	GRANT ALL ON shipments, renamed, events TO `

var isolationLevels = []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}

// expandKeys replaces OWN with a shard key of shard 1, and MOVED with one of shard 0.
func expandKeys(statement string) string {
	replacer := strings.NewReplacer("OWN", fmt.Sprint(findShardKey(1, 0)), "MOVED", fmt.Sprint(findShardKey(0, 0)))
	return replacer.Replace(statement)
}

// route returns statements in a transaction that is routed to shard 1.
func (s *split) route(statements string) string { return s.buildKeyCheck(1) + "; " + statements }

// newPartialCutover returns a split whose shard 0 has moved, and has a row that the total table lacks.
// application is a connection to the source with only the privileges of routingSetup.
func newPartialCutover(t *testing.T) (s *split, application database) {
	role := requireServer(t, getSharedServer).createRole(t, "")
	s = newShipmentsSplit(t).start()
	s.exec(s.source, expandKeys("INSERT INTO shipments VALUES (1000, OWN, 'new')"))
	s.handOffShard(0, true)
	s.stopStreams()
	s.exec(s.source, routingSetup+role)
	s.exec(s.shards[0], expandKeys("INSERT INTO shipments VALUES (1002, MOVED, 'new')"))
	return s, s.begin(s.connect(replaceUser(s.sourceURL, role)), "SAVEPOINT initial")
}

func TestEveryWriteMustBeRoutedAfterAPartialCutover(t *testing.T) {
	s, application := newPartialCutover(t)
	for _, statement := range []string{
		"INSERT INTO shipments VALUES (1003, OWN)",
		"INSERT INTO shipments VALUES (1000, OWN) ON CONFLICT (shipment_id) DO UPDATE SET note = ''",
		"INSERT INTO shipments SELECT 1003, OWN WHERE NOT EXISTS (SELECT FROM shipments WHERE shipment_id = 1002)",
		"UPDATE shipments SET note = '' WHERE shipment_id = 1000 AND account_id = OWN",
		"UPDATE shipments SET note = '' WHERE note = 'new'",
		"DELETE FROM shipments WHERE shipment_id = 1002",
		"WITH gone AS (DELETE FROM shipments WHERE note = 'new') SELECT",
		`MERGE INTO shipments USING (VALUES (1003)) given(id) ON shipment_id = id
			WHEN NOT MATCHED THEN INSERT VALUES (id, OWN)`,
		"UPDATE renamed SET note = '' WHERE owner = OWN",
		"SELECT mark_rows()",
		"INSERT INTO events VALUES (1)",
	} {
		s.assertSQLState(application, expandKeys(statement), pgroute.CodeUnrouted)
		s.exec(application, "ROLLBACK TO initial")
		// Each iteration also shows that the rollback to a savepoint has undone the check_key of the previous one.
		s.exec(application, s.route(expandKeys(statement))+"; ROLLBACK TO initial")
	}
	s.assertSQLState(application, s.route("TRUNCATE shipments"), pgroute.CodeUnrouted)
	s.exec(application, "ROLLBACK")

	connection, err := s.source.Acquire(s.ctx)
	requireNoError(t, err)
	defer connection.Release()
	input := strings.NewReader(expandKeys("1003,OWN,copied"))
	_, err = connection.Conn().PgConn().CopyFrom(s.ctx, input, "COPY shipments FROM STDIN (FORMAT csv)")
	s.assertErrorContains(err, pgroute.CodeUnrouted)
	for _, level := range isolationLevels {
		setLevel := "SET TRANSACTION ISOLATION LEVEL " + level + "; "
		s.exec(connection, setLevel+s.route(buildUpdate(1, level)))
		// The route has ended with its transaction.
		s.assertSQLState(connection, setLevel+buildUpdate(1, level), pgroute.CodeUnrouted)
	}
}

func TestRoutedTransactionCannotWriteARowOfAMovedShard(t *testing.T) {
	s, application := newPartialCutover(t)
	for _, statement := range []string{
		"INSERT INTO shipments VALUES (1003, OWN), (1004, MOVED)",
		"UPDATE shipments SET note = ''",
		"UPDATE shipments SET account_id = MOVED WHERE shipment_id = 1000",
		"UPDATE shipments SET account_id = OWN WHERE account_id = MOVED",
		"DELETE FROM shipments WHERE account_id = MOVED",
	} {
		s.assertSQLState(application, s.route(expandKeys(statement)), pgroute.CodeWrongSide)
		s.exec(application, "ROLLBACK TO initial")
	}
}

func TestCascadeMustBeRoutedAfterAPartialCutover(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+`; CREATE TABLE accounts (id bigint PRIMARY KEY);
		INSERT INTO accounts SELECT generate_series(0, 9)`).start()
	s.handOffShard(0, true)
	s.stopStreams()
	s.exec(s.source, "ALTER TABLE shipments ADD FOREIGN KEY (account_id) REFERENCES accounts ON DELETE CASCADE")
	s.assertSQLState(s.source, expandKeys("DELETE FROM accounts WHERE id = OWN"), pgroute.CodeUnrouted)
	s.assertSQLState(s.source, s.route(expandKeys("DELETE FROM accounts WHERE id = MOVED")), pgroute.CodeWrongSide)
	s.exec(s.source, s.route(expandKeys("DELETE FROM accounts WHERE id = OWN")))
}

func TestWriteToAPartitionMustBeRoutedAfterAPartialCutover(t *testing.T) {
	s := newEventsSplit(t)
	s.handOffShard(0, true)
	s.stopStreams()
	s.assertSQLState(s.source, "DELETE FROM month_2_odd WHERE false", pgroute.CodeUnrouted)
	// A new partition has only the row trigger at first.
	insert := expandKeys(createMonth4 + "INSERT INTO month_4 VALUES (1, 4, OWN)")
	s.assertSQLState(s.source, insert, pgroute.CodeUnrouted)
	s.exec(s.source, s.route(insert))
}

// Its later statements are not checked per row, so no shard may move until it ends.
func TestUnroutedTransactionDelaysTheHandoffOfEveryShard(t *testing.T) {
	s := newShipmentsSplit(t).start()
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	for _, level := range isolationLevels {
		open := s.begin(s.source, "SET TRANSACTION ISOLATION LEVEL "+level+"; "+buildUpdate(1, level))
		if _, err := s.total.Handoff(s.ctx, fenceStep); !failure.Is(err, failure.Unavailable) {
			t.Fatalf("the fence of shard 0 returned error %v at level %s, expected Unavailable", err, level)
		}
		s.exec(open, buildUpdate(0, level))
		requireNoError(t, open.Commit(s.ctx))
	}
	stale := s.begin(s.source, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT")
	undone := s.begin(s.source, "SAVEPOINT initial; "+buildUpdate(0, "undone")+"; ROLLBACK TO initial")
	s.handOffShard(0, true)
	s.assertSQLState(stale, buildUpdate(0, "stale"), "40001")
	s.assertSQLState(undone, s.route(buildUpdate(0, "moved")), pgroute.CodeWrongSide)
	s.assertConverged()
}

func TestSourceThatOwnsEveryShardRunsNoRowTrigger(t *testing.T) {
	s := newShipmentsSplit(t)
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	tx := s.begin(s.source, "SET LOCAL track_functions = pl; UPDATE shipments SET note = ''; DELETE FROM shipments")
	s.assertQuery(tx, `SELECT string_agg(funcname || ' ' || calls, ', ' ORDER BY funcname)
		FROM pg_stat_xact_user_functions WHERE funcname IN ('check_row', 'check_statement', 'check_shard')`,
		"check_shard 1, check_statement 2")
}

// revision1Triggers gives the table events the triggers that only script revision 1 has.
const revision1Triggers = `CREATE FUNCTION META.begin_statement() RETURNS trigger LANGUAGE plpgsql
		AS 'BEGIN RETURN NULL; END';
	CREATE TRIGGER tablesplit_begin BEFORE INSERT OR UPDATE OR DELETE ON events EXECUTE FUNCTION META.begin_statement();
	DO $$DECLARE target regclass; BEGIN
		FOR target IN SELECT relation FROM META.list_relations() LOOP
			EXECUTE format('CREATE OR REPLACE TRIGGER tablesplit_statement AFTER INSERT OR UPDATE OR DELETE ON %1$s
				EXECUTE FUNCTION META.check_statement();
				ALTER TABLE %1$s ENABLE ALWAYS TRIGGER tablesplit_statement', target);
		END LOOP;
	END$$;
	SELECT META.fence_partitions();
	UPDATE META.applied_script SET revision = 1`

func TestUpgradeReplacesTheTriggersWithoutOpeningTheFence(t *testing.T) {
	const listTriggers = `SELECT string_agg(pg_get_triggerdef(oid) || tgenabled::text, ', ' ORDER BY tgrelid, tgname)
		FROM pg_trigger WHERE tgname ~ 'tablesplit_(?!wait)'`
	s := newEventsSplit(t)
	s.handOffShard(0, true)
	s.stopStreams()
	expected := map[database]string{}
	for _, side := range []database{s.source, s.shards[0], s.shards[1]} {
		expected[side] = s.queryText(side, listTriggers)
	}
	for _, store := range s.stores {
		store.Close()
	}
	for side := range expected {
		s.exec(side, strings.ReplaceAll(revision1Triggers, "META", s.getMetadata()))
	}
	// The reader delays the replacement on the source, which must enforce the new rules meanwhile.
	reader := s.begin(s.source, "SELECT FROM events")
	for _, store := range s.replaceStores().stores {
		s.waitUntil(func() error { _, err := store.WaitState(s.ctx, []change.ShardVersion{}); return err })
	}
	s.startStreams()
	s.assertSQLState(s.source, expandKeys("UPDATE events SET note = '' WHERE account_id = OWN"), pgroute.CodeUnrouted)
	s.exec(s.source, s.route(expandKeys("UPDATE events SET note = 'routed' WHERE account_id = OWN")))
	requireNoError(t, reader.Rollback(s.ctx))
	for side, triggers := range expected {
		s.waitForQuery(side, listTriggers, triggers)
	}
	s.handOff(true)
	s.assertConverged()
}
