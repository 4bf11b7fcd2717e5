package postgres_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

const countingTriggerSetup = `;
CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql %s;
CREATE FUNCTION set_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := public.count_rows(); RETURN NEW; END';
CREATE TRIGGER set_note BEFORE INSERT ON shipments FOR EACH ROW EXECUTE FUNCTION set_note()`

func (s *split) synchronizeShards() {
	s.Helper()
	for _, store := range s.stores[1:] {
		s.waitUntil(func() error { return store.SynchronizeDefinition(s.ctx) })
	}
}

func TestTriggerOfARowAPIWriteReadsTheShardInItsOwnSchema(t *testing.T) {
	s, _ := newMigratableSplit(t, shipmentsSetup+fmt.Sprintf(countingTriggerSetup, "AS 'SELECT count(*) FROM shipments'"))
	s.handOff(true)
	expected, id := s.queryText(s.shards[0], "SELECT count(*) FROM shipments"), findShardKey(0, 1000)
	key, value := s.encodeRow(map[string]any{"shipment_id": id, "account_id": 1})
	_, err := s.stores[1].Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
	requireNoError(t, err)
	s.assertQuery(s.shards[0], fmt.Sprint("SELECT note FROM shipments WHERE shipment_id = ", id), expected)
}

func TestFunctionThatIsBoundToTheSourceSchemaReadsTheShard(t *testing.T) {
	t.Parallel()
	for name, body := range map[string]string{
		"search_path": "SET search_path = public AS 'SELECT count(*) FROM shipments'",
		"parsed body": "BEGIN ATOMIC SELECT count(*) FROM shipments; END",
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := newMigratableSplit(t, shipmentsSetup+fmt.Sprintf(countingTriggerSetup, body))
			s.handOff(true)
			shards := s.connect(s.shards[0].Config().ConnString() + "&search_path=pg_catalog")
			s.assertQuery(shards, "SELECT current_setting('search_path')", "pg_catalog")
			expected, id := s.queryText(s.shards[0], "SELECT count(*) FROM shipments"), findShardKey(0, 1000)
			s.exec(shards, "INSERT INTO shard_0.shipments VALUES ($1, 1)", id)
			s.assertQuery(s.shards[0], fmt.Sprint("SELECT note FROM shipments WHERE shipment_id = ", id), expected)
			s.handOff(false)
			s.stopStreams()
			s.abortStores(s.stores[1:]...)
			s.assertQuery(shards, "SELECT count(*) FROM pg_proc WHERE proname IN ('count_rows', 'set_note')", "0")
		})
	}
}

func TestCutoverNeedsTheSettingsOfTheDatabaseAndOfItsWriters(t *testing.T) {
	role := requireServer(t, getSharedServer).createRole(t, "")
	s := newSplit(t, "shipments", "shipment_id", shipmentsSetup+"; GRANT UPDATE ON shipments TO "+role).start()
	applySettings := func(target database) {
		s.exec(target, fmt.Sprintf(`ALTER DATABASE %[1]s SET search_path = public, extensions;
			ALTER DATABASE %[1]s SET app.Currency = 'EUR';
			ALTER ROLE %[2]s IN DATABASE %[1]s SET default_transaction_isolation = serializable`,
			s.queryText(target, "SELECT current_database()"), role))
	}
	applySettings(s.source)
	message := s.waitForRefusal(handoff.Request{ToShards: true}, "SET search_path = public, extensions", "SET app.currency = ",
		role+`" IN DATABASE ... SET default_transaction_isolation = 'serializable'`)
	if strings.Contains(message, "EUR") {
		t.Fatalf("the refusal has the value of a custom parameter: %s", message)
	}
	for _, shard := range s.shards {
		applySettings(shard)
	}
	s.exec(s.source, fmt.Sprintf("ALTER DATABASE %[1]s SET DateStyle = '%s'; ALTER DATABASE %[1]s SET array_nulls = true",
		s.queryText(s.source, "SELECT current_database()"), s.queryText(s.source, "SELECT lower(current_setting('DateStyle'))")))
	s.runCutover(handoff.Request{})
}

