package proxy

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/pgroute"
)

const ddlSchema = `CREATE TABLE labels (id int8 PRIMARY KEY, shipment_id int8 NOT NULL REFERENCES shipments, code text);
	CREATE TABLE scans (id int8, account_id int8 NOT NULL, year int, month int, PRIMARY KEY (account_id, id, year, month)) PARTITION BY LIST (year);
	CREATE TABLE scans_1 PARTITION OF scans FOR VALUES IN (1) PARTITION BY LIST (month);
	CREATE TABLE scans_1_1 PARTITION OF scans_1 FOR VALUES IN (1);
	CREATE TABLE old_scans (LIKE scans INCLUDING ALL);
	INSERT INTO old_scans VALUES (1, 1, 0, 0);
	CREATE TABLE archive (weight int8);
	CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO archive VALUES (1); RETURN NULL; END';
	CREATE FUNCTION grant_read() RETURNS void LANGUAGE plpgsql AS 'BEGIN GRANT SELECT ON shipments TO reader; END';
	CREATE PROCEDURE fill_notes() LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'UPDATE notes SET amount = 1'; COMMIT; END $$`

// runOnServers runs sql as the superuser of each server.
func (c *freightCluster) runOnServers(sql string) {
	for _, server := range []*pgserver.Server{c.source, c.shards} {
		runSQL(c.T, server.GetURL("postgres"), sql)
	}
}

