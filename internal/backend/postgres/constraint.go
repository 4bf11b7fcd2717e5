package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
)

// constraint is a rule of the table, or of one partition, that a replicated row can violate.
// A unique or exclusion constraint has Expressions: two rows that satisfy Predicate conflict if each of Operators
// holds between their values. A check or NOT NULL constraint has none, and a row that satisfies Predicate violates it.
type constraint struct {
	// Name is for messages. The other strings are SQL for the session that read them.
	Name, Relation, Predicate string
	Expressions, Operators    []string
	// IdenticalColumns are columns in which two conflicting rows have the same value.
	IdenticalColumns []string
	NullsConflict    bool
	IsDeferrable     bool
}

// tableRelations selects the table with OID $1 and its partitions.
var tableRelations = "SELECT relid FROM " + pgtable.BuildPartitionTree("$1::oid")

var hasDeferrableConstraintQuery = `SELECT EXISTS (SELECT FROM pg_index
  WHERE indrelid = ANY(ARRAY(` + tableRelations + `)) AND NOT indimmediate)`

// partitionBounds is the name of the constraint that a row violates if the table has no partition for it.
const partitionBounds = "the bounds of the partitions"

var constraintsQuery = `
SELECT name, relation::regclass::text, format('(%s) AND (%s)', predicate,
    coalesce(CASE WHEN relation <> $1 THEN pg_get_partition_constraintdef(relation) END, 'true')),
  expressions, operators, identical_columns, nulls_conflict, is_deferrable
FROM (` + tableRelations + `) relations(relation), LATERAL (
  SELECT format('constraint "%s"', c.relname), coalesce(pg_get_expr(indpred, indrelid), 'true'),
    parts.*, indnullsnotdistinct, NOT indimmediate
  FROM pg_index JOIN pg_class c ON c.oid = indexrelid, LATERAL (
    SELECT array_agg(format('(%s)%s', pg_get_indexdef(indexrelid, n, false),
        ' COLLATE ' || nullif(indcollation[n - 1], 0)::regcollation) ORDER BY n),
      array_agg(format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) ORDER BY n),
      array_agg((SELECT attname::text FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[n - 1]))
        FILTER (WHERE indkey[n - 1] > 0 AND oprname = '='
          AND NOT EXISTS (SELECT FROM pg_collation WHERE oid = indcollation[n - 1] AND NOT collisdeterministic))
    FROM generate_series(1, indnkeyatts) n JOIN pg_operator o ON o.oid = coalesce(
      (SELECT conexclop[n] FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype <> 'f'),
      -- Strategy 3 of a B-tree is equality.
      (SELECT amopopr FROM pg_opclass k JOIN pg_amop ON amopfamily = opcfamily WHERE k.oid = indclass[n - 1]
        AND amoplefttype = opcintype AND amoprighttype = opcintype AND amopstrategy = 3))) parts
  WHERE indrelid = relation AND (indisunique OR indisexclusion) AND indisvalid
    AND (relation = $1 OR NOT c.relispartition)
  UNION ALL
  SELECT format('constraint "%s"', conname), format('NOT (%s)', pg_get_expr(conbin, conrelid)),
    NULL, NULL, NULL, false, false
  FROM pg_constraint c WHERE conrelid = relation AND contype = 'c' AND (relation = $1 OR coninhcount = 0)
    AND 0 < ALL(conkey) AND to_jsonb(c) -> 'conenforced' IS DISTINCT FROM 'false'
  UNION ALL
  SELECT format('NOT NULL of column "%s"', attname), format('num_nulls(%I) = 1', attname),
    NULL, NULL, NULL, false, false
  FROM pg_attribute WHERE attrelid = relation AND relation = $1 AND attnum > 0 AND attnotnull
  UNION ALL
  SELECT '` + partitionBounds + `', format('NOT (%s)', coalesce((SELECT string_agg(coalesce(
      pg_get_partition_constraintdef(relid), 'true'), ' OR ')
      FROM ` + pgtable.BuildPartitionTree("$1::oid") + ` WHERE isleaf), 'false')),
    NULL, NULL, NULL, false, false
  FROM pg_class WHERE oid = relation AND relation = $1 AND relkind = 'p'
) found(name, predicate, expressions, operators, identical_columns, nulls_conflict, is_deferrable)`

