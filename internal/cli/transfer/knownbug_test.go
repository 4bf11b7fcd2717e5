package transfer

import (
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// This is expected to fail: the truncated input is also a complete file without a last line end.
func TestKnownBugImportStoresATruncatedLastField(t *testing.T) {
	const input = "id,price\n1,1250\n"
	table := newOrders(t)
	_, err := Import(t.Context(), table, strings.NewReader(strings.TrimSuffix(input, "50\n")), ImportOptions{})
	if exported := table.exportText(t, ExportOptions{Format: FormatCSV}); err != nil || exported != header+"1,,12,\n" {
		t.Fatalf("the table has %q after error %v, so the bug may be fixed: make this an ordinary test", exported, err)
	}
}

// This is expected to fail: see journal/bugs/access-leads.md. Plain SQL can store such a value.
func TestKnownBugExportOfDeeplyNestedJSONDoesNotImport(t *testing.T) {
	table := newTable(t, []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "extra", Type: schema.JSON}})
	const depth = schema.MaxExtendedJSONDepth + 1
	cells := [][]byte{schema.AppendInt64(nil, 1), []byte(strings.Repeat("[", depth) + strings.Repeat("]", depth))}
	table.rows[string(table.schema.AppendKey(nil, cells))] = table.schema.AppendValue(nil, cells)
	exported := table.exportText(t, ExportOptions{Format: FormatJSONLines})
	options := ImportOptions{DryRun: true, DescribeTable: func() (description change.TableDescription) { return description }}
	if _, err := Import(t.Context(), table, strings.NewReader(exported), options); err == nil {
		t.Fatal("Import succeeded, so the bug may be fixed: make this an ordinary test")
	}
}

// This is expected to fail: see journal/bugs/import-blames-linked-rows.md.
func TestKnownBugReferenceToAnotherUniqueColumnIsNotLookedUp(t *testing.T) {
	table := newTable(t, []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "code", Type: schema.String}, {Name: "parent", Type: schema.String}})
	cells := [][]byte{schema.AppendInt64(nil, 1), []byte("a"), []byte("b")}
	row := client.EncodedRow{Key: table.schema.AppendKey(nil, cells), Value: table.schema.AppendValue(nil, cells)}
	if encodeReferencedKey(table.schema, row, change.SelfReference{Columns: []string{"parent"}, ReferencedColumns: []string{"code"}}) != "" {
		t.Fatal("the reference has a key, so the bug may be fixed: make this an ordinary test")
	}
}
