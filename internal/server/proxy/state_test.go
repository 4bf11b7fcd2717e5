package proxy

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

const currentTenant = "SELECT current_setting('app.tenant', true)"

func TestRollbackUndoesSet(t *testing.T) {
	c := newComparison(t)
	c.compareQueries("SET app.x = 'committed'", "BEGIN", "SET app.x = 'rolled back'", "SET TimeZone = 'Asia/Tokyo'", "ROLLBACK",
		"SHOW app.x", "SHOW TimeZone", "BEGIN", "SET work_mem = '5MB'", "SAVEPOINT p", "SET work_mem = '6MB'",
		"SET LOCAL app.x = 'local'", "ROLLBACK TO p", "COMMIT", "SHOW work_mem", "SHOW app.x",
		"SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", "INSERT INTO items VALUES (1)", "RESET ALL", "SHOW work_mem")
	c.requireValue(c.other, "SHOW work_mem", "4MB")
}

func TestSetConfigWithParametersStaysInItsSession(t *testing.T) {
	f := newFixture(t)
	first, second := f.connect(), f.connect()
	must(first.Exec(f.ctx, "SELECT set_config($1, $2, $3)", "app.tenant", "it's ü", false))
	for range 2 {
		f.requireValue(second, currentTenant, "")
		f.requireValue(first, currentTenant, "it's ü")
	}
}

func TestRoleStaysInItsSession(t *testing.T) {
	c := newComparison(t)
	role := createName("role")
	c.exec(c.admin, "CREATE ROLE "+role+" ROLE "+c.user)
	c.compareQueries("SET ROLE "+role, "SELECT current_user", "RESET ALL")
	c.requireValue(c.other, "SELECT current_user", c.user)
	c.requireReply(c.compare(newQuery("SELECT current_user")), "DataRow ["+role+"]")
	c.compareQueries("DISCARD ALL", "SELECT current_user")
}

func TestResetReturnsToTheRolesDefaultRole(t *testing.T) {
	f := newFixture(t)
	role := createName("role")
	f.exec(f.admin, "CREATE ROLE "+role+" ROLE "+f.user, "ALTER ROLE "+f.user+" SET role = "+role)
	first, second := f.connect(), f.connect()
	f.exec(first, "SET ROLE NONE")
	f.requireValue(second, "SELECT current_user", role)
	f.requireValue(first, "SELECT current_user", f.user)
}

func TestSessionAuthorizationStaysInItsSession(t *testing.T) {
	f := newFixture(t)
	f.exec(f.admin, "ALTER ROLE "+f.user+" SUPERUSER")
	first, second := f.connect(), f.connect()
	f.exec(first, "SET SESSION AUTHORIZATION pg_monitor")
	f.requireValue(second, "SELECT session_user", f.user)
	f.requireValue(first, "SELECT session_user", "pg_monitor")
}

func TestRevokedRoleEndsSessionBeforeItsStatementRuns(t *testing.T) {
	f := newFixture(t)
	role := createName("role")
	f.exec(f.admin, "CREATE ROLE "+role+" ROLE "+f.user)
	first, second := f.connect(), f.connect()
	f.exec(first, "CREATE TABLE items (id int)", "SET ROLE "+role)
	f.exec(second, "SELECT 1")
	f.exec(f.admin, "REVOKE "+role+" FROM "+f.user)
	pipeline := f.hijack(first).Frontend
	for _, sql := range []string{"INSERT INTO items VALUES (1)", "ROLLBACK", "INSERT INTO items VALUES (2)"} {
		for _, message := range append(newUnnamed(sql), syncMessage...) {
			pipeline.Send(message)
		}
	}
	f.requireNoError(pipeline.Flush())
	f.requireFatal(pipeline, "42501")
	f.requireValue(second, "SELECT count(*) FROM items", "0")
}

func TestEmptyCustomSettingIsReplayed(t *testing.T) {
	f := newFixture(t)
	first, second := f.connect("app.startup=1"), f.connect("app.startup=1")
	f.exec(first, "SET app.startup = ''", "BEGIN", "SET LOCAL app.tenant = '7'", "COMMIT",
		"SET plpgsql.check_asserts = off", "RESET plpgsql.check_asserts")
	// This loads the library that defines the setting, for which '' is invalid.
	f.exec(second, "DO 'BEGIN END'")
	f.requireValue(first, "SHOW plpgsql.check_asserts", "on")
	// Other startup parameters replace the connection.
	f.exec(f.connect(), "SELECT 1")
	f.requireValue(first, "SELECT current_setting('app.tenant') || current_setting('app.startup')", "")
}

