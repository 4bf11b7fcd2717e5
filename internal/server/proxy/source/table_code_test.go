package source

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// The verdicts of a proof.
const (
	confined = "confined"
	crossing = "crossing"
	unproved = "unproved"
)

const codeTables = freightTables + `
	CREATE EXTENSION refint; CREATE EXTENSION moddatetime; CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION tablefunc;
	CREATE EXTENSION pg_trgm; ALTER TABLE accounts ADD name text;
	ALTER TABLE shipments ADD billed_id bigint, ADD parent_id bigint REFERENCES shipments, ADD UNIQUE (id, code),
		ADD token uuid DEFAULT uuid_generate_v4();
	CREATE TABLE legs (id bigserial PRIMARY KEY, account_id bigint NOT NULL, first int NOT NULL, second int NOT NULL,
		UNIQUE (first, second));
	CREATE TABLE stops (id bigserial PRIMARY KEY, account_id bigint NOT NULL, first int, second int,
		FOREIGN KEY (first, second) REFERENCES legs (first, second));
	CREATE TABLE history (id bigint, shipment_id bigint, weight int, account_id bigint NOT NULL);
	CREATE TABLE totals (account_id bigint PRIMARY KEY, weight int);
	CREATE FUNCTION recount(target bigint) RETURNS void LANGUAGE sql
		AS 'UPDATE accounts SET weight = (SELECT sum(weight) FROM shipments WHERE account_id = $1) WHERE id = target';
	CREATE FUNCTION has_shipment(target bigint) RETURNS bool RETURN EXISTS (SELECT FROM shipments WHERE id = target);
	CREATE FUNCTION touch(changed shipments) RETURNS void LANGUAGE plpgsql
		AS 'BEGIN UPDATE accounts SET weight = 0 WHERE id = changed.account_id; END';
	CREATE FUNCTION climb(child bigint) RETURNS void LANGUAGE plpgsql
		AS 'BEGIN PERFORM climb(parent_id) FROM shipments WHERE id = child; END';
	CREATE FUNCTION drift(child bigint) RETURNS void LANGUAGE plpgsql
		AS 'BEGIN PERFORM drift(billed_id) FROM shipments WHERE id = child; END';
	CREATE FUNCTION find_account(target bigint) RETURNS bigint LANGUAGE sql AS 'SELECT account_id FROM shipments WHERE id = $1';
	CREATE FUNCTION find_payer(target bigint) RETURNS bigint LANGUAGE plpgsql
		AS 'BEGIN RETURN (SELECT billed_id FROM shipments WHERE id = target); END';
	CREATE FUNCTION list_accounts() RETURNS SETOF bigint LANGUAGE sql AS 'SELECT DISTINCT id FROM accounts WHERE name = user';
	CREATE FUNCTION query_accounts() RETURNS SETOF bigint LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT list_accounts(); END';
	CREATE FUNCTION collect_accounts() RETURNS bigint[] RETURN (SELECT coalesce(array_agg(id), '{}') FROM accounts WHERE name = user);
	CREATE FUNCTION get_account() RETURNS bigint LANGUAGE plpgsql
		AS 'DECLARE own bigint; BEGIN SELECT id INTO own FROM accounts WHERE name = user LIMIT 1; RETURN own; END';
	CREATE FUNCTION get_heaviest() RETURNS bigint LANGUAGE sql AS 'SELECT id FROM accounts ORDER BY weight';
	CREATE FUNCTION get_next() RETURNS bigint LANGUAGE plpgsql
		AS 'DECLARE own bigint; BEGIN SELECT id INTO own FROM accounts WHERE name = user; own := own + 1; RETURN own; END';
	CREATE FUNCTION list_shipments(bigint) RETURNS SETOF shipments LANGUAGE sql AS 'SELECT * FROM shipments WHERE account_id = $1';
	CREATE FUNCTION list_payers(owner bigint) RETURNS TABLE (account_id bigint, other_id bigint) LANGUAGE plpgsql
		AS 'BEGIN RETURN QUERY SELECT s.billed_id, s.account_id FROM shipments s WHERE s.account_id = owner; RETURN; END';
	CREATE FUNCTION list_events(bigint[]) RETURNS SETOF bigint LANGUAGE sql AS 'SELECT id FROM events WHERE shipment_id = ANY ($1)';
	CREATE FUNCTION list_with_fallback() RETURNS SETOF bigint LANGUAGE plpgsql
		AS 'BEGIN RETURN QUERY SELECT id FROM accounts WHERE name = user; IF NOT FOUND THEN RETURN NEXT 1; END IF; END';
	CREATE FUNCTION is_staff() RETURNS bool LANGUAGE plpgsql
		AS 'DECLARE own int8 := current_setting(user)::int8; BEGIN RETURN EXISTS (SELECT FROM accounts WHERE id = own); END';
	CREATE DOMAIN shipment_number AS int8 CHECK (has_shipment(VALUE));
	CREATE FUNCTION accept_number(shipment_number) RETURNS bool LANGUAGE sql AS 'SELECT true';
	CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
	CREATE FUNCTION read_leg() RETURNS trigger LANGUAGE plpgsql
		AS 'BEGIN PERFORM FROM legs WHERE first = NEW.first AND second = NEW.second; RETURN NEW; END';
	CREATE FUNCTION count_heavier(int, int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM shipments';
	CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = count_heavier);`

