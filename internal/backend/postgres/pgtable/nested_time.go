package pgtable

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// ListNestedTimes returns the dates and timestamps within the table's arrays, ranges and composites, under any domains.
func (t *Table) ListNestedTimes(ctx context.Context, connection *pgx.Conn) (times []change.NestedTime, err error) {
	scalars, err := QueryStructs[ScalarCheck](ctx, connection, scalarsQuery, t.OID)
	for _, scalar := range scalars {
		isDate := scalar.TypeOID == pgtype.DateOID
		if len(scalar.Path) > 0 && (isDate || scalar.TypeOID == pgtype.TimestampOID || scalar.TypeOID == pgtype.TimestamptzOID) {
			times = append(times, change.NestedTime{Column: scalar.ColumnName, Path: scalar.Path, IsDate: isDate})
		}
	}
	return times, err
}

// ListNestedTimeTexts returns the texts at the path of a change.NestedTime in a non-NULL string or json cell.
func ListNestedTimeTexts(cellType schema.Type, cell []byte, path []int) (_ []string, err error) {
	if cellType == schema.JSON {
		// Every element type that can contain a time has this delimiter.
		codec := cellCodec{Column: &Column{SQLType: "array", Delimiter: ","}}
		if cell, err = codec.appendArrayLiteral(nil, cell); err != nil {
			return nil, err
		}
	}
	return selectScalars(string(cell), path), nil
}
