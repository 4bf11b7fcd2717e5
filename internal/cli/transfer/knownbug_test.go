package transfer

import (
	"strings"
	"testing"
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
