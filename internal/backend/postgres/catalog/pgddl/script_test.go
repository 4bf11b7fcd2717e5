package pgddl

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

var sampleStatements = []string{
	`ALTER TABLE "a;b" ADD note text DEFAULT 'it''s; -- here'`, `SELECT E'\';', a$b$, $1`, `DO $x$ BEGIN; $$; END $x$`,
	`CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; SELECT 2; END`,
	`CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT '/*')`, `SELECT 'c:\'`,
}

func TestStatementsAreSplitOutsideQuotesAndComments(t *testing.T) {
	separators := []string{";", ";\r\n", " ; ;", "; -- it's;\n", "/* a; /* ' */ ; */;"}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var expected []string
		text := ""
		for range 1 + random.IntN(5) {
			expected = append(expected, sampleStatements[random.IntN(len(sampleStatements))])
			text += separators[random.IntN(len(separators))] + expected[len(expected)-1]
		}
		if actual, err := splitStatements(text); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("%q has statements %q and error %v", text, actual, err)
		}
	}
}

func TestScriptSetsIndexesAside(t *testing.T) {
	script, err := ParseScript(
		`BEGIN; create index on t(a); DROP INDEX CONCURRENTLY old; CREATE INDEX CONCURRENTLY ON t (c);
		CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS "on" ON public."T" USING btree (b); create index carton on only t (d); COMMIT`,
	)
	expected := Script{Statements: []string{"DROP INDEX old"}, Indexes: []IndexStatement{
		{"create index", "", "t", "(a)", false, 0, nil}, {"CREATE INDEX", "", "t", " (c)", false, 1, nil},
		{"CREATE UNIQUE INDEX", `"on"`, `public."T"`, " USING btree (b)", true, 1, nil},
		{"create index", "carton", "t", " (d)", false, 1, nil},
	}}
	if err != nil || !reflect.DeepEqual(script, expected) {
		t.Fatalf("got %q and error %v", script, err)
	}
	for _, text := range []string{"SELECT 'a", "SELECT $a$ b", "/* /* */", "SELECT 1; ROLLBACK",
		`CREATE INDEX Old ON t (a); DROP INDEX IF EXISTS public."old"`,
		"BEGIN; SET LOCAL search_path = a; COMMIT; DROP TABLE t"} {
		if _, err := ParseScript(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func FuzzSplitStatements(f *testing.F) {
	f.Add(strings.Join(sampleStatements, ";"))
	f.Fuzz(func(t *testing.T, text string) {
		statements, err := splitStatements(text)
		if again, _ := splitStatements(strings.Join(statements, ";")); err == nil && len(again) != len(statements) {
			t.Fatalf("%q became %q", statements, again)
		}
	})
}