func TestShardsGetTheTriggerStatesAndColumnPropertiesOfEachPartition(t *testing.T) {
	t.Parallel()
	const firedQuery = "SELECT string_agg(DISTINCT month::text, ' ') FROM events WHERE note = 'fired'"
	for name, test := range map[string]struct{ before, after, expected string }{
		"disabled on a partition": {"ALTER TABLE month_2 DISABLE TRIGGER set_note", "", "1 3"},
		"enabled on a partition":  {"ALTER TABLE events DISABLE TRIGGER set_note; ALTER TABLE month_1 ENABLE TRIGGER set_note", "", "1"},
		"changed after the start": {"ALTER TABLE month_2 DISABLE TRIGGER set_note, ALTER note SET NOT NULL",
			"ALTER TABLE month_2 ENABLE TRIGGER set_note, ALTER note DROP NOT NULL; ALTER TABLE month_1 DISABLE TRIGGER set_note", "2 3"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "events", "account_id", eventsSetup+`;
				ALTER TABLE month_1 ALTER note SET NOT NULL, ALTER note SET DEFAULT 'first month';
				CREATE FUNCTION set_note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.note := 'fired'; RETURN NEW; END$$;
				CREATE TRIGGER set_note BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION set_note();`+test.before).start()
			if test.after != "" {
				s.exec(s.source, test.after)
				s.waitForCutoverRefusal(`trigger "set_note"`, `NOT NULL on column "note" of partition "month_2"`)
				s.synchronizeShards()
			}
			s.runCutover(handoff.Request{RelaxConstraints: true})
			shard, account := s.shards[0], findShardKey(0, 0)
			s.exec(shard, "UPDATE events SET note = 'updated'")
			s.assertQuery(shard, firedQuery, test.expected)
			s.assertSQLState(shard, fmt.Sprintf("INSERT INTO events VALUES (1000, 1, %d)", account), "23502")
			s.exec(shard, fmt.Sprintf("INSERT INTO month_1 VALUES (1000, 1, %[1]d); INSERT INTO events VALUES (1001, 2, %[1]d)", account))
			s.assertQuery(shard, "SELECT note FROM events WHERE id = 1000", "first month")
		})
	}
}

