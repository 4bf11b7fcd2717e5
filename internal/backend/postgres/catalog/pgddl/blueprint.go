// Package pgddl makes a table in another database behave like the source table. It reads the source's objects from the
// catalog, creates them in phases, and reports what differs. The same queries describe both sides, so whatever is
// created is also compared.
package pgddl

import (
	"context"
	_ "embed"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// Phase says when an object is created.
type Phase string

const (
	// PhaseTable precedes the first row.
	PhaseTable Phase = "table"
	// PhaseIndexes follows the load, because an index is built faster than it is filled.
	PhaseIndexes Phase = "indexes"
	// PhaseAccess follows the indexes, so that the application cannot read a table that is partly loaded.
	PhaseAccess Phase = "access"
	// PhaseCutover has the NOT VALID constraints, which would reject old rows that the load or a repair brings.
	PhaseCutover Phase = "cutover"
)

// schemaPlaceholder stands for the quoted schema of the table, its partitions, its indexes and its sequences.
// Shards can be schemas of one database. Every other object keeps the source's schema, and such shards share it.
const schemaPlaceholder = `"{table schema}"`

// managedComment marks the objects that an Installer has created. It replaces and drops no others.
const managedComment = "Created by tablesplit"

// relationsClause defines relation: the table with OID $1 and its partitions, named with schemaPlaceholder.
var relationsClause = `WITH relation AS (
  SELECT c.*, tree.level, format('` + schemaPlaceholder + `.%I', relname) AS name,
    CASE WHEN tree.level > 0 THEN format(' of partition "%s"', relname) ELSE '' END AS suffix
  FROM ` + pgtable.BuildPartitionTree("$1::oid") + `(oid)
  JOIN pg_class c USING (oid)) `

var (
	//go:embed table_objects.sql
	tableObjectsQuery string
	//go:embed shared_objects.sql
	sharedObjectsQuery string
)

// object is one thing that is created and compared. The queries return it as JSON.
type object struct {
	// Name is unique in a table, and the same in every database.
	Name  string
	Phase Phase
	// Definition is equal if the objects behave alike, once Installer.alignExpressions has run.
	Definition string
	expressionList
	// IsOptional means that the table stores, accepts and shows the same rows without the object.
	IsOptional bool
	// Create also replaces another definition if Drop is empty.
	Create []string
	Drop   string
	// IndexBuilds precede Create, and do not block writes.
	IndexBuilds []indexBuild
	// Address follows COMMENT ON and ALTER. It is empty for a property, such as a default.
	Address, Comment string
	// Owner is set for an object outside the table. A function with NeedsOwner runs with its owner's privileges.
	Owner      string
	NeedsOwner bool
	// IsPart marks an enum's value. A surplus one is a difference whoever created it, and cannot be dropped.
	IsPart bool
	// IsDisabled is true for a trigger that does not fire.
	IsDisabled bool
}

// Blueprint is a table with everything that it needs. It is immutable.
type Blueprint struct {
	Table     *pgtable.Table
	Sequences []Sequence
	// RevokedGrants has the results of ListGrants that the source once had and now lacks.
	// MigratedRevocations has those of them that a write side loses too. The reader of the blueprint sets both.
	RevokedGrants, MigratedRevocations []string

	database     database
	dependencies dependencies
	// sharedObjects exist without the table. Both lists are in the order of creation.
	sharedObjects, tableObjects []object
	privileges                  []privilege
	settings                    []roleSetting
	isCombined                  bool
}

// NewBlueprint returns the blueprint of a table that has only columns and a primary key.
func NewBlueprint(table *pgtable.Table) *Blueprint { return &Blueprint{Table: table} }

// ReadBlueprint returns the blueprint for the shards of table.
func ReadBlueprint(
	ctx context.Context,
	connection *pgx.Conn,
	table *pgtable.Table,
	shardKey string,
) (*Blueprint, error) {
	b := &Blueprint{Table: table}
	if err := b.readDefinitions(ctx, connection); err != nil {
		return nil, err
	}
	return b, pgtable.WithPortableOutput(ctx, connection, func() error {
		constraints, err := queryGlobalConstraints(ctx, connection, table, shardKey)
		if err != nil {
			return err
		}
		b.tableObjects = slices.DeleteFunc(b.tableObjects, func(candidate object) bool {
			return slices.ContainsFunc(constraints, func(global GlobalConstraint) bool {
				return global.IsForeignKey && global.ObjectName == candidate.Name
			})
		})
		if b.Sequences, err = ReadDividedSequences(ctx, connection, table); err != nil {
			return err
		}
		if b.privileges, err = b.readPrivileges(ctx, connection); err != nil {
			return err
		}
		b.settings, err = b.readRoleSettings(ctx, connection)
		return err
	})
}

// ReadCombinedBlueprint returns the blueprint for a combined copy of table. A combined copy follows many logs
// at different speeds, so only the whole key is unique in it. No application writes to it.
func ReadCombinedBlueprint(
	ctx context.Context,
	connection *pgx.Conn,
	table *pgtable.Table,
	key []string,
) (*Blueprint, error) {
	combined := *table
	combined.PrimaryKey, combined.PrimaryKeyConstraint, combined.PartitionKey, combined.HasLeafKeys = key, "", "", false
	b := &Blueprint{Table: &combined, isCombined: true}
	return b, b.readDefinitions(ctx, connection)
}

// ReadObjectBlueprint is ReadBlueprint without the sequences, privileges and settings. It is only for comparisons.
func ReadObjectBlueprint(ctx context.Context, connection *pgx.Conn, table *pgtable.Table) (*Blueprint, error) {
	b := &Blueprint{Table: table}
	return b, b.readDefinitions(ctx, connection)
}

func (b *Blueprint) readDefinitions(ctx context.Context, connection *pgx.Conn) (err error) {
	if b.database, err = readDatabase(ctx, connection); err != nil {
		return err
	}
	return pgtable.WithPortableOutput(ctx, connection, func() error { return b.readObjects(ctx, connection) })
}

func (b *Blueprint) readObjects(ctx context.Context, connection *pgx.Conn) (err error) {
	if b.dependencies, err = findDependencies(ctx, connection, b.Table, !b.isCombined); err != nil {
		return err
	}
	if b.sharedObjects, err = b.querySharedObjects(ctx, connection); err != nil {
		return err
	}
	b.tableObjects, err = b.queryTableObjects(ctx, connection, b.Table.OID)
	b.tableObjects = slices.DeleteFunc(b.tableObjects, func(candidate object) bool {
		return candidate.IsDisabled || len(candidate.Create)+len(candidate.IndexBuilds) == 0
	})
	return err
}

func (b *Blueprint) querySharedObjects(ctx context.Context, connection *pgx.Conn) ([]object, error) {
	if len(b.dependencies.references) == 0 {
		return nil, nil
	}
	return pgtable.QueryValues[object](ctx, connection, sharedObjectsQuery, b.dependencies.references, b.isCombined)
}

// indexExpressions is SQL for the Expressions of the index with OID index_oid.
const indexExpressions = `ARRAY(SELECT text FROM pg_index x, LATERAL (
    SELECT position, pg_get_indexdef(index_oid, position, false) FROM generate_series(1, indnkeyatts) position
      WHERE indkey[position - 1] = 0
    UNION ALL SELECT NULL, pg_get_expr(indpred, indrelid) WHERE indpred IS NOT NULL) part(position, text)
  WHERE x.indexrelid = index_oid ORDER BY position)`

func (b *Blueprint) queryTableObjects(ctx context.Context, connection *pgx.Conn, tableOID uint32) ([]object, error) {
	query := strings.NewReplacer("{index_expressions}", indexExpressions, "{trigger_clones}", triggerClones,
		"{is_trigger_enabled}", isTriggerEnabled,
		"{index_tree}", pgtable.BuildPartitionTree("i.indexrelid")).Replace(tableObjectsQuery)
	return pgtable.QueryValues[object](ctx, connection, relationsClause+query, tableOID, b.isCombined)
}
