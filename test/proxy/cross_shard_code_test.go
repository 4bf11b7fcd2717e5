package proxy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const crossShardSchema = `ALTER TABLE shipments DROP CONSTRAINT shipments_tracking_key, ADD billed_id int8;
	CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql
		AS $$ BEGIN UPDATE accounts SET balance = balance - 1 WHERE id = NEW.billed_id; RETURN NULL; END $$;
	CREATE TRIGGER charge AFTER INSERT ON shipments FOR EACH ROW EXECUTE FUNCTION charge();
	CREATE FUNCTION credit() RETURNS trigger LANGUAGE plpgsql
		AS $$ BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = NEW.account_id; RETURN NULL; END $$;
	CREATE TRIGGER credit AFTER UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION credit();
	ALTER TABLE events ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY solvent ON events USING (NOT EXISTS (SELECT FROM accounts WHERE balance < 0));
	CREATE TABLE moves (account_id int8, target_id int8, PRIMARY KEY (account_id, target_id));
	CREATE FUNCTION redirect() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.account_id := NEW.target_id; RETURN NEW; END $$;
	CREATE TRIGGER redirect BEFORE INSERT ON moves FOR EACH ROW EXECUTE FUNCTION redirect();
	CREATE FUNCTION run(text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE $1; RETURN 1; END $$;
	CREATE FUNCTION lock_rows(regclass) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('TABLE %s FOR UPDATE', $1); END $$;
	CREATE FUNCTION lock_notes() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'TABLE notes FOR UPDATE'; END $$`

func TestCodeThatLeavesItsShardIsNamedAndRefused(t *testing.T) {
	t.Parallel()
	c := createFreightServers(t)
	runSQL(t, c.sourceURL, freightSchema+";"+crossShardSchema)
	c.startNodes(false, append([]string{"--colocate", "moves"}, freightGroupFlags...)...)
	requireFailure := func(expected []string, arguments ...string) {
		t.Helper()
		_, err := c.tryCommand(arguments...)
		for err != nil && laggingSinkRefusal.MatchString(err.Error()) && !strings.Contains(err.Error(), expected[0]) {
			_, err = c.tryCommand(arguments...)
		}
		for _, name := range expected {
			if err == nil || !strings.Contains(err.Error(), name) || strings.Contains(err.Error(), `"credit"`) {
				t.Fatalf("%v returned %v, expected a failure for %s and none for trigger credit", arguments, err, name)
			}
		}
	}
	names := []string{`trigger "charge"`, `policy "solvent"`}
	requireFailure(names, "check")
	c.runCommand("start")
	c.runCommand("wait", "--until", "ready")
	requireFailure(names, "cutover")
	client := sqlClient{t, c.connect(c.proxyURL)}
	client.run("SELECT lock_notes()")
	c.runCommand("queries")
	client.run("SELECT lock_rows('accounts')", "INSERT INTO shipments (id, account_id) VALUES (999, {a})")
	requireFailure([]string{"lock_rows", `trigger "charge"`}, "queries")
	c.runHandoff("cutover", "--relax-constraints", "--accept-unsupported-queries", "--shards", "1,2")
	c.runCommand("check")

	client.run(
		"UPDATE shipments SET weight = 1 WHERE id = {a}", "SELECT balance FROM accounts WHERE id = {a} => 1",
		"INSERT INTO shipments (id, account_id, billed_id) VALUES (1000, {a}, {b}) => TS005",
		"SELECT count(*) FROM events WHERE account_id = {a} => 2",
		"UPDATE accounts SET balance = -1 WHERE id = {b}",
		"SELECT count(*) FROM events WHERE account_id = {a} => 0",
		"/* tablesplit.shard_key='{a}' */ SELECT count(*) FROM events => 0",
		"DELETE FROM events WHERE account_id = {a} => TS005",
		// From the second statement on, only the fence's trigger checks the side.
		"INSERT INTO moves VALUES ({a}, {a})", "INSERT INTO moves VALUES ({a}, {b}) => TS005",
	)
	client.run(
		"SELECT run('SELECT FROM accounts') => 1", "SELECT run('SELECT FROM notes FOR UPDATE') => 1",
		"SELECT run('SELECT FROM accounts WHERE id = {a} FOR UPDATE') => TS005",
		"BEGIN", "SELECT run('SELECT FROM accounts WHERE id = {a} FOR SHARE') => TS005", "COMMIT => ROLLBACK",
		"BEGIN", "SELECT FROM accounts WHERE id = {source} FOR UPDATE", "SELECT run('SELECT 1') => 1", "COMMIT => COMMIT",
		"DO $$ BEGIN EXECUTE 'SELECT 1'; COMMIT; END $$ => DO",
		"DO $$ BEGIN EXECUTE 'SELECT FROM accounts FOR UPDATE'; END $$ => TS005",
	)

	const addTrigger = "CREATE TRIGGER late AFTER DELETE ON shipments FOR EACH ROW EXECUTE FUNCTION charge()"
	path := filepath.Join(t.TempDir(), "migration.sql")
	if err := os.WriteFile(path, []byte(addTrigger), 0o600); err != nil {
		t.Fatal(err)
	}
	requireFailure([]string{`trigger "late"`}, "migrate", path)
	client.run(
		addTrigger+" => TS005", "SELECT count(*) FROM pg_trigger WHERE tgname = 'late' => 0",
		"CREATE OR REPLACE FUNCTION credit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM moves; END' => TS005",
		"CREATE TRIGGER late AFTER INSERT ON moves FOR EACH ROW EXECUTE FUNCTION credit()",
	)
}
