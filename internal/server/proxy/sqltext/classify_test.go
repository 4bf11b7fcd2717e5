package sqltext

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestClassify(t *testing.T) {
	const reads, changes, sets = MayUseTables, MayChangeSession, MayChangeSession | ChangesSettings
	const setsUnlisted = sets | SetsUnlistedSetting | PinsSession | ChangesLiteralSettings
	names := []string{"a.b"}
	for text, expected := range map[string]Effects{
		"": {}, "select 1, 'a';": {}, "BEGIN; SAVEPOINT a; SHOW ALL; COMMIT": {Flags: DependsOnSession}, "-- TABLE t": {},
		"SET LOCAL work_mem = 1": {Flags: ChangesSettings}, "SET LOCAL a.b = 1": {Flags: ChangesSettings, CustomSettings: names},
		"SET TRANSACTION READ ONLY": {}, "/* /* */ SET a = 1 */": {}, "SELECT $a$; SET a = 1 $$ $a$": {},
		"SELECT f()": {Flags: reads}, "(TABLE t)": {Flags: reads}, "SELECT 1; TABLE t": {Flags: reads},
		`SELECT '\'', a FROM t --'`:                                     {Flags: reads},
		`SELECT E'\'; SET a = 1'`:                                       {Flags: reads},
		"SELECT temp FROM t":                                            {Flags: reads},
		"UPDATE t SET a.b = 1":                                          {Flags: reads | MayWrite},
		"SELECT set_config('a.b', f(x, y), true)":                       {Flags: reads | ChangesSettings, CustomSettings: names},
		"SELECT pg_advisory_xact_lock(1)":                               {Flags: reads},
		"sEt Time Zone 1":                                               {Flags: sets | ChangesLiteralSettings},
		`SET SESSION "App".tenant TO 1`:                                 {Flags: sets, CustomSettings: []string{"app.tenant"}},
		"SET local.name = 1":                                            {Flags: sets, CustomSettings: []string{"local.name"}},
		"SELECT pg_catalog.set_config('a.b'::text,1,$1)":                {Flags: reads | sets, CustomSettings: names},
		"SELECT set_config('a.' || name, '1', false)":                   {Flags: reads | setsUnlisted},
		"SELECT set_config('a.' || name, '1', true)":                    {Flags: reads | setsUnlisted&^(changes|PinsSession)},
		"SELECT 1 INTO TEMP t":                                          {Flags: reads | changes},
		"SELECT 1 INTO t":                                               {Flags: reads | changes},
		"UPDATE pg_catalog.pg_settings SET setting = 1":                 {Flags: reads | sets | MayWrite},
		"DO $$BEGIN IF a THEN SET a.b = 1; END IF; END$$":               {Flags: reads | RunsRoutine | sets, CustomSettings: names},
		"DO 'BEGIN EXECUTE ''SET '' || name; END'":                      {Flags: reads | RunsRoutine | setsUnlisted | MayPrepare},
		"DO $$BEGIN RAISE 'Set %', 'load'; END$$":                       {Flags: reads | RunsRoutine},
		"DO $$BEGIN EXECUTE 'UPDATE t' || ' SET ' || a; END$$":          {Flags: reads | RunsRoutine | MayWrite | MayPrepare},
		"DO $$BEGIN EXECUTE command; END$$":                             {Flags: reads | RunsRoutine | DynamicFlags | RunsDeferredCode | MayPrepare},
		"DO $$BEGIN EXECUTE 'SELECT ' || command; END$$":                {Flags: reads | RunsRoutine | DynamicFlags | MayPrepare},
		"DO $$BEGIN EXECUTE 'SELECT a.' || quote_ident(b) || ''; END$$": {Flags: reads | RunsRoutine | MayPrepare},
		"SELECT current_setting('A.b', true)":                           {Flags: reads | DependsOnSession, ReadSettings: names},
		"SELECT current_setting('a.' || name)":                          {Flags: reads | DependsOnSession | UsesUnlistedSetting},
		"SELECT setseed(0), random()":                                   {Flags: reads | PinsSession | SetsSeed | UsesSeed},
	} {
		if actual := Classify(text).Effects; actual.Flags != expected.Flags || !slices.Equal(actual.CustomSettings, expected.CustomSettings) ||
			!slices.Equal(actual.ReadSettings, expected.ReadSettings) {
			t.Errorf("%s has the effects %v, expected %v", text, actual, expected)
		}
	}
}