func TestShardsGetTheCastsAndOperatorsOfTheTablesTypes(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TYPE state AS ENUM ('new', 'held'); CREATE TYPE unrelated AS ENUM ('other');
		CREATE CAST (varchar AS state) WITH INOUT AS IMPLICIT; CREATE CAST (varchar AS jsonb) WITH INOUT AS ASSIGNMENT;
		CREATE CAST (unrelated AS jsonb) WITH INOUT;
		CREATE FUNCTION is_state(state, varchar) RETURNS bool RETURN $1::text = $2::text;
		CREATE OPERATOR = (FUNCTION = is_state, LEFTARG = state, RIGHTARG = varchar);
		CREATE TABLE parcels (id int PRIMARY KEY, state state, options jsonb)`).start()
	s.runCutover(handoff.Request{})
	s.exec(s.shards[0], "INSERT INTO parcels VALUES ($1, 'held'::varchar, '{}'::varchar)", findShardKey(0, 0))
	s.assertQuery(s.shards[0], "SELECT count(*) FROM parcels WHERE state = 'held'::varchar", "1")
	s.assertQuery(s.shards[0], "SELECT to_regtype('unrelated')", "")
	s.assertConverged()
}

func TestCopiesIgnoreAUsersCastFromText(t *testing.T) {
	// tsquery makes the rows travel as text.
	s := newSplit(t, "parcels", "id", `CREATE TYPE state AS ENUM ('new', 'NEW');
		CREATE FUNCTION parse_state(text) RETURNS state IMMUTABLE STRICT RETURN lower($1)::varchar::state;
		CREATE CAST (text AS state) WITH FUNCTION parse_state;
		CREATE TABLE parcels (id int, kind state, state state, filter tsquery, PRIMARY KEY (id, kind));
		INSERT INTO parcels VALUES (1, 'NEW', 'NEW'), (2, 'NEW', NULL)`).start()
	s.exec(s.source, "INSERT INTO parcels VALUES (3, 'new', 'NEW'), (4, 'NEW', NULL); DELETE FROM parcels WHERE id = 1")
	s.waitUntilCaughtUp()
	const listRows = "SELECT string_agg(concat(id, kind, state), ' ') FROM parcels"
	rows := strings.Fields(s.queryText(s.shards[0], listRows) + " " + s.queryText(s.shards[1], listRows))
	if slices.Sort(rows); strings.Join(rows, " ") != "2NEW 3newNEW 4NEW" {
		t.Fatalf("the shards have the rows %q, and the source %q", rows, s.queryText(s.source, listRows))
	}
	s.assertConverged()
}

func TestShardsFollowTheDefaultOfADomain(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE DOMAIN fee AS int DEFAULT 1; CREATE TABLE parcels (id int PRIMARY KEY, fee fee)").start()
	s.exec(s.source, "ALTER DOMAIN fee SET DEFAULT 2")
	s.waitForCutoverRefusal("fee")
	s.synchronizeShards()
	s.runCutover(handoff.Request{})
	s.exec(s.shards[0], "INSERT INTO parcels VALUES ($1)", findShardKey(0, 0))
	s.assertQuery(s.shards[0], "SELECT fee FROM parcels", "2")
}

func TestCutoverIsRefusedForARelationInAnyPartOfAFromList(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE SEQUENCE numbers; CREATE TABLE weight (id int);
		CREATE TABLE parcels (id int PRIMARY KEY, weight int, number bigint DEFAULT nextval('numbers'::text));
		CREATE TABLE rates (id int); CREATE TABLE holds (id int); CREATE TABLE zones (weight int);
		CREATE FUNCTION use_relations() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			PERFORM 1, weight FROM parcels p, rates r ORDER BY 1, weight;
			DELETE FROM parcels USING holds WHERE false;
			PERFORM FROM (zones JOIN parcels USING (weight));
			RETURN NEW; END$$;
		CREATE TRIGGER use_relations BEFORE INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION use_relations()`).start()
	message := s.waitForRefusal(handoff.Request{ToShards: true}, "public.rates", "public.holds", "public.zones", "public.numbers")
	if strings.Contains(message, "public.weight") {
		t.Fatalf("the refusal takes column weight for a relation: %s", message)
	}
}

func TestShardsFollowTheNameOfThePrimaryKey(t *testing.T) {
	s := newSplit(t, "shipments", "shipment_id", shipmentsSetup).start()
	s.exec(s.source, "ALTER TABLE shipments RENAME CONSTRAINT shipments_pkey TO shipment_identity")
	s.waitForCutoverRefusal("shipment_identity")
	s.synchronizeShards()
	s.runCutover(handoff.Request{})
	s.exec(s.shards[0], "INSERT INTO shipments TABLE shipments ON CONFLICT ON CONSTRAINT shipment_identity DO NOTHING")
}

func TestInvalidUniqueIndexThatRejectsRowsRefusesTheCutover(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.exec(s.source, `CREATE UNIQUE INDEX unfinished ON shipments (account_id, note) WHERE note <> 'loaded';
		UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'unfinished'::regclass`)
	s.waitForCutoverRefusal(`"unfinished"`)
	s.exec(s.source, "DROP INDEX unfinished")
	s.handOff(true)
}

func TestRowTypeOfTheSourceTableDoesNotRefuseTheCutoverWithinItsDatabase(t *testing.T) {
	t.Parallel()
	s := newSource(t, requireServer(t, getSharedServer), shipmentsSetup+`;
		CREATE FUNCTION copy_row() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE copied public.shipments%ROWTYPE := NEW; BEGIN RETURN copied; END';
		CREATE TRIGGER copy_row BEFORE UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION copy_row()`)
	cluster := s.openCluster(s.sourceURL, shardCount)
	requireNoError(t, cluster.Prepare(s.ctx, s.topology))
	s.start().runCutover(handoff.Request{})
	s.exec(s.source, "UPDATE shard_0.shipments SET note = 'updated'")
}