func TestResetWorksAtAnyDefaultIsolationLevel(t *testing.T) {
	f := newFixture(t)
	f.exec(f.admin, "ALTER ROLE "+f.user+" SET default_transaction_isolation = serializable")
	first, second := f.connect("application_name=first"), f.connect()
	f.exec(first, "DISCARD ALL", "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ")
	f.requireValue(second, "SHOW transaction_isolation", "serializable")
	f.requireValue(first, "SHOW transaction_isolation", "repeatable read")
}

func TestResetNeedsNoRightToCallFunctions(t *testing.T) {
	f := newFixture(t)
	f.exec(f.admin, "REVOKE EXECUTE ON FUNCTION set_config, pg_advisory_unlock_all FROM PUBLIC")
	const parameter = "application_name=it%27s%5C%C3%BC"
	direct := f.connectTo(f.getURL(f.getDirectAddress(), f.user, userPassword, parameter))
	first, second := f.connect(parameter), f.connect()
	for range 2 {
		f.requireValue(first, "SHOW application_name", f.queryValue(direct, "SHOW application_name"))
		f.requireValue(second, "SHOW application_name", "")
	}
	f.exec(first, "SET work_mem = '5MB'")
	f.waitUntil("the session is pinned", func() bool { return f.proxy.countPinnedSessions() == 1 })
	f.requireValue(first, "SHOW work_mem", "5MB")
}

func TestInvalidSetFailsAtOnce(t *testing.T) {
	c := newComparison(t)
	c.requireReply(c.compare(newQuery("SET work_mem = 'many'")), "ErrorResponse 22023")
	c.compareQueries("SET absent = 1", "SET log_statement = 'all'", "SELECT 1", "SHOW work_mem")
}

func TestStartupParameters(t *testing.T) {
	f := newFixture(t)
	plain := f.connect()
	custom := f.connect("search_path=a,b", "extra_float_digits=2", "application_name=billing",
		"options=-c%20work_mem%3D9MB%20--app.tenant%3D7")
	const query = "SELECT concat_ws(' ', current_setting('search_path'), current_setting('extra_float_digits'), " +
		"current_setting('work_mem'), current_setting('app.tenant', true), current_setting('application_name'))"
	for _, reset := range []string{"SELECT 1", "SET search_path = c; SET application_name = c; RESET ALL", "DISCARD ALL"} {
		f.exec(custom, reset)
		f.requireValue(custom, query, "a,b 2 9MB 7 billing")
		f.requireValue(plain, query, `"$user", public 1 4MB `)
		f.requireValue(custom, query, "a,b 2 9MB 7 billing")
	}
	_, err := f.tryConnect(f.getURL(f.address, f.user, userPassword, "work_mem=many"))
	f.requireCode(err, "22023")
}

func TestResetRestoresApplicationNameAtOnce(t *testing.T) {
	c := newComparison(t)
	c.proxied = c.hijack(c.connect("application_name=it%27s"))
	c.direct = c.hijack(c.connectTo(c.getURL(c.getDirectAddress(), c.user, userPassword, "application_name=it%27s")))
	const show, change = "SHOW application_name", "SET application_name = changed"
	for _, reset := range []string{"RESET ALL", "reset application_name -- ;", "SET application_name TO DEFAULT;"} {
		c.compareQueries(reset, "BEGIN", change, reset, show, change)
		c.requireReply(c.compare(newUnnamed(reset), newUnnamed(show), syncMessage), "DataRow [it's]")
		c.compareQueries("COMMIT", change, "BEGIN", reset, "ROLLBACK", show, "BEGIN", "SELECT 1 / 0", reset)
		c.compare(newUnnamed(reset), syncMessage)
		c.compareQueries("ROLLBACK", show)
	}
	c.compareQueries("; SELECT ';RESET ALL;';; RESET ALL; RESET ALL;"+show+";"+change+"; RESET ALL /* ; */;"+change, show,
		"SELECT 1 / 0; RESET ALL", show, "RESET ALL; SELECT 1 / 0", show, "RESET ALL 1", "RESET ALL /*",
		"SET application_name = 'default'", show)
}

