package rowapi

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// queueWithDefaults queues rows for statement, and those with omitted columns for the result of build instead.
// The server evaluates each default, which may be a function or a sequence. reportSkip gets the rows of a statement that
// changed only some of them.
func queueWithDefaults(
	b *meta.Binding, batch *pgx.Batch, statement string, build func(b *meta.Binding, omitted []int) string, rows []change.Row, reportSkip func([]change.Row),
) error {
	getOmitted := func(row *change.Row) string {
		if len(row.OmittedColumns) == 0 {
			return ""
		}
		return fmt.Sprint(row.OmittedColumns)
	}
	for _, group := range rangejob.GroupBy(rows, getOmitted) {
		groupStatement := statement
		if omitted := group[0].OmittedColumns; len(omitted) > 0 {
			groupStatement = build(b, omitted)
		}
		if err := meta.QueueRowArray(batch, groupStatement, b.NewCodec(), group); err != nil {
			return err
		}
		onShortRowCount(batch, len(group), func() { reportSkip(group) })
	}
	return nil
}

// buildInsert returns InsertRows without the omitted columns.
func buildInsert(b *meta.Binding, omitted []int) string {
	var names []string
	for index, name := range b.ColumnNames {
		if (b.Schema.IsKeyColumn(index) || !slices.Contains(omitted, index)) &&
			b.GetColumn(index).Generated == "" {
			names = append(names, name)
		}
	}
	return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s", b.Table.QuotedName(),
		pgtable.QuoteColumns("", names), pgtable.QuoteColumns("given.", names), b.ExpandFragments("{rows}"))
}

// buildUpdate returns updateRows with DEFAULT for the omitted columns. It leaves out a column if omitted has the complement
// of its index, so that a trigger for UPDATE OF that column does not fire.
func buildUpdate(b *meta.Binding, omitted []int) string {
	var assignments, unchanged []string
	for _, index := range b.Schema.ValueColumns() {
		switch name := pgtable.Quote(b.ColumnNames[index]); {
		case !b.GetColumn(index).IsAssignable():
		case slices.Contains(omitted, index):
			assignments = append(assignments, name+" = DEFAULT")
		case slices.Contains(omitted, ^index):
			unchanged = []string{name + " = stored." + name}
		default:
			assignments = append(assignments, name+" = given."+name)
		}
	}
	if len(assignments) == 0 {
		assignments = unchanged // The row's version counts only if the transaction has written the row.
	}
	if len(assignments) == 0 {
		return b.UpdateRows
	}
	return b.ExpandFragments("MERGE INTO {table} stored USING {rows} ON {match} ") +
		"WHEN MATCHED THEN UPDATE SET " + strings.Join(assignments, ", ") + " WHEN NOT MATCHED THEN DO NOTHING"
}

// listUnassigned returns, for buildUpdate, the complement of each value column's index that assigned lacks.
func listUnassigned(b *meta.Binding, assigned []int) (complements []int) {
	for _, index := range b.Schema.ValueColumns() {
		if !slices.Contains(assigned, index) {
			complements = append(complements, ^index)
		}
	}
	return complements
}

// checkPrecision returns an error if the table would round a time or a decimal among cells.
func checkPrecision(b *meta.Binding, cells [][]byte) (err error) {
	for index := 0; index < len(cells) && err == nil; index++ {
		cellType, cell := b.Schema.Columns()[index].Type, cells[index]
		if cell == nil || cellType != schema.Timestamp && cellType != schema.Decimal {
			continue
		}
		if column := b.GetColumn(index); column.Generated == "" && isRounded(column, cell) {
			reason := "the value has more fractional digits than type " + column.SQLType + " stores; round it first"
			err = &schema.ColumnError{Column: column.Name, Err: errors.New(reason)}
		}
	}
	return err
}

// isRounded takes a timestamp or a decimal.
func isRounded(column *pgtable.Column, cell []byte) bool {
	if column.BaseOID == pgtype.NumericOID {
		// The modifier is 4 plus the scale, in 11 bits with a sign.
		scale := column.GetScale()
		integer, fraction, _ := bytes.Cut(cell, []byte("."))
		excess := slices.Concat(integer, fraction)
		excess = excess[min(max(len(integer)+scale, 0), len(excess)):]
		return column.TypeModifier >= 0 && bytes.ContainsAny(excess, "123456789")
	}
	const maxDigitCount, nanosecondDigitCount = 6, 9
	digitCount := maxDigitCount
	if column.TypeModifier >= 0 {
		digitCount = int(column.TypeModifier)
	}
	unit := uint32(math.Pow10(nanosecondDigitCount - digitCount))
	return schema.Timestamp.GetInfinitySign(cell) == 0 && binary.BigEndian.Uint32(cell[8:])%unit != 0
}
