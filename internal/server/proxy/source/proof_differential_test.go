package source

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// Each seed's query is the body of a trigger. If it is proved, each row of a shard must get the unsplit result from it.
func TestProvedTriggersGiveTheUnsplitAnswer(t *testing.T) {
	t.Parallel()
	const seedCount, expectedCount = 1200, 25
	var script strings.Builder
	script.WriteString(freightTables + freightRows + `CREATE SCHEMA shard; CREATE VIEW shard.carriers AS TABLE carriers;
		CREATE VIEW shard.accounts AS SELECT * FROM accounts WHERE id % 2 = 0;
		CREATE VIEW shard.shipments AS SELECT * FROM shipments WHERE account_id % 2 = 0;
		CREATE VIEW shard.events AS SELECT * FROM events WHERE account_id % 2 = 0; SET check_function_bodies = off;`)
	tables, queries := make([]string, seedCount), make([]string, seedCount)
	for seed := range queries {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 1))}
		tables[seed] = g.choose("shipments", "events")
		queries[seed] = g.newQuery(2, qualifyColumns("new", freightColumns[tables[seed]]), g.IntN(3))
		fmt.Fprintf(&script, `CREATE FUNCTION seed_%[1]d() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM (%[2]s) q; END $$;
			CREATE TRIGGER seed_%[1]d AFTER UPDATE ON %[3]s FOR EACH ROW EXECUTE FUNCTION seed_%[1]d();`, seed, queries[seed], tables[seed])
	}
	f := newFixture(t, freightGroup, script.String())
	isListed := map[string]bool{}
	for _, code := range f.source.Catalog.GetRouting().ListCrossShardCode() {
		isListed[code.Function] = true
	}
	comparedCount := 0
	for seed, query := range queries {
		if isListed[fmt.Sprint("seed_", seed)] {
			continue
		}
		text := fmt.Sprintf("SELECT new.id, q.* FROM shard.%s new, LATERAL (%s) q", tables[seed], query)
		expected, err := f.runAndRollBack(text)
		if err != nil {
			continue // It has an ambiguous name.
		}
		must(f.connection.Exec(t.Context(), "SET search_path = shard"))
		actual, err := f.runAndRollBack(text)
		must(f.connection.Exec(t.Context(), "RESET search_path"))
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("seed %d: %s\nthe shard gives %v (%v), expected %v", seed, text, actual, err, expected)
		}
		if strings.Contains(query, "FROM shipments") || strings.Contains(query, "FROM events") {
			comparedCount += min(len(expected), 1)
		}
	}
	if comparedCount < expectedCount {
		t.Errorf("only %d proved triggers read rows of a co-located table, expected %d", comparedCount, expectedCount)
	}
}