func TestSettingsSurviveAnotherClientEncoding(t *testing.T) {
	c := newComparison(t)
	c.compareQueries("SET app.x = 'ü'", "SET client_encoding = LATIN1", "SET app.y = '\xe9'", "SHOW app.x", "SHOW app.y")
}

func TestStatementIsParsedWithItsSessionsSettings(t *testing.T) {
	f := newFixture(t)
	hours := map[*pgx.Conn]int{f.connect(): 1, f.connect(): 2}
	for range 2 {
		for connection, hour := range hours {
			f.exec(connection, fmt.Sprint("SET TIME ZONE ", hour))
			var epoch int
			f.requireNoError(connection.QueryRow(f.ctx, "SELECT extract(epoch FROM '1970-01-01'::timestamptz)::int").Scan(&epoch))
			if epoch != -3600*hour {
				t.Fatalf("got the epoch %d in zone %d", epoch, hour)
			}
		}
	}
}

func TestSettingThatCodeChangesStaysInItsSession(t *testing.T) {
	for name, sql := range map[string]string{
		"function": "SELECT set_tenant('7')", "nested function": "SELECT outer_function()", "SQL body": "SELECT atomic()",
		"procedure": "CALL dynamic('7')", "block": "DO $$ BEGIN SET app.tenant = '7'; END $$", "view": "TABLE calling",
		"trigger": "INSERT INTO triggering VALUES (1)", "updatable view": "INSERT INTO updatable VALUES (1)",
		"renamed view": "ALTER VIEW calling RENAME TO renamed\nTABLE renamed", "default": "INSERT INTO defaulting DEFAULT VALUES",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.exec(f.connectDirectly(),
				"CREATE FUNCTION set_tenant(id text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.tenant', id, false) $$",
				"CREATE FUNCTION outer_function() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_tenant('7'); END $$",
				"CREATE FUNCTION atomic() RETURNS text RETURN set_tenant('7')",
				"CREATE PROCEDURE dynamic(id text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET app.tenant = %L', id); END $$",
				"CREATE VIEW calling AS SELECT set_tenant('7')", "CREATE TABLE defaulting (id text DEFAULT set_tenant('7'))",
				"CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET app.tenant = 7; RETURN NEW; END $$",
				"CREATE TABLE triggering (id int)", "CREATE VIEW updatable AS TABLE triggering",
				"CREATE TRIGGER fire BEFORE INSERT ON triggering FOR EACH ROW EXECUTE FUNCTION fire()")
			first, second := f.connect(), f.connect()
			f.exec(first, strings.Split(sql, "\n")...)
			f.requireValue(second, currentTenant, "")
			f.requireValue(first, currentTenant, "7")
		})
	}
}

func TestFunctionThatIsNewerThanTheSessionIsKnown(t *testing.T) {
	f := newFixture(t)
	first, second := f.connect(), f.connect()
	f.requireValue(first, currentTenant, "")
	f.exec(f.admin, "CREATE FUNCTION set_tenant() RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.tenant', '7', false) $$")
	f.exec(first, "SELECT set_tenant()")
	f.requireValue(second, currentTenant, "")
	f.requireValue(first, currentTenant, "7")
}

func TestStateThatTheProxyCannotSeeDoesNotLeak(t *testing.T) {
	f := newFixture(t)
	role := createName("role")
	f.exec(f.admin, "CREATE ROLE "+role+" ROLE "+f.user)
	first, second := f.connect(), f.connect()
	f.exec(first, "CREATE SEQUENCE numbers", "CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'NOTIFY unused; ' || reverse(sql); END $$")
	var calls []string
	for _, sql := range []string{
		"SET app.tenant = 7", "LISTEN channel", "SELECT pg_advisory_lock(1)", "CREATE TEMP TABLE scratch (id int)",
		"SELECT nextval('numbers')", "DECLARE held CURSOR WITH HOLD FOR SELECT 1", "SET ROLE " + role,
	} {
		calls = append(calls, fmt.Sprintf("run(reverse($$%s$$))", sql))
	}
	f.exec(first, "SELECT "+strings.Join(calls, ", "))
	f.requireValue(second, "SELECT concat(current_user, current_setting('app.tenant', true), to_regclass('scratch'), "+
		"(SELECT pg_listening_channels()), (SELECT name FROM pg_cursors), "+
		"(SELECT locktype FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()))", f.user)
	f.requireCode(f.tryExec(second, "SELECT lastval()"), "55000")
}

