package generated

import (
	"fmt"
	"strings"
)

// typeDefinitions has the statement that creates each type outside pg_catalog, after those that it uses.
// A table gets the ones whose name occurs in its definition.
var typeDefinitions = []struct{ name, statement string }{
	{"citext", "CREATE EXTENSION citext"},
	{"hstore", "CREATE EXTENSION hstore"},
	{"isbn13", "CREATE EXTENSION isn"},
	{"ltree", "CREATE EXTENSION ltree"},
	{"cube", "CREATE EXTENSION cube"},
	{" seg", "CREATE EXTENSION seg"},
	{"gist (code", "CREATE EXTENSION btree_gist"},
	{"ignore_case", "CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"},
	{"natural_order", "CREATE COLLATION natural_order (provider = icu, locale = 'en-u-kn')"},
	{"stage", `CREATE TYPE stage AS ENUM ('new', 'held', 'égaré', 'a,"b"', '');
		ALTER TYPE stage ADD VALUE 'z' BEFORE 'new'`},
	{"positive", "CREATE DOMAIN positive AS int CHECK (VALUE > 0)"},
	{"quantity", "CREATE DOMAIN quantity AS positive DEFAULT 1 CHECK (VALUE < 1000000)"},
	{"short_label", `CREATE DOMAIN short_label AS varchar(40) COLLATE "C"`},
	{"history", "CREATE DOMAIN history AS stage[]"},
	{"address", "CREATE TYPE address AS (street text, floor int, since date)"},
	{"checkpoint", "CREATE TYPE checkpoint AS (reached stage, count positive, sites address[])"},
	{"float_span", "CREATE TYPE float_span AS RANGE (subtype = float8)"},
}

// valueType is a type of a column outside the key, with literals that include its edge cases.
type valueType struct {
	name     string
	literals []string
}

func (v valueType) getName() string { return v.name }

// buildColumn returns the definition of a column of the type, with the constraint that check asks for, if any.
func (v valueType) buildColumn(quotedName string) string {
	condition, isNeeded := map[string]string{
		"xml": "#::text = concat(#)",
		"seg": "CASE WHEN num_nulls(#) = 0 THEN record_image_eq(ROW(#::seg), ROW(concat(#)::seg)) END",
	}[v.name]
	if !isNeeded {
		return quotedName + " " + v.name
	}
	return fmt.Sprintf("%s %s CONSTRAINT tablesplit_exact_%x CHECK (%s)",
		quotedName, v.name, quotedName, strings.ReplaceAll(condition, "#", quotedName))
}

// defineType takes literals that are separated by " | ".
func defineType(name, literals string) valueType {
	return valueType{name, strings.Split(literals, " | ")}
}

const (
	textLiterals = " | a | ÉMILE | émile | trailing   | it's | \\N | back\\slash | " +
		"tab\tand\nnewline | NULL | {\"a\"}"
	floatLiterals     = "0 | -0 | NaN | Infinity | -Infinity | 0.1 | 1.17549435e-38 | 3.4e38 | 0.30000000000000004"
	timestampLiterals = "infinity | -infinity | 2000-01-01 | 1969-12-31 23:59:59.999999 | 0044-03-15 12:00 BC | " +
		"294276-12-31 00:00 | 2024-03-10 02:30:00.000001"
	jsonLiterals = `null | {} | "text" | {"b": 1, "a":  [1.10, 1e2], "b": 2} | 12345678901234567890123 | [ "é" ]`
)

