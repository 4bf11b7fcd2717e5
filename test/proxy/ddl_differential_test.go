package proxy

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// ddlTemplate is a statement in which {n} is a new number, and {value} a small one.
type ddlTemplate struct {
	text string
	// mayRefuse allows TS005, which must then leave nothing behind.
	mayRefuse bool
}

var ddlTemplates = []ddlTemplate{
	{"ALTER TABLE shipments ADD extra_{n} int NOT NULL DEFAULT {value}", false},
	{"ALTER TABLE events ADD extra_{n} varchar(5) DEFAULT 'e{value}'", false},
	{"ALTER TABLE shipments DROP IF EXISTS extra_first", false},
	{"ALTER TABLE events DROP IF EXISTS extra_first", false},
	{"ALTER TABLE shipments ALTER weight SET DEFAULT {value}", false},
	{"ALTER TABLE shipments DROP CONSTRAINT IF EXISTS limited, ADD CONSTRAINT limited CHECK (weight < 5 + {value})", false},
	{"ALTER TABLE shipments DROP CONSTRAINT IF EXISTS limited, ADD CONSTRAINT limited CHECK (weight <> {value}) NOT VALID", false},
	{"ALTER TABLE shipments DROP CONSTRAINT IF EXISTS limited", false},
	{"ALTER TABLE shipments ALTER history SET NOT NULL", false},
	{"ALTER TABLE shipments ALTER history DROP NOT NULL", false},
	{"DROP INDEX IF EXISTS by_amount; CREATE UNIQUE INDEX by_amount ON events (shipment_id, amount) WHERE amount > {value}", false},
	{"CREATE INDEX by_weight_{n} ON shipments (weight)", false},
	{"ALTER TYPE stage ADD VALUE 'stage_{n}'", false},
	{"GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader", false},
	{"REVOKE SELECT ON shipments FROM reader", false},
	{"DROP OWNED BY reader", false},
	{"ALTER TABLE shipments ENABLE ROW LEVEL SECURITY", false},
	{"ALTER TABLE shipments DISABLE ROW LEVEL SECURITY", false},
	{"DROP POLICY IF EXISTS light ON shipments; CREATE POLICY light ON shipments USING (weight <= {value})", false},
	{`CREATE OR REPLACE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.balance := NEW.balance + {value}; RETURN NEW; END';
		CREATE OR REPLACE TRIGGER add_fee BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION add_fee()`, false},
	{"DROP FUNCTION IF EXISTS add_fee CASCADE", false},
	{"ALTER TABLE notes ADD extra_{n} int", false},
	{"ALTER TABLE shipments RENAME history TO history_{n}", true},
	{"ALTER TYPE stage RENAME TO stage_{n}", true},
	{"ALTER TABLE events ADD extra_first int", true},
	{"CREATE UNIQUE INDEX ON accounts (balance) WHERE balance = -{n}", true},
	{"CREATE POLICY noted_{n} ON shipments USING (id IN (SELECT id FROM notes))", true},
}

// ddlWrappers hide a statement from the planner more and more.
var ddlWrappers = []func(string) string{
	func(text string) string { return text },
	func(text string) string { return text },
	func(text string) string { return "DO $block$ BEGIN " + text + "; END $block$" },
	func(text string) string {
		return "DO $block$ BEGIN EXECUTE '' || $text$" + text + "$text$; END $block$"
	},
	func(text string) string { return "SELECT run_sql($text$" + text + "$text$)" },
}

// ddlProbes follow each transaction. Those that write also leave rows in flight for the next one.
var ddlProbes = []string{
	"SELECT * FROM shipments WHERE account_id = {account} ORDER BY id",
	"BEGIN; SET LOCAL ROLE reader; SELECT count(*) FROM shipments WHERE account_id = {account}; COMMIT", "ROLLBACK",
	"SELECT * FROM events ORDER BY id",
	"UPDATE accounts SET balance = {value} WHERE id = {account} RETURNING balance",
	"INSERT INTO shipments (id, account_id, history) VALUES ({n}, {account}, CASE {value} WHEN 0 THEN NULL ELSE '{new}'::stage[] END) RETURNING *",
	"INSERT INTO events (id, shipment_id, account_id, amount) VALUES ({n}, {account}, {account}, {value}) RETURNING *",
	"UPDATE shipments SET weight = {value} WHERE account_id = {account}",
}

type ddlGenerator struct {
	*rand.Rand
	nameCount *int
}