func TestUndetectedSeedAndPrepareDoNotLeak(t *testing.T) {
	for name, restriction := range map[string]string{
		"default": "", "no PL/pgSQL": "REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC",
		"no functions": "REVOKE EXECUTE ON FUNCTION setseed, pg_prepared_statement FROM PUBLIC",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.exec(f.admin, restriction,
				"CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'NOTIFY unused; ' || reverse(sql); END $$")
			seededValue := f.queryValue(f.admin, "SET seed = 0.5; SELECT random()")
			first, second := f.connect(), f.connect()
			const leak = `SELECT run(reverse('SET seed = 0.5')), run(reverse('PREPARE "Leaked" AS SELECT 1'))`
			values := map[string]bool{seededValue: true}
			for range 3 {
				f.exec(first, leak)
				f.requireCode(f.tryExec(second, `EXECUTE "Leaked"`), "26000")
				var value string
				f.requireNoError(second.QueryRow(f.ctx, "SELECT random()::text").Scan(&value))
				if values[value] {
					t.Fatalf("random() repeated the value %s", value)
				}
				values[value] = true
			}
		})
	}
}

func TestUndetectedPrepareDoesNotLeakWithoutStoredRoutines(t *testing.T) {
	f := newFixture(t)
	first, second := f.connect(), f.connect()
	f.exec(first, "DO $$ BEGIN EXECUTE 'NOTIFY unused; ' || reverse('1 TCELES SA dekael ERAPERP'); END $$")
	f.requireCode(f.tryExec(second, "EXECUTE leaked"), "26000")
}

func TestResetKeepsStatementsOfTheProtocol(t *testing.T) {
	f := newFixture(t)
	first, second := f.connect(), f.connect()
	must(first.Prepare(f.ctx, "kept", "SELECT 7"))
	f.exec(first, "DO 'BEGIN END'")
	f.requireValue(second, "SELECT count(*) FROM pg_prepared_statements WHERE statement = 'SELECT 7'", "1")
}

func TestTempBuffersCanBeSetAfterAnotherSessionsTemporaryTable(t *testing.T) {
	for _, end := range []string{"COMMIT", "ROLLBACK"} {
		t.Run(end, func(t *testing.T) {
			f := newFixture(t)
			first, second := f.connect(), f.connect()
			const backendQuery = "SELECT pg_backend_pid()"
			f.exec(first, "SET work_mem = '5MB'")
			backendID := f.queryValue(first, backendQuery)
			f.requireValue(second, backendQuery, backendID)
			f.exec(first, "BEGIN", "CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT 1", end)
			f.requireValue(first, backendQuery, backendID)
			f.exec(second, "BEGIN", "SET LOCAL temp_buffers = '64MB'", "COMMIT")
			f.requireValue(first, "SHOW work_mem", "5MB")
			f.waitForBusyCount(0)
		})
	}
}

func TestSessionIsPinnedWhileItHasState(t *testing.T) {
	for name, statements := range map[string][3]string{
		"temporary table":          {"CREATE TEMP TABLE scratch AS SELECT true", "TABLE scratch", "DROP TABLE scratch"},
		"advisory lock":            {"SELECT pg_advisory_lock(1)", "SELECT count(*) = 1 FROM own_locks", "SELECT pg_advisory_unlock(1)"},
		"lock in function":         {"SELECT take_lock()", "SELECT count(*) = 1 FROM own_locks", "DISCARD ALL"},
		"temporary by search_path": {"SET search_path = pg_temp\nCREATE TABLE scratch AS SELECT true", "TABLE scratch", "DISCARD ALL"},
		"dynamic prepare":          {"SELECT run('PREPARE prepared AS SELECT true')", "EXECUTE prepared", "DEALLOCATE ALL"},
		"idle timeout":             {"SET idle_session_timeout = '1h'", "SELECT true", "RESET ALL"},
		"listen":                   {"LISTEN channel", "SELECT pg_listening_channels() = 'channel'", "UNLISTEN *"},
		"cursor":                   {"DECLARE held CURSOR WITH HOLD FOR SELECT true", "FETCH held", "CLOSE held"},
		"prepare":                  {"PREPARE prepared AS SELECT true", "EXECUTE prepared", "DEALLOCATE prepared"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.exec(f.connectDirectly(), "CREATE FUNCTION take_lock() RETURNS void RETURN pg_advisory_lock(1)",
				"CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'",
				"CREATE VIEW own_locks AS SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()")
			pinned, other := f.connect(), f.connect()
			f.exec(pinned, strings.Split(statements[0], "\n")...)
			f.waitUntil("the session is pinned", func() bool { return f.proxy.countPinnedSessions() == 1 })
			result := f.startExec(other, "SELECT 1")
			f.waitForWaiterCount(1)
			f.requireValue(pinned, statements[1], "t")
			f.exec(pinned, statements[2])
			f.requireNoError(<-result)
		})
	}
}

