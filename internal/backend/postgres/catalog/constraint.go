package catalog

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// Constraint is a rule of the table, or of one partition, that a replicated row can violate.
// A unique or exclusion constraint has Expressions: two rows that satisfy Predicate conflict if each of Operators
// holds between their values. A check or NOT NULL constraint has none, and a row that satisfies Predicate violates it.
type Constraint struct {
	// Name is for messages. The other strings are SQL for the session that read them.
	Name, Relation, Predicate string
	Expressions, Operators    []string
	// IdenticalColumns are columns in which two conflicting rows have the same value.
	IdenticalColumns []string
	NullsConflict    bool
	IsDeferrable     bool
}

// TableRelations selects the table with OID $1 and its partitions.
var TableRelations = "SELECT relid FROM " + pgtable.BuildPartitionTree("$1::oid")

// PartitionBounds is the name of the constraint that a row violates if the table has no partition for it.
const PartitionBounds = "the bounds of the partitions"

var constraintsQuery = `
SELECT name, relation::regclass::text, format('(%s) AND (%s)', predicate,
    coalesce(CASE WHEN relation <> $1 THEN pg_get_partition_constraintdef(relation) END, 'true')),
  expressions, operators, identical_columns, nulls_conflict, is_deferrable
FROM (` + TableRelations + `) relations(relation), LATERAL (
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
  SELECT '` + PartitionBounds + `', format('NOT (%s)', coalesce((SELECT string_agg(coalesce(
      pg_get_partition_constraintdef(relid), 'true'), ' OR ')
      FROM ` + pgtable.BuildPartitionTree("$1::oid") + ` WHERE isleaf), 'false')),
    NULL, NULL, NULL, false, false
  FROM pg_class WHERE oid = relation AND relation = $1 AND relkind = 'p'
) found(name, predicate, expressions, operators, identical_columns, nulls_conflict, is_deferrable)`

// ListConstraints reads the catalog each time, because the application can add a constraint at any moment.
func ListConstraints(ctx context.Context, connection *pgx.Conn, table *pgtable.Table) ([]Constraint, error) {
	return pgtable.QueryWithTableLock[Constraint](ctx, connection, constraintsQuery, table.OID)
}
