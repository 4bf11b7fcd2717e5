package postgres_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestTypesWithoutAPortableBinaryFormat(t *testing.T) {
	t.Parallel()
	for columnType, value := range map[string]string{
		"tsquery": "", "isbn13[]": "{978-0-393-04002-9}", "seg": "1 .. 2", "report": `(calm,"a\\b")`, "regconfig": "english",
	} {
		t.Run(columnType, func(t *testing.T) {
			const extensions = "CREATE EXTENSION isn; CREATE EXTENSION seg;"
			s := newSplit(t, "parcels", "id", extensions+`
				CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE report AS (feeling mood, note text);
				CREATE TABLE parcels (id int PRIMARY KEY, value `+columnType+`);
					INSERT INTO parcels SELECT generate_series(1, 20)`)
			s.applyCheckFixes()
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
	t.Parallel()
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

// The first release derived such a schema.
func TestSchemaWithBytesKeepsTheBinaryFormat(t *testing.T) {
	t.Parallel()
	for _, lastType := range []string{"interval", "tsquery"} {
		t.Run(lastType, func(t *testing.T) {
			s := newSplit(t, "parcels", "id", `CREATE TYPE mood AS ENUM ('calm');
				CREATE TABLE parcels (id int PRIMARY KEY, feelings mood[], value `+lastType+`);
				INSERT INTO parcels SELECT n, '{calm}', '1' FROM generate_series(1, 20) n`)
			definition := s.schema.Definition()
			definition.Columns = []schema.Column{
				definition.Columns[0], {Name: "feelings", Type: schema.Bytes}, {Name: "value", Type: schema.Bytes},
			}
			var err error
			s.schema, err = schema.New(definition)
			requireNoError(t, err)
			s.replaceStores().start().exec(s.source, "UPDATE parcels SET feelings = '{calm,NULL}'")
			if lastType == "tsquery" {
				s.waitForCutoverRefusal("no binary format")
			} else {
				s.handOff(true)
				s.exec(s.shards[0], "UPDATE parcels SET value = '2'")
			}
			s.assertConverged()
		})
	}
}
