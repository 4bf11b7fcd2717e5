package pgddl

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// GlobalConstraint relates rows that can be in different databases after a cutover, so that no server can enforce it.
type GlobalConstraint struct {
	// Table is the quoted name of the table that has the constraint.
	Table, Name, Definition string
	IsForeignKey            bool
	// IsGenerated means that a sequence or a random UUID fills one of its columns, so that shards produce no duplicate.
	IsGenerated bool
	// MissingOwner is the owner of Table, unless the session has its privileges.
	MissingOwner string
	// ObjectName is the name of the constraint's object, if it belongs to the table or to one of its partitions.
	ObjectName string
	// MissingGrant has the statements that let the session add the foreign key, unless it can.
	MissingGrant string
	// IsCode marks a trigger, policy, default or check. Its Name has its kind too, and its Definition is a description.
	IsCode bool `db:"-"`
}

// globalConstraintsQuery takes the name of the shard key as $2, and the OIDs of the group's co-located and reference
// tables as $3 and $4. Table $5 has the foreign keys, and is $1 unless that is a copy of it.
// A foreign key holds across shards if it leads from a co-located table to any of those. Without a
// group, nothing checks that it joins rows of one shard key, so it has to say so itself. A unique or exclusion index
// holds if it compares for equality the shard key, or the columns of a foreign key that determines the shard key.
var globalConstraintsQuery = relationsClause + `, related_key AS (
  SELECT c.*, child = ANY($3::oid[]) AND parent = ANY($3::oid[] || $4::oid[]) AND cardinality($3 || $4) > 1 AS is_in_group,
    parent = ANY($3) AS has_colocated_parent
  FROM pg_constraint c, coalesce(pg_partition_root(conrelid), conrelid) child,
    coalesce(pg_partition_root(confrelid), confrelid) parent
  WHERE contype = 'f' AND conparentid = 0 AND ARRAY[conrelid, confrelid] && (ARRAY(SELECT oid FROM relation) || $5::oid)
), foreign_key AS (
  SELECT * FROM related_key WHERE NOT is_in_group
    AND NOT (conrelid = $1 AND confrelid = $1 AND EXISTS (SELECT FROM unnest(conkey, confkey) pair(own, referenced)
      JOIN pg_attribute ON attrelid = $1 AND attnum = own WHERE own = referenced AND attname = $2::text)))
SELECT conrelid::regclass::text, conname::text, pg_get_constraintdef(f.oid), true, false,
  CASE WHEN pg_has_role(t.relowner, 'USAGE') THEN '' ELSE t.relowner::regrole::text END,
  coalesce((SELECT format('constraint "%s"%s', conname, suffix) FROM relation WHERE oid = conrelid), ''),
  CASE WHEN has_schema_privilege(referenced.relnamespace, 'USAGE')
      AND (SELECT bool_and(has_column_privilege(confrelid, attnum, 'REFERENCES')) FROM unnest(confkey) attnum) THEN ''
    ELSE format('GRANT USAGE ON SCHEMA %s TO %3$I; GRANT REFERENCES ON %2$s TO %3$I',
      referenced.relnamespace::regnamespace, confrelid::regclass, current_user) END
FROM foreign_key f JOIN pg_class t ON t.oid = conrelid JOIN pg_class referenced ON referenced.oid = confrelid
UNION ALL SELECT indrelid::regclass::text, i.relname::text,
  coalesce(pg_get_constraintdef(c.oid), 'UNIQUE ' || substring(pg_get_indexdef(indexrelid) FROM ' USING \S+ (.*)$')),
  false, coalesce(is_generated, false), '', '', ''
FROM relation r JOIN pg_index ON indrelid = r.oid AND (indisunique OR indisexclusion) AND indisready
JOIN pg_class i ON i.oid = indexrelid AND NOT i.relispartition
LEFT JOIN pg_constraint c ON conrelid = r.oid AND conindid = indexrelid AND contype <> 'f', LATERAL (
  SELECT array_agg(attname), bool_or(attidentity <> '' OR pg_get_expr(adbin, adrelid) ~
    '^\(?(\S+\.)?(nextval\([^()]*|(gen_random_uuid|uuidv[47]|uuid_generate_v(1|1mc|4))\()\)(\)::[a-z ]+)?$')
  FROM generate_series(1, indnkeyatts) position
  JOIN pg_attribute ON attrelid = r.oid AND attnum = indkey[position - 1]
  LEFT JOIN pg_attrdef ON adrelid = r.oid AND adnum = attnum
  WHERE NOT EXISTS (SELECT FROM pg_operator WHERE oid = conexclop[position] AND oprname <> '=')
    AND NOT EXISTS (SELECT FROM pg_collation WHERE oid = indcollation[position - 1] AND NOT collisdeterministic)
) compared(names, is_generated) WHERE ($2::name = ANY(names)) IS NOT TRUE AND NOT EXISTS (
  SELECT FROM related_key k WHERE is_in_group AND has_colocated_parent AND k.conrelid IN ($5, r.oid) AND (
    SELECT bool_and(attname = ANY(names) AND (attnotnull OR NOT indnullsnotdistinct))
    FROM pg_attribute WHERE attrelid = k.conrelid AND attnum = ANY(k.conkey)))
ORDER BY 4 DESC, 1, 2`

