package postgres_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/change"
)

func TestTypesWithoutAPortableBinaryFormat(t *testing.T) {
	for columnType, value := range map[string]string{
		"tsquery": "", "isbn13[]": "{978-0-393-04002-9}", "seg": "1 .. 2", "report": `(calm,"a\\b")`, "regconfig": "english",
	} {
		t.Run(columnType, func(t *testing.T) {
			const extensions = "CREATE EXTENSION isn; CREATE EXTENSION seg;"
			s := newSplit(t, "parcels", "id", extensions+`
				CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE report AS (feeling mood, note text);
				CREATE TABLE parcels (id int PRIMARY KEY, value `+columnType+`);
					INSERT INTO parcels SELECT generate_series(1, 20)`)
			for _, shard := range s.shards {
				s.exec(shard, extensions)
			}
			s.start().handOff(true)
			s.exec(s.shards[0], "UPDATE parcels SET value = '"+value+"'")
			s.assertConverged()
		})
	}
}

func TestRowAPIShowsArraysAsJSONAndOtherTypesAsText(t *testing.T) {
	s := newSplit(t, "parcels", "id", `
		CREATE TABLE parcels (id int PRIMARY KEY, numbers numeric[], words text[], flags bool[], shifted int[],
			areas box[],
			moments timestamptz[], span interval, zone text);
		CREATE FUNCTION record_zone() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN NEW.zone := current_setting('TimeZone'); RETURN NEW; END $$;
		CREATE TRIGGER record_zone BEFORE INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION record_zone();
		DO $$ BEGIN EXECUTE format('ALTER DATABASE %1$I SET TimeZone = "Asia/Kolkata"; ALTER DATABASE %1$I SET DateStyle = German;
			ALTER DATABASE %1$I SET IntervalStyle = sql_standard', current_database()); END $$`).start()
	values := map[string]any{"id": 1, "span": "-1 days +02:00:00"}
	for name, text := range map[string]string{
		"numbers": `[[1.50,null],["NaN",-2]]`, "words": `["","NULL",null,"a \"b\\","é,{"]`, "flags": "[true,false]",
		"shifted": `"[0:1]={7,8}"`, "areas": `["(1,1),(0,0)","(3,3),(2,2)"]`, "moments": `["2024-03-04 05:06:07+00"]`,
	} {
		values[name] = json.RawMessage(text)
	}
	key, value := s.encodeRow(values)
	_, err := s.total.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
	requireNoError(t, err)
	s.assertQuery(
		s.source,
		"SELECT concat_ws(' ', numbers[2][1], words[4], words[3] IS NULL, shifted[0], area(areas[2])) FROM parcels",
		`NaN a "b\ t 7 1`,
	)
	s.waitUntilCaughtUp()
	values["zone"] = "Asia/Kolkata" // The application's triggers keep the database's settings.
	_, expected := s.encodeRow(values)
	for _, index := range []int{0, 1 + s.schema.ComputeShard(key, shardCount)} {
		if result, err := s.stores[index].Read(
			s.ctx,
			&change.Read{Key: key},
		); err != nil ||
			!bytes.Equal(result.Value, expected) {
			t.Fatalf("store %d returned %q and error %v, expected %q", index, result.Value, err, expected)
		}
	}
}

