package route

import (
	"regexp"
	"slices"
	"strings"
)

// Sequelize's findOrCreate catches a unique violation by a Query that creates a temporary function around its INSERT,
// calls the function and drops it. A shard can run that text whole, so it gets the plan of the INSERT. Like one with
// ON CONFLICT, that has to run on the shard that has a conflicting row.

const wrappedInsertPrefix = "CREATE OR REPLACE FUNCTION pg_temp."

// wrappedInsertPattern captures the result type, the opening quote, the INSERT and the closing quote.
var wrappedInsertPattern = regexp.MustCompile(strings.NewReplacer("NAME", `(?:\w+|"[^"]+")`).Replace(
	`(?s)^` + regexp.QuoteMeta(wrappedInsertPrefix) + `\w+\(OUT \w+ ((?:NAME\.)?NAME), OUT \w+ text\) RETURNS RECORD ` +
		`AS (\$\w*\$) BEGIN (INSERT INTO .*) RETURNING \* INTO \w+; EXCEPTION WHEN unique_violation THEN ` +
		`GET STACKED DIAGNOSTICS \w+ = \w+; END (\$\w*\$) LANGUAGE plpgsql; ` +
		`SELECT (?:\(\w+\.\w+\)\.(?:NAME|\*), )+\w+\.\w+ FROM pg_temp\.\w+\(\); ` +
		`DROP FUNCTION IF EXISTS pg_temp\.\w+\(\);?\s*$`))

// planWrappedInsert returns nil unless text has that form, and inserts into a co-located table.
func (p *Planner) planWrappedInsert(catalog *Catalog, environment Environment, text string) *Query {
	match := wrappedInsertPattern.FindStringSubmatchIndex(text)
	if match == nil {
		return nil
	}
	getGroup := func(number int) string { return text[match[2*number]:match[2*number+1]] }
	resultType, quote, insert := getGroup(1), getGroup(2), getGroup(3)
	if quote != getGroup(4) || strings.Contains(insert, quote) || !strings.HasPrefix(insert, "INSERT INTO "+resultType+" ") {
		return nil
	}
	// The padding gives the holes and the rewrites their offsets in text.
	query := p.PlanText(catalog, environment, strings.Repeat(" ", match[6])+insert+" ON CONFLICT DO NOTHING")
	plan := *query.Statements[0].Plan
	if len(query.Statements) > 1 || !plan.Has(WritesShard) || len(plan.rewrites) == 0 {
		return nil
	}
	typeRewrite := rewrite{position{0, int32(match[2])}, position{0, int32(match[3])}, plan.rewrites[0].name, false}
	plan.rewrites = slices.Concat([]rewrite{typeRewrite}, plan.rewrites)
	plan.start, plan.end, plan.Flags = position{}, position{0, int32(len(text))}, plan.Flags|HasSeveralCommands
	query.Text, query.Statements[0].Plan = text, &plan
	return query
}