func newCodeGroup() route.Group {
	group := freightGroup
	group.ShardKeys = maps.Clone(group.ShardKeys)
	for _, name := range []string{"legs", "stops", "history", "totals"} {
		group.ShardKeys[name] = "account_id"
	}
	return group
}

// triggerCases has lines of the form "VERDICT TABLE: BODY". The trigger is BEFORE each row, and has the variables v and r.
const triggerCases = `
	confined shipments: NEW.weight := 1; RAISE NOTICE 'shipments %', NEW.id USING TABLE = 'accounts'; NOTIFY shipments
	confined shipments: UPDATE accounts SET weight = weight + NEW.weight WHERE id = NEW.account_id
	confined shipments: UPDATE public.accounts a SET weight = 0 WHERE a.id IN (OLD.account_id, NEW.account_id)
	confined shipments: DELETE FROM events WHERE shipment_id = OLD.id
	confined shipments: NEW.code := (SELECT coalesce(max(code), 0) + 1 FROM shipments WHERE account_id = NEW.account_id)
	confined shipments: INSERT INTO events (shipment_id, account_id) VALUES (NEW.id, NEW.account_id)
	confined shipments: INSERT INTO totals VALUES (NEW.account_id, 1) ON CONFLICT (account_id) DO UPDATE SET weight = excluded.weight
	confined shipments: SELECT weight INTO STRICT NEW.weight FROM carriers WHERE id = NEW.carrier_id
	confined shipments: IF TG_OP = 'DELETE' THEN r := OLD; ELSE r = NEW; END IF; PERFORM FROM accounts WHERE id = r.account_id FOR UPDATE
	confined shipments: v := CASE TG_OP WHEN 'DELETE' THEN OLD.account_id ELSE NEW.account_id END; PERFORM recount(v)
	confined shipments: r := coalesce(NEW, OLD); PERFORM recount(target => r.account_id), touch(NEW), climb(NEW.parent_id)
	confined shipments: FOR r IN SELECT * FROM events WHERE shipment_id = NEW.id LOOP DELETE FROM events WHERE id = r.id; END LOOP
	confined shipments: <<again>> FOR i IN 1..3 LOOP EXIT again WHEN NOT has_shipment(NEW.parent_id); END LOOP
	confined shipments: BEGIN PERFORM recount(NEW.account_id); EXCEPTION WHEN SQLSTATE '22012' OR others THEN NULL; END
	confined shipments: DECLARE c CURSOR FOR SELECT * FROM events WHERE shipment_id = NEW.id; BEGIN FOR e IN c LOOP DELETE FROM events WHERE CURRENT OF c; PERFORM recount(e.account_id); END LOOP; END
	confined shipments: EXECUTE format('UPDATE %I.%I SET %I = 0 WHERE id = $1', TG_TABLE_SCHEMA, TG_ARGV[0], TG_NAME) USING NEW.account_id
	confined shipments: EXECUTE 'SELECT count(*) FROM ' || TG_RELID::regclass || ' WHERE account_id = ' || NEW.account_id INTO v
	confined shipments: DECLARE q text := format('SELECT ($1).%I', TG_NAME); BEGIN EXECUTE q INTO v USING NEW; END
	confined shipments: WITH RECURSIVE up AS (SELECT id, parent_id FROM shipments WHERE id = NEW.parent_id UNION SELECT s.id, s.parent_id FROM shipments s JOIN up ON s.id = up.parent_id) SELECT count(*) INTO v FROM up
	confined events: SELECT account_id INTO v FROM shipments WHERE id = NEW.shipment_id; UPDATE accounts SET weight = 1 WHERE id = v
	confined events: UPDATE accounts a SET weight = 1 FROM shipments s WHERE s.id = NEW.shipment_id AND a.id = s.account_id
	confined events: UPDATE shipments SET weight = (SELECT sum(e.weight) FROM events e WHERE e.shipment_id = shipments.id) WHERE id = coalesce(NEW.shipment_id, OLD.shipment_id)
	confined events: v := find_account(NEW.shipment_id); UPDATE accounts SET weight = 1 WHERE id = v
	confined events: INSERT INTO history SELECT OLD.*; INSERT INTO history VALUES (NEW.*); EXECUTE 'INSERT INTO history SELECT ($1).*' USING NEW
	confined stops: UPDATE legs SET first = first WHERE first = NEW.first AND second = NEW.second
	unproved stops: UPDATE legs SET first = first WHERE first = NEW.first AND second = OLD.second
	crossing shipments: UPDATE accounts SET weight = 0 WHERE id = NEW.billed_id
	crossing shipments: UPDATE accounts SET weight = 0 WHERE id = NEW.id
	crossing shipments: UPDATE accounts SET weight = 0 WHERE id = 1
	crossing shipments: UPDATE accounts SET weight = 0 WHERE id = NEW.account_id OR weight > 0
	crossing shipments: SELECT count(*) INTO v FROM shipments
	crossing shipments: IF EXISTS (SELECT FROM shipments WHERE code = NEW.code) THEN RETURN NULL; END IF
	crossing shipments: CASE WHEN true THEN NULL; WHEN (SELECT count(*) FROM events) > 1 THEN NULL; END CASE
	crossing shipments: WHILE (SELECT count(*) FROM events) > 1 LOOP END LOOP
	crossing shipments: FOR i IN 1..(SELECT count(*) FROM events) LOOP END LOOP
	crossing shipments: RAISE 'has %', (SELECT count(*) FROM events)
	crossing shipments: DECLARE n int DEFAULT (SELECT count(*) FROM events); BEGIN END
	crossing shipments: INSERT INTO events (account_id) SELECT id FROM accounts WHERE id = NEW.billed_id
	unproved shipments: v := NEW.account_id; LOOP PERFORM recount(v); v := v + 1; END LOOP
	unproved shipments: v := NEW.account_id; GET DIAGNOSTICS v = ROW_COUNT; PERFORM recount(v)
	unproved shipments: v := NEW.account_id; FOREACH v IN ARRAY ARRAY[1] LOOP PERFORM recount(v); END LOOP
	unproved shipments: v := NEW.account_id; SELECT NEW.billed_id INTO v; PERFORM recount(v)
	unproved shipments: r := NEW; r.account_id := 1; PERFORM recount(r.account_id)
	unproved shipments: PERFORM drift(NEW.id)
	crossing shipments: UPDATE accounts SET weight = 1 WHERE id = find_payer(NEW.id)
	unproved shipments: WITH RECURSIVE up AS (SELECT id FROM shipments WHERE id = NEW.id UNION SELECT s.billed_id FROM shipments s JOIN up ON s.id = up.id) SELECT count(*) INTO v FROM up
	crossing shipments: IF NEW.account_id IN (SELECT id FROM accounts ORDER BY weight LIMIT 1) THEN NULL; END IF
	crossing shipments: EXECUTE format('DELETE FROM %I WHERE id = %L', TG_ARGV[0], NEW.billed_id)
	unproved shipments: EXECUTE current_setting('application.statement')
	unproved shipments: EXECUTE format('DELETE FROM %I', NEW.code)
	unproved shipments: PERFORM pg_advisory_xact_lock(NEW.account_id)
	unproved shipments: UPDATE carriers SET weight = 1 WHERE id = NEW.carrier_id
	unproved shipments: PERFORM FROM carriers WHERE id = NEW.carrier_id FOR SHARE
	unproved shipments: LOCK events
	unproved shipments: INSERT INTO events (account_id) VALUES (NEW.billed_id)
	unproved accounts: IF NEW.name % 'admin' THEN RETURN NULL; END IF
	confined accounts: NEW.weight := NEW.weight % 10; v := v % 2
	confined shipments: UPDATE events SET weight = 1 WHERE id = (SELECT max(id) FROM events WHERE shipment_id = NEW.id)
	confined events: FOREACH v IN ARRAY ARRAY[OLD.shipment_id, NEW.shipment_id] LOOP UPDATE shipments SET weight = 1 WHERE id = v; END LOOP
	confined accounts: FOR r IN SELECT * FROM list_shipments(NEW.id) LOOP UPDATE shipments SET weight = 1 WHERE id = r.id; END LOOP
	confined accounts: PERFORM recount(other_id) FROM list_payers(NEW.id)
	crossing accounts: PERFORM recount(account_id) FROM list_payers(NEW.id)
	confined events: DELETE FROM events WHERE id IN (SELECT e FROM list_events(ARRAY[NEW.shipment_id]) e)
	confined shipments: DECLARE ids int8[] := '{}'; BEGIN SELECT array_agg(id) INTO ids FROM events WHERE shipment_id = NEW.id; ids := ids || ids[1]; DELETE FROM events WHERE id = ANY (ids); DELETE FROM events USING unnest(ids) u (id) WHERE events.id = u.id; END
	unproved shipments: DECLARE ids int8[] := ARRAY[NEW.id]; BEGIN ids[1] := 1; DELETE FROM events WHERE shipment_id = ANY (ids); END
	confined events: DELETE FROM events WHERE shipment_id IN (CASE WHEN true THEN NEW.shipment_id ELSE NULL END, nullif(OLD.shipment_id, 0))
	unproved events: UPDATE shipments SET weight = 1 WHERE id = coalesce(NEW.shipment_id, 0)
	unproved events: v := 0; LOOP PERFORM recount(v); v := NEW.account_id; END LOOP
	crossing events: v := 1; PERFORM recount(v)
	unproved events: UPDATE accounts SET weight = 1 WHERE id = (to_jsonb(NEW) ->> 'account_id')::int8
	unproved events: UPDATE accounts SET weight = 1 WHERE id = current_setting('application.account')::int8
	unproved events: UPDATE shipments s SET weight = 1 FROM accounts a WHERE a.id::text = NEW.account_id::text AND s.account_id = a.id
	unproved events: PERFORM FROM shipments WHERE id IS NOT DISTINCT FROM NEW.shipment_id
	unproved events: PERFORM FROM (SELECT * FROM shipments) s WHERE s.account_id = NEW.account_id
	unproved events: PERFORM count(*) FILTER (WHERE account_id = NEW.account_id) FROM shipments
	unproved events: PERFORM FROM shipments JOIN (SELECT NEW.shipment_id + 0 AS id) n USING (id)
	unproved events: v := (NEW.account_id NOT IN (SELECT id FROM accounts WHERE weight > 0))::int
	unproved shipments: DELETE FROM history WHERE shipment_id = OLD.id
	crossing shipments: UPDATE shipments SET weight = weight + NEW.weight WHERE id <> NEW.id AND weight > NEW.weight
	crossing shipments: PERFORM FROM accounts a JOIN shipments s ON s.account_id = a.id WHERE a.name = lower(user)
	crossing events: PERFORM FROM shipments, accounts a WHERE a.id = NEW.account_id + 0
	unproved shipments: IF NOT has_shipment(NEW.parent_id) THEN RETURN NULL; END IF
	unproved shipments: NEW.parent_id := (SELECT id FROM shipments WHERE id = NEW.parent_id)
	unproved shipments: LOOP IF v = 0 THEN RETURN OLD; END IF; SELECT count(*) INTO v FROM shipments WHERE id = NEW.parent_id; END LOOP
	unproved shipments: BEGIN SELECT id INTO STRICT v FROM shipments WHERE id = NEW.parent_id; RETURN NEW; EXCEPTION WHEN others THEN RETURN NULL; END
	unproved shipments: v := has_shipment(NEW.parent_id)::int; IF TG_OP = 'DELETE' OR v = 0 THEN RETURN OLD; END IF
	unproved shipments: RETURN CASE WHEN has_shipment(NEW.parent_id) THEN NEW END
	unproved shipments: IF has_shipment(NEW.id) THEN RETURN NULL; END IF
	unproved shipments: DELETE FROM shipments WHERE id = NEW.id
	unproved shipments: NEW.account_id := NEW.billed_id; PERFORM recount(NEW.account_id); RETURN NULL
	confined shipments: PERFORM recount(NEW.account_id), has_shipment(OLD.parent_id); RETURN NULL
	confined shipments: IF NEW.weight = 0 THEN RETURN NULL; END IF; IF NOT has_shipment(NEW.parent_id) THEN RAISE 'orphan'; RETURN NULL; END IF
	confined shipments: PERFORM has_shipment(NEW.parent_id); IF (TG_OP = 'DELETE') THEN RETURN OLD; ELSIF TG_OP IN ('INSERT', 'UPDATE') THEN RETURN NEW; END IF; RETURN NULL
	confined shipments: PERFORM has_shipment(NEW.parent_id); CASE TG_OP WHEN 'INSERT', 'UPDATE' THEN RETURN coalesce(NEW, OLD); ELSE RETURN OLD; END CASE
	confined shipments: PERFORM has_shipment(NEW.parent_id); RETURN CASE WHEN TG_OP <> 'DELETE' THEN NEW ELSE OLD END
	confined events: SELECT account_id INTO NEW.account_id FROM shipments WHERE id = NEW.shipment_id; PERFORM recount(NEW.account_id)
	unproved shipments: DECLARE n shipment_number; BEGIN n := NEW.billed_id; END
	unproved shipments: PERFORM accept_number(NEW.billed_id)
	crossing shipments: DECLARE a int[]; BEGIN a[(SELECT count(*) FROM events)] := 1; END
	crossing shipments: DECLARE c refcursor; BEGIN MOVE FORWARD (SELECT count(*) FROM events) IN c; END
	unproved shipments: <<b>> DECLARE n int8 := NEW.account_id; BEGIN b.n := NEW.billed_id; PERFORM recount(n); END
	unproved shipments: DECLARE n ALIAS FOR v; BEGIN v := NEW.account_id; n := NEW.billed_id; PERFORM recount(v); END
	unproved shipments: NEW.weight := 1 ### 2
	unproved shipments: PERFORM FROM crosstab('SELECT 1, 2, 3') t (a int, b int)`

