// Package pgddl makes the tables in another database behave like the source's. It reads the source's objects from the
// catalog, creates them in phases, and reports what differs. The same queries describe both sides, so whatever is
// created is also compared.
package pgddl

import (
	"context"
	_ "embed"
	"slices"
	"strings"
	"sync"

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
// Shards can be schemas of one database, and share every object that relocation does not move.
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
	// Name is unique in a group, and the same in every database.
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

// Blueprint is a group of tables with everything that they need. It is immutable.
type Blueprint struct {
	Group     Group
	Sequences []Sequence
	// RevokedGrants has the results of ListGrants that the source once had and now lacks.
	// MigratedRevocations has those of them that a write side loses too. The reader of the blueprint sets both.
	RevokedGrants, MigratedRevocations []string

	database     database
	dependencies dependencies
	// sharedObjects exist without the tables. Both lists are in the order of creation.
	sharedObjects, tableObjects []object
	privileges                  []privilege
	settings                    []roleSetting
	extensionTables             []extensionTable
	isCombined                  bool
	// relocated returns the blueprint for other schemas, which instead has the relocation that made it.
	relocated  func() *Blueprint
	relocation *relocation
}

// NewBlueprint returns the blueprint of a table that has only columns and a primary key.
func NewBlueprint(table *pgtable.Table) *Blueprint { return &Blueprint{Group: Group{{Table: table}}} }

// ReadBlueprint returns the blueprint for the shards of group.
func ReadBlueprint(ctx context.Context, connection *pgx.Conn, group Group) (*Blueprint, error) {
	b := &Blueprint{Group: group}
	if err := b.readDefinitions(ctx, connection); err != nil {
		return nil, err
	}
	return b, pgtable.WithPortableOutput(ctx, connection, func() error {
		constraints, err := group.queryGlobalConstraints(ctx, connection)
		if err != nil {
			return err
		}
		b.tableObjects = slices.DeleteFunc(b.tableObjects, func(candidate object) bool {
			return slices.ContainsFunc(constraints, func(global GlobalConstraint) bool {
				return global.IsForeignKey && global.ObjectName == strings.TrimPrefix(candidate.Name, "the validation of ")
			})
		})
		if b.Sequences, err = group.ReadDividedSequences(ctx, connection); err != nil {
			return err
		}
		if b.privileges, err = b.readPrivileges(ctx, connection); err != nil {
			return err
		}
		if b.extensionTables, err = b.readExtensionTables(ctx, connection); err != nil {
			return err
		}
		b.settings, err = b.readRoleSettings(ctx, connection)
		return err
	})
}

// ReadCombinedBlueprint returns the blueprint for a combined copy of group. A combined copy follows many logs
// at different speeds, so only the whole key is unique in it. No application writes to it.
func ReadCombinedBlueprint(ctx context.Context, connection *pgx.Conn, group Group) (*Blueprint, error) {
	b := &Blueprint{Group: slices.Clone(group), isCombined: true}
	for index, table := range group {
		combined := *table.Table
		combined.PrimaryKey, combined.PrimaryKeyConstraint = table.Key, ""
		combined.PartitionKey, combined.HasLeafKeys = "", false
		b.Group[index].Table = &combined
	}
	return b, b.readDefinitions(ctx, connection)
}

// ReadObjectBlueprint is ReadBlueprint without the sequences, privileges and settings. It is only for comparisons.
func ReadObjectBlueprint(ctx context.Context, connection *pgx.Conn, group Group) (*Blueprint, error) {
	b := &Blueprint{Group: group}
	return b, b.readDefinitions(ctx, connection)
}

func (b *Blueprint) readDefinitions(ctx context.Context, connection *pgx.Conn) (err error) {
	if b.database, err = readDatabase(ctx, connection); err != nil {
		return err
	}
	return pgtable.WithPortableOutput(ctx, connection, func() error { return b.readObjects(ctx, connection) })
}

func (b *Blueprint) readObjects(ctx context.Context, connection *pgx.Conn) (err error) {
	if b.dependencies, err = findDependencies(ctx, connection, b.Group, !b.isCombined); err != nil {
		return err
	}
	if b.sharedObjects, err = b.querySharedObjects(ctx, connection, b.dependencies.references); err != nil {
		return err
	}
	if b.tableObjects, err = b.queryTableObjects(ctx, connection, b.Group.ListOIDs(), true); err != nil {
		return err
	}
	b.tableObjects = slices.DeleteFunc(b.tableObjects, func(candidate object) bool {
		return candidate.IsDisabled || len(candidate.Create)+len(candidate.IndexBuilds) == 0
	})
	r, err := readRelocation(ctx, connection, b.dependencies.movedNames)
	b.relocated = sync.OnceValue(func() *Blueprint { return r.rewriteBlueprint(b) })
	return err
}

func (b *Blueprint) querySharedObjects(ctx context.Context, connection *pgx.Conn, references []reference) ([]object, error) {
	if len(references) == 0 {
		return nil, nil
	}
	return pgtable.QueryValues[object](ctx, connection, sharedObjectsQuery, references, b.isCombined)
}

// indexExpressions is SQL for the Expressions of the index with OID index_oid.
const indexExpressions = `ARRAY(SELECT text FROM pg_index x, LATERAL (
    SELECT position, pg_get_indexdef(index_oid, position, false) FROM generate_series(1, indnkeyatts) position
      WHERE indkey[position - 1] = 0
    UNION ALL SELECT NULL, pg_get_expr(indpred, indrelid) WHERE indpred IS NOT NULL) part(position, text)
  WHERE x.indexrelid = index_oid ORDER BY position)`

// queryTableObjects returns the objects of the tables with the given OIDs, which are in the order of the group.
// With isSource, it leaves out what the copy of a reference table does not get. The foreign keys come last, after the
// indexes that they need.
func (b *Blueprint) queryTableObjects(
	ctx context.Context, connection *pgx.Conn, tableOIDs []uint32, isSource bool,
) ([]object, error) {
	query := relationsClause + strings.NewReplacer("{index_expressions}", indexExpressions,
		"{trigger_clones}", triggerClones, "{is_trigger_enabled}", isTriggerEnabled,
		"{index_tree}", pgtable.BuildPartitionTree("i.indexrelid")).Replace(tableObjectsQuery)
	var objects, foreignKeys []object
	for index, table := range b.Group {
		isReadOnly := isSource && table.IsReference()
		found, err := pgtable.QueryValues[object](ctx, connection, query, tableOIDs[index], b.isCombined, tableOIDs, isReadOnly)
		if err != nil {
			return nil, err
		}
		for _, candidate := range found {
			candidate.Name = b.Group.qualifyName(table, candidate.Name)
			switch {
			case isReadOnly && candidate.isOnlyForWrites():
			case isForeignKey(&candidate):
				foreignKeys = append(foreignKeys, candidate)
			default:
				objects = append(objects, candidate)
			}
		}
	}
	return append(objects, foreignKeys...), nil
}

func isForeignKey(o *object) bool { return strings.HasPrefix(o.Definition, "FOREIGN KEY (") }

// isOnlyForWrites reports whether o has no effect on a table that only a stream writes, or could only stop that stream.
func (o *object) isOnlyForWrites() bool {
	prefixes := []string{
		"trigger ", "DISABLE TRIGGER ", "DEFAULT ", "a sequence", "the increment ", "constraint ", "the validation ",
	}
	return !strings.HasPrefix(o.Definition, "PRIMARY KEY (") &&
		slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(o.Name, prefix) })
}
