package apply

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// The rows that a conflict query examines. Both have every column of the table, and keep their arguments' order.
const (
	// ProposedRows takes the argument of meta.QueueRowArray.
	ProposedRows = "SELECT {computed_columns} FROM {rows}"
	// storedRows takes the arguments of QueueKeys. The table must have every key.
	storedRows = "SELECT found.* FROM {keys}, LATERAL (SELECT * FROM {table} stored WHERE {seek} OFFSET 0) found"
)

// newValues is ProposedRows for a query that reports each row whose stored version lacks its value of the constraint.
const newValues = "new values"

// maxConflictsPerRow limits the result for a range that overlaps many others.
const maxConflictsPerRow = 16

// BuildGivenValues returns the FROM item that ListConflictConditions refers to, for the rows of the query source.
func BuildGivenValues(c *catalog.Constraint, bound *meta.Binding, source string) string {
	values := pgtable.QuoteColumns("", bound.Schema.Definition().PrimaryKey)
	for i, expression := range c.Expressions {
		// The expressions of a partial index can raise an error for the rows outside it.
		values += fmt.Sprintf(", CASE WHEN %s THEN %s END AS tablesplit_value_%d", c.Predicate, expression, i)
	}
	return fmt.Sprintf(`(SELECT row_number() OVER () - 1 AS tablesplit_index, %s AS tablesplit_applies, %s
		FROM (%s) given OFFSET 0) given`, c.Predicate, values, bound.ExpandFragments(source))
}

// buildConflictQuery returns a query for the violations by the rows of source, which is ProposedRows, storedRows or newValues.
// Its columns are the row's index, and the record of the stored row that it conflicts with, if any.
func buildConflictQuery(c *catalog.Constraint, bound *meta.Binding, source string) string {
	if source == newValues {
		return buildNewValueQuery(c, bound)
	}
	given := BuildGivenValues(c, bound, source)
	if len(c.Expressions) == 0 {
		return "SELECT tablesplit_index, NULL::bytea FROM " + given + " WHERE tablesplit_applies"
	}
	var lookups []string
	for _, condition := range ListConflictConditions(c) {
		lookups = append(lookups, fmt.Sprintf("SELECT %s FROM %s stored WHERE %s AND NOT (%s)",
			bound.ExpandFragments("{record}"), c.Relation, condition, bound.ExpandFragments("{match}")))
	}
	return fmt.Sprintf("SELECT tablesplit_index, found.* FROM %s, LATERAL (%s LIMIT %d) found WHERE tablesplit_applies",
		given, strings.Join(lookups, " UNION ALL "), maxConflictsPerRow)
}

func buildNewValueQuery(c *catalog.Constraint, bound *meta.Binding) string {
	comparisons := make([]string, len(c.Expressions))
	for i, expression := range c.Expressions {
		comparisons[i] = fmt.Sprintf("record_image_eq(ROW(CASE WHEN %s THEN %s END), ROW(given.tablesplit_value_%d))", c.Predicate, expression, i)
	}
	return fmt.Sprintf(`SELECT tablesplit_index, NULL::bytea FROM %s WHERE tablesplit_applies
		AND NOT EXISTS (SELECT FROM %s stored WHERE %s AND %s AND %s OFFSET 0)`,
		BuildGivenValues(c, bound, ProposedRows), c.Relation, bound.ExpandFragments("{match}"), c.Predicate, strings.Join(comparisons, " AND "))
}

// ListConflictConditions returns disjoint conditions on a stored row. An index can evaluate "=" and "IS NULL" but
// not their disjunction, so NULLS NOT DISTINCT has one condition per combination of nulls in its leading columns.
func ListConflictConditions(c *catalog.Constraint) []string {
	const maxExpandedColumnCount = 4
	conditions := []string{c.Predicate}
	for i, expression := range c.Expressions {
		alternatives := []string{fmt.Sprintf("%s %s given.tablesplit_value_%d", expression, c.Operators[i], i)}
		if c.NullsConflict {
			alternatives = append(alternatives,
				fmt.Sprintf("%s IS NOT DISTINCT FROM NULL AND num_nulls(given.tablesplit_value_%d) = 1", expression, i))
		}
		if i >= maxExpandedColumnCount {
			alternatives = []string{strings.Join(alternatives, " OR ")}
		}
		prefixes := slices.Clone(conditions)
		conditions = conditions[:0]
		for _, prefix := range prefixes {
			for _, alternative := range alternatives {
				conditions = append(conditions, prefix+" AND ("+alternative+")")
			}
		}
	}
	return conditions
}
