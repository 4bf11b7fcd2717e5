package postgres_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestAnyPrimaryKeyNeedsNoExtraIndex(t *testing.T) {
	t.Parallel()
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
		"array first":      {"int[]", "ARRAY[n % 3]", "code, id", "id"},
		"vector":           {"int2vector", "(n || ' 1')::int2vector", "code", "id"},
		"hstore last":      {"util.hstore", "util.hstore('a', n::text)", "id, code", "id"},
	} {
		t.Run(name, func(t *testing.T) {
			skipWithoutICU(t, test.column)
			insert := "INSERT INTO parcels SELECT " + strings.ReplaceAll(test.value, "%", "%%") +
				", n, repeat('x', 1500) FROM generate_series(%d, %d) n"
			s := newSplit(
				t,
				"parcels",
				test.shardKey,
				fmt.Sprintf(`CREATE SCHEMA util; CREATE EXTENSION ltree SCHEMA util; CREATE EXTENSION hstore SCHEMA util;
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

// The lookup in a partitioned table has an additional condition on the last column of the key.
func TestAnyPrimaryKeyOfAPartitionedTableIsReplicated(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ column, value, key string }{
		"array":             {"int[]", "ARRAY[n, NULL]", "code"},
		"array last":        {"int[]", "ARRAY[n, NULL]", "id, code"},
		"domain over array": {"route", "ARRAY[n]", "code"},
		"hstore last":       {"hstore", "hstore('a', n::text)", "id, code"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "parcels", "id", fmt.Sprintf(`CREATE EXTENSION hstore; CREATE DOMAIN route AS int[];
				CREATE TABLE parcels (code %s, id int NOT NULL, note text, PRIMARY KEY (%s)) PARTITION BY HASH (code);
				CREATE TABLE parcels_0 PARTITION OF parcels FOR VALUES WITH (MODULUS 2, REMAINDER 0);
				CREATE TABLE parcels_1 PARTITION OF parcels FOR VALUES WITH (MODULUS 2, REMAINDER 1)`,
				test.column, test.key)).start()
			s.exec(s.source, "INSERT INTO parcels SELECT "+test.value+", n FROM generate_series(1, 20) n")
			s.assertConverged()
			s.exec(s.source, "UPDATE parcels SET note = 'updated'; DELETE FROM parcels WHERE id < 10")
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
	skipWithoutICU(t, "provider = icu")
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
