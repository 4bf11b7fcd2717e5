package proxy

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// spellingSchema takes the shard key's type, and a query for its values. The shards lack pg_trgm, log(int), the
// collation and the text search configuration. Their triggers and policy stay within one shard key.
const spellingSchema = `CREATE EXTENSION pg_trgm; CREATE EXTENSION tablefunc;
	CREATE TYPE stage AS ENUM ('new', 'held'); CREATE TYPE size AS (width int, height int);
	CREATE TABLE carriers (id int PRIMARY KEY); INSERT INTO carriers VALUES (1), (2), (3);
	CREATE TABLE accounts (id %[1]s PRIMARY KEY, total int NOT NULL DEFAULT 0);
	CREATE TABLE shipments (id int PRIMARY KEY, account_id %[1]s NOT NULL REFERENCES accounts, weight int NOT NULL DEFAULT 1,
		note text NOT NULL DEFAULT 'fragile', stage stage DEFAULT 'new', size size NOT NULL DEFAULT ROW(NULL, NULL),
		carrier_id int DEFAULT 1, created timestamptz DEFAULT '2024-01-01 00:00Z');
	CREATE TABLE events (shipment_id int NOT NULL REFERENCES shipments, number int, account_id %[1]s NOT NULL,
		PRIMARY KEY (shipment_id, number));
	CREATE TABLE profiles (account_id %[1]s PRIMARY KEY DEFAULT current_setting('application.key')::%[1]s REFERENCES accounts);
	CREATE FUNCTION add_up(target %[1]s) RETURNS void LANGUAGE sql
		AS 'UPDATE accounts SET total = (SELECT sum(weight) FROM shipments WHERE account_id = target) WHERE id = target';
	CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO events VALUES (NEW.id, NEW.weight, NEW.account_id) ON CONFLICT DO NOTHING;
		PERFORM add_up(NEW.account_id); RETURN NULL; END $$;
	CREATE TRIGGER record_change AFTER INSERT OR UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION record_change();
	INSERT INTO accounts %[2]s; INSERT INTO shipments (id, account_id) SELECT row_number() OVER (ORDER BY id), id FROM accounts;
	ALTER TABLE events ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY light ON events USING (shipment_id IN (SELECT id FROM shipments WHERE weight < 9)) WITH CHECK (true);
	ALTER TABLE carriers ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY used ON carriers USING (EXISTS (SELECT FROM shipments WHERE carrier_id = carriers.id));
	CREATE FUNCTION is_heavy(int) RETURNS bool LANGUAGE sql AS 'SELECT weight > 5 FROM shipments WHERE id = $1';
	CREATE TABLE claims (shipment_id int CHECK (is_heavy(shipment_id)));
	CREATE DOMAIN heavy_shipment AS int CHECK (is_heavy(VALUE));
	CREATE FUNCTION count_between(int, int) RETURNS int8 LANGUAGE sql
		AS 'SELECT count(*) FROM shipments WHERE weight BETWEEN $1 AND $2';
	CREATE OPERATOR <=> (LEFTARG = int, RIGHTARG = int, FUNCTION = count_between);
	CREATE FUNCTION rank_stage(stage) RETURNS int RETURN length($1::text); CREATE CAST (stage AS int) WITH FUNCTION rank_stage;
	CREATE FUNCTION log(int) RETURNS float8 RETURN ln($1);
	CREATE FUNCTION round(float8, int) RETURNS numeric RETURN round($1::numeric, $2);
	CREATE COLLATION by_byte (locale = 'C'); CREATE TEXT SEARCH CONFIGURATION words (COPY = english)`

const spellingAccountCount = 12

// keyType describes the shard keys 1 to spellingAccountCount of one type.
type keyType struct {
	name, query string
	// spellings has formats for a key's number. The first is canonical, and an insert stores each as that key.
	spellings []string
	// templates is as commonTemplates.
	templates []string
}

var keyTypes = []keyType{
	{"varchar(4)", "SELECT 'kü' || to_char(n, 'FM00') FROM generate_series(1, 12) n", []string{"kü%02d", "kü%02d  "}, []string{
		"SELECT count(*) FROM shipments WHERE account_id = {key}::varchar(4)",
		"?UPDATE shipments SET weight = {weight} WHERE account_id = {key}::bpchar",
	}},
	{"date", "SELECT date '2023-12-31' + n FROM generate_series(1, 12) n",
		[]string{"2024-01-%02d", "2024-01-%02dT23:30:00-05:00", "2024-01-%02d 00:10+02"}, []string{
			"SELECT count(*) FROM shipments WHERE created <= {key} AND account_id = {key}::date",
			"?UPDATE shipments SET weight = {weight} WHERE created <= {key} AND account_id = {key}::date",
			"PREPARE p (timestamptz) AS SELECT id FROM shipments WHERE account_id = $1::date ORDER BY id; EXECUTE p ({literal})",
			"SET DateStyle = 'German'", "SET DateStyle = 'SQL, MDY'", "SET TimeZone = 'Asia/Tokyo'", "RESET TimeZone",
		}},
}

