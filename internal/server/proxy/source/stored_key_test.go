package source

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

func TestStoredKeyIsFoundOrUnknown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, route.Group{Schema: "public", ShardKeys: map[string]string{"keyed": "key"}}, `CREATE TABLE keyed ();
		CREATE TYPE region AS ENUM ('north'); CREATE SEQUENCE numbers;
		CREATE FUNCTION parse_region(text) RETURNS region RETURN lower($1)::varchar::region;
		CREATE CAST (text AS region) WITH FUNCTION parse_region;
		CREATE FUNCTION is_number(int8, text) RETURNS bool RETURN $1 = ltrim($2, '#')::int8;
		CREATE OPERATOR = (LEFTARG = int8, RIGHTARG = text, FUNCTION = is_number)`)
	const insertDefaults, deleteByParameter = "INSERT INTO keyed DEFAULT VALUES", "DELETE FROM keyed WHERE key = $1"
	for _, test := range []struct{ columns, text, parameter, expected string }{
		{"key varchar(4)", "INSERT INTO keyed VALUES ('ü1    '), ('a ')", "", `shard by key ["ü1  " "a "]`},
		{"key varchar(4)", "DELETE FROM keyed WHERE key = 'abcd '", "", `shard by key ["abcd "]`},
		{"key region", "DELETE FROM keyed WHERE key = 'north'", "", `shard by key ["north"]`},
		{"key region", "DELETE FROM keyed WHERE key = 'NORTH'::text::region", "", "unknown"},
		{"key int8", deleteByParameter, "7", `shard by key ["7"]`},
		{"key int8", deleteByParameter, "#7", "unknown"},
		{"key int PRIMARY KEY DEFAULT nextval('numbers')", insertDefaults, "", "shard by key []"},
		{"key uuid PRIMARY KEY DEFAULT gen_random_uuid()", insertDefaults, "", "shard by key []"},
		{"key text PRIMARY KEY DEFAULT 'A' || nextval('numbers')", insertDefaults, "", "refused []"},
		{"key text PRIMARY KEY DEFAULT md5(gen_random_uuid()::text)", insertDefaults, "", "refused []"},
		{"key text PRIMARY KEY DEFAULT current_user", insertDefaults, "", "refused []"},
	} {
		f.changeSchema("DROP TABLE keyed; CREATE TABLE keyed (" + test.columns + ")")
		var target route.Target
		statement, actual := f.plan(test.text), "unknown"
		if statement.Resolve([]route.Parameter{{Value: []byte(test.parameter), TypeOID: pgtype.TextOID}}, &target) == nil {
			actual = fmt.Sprintf("%s %q", statement.Kind, target.Keys)
		}
		if actual != test.expected {
			t.Errorf("%+v: got %s (%v)", test, actual, statement.Refusal)
		}
	}
}

func TestUnvalidatedConstraintDoesNotRuleOutNull(t *testing.T) {
	t.Parallel()
	f := newFixture(t, freightGroup, freightTables)
	f.expectKinds("shard by key: DELETE FROM shipments WHERE id IS NULL")
	if version := f.connection.PgConn().ParameterStatus("server_version"); strings.Compare(version, "18") >= 0 {
		f.changeSchema("ALTER TABLE shipments ADD CONSTRAINT weighed NOT NULL weight NOT VALID")
		f.expectKinds("refused: DELETE FROM shipments WHERE weight IS NULL")
		f.changeSchema("ALTER TABLE shipments VALIDATE CONSTRAINT weighed")
		f.expectKinds("shard by key: DELETE FROM shipments WHERE weight IS NULL")
	}
}
