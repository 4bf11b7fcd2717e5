package proxy

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	readA, readB     = stateColumns + "count(*) FROM shipments WHERE account_id = {a}", stateColumns + "count(*) FROM shipments WHERE account_id = {b}"
	readAll          = stateColumns + "count(*) FROM shipments"
	updateB          = "UPDATE accounts SET balance = balance + 1 WHERE id = {b}"
	deleteA, countA  = "DELETE FROM shipments WHERE account_id = {a}", "SELECT count(*) FROM public.shipments WHERE account_id = {a}"
	becomeTenantA    = "SET ROLE tenant; SET app.account = '{a}'"
	setAccountOnB    = "SELECT set_config('app.account', id::text, false) FROM accounts WHERE id = {b}"
	createShadow     = "CREATE TEMP TABLE shipments AS TABLE public.shipments"
	readRandomOrderA = "SELECT id FROM shipments WHERE account_id = {a} AND id = {a} AND random() < 2 UNION ALL SELECT (random() * 1e9)::int"
)

// Each case is the statements of one session, which then reads from each side.
var stateCases = map[string][]string{
	"a chained transaction": {"BEGIN", "SET ROLE tenant", "SET app.account = '{b}'", updateB, "COMMIT AND CHAIN", updateB, readA, "ROLLBACK"},
	"a chained transaction with a routine": {
		"BEGIN", "SELECT enter_tenant('{b}', false)", "COMMIT AND CHAIN", "SAVEPOINT p", readA, "ROLLBACK TO p", readB, "COMMIT",
	},
	"a chained transaction that only reads": {"BEGIN", "SET LOCAL transaction_read_only = on", "COMMIT AND CHAIN", updateB, "ROLLBACK"},
	"two transactions in one text":          {"BEGIN; " + becomeTenantA + "; COMMIT; BEGIN; " + updateB, readA, "COMMIT"},
	"a computed name":                       {becomeTenantA, "SELECT set_context('account', '{b}')", "UPDATE shipments SET weight = 1 WHERE account_id = {a}"},
	"a computed name for the transaction":   {becomeTenantA, "BEGIN", "SELECT set_local_context('account', '{b}')", readA, readB, "COMMIT"},
	"a computed name that no code reads": {
		"SELECT set_context('other', 'x')", "SELECT current_setting('app.other') FROM accounts WHERE id = {a}", updateB,
		"UPDATE accounts SET balance = length(current_setting('app.other')) WHERE id = {a} => TS005",
	},
	"a text search configuration that the shards lack": {
		"SET default_text_search_config = words", "SELECT to_tsvector('The Words') FROM accounts WHERE id = {a}", updateB + " => TS005",
	},
	"a computed call": {becomeTenantA, "DO $$ BEGIN EXECUTE 'SELECT ' || 'enter_' || concat('tenant') || '({b}::text, false)'; END $$"},
	"a routine of the same transaction": {
		becomeTenantA, "BEGIN", "CREATE FUNCTION pg_temp.f() RETURNS text RETURN set_config('app.account', '{b}', true)",
		"SELECT pg_temp.f()", readB, "ROLLBACK",
	},
	"a cursor":                   {becomeTenantA, "BEGIN", "DECLARE c CURSOR FOR SELECT enter_tenant('{b}', true)", readB, "FETCH c", readB, "COMMIT"},
	"a routine's read-only mode": {"BEGIN", "DO $$ BEGIN SET LOCAL transaction_read_only = on; END $$", updateB, "ROLLBACK"},
	"names from a JSON array": {
		"BEGIN", `SELECT set_config(e->>0, e->>1, true) FROM json_array_elements('[["app.x", "7"], ["role", "tenant"]]') e`,
		"UPDATE accounts SET balance = current_setting('app.' || 'x')::int WHERE id = {a} RETURNING balance", readA, "ROLLBACK",
	},
	"a second side assigns the value in effect": {
		"BEGIN", "SELECT enter_tenant('{a}', false)", "SELECT enter_tenant('{b}', true)", setAccountOnB, "COMMIT",
	},
	"a routine's RESET under a local value": {
		"BEGIN", "SELECT set_config('TimeZone', 'Etc/GMT+5', false) FROM accounts WHERE id = {a}", "SELECT leave_tenant()",
		"SET LOCAL TIME ZONE 3", "COMMIT",
	},
	"dynamic SQL":                       {"SET ROLE tenant", "SELECT run('SET app.account = {a}')"},
	"a statement of SQL's PREPARE":      {"SET ROLE tenant", "PREPARE p AS SELECT set_config('app.account', $1, false)", "EXECUTE p('{a}')"},
	"a change on a shard, under a lock": {becomeTenantA, "BEGIN", "SELECT pg_advisory_xact_lock(2)", updateB, setAccountOnB, "COMMIT"},
	"changes on two sides": {
		becomeTenantA, "BEGIN", setAccountOnB, "SELECT run('SET app.account = {a}'), run('SET TIME ZONE 3')", "COMMIT",
	},
	"a routine's RESET":             {"SET TIME ZONE 5", becomeTenantA, "BEGIN", updateB, "SELECT leave_tenant()", readB, "ROLLBACK"},
	"a RESET beside a pinned state": {"LISTEN jobs", "SET TIME ZONE 5", "BEGIN", updateB, "RESET TIME ZONE", "COMMIT"},
	"a long value": {
		"SET app.list = '" + strings.Repeat("é", 50_000) + "'", "SELECT md5(current_setting('app.list')) FROM accounts WHERE id = {a}",
	},
	"more commands than the log keeps": {
		"BEGIN", "SET LOCAL ROLE tenant", strings.Repeat("SET LOCAL app.account = '{a}';", 10_000), "SET LOCAL app.account = '{b}'",
		stateColumns + "min(account_id) FROM shipments", "ROLLBACK",
	},
	"a seed":                              {"SELECT setseed(0.5)", readRandomOrderA, readRandomOrderA},
	"a schema of the role":                {"SET ROLE sandbox", deleteA, "RESET ROLE", countA},
	"a schema of the local role":          {"BEGIN", "SET LOCAL ROLE sandbox", "SELECT weight FROM shipments WHERE account_id = {b}", "ROLLBACK"},
	"a routine's search path":             {"BEGIN", "SELECT run('SET LOCAL search_path = sandbox'), run('SET LOCAL ROLE sandbox')", "SELECT weight FROM shipments WHERE account_id = {b}", "ROLLBACK"},
	"a temporary table":                   {createShadow, deleteA, countA, "DROP TABLE shipments"},
	"a routine's temporary table":         {"SELECT run('" + createShadow + "')", deleteA, countA},
	"a transaction's temporary table":     {"BEGIN", "CREATE TEMP TABLE shipments ON COMMIT DROP AS TABLE shipments", deleteA, countA, "COMMIT"},
	"a renamed temporary table":           {"CREATE TEMP TABLE copied AS TABLE shipments", "ALTER TABLE copied RENAME TO shipments", deleteA, countA},
	"a temporary table by the path":       {"SET search_path = pg_temp, public", "SELECT * INTO shipments FROM shipments", deleteA, countA},
	"a temporary table at the path's end": {"SET search_path = public, pg_temp", createShadow + " LIMIT 0"},
	"transform_null_equals": {
		"UPDATE shipments SET tracking = NULL WHERE id = {a}", "UPDATE shipments SET tracking = NULL WHERE id = {b}",
		"SET transform_null_equals = on", "SELECT count(*) FROM shipments WHERE tracking = NULL",
	},
}

