package proxy

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/pgroute"
)

const rulesSchema = `CREATE FUNCTION add_note(id int8) RETURNS void LANGUAGE plpgsql
		AS $$ BEGIN EXECUTE 'INS' || 'ERT INTO no' || 'tes VALUES ($1, 0)' USING id; END $$;
	SELECT setval('accounts_id_seq', 100), setval('shipments_id_seq', 100), setval('events_id_seq', 100)`

// sqlClient runs texts in which {a} and {b} are accounts of two shards. Each also is the id of one of their shipments.
type sqlClient struct {
	*testing.T
	*pgx.Conn
}

// findAccount returns the first account of a shard.
func findAccount(shard int) string {
	for account := range accountCount {
		if pgroute.ComputeShard(strconv.Itoa(account), freightShardCount) == shard {
			return strconv.Itoa(account)
		}
	}
	panic(fmt.Sprint("no account is in shard ", shard))
}

var accountReplacer = strings.NewReplacer("{a}", findAccount(1), "{b}", findAccount(2))

// query returns the values of the last result, or the SQLSTATE.
func (c sqlClient) query(sql string) string {
	results, err := c.PgConn().Exec(c.Context(), accountReplacer.Replace(sql)).ReadAll()
	if failure, isFailure := errors.AsType[*pgconn.PgError](err); isFailure {
		return failure.Code
	}
	if err != nil {
		return err.Error()
	}
	last := results[len(results)-1]
	if len(last.Rows) == 0 {
		return last.CommandTag.String()
	}
	return strings.Trim(fmt.Sprintf("%s", last.Rows), "[]")
}

// run takes texts of the form "SQL" or "SQL => expected". The first form has to succeed.
func (c sqlClient) run(steps ...string) {
	c.Helper()
	for _, step := range steps {
		sql, expected, hasExpected := strings.Cut(step, " => ")
		if !hasExpected {
			if _, err := c.PgConn().Exec(c.Context(), accountReplacer.Replace(sql)).ReadAll(); err != nil {
				c.Fatalf("%s: %v", sql, err)
			}
		} else if actual := c.query(sql); actual != accountReplacer.Replace(expected) {
			c.Fatalf("%s returned %q, expected %q", sql, actual, expected)
		}
	}
}

