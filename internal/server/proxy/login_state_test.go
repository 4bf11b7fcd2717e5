package proxy

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
)

func TestEachSessionKeepsWhatALoginTriggerHasSet(t *testing.T) {
	f := newFixture(t)
	role := createName("role")
	f.exec(f.admin, "CREATE ROLE "+role+" ROLE "+f.user, "CREATE SEQUENCE logins", "GRANT ALL ON logins TO PUBLIC")
	expectedRole := role
	if f.queryValue(f.admin, "SELECT current_setting('server_version_num')::int >= 170000") == "t" {
		f.exec(f.admin, `CREATE FUNCTION restrict_session() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
				IF session_user = '`+f.user+`' THEN
					PERFORM set_config('app.tenant', nextval('logins')::text, false); SET ROLE `+role+`;
				END IF; END $$`, "CREATE EVENT TRIGGER restrict_session ON login EXECUTE FUNCTION restrict_session()")
	} else {
		// PostgreSQL 16 has no login triggers, so only the query for them is tested.
		expectedRole = f.user
	}
	const query = "SELECT current_user || ' ' || concat(current_setting('app.tenant', true))"
	first := f.connect()
	firstState := f.queryValue(first, query)
	second := f.connect()
	secondState := f.queryValue(second, query)
	if expectedRole == role && firstState == secondState {
		t.Fatalf("both sessions have the state %q", firstState)
	}
	for connection, state := range map[*pgx.Conn]string{first: firstState, second: secondState} {
		f.requireValue(connection, "SELECT current_user", expectedRole)
		f.requireValue(connection, query, state)
	}
	f.exec(first, "RESET ROLE", "RESET ALL")
	f.requireValue(second, query, secondState)
	// Other startup parameters replace the connection, and the trigger runs for the next one.
	f.exec(f.connect("work_mem=5MB"), "SELECT 1")
	f.requireValue(first, query, f.user+" ")
}

func TestChangedDefaultsApplyOnlyToLaterLogins(t *testing.T) {
	f := newFixture(t)
	role, alter := createName("role"), "ALTER ROLE "+f.user
	f.exec(f.admin, "CREATE ROLE "+role+" ROLE "+f.user, alter+" SET work_mem = '5MB'", alter+" SET app.removed = 'old'",
		alter+" SET DateStyle = 'German'")
	const query = `SELECT concat_ws('|', current_user, current_setting('work_mem'), current_setting('search_path'),
		current_setting('DateStyle'), concat(current_setting('app.removed', true)), concat(current_setting('app.added', true)),
		current_setting('lock_timeout'))`
	const options = "options=--lock-timeout%3D7s"
	first := f.connect(options)
	expected := f.queryValue(first, query)
	f.exec(f.admin, alter+" RESET ALL", alter+" SET work_mem = '6MB'", alter+" SET search_path = other", alter+" SET role = "+role,
		alter+" SET app.added = 'new'", alter+" SET lock_timeout = '8s'")
	second := f.connect(options)
	for range 2 {
		f.requireValue(second, query, role+"|6MB|other|ISO, MDY||new|7s")
		f.requireValue(first, "RESET ALL; "+query, expected)
	}
}

func TestCachedPlanHasNoValueOfAnotherSession(t *testing.T) {
	for name, body := range map[string]string{
		"SQL":          "LANGUAGE sql AS $$ SELECT current_setting('app.tenant') $$",
		"standard SQL": "RETURN current_setting('app.tenant')",
		"PL/pgSQL":     "LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('app.tenant'); END $$",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.exec(f.connectDirectly(), "CREATE FUNCTION get_tenant() RETURNS text IMMUTABLE "+body,
				"CREATE FUNCTION call_it() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT get_tenant()); END $$")
			sessions := []*pgx.Conn{f.connect(), f.connect()}
			for range 2 {
				for index, connection := range sessions {
					f.exec(connection, fmt.Sprint("SET app.tenant = ", index))
					f.requireValue(connection, "SELECT call_it()", fmt.Sprint(index))
				}
			}
		})
	}
}
