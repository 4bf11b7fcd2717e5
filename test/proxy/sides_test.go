package proxy

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/pgroute"
)

const sidesSchema = `ALTER TABLE accounts ADD name text UNIQUE;
	UPDATE accounts SET name = 'old' || id;
	ALTER TABLE events ADD created timestamptz DEFAULT CURRENT_TIMESTAMP;
	ALTER TABLE events ALTER CONSTRAINT events_shipment_id_fkey DEFERRABLE;
	CREATE VIEW versions AS SELECT id, xmin::text AS version FROM shipments;
	CREATE TABLE secrets (id bigserial PRIMARY KEY, account_id int8 NOT NULL);
	INSERT INTO secrets SELECT id, id FROM accounts;
	ALTER TABLE secrets ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY write_only ON secrets FOR INSERT WITH CHECK (EXISTS (TABLE carriers));
	CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY events; RETURN NULL; END $$;
	CREATE TRIGGER announce AFTER UPDATE ON events FOR EACH ROW EXECUTE FUNCTION announce();
	SELECT setval('accounts_id_seq', 5000), setval('shipments_id_seq', 5000), setval('events_id_seq', 5000)`

const terminateApplication = `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
	WHERE usename = 'application'`

// start runs a statement in the background, and returns once it has run for a while without a result.
func (c sqlClient) start(sql string) (result <-chan string) {
	c.Helper()
	results := make(chan string, 1)
	go func() { results <- c.query(sql) }()
	c.requireNoResult(results)
	return results
}

func (c sqlClient) requireNoResult(result <-chan string) {
	c.Helper()
	select {
	case early := <-result:
		c.Fatalf("the statement returned %q instead of waiting", early)
	case <-time.After(300 * time.Millisecond):
	}
}

func (c sqlClient) receive(result <-chan string) string {
	c.Helper()
	select {
	case received := <-result:
		return received
	case <-time.After(2 * time.Minute):
		c.Fatal("the statement has no result after 2 minutes")
		return ""
	}
}

func (c sqlClient) requireResult(result <-chan string, expected string) {
	c.Helper()
	if actual := c.receive(result); actual != expected {
		c.Fatalf("the statement returned %q, expected %q", actual, expected)
	}
}