// The subtests share one cluster, and run in order.
func TestRoutingRules(t *testing.T) {
	t.Parallel()
	c := createFreightServers(t)
	runSQL(t, c.sourceURL, freightSchema+";"+rulesSchema)
	c.startNodes(false, freightGroupFlags...)
	runCase := func(name string, run func(client sqlClient)) {
		t.Run(name, func(t *testing.T) {
			connection := must(pgx.Connect(t.Context(), c.proxyURL))
			defer func() { _ = connection.Close(context.Background()) }()
			run(sqlClient{t, connection})
		})
	}
	beforeStart := sqlClient{t, c.connect(c.proxyURL)}
	beforeStart.run("BEGIN", "SELECT count(*) FROM notes")
	c.runCommand("start")
	c.runCommand("wait", "--until", "ready")
	cutOver := []string{"cutover", "--relax-constraints", "--accept-unsupported-queries"}

	runCase("transactions that are open during the cutover", func(reader sqlClient) {
		snapshot, writer := sqlClient{reader.T, c.connect(c.proxyURL)}, sqlClient{reader.T, c.connect(c.proxyURL)}
		reader.run("BEGIN", "SET LOCAL app.label = 'kept'", "SAVEPOINT s", "SELECT weight FROM shipments WHERE id = {a} => 0")
		snapshot.run("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT sum(weight) FROM shipments => 0")
		writer.run("BEGIN", "INSERT INTO notes VALUES (1, 0)")
		c.runHandoff(cutOver...)
		reader.run("UPDATE shipments SET weight = 9 WHERE id = {a}", "ROLLBACK TO s",
			"UPDATE shipments SET weight = weight + 1 WHERE id = {a} RETURNING current_setting('app.label') => kept", "COMMIT")
		snapshot.run("SELECT weight FROM shipments WHERE id = {a} => 0",
			"UPDATE shipments SET weight = 2 WHERE id = {a} => 40001", "COMMIT => ROLLBACK")
		writer.run("SELECT weight FROM shipments WHERE id = {a} => 1",
			"UPDATE shipments SET weight = 2 WHERE id = {a} => TS005", "COMMIT => ROLLBACK", "SELECT count(*) FROM notes => 1")
		beforeStart.run("SELECT weight FROM shipments WHERE id = {a} => 1", "COMMIT",
			"UPDATE shipments SET weight = 0 WHERE id = {a} => UPDATE 1")
	})
	runCase("a refusal applies nothing", func(client sqlClient) {
		for _, refused := range []string{
			"UPDATE shipments SET weight = 5 WHERE id = {b}", "INSERT INTO notes VALUES (2, 0)", "SELECT count(*) FROM shipments",
			"UPDATE shipments SET account_id = {b} WHERE id = {a}", "UPDATE carriers SET rate = 5", "SELECT add_note(2)",
			"PREPARE TRANSACTION 'name'",
		} {
			client.run("BEGIN", "UPDATE shipments SET weight = 5 WHERE id = {a}", refused+" => TS005", "COMMIT",
				"UPDATE shipments SET weight = 5 WHERE id = {a}; "+refused+" => TS005",
				"SELECT sum(weight), (SELECT count(*) FROM notes), (SELECT rate FROM carriers) FROM shipments => 0 1 0")
		}
	})
	runCase("a write that no plan shows binds the transaction", func(client sqlClient) {
		client.run("BEGIN", "SELECT add_note(3)", "SELECT weight FROM shipments WHERE id = {a} => 0", "COMMIT",
			"DELETE FROM notes WHERE id = 3 => DELETE 1")
	})
	runCase("the client names the key", func(client sqlClient) {
		const update = "UPDATE shipments SET weight = weight WHERE account_id + 0 = {a}"
		client.run(update+" => TS005", "/* tablesplit.shard_key='{a}' */ "+update+" => UPDATE 4",
			"BEGIN", "SET LOCAL tablesplit.shard_key = {a}", update+" => UPDATE 4", "COMMIT", update+" => TS005",
			"BEGIN", "SELECT set_config('tablesplit.shard_key', '{a}', true)", update+" => UPDATE 4", "COMMIT",
			"SET tablesplit.shard_key = 'none'", update+" => 22023", "SET tablesplit.shard_key = {a}", update+" => UPDATE 4")
		rows := strings.NewReader(accountReplacer.Replace("1000\t{a}\n"))
		must(client.PgConn().CopyFrom(client.Context(), rows, "COPY shipments (id, account_id) FROM STDIN"))
		client.run("RESET ALL", update+" => TS005", "DELETE FROM shipments WHERE id = 1000 => DELETE 1")
	})
	runCase("generated ids", func(client sqlClient) {
		shards := map[int]bool{}
		for range 30 {
			client.run("BEGIN")
			account := client.query("INSERT INTO accounts DEFAULT VALUES RETURNING id")
			shipment := client.query("INSERT INTO shipments (account_id) VALUES (" + account + ") RETURNING id")
			client.run("SELECT lastval() => "+shipment, "COMMIT", "SELECT currval('shipments_id_seq') => "+shipment,
				"DELETE FROM shipments WHERE id = "+shipment+" RETURNING account_id => "+account)
			shards[pgroute.ComputeShard(account, freightShardCount)] = true
		}
		if len(shards) == 1 {
			client.Fatal("all new accounts are in one shard")
		}
	})
	runCase("a session's state on the source outlasts statements on a shard", func(client sqlClient) {
		other := sqlClient{client.T, c.connect(c.proxyURL)}
		client.run("LISTEN changes", "CREATE TEMP TABLE scratch AS SELECT 7", "BEGIN", "SELECT pg_advisory_xact_lock(5)",
			"DECLARE reader CURSOR FOR SELECT id FROM shipments WHERE account_id = {b} ORDER BY id", "NOTIFY changes, 'sent'",
			"UPDATE shipments SET weight = 0 WHERE id = {a}", "SET work_mem = '9MB'", "FETCH reader => {b}", "TABLE notes => 0 0")
		other.run("SELECT pg_try_advisory_xact_lock(5) => f")
		client.run("COMMIT", "SELECT current_setting('work_mem') FROM scratch => 9MB")
		other.run("SELECT pg_try_advisory_xact_lock(5) => t")
		if notification := must(client.WaitForNotification(client.Context())); notification.Payload != "sent" {
			client.Fatalf("the notification is %+v", notification)
		}
	})
	runCase("SQL's PREPARE", func(client sqlClient) {
		client.run("PREPARE weigh (int8, int8) AS UPDATE shipments SET weight = $2 WHERE id = $1 RETURNING weight",
			"PREPARE total AS SELECT sum(weight) FROM shipments", "EXECUTE weigh({a}, 3) => 3", "EXECUTE weigh({b}, 4) => 4",
			"EXECUTE total => 7", "EXECUTE weigh({a}, 0) => 0", "EXECUTE weigh({b}, 0) => 0", "EXECUTE weigh(999, 1) => UPDATE 0",
			"DEALLOCATE weigh", "EXECUTE weigh({a}, 3) => 26000")
	})
	runCase("arrays of an enum in binary format", func(client sqlClient) {
		client.TypeMap().RegisterTypes(must(client.LoadTypes(client.Context(), []string{"stage", "_stage"})))
		stage, _ := client.TypeMap().TypeForName("stage")
		value := fmt.Appendf(nil, "\x00\x00\x00\x01\x00\x00\x00\x00%s\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x06moving",
			[]byte{byte(stage.OID >> 24), byte(stage.OID >> 16), byte(stage.OID >> 8), byte(stage.OID)})
		update := accountReplacer.Replace("UPDATE shipments SET history = $1 WHERE id = {a} RETURNING history")
		prepared := must(client.PgConn().Prepare(client.Context(), "update", update, nil))
		result := client.PgConn().ExecPrepared(client.Context(), prepared.Name, [][]byte{value}, []int16{1}, []int16{1}).Read()
		if result.Err != nil || string(result.Rows[0][0]) != string(value) {
			client.Fatalf("the update returned %q and %v, expected %q", result.Rows, result.Err, value)
		}
	})
	runCase("a lookup runs as the client's role", func(client sqlClient) {
		runSQL(client.T, c.source.GetURL("source"), "CREATE ROLE guest; GRANT guest TO application")
		runSQL(client.T, c.shards.GetURL("postgres"), "CREATE ROLE guest; GRANT guest TO application")
		client.run("SET ROLE guest", "SELECT count(*) FROM shipments WHERE id = 999 => 42501",
			"SELECT count(*) FROM shipments WHERE account_id = {a} => 42501", "RESET ROLE")
	})
	runCase("DDL that the split cannot follow is refused", func(client sqlClient) {
		for _, refused := range []string{
			"ALTER TABLE shipments RENAME weight TO mass", "ALTER TABLE events ADD noise float8 DEFAULT random()",
			"ALTER TABLE shipments ALTER weight TYPE int4", "DROP TABLE events", "ALTER TABLE events DROP account_id CASCADE",
			"ALTER TABLE shipments ADD number serial", "CREATE UNIQUE INDEX ON events (shipment_id)",
			"CREATE UNIQUE INDEX CONCURRENTLY ON events (shipment_id)", "ALTER TYPE stage RENAME VALUE 'new' TO 'fresh'",
			"ALTER TABLE shipments DISABLE TRIGGER USER", "ALTER TABLE events ADD note int8 REFERENCES notes",
			"ALTER TABLE shipments DROP history; ALTER TABLE shipments ADD history int",
		} {
			client.run(refused+" => TS005", "BEGIN", "INSERT INTO notes VALUES (4, 0)", refused+" => TS005", "COMMIT => ROLLBACK")
		}
		client.run("SELECT sum(weight), count(history), (SELECT count(*) FROM events) FROM shipments => 0 48 24")
	})
	runCase("DDL reaches the shards", func(client sqlClient) {
		client.run("ALTER TYPE stage ADD VALUE 'lost'", "UPDATE shipments SET stage = 'lost' WHERE id = {a} => UPDATE 1",
			"CREATE INDEX CONCURRENTLY by_weight ON shipments (weight)", "ALTER TABLE shipments ADD extra int DEFAULT 4",
			"UPDATE shipments SET extra = extra + 1 WHERE id = {b} RETURNING extra => 5", "SELECT sum(extra) FROM shipments => 193",
			"ALTER TABLE shipments DROP extra", "ALTER TABLE shipments ADD extra int => TS005",
			"UPDATE shipments SET weight = 1 WHERE id = {b}", "SELECT sum(weight) FROM shipments => 1")
	})
	runCase("a read across shards waits, and can be canceled", func(client sqlClient) {
		c.runCommand("pause", "total")
		client.run("UPDATE shipments SET weight = 2 WHERE id = {b} => UPDATE 1")
		result := make(chan string, 1)
		go func() { result <- client.query("SELECT sum(weight) FROM shipments") }()
		for isDone := false; !isDone; {
			select {
			case code := <-result:
				if isDone = true; code != "57014" {
					client.Fatalf("the read returned %q while the total table was paused", code)
				}
			case <-time.After(300 * time.Millisecond):
				_ = client.PgConn().CancelRequest(client.Context())
			}
		}
		c.runCommand("resume", "total")
		client.run("SELECT sum(weight) FROM shipments => 2")
	})
}
