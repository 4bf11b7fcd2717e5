package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/pgroute"
)

const conditionSetup = `CREATE VIEW renamed AS SELECT s.account_id AS "Owner", 7 AS shipment_id, note FROM shipments s WHERE note <> '';
	CREATE VIEW nested AS SELECT * FROM renamed;
	CREATE FUNCTION mark_rows() RETURNS text LANGUAGE plpgsql
		AS $$BEGIN UPDATE shipments SET note = note WHERE note = 'new'; RETURN 'marked'; END$$;
	CREATE FUNCTION delete_rows() RETURNS void LANGUAGE sql AS $$DELETE FROM shipments WHERE note = 'new'$$;
	UPDATE shipments SET note = shipment_id;
	CREATE UNIQUE INDEX ON shipments (note);
	GRANT ALL ON shipments, renamed, nested TO `

// In these statements, OWN is a shard key whose write side is the source, and MOVED is one of the shard that is cut over.
// Each finds row 1000 on the source. Those of spanningStatements also match a row that only the shard has.
var (
	spanningStatements = []string{
		"UPDATE shipments SET note = '' WHERE account_id IN (OWN, MOVED) AND note = 'new'",
		"UPDATE shipments SET note = '' WHERE account_id = ANY('{OWN, MOVED}') AND note = 'new'",
		"UPDATE shipments SET note = '' WHERE account_id >= 0 AND note = 'new'",
		"DELETE FROM shipments WHERE shipment_id BETWEEN 1000 AND 1002",
		"DELETE FROM shipments WHERE shipment_id = 1000 AND true OR note = 'new'",
		"DELETE FROM shipments WHERE ((shipment_id = 1000) AND true OR note = 'new')",
		"DELETE FROM shipments WHERE NOT ((true AND shipment_id = 1 AND true)) AND note = 'new'",
		"DELETE FROM shipments WHERE shipment_id NOT IN (1) AND note = 'new'",
		"DELETE FROM shipments WHERE account_id = 0 + account_id AND note = 'new'",
		"DELETE FROM shipments WHERE CASE WHEN true AND account_id = -1 AND true THEN false ELSE note = 'new' END",
		"DELETE FROM shipments WHERE note = 'new' AND (SELECT true FROM shipments WHERE true AND shipment_id = 1)",
		"DELETE FROM shipments WHERE note = 'new' RETURNING true AND account_id = OWN",
		"DELETE FROM shipments WHERE note = 'new' /* /* */ AND account_id = OWN AND */",
		"DELETE FROM shipments WHERE note = 'new' AND note <> $a$ AND account_id = OWN AND $a$",
		"DELETE FROM shipments s USING shipments WHERE shipments.shipment_id = 1000 AND s.note = shipments.note",
		"WITH gone AS (DELETE FROM shipments WHERE note = 'new') SELECT FROM shipments WHERE account_id = OWN",
		"MERGE INTO shipments USING (VALUES ('new')) given(label) ON note = label WHEN MATCHED THEN DELETE",
		"UPDATE shipments SET note = note WHERE shipment_id = 1000; DELETE FROM shipments WHERE note = 'new'",
		"UPDATE renamed SET note = '' WHERE shipment_id = 7 AND note = 'new'",
		"INSERT INTO shipments VALUES (1003, OWN, mark_rows())",
		"SELECT delete_rows()",
		"DELETE FROM shipments WHERE note = 'new'",
		`DELETE FROM shipments USING (SELECT true AS "returning") other WHERE account_id = OWN AND other.returning OR note = 'new'`,
	}
	singleKeyStatements = []string{
		`UPDATE "public"."shipments" SET note = 'ä; or' WHERE ("public"."shipments"."shipment_id" = '1000'::int8 AND (1 = 1 OR false))`,
		"UPDATE ONLY shipments AS s SET note = CASE WHEN true OR false THEN (SELECT note WHERE true) END WHERE s.account_id = OWN RETURNING *",
		"UPDATE shipments s SET note = old.note FROM (SELECT * FROM shipments WHERE shipment_id = 1000 FOR UPDATE) old WHERE s.shipment_id = 1000",
		"DELETE FROM shipments WHERE shipments.shipment_id IN (1000);",
		"DELETE FROM shipments WHERE ((OWN = account_id) AND (shipment_id BETWEEN 1 AND 2000)) -- or all",
		"WITH given AS (SELECT 'new' AS label) DELETE FROM shipments USING given WHERE note = label AND account_id=OWN",
		"INSERT INTO shipments VALUES (1000, OWN) ON CONFLICT (shipment_id) DO UPDATE SET note = ''",
		"DECLARE found CURSOR FOR SELECT FROM shipments WHERE shipment_id = 1000 FOR UPDATE; MOVE found; DELETE FROM shipments WHERE CURRENT OF found",
		`UPDATE nested SET note = note WHERE "Owner" = OWN`,
	}
)

func TestOnlySingleKeyStatementsRunUnroutedAfterAPartialCutover(t *testing.T) {
	role := requireServer(t, getSharedServer).createRole(t, "")
	s, own, moved := newShipmentsSplit(t).start(), findShardKey(1, 0), findShardKey(0, 0)
	s.handOffShard(0, true)
	s.stopStreams()
	s.exec(s.source, "SET LOCAL tablesplit.writer = on; "+conditionSetup+role)
	s.exec(s.source, "INSERT INTO shipments VALUES (1000, $1, 'new')", own)
	s.exec(s.shards[0], "INSERT INTO shipments VALUES (1002, $1, 'new')", moved)
	application := s.connect(replaceUser(s.sourceURL, role))
	runAndRollBack := func(statement string, arguments ...any) error {
		tx := s.begin(application, "SELECT")
		_, err := tx.Exec(s.ctx, strings.NewReplacer("OWN", fmt.Sprint(own), "MOVED", fmt.Sprint(moved)).Replace(statement), arguments...)
		requireNoError(t, tx.Rollback(s.ctx))
		return err
	}
	for _, statement := range spanningStatements {
		if err := runAndRollBack(statement); !strings.Contains(fmt.Sprint(err), pgroute.CodeUnrouted) {
			t.Errorf("%s returned error %v, expected SQLSTATE %s", statement, err, pgroute.CodeUnrouted)
		}
	}
	for _, statement := range singleKeyStatements {
		if err := runAndRollBack(statement); err != nil {
			t.Errorf("%s returned error %v, expected none", statement, err)
		}
	}
	requireNoError(t, runAndRollBack("DELETE FROM shipments WHERE account_id = $1 AND shipment_id = ANY($2)", own, []int{1000}))
	longStatement := "DELETE FROM shipments WHERE account_id = OWN AND shipment_id IN (" + strings.Repeat("1,", 20000) + "1000)"
	s.assertErrorContains(runAndRollBack(longStatement), pgroute.CodeUnrouted)
	requireNoError(t, runAndRollBack(s.buildKeyCheck(1)+"; SELECT mark_rows(); "+longStatement))
}

func TestStatementByALeadingDateFailsAfterAPartialCutover(t *testing.T) {
	s := newSplit(t, "totals", "account_id", "CREATE TABLE totals (day date, account_id bigint, PRIMARY KEY (day, account_id))").start()
	s.handOffShard(0, true)
	s.exec(s.source, "INSERT INTO totals VALUES ('2026-01-01', $1)", findShardKey(1, 0))
	s.assertSQLState(s.source, "DELETE FROM totals WHERE day = '2026-01-01'", pgroute.CodeUnrouted)
}