// Each case has one client on each of two proxies. The accounts {a} and {b} are cut over, and {source} is not.
func TestTransactionsOnDifferentSides(t *testing.T) {
	t.Parallel()
	c := createFreightServers(t)
	runSQL(t, c.sourceURL, freightSchema+";"+sidesSchema)
	c.startNodes(false, append([]string{"--proxies", "2", "--colocate", "secrets"}, freightGroupFlags...)...)
	c.runCommand("start")
	c.runCommand("wait", "--until", "ready")
	c.runHandoff("cutover", "--relax-constraints", "--shards", "0,1,2")
	runCase := func(name string, run func(first, second sqlClient)) {
		t.Run(name, func(t *testing.T) {
			var clients []sqlClient
			for _, address := range c.proxyURLs {
				connection := must(pgx.Connect(t.Context(), address))
				defer func() { _ = connection.Close(context.Background()) }()
				clients = append(clients, sqlClient{t, connection})
			}
			run(clients[0], clients[1])
		})
	}
	runCase("an explicit id waits for its other writer", testConcurrentIDs)
	runCase("an explicit id conflicts with a row that the role cannot read", func(client, _ sqlClient) {
		client.run("INSERT INTO secrets VALUES ({a}, {b}) => 23505", "INSERT INTO secrets VALUES (99, {b}) => INSERT 0 1")
	})
	runCase("an assigned or computed id does not repeat", func(client, _ sqlClient) {
		client.run("INSERT INTO shipments (id, account_id) VALUES ({a} + 0, {b}) => TS005",
			"UPDATE shipments SET id = 60 WHERE id = {b} + 36 AND account_id = {b} => UPDATE 1",
			"UPDATE shipments SET id = 60 WHERE id = {a} + 36 AND account_id = {a} => TS005")
	})
	runCase("an explicit id is not one that another shard will issue", func(client, _ sqlClient) {
		const insert = "INSERT INTO shipments (id, account_id) VALUES (%s, %s)"
		next := client.query("INSERT INTO shipments (account_id) VALUES ({a}) RETURNING id + 1")
		client.run(fmt.Sprintf(insert, next, "{b}")+" => TS005", fmt.Sprintf(insert, next, "{source}")+" => TS005",
			"BEGIN", fmt.Sprintf(insert, next, "{a}")+" => INSERT 0 1", "ROLLBACK")
		issued := client.query("DELETE FROM shipments WHERE account_id = {a} AND id = " + next + " - 1 RETURNING id")
		client.run(fmt.Sprintf(insert, issued, "{b}") + " => INSERT 0 1")
	})
	runCase("an explicit id waits for the transaction that has generated it", testUncommittedGeneratedID)
	runCase("a deadlock through the wait for a generated id fails one transaction", testDeadlockOnGeneratedID)
	runCase("an id does not repeat under a named shard key", testUniqueValuesUnderNamedKey)
	runCase("bulk writers of different ids do not deadlock", testBulkWritersOfDifferentValues)
	runCase("a bulk writer excludes the writer of one of its ids", testBulkWriterBesideSingleValue)
	runCase("a duplicate of a relaxed key fails reads and the rollback", c.testDuplicateOfRelaxedKey)
	runCase("known bug: a sequence reaches an explicit id of another shard", c.testIDThatSequenceReachesLater)
	runCase("an update that keeps its id does not wait for the total table", func(client, _ sqlClient) {
		c.runCommand("pause", "total")
		defer c.runCommand("resume", "total")
		client.run("UPDATE shipments SET weight = 0 WHERE account_id = {a}",
			"UPDATE shipments SET id = {a}, weight = 0 WHERE id = {a} AND account_id = {a} => UPDATE 1")
	})
	runCase("ON CONFLICT sees a computed value in any shard", func(client, _ sqlClient) {
		for account := range accountCount {
			client.run(
				fmt.Sprintf("INSERT INTO accounts (name) VALUES (lower('OLD%d')) ON CONFLICT DO NOTHING => INSERT 0 0", account),
				fmt.Sprintf("INSERT INTO accounts (name) VALUES (lower('OLD%d')) => 23505", account))
		}
		client.run("INSERT INTO accounts (name) VALUES ('old' || 1) ON CONFLICT DO NOTHING => TS005")
	})
	runCase("system columns come from the write side", func(client, _ sqlClient) {
		for id := range accountCount * 2 {
			version := client.query(fmt.Sprint("SELECT xmin FROM shipments WHERE id = ", id))
			client.run(fmt.Sprintf("UPDATE shipments SET weight = 0 WHERE id = %d AND xmin = '%s' => UPDATE 1", id, version))
		}
		client.run("SELECT xmin FROM shipments WHERE id = 999 => SELECT 0", "SELECT xmin FROM shipments => TS005",
			"SELECT s.ctid FROM shipments s WHERE id IN ({a}, {b}) => TS005", "TABLE versions => TS005")
	})
	runCase("a transaction has one start time", testStartTime)
	runCase("currval and lastval name the parent", func(client, _ sqlClient) {
		for _, account := range []string{"{a}", "{b}", "{source}"} {
			client.run("BEGIN", "INSERT INTO shipments (account_id, weight) VALUES ("+account+", 77)",
				"SELECT weight FROM shipments WHERE id = lastval() => 77",
				"UPDATE shipments SET weight = 0 WHERE id = currval(pg_get_serial_sequence('public.shipments', 'id')) => UPDATE 1",
				"COMMIT", "DELETE FROM shipments WHERE id = currval('shipments_id_seq') RETURNING account_id => "+account)
			client.run("BEGIN", "INSERT INTO accounts (balance) VALUES (5)",
				"INSERT INTO shipments (account_id) VALUES (currval('accounts_id_seq'))",
				"INSERT INTO events (shipment_id, account_id) VALUES (currval('shipments_id_seq'), currval('accounts_id_seq'))",
				"COMMIT => COMMIT")
		}
		client.run("INSERT INTO shipments (account_id) VALUES ({a})", "SELECT FROM shipments WHERE id > lastval() => TS005")
	})
	runCase("a deadlock between the source and a shard fails one transaction", func(first, second sqlClient) {
		for _, lock := range []string{
			"SELECT FROM pg_advisory_xact_lock(1)", "INSERT INTO secrets VALUES (98, {a})", "SELECT FROM pg_advisory_lock(1)",
		} {
			testDeadlock(first, second, lock)
		}
	})
	runCase("a chain of waits over two sides is no deadlock", func(first, second sqlClient) {
		third := sqlClient{first.T, c.connect(c.proxyURL)}
		first.run("BEGIN", "SELECT pg_advisory_xact_lock(2)")
		second.run("BEGIN", "UPDATE shipments SET weight = 0 WHERE id = {a}")
		third.run("BEGIN", "SELECT pg_advisory_xact_lock(3)")
		lock, update := second.start("SELECT FROM pg_advisory_xact_lock(2)"),
			third.start("UPDATE shipments SET weight = 0 WHERE id = {a}")
		time.Sleep(2 * time.Second)
		first.run("COMMIT")
		second.requireResult(lock, "")
		second.run("COMMIT")
		third.requireResult(update, "UPDATE 1")
		third.run("COMMIT")
	})
	runCase("no shard commits after the source has lost an advisory lock", c.testLostAdvisoryLocks)
	runCase("a commit that waits is canceled when its advisory lock is lost", c.testLostLockDuringCommit)
	runCase("the next holder of a lost lock waits for a paused proxy's commit", c.testLostLockOfPausedProxy)
	runCase("a write under an advisory lock commits and keeps the lock", testWritesUnderAdvisoryLocks)
	runCase("a listener learns that it may have missed notifications", func(listener, writer sqlClient) {
		listener.run("LISTEN events")
		writer.run("UPDATE events SET amount = 1 WHERE id = {a}")
		ctx, cancel := context.WithTimeout(listener.Context(), time.Minute)
		defer cancel()
		must(listener.WaitForNotification(ctx))
		runSQL(listener.T, c.shards.GetURL("postgres"),
			"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'UNLISTEN%'")
		if _, err := listener.WaitForNotification(ctx); err == nil || !strings.Contains(err.Error(), "missed notifications") {
			listener.Fatalf("the wait returned %v, expected the end of the session", err)
		}
	})
	runCase("no proxy joins an old reference row once the new one is visible", c.testUnacknowledgedReferences)
	runCase("known bug: a shard joins an old reference row after a COMMIT in a routine", c.testUnannouncedReferences)
	runCase("a transaction that blocks a migration does not wait for the streams", c.testJoinBesideMigration)
	runCase("a transaction that blocks a migration looks up rows on the write sides", c.testLookupsBesideMigration)
	c.restartProxies("pool_size: 1")
	runCase("a queued read waits for the total table again after a failover", c.testQueuedReadDuringFailover)
	c.restartProxies("wait_timeout: 1s")
	runCase("no proxy shows an old reference row after its commit", func(writer, reader sqlClient) {
		const read = "SELECT rate FROM shipments s JOIN carriers c ON c.id = carrier_id WHERE account_id = {a} LIMIT 1"
		writer.requireAvailable("BEGIN; UPDATE carriers SET rate = 5 WHERE id = 1", "UPDATE 1")
		c.runCommand("pause", "shard/1")
		commit := writer.start("COMMIT")
		select {
		case <-commit:
			writer.Fatalf("the commit returned while a shard had the rate %s, expected 5", reader.query(read))
		case <-time.After(3 * time.Second):
		}
		c.runCommand("resume", "shard/1")
		writer.requireResult(commit, "COMMIT")
		reader.requireAvailable(read, "5")
	})
	runCase("a restarted shard shows no reference row until it has caught up", func(client, _ sqlClient) {
		const read = "SELECT rate FROM shipments s JOIN carriers c ON c.id = carrier_id WHERE account_id = {a} LIMIT 1"
		client.requireAvailable("SELECT count(*) FROM shipments s, carriers c WHERE account_id = {a} AND rate < 0", "0")
		// As after a failover, the shard lacks a change, has a new incarnation, and has lost its connections.
		c.runCommand("pause", "shard/1")
		runSQL(client.T, c.sourceURL, "UPDATE carriers SET rate = 6; INSERT INTO carriers VALUES (2, 0)")
		restarted := c.shards.GetURL("shards_1")
		runSQL(client.T, restarted, "ALTER SEQUENCE "+pgroute.GetMetadataSchema("shard_1", "shipments")+".probe INCREMENT 1")
		runSQL(client.T, restarted, terminateApplication)
		client = sqlClient{client.T, c.connect(c.proxyURLs[0])}
		client.requireAvailable("SELECT count(*) FROM accounts WHERE id = {a}", "1")
		client.run(read+" => TS002", "INSERT INTO shipments (account_id, carrier_id) VALUES ({a}, 2) => TS002",
			"SELECT FROM secrets WHERE account_id = {a} => TS002")
		c.runCommand("resume", "shard/1")
		client.requireAvailable(read, "6")
	})
	// As after a restore from before the split, the source has no metadata, and no node can repair that.
	c.stopNodes(config.RoleSplitter, config.RoleGateway)
	runSQL(t, c.source.GetURL("source"), "DROP SCHEMA "+pgroute.GetMetadataSchema("public", "shipments")+" CASCADE")
	runCase("a restored source answers no read across shards", func(client, _ sqlClient) {
		client.run("SELECT count(*) FROM accounts => TS002", "UPDATE carriers SET rate = 7 => TS002")
	})
	c.stopNodes(config.RoleController, config.RoleProxy)
	for _, node := range c.settings.ListNodes(config.RoleProxy) {
		if err := c.openNodes().StartNode(node.Name); err != nil {
			t.Fatal(err)
		}
	}
	c.waitForProxies()
	runCase("a proxy that starts without the controllers does not write to a restored source", func(client, _ sqlClient) {
		client.run("UPDATE accounts SET balance = 1 WHERE id = {a} => TS002")
	})
}

