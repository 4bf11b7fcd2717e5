package source

import "testing"

func TestImplicitCallsReachTheGroup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, freightGroup, freightTables+`
		CREATE EXTENSION tablefunc; CREATE EXTENSION pgcrypto;
		CREATE FUNCTION has_shipment(int8) RETURNS bool LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM shipments WHERE id = $1)';
		CREATE TABLE claims (shipment_id int8 CHECK (has_shipment(shipment_id))); CREATE TABLE users (id int8);
		CREATE TABLE defaults (is_known bool DEFAULT has_shipment(1));
		CREATE DOMAIN shipment_reference AS int8 CHECK (has_shipment(VALUE));
		CREATE TYPE dispute AS (shipments shipment_reference[]); CREATE TABLE disputes (dispute dispute);
		CREATE FUNCTION add_count(float8, text) RETURNS float8 LANGUAGE sql AS 'SELECT $1 + count(*) FROM shipments';
		CREATE OPERATOR + (LEFTARG = float8, RIGHTARG = text, FUNCTION = add_count);
		CREATE OPERATOR ### (LEFTARG = float8, RIGHTARG = text, FUNCTION = add_count);
		CREATE FUNCTION use_operator() RETURNS float8 LANGUAGE sql AS $$ SELECT 1 ###'a'::text $$;
		CREATE AGGREGATE tally(text) (SFUNC = add_count, STYPE = float8, INITCOND = 0);
		CREATE VIEW tallies AS SELECT tally('a') OVER ();
		CREATE TYPE size AS ENUM ('small'); CREATE TABLE boxes (size size);
		CREATE FUNCTION count_size(size) RETURNS int8 LANGUAGE sql AS 'SELECT count(*) FROM shipments';
		CREATE CAST (size AS int8) WITH FUNCTION count_size AS IMPLICIT;
		CREATE FUNCTION by_default(is_known bool = has_shipment(1)) RETURNS bool RETURN is_known`)
	f.expectKinds(`
		read across shards: INSERT INTO claims VALUES (1)
		read across shards: UPDATE claims SET shipment_id = 1
		read across shards: INSERT INTO disputes VALUES ('({1})')
		read across shards: SELECT 1::shipment_reference
		read across shards: SELECT 1::float8 + 'a'::text
		read across shards: SELECT use_operator()
		read across shards: SELECT tally('a')
		read across shards: TABLE tallies
		read across shards: SELECT size + 1 FROM boxes
		read across shards: SELECT by_default()
		read across shards: SELECT FROM crosstab('SELECT 1, 2, 3') t (a int, b int)
		read across shards: SELECT row_security_active('shipments') FROM shipments WHERE account_id = 1
		read across shards: SELECT tableoid FROM shipments WHERE account_id = 1
		read across shards: SELECT pg_typeof(s) FROM shipments s WHERE account_id = 1
		read across shards: ALTER TABLE users ADD is_known bool DEFAULT has_shipment(1)
		read across shards: ALTER TABLE claims VALIDATE CONSTRAINT claims_shipment_id_check
		read across shards: UPDATE defaults SET is_known = DEFAULT
		source: UPDATE defaults SET is_known = true
		source: ALTER TABLE claims ADD note text
		source: DELETE FROM claims
		source: SELECT gen_salt('bf'), normal_rand(1, 0, 1) FROM users
		no table: SELECT 1 + 2, date_trunc('day', now()), format('%s', random())
		shard by key: UPDATE shipments SET weight = weight + 1, code = $1 WHERE account_id = 1`)
}

func TestOnlyAnOverloadThatMayApplyNeedsTheSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t, freightGroup, freightTables+`
		CREATE EXTENSION pg_trgm; CREATE EXTENSION intarray; CREATE EXTENSION citext; CREATE EXTENSION hstore;
		CREATE EXTENSION pgcrypto;
		ALTER TABLE shipments ADD label varchar(9) UNIQUE, ADD note text COLLATE "C", ADD price numeric, ADD tags int[], ADD data jsonb;
		CREATE FUNCTION round(float8, int) RETURNS numeric RETURN round($1::numeric, $2);
		CREATE FUNCTION log(int) RETURNS float8 RETURN ln($1);
		CREATE FUNCTION is_alike(varchar, varchar) RETURNS bool RETURN lower($1) = lower($2);
		CREATE OPERATOR = (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = is_alike);
		CREATE FUNCTION repeat_text(text, int) RETURNS text RETURN repeat($1, $2);
		CREATE OPERATOR * (LEFTARG = text, RIGHTARG = int, FUNCTION = repeat_text);
		CREATE FUNCTION get_day(date) RETURNS float4 RETURN 1; CREATE CAST (date AS float4) WITH FUNCTION get_day;
		CREATE COLLATION by_byte (locale = 'C'); CREATE TEXT SEARCH CONFIGURATION words (COPY = english)`)
	const row = " FROM shipments WHERE account_id = 1"
	for _, expression := range []string{
		"note % 'a'", "$1 % lower(note)", "data ->> 'a' <% $1", "note % ANY ($1)", "round(weight / 3::float8, 1)", "round(weight, 1)",
		"log(weight)", "log($1)", "log(2)", "tags - 1", "(SELECT v.a % v.b FROM (VALUES ('a', 'b')) v (a, b))",
		"note COLLATE by_byte", "to_tsvector('words', note)", "to_tsvector('public.words'::regconfig, note)",
		"to_tsvector($1, note)", "now()::date::float4",
	} {
		f.expectKinds("read across shards: SELECT " + expression + row)
	}
	for _, expression := range []string{
		"weight % 2", "$1 % weight", "id + $1", "coalesce(weight, $1) - 1", "-weight", "now() - interval '1 day'",
		"(SELECT count(*) FROM carriers) + 1", "(SELECT t.n - 1 FROM (SELECT sum(weight) n FROM carriers) t)",
		"round(price, 2)", "round(weight * 1.5, 2)", "log(price)", "log(2.5)", "tags && $1", "tags || 1", "data -> 'a'",
		"note || $1", "note = $1", "max(note)", "replace(note, $1, $2)", "note * 2", "gen_random_uuid()", `note COLLATE "C"`,
		"to_tsvector('english', note)", "to_tsvector(note)", "price::float4",
	} {
		f.expectKinds("shard by key: SELECT " + expression + row)
	}
	f.expectKinds(`
		refused: UPDATE shipments SET weight = log(weight) WHERE account_id = 1
		refused: DELETE FROM shipments WHERE account_id = 1 AND note % 'a'
		refused: DELETE FROM shipments WHERE label = 'A'
		shard by key: UPDATE shipments SET price = round(price * $1, 2), weight = $2 + $3 WHERE account_id = 1
		shard by key: UPDATE shipments SET price = round(price * $1, $2) + round(price, $2) WHERE account_id = 1
		shard by key: UPDATE shipments SET price = round(coalesce((data ->> 'a')::numeric, 0), 2) WHERE account_id = 1
		shard by key: UPDATE shipments SET price = round(CASE WHEN true THEN 0 ELSE greatest(price, weight) END, 2) WHERE account_id = 1
		shard by key: INSERT INTO accounts AS a VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET weight = excluded.weight + a.weight`)
}