func TestAnyPrimaryKeyNeedsNoExtraIndex(t *testing.T) {
	for name, test := range map[string]struct{ column, value, key, shardKey string }{
		"enum":             {"kind", "(enum_range(NULL::kind))[n % 6 + 1]", "code, id", "code"},
		"domain over enum": {"known_kind", "(enum_range(NULL::kind))[n % 6 + 1]", "code, id", "id"},
		"bytea":            {"bytea", `int4send(n * 16) || '\x1000'::bytea`, "code", "id"},
		"char":             {"char(8)", "n", "code", "code"},
		"linguistic text":  {`text COLLATE "en-x-icu"`, "(ARRAY['a', 'B', 'é', '-'])[n % 4 + 1] || n", "code", "code"},
		"linguistic first": {`text COLLATE "en-x-icu"`, "(ARRAY['a', 'B'])[n % 2 + 1]", "code, id", "code"},
		"integral numeric": {"numeric(10)", "n - 500", "code", "code"},
		"numeric":          {"numeric", "n / 8.0", "code", "id"},
		"ltree":            {"util.ltree", "('a.' || n)::util.ltree", "code", "id"},
		"inet":             {"inet", "inet '10.0.0.0' + n", "id, code", "id"},
		"array":            {"int[]", "ARRAY[n, 1]", "code", "id"},
	} {
		t.Run(name, func(t *testing.T) {
			insert := "INSERT INTO parcels SELECT " + strings.ReplaceAll(test.value, "%", "%%") +
				", n, repeat('x', 1500) FROM generate_series(%d, %d) n"
			s := newSplit(
				t,
				"parcels",
				test.shardKey,
				fmt.Sprintf(`CREATE SCHEMA util; CREATE EXTENSION ltree SCHEMA util;
				CREATE TYPE kind AS ENUM ('z', 'a', 'M', 'b', 'c', 'd'); CREATE DOMAIN known_kind AS kind;
				CREATE TABLE parcels (code %s, id int NOT NULL, note text,
					PRIMARY KEY (%s));`+insert, test.column, test.key, 1, 2500),
			)
			s.start().exec(s.source, fmt.Sprintf(insert, 2501, 2510)+"; DELETE FROM parcels WHERE id % 50 = 0")
			s.assertConverged()
			s.assertQuery(s.source, "SELECT count(*) FROM pg_index WHERE indrelid = 'parcels'::regclass", "1")
			s.handOff(true)
			s.exec(
				s.shards[0],
				"UPDATE parcels SET note = 'updated' WHERE id < 40; DELETE FROM parcels WHERE id % 50 = 1",
			)
			s.assertRowAPIFindsScannedRow()
			s.assertConverged()
		})
	}
}

// assertRowAPIFindsScannedRow reads, deletes and inserts the first row of each shard, which must be the write side.
func (s *split) assertRowAPIFindsScannedRow() {
	s.Helper()
	for _, store := range s.stores[1:] {
		var key, value []byte
		_, err := store.Scan(s.ctx, &change.Scan{MaxBytes: 1}, func(rows []change.Row) error {
			key, value = bytes.Clone(rows[0].Key), bytes.Clone(rows[0].Value)
			return nil
		})
		requireNoError(s.T, err)
		if result, err := store.Read(s.ctx, &change.Read{Key: key}); err != nil || !bytes.Equal(result.Value, value) {
			s.Fatalf(
				"the read of %s returned %q and error %v, expected %q",
				s.schema.FormatKey(key),
				result.Value,
				err,
				value,
			)
		}
		deleted, err := store.Write(s.ctx, &change.Write{Operation: change.OperationDelete, Key: key})
		requireNoError(s.T, err)
		created, err := store.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
		if err != nil || deleted.Outcome != change.OutcomeDeleted || created.Outcome != change.OutcomeCreated {
			s.Fatalf(
				"the delete and the put of %s returned %+v, %+v and error %v",
				s.schema.FormatKey(key),
				deleted,
				created,
				err,
			)
		}
	}
}

// SQL finds the old row under the new key, but for the stream they are a delete and an insert.
func TestKeyChangesToAnEqualValue(t *testing.T) {
	for _, columnType := range []string{"citext", "text COLLATE ignores_case"} {
		t.Run(columnType, func(t *testing.T) {
			s := newSplit(t, "parcels", "id", `CREATE EXTENSION citext;
				CREATE COLLATION ignores_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
				CREATE TABLE parcels (id int, code `+columnType+`, PRIMARY KEY (id, code));
				INSERT INTO parcels SELECT n, 'a' FROM generate_series(1, 20) n`).start()
			s.exec(s.source, "UPDATE parcels SET code = 'A' WHERE id < 10")
			s.assertConverged()
			key, _ := s.encodeRow(map[string]any{"id": 1, "code": "a"})
			result, err := s.total.Write(s.ctx, &change.Write{Operation: change.OperationDelete, Key: key})
			if err != nil || result.Outcome != change.OutcomeNotFound {
				t.Fatalf("the delete of the old key returned %+v and error %v, expected not found", result, err)
			}
		})
	}
}

