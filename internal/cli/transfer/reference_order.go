package transfer

import (
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// sortByReferences returns rows with each one before those that it references, and otherwise in the given order.
// The order only saves requests: the store decides whether a reference is valid.
func sortByReferences(table *schema.Schema, references []change.SelfReference, rows []*postponedRow) []*postponedRow {
	rowsByTuple := map[string]*postponedRow{}
	for _, row := range rows {
		for number, reference := range references {
			rowsByTuple[formatTuple(table, row, number, reference.ReferencedColumns)] = row
		}
	}
	delete(rowsByTuple, "")
	sorted, isVisited := make([]*postponedRow, 0, len(rows)), map[*postponedRow]bool{}
	var visitRow func(row *postponedRow)
	visitRow = func(row *postponedRow) {
		if row == nil || isVisited[row] {
			return
		}
		isVisited[row] = true
		for number, reference := range references {
			visitRow(rowsByTuple[formatTuple(table, row, number, reference.Columns)])
		}
		sorted = append(sorted, row)
	}
	for _, row := range slices.Backward(rows) {
		visitRow(row)
	}
	slices.Reverse(sorted)
	return sorted
}

// formatTuple identifies the values of the named columns for one reference. It returns "" if one is NULL or unknown.
func formatTuple(table *schema.Schema, row *postponedRow, referenceNumber int, names []string) string {
	cells, err := table.DecodeCells(nil, row.Key, row.Value)
	tuple := fmt.Append(nil, referenceNumber)
	for _, name := range names {
		index, exists := table.ColumnIndex(name)
		if err != nil || !exists || cells[index] == nil {
			return ""
		}
		tuple = fmt.Appendf(tuple, " %x", table.Columns()[index].Type.AppendOrdered(nil, cells[index]))
	}
	return string(tuple)
}
