package meta

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// ReadMissingValues is pgtable.Table.ReadMissingValues for the table with the given number, including those that a
// rewrite has cleared since their migration. The store must be installed.
func (s *Store) ReadMissingValues(
	ctx context.Context, connection *pgx.Conn, number int, table *pgtable.Table,
) (map[string]string, error) {
	missingValues, err := table.ReadMissingValues(ctx, connection)
	if err != nil {
		return nil, err
	}
	type namedValue struct{ Name, Value string }
	recorded, err := pgtable.QueryStructs[namedValue](ctx, connection, s.Expand(
		`SELECT attname::text, value FROM {meta}.missing_value JOIN pg_attribute USING (attnum)
		WHERE attrelid = $1 AND table_number = $2`), table.OID, number)
	for _, missing := range recorded {
		missingValues[missing.Name] = missing.Value
	}
	return missingValues, err
}