func TestGeneratedColumnInTheKey(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", `CREATE TABLE parcels (id int, details jsonb,
			account_id int GENERATED ALWAYS AS ((details ->> 'account')::int) STORED, PRIMARY KEY (id, account_id));
		INSERT INTO parcels SELECT n, jsonb_build_object('account', n) FROM generate_series(1, 20) n`)
	if s.queryText(s.source, "SELECT current_setting('server_version_num')::int < 180000") == "true" {
		if err := s.total.Prepare(s.ctx, nil); err == nil || !strings.Contains(err.Error(), "from version 18") {
			t.Fatalf("Prepare returned error %v, expected a refusal of the generated key", err)
		}
		return
	}
	s.start().exec(s.source, `UPDATE parcels SET details = '{"account": 3}' WHERE id < 10`)
	s.handOff(true)
	s.assertRowAPIFindsScannedRow()
	s.assertConverged()
}

func TestIntegerSequencePastABillion(t *testing.T) {
	s := newSplit(t, "orders", "account_id", `CREATE TABLE orders (id serial PRIMARY KEY, account_id int NOT NULL);
		ALTER SEQUENCE orders_id_seq RESTART 1500000000`)
	for range 2 {
		s.start().exec(s.source, "INSERT INTO orders (account_id) SELECT generate_series(1, 10)")
		s.handOff(true)
		for shard, pool := range s.shards {
			s.exec(
				pool,
				"INSERT INTO orders (account_id) SELECT $1 FROM generate_series(1, 10)",
				findShardKey(shard, 0),
			)
		}
		s.handOff(false)
		s.abort()
	}
	s.assertQuery(s.source, "SELECT count(DISTINCT id) FROM orders WHERE id >= 1500000000", "60")
}

func TestSequencesStayBelowALowerMaximum(t *testing.T) {
	s := newSplit(
		t,
		"orders",
		"account_id",
		`CREATE TABLE orders (id serial PRIMARY KEY, account_id int NOT NULL, number bigserial);
		ALTER TABLE orders ALTER id TYPE bigint; ALTER SEQUENCE orders_number_seq MAXVALUE 999999`,
	)
	for range 2 {
		s.start().exec(s.source, "INSERT INTO orders (account_id) VALUES (1)")
		s.handOff(true)
		s.exec(s.shards[1], "INSERT INTO orders (account_id) VALUES ($1)", findShardKey(1, 0))
		s.assertQuery(
			s.shards[1],
			"SELECT max_value <= 999999 FROM pg_sequences WHERE sequencename = 'orders_number_seq'",
			"true",
		)
		s.handOff(false)
		s.abort()
	}
	s.assertQuery(s.source, "SELECT (count(DISTINCT id), count(DISTINCT number)) FROM orders", "(4,4)")
}

func TestGeneratedColumnOfANotNullDomain(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+`; CREATE DOMAIN amount AS bigint NOT NULL;
		ALTER TABLE shipments ADD doubled amount GENERATED ALWAYS AS (2 * shipment_id) STORED,
			ADD price amount DEFAULT 7,
			ALTER note TYPE varchar(7)`).start()
	s.exec(s.source, "UPDATE shipments SET note = 'updated'")
	for note, isAccepted := range map[string]bool{"short": true, "much too long": false} {
		key, value := s.encodeRow(map[string]any{"shipment_id": 1, "account_id": 1, "note": note, "price": 1})
		if _, err := s.total.Write(
			s.ctx,
			&change.Write{Operation: change.OperationPut, Key: key, Value: value},
		); (err == nil) != isAccepted {
			t.Fatalf("the write of note %q returned error %v, expected it to be accepted = %t", note, err, isAccepted)
		}
	}
	s.assertConverged()
}

// Under REPLICA IDENTITY FULL, each of these would make the application's updates fail.
func TestColumnsThatCannotBeInTheReplicaIdentity(t *testing.T) {
	for name, statement := range map[string]string{
		"virtual column": "ALTER TABLE shipments ADD doubled bigint GENERATED ALWAYS AS (2 * shipment_id) VIRTUAL",
		"column list":    "CREATE PUBLICATION warehouse FOR TABLE shipments (shipment_id, account_id)",
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "shipments", "account_id", shipmentsSetup+`; ALTER TABLE shipments ADD rank int DEFAULT 0;
				UPDATE shipments SET note = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 400) n)
					WHERE shipment_id < 9`)
			if name == "virtual column" &&
				s.queryText(s.source, "SELECT current_setting('server_version_num')::int < 180000") == "true" {
				statement = strings.Replace(statement, "VIRTUAL", "STORED", 1)
			}
			s.exec(s.source, statement)
			problems, err := s.total.Check(s.ctx)
			requireNoError(t, err)
			for _, problem := range problems {
				if problem.IsBlocking && strings.HasPrefix(problem.Fix, "CREATE UNIQUE INDEX") {
					s.exec(s.source, problem.Fix)
				}
			}
			requireNoError(t, s.total.Prepare(s.ctx, nil))
			const writes = "UPDATE shipments SET rank = rank + 1; DELETE FROM shipments WHERE shipment_id % 9 = rank"
			s.start().exec(s.source, writes)
			s.handOff(true)
			s.exec(s.shards[0], writes)
			s.assertConverged()
		})
	}
}