// The subtests share one cluster, and run in order.
func TestDDLChangesEveryWriteSideOrNone(t *testing.T) {
	t.Parallel()
	c := createFreightServers(t)
	c.runOnServers("CREATE ROLE reader; GRANT reader TO application; CREATE ROLE team; CREATE ROLE member; GRANT team TO member")
	runSQL(t, c.source.GetURL("postgres"), "CREATE ROLE only_on_source ROLE application; GRANT team TO application WITH ADMIN OPTION")
	runSQL(t, c.sourceURL, freightSchema+";"+ddlSchema)
	c.startNodes(false, append(strings.Fields("--colocate labels --colocate scans"), freightGroupFlags...)...)
	c.runCommand("prepare")
	c.runCommand("start")
	c.runCommand("wait", "--until", "ready")
	c.runHandoff("cutover", "--relax-constraints", "--accept-unsupported-queries")
	runCase := func(name string, run func(client, other sqlClient)) {
		t.Run(name, func(t *testing.T) {
			client, other := sqlClient{t, c.connect(c.proxyURL)}, sqlClient{t, c.connect(c.proxyURL)}
			defer func() { _, _ = client.Close(context.Background()), other.Close(context.Background()) }()
			run(client, other)
		})
	}
	const readAsReader = "SET LOCAL ROLE reader; SELECT count(*) FROM shipments WHERE account_id = {a}"

	runCase("a failed migration is rolled back", func(client, other sqlClient) {
		client.run("BEGIN", "ALTER TABLE shipments ADD priority int NOT NULL DEFAULT 5",
			"SELECT min(priority) FROM shipments WHERE account_id = {a} => 5", "SELECT sum(priority) FROM shipments => 240",
			"SELECT missing FROM shipments WHERE account_id = {a} => 42703")
		other.run("UPDATE shipments SET weight = 0 WHERE id = {a} => UPDATE 1")
		client.run("ROLLBACK => ROLLBACK", "SELECT priority FROM shipments WHERE account_id = {a} => 42703")
	})
	runCase("what migrate refuses is rolled back", func(client, _ sqlClient) {
		client.run("ALTER TABLE labels ADD note text", "ALTER TABLE labels DROP note")
		for _, refused := range []string{
			"CREATE TRIGGER audit AFTER UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION audit()",
			"CREATE POLICY noted ON shipments USING (id IN (SELECT id FROM notes))",
			"CREATE POLICY local ON shipments TO only_on_source USING (true)",
			"ALTER TYPE stage RENAME TO phase", "ALTER SEQUENCE shipments_id_seq RENAME TO shipment_ids",
			"DROP TABLE scans_1_1", "ALTER TABLE scans_1_1 RENAME TO january", "ALTER TABLE scans ATTACH PARTITION old_scans FOR VALUES IN (0)",
			"ALTER TABLE labels DROP CONSTRAINT labels_shipment_id_fkey", "ALTER TABLE labels ADD note text",
			"ALTER TABLE carriers ADD shipment_id int8 REFERENCES shipments",
			"DO $$ BEGIN ALTER TABLE labels RENAME code TO name; COMMIT; END $$",
			"DO $$ BEGIN EXECUTE 'ALTER TABLE lab' || 'els RENAME code TO name'; END $$",
			`CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN NEW; END';
				GRANT CREATE ON SCHEMA public TO only_on_source; ALTER FUNCTION keep OWNER TO only_on_source;
				CREATE TRIGGER keep BEFORE UPDATE ON labels FOR EACH ROW EXECUTE FUNCTION keep()`,
			"DECLARE open CURSOR FOR SELECT id FROM shipments WHERE account_id = {a}; ALTER TABLE labels ADD other text",
			"BEGIN; ALTER TABLE labels ADD other text; PREPARE TRANSACTION 'ddl'",
		} {
			client.run(refused + " => TS005")
		}
		client.run("INSERT INTO labels (id, shipment_id, code) VALUES (1, {a}, 'x')", "SELECT count(code) FROM labels => 1")
	})
	runCase("what migrate accepts is committed", func(client, _ sqlClient) {
		client.run("CREATE UNIQUE INDEX by_code ON labels (shipment_id, code)", "INSERT INTO labels VALUES (2, {a}, 'x') => 23505",
			"BEGIN", "ALTER TABLE labels DROP CONSTRAINT labels_shipment_id_fkey",
			"ALTER TABLE labels ADD CONSTRAINT labels_parent FOREIGN KEY (shipment_id) REFERENCES shipments", "COMMIT => COMMIT",
			"CREATE TABLE scans_2 PARTITION OF scans FOR VALUES IN (2)", "INSERT INTO scans VALUES (1, {a}, 2, 2) => INSERT 0 1",
			"CALL fill_notes()", "CREATE DATABASE scratch => 42501", "CREATE INDEX CONCURRENTLY ON notes (amount)")
	})
	runCase("privileges reach the shards however they change", func(client, _ sqlClient) {
		for _, change := range [][2]string{
			{"GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader", "DO $$ BEGIN REVOKE SELECT ON shipments FROM reader; END $$"},
			{"SELECT grant_read()", "DROP OWNED BY reader"},
			{"GRANT SELECT ON shipments TO reader", "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM reader"},
		} {
			client.run(change[0], readAsReader+" => 4", change[1], readAsReader+" => 42501")
		}
		client.run("SELECT grant_read()")
		runSQL(client.T, c.sourceURL, "REVOKE SELECT ON shipments FROM reader")
		c.connectClient(client, c.shards.GetURL("shards_1")).waitUntil("SELECT NOT has_table_privilege('reader', 'shard_1.shipments', 'SELECT')")
	})
	runCase("a role loses a right on the shards' server first", func(client, _ sqlClient) {
		client.run("GRANT team TO reader", "REVOKE team FROM reader", "GRANT team TO member")
		runSQL(client.T, c.source.GetURL("postgres"), "REVOKE team FROM member")
		client.run("ALTER GROUP team DROP USER member => TS005")
		runSQL(client.T, c.shards.GetURL("postgres"), "REVOKE team FROM member")
		client.run("ALTER GROUP team DROP USER member")
	})
	runCase("DDL sees every write, and holds the later ones", func(client, other sqlClient) {
		other.run("UPDATE shipments SET weight = 77 WHERE id = {a}", "UPDATE shipments SET history = NULL WHERE id = {b}")
		client.run("ALTER TABLE shipments ADD CHECK (weight < 50) => 23514", "ALTER TABLE shipments ALTER history SET NOT NULL => 23502")
		other.run("UPDATE shipments SET history = '{}' WHERE id = {b}")
		client.run("BEGIN", "ALTER TABLE shipments ALTER history SET NOT NULL")
		nullWrite := other.start("UPDATE shipments SET history = NULL WHERE account_id = {b}")
		client.run("INSERT INTO archive SELECT max(weight) FROM shipments RETURNING weight => 77", "COMMIT => COMMIT")
		other.requireResult(nullWrite, "23502")

		client.run("BEGIN", "DROP INDEX by_code", "CREATE UNIQUE INDEX by_live_code ON labels (shipment_id, code) WHERE code <> ''")
		duplicate := other.start("INSERT INTO labels VALUES (3, {a}, 'x', {a})")
		client.run("COMMIT => COMMIT")
		other.requireResult(duplicate, "23505")
	})
	runCase("a pause that nothing needs ends before its transaction", func(client, other sqlClient) {
		const write = "UPDATE accounts SET balance = 1 WHERE id = {a} => UPDATE 1"
		client.run("BEGIN", "CREATE INDEX ON labels (code)")
		other.run(write)
		client.run("ROLLBACK", "BEGIN", "SAVEPOINT attempt", "ALTER TABLE labels ADD CHECK (code <> '')", "ROLLBACK TO attempt")
		other.run(write)
		client.run("ROLLBACK", "DO $$ BEGIN CREATE TEMP TABLE totals ON COMMIT DROP AS SELECT count(*) FROM shipments; END $$")
	})
	runCase("a new foreign key finds the reference row of its own transaction", func(client, _ sqlClient) {
		client.run("BEGIN", "INSERT INTO carriers VALUES (9, 0)", "ALTER TABLE labels ADD carrier_id int8 DEFAULT 9 REFERENCES carriers",
			"COMMIT => COMMIT", "UPDATE labels SET carrier_id = 8 WHERE account_id = {a} => 23503")
	})
	runCase("DDL that cannot see every write is refused", func(client, other sqlClient) {
		c.runCommand("pause", "total")
		other.run("UPDATE shipments SET weight = 99 WHERE id = {a}")
		client.run("ALTER TABLE shipments ADD CHECK (weight < 90) => TS002")
		c.runCommand("resume", "total")
	})
	runCase("DDL waits for a long reader of a shard before it locks the source", func(client, other sqlClient) {
		reader := c.connectClient(client, c.shards.GetURL("shards_1"))
		reader.run("BEGIN", "LOCK shard_1.shipments IN ACCESS SHARE MODE")
		result := client.start("ALTER TABLE shipments ADD waited int")
		other.run("UPDATE shipments SET weight = 1 WHERE id = {b}", "SELECT sum(weight) FROM shipments => 100")
		reader.run("COMMIT")
		client.requireResult(result, "ALTER TABLE")
	})
	runCase("a transaction that waits for the total table does not fail the DDL that has locked it", func(client, other sqlClient) {
		// The reader delays ALTER TABLE, and the stream queues behind that.
		reader, source := c.connectClient(client, c.sourceURL), c.connectClient(client, c.source.GetURL("source"))
		reader.run("BEGIN", "LOCK accounts IN ACCESS SHARE MODE")
		altered := client.runInBackground("ALTER TABLE accounts ADD region int", false)
		source.waitUntil("SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock')")
		other.run("UPDATE accounts SET balance = 3 WHERE id = {b}", "BEGIN", "UPDATE accounts SET balance = 3 WHERE id = {a}")
		lookup := other.start("SELECT id FROM shipments WHERE id = -5")
		reader.run("COMMIT")
		other.requireResult(lookup, "SELECT 0")
		other.run("COMMIT")
		client.requireResult(altered, "")
	})
	runCase("a session that a migration needs does not wait for it", func(client, other sqlClient) {
		other.run("BEGIN", "SELECT pg_advisory_xact_lock(7)")
		client.run("BEGIN", "ALTER TABLE shipments ADD CHECK (weight < 1000)")
		locked := client.start("SELECT pg_advisory_xact_lock(7), 1")
		other.run("UPDATE shipments SET weight = 1 WHERE account_id = {b} => 40P01", "ROLLBACK")
		client.requireResult(locked, " 1")
		client.run("ROLLBACK")

		// The test requests the lock of the migration's ALTER TABLE itself, because that has a short timeout.
		migrator := c.connectClient(client, c.shards.GetURL("shards_1"))
		other.run("BEGIN", "SELECT pg_advisory_xact_lock(7)")
		c.runCommand("pause", "total")
		defer c.runCommand("resume", "total")
		client.run("UPDATE accounts SET balance = 1 WHERE id = {b}", "BEGIN", "UPDATE shipments SET weight = weight WHERE account_id = {a}")
		locked = client.start("SELECT pg_advisory_xact_lock(7), 1")
		altered := migrator.start("BEGIN; LOCK shard_1.shipments; COMMIT")
		other.run("SELECT count(*) FROM shipments => 40P01", "ROLLBACK")
		client.requireResult(locked, " 1")
		client.run("ROLLBACK")
		migrator.requireResult(altered, "COMMIT")
	})
	runCase("a change that a function hides does not commit beside a shard's write", func(client, _ sqlClient) {
		const write = "UPDATE accounts SET balance = 2 WHERE id = {a}"
		client.run("BEGIN", "SELECT grant_read()", write+" => TS005", "ROLLBACK", write+"; SELECT grant_read() => TS005")
	})
	runCase("a type of migrate has the source's OID at once", func(client, _ sqlClient) {
		client.run("SELECT id FROM shipments WHERE account_id = {a}")
		c.runMigration("CREATE TYPE state AS ENUM ('open'); ALTER TABLE labels ADD state state DEFAULT 'open'")
		result := client.PgConn().ExecParams(client.Context(), accountReplacer.Replace("SELECT state FROM labels WHERE account_id = {a}"), nil, nil, nil, nil).Read()
		if result.Err != nil {
			client.Fatal(result.Err)
		}
		client.run(fmt.Sprint("SELECT 'state'::regtype::oid => ", result.FieldDescriptions[0].DataTypeOID))
	})
	runCase("DDL follows a write in its transaction once the source is the write side", func(client, _ sqlClient) {
		c.runHandoff("rollback")
		client.run("BEGIN", "UPDATE labels SET code = 'y'", "ALTER TABLE labels ALTER code SET NOT NULL", "COMMIT => COMMIT")
		c.runCommand("verify")
		c.runHandoff("cutover", "--relax-constraints", "--accept-unsupported-queries")
	})
	runCase("DDL is refused while no migration can begin", func(client, _ sqlClient) {
		c.stopNodes(config.RoleController)
		client.run("ALTER TABLE shipments ADD CHECK (weight < 500) NOT VALID => TS002", "UPDATE accounts SET balance = 0 WHERE id = {a} => UPDATE 1")
		if err := c.openNodes().Start(c.Context()); err != nil {
			client.Fatal(err)
		}
	})
	runCase("a splitter completes the migration of a proxy that has died", func(client, _ sqlClient) {
		source := c.connectClient(client, c.source.GetURL("source"))
		requests := pgroute.GetMetadataSchema("public", "shipments") + ".migration_request"
		c.stopNodes(config.RoleSplitter)
		result := client.runInBackground("ALTER TABLE labels ADD orphan int DEFAULT 8", false)
		source.waitUntil("SELECT EXISTS (TABLE " + requests + ") AND EXISTS (SELECT FROM pg_attribute WHERE attname = 'orphan')")
		c.stopNodes(config.RoleProxy)
		if <-result == "" {
			client.Fatal("the commit was acknowledged before the shards had the column")
		}
		if err := c.openNodes().Start(c.Context()); err != nil {
			client.Fatal(err)
		}
		c.connectClient(client, c.shards.GetURL("shards_1")).waitUntil("SELECT count(*) = 2 FROM pg_attribute WHERE attname = 'orphan'")
		source.waitUntil("SELECT NOT EXISTS (TABLE " + requests + ")")
		c.waitForProxies()
	})
	// Expected to fail: see journal/ddl-by-effect.md. The case passes while the rename cannot be rolled back.
	runCase("known bug: a block commits by itself what migrate refuses", func(client, other sqlClient) {
		client.run("DO $$ BEGIN EXECUTE 'ALTER TABLE lab' || 'els RENAME code TO name'; COMMIT; END $$ => 08007")
		other.run("SELECT count(*) FROM pg_attribute WHERE attrelid = 'labels'::regclass AND attname = 'name' => 1")
	})
}

func (c *freightCluster) runMigration(sql string) {
	path := filepath.Join(c.TempDir(), "migration.sql")
	if err := os.WriteFile(path, []byte(sql), 0o600); err != nil {
		c.Fatal(err)
	}
	c.runCommand("migrate", path)
}
