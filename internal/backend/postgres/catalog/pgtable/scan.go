package pgtable

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Ranges follow the byte order of encoded keys. The primary key's index has another order for text under a linguistic
// collation or in some encodings, for an enum, and for a type in text format. A scan then narrows the range through
// the index as far as it can, and filters and sorts the rest.

// sortsAsBytes reports whether no collation gives the column the order of its cells, so that they are compared as
// bytea.
func (k keyColumn) sortsAsBytes() bool {
	hasUnicodeOrder := slices.Contains([]string{"UTF8", "LATIN1", "SQL_ASCII"}, k.mapping.Table.Encoding)
	return k.isText || k.IsEnum || k.cellType == schema.String && !hasUnicodeOrder
}

func (k keyColumn) hasIndexOrder() bool { return k.IsByteOrdered && !k.sortsAsBytes() }

// buildOrderExpression returns an expression of the column that sorts like its cells.
func (k keyColumn) buildOrderExpression() string {
	switch name := Quote(k.Name); {
	case k.sortsAsBytes():
		return "convert_to(" + k.buildCell(name, "") + ", 'UTF8')"
	case !k.IsByteOrdered:
		return name + ` COLLATE "C"`
	default:
		return name
	}
}

// buildOrderLiteral returns the value of buildOrderExpression for a cell.
func (k keyColumn) buildOrderLiteral(cell []byte) string {
	switch {
	case k.sortsAsBytes() || k.cellType == schema.Bytes:
		return fmt.Sprintf("decode('%x', 'hex')", cell)
	case k.BaseOID == pgtype.BPCharOID:
		return QuoteLiteral(string(cell)) + "::bpchar"
	default:
		return QuoteLiteral(string(k.cellType.AppendText(nil, cell))) + "::" + k.getParameterType()
	}
}

func (m *Mapping) listPrimaryKeyColumns() []keyColumn { return m.keys[:len(m.Table.PrimaryKey)] }

func buildOrderList(columns []keyColumn) string {
	expressions := make([]string, len(columns))
	for i, column := range columns {
		expressions[i] = column.buildOrderExpression()
	}
	return strings.Join(expressions, ", ")
}

// BuildScanQuery returns a query for selectList, of at least the keys from start through end, in key order.
// The table has no alias. The query's session must have TextSettings.
func (m *Mapping) BuildScanQuery(selectList string, start, end []byte) string {
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s ORDER BY %s",
		selectList, m.Table.QuotedName(), m.BuildRangeCondition(start, end), m.BuildScanOrder())
}

// BuildSelectList returns the fields of Codec.AppendRow.
func (m *Mapping) BuildSelectList() string { return m.buildSelectList("", "") }

// BuildPartialSelectList is BuildSelectList with NULL for each column outside the key whose index isSelected rejects.
// omittedBytes is an int8 expression for the stored size of those columns.
func (m *Mapping) BuildPartialSelectList(isSelected func(index int) bool) (selectList, omittedBytes string) {
	items, sizes := m.listSelectItems("", ""), []string{"0::int8"}
	for index, codec := range m.codecs {
		if m.Schema.IsKeyColumn(index) || isSelected(index) || codec.Generated == droppedKind {
			continue
		}
		items[index] = "NULL::bool AS " + Quote(codec.Name)
		sizes = append(sizes, "coalesce(pg_column_size("+Quote(codec.Name)+"), 0)")
	}
	return strings.Join(items, ", "), strings.Join(sizes, " + ")
}

// BuildScanOrder returns the primary key's columns as expressions that sort like encoded keys.
func (m *Mapping) BuildScanOrder() string { return buildOrderList(m.listPrimaryKeyColumns()) }

// BuildRangeCondition returns a condition on the primary key that holds for at least the keys from start through end.
// A bound takes effect if it is a key, or a key followed by a zero byte.
func (m *Mapping) BuildRangeCondition(start, end []byte) string {
	low, high := m.decodeBound(start), m.decodeBound(end)
	conditions, columns := []string{"true"}, m.listPrimaryKeyColumns()
	if !m.HasRangeIndex() {
		// Whatever its order, the index finds the rows that equal the bounds' common prefix, and those with given
		// labels.
		for ; low != nil && high != nil && len(columns) > 1; columns = columns[1:] {
			column := columns[0]
			if !bytes.Equal(low[column.index], high[column.index]) || column.hasIndexOrder() {
				break
			}
			value := column.buildValue(QuoteLiteral(string(low[column.index])))
			conditions = append(conditions, column.buildEquality(Quote(column.Name), value))
		}
		if column := columns[0]; column.IsEnum {
			conditions = append(conditions, fmt.Sprintf(
				"%[1]s::%[2]s = ANY(ARRAY(SELECT * FROM unnest(enum_range(NULL::%[2]s)) AS label(%[1]s) WHERE %[3]s))",
				Quote(column.Name), column.BaseType, buildBetween(columns[:1], low, high)))
		}
	}
	return strings.Join(append(conditions, buildBetween(columns, low, high)), " AND ")
}

func buildBetween(columns []keyColumn, low, high [][]byte) string {
	return buildComparison(columns, ">=", low) + " AND " + buildComparison(columns, "<=", high)
}

func buildComparison(columns []keyColumn, operator string, bound [][]byte) string {
	if bound == nil {
		return "true"
	}
	literals := make([]string, len(columns))
	for i, column := range columns {
		literals[i] = column.buildOrderLiteral(bound[column.index])
	}
	return fmt.Sprintf("(%s) %s (%s)", buildOrderList(columns), operator, strings.Join(literals, ", "))
}

// decodeBound returns the cells of a bound, or nil if the table cannot have that key.
func (m *Mapping) decodeBound(bound []byte) [][]byte {
	for _, key := range [][]byte{bound, bytes.TrimSuffix(bound, []byte{0})} {
		cells, err := m.Schema.DecodeCells(nil, key, nil)
		isInvalid := func(column keyColumn) bool {
			cell := cells[column.index]
			return column.cellType.ValidateCell(cell) != nil && column.cellType.GetInfinitySign(cell) == 0
		}
		if err == nil && m.ValidateKey(key) == nil && !slices.ContainsFunc(m.listPrimaryKeyColumns(), isInvalid) {
			return cells
		}
	}
	return nil
}

// HasRangeIndex reports whether an index has the key's first column in byte order. Otherwise a scan of one range
// can read the whole table.
func (m *Mapping) HasRangeIndex() bool { return m.keys[0].hasIndexOrder() || m.hasScanIndex() }

// HasOrderedPrimaryKey reports whether the primary key's own index can narrow a range.
func (m *Mapping) HasOrderedPrimaryKey() bool { return m.keys[0].hasIndexOrder() || m.keys[0].IsEnum }

func (m *Mapping) hasScanIndex() bool {
	unquote := strings.NewReplacer(`"`, "").Replace
	return slices.ContainsFunc(m.Table.IndexDefinitions, func(definition string) bool {
		return unquote(definition) == unquote("btree ("+m.BuildScanOrder()+")")
	})
}

// CanAddScanIndex reports whether the table lacks an index on BuildScanOrder, and could have one.
func (m *Mapping) CanAddScanIndex() bool {
	columns := m.listPrimaryKeyColumns()
	return slices.ContainsFunc(columns, func(column keyColumn) bool { return !column.IsByteOrdered }) &&
		!slices.ContainsFunc(columns, keyColumn.sortsAsBytes) && !m.hasScanIndex()
}