func TestAdvisoryLockEndsWithItsSession(t *testing.T) {
	f := newFixture(t, withPoolSize(2))
	first, second := f.connect(), f.connect()
	f.exec(first, "SELECT pg_advisory_lock(1)")
	f.requireValue(second, "SELECT pg_try_advisory_lock(1)", "f")
	f.requireNoError(first.Close(f.ctx))
	f.exec(second, "SELECT pg_advisory_lock(1)")
	f.requireValue(second, "SELECT pg_advisory_unlock(1)", "t")
}

func TestNotificationArrivesAfterCommit(t *testing.T) {
	f := newFixture(t, withPoolSize(2))
	listener, sender := f.connect(), f.connect()
	f.exec(listener, "LISTEN channel")
	f.exec(sender, "BEGIN", "NOTIFY channel, 'rolled back'", "ROLLBACK", "BEGIN", "NOTIFY channel, 'committed'", "COMMIT")
	if payload := must(listener.WaitForNotification(f.ctx)).Payload; payload != "committed" {
		t.Fatalf("got the payload %q", payload)
	}
}

func TestLastvalIsTheSessionsOwn(t *testing.T) {
	f := newFixture(t, withPoolSize(3))
	first, second := f.connect(), f.connect()
	f.exec(first, "CREATE TABLE items (id serial)", "INSERT INTO items DEFAULT VALUES")
	f.waitForBusyCount(0)
	f.exec(second, "INSERT INTO items DEFAULT VALUES")
	f.requireValue(first, "SELECT lastval()", "1")
	f.requireValue(second, "SELECT currval('items_id_seq')", "2")
}

func TestLostLastvalIsRefused(t *testing.T) {
	f := newFixture(t)
	first, second := f.connect(), f.connect()
	f.exec(first, "CREATE TABLE items (id serial)", "INSERT INTO items DEFAULT VALUES")
	// A value from the same transaction pins nothing.
	f.requireValue(second, "INSERT INTO items DEFAULT VALUES; SELECT lastval()", "2")
	f.requireCode(f.tryExec(first, "SELECT lastval()"), "TS005")
}

func TestStatementWithCurrentTimeIsNotShared(t *testing.T) {
	f := newFixture(t)
	first, second := f.connect(), f.connect()
	readTime := func(connection *pgx.Conn) (parseTime time.Time) {
		f.requireNoError(connection.QueryRow(f.ctx, "SELECT 'now'::timestamptz").Scan(&parseTime))
		return parseTime
	}
	expected := readTime(first)
	readTime(second)
	if actual := readTime(first); !actual.Equal(expected) {
		t.Fatalf("got %s, expected the time of the session's own Parse, %s", actual, expected)
	}
}

func TestConcurrentSessionsKeepTheirOwnState(t *testing.T) {
	f := newFixture(t, withPoolSize(3))
	var clients sync.WaitGroup
	for number := range 12 {
		connection := f.connect(fmt.Sprint("application_name=client", number))
		clients.Go(func() {
			for round := range 200 {
				var err error
				if round%20 == 0 {
					err = f.tryExec(connection, fmt.Sprintf("SET app.tenant = '%d-%d'", number, round/20))
				}
				var actual string
				if err == nil {
					const query = "SELECT current_setting('application_name') || current_setting('app.tenant') || $1"
					err = connection.QueryRow(f.ctx, query, fmt.Sprint(round)).Scan(&actual)
				}
				if expected := fmt.Sprintf("client%d%[1]d-%d%d", number, round/20, round); actual != expected {
					t.Errorf("got %q and the error %v, expected %q", actual, err, expected)
					return
				}
			}
		})
	}
	clients.Wait()
}