// definitionCases has lines of the form "VERDICT: DDL". The DDL defines the object NAME.
const definitionCases = `
	confined: CREATE POLICY NAME ON events USING (account_id = current_setting('application.account')::int8)
	confined: CREATE POLICY NAME ON events USING (EXISTS (SELECT FROM accounts a WHERE a.id = account_id AND a.weight > 0))
	confined: CREATE POLICY NAME ON events USING (weight > 0 OR shipment_id IN (SELECT id FROM shipments WHERE weight > 0))
	confined: CREATE POLICY NAME ON events USING (has_shipment(shipment_id)) WITH CHECK (EXISTS (TABLE carriers))
	confined: CREATE POLICY NAME ON events USING (account_id = (SELECT id FROM accounts WHERE name = current_user))
	confined: CREATE POLICY NAME ON events USING (account_id = ANY (ARRAY(SELECT id FROM accounts WHERE weight > 0)))
	confined: CREATE POLICY NAME ON events USING (account_id = current_setting('a.b', true)::int8 AND NOT EXISTS (SELECT FROM accounts WHERE id = current_setting('a.b', true)::int8))
	crossing: CREATE POLICY NAME ON events USING (account_id = current_setting('a.b')::int8 AND EXISTS (SELECT FROM accounts WHERE id = current_setting('a.c')::int8))
	crossing: CREATE POLICY NAME ON events USING (account_id = current_setting('a.b')::int8 OR EXISTS (SELECT FROM accounts WHERE id = current_setting('a.b')::int8))
	crossing: CREATE POLICY NAME ON events USING (account_id = (SELECT max(id) FROM accounts))
	crossing: CREATE POLICY NAME ON events USING (weight = (SELECT weight FROM accounts WHERE name = current_user))
	crossing: CREATE POLICY NAME ON events USING (NOT account_id = (SELECT id FROM accounts WHERE name = current_user))
	confined: CREATE POLICY NAME ON events USING (account_id IN (SELECT list_accounts()))
	confined: CREATE POLICY NAME ON events USING (weight > 0 OR account_id IN (SELECT * FROM query_accounts()))
	confined: CREATE POLICY NAME ON events USING (account_id = ANY (collect_accounts()))
	confined: CREATE POLICY NAME ON events USING (account_id = (SELECT get_account())) WITH CHECK (get_account() = account_id)
	unproved: CREATE POLICY NAME ON events USING (account_id = get_heaviest())
	unproved: CREATE POLICY NAME ON events USING (account_id = get_next())
	crossing: CREATE POLICY NAME ON events USING (account_id NOT IN (SELECT list_accounts()) AND get_account() > 0)
	crossing: CREATE POLICY NAME ON events USING (weight = get_account())
	unproved: CREATE POLICY NAME ON events USING (account_id IN (SELECT list_with_fallback()))
	crossing: CREATE POLICY NAME ON events USING (account_id IN (SELECT events.account_id FROM list_accounts()))
	crossing: CREATE POLICY NAME ON events USING (is_staff())
	crossing: ALTER TABLE events ADD CONSTRAINT NAME CHECK (account_id = get_account())
	unproved: CREATE TRIGGER NAME BEFORE UPDATE ON shipments FOR EACH ROW WHEN (NOT has_shipment(NEW.parent_id)) EXECUTE FUNCTION skip_row()
	unproved: CREATE TRIGGER NAME BEFORE UPDATE ON stops FOR EACH ROW EXECUTE FUNCTION read_leg(); CREATE TRIGGER later BEFORE UPDATE ON stops FOR EACH ROW EXECUTE FUNCTION skip_row()
	confined: CREATE TRIGGER NAME AFTER UPDATE ON stops FOR EACH ROW EXECUTE FUNCTION read_leg()
	confined: CREATE POLICY NAME ON stops USING (EXISTS (TABLE accounts))
	crossing: CREATE POLICY NAME ON events USING (EXISTS (SELECT FROM accounts WHERE id = current_setting('a.b')::int8))
	crossing: CREATE POLICY NAME ON events USING (true) WITH CHECK (has_shipment(weight))
	confined: ALTER TABLE events ADD CONSTRAINT NAME CHECK (has_shipment(shipment_id))
	unproved: ALTER TABLE shipments ADD CONSTRAINT NAME CHECK (has_shipment(billed_id))
	crossing: ALTER TABLE totals ADD NAME bool DEFAULT has_shipment(1)
	unproved: CREATE DOMAIN shipment_reference AS int8 CHECK (has_shipment(VALUE)); ALTER TABLE totals ADD NAME shipment_reference
	unproved: CREATE TRIGGER NAME BEFORE UPDATE ON events FOR EACH ROW WHEN (has_shipment(NEW.weight)) EXECUTE FUNCTION moddatetime(weight)
	confined: CREATE TRIGGER NAME BEFORE UPDATE ON events FOR EACH ROW WHEN (has_shipment(NEW.shipment_id)) EXECUTE FUNCTION moddatetime(weight)
	unproved: CREATE TRIGGER NAME AFTER UPDATE ON events FOR EACH ROW EXECUTE FUNCTION check_primary_key(weight, accounts, id)
	confined: CREATE FUNCTION NAME() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE accounts a SET weight = s.total FROM (SELECT account_id, sum(weight) total FROM added GROUP BY 1) s WHERE a.id = s.account_id; RETURN NULL; END'; CREATE TRIGGER NAME AFTER INSERT ON events REFERENCING NEW TABLE added EXECUTE FUNCTION NAME()`

