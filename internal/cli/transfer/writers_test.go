package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
)

// hookedTable saves a batch unless beforePut returns an error.
type hookedTable struct {
	*memoryTable
	beforePut func(rows []client.EncodedRow) error
}

func (h hookedTable) PutBatchEncoded(ctx context.Context, rows []client.EncodedRow) error {
	if err := h.beforePut(rows); err != nil {
		return err
	}
	return h.memoryTable.PutBatchEncoded(ctx, rows)
}

// generateNames returns rows whose id is the line number, with the name "rejected" on rejectedLines.
func generateNames(lastLine int, rejectedLines ...int) *strings.Reader {
	text := []byte("id,name\n")
	for line := 2; line <= lastLine; line++ {
		name := "accepted"
		if slices.Contains(rejectedLines, line) {
			name = "rejected"
		}
		text = fmt.Appendf(text, "%d,%s\n", line, name)
	}
	return strings.NewReader(string(text))
}

func rejectByName(rows []client.EncodedRow) error {
	if slices.ContainsFunc(rows, func(row client.EncodedRow) bool { return bytes.Contains(row.Value, []byte("rejected")) }) {
		return client.ErrInvalid
	}
	return nil
}

func TestRowThatTheStoreRejectsIsABadRow(t *testing.T) {
	table, expected := hookedTable{newOrders(t), rejectByName}, []int{3000, 3001, 4500}
	result, err := Import(t.Context(), table, generateNames(5000, expected...), ImportOptions{blockBytes: 4096})
	if badRow, _ := errors.AsType[*RowError](err); badRow == nil || badRow.Line != 3000 || result.ResumeLine != 3000 {
		t.Fatalf("Import returns %+v, %v; expected an error for line 3000", result, err)
	}
	if lines := strings.Split(table.exportText(t, ExportOptions{Format: FormatCSV}), "\n"); len(lines) < 2999 || lines[2998] != "2999,accepted,," {
		t.Fatalf("the table has %d rows, and lacks one from before line 3000", len(table.rows))
	}

	var lines []int
	table.memoryTable = newOrders(t)
	result, err = Import(t.Context(), table, generateNames(5000, expected...), ImportOptions{
		blockBytes: 4096, OnBadRow: func(badRow *RowError) { lines = append(lines, badRow.Line) },
	})
	if err != nil || !slices.Equal(lines, expected) || result.RowCount != 4996 || len(table.rows) != 4996 {
		t.Fatalf("Import returns %+v, %v with bad lines %v and %d stored rows", result, err, lines, len(table.rows))
	}
}