var valueTypes = []valueType{
	defineType("smallint", "0 | -32768 | 32767"),
	defineType("integer", "0 | -2147483648 | 2147483647"),
	defineType("bigint", "0 | -9223372036854775808 | 9223372036854775807"),
	defineType("numeric", "0 | 0.000 | 1.50 | -0.00001 | 1e40 | 1e-40 | NaN | Infinity | -Infinity | 10000 | 1e2000"),
	defineType("numeric(12,3)", "0 | 1.5 | -999999999.999 | NaN"),
	defineType("numeric(5,-2)", "0 | 12345 | -100"),
	defineType("real", floatLiterals),
	defineType("double precision", floatLiterals+" | 5e-324"),
	defineType("money", "0 | -12.34 | 92233720368547758.07"),
	defineType("boolean", "true | false"),
	defineType("text", textLiterals),
	defineType(`text COLLATE "de-x-icu"`, textLiterals),
	defineType("text COLLATE ignore_case", textLiterals),
	defineType("varchar(20)", textLiterals),
	defineType("char(20)", textLiterals),
	defineType(`"char"`, " | a | \\351"),
	defineType("name", textLiterals),
	defineType("citext", textLiterals),
	defineType("bytea", `\x | \x00 | \xff00fe | text`),
	defineType("bit(3)", "000 | 101"),
	defineType("varbit", " | 1 | 101010101"),
	defineType("uuid", "00000000-0000-0000-0000-000000000000 | FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFE"),
	defineType("date", "infinity | -infinity | 2000-01-01 | 4713-01-01 BC | 5874897-12-31 | 1969-12-31"),
	defineType("timestamp", timestampLiterals),
	defineType("timestamptz", timestampLiterals),
	defineType("timestamptz(0)", timestampLiterals),
	defineType("time", "00:00 | 24:00 | 12:34:56.789012"),
	defineType("timetz", "00:00+15:59 | 12:00-03:30"),
	defineType("interval", "0 | -1 year 2 days -03:00:00.000001 | 1 month | 30 days | 178000000 years"),
	defineType("json", jsonLiterals+` | "\u0000" |  [1] `),
	defineType("jsonb", jsonLiterals),
	defineType("jsonpath", "$ | strict $.a[*] ? (@ > 1)"),
	defineType("xml", ` | <a b="1">é</a> | text<b/> | <?xml version="1.0" standalone="yes"?><a/>`),
	defineType("inet", "10.0.0.1/8 | ::1 | 0.0.0.0"),
	defineType("cidr", "10.0.0.0/8 | 2001:db8::/32"),
	defineType("macaddr", "08:00:2b:01:02:03"),
	defineType("point", "(0,-0) | (0.1,NaN)"),
	defineType("polygon", "((0,0),(1,0.1),(1,1))"),
	defineType("tsvector", " | a:1A b:2,3 | 'é x'"),
	defineType("tsquery", " | a & !b | a <2> b:*"),
	defineType("pg_lsn", "0/0 | FFFFFFFF/FFFFFFFF"),
	defineType("int4range", "empty | (,) | [1,5]"),
	defineType("tstzrange", "empty | [2000-01-01,infinity] | (,2024-03-10)"),
	defineType("nummultirange", "{} | {[1.0,2.00),[5,)}"),
	defineType("float_span", "empty | [0.1,0.30000000000000004]"),
	defineType("integer[]", "{} | {NULL} | {{1,2},{3,4}} | [-1:0]={7,8}"),
	defineType("text[]", `{} | {""} | {"NULL",NULL,"é,\\"}`),
	defineType("numeric[]", "{1.50,NaN}"),
	defineType("jsonb[]", `{} | {"{}","null",NULL}`),
	defineType("tsquery[]", `{} | {""} | {"a & b"}`),
	defineType("stage", `new | égaré | a,"b" |  | z`),
	defineType("stage[]", `{} | {z,NULL,égaré,""}`),
	defineType("positive", "1 | 2147483647"),
	defineType("quantity", "1 | 999999"),
	defineType("positive[]", "{} | {1,NULL}"),
	defineType("short_label", textLiterals),
	defineType("history", "{} | {new,held}"),
	defineType("address", `(,,) | ("",0,infinity) | ("Rue d'Été",-1,2000-01-02)`),
	defineType("address[]", `{} | {NULL,"(,,)","(a,1,2000-01-02)"}`),
	defineType("checkpoint", `(,,) | (z,1,{}) | (new,2,"{""(a,1,)""}")`),
	defineType("hstore", ` | a=>NULL | "é"=>"", b=>1`),
	defineType("ltree", " | a.b.c"),
	defineType("cube", "(0.1) | (1,2),(3,4)"),
	defineType("isbn13", "978-0-306-40615-7"),
	defineType("isbn13[]", "{} | {978-0-306-40615-7,NULL}"),
	defineType("seg", "1.50 .. 2.0 | <5"),
}

// keyType is a type of a key column. expression maps the integer # to a value.
type keyType struct{ name, expression string }

func (k keyType) getName() string { return k.name }

func (k keyType) buildValue(number string) string {
	return "(" + strings.ReplaceAll(k.expression, "#", "("+number+")") + ")"
}

// textKey has prefixes whose order differs between collations.
const textKey = "(ARRAY['', 'a', 'B', 'é', 'Z z', '_', 'É', '-'])[# % 8 + 1] || #"

// shardKeyTypes and distinctKeyTypes give different values for different numbers.
var shardKeyTypes = []keyType{
	{"bigint", "(# - 9)::bigint * 100000000007"},
	{"integer", "# - 9"},
	{"smallint", "# - 9"},
	{"positive", "# + 1"},
	{`text COLLATE "C"`, textKey},
	{"text", textKey},
	{`varchar(30) COLLATE "de-x-icu"`, textKey},
	{"short_label", textKey},
	{"uuid", "md5(#::text)::uuid"},
}

var distinctKeyTypes = append([]keyType{
	{"date", "CASE # WHEN 50 THEN 'infinity' WHEN 51 THEN '-infinity' ELSE date '0002-01-01 BC' + # * 977 END"},
	{"timestamp", "timestamp '1969-12-31' + # * interval '1 hour 1.000001 second'"},
	{"timestamptz", "timestamptz '1999-12-31 00:00Z' + # * interval '1 hour 1.000001 second'"},
	{"text COLLATE natural_order", textKey},
	{"text COLLATE ignore_case", textKey},
	{"citext", textKey},
	{"char(12)", textKey},
	{"bytea", "ltrim(int4send(# * 256), '\\x00')"},
	{"numeric", "round((# - 99) * 0.25, 2 + # % 3)"},
	{"double precision", "(# - 99) / 7::float8"},
	{"real", "((# - 99) / 7.0)::real"},
	{"inet", "inet '10.0.0.0' + #"},
	{"interval", "(# - 99) * interval '7 hours'"},
	{"time", "time '00:00' + # * interval '1.5 second'"},
	{"integer[]", "ARRAY[# % 3 - 1, #]"},
	{"jsonb", "jsonb_build_object('n', #)"},
	{"ltree", "('a.' || #)::ltree"},
	{"quantity", "# + 1"},
}, shardKeyTypes...)

// repeatingKeyTypes are for a further column of a composite key.
var repeatingKeyTypes = []keyType{
	{"boolean", "# % 2 = 0"},
	{"stage", "(enum_range(NULL::stage))[# % 6 + 1]"},
	{"smallint", "# % 3 - 1"},
}