// restartProxies makes setting the only key of the configuration's last section, proxy.
func (c *freightCluster) restartProxies(setting string) {
	const section = "\nproxy:\n  "
	others, _, _ := strings.Cut(string(must(os.ReadFile(c.settings.Path))), section)
	if err := os.WriteFile(c.settings.Path, []byte(others+section+setting+"\n"), 0o600); err != nil {
		c.Fatal(err)
	}
	c.stopNodes(config.RoleProxy)
	if err := c.openNodes().Start(c.Context()); err != nil {
		c.Fatal(err)
	}
}

func (c *freightCluster) openNodes() *localcluster.Cluster {
	options := localcluster.Options{Executable: c.executable}
	options.Directory = filepath.Dir(c.settings.Path)
	return must(localcluster.Open(options))
}

func (c *freightCluster) stopNodes(roles ...config.Role) {
	for _, role := range roles {
		for _, node := range c.settings.ListNodes(role) {
			if err := c.openNodes().KillNodes(node.Name); err != nil {
				c.Fatal(err)
			}
		}
	}
}

func (c *freightCluster) waitForProxies() {
	deadline := time.Now().Add(2 * time.Minute)
	for _, address := range c.proxyURLs {
		connection, err := pgx.Connect(c.Context(), address)
		for ; err != nil; connection, err = pgx.Connect(c.Context(), address) {
			if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
				c.Fatal(err)
			}
		}
		_ = connection.Close(c.Context())
	}
}

