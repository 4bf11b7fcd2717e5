package rowapi

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const selfReferenceQuery = `SELECT array_agg(own.attname::text ORDER BY pair.n), array_agg(referenced.attname::text ORDER BY pair.n)
	FROM pg_constraint c, unnest(conkey, confkey) WITH ORDINALITY pair(own_number, referenced_number, n),
		pg_attribute own, pg_attribute referenced
	WHERE contype = 'f' AND conrelid = $1 AND confrelid = $1
		AND (own.attrelid, own.attnum) = ($1, own_number) AND (referenced.attrelid, referenced.attnum) = ($1, referenced_number)
	GROUP BY c.oid`

const moneyDecimalMarkQuery = `SELECT CASE WHEN NOT pg_input_is_valid(given, 'money') THEN '.'
	WHEN given::money = '1'::money THEN ',' ELSE '.' END FROM unnest('{"1,0"}'::text[]) given`

// ReadDescription answers change.MethodDescribeTable. It needs no metadata.
func ReadDescription(ctx context.Context, s *meta.Store) (description change.TableDescription, err error) {
	err = s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		table, err := s.Catalog.DescribeTable(ctx, connection)
		if err != nil {
			return err
		}
		description.ColumnCount = countDescribedColumns(s.Options.Schema.GetLatest(), table)
		description.PaddedLengths = map[string]int{}
		for _, column := range table.Columns {
			const headerBytes = 4 // The type modifier of char(n) includes them.
			switch {
			case column.IsArray:
				description.ArrayColumns = append(description.ArrayColumns, column.Name)
			case column.BaseOID == pgtype.Float4OID:
				description.RealColumns = append(description.RealColumns, column.Name)
			case column.BaseOID == pgtype.BPCharOID && column.TypeModifier > headerBytes:
				description.PaddedLengths[column.Name] = int(column.TypeModifier) - headerBytes
			}
		}
		if description.ParsedScalars, err = table.ListParsedScalars(ctx, connection); err != nil {
			return err
		}
		if err = connection.QueryRow(ctx, moneyDecimalMarkQuery).Scan(&description.MoneyDecimalMark); err != nil {
			return err
		}
		rows, _ := connection.Query(ctx, selfReferenceQuery, table.OID)
		description.SelfReferences, err = pgx.CollectRows(rows, pgx.RowToStructByPos[change.SelfReference])
		return err
	})
	return description, err
}

// countDescribedColumns returns the index of the first column of latest that a migration has yet to add to table.
func countDescribedColumns(latest *schema.Schema, table *pgtable.Table) int {
	for index, column := range latest.Columns() {
		hasName := func(stored pgtable.Column) bool { return stored.Name == column.Name }
		if !latest.IsDropped(index) && !slices.ContainsFunc(table.Columns, hasName) {
			return index
		}
	}
	return len(latest.Columns())
}