func TestCodeOfColocatedTablesIsProvedOrListed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newCodeGroup(), codeTables+"ALTER TABLE events ENABLE ROW LEVEL SECURITY")
	var script strings.Builder
	cases := map[string]string{}
	for index, line := range strings.Split(strings.TrimSpace(triggerCases+definitionCases), "\n") {
		name := fmt.Sprint("case_", index)
		header, code, _ := strings.Cut(strings.TrimSpace(line), ": ")
		_, table, isTrigger := strings.Cut(header, " ")
		// A trigger that discards its row's key changes the verdicts of those that fire before it.
		needsIsolation := isTrigger && (strings.Contains(code, "RETURN ") || strings.Contains(code, "NEW.parent_id :="))
		if isTrigger {
			code = `CREATE FUNCTION NAME() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE v int8; r record; BEGIN ` + code +
				`; RETURN NEW; END $$; CREATE TRIGGER NAME BEFORE INSERT ON ` + table + ` FOR EACH ROW EXECUTE FUNCTION NAME(accounts)`
		}
		if code = strings.ReplaceAll(code, " NAME", " "+name); !needsIsolation {
			script.WriteString(code + ";")
			cases[name] = line
			continue
		}
		f.changeSchema(code)
		f.expectVerdicts(map[string]string{name: line})
		must(f.connection.Exec(t.Context(), "DROP FUNCTION "+name+" CASCADE"))
	}
	f.changeSchema(script.String())
	f.expectVerdicts(cases)
}

