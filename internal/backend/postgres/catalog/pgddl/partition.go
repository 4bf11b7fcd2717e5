package pgddl

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// Partition is one partition of a table, at any level.
type Partition struct {
	// Path identifies it in every database: its bound and its own partition key, after those of its ancestors.
	Path, ParentPath             string
	SchemaName, Name, QuotedName string
	// Definition follows "PARTITION OF parent". It ends with KeyClause, which is empty for a leaf.
	Definition, KeyClause string
	// Condition holds for at least the rows that belong to it. It leaves out hash bounds, whose SQL contains an OID.
	Condition         string
	IsLeaf, IsDefault bool
}

const partitionsQuery = `
WITH RECURSIVE tree(oid, path, parent_path, definition, condition) AS (
  SELECT $1::oid, '' COLLATE "C", '' COLLATE "C", '' COLLATE "C", 'true'
  UNION ALL SELECT c.oid, path || '/' || own_definition, path, own_definition,
    CASE WHEN own_condition !~ 'satisfies_hash_partition' THEN own_condition ELSE condition END
  FROM tree JOIN pg_inherits ON inhparent = tree.oid AND NOT inhdetachpending
  JOIN pg_class c ON c.oid = inhrelid AND relispartition,
    concat_ws(' ', pg_get_expr(relpartbound, c.oid), 'PARTITION BY ' || pg_get_partkeydef(c.oid)) own_definition,
    pg_get_partition_constraintdef(c.oid) own_condition
  -- The definition of a partition that is dropped during the query is empty.
  WHERE own_definition <> '')
SELECT path, parent_path, (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text,
  oid::regclass::text, definition, coalesce('PARTITION BY ' || pg_get_partkeydef(oid), ''), condition, relkind <> 'p',
  starts_with(definition, 'DEFAULT')
FROM tree JOIN pg_class USING (oid) WHERE path <> '' ORDER BY path`

// ListPartitions returns the partitions of the table with the given OID, each after its parent.
func ListPartitions(ctx context.Context, connection *pgx.Conn, tableOID uint32) (partitions []Partition, err error) {
	err = pgtable.WithPortableOutput(ctx, connection, func() error {
		partitions, err = pgtable.QueryWithTableLock[Partition](ctx, connection, partitionsQuery, tableOID)
		return err
	})
	return partitions, err
}

// FindPartition returns the partition with the given path, or nil.
func FindPartition(partitions []Partition, path string) *Partition {
	if index := slices.IndexFunc(partitions, func(p Partition) bool { return p.Path == path }); index >= 0 {
		return &partitions[index]
	}
	return nil
}

// CompletePartitions gives new, empty partitions the owner, settings, indexes, constraints, triggers, policies and
// grants that the blueprint's partitions of those names have beyond their parent's. It runs within a transaction.
// A refused object is no error; ListRefusals returns it.
func (i *Installer) CompletePartitions(ctx context.Context, names []string) error {
	for _, candidate := range i.Blueprint.tableObjects {
		isOwn := func(name string) bool {
			return strings.HasSuffix(candidate.Name, fmt.Sprintf(` of partition "%s"`, name))
		}
		if candidate.Phase == PhaseCutover || !slices.ContainsFunc(names, isOwn) {
			continue
		}
		builds, err := i.planIndexBuilds(ctx, candidate.IndexBuilds, false)
		if err == nil {
			err = i.attempt(ctx, &candidate, append(builds, candidate.listStatements()...)...)
		}
		if err != nil {
			return err
		}
	}
	// Without its policies, a grant would show rows that the source hides.
	if slices.ContainsFunc(i.refusals, func(refused refusal) bool { return !refused.IsOptional }) {
		return nil
	}
	whole, restricted := i.Blueprint, *i.Blueprint
	restricted.privileges = slices.DeleteFunc(slices.Clone(whole.privileges), func(granted privilege) bool {
		object := strings.TrimPrefix(granted.Object, schemaPlaceholder+".")
		return !slices.ContainsFunc(names, func(name string) bool { return object == name || object == pgtable.Quote(name) })
	})
	i.Blueprint = &restricted
	defer func() { i.Blueprint = whole }()
	return i.grantPrivileges(ctx)
}