// ListGlobalConstraints returns the constraints on the co-located tables, or that refer to one, that cannot hold across
// shards, and the code of those tables that a shard cannot run alone.
func (g Group) ListGlobalConstraints(ctx context.Context, connection *pgx.Conn) (constraints []GlobalConstraint, err error) {
	err = pgtable.WithPortableOutput(ctx, connection, func() error {
		if constraints, err = g.queryGlobalConstraints(ctx, connection); err != nil {
			return err
		}
		code, err := g.queryCrossShardCode(ctx, connection)
		constraints = append(constraints, code...)
		return err
	})
	return constraints, err
}

func (g Group) queryGlobalConstraints(ctx context.Context, connection *pgx.Conn) (constraints []GlobalConstraint, err error) {
	for _, table := range g.ListColocated() {
		found, err := g.queryTableConstraints(ctx, connection, table, table.OID)
		if err != nil {
			return nil, err
		}
		for _, constraint := range found {
			if constraint.ObjectName != "" {
				constraint.ObjectName = g.qualifyName(table, constraint.ObjectName)
			}
			constraints = append(constraints, constraint)
		}
	}
	return constraints, nil
}

func (g Group) queryTableConstraints(
	ctx context.Context, connection *pgx.Conn, table GroupTable, indexedOID uint32,
) ([]GlobalConstraint, error) {
	references := slices.DeleteFunc(slices.Clone(g), func(table GroupTable) bool { return !table.IsReference() })
	return pgtable.QueryStructs[GlobalConstraint](ctx, connection, globalConstraintsQuery,
		indexedOID, table.ShardKey, g.ListColocated().ListOIDs(), references.ListOIDs(), table.OID)
}

func (c GlobalConstraint) String() string {
	if c.IsCode {
		return c.Definition
	}
	return fmt.Sprintf("constraint %q on %s, %s", c.Name, c.Table, c.Definition)
}

// IsValidForeignKey reports whether c is a foreign key that the catalog says every row satisfies.
func (c GlobalConstraint) IsValidForeignKey() bool {
	return c.IsForeignKey && !strings.HasSuffix(c.Definition, " NOT VALID") &&
		!strings.HasSuffix(c.Definition, " NOT ENFORCED")
}

// BuildDropStatement returns the statement that drops a foreign key.
func (c GlobalConstraint) BuildDropStatement() string {
	return "ALTER TABLE " + c.Table + " DROP CONSTRAINT IF EXISTS " + pgtable.Quote(c.Name)
}

// BuildAddStatement returns the statement that adds a foreign key again, without a check of the existing rows.
func (c GlobalConstraint) BuildAddStatement() string {
	return fmt.Sprintf("ALTER TABLE %s ADD CONSTRAINT %s %s NOT VALID",
		c.Table, pgtable.Quote(c.Name), strings.TrimSuffix(c.Definition, " NOT VALID"))
}

// BuildCutoverReversal returns a statement that drops the table's constraints of PhaseCutover, so that it can be loaded
// again.
func BuildCutoverReversal(table *pgtable.Table) string {
	return "DO " + pgtable.QuoteLiteral(fmt.Sprintf(`DECLARE statement text; BEGIN
		FOR statement IN SELECT format('ALTER TABLE %%s DROP CONSTRAINT %%I', conrelid::regclass, conname)
			FROM pg_constraint
			WHERE NOT convalidated AND coalesce(pg_partition_root(conrelid), conrelid) = %d
				AND obj_description(oid, 'pg_constraint') = '%s'
		LOOP EXECUTE statement; END LOOP; END`, table.OID, managedComment))
}

// DigestQuery selects a value that changes with the triggers, constraints, policies, defaults, indexes, partitions and
// grants of the tables of the metadata schema {meta}. It is much cheaper than a Blueprint.
const DigestQuery = `SELECT sum(hashtextextended(part, 0))::text
FROM {meta}.list_relations() JOIN pg_class r ON r.oid = relation, LATERAL (
  SELECT concat_ws(' ', r.oid, relacl, relowner, relrowsecurity, relforcerowsecurity)
  UNION ALL SELECT concat_ws(' ', attnum, attnotnull, attacl) FROM pg_attribute WHERE attrelid = r.oid AND attnum > 0
  UNION ALL SELECT concat_ws(' ', t.oid, t.xmin, p.xmin) FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid
    WHERE tgrelid = r.oid AND tgname !~ '^[!~]?tablesplit_'
  UNION ALL SELECT concat_ws(' ', oid, xmin) FROM pg_policy WHERE polrelid = r.oid
  UNION ALL SELECT oid::text FROM pg_constraint WHERE conrelid = r.oid AND contype <> 't'
  UNION ALL SELECT oid::text FROM pg_attrdef WHERE adrelid = r.oid
  UNION ALL SELECT indexrelid::text FROM pg_index WHERE indrelid = r.oid AND indisunique) parts(part)`