// commonTemplates has the statements for each keyType. Only one that starts with "?" may be refused, and one that starts
// with "!" only for a key that is not ASCII, under another encoding than UTF8.
var commonTemplates = []string{
	"SET client_encoding = LATIN1", "SET client_encoding = UTF8", "SET client_encoding = UTF8",
	"!INSERT INTO shipments (id, account_id) VALUES ({new_id}, {key}) RETURNING account_id",
	"!UPDATE shipments SET weight = {weight} % 10, carrier_id = 1 + {weight} % 3 WHERE account_id = {key} AND stage::int > 0",
	"UPDATE shipments SET weight = round({weight} * 1.0, 0) WHERE id = {id}; SELECT 1 <=> 5",
	"UPDATE shipments SET weight = {weight} WHERE id = {id}; INSERT INTO claims VALUES ({id})",
	"UPDATE shipments SET weight = {weight} WHERE id = {id}; SELECT {id}::heavy_shipment",
	"UPDATE shipments SET weight = {weight} WHERE id = {id}; " +
		"SELECT * FROM crosstab('SELECT id, 1, weight FROM shipments WHERE id = {id}') t (id int, weight int)",
	"UPDATE shipments SET carrier_id = 1 + {weight} % 3 WHERE id = {id}; TABLE carriers ORDER BY id",
	"UPDATE shipments SET weight = {weight} WHERE id = {id}; /* tablesplit.shard_key={literal} */ " +
		"SELECT count(*) FROM shipments WHERE id + 0 = {id} AND weight <> {weight}",
	"/* tablesplit.shard_key={canonical} */ SELECT total FROM accounts WHERE coalesce(id, id) = {canonical}",
	"/* GET /shipments?tablesplit.shard_key={literal} */ SELECT count(*) FROM shipments",
	"SELECT count(*) FROM events WHERE shipment_id = {id}",
	"WITH changed AS (UPDATE events SET number = number WHERE shipment_id = {id} RETURNING 1) SELECT count(*) FROM changed",
	"SELECT total, carriers.id FROM accounts, carriers WHERE accounts.id = {key} ORDER BY 2",
	"SELECT count(*) FROM shipments WHERE size IS NULL",
	"SET default_text_search_config = words; SELECT to_tsvector(note) FROM shipments WHERE id = {id}; RESET default_text_search_config",
	"SELECT {expression} FROM shipments WHERE account_id = {key} ORDER BY id",
	"SELECT {expression} FROM shipments WHERE id = {id}",
	"?UPDATE shipments SET note = {expression}::text WHERE id = {id} RETURNING note",
	"SET application.key = {canonical}; ?INSERT INTO profiles DEFAULT VALUES ON CONFLICT DO NOTHING",
}

var spellingExpressions = []string{
	"(note % 'fragil')", "log(weight + 2)", "round(weight / 3::float8, 1)", "(weight <=> 9)", "(note COLLATE by_byte)",
	"to_tsvector('words', note)", "tableoid::regclass", "(tableoid = 'shipments'::regclass::oid)", "row_security_active('events')",
	"(weight % 4)", "stage::int", "log(weight + 2.5)",
}

// spelledStatement is one exchange of a spellingGenerator.
type spelledStatement struct {
	sent      messages
	mayRefuse bool
}

// spellingGenerator writes the statements of one session.
type spellingGenerator struct {
	*rand.Rand
	keyType  keyType
	isLatin1 bool
	lastID   int
}

func (g *spellingGenerator) encode(text string) string {
	if g.isLatin1 {
		return strings.ReplaceAll(text, "ü", "\xfc")
	}
	return text
}

// generateStatements returns the statements of one template, each of which is a transaction.
func (g *spellingGenerator) generateStatements() (statements []spelledStatement) {
	templates := commonTemplates
	if g.IntN(4) == 0 {
		templates = g.keyType.templates
	}
	template, number := templates[g.IntN(len(templates))], 1+g.IntN(spellingAccountCount)
	key := g.encode(fmt.Sprintf(g.keyType.spellings[g.IntN(len(g.keyType.spellings))], number))
	g.lastID++
	replacer := strings.NewReplacer("{literal}", "'"+key+"'", "{id}", fmt.Sprint(1+g.IntN(spellingAccountCount)),
		"{canonical}", "'"+g.encode(fmt.Sprintf(g.keyType.spellings[0], number))+"'", "{weight}", fmt.Sprint(g.IntN(10)),
		"{new_id}", fmt.Sprint(spellingAccountCount+g.lastID), "{expression}", spellingExpressions[g.IntN(len(spellingExpressions))])
	if strings.HasPrefix(template, "PREPARE") {
		template += "; DEALLOCATE p"
	}
	for text := range strings.SplitSeq(replacer.Replace(template), "; ") {
		mayRefuse := text[0] == '?' || text[0] == '!' && strings.Contains(key, "\xfc")
		text = strings.TrimLeft(text, "?!")
		sent := messages{&pgproto3.Query{String: strings.ReplaceAll(text, "{key}", "'"+key+"'")}}
		if strings.Contains(text, "{key}") && g.IntN(2) == 0 {
			sent = messages{
				&pgproto3.Parse{Query: strings.ReplaceAll(text, "{key}", "$1")}, &pgproto3.Bind{Parameters: [][]byte{[]byte(key)}},
				&pgproto3.Execute{}, &pgproto3.Sync{},
			}
		}
		statements = append(statements, spelledStatement{sent, mayRefuse})
		if encoding, isSetting := strings.CutPrefix(text, "SET client_encoding = "); isSetting {
			g.isLatin1 = encoding == "LATIN1"
		}
	}
	return statements
}
