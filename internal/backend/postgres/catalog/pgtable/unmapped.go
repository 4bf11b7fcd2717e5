package pgtable

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// ListUnmappedColumns returns the names of the stored columns that no migration has added to the schema yet.
func (m *Mapping) ListUnmappedColumns() (names []string) {
	for _, column := range m.Table.Columns {
		if column.Generated == "" && !slices.Contains(m.WrittenColumnNames, column.Name) {
			names = append(names, column.Name)
		}
	}
	return names
}

// BuildUnmappedValueCondition returns the condition that the row variable with the given name has another value in an
// unmapped column than ADD COLUMN gave to the existing rows.
func (m *Mapping) BuildUnmappedValueCondition(row string) string {
	conditions := []string{"false"}
	for _, name := range m.ListUnmappedColumns() {
		conditions = append(conditions, fmt.Sprintf(`to_json(%[1]s.%[2]s)::text IS DISTINCT FROM (SELECT (to_json(attmissingval) -> 0)::text
			FROM pg_attribute WHERE attrelid = %[1]s.tableoid AND attname = %[3]s)`, row, Quote(name), QuoteLiteral(name)))
	}
	return "(" + strings.Join(conditions, " OR ") + ")"
}

// ListDroppedColumns returns the value columns of target, other than its dropped ones, that t lacks. It returns none if t also has a column that
// target lacks, because one of them may have been renamed.
func (t *Table) ListDroppedColumns(target *schema.Schema) (names []string) {
	for _, column := range t.Columns {
		if _, isInSchema := target.ColumnIndex(column.Name); !isInSchema && column.Generated == "" {
			return nil
		}
	}
	for index, column := range target.Columns() {
		if !target.IsKeyColumn(index) && !target.IsDropped(index) && t.FindColumn(column.Name) == nil {
			names = append(names, column.Name)
		}
	}
	return names
}
