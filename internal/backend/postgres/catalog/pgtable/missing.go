package pgtable

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// ReadMissingValues returns, by column name, the text of the value that ADD COLUMN gave to the rows that existed then.
// A column without an entry has NULL in them. The result differs from the default if that was changed since, or is an
// expression such as now().
func (t *Table) ReadMissingValues(ctx context.Context, connection *pgx.Conn) (map[string]string, error) {
	query := `SELECT attname::text, array_to_string(attmissingval, '') FROM pg_attribute
		WHERE attrelid IN (SELECT relid FROM ` + BuildPartitionTree("$1::oid") + `) AND atthasmissing`
	values := map[string]string{}
	return values, WithPortableOutput(ctx, connection, func() error {
		var name, text string
		rows, _ := connection.Query(ctx, query, t.OID)
		_, err := pgx.ForEachRow(rows, []any{&name, &text}, func() error {
			values[name] = text
			return nil
		})
		return err
	})
}

// PlanMigration returns the migration that gives current the columns of the table.
func (t *Table) PlanMigration(current *schema.Schema, missingValues map[string]string) (schema.Migration, error) {
	migration := schema.Migration{Search: map[string][]schema.SearchMode{}}
	for _, column := range current.Definition().Columns {
		if t.FindColumn(column.Name) != nil {
			continue
		}
		// The tables lose the values at once, so the index must lose them too.
		if migration.Dropped = append(migration.Dropped, column.Name); len(column.Search) > 0 {
			migration.Search[column.Name] = nil
		}
	}
	for _, column := range t.Columns {
		if _, isKnown := current.ColumnIndex(column.Name); isKnown || column.Generated != "" {
			continue
		}
		added := schema.Column{Name: column.Name, Type: column.GetCellType(false)}
		if text, hasValue := missingValues[column.Name]; hasValue {
			codec := newCellCodec(&column, added.Type, false)
			cell, _, err := codec.decodeText(nil, []byte(text))
			if err != nil {
				return migration, &schema.ColumnError{Column: column.Name, Err: err}
			}
			added.Default = new(string(added.Type.AppendText(nil, cell)))
		}
		migration.Added = append(migration.Added, added)
	}
	return migration, nil
}