func TestOnlyCallsWithConstantArgumentsAreConstant(t *testing.T) {
	for text, expected := range map[string]bool{
		"SELECT set_config('role', $1, true), pg_catalog.set_config($2, 'a'::text, false) AS random": true,
		"SELECT set_config('a.b', now()::text, true)":                                                false, "SELECT set_config('a.b', 'now'::timestamp::text, true)": false,
		"SELECT set_config('a.b', current_date::text, true)": false, "SELECT set_config('a.b', CAST('now' AS date), true)": false,
		"SELECT set_config(e->>0, e->>1, true) FROM json_array_elements($1::json) e": true,
		"SELECT set_config('a.' || $1, 'c', true)":                                   true, "SELECT set_config('a.' || $1, 'c', false)": false,
	} {
		if Classify(text).IsConstant != expected {
			t.Errorf("%s has IsConstant = %v", text, !expected)
		}
	}
}

func TestLexerReturnsTheTokensOfGeneratedText(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	fragments := []string{"'", `"`, "--", "/*", "*/", ";", "$$", `\`, "a", "\n"}
	separators := []string{" ", "\n\t", " -- ' \n", " /* ' /* \" */ -- */ "}
	for range 2000 {
		var text string
		var expected []token
		for range random.IntN(8) {
			var content string
			for range random.IntN(5) {
				content += fragments[random.IntN(len(fragments))]
			}
			choice := random.IntN(6)
			text += []string{
				"'" + strings.ReplaceAll(content, "'", "''") + "'", `"` + strings.ReplaceAll(content, `"`, `""`) + `"`,
				"$tag$" + content + "$tag$", "Name$1", "$12", ";",
			}[choice] + separators[random.IntN(len(separators))]
			expected = append(expected, []token{
				{stringLiteral, content}, {quotedIdentifier, content}, {stringLiteral, content}, {word, "name$1"},
				{parameter, "12"}, {symbol, ";"},
			}[choice])
		}
		l := lexer{rest: text}
		for _, next := range append(expected, token{}) {
			if actual := l.readToken(); actual != next {
				t.Fatalf("%q has the token %v, expected %v", text, actual, next)
			}
		}
	}
}

func FuzzClassify(f *testing.F) {
	f.Add("DO $a$ BEGIN EXECUTE E'SET a.b = \\''; END $a$; SELECT set_config($1, 'x', false) /* c */")
	f.Fuzz(func(t *testing.T, text string) {
		ClassifyRoutine(text)
		if Classify("TABLE t;"+text).Flags&MayUseTables == 0 {
			t.Fatal("the text hides the command before it")
		}
	})
}

func TestRoutinesPassOnEffectsThroughCycles(t *testing.T) {
	routines := NewRoutines([]Definition{
		{Name: "items", Body: "first()", NeedsWrite: true}, {Name: "first", Body: "SELECT second()"},
		{Name: "second", Body: "SELECT first(), set_config('a.b', '1', false)"},
	})
	for text, expected := range map[string][]string{"DELETE FROM items": {"a.b"}, "TABLE items": nil} {
		if actual := routines.GetEffects(Classify(text)).CustomSettings; !slices.Equal(actual, expected) {
			t.Errorf("%s sets %v, expected %v", text, actual, expected)
		}
	}
}

func TestCacheKeepsFrequentTextWithinItsLimit(t *testing.T) {
	const maxBytes = 1 << 20
	cache, frequent := NewCache(maxBytes), []byte("SELECT a FROM t WHERE id = $1")
	cache.Classify(frequent)
	expected := cache.Classify(frequent)
	for number := range 20_000 {
		text := fmt.Append(nil, "SELECT ", number)
		cache.Classify(text)
		cache.Classify(text)
		if cache.Classify(frequent) != expected {
			t.Fatal("the frequent text was classified again")
		}
	}
	totalBytes := 0
	for i := range cache.partitions {
		for _, generation := range []map[uint64]*Statement{cache.partitions[i].current, cache.partitions[i].previous} {
			for _, statement := range generation {
				totalBytes += statement.getSize()
			}
		}
	}
	if totalBytes > maxBytes || totalBytes < maxBytes/4 {
		t.Fatalf("the cache has %d bytes, and its limit is %d", totalBytes, maxBytes)
	}
}

func BenchmarkClassify(b *testing.B) {
	for b.Loop() {
		Classify("SELECT abalance FROM pgbench_accounts WHERE aid = 123456;")
	}
}