// requireAvailable repeats a statement while it exceeds a short wait_timeout.
func (c sqlClient) requireAvailable(sql, expected string) {
	c.Helper()
	actual := c.query(sql)
	for deadline := time.Now().Add(2 * time.Minute); actual == "TS002" && time.Now().Before(deadline); {
		c.query("ROLLBACK")
		actual = c.query(sql)
	}
	if actual != expected {
		c.Fatalf("%s returned %q, expected %q", sql, actual, expected)
	}
}

func testConcurrentIDs(first, second sqlClient) {
	const insert = "INSERT INTO shipments (id, account_id) VALUES (%d, %s)"
	for index, accounts := range [][2]string{{"{a}", "{b}"}, {"{a}", "{source}"}, {"{source}", "{a}"}} {
		id := 100 + 2*index
		first.run("BEGIN", fmt.Sprintf(insert, id, accounts[0]))
		result := second.start(fmt.Sprintf(insert, id, accounts[1]))
		first.run("COMMIT")
		second.requireResult(result, "23505")

		first.run("BEGIN", fmt.Sprintf(insert, id+1, accounts[0]))
		result = second.start(fmt.Sprintf(insert, id+1, accounts[1]))
		first.run("ROLLBACK")
		second.requireResult(result, "INSERT 0 1")
	}
	// So many values take one lock for the table.
	var rows []string
	for id := 1000; id < 2000; id++ {
		rows = append(rows, fmt.Sprintf("(%d, {a})", id))
	}
	first.run("BEGIN", "INSERT INTO shipments (id, account_id) VALUES "+strings.Join(rows, ", "))
	second.requireWait(fmt.Sprintf(insert, 1500, "{b}"))
	second.run("SELECT count(*) < 100 FROM pg_locks WHERE locktype = 'advisory' => t")
	first.run("ROLLBACK", "SELECT count(*) FROM shipments WHERE id >= 100 => 6")
}

