package proxy

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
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
	CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql
		AS $$ BEGIN PERFORM pg_notify('Events', NEW.amount::text); RETURN NULL; END $$;
	CREATE TRIGGER announce AFTER UPDATE ON events FOR EACH ROW EXECUTE FUNCTION announce();
	CREATE FUNCTION set_memory() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET LOCAL work_mem = '6MB'; END $$;
	CREATE TABLE labels (id int8 PRIMARY KEY, shipment_id int8 NOT NULL REFERENCES shipments DEFERRABLE);
	INSERT INTO labels SELECT id, id FROM shipments;
	ALTER TABLE accounts ADD name text UNIQUE;
	UPDATE accounts SET name = 'old' || id;
	CREATE TABLE boxes (id int8 PRIMARY KEY, account_id int8 NOT NULL);
	CREATE TABLE parts (id int8 PRIMARY KEY, box_id int8 NOT NULL REFERENCES boxes, account_id int8 NOT NULL);
	INSERT INTO boxes SELECT id, id FROM accounts;
	INSERT INTO parts SELECT id, id, id FROM accounts;
	CREATE TABLE lids (id int8 PRIMARY KEY, box_id int8 NOT NULL REFERENCES boxes);
	GRANT SELECT ON boxes TO PUBLIC;
	CREATE FUNCTION double(int8) RETURNS int8 IMMUTABLE RETURN 2 * $1;
	CREATE FUNCTION triple(int8) RETURNS int8 IMMUTABLE RETURN 3 * $1;
	ALTER TABLE lids ADD CHECK (triple(id) >= 0);
	ALTER TABLE boxes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY hidden ON boxes USING (false);
	CREATE TABLE stamps (id bigserial PRIMARY KEY, account_id int8 NOT NULL);
	CREATE FUNCTION hide_setting() RETURNS trigger LANGUAGE plpgsql
		AS $$ BEGIN EXECUTE format('SELECT set_%s(%L, %L, false)', 'config', 'lock_timeout', '77s'); RETURN NULL; END $$;
	CREATE TRIGGER hide_setting AFTER INSERT ON stamps FOR EACH ROW EXECUTE FUNCTION hide_setting();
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

var accountReplacer = strings.NewReplacer("{a}", findAccount(1), "{b}", findAccount(2), "{source}", findAccount(3))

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

// requireWait cancels a statement, which must not have ended by itself.
func (c sqlClient) requireWait(sql string) {
	result := make(chan string, 1)
	go func() { result <- c.query(sql) }()
	c.requireCanceled(sql, result)
}

// requireCanceled is requireWait for a statement that is running.
func (c sqlClient) requireCanceled(sql string, result <-chan string) {
	for {
		select {
		case code := <-result:
			if code != "57014" {
				c.Fatalf("%s returned %q instead of waiting", sql, code)
			}
			return
		case <-time.After(time.Second):
			_ = c.PgConn().CancelRequest(c.Context())
		}
	}
}