// listConstraints reads the catalog each time, because the application can add a constraint at any moment.
func listConstraints(ctx context.Context, connection *pgx.Conn, table *pgtable.Table) ([]constraint, error) {
	return pgtable.QueryWithTableLock[constraint](ctx, connection, constraintsQuery, table.OID)
}

// The rows that a conflict query examines. Both have every column of the table, and keep their arguments' order.
const (
	// proposedRows takes the argument of queueRowArray.
	proposedRows = "SELECT {computed_columns} FROM {rows}"
	// storedRows takes the arguments of queueKeys. The table must have every key.
	storedRows = "SELECT found.* FROM {keys}, LATERAL (SELECT * FROM {table} stored WHERE {match} OFFSET 0) found"
)

// newValues is proposedRows for a query that reports each row whose stored version lacks its value of the constraint.
const newValues = "new values"

// maxConflictsPerRow limits the result for a range that overlaps many others.
const maxConflictsPerRow = 16

// buildGivenValues returns the FROM item that listConflictConditions refers to, for the rows of the query source.
func (c *constraint) buildGivenValues(bound *binding, source string) string {
	values := pgtable.QuoteColumns("", bound.Schema.Definition().PrimaryKey)
	for i, expression := range c.Expressions {
		// The expressions of a partial index can raise an error for the rows outside it.
		values += fmt.Sprintf(", CASE WHEN %s THEN %s END AS tablesplit_value_%d", c.Predicate, expression, i)
	}
	return fmt.Sprintf(`(SELECT row_number() OVER () - 1 AS tablesplit_index, %s AS tablesplit_applies, %s
		FROM (%s) given OFFSET 0) given`, c.Predicate, values, bound.expandFragments(source))
}

// buildConflictQuery returns a query for the violations by the rows of source, which is proposedRows, storedRows or newValues.
// Its columns are the row's index, and the record of the stored row that it conflicts with, if any.
func (c *constraint) buildConflictQuery(bound *binding, source string) string {
	if source == newValues {
		return c.buildNewValueQuery(bound)
	}
	given := c.buildGivenValues(bound, source)
	if len(c.Expressions) == 0 {
		return "SELECT tablesplit_index, NULL::bytea FROM " + given + " WHERE tablesplit_applies"
	}
	var lookups []string
	for _, condition := range c.listConflictConditions() {
		lookups = append(lookups, fmt.Sprintf("SELECT %s FROM %s stored WHERE %s AND NOT (%s)",
			bound.expandFragments("{record}"), c.Relation, condition, bound.expandFragments("{match}")))
	}
	return fmt.Sprintf("SELECT tablesplit_index, found.* FROM %s, LATERAL (%s LIMIT %d) found WHERE tablesplit_applies",
		given, strings.Join(lookups, " UNION ALL "), maxConflictsPerRow)
}

func (c *constraint) buildNewValueQuery(bound *binding) string {
	comparisons := make([]string, len(c.Expressions))
	for i, expression := range c.Expressions {
		comparisons[i] = fmt.Sprintf("record_image_eq(ROW(CASE WHEN %s THEN %s END), ROW(given.tablesplit_value_%d))", c.Predicate, expression, i)
	}
	return fmt.Sprintf(`SELECT tablesplit_index, NULL::bytea FROM %s WHERE tablesplit_applies
		AND NOT EXISTS (SELECT FROM %s stored WHERE %s AND %s AND %s OFFSET 0)`,
		c.buildGivenValues(bound, proposedRows), c.Relation, bound.expandFragments("{match}"), c.Predicate, strings.Join(comparisons, " AND "))
}

// listConflictConditions returns disjoint conditions on a stored row. An index can evaluate "=" and "IS NULL" but
// not their disjunction, so NULLS NOT DISTINCT has one condition per combination of nulls in its leading columns.
func (c *constraint) listConflictConditions() []string {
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