// expectVerdicts takes the lines of the cases by the names of their objects.
func (f *fixture) expectVerdicts(cases map[string]string) {
	f.Helper()
	listed := f.source.Catalog.GetRouting().ListCrossShardCode()
	for name, line := range cases {
		actual, reason := confined, ""
		for _, code := range listed {
			if strings.Contains(code.Name, `"`+name+`"`) && actual != crossing {
				actual, reason = map[bool]string{true: crossing, false: unproved}[code.IsCertain], code.Reason
			}
		}
		if !strings.HasPrefix(strings.TrimSpace(line), actual) {
			f.Errorf("%s\ngot %s %s", line, actual, reason)
		}
	}
	for _, code := range listed {
		if !strings.Contains(code.Name, `"case_`) {
			f.Errorf("%s of %s %s", code.Name, code.Table, code.Reason)
		}
	}
}

func TestStatementThatRunsCrossShardCodeLeavesTheShard(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newCodeGroup(), codeTables+`
		CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM recount(OLD.weight); RETURN NULL; END';
		CREATE TRIGGER charge AFTER DELETE ON events FOR EACH ROW EXECUTE FUNCTION charge();
		CREATE FUNCTION prune() RETURNS trigger LANGUAGE plpgsql
			AS 'BEGIN DELETE FROM events WHERE account_id = NEW.account_id; RETURN NULL; END';
		CREATE TRIGGER prune AFTER UPDATE ON totals FOR EACH ROW EXECUTE FUNCTION prune();
		CREATE FUNCTION recount_json() RETURNS trigger LANGUAGE plpgsql
			AS $$ BEGIN PERFORM recount((to_jsonb(NEW) ->> 'account_id')::int8); RETURN NULL; END $$;
		CREATE TRIGGER recount_json AFTER UPDATE ON events FOR EACH ROW EXECUTE FUNCTION recount_json();
		ALTER TABLE history ENABLE ROW LEVEL SECURITY; CREATE POLICY shipped ON history USING (has_shipment(weight));
		ALTER TABLE carriers ENABLE ROW LEVEL SECURITY; CREATE POLICY used ON carriers USING (EXISTS (TABLE shipments))`)
	const expectedKinds = `
		shard by key: UPDATE events SET weight = 1 WHERE account_id = 1
		shard by key: INSERT INTO totals VALUES (1, 1)
		refused: DELETE FROM events WHERE account_id = 1
		refused: DELETE FROM accounts WHERE id = 1
		refused: INSERT INTO totals VALUES (1, 1) ON CONFLICT (account_id) DO UPDATE SET weight = 2
		refused: MERGE INTO events USING (VALUES (1)) v (id) ON account_id = 1 WHEN MATCHED THEN DELETE
		refused: UPDATE history SET weight = 1 WHERE account_id = 1
		read across shards: SELECT FROM history WHERE account_id = 1
		read across shards: TABLE carriers
		read across shards: SELECT FROM accounts, carriers WHERE accounts.id = 1`
	f.expectKinds(expectedKinds)
	if f.plan("SELECT FROM history WHERE account_id = 1").Has(route.AcceptsNamedKey) {
		t.Error("a named shard key hides rows from a policy")
	}

	// Deparsing the policy would wait for this lock.
	locker := must(f.source.pool.Acquire(t.Context()))
	defer locker.Release()
	must(locker.Exec(t.Context(), "BEGIN; LOCK public.history"))
	f.changeSchema("CREATE TABLE users ()")
	f.expectKinds(expectedKinds + "\nsource: TABLE users")
	must(locker.Exec(t.Context(), "ALTER POLICY shipped ON public.history USING (true); COMMIT"))
	check(f.source.Catalog.Refresh(&sqltext.Statement{}))
	f.expectKinds("shard by key: SELECT FROM history WHERE account_id = 1")
}