func (g ddlGenerator) expand(text string) string {
	*g.nameCount++
	return strings.NewReplacer("{n}", strconv.Itoa(*g.nameCount), "{value}", strconv.Itoa(g.IntN(8)),
		"{account}", strconv.Itoa(g.IntN(accountCount))).Replace(text)
}

// generateTransaction returns the statements of one. mayRefuse applies to each of them.
func (g ddlGenerator) generateTransaction() (texts []string, mayRefuse bool) {
	for range 1 + g.IntN(2) {
		template := ddlTemplates[g.IntN(len(ddlTemplates))]
		texts, mayRefuse = append(texts, ddlWrappers[g.IntN(len(ddlWrappers))](g.expand(template.text))), mayRefuse || template.mayRefuse
	}
	if len(texts) == 1 && g.IntN(3) > 0 {
		return texts, mayRefuse
	}
	switch g.IntN(4) {
	case 0:
		return []string{strings.Join(texts, "; ")}, mayRefuse
	case 1:
		texts = append(append([]string{"SAVEPOINT attempt"}, texts[0], "ROLLBACK TO attempt"), texts[1:]...)
	case 2:
		texts = append(texts, g.expand(ddlProbes[0]), "SELECT count(*), sum(weight) FROM shipments")
	}
	return append(append([]string{"BEGIN"}, texts...), []string{"COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}[g.IntN(4)]), mayRefuse
}

func (g ddlGenerator) encode(text string) messages {
	if strings.Contains(text, ";") || g.IntN(2) == 0 {
		return messages{&pgproto3.Query{String: text}}
	}
	return messages{&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}}
}

var deniedSchemaPattern = regexp.MustCompile(`denied for schema shard_\d`)

// compareDDL fails unless each reply is equal, or is a refusal that mayRefuse allows.
func (s *comparedSession) compareDDL(label string, g ddlGenerator, texts []string, mayRefuse bool) {
	for _, text := range texts {
		sent := g.encode(text)
		// A shard gives the USAGE of its schema only to the roles that may use a table.
		actual := deniedSchemaPattern.ReplaceAllString(s.send(s.proxied, nil, sent), "denied for table shipments")
		if mayRefuse && strings.Contains(actual, "ERROR TS005") {
			s.send(s.proxied, nil, messages{&pgproto3.Query{String: "ROLLBACK"}})
			s.send(s.unsplit, nil, messages{&pgproto3.Query{String: "ROLLBACK"}})
			s.refusedCount++
			return
		}
		if expected := s.send(s.unsplit, nil, sent); actual != expected {
			s.Fatalf("%s, in %q:\n%s\nthe unsplit database sent:\n%s\nthe proxy sent:\n%s", label, texts, text, expected, actual)
		}
		s.comparedCount++
	}
}

func TestRandomDDLGetsTheRepliesOfAnUnsplitDatabase(t *testing.T) {
	t.Parallel()
	const setup = `; ALTER TABLE shipments ADD extra_first int; ALTER TABLE events ADD extra_first int;
		CREATE FUNCTION run_sql(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'`
	c := createFreightServers(t)
	c.runOnServers("CREATE ROLE reader; GRANT reader TO application")
	runSQL(t, c.sourceURL, freightSchema+setup)
	runSQL(t, c.unsplitURL, freightSchema+setup)
	c.startNodes(false, freightGroupFlags...)
	c.runCommand("start")
	c.runCommand("wait", "--until", "ready")
	session, nameCount := c.openComparedSession(), 1000
	for phase, shards := range []string{"1,2", "0,3"} {
		c.runHandoff("cutover", "--relax-constraints", "--accept-unsupported-queries", "--shards", shards)
		for seed := *firstSeed + uint64(phase); seed < *firstSeed+*seedCount; seed += 2 {
			generator, label := ddlGenerator{rand.New(rand.NewPCG(seed, 0)), &nameCount}, fmt.Sprint("seed ", seed)
			texts, mayRefuse := generator.generateTransaction()
			session.compareDDL(label, generator, texts, mayRefuse)
			for _, probe := range ddlProbes {
				session.compareDDL(fmt.Sprintf("%s, after %q", label, texts), generator, []string{generator.expand(probe)}, false)
			}
		}
		c.runCommand("verify")
	}
	c.runHandoff("rollback")
	session.compareDDL("rolled back", ddlGenerator{}, []string{readAllTables}, false)
	t.Logf("%d replies are equal, and %d transactions were refused", session.comparedCount, session.refusedCount)
}
