package query

import (
	"bytes"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Coercer calls CoerceValues for a search of a partition that has state. It may wait for the table's description.
type Coercer func(q *Query, state *change.State) error

// maxPaddedBytes limits the size of a query's values after CoerceValues.
const maxPaddedBytes = 64 << 20

// isCoercible reports whether the condition compares whole values of a column that PostgreSQL may round or pad.
// A key has no padding.
func (c *Condition) isCoercible(table *schema.Schema) bool {
	if c.Operator != OperatorIn && c.Operator != OperatorRange || c.validate(table) != nil {
		return false
	}
	columnType := table.Columns()[c.Column].Type
	return (columnType == schema.Float64 || columnType == schema.String) && !slices.Contains(table.KeyColumns(), c.Column)
}

// CountCoercedColumns returns the lowest change.TableDescription.ColumnCount that CoerceValues needs.
// It is 0 if CoerceValues cannot change the query.
func (q *Query) CountCoercedColumns(table *schema.Schema) (columnCount int) {
	for i := range q.Conditions {
		if condition := &q.Conditions[i]; condition.isCoercible(table) {
			columnCount = max(columnCount, condition.Column+1)
		}
	}
	return columnCount
}

// CoerceValues replaces each value and bound by what the column of the described table would store for it.
func (q *Query) CoerceValues(table *schema.Schema, description change.TableDescription) error {
	byteCount := 0
	for i := range q.Conditions {
		condition := &q.Conditions[i]
		if !condition.isCoercible(table) {
			continue
		}
		cells := []*[]byte{&condition.Lower.Cell, &condition.Upper.Cell}
		for index := range condition.Values {
			cells = append(cells, &condition.Values[index])
		}
		for _, cell := range cells {
			*cell = coerceCell(*cell, table.Columns()[condition.Column], description)
			if byteCount += len(*cell); byteCount > maxPaddedBytes {
				return failure.New(failure.TooLarge, `"filter": with the padding of char(n), the values have over %d bytes`, maxPaddedBytes)
			}
		}
	}
	return nil
}

func coerceCell(cell []byte, column schema.Column, description change.TableDescription) []byte {
	length, isPadded := description.PaddedLengths[column.Name]
	switch {
	case cell == nil:
	case column.Type == schema.String && isPadded:
		text := bytes.TrimRight(cell, " ")
		return slices.Concat(text, bytes.Repeat([]byte(" "), max(length-utf8.RuneCount(text), 0)))
	case column.Type == schema.Float64 && slices.Contains(description.RealColumns, column.Name):
		// The column refuses a value that overflows or underflows.
		if rounded := float64(float32(schema.DecodeFloat64(cell))); rounded != 0 && math.Abs(rounded) <= math.MaxFloat32 {
			return schema.AppendFloat64(nil, rounded)
		}
	}
	return cell
}