func testStartTime(client, _ sqlClient) {
	const insert = "INSERT INTO events (shipment_id, account_id) VALUES ({a}, {a})"
	client.run("BEGIN")
	startTime := client.query("SELECT now()")
	client.run("SELECT weight FROM shipments WHERE id = {b}", "UPDATE shipments SET weight = 0 WHERE id = {a}",
		"SELECT now() => "+startTime, insert+" => TS005", "ROLLBACK")

	client.run("BEGIN", "SELECT FROM notes WHERE now() > '2000-01-01'")
	startTime = client.query(insert + " RETURNING created")
	client.run("SELECT now() => "+startTime, "SELECT now() FROM notes => TS005", "ROLLBACK")
}

// testDeadlock takes a lock on the source and one on a row of a shard in opposite orders.
func testDeadlock(first, second sqlClient, lock string) {
	const update = "UPDATE shipments SET weight = 0 WHERE id = {a}"
	first.run("BEGIN", lock)
	second.run("BEGIN", update)
	requireOneDeadlock(first, second, update, lock)
}

// requireOneDeadlock runs two statements concurrently, and rolls their transactions back.
func requireOneDeadlock(first, second sqlClient, firstStatement, secondStatement string) {
	const release = "ROLLBACK; SELECT pg_advisory_unlock_all()"
	results := make(chan string, 2)
	for client, sql := range map[sqlClient]string{first: firstStatement, second: secondStatement} {
		go func() {
			result := client.query(sql)
			client.query(release)
			results <- result
		}()
	}
	codes := []string{first.receive(results), first.receive(results)}
	if !slices.Contains(codes, "40P01") || codes[0] == codes[1] {
		first.Fatalf("%s and %s returned %q, expected one deadlock", firstStatement, secondStatement, codes)
	}
}
