package postgres

import (
	"cmp"
	"context"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// CreateSourceTable creates an empty table for definition in the schema public, as a user would have it before a split.
func CreateSourceTable(ctx context.Context, url string, definition schema.Definition) error {
	connection, err := conn.ConnectToURL(ctx, url)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	blueprint := pgddl.NewBlueprint(pgtable.FromDefinition(definition))
	return (&pgddl.Installer{Blueprint: blueprint, Connection: connection, SchemaName: "public"}).CreateTable(ctx)
}

// DeriveDefinition reads the schema of an existing table from the catalog.
func DeriveDefinition(ctx context.Context, url, schemaName, tableName, shardKey string) (schema.Definition, error) {
	connection, err := conn.ConnectToURL(ctx, url)
	if err != nil {
		return schema.Definition{}, err
	}
	defer connection.Close(ctx)
	table, err := pgtable.Describe(ctx, connection, cmp.Or(schemaName, "public"), tableName)
	if err != nil {
		return schema.Definition{}, err
	}
	return table.DeriveDefinition(shardKey), nil
}
