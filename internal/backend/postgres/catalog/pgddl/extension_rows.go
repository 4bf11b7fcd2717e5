package pgddl

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// An extension marks the tables to which users add rows, such as PostGIS's spatial_ref_sys, so that pg_dump saves those.
// CREATE EXTENSION on a shard leaves them out, and the extension's functions may need them.

// extensionTable is such a table of an extension that the group needs.
type extensionTable struct {
	// Condition selects the rows that the extension has not created. It is empty, or starts with WHERE.
	Name, Condition string
	// digests has one for each of those rows, in sorted order.
	digests []string
}

// extensionTablesQuery takes the identities of extensions.
const extensionTablesQuery = `SELECT relation::regclass::text, condition
FROM pg_extension, unnest(extconfig, extcondition) configuration(relation, condition) JOIN pg_class c ON c.oid = relation
WHERE quote_ident(extname) = ANY($1) AND relkind IN ('r', 'p') AND NOT relrowsecurity
  AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(relation, 'SELECT') ORDER BY 1`

func (b *Blueprint) readExtensionTables(ctx context.Context, connection *pgx.Conn) ([]extensionTable, error) {
	var names []string
	for _, needed := range b.dependencies.references {
		if needed.Catalog == "pg_extension" {
			names = append(names, needed.Identity)
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	tables, err := pgtable.QueryStructs[extensionTable](ctx, connection, extensionTablesQuery, names)
	for index := 0; index < len(tables) && err == nil; index++ {
		table := &tables[index]
		query := fmt.Sprintf("SELECT md5(added::text) FROM (SELECT * FROM %s %s) added", table.Name, table.Condition)
		table.digests, err = pgtable.QueryValues[string](ctx, connection, query)
		slices.Sort(table.digests)
	}
	return slices.DeleteFunc(tables, func(table extensionTable) bool { return len(table.digests) == 0 }), err
}

// CompareExtensionRows returns a difference for each such table that lacks a row of the source's.
func (i *Installer) CompareExtensionRows(ctx context.Context) (differences []Difference, err error) {
	if len(i.Blueprint.extensionTables) == 0 {
		return nil, nil
	}
	var own []extensionTable
	err = pgtable.WithPortableOutput(ctx, i.Connection, func() (err error) {
		own, err = i.Blueprint.readExtensionTables(ctx, i.Connection)
		return err
	})
	for _, expected := range i.Blueprint.extensionTables {
		var actual []string
		if index := slices.IndexFunc(own, func(table extensionTable) bool { return table.Name == expected.Name }); index >= 0 {
			actual = own[index].digests
		}
		if slices.ContainsFunc(expected.digests, func(digest string) bool {
			_, isFound := slices.BinarySearch(actual, digest)
			return !isFound
		}) {
			differences = append(differences, Difference{
				BlocksCutover, "lacks rows that the source has added to the extension's table " + expected.Name,
				"copy them to each database of shards, as by pg_dump --data-only --table " + expected.Name,
			})
		}
	}
	return differences, err
}