func TestPolicyRestrictsOnlyTheRolesToWhichItApplies(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newCodeGroup(), codeTables+`
		CREATE ROLE policy_owner; CREATE ROLE policy_reader; CREATE ROLE policy_member;
		ALTER TABLE history OWNER TO policy_owner, ENABLE ROW LEVEL SECURITY; ALTER TABLE carriers ENABLE ROW LEVEL SECURITY;
		CREATE POLICY shipped ON history TO policy_reader, policy_owner USING (has_shipment(weight));
		CREATE POLICY used ON carriers TO policy_reader USING (EXISTS (TABLE shipments));
		CREATE FUNCTION prune() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
			AS 'BEGIN DELETE FROM history WHERE account_id = NEW.account_id; RETURN NULL; END';
		ALTER FUNCTION prune OWNER TO policy_owner;
		CREATE TRIGGER prune AFTER UPDATE ON totals FOR EACH ROW EXECUTE FUNCTION prune()`)
	const direct, triggered = "DELETE FROM history WHERE account_id = 1", "UPDATE totals SET weight = 1 WHERE account_id = 1"
	const joined = "DELETE FROM legs USING carriers WHERE account_id = 1"
	for _, step := range []struct {
		change, role, text string
		expected           route.Kind
	}{
		{"", "policy_reader", direct, route.Refused},
		{"", "policy_reader", joined, route.Refused},
		{"", "policy_reader", triggered, route.Keyed},
		{"", "policy_owner", direct, route.Keyed},
		{"", "policy_member", direct, route.Keyed},
		{"", "policy_member", joined, route.Keyed},
		{"", "an unknown role", direct, route.Refused},
		{"GRANT policy_reader TO policy_member", "policy_member", direct, route.Refused},
		{"ALTER ROLE policy_member BYPASSRLS", "policy_member", direct, route.Keyed},
		{"ALTER TABLE history FORCE ROW LEVEL SECURITY", "policy_owner", direct, route.Refused},
		{"", "policy_member", triggered, route.Refused},
	} {
		f.changeSchema(step.change)
		session := route.Environment{SearchPath: "public", User: step.role}
		if kind := f.planner.PlanText(f.source.Catalog.GetRouting(), session, step.text).Statements[0].Kind; kind != step.expected {
			t.Errorf("%+v: got %s", step, kind)
		}
	}
}