// The subtests share one cluster, and run in order.
func TestRoutingRules(t *testing.T) {
	t.Parallel()
	c := createFreightServers(t)
	runSQL(t, c.sourceURL, freightSchema+";"+rulesSchema)
	tables := strings.Fields("--colocate labels --colocate boxes --colocate parts --colocate lids --colocate stamps")
	c.startNodes(false, append(tables, freightGroupFlags...)...)
	runCase := func(name string, run func(client sqlClient)) {
		t.Run(name, func(t *testing.T) {
			connection := must(pgx.Connect(t.Context(), c.proxyURL))
			defer func() { _ = connection.Close(context.Background()) }()
			run(sqlClient{t, connection})
		})
	}
	runCase("a prepared statement outlasts the column that prepare adds", func(client sqlClient) {
		must(client.PgConn().Prepare(client.Context(), "labels", "SELECT * FROM labels WHERE id = 1", nil))
		for _, columnCount := range []int{2, 3} {
			client.run("BEGIN")
			result := client.PgConn().ExecPrepared(client.Context(), "labels", nil, nil, nil).Read()
			if result.Err != nil || len(result.FieldDescriptions) != columnCount {
				client.Fatalf("the result is %+v, expected %d columns", result, columnCount)
			}
			client.run("COMMIT => COMMIT")
			c.runCommand("prepare")
		}
	})
	runCase("queries reports a child that gets a parent of another key", func(client sqlClient) {
		c.runCommand("queries")
		// The proxy reads the catalog again at a function's first call.
		client.run("SELECT ascii('a')", "BEGIN", "UPDATE labels SET shipment_id = {b} WHERE id = {a}", "ROLLBACK")
		if _, err := c.tryCommand("queries"); err == nil || !strings.Contains(err.Error(), "changes a shard key") {
			client.Fatalf("queries returned %v", err)
		}
	})
	listener := sqlClient{t, c.connect(c.proxyURL)}
	listener.run(`LISTEN "Events"`)
	beforeStart := sqlClient{t, c.connect(c.proxyURL)}
	beforeStart.run("BEGIN", "SELECT count(*) FROM notes")
	c.runCommand("start")
	c.runCommand("wait", "--until", "ready")
	runCase("a connection to the source changes owners", func(client sqlClient) { c.requireNoInheritedState(client.T) })
	runCase("an operator changes a connection", func(client sqlClient) { c.requireNoStateOfOperator(client.T) })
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
	runCase("a connection to a shard changes owners", func(client sqlClient) { c.requireNoInheritedState(client.T) })
	runCase("a refusal applies nothing", func(client sqlClient) {
		for _, refused := range []string{
			"UPDATE shipments SET weight = 5 WHERE id = {b}", "INSERT INTO notes VALUES (2, 0)", "SELECT count(*) FROM shipments",
			"UPDATE shipments SET account_id = {b} WHERE id = {a}", "UPDATE carriers SET rate = 5", "SELECT add_note(2)",
			"UPDATE labels SET shipment_id = {b} WHERE id = {a}",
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
		rows := strings.NewReader(accountReplacer.Replace("copied\t{a}\n"))
		must(client.PgConn().CopyFrom(client.Context(), rows, "COPY shipments (tracking, account_id) FROM STDIN"))
		client.run("RESET ALL", update+" => TS005", "DELETE FROM shipments WHERE tracking = 'copied' => DELETE 1")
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
	runCase("a trigger's notification on a shard reaches the listeners", func(client sqlClient) {
		client.run(`LISTEN "Events"`, "UPDATE events SET amount = 7 WHERE id = {a}", `UNLISTEN "Events"`)
		client.run("UPDATE events SET amount = 8 WHERE id = {a}")
		ctx, cancel := context.WithTimeout(client.Context(), time.Minute)
		defer cancel()
		for _, expected := range []string{"7", "8"} {
			if notification, err := listener.WaitForNotification(ctx); err != nil || notification.Payload != expected {
				client.Fatalf("the notification is %+v, expected the payload %s: %v", notification, expected, err)
			}
		}
	})
	runCase("a binary parameter has the type that the server infers", func(client sqlClient) {
		for account := range accountCount {
			value := binary.BigEndian.AppendUint64(nil, math.Float64bits(float64(account)))
			const query = "SELECT count(*) FROM shipments WHERE weight::float8 <= $1 AND account_id = $1"
			result := client.PgConn().ExecParams(client.Context(), query, [][]byte{value}, nil, []int16{1}, nil).Read()
			if result.Err != nil || string(result.Rows[0][0]) != "4" {
				client.Fatalf("account %d has %s shipments, expected 4: %v", account, result.Rows, result.Err)
			}
		}
	})
	runCase("settings apply on every side", func(client sqlClient) {
		const read = "SELECT current_setting('app.label'), current_setting('work_mem') FROM shipments WHERE id = {a}"
		client.run("BEGIN", "SELECT set_config('app.label', id::text, true) FROM notes", read+" => 0 4MB",
			"SELECT set_memory()", read+" => 0 6MB", "COMMIT", read+" =>  4MB")
		runSQL(client.T, c.source.GetURL("source"), "ALTER ROLE application SET app.label = 'default'; ALTER ROLE application SET work_mem = '3MB'")
		defer runSQL(client.T, c.source.GetURL("source"), "ALTER ROLE application RESET ALL")
		sqlClient{client.T, c.connect(c.proxyURL + "&work_mem=2MB")}.run(read + " => default 2MB")
	})
	runCase("names that the planner does not qualify", func(client sqlClient) {
		client.run("BEGIN", "INSERT INTO events (shipment_id, account_id) VALUES ({a}, {a})",
			"SELECT currval(pg_get_serial_sequence('events', 'id')) = lastval() => t",
			"SET CONSTRAINTS labels_shipment_id_fkey IMMEDIATE", "SELECT count(*) FROM events WHERE shipment_id IS NULL => 0",
			"SELECT count(*) FROM events WHERE 1 = 0 => 0", "ROLLBACK")
	})
	runCase("a unique value is not inserted into a second shard", func(client sqlClient) {
		client.run("INSERT INTO shipments (id, account_id) VALUES ({a}, {b}) => 23505",
			"INSERT INTO shipments (id, account_id) SELECT {a}, {b} => TS005", "INSERT INTO accounts (name) VALUES ('new')")
		for account := range accountCount {
			client.run(fmt.Sprintf("INSERT INTO accounts (name) VALUES ('old%d') => 23505", account),
				"INSERT INTO accounts (name) VALUES ('new') => 23505")
		}
		// No lookup sees an uncommitted row, so only one shard's index can make the second insert wait.
		client.run("BEGIN", "INSERT INTO accounts (name) VALUES ('open')")
		other := sqlClient{client.T, c.connect(c.proxyURL)}
		other.requireWait("INSERT INTO accounts (name) VALUES ('open')")
		other.requireWait("INSERT INTO accounts (name) VALUES ('open') ON CONFLICT DO NOTHING")
		client.run("ROLLBACK")
	})
	runCase("a lookup finds what the statement would", func(client sqlClient) {
		for account := range accountCount {
			client.run(fmt.Sprintf("SELECT s.count FROM shipments s WHERE id = %d => 1", account+accountCount*3),
				fmt.Sprintf("DELETE FROM parts WHERE box_id = %d => DELETE 1", account))
		}
	})
	runCase("a chained commit of a reference table reaches the shards", func(client sqlClient) {
		other := sqlClient{client.T, c.connect(c.proxyURL)}
		client.run("BEGIN")
		for rate := range 5 {
			client.run(fmt.Sprint("UPDATE carriers SET rate = ", rate), "COMMIT AND CHAIN")
			other.run(fmt.Sprint("SELECT rate FROM shipments s JOIN carriers c ON c.id = carrier_id WHERE s.id = {a} => ", rate))
		}
		client.run("COMMIT")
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
	runCase("a child is inserted below a parent that a policy hides", func(client sqlClient) {
		for account := range accountCount {
			client.run(fmt.Sprintf("INSERT INTO lids VALUES (%[1]d, %[1]d) RETURNING account_id => %[1]d", account),
				fmt.Sprintf("DELETE FROM lids WHERE id = %d => DELETE 1", account))
		}
		client.run("INSERT INTO lids VALUES (99, 99) => 23503", "INSERT INTO lids VALUES (98, {a}), (99, {b}) => TS005")
		// A role that may not insert cannot tell from TS005 that another shard has the parent.
		for role, expected := range map[string]string{"application": "TS005", "guest": "42501"} {
			client.run("BEGIN", "UPDATE shipments SET weight = 0 WHERE id = {a}", "SET LOCAL ROLE "+role,
				"INSERT INTO lids VALUES (99, {b}) => "+expected, "ROLLBACK")
		}
	})
	runCase("a write can call only the functions that the shards have", func(client sqlClient) {
		client.run("BEGIN", "UPDATE shipments SET weight = triple(2) WHERE id = {a} RETURNING weight => 6",
			"UPDATE shipments SET weight = double(2) WHERE id = {a} => TS005", "ROLLBACK")
	})
	runCase("DDL that the split cannot follow is refused", func(client sqlClient) {
		for _, refused := range []string{
			"ALTER TABLE shipments RENAME weight TO mass", "ALTER TABLE events ADD noise float8 DEFAULT random()",
			"ALTER TABLE shipments ALTER weight TYPE int4", "DROP TABLE events", "ALTER TABLE events DROP account_id CASCADE",
			"ALTER TABLE shipments ADD number serial", "CREATE UNIQUE INDEX ON events (amount) WHERE amount < 0",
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
		client.requireWait("SELECT sum(weight) FROM shipments")
		c.runCommand("resume", "total")
		client.run("SELECT sum(weight) FROM shipments => 2")
	})
	runCase("a shard in an older epoch is not used", func(client sqlClient) {
		// As after a restore, the shard's connections end, and it shows an earlier epoch. Its reader must not see that.
		restored := c.shards.GetURL("shards_1")
		const view = "CREATE OR REPLACE VIEW %[1]s.route AS SELECT shard, epoch - %[2]d AS epoch, is_owner FROM %[1]s.ownership"
		metadata := pgroute.GetMetadataSchema("shard_1", "shipments")
		runSQL(client.T, restored, fmt.Sprintf(view, metadata, 2))
		runSQL(client.T, restored, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'application'")
		client.requireWait("SELECT count(*) FROM shipments WHERE account_id = {a}")
		client.requireWait("UPDATE shipments SET weight = 1 WHERE account_id = {a}")
		runSQL(client.T, restored, fmt.Sprintf(view, metadata, 0))
		client.run("SELECT count(*), sum(weight) FROM shipments WHERE account_id = {a} => 4 0")
	})
	runCase("a proxy that has missed the rollback and the abort", func(client sqlClient) {
		client.run("UPDATE shipments SET weight = 3 WHERE id = {a} => UPDATE 1")
		c.runHandoff("rollback")
		c.runCommand("abort")
		client.run("UPDATE shipments SET weight = weight + 1 WHERE id = {a} RETURNING weight => 4",
			"UPDATE shipments SET weight = 0 => UPDATE 48")
	})
}