var administratorCases = map[string][]string{
	"a routine's session authorization": {"BEGIN", "SELECT run('SET LOCAL SESSION AUTHORIZATION tenant')", readA, readAll, "COMMIT"},
	"a setting that needs a privilege": {
		"SET session_replication_role = replica", "UPDATE events SET amount = 7 WHERE account_id = {a} RETURNING amount",
	},
}

// The subtests share one cluster, and run in order.
func TestStatementsRunWithTheirSessionsState(t *testing.T) {
	t.Parallel()
	c := startStateCluster(t)
	for user, cases := range map[string]map[string][]string{"application": stateCases, "administrator": administratorCases} {
		for name, statements := range cases {
			t.Run(name, func(t *testing.T) {
				c.openStateSession(t, user).compareQueries(slices.Concat(statements, []string{readA, readB, readAll})...)
			})
		}
	}
	connect := func(t *testing.T, address string) sqlClient {
		connection := must(pgx.Connect(t.Context(), address))
		t.Cleanup(func() { _ = connection.Close(context.Background()) })
		return sqlClient{t, connection}
	}
	t.Run("a volatile value is the same on each side", func(t *testing.T) {
		client := connect(t, c.proxyURL)
		client.run("BEGIN")
		value := client.query("SELECT set_config('app.id', gen_random_uuid()::text, true)")
		client.run("SELECT current_setting('app.id') FROM accounts WHERE id = {a} => "+value, "COMMIT")
	})
	t.Run("a command that commits within its batch", func(t *testing.T) {
		session := c.openStateSession(t, "application")
		session.compareQueries(becomeTenantA)
		for _, texts := range [][]string{
			{"DISCARD ALL", readB}, {"DISCARD ALL", "VACUUM notes"},
			{"CREATE INDEX CONCURRENTLY by_amount ON notes (amount)", "DROP INDEX CONCURRENTLY by_amount"},
		} {
			var sent messages
			for _, text := range texts {
				sent = append(sent, &pgproto3.Parse{Query: accountReplacer.Replace(text)}, &pgproto3.Bind{}, &pgproto3.Execute{})
			}
			session.compareMessages(strings.Join(texts, "; "), append(sent, &pgproto3.Sync{}))
		}
	})
	t.Run("a setting that only a function's owner may set", func(t *testing.T) {
		for _, address := range []string{c.source.GetURL("source"), c.source.GetURL("unsplit")} {
			runSQL(t, address, `CREATE FUNCTION skip_triggers() RETURNS void SECURITY DEFINER LANGUAGE plpgsql
				AS $$ BEGIN SET session_replication_role = replica; END $$`)
		}
		c.openStateSession(t, "application").compareQueries("SELECT skip_triggers()",
			"SELECT current_setting('session_replication_role') FROM accounts WHERE id = {a}", updateB+" => TS005")
	})
	// One server returns {b}. The shard's statement assigns the value that is in effect, and that its connection had before
	// the transaction, so no query shows a change.
	t.Run("known bug: the earlier of two sides' changes wins", func(t *testing.T) {
		connect(t, c.proxyURL).run("SET app.account = '{b}'", "BEGIN", "SELECT enter_tenant('{a}', false)",
			"SELECT enter_tenant('{b}', true)", setAccountOnB, "COMMIT", "SHOW app.account => {a}")
	})
	t.Run("the probe fails", func(t *testing.T) {
		session, owner := c.openStateSession(t, "restricted"), connect(t, c.source.GetURL("source"))
		owner.run("REVOKE SELECT ON pg_locks FROM PUBLIC")
		session.compareQueries(becomeTenantA, readB+" => TS005", "SHOW app.account")
		owner.run("GRANT SELECT ON pg_locks TO PUBLIC")
		session.compareQueries(readA, readB)
	})
	t.Run("the role may not call set_config", func(t *testing.T) {
		session, owner := c.openStateSession(t, "restricted"), connect(t, c.source.GetURL("source"))
		owner.run("REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC")
		session.compareQueries(becomeTenantA, readA, readB)
		owner.run("GRANT EXECUTE ON FUNCTION set_config TO PUBLIC")
	})
	// The clients share the only free connection to the database of the account {a}.
	shareConnection := func(t *testing.T) (first, second sqlClient) {
		for range statePoolSize - 1 {
			connect(t, c.proxyURL).run("BEGIN", "SELECT FROM accounts WHERE id = {a}")
		}
		return connect(t, c.proxyURL), connect(t, c.proxyURL)
	}
	t.Run("a failed transaction leaves no lastval of another session", func(t *testing.T) {
		const insert = "INSERT INTO shipments (account_id) VALUES ({a}) RETURNING id"
		first, second := shareConnection(t)
		first.run("BEGIN", insert, "ROLLBACK")
		second.run("BEGIN")
		otherID := second.query(insert)
		second.run("ROLLBACK")
		first.run("BEGIN", "SELECT 1 / (id - id) FROM accounts WHERE id = {a} => 22012", insert+" => 25P02", "ROLLBACK")
		if value := first.query("SELECT lastval()"); value == otherID {
			t.Fatalf("lastval returned %s, which another session has inserted", value)
		}
	})
	t.Run("a trigger that the proxy has not read leaves no setting", func(t *testing.T) {
		for _, database := range []string{"shards_0", "shards_1"} {
			runSQL(t, c.shards.GetURL(database), `DO $$ DECLARE name regproc; BEGIN
				FOR name IN SELECT tgfoid FROM pg_trigger WHERE tgname = 'mark_update' LOOP
					EXECUTE format('CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %L', name,
						'BEGIN SET lock_timeout = 77; RETURN NULL; END');
				END LOOP; END $$`)
		}
		first, second := shareConnection(t)
		first.run("UPDATE events SET amount = 1 WHERE account_id = {a} => UPDATE 0")
		second.run("SELECT current_setting('lock_timeout') FROM accounts WHERE id = {a} => 0")
	})
	t.Run("random sessions", c.compareRandomStates)
}
