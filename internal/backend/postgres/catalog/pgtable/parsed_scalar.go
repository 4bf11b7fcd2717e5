package pgtable

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// ListParsedScalars returns the table's change.ParsedScalar values, under any domains.
func (t *Table) ListParsedScalars(ctx context.Context, connection *pgx.Conn) (parsed []change.ParsedScalar, err error) {
	scalars, err := QueryStructs[ScalarCheck](ctx, connection, scalarsQuery, t.OID)
	for _, scalar := range scalars {
		isDate, isMoney := scalar.TypeOID == pgtype.DateOID, scalar.TypeOID == moneyOID
		isTime := isDate || scalar.TypeOID == pgtype.TimestampOID || scalar.TypeOID == pgtype.TimestamptzOID
		if isMoney || isTime && len(scalar.Path) > 0 {
			parsed = append(parsed, change.ParsedScalar{Column: scalar.ColumnName, Path: scalar.Path, IsDate: isDate, IsMoney: isMoney})
		}
	}
	return parsed, err
}

// ListScalarTexts returns the texts at the path of a change.ParsedScalar in a non-NULL string or json cell.
func ListScalarTexts(cellType schema.Type, cell []byte, path []int) (_ []string, err error) {
	if cellType == schema.JSON {
		// Every element type that can contain such a scalar has this delimiter.
		codec := cellCodec{Column: &Column{SQLType: "array", Delimiter: ","}}
		if cell, err = codec.appendArrayLiteral(nil, cell); err != nil {
			return nil, err
		}
	}
	return selectScalars(string(cell), path), nil
}
