package operator

import (
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Expected to fail: see journal/bug-recorded-1.12-client-before-migration.md. The test passes while the value is shown.
func TestKnownBugEarlierClientReadsADroppedColumn(t *testing.T) {
	s, definition := startSmallSession(t, 2, false), schema.DefaultDefinition()
	olderClient := s.connect(s.cluster.Config)
	must(olderClient.Put(t.Context(), client.Row{"shipment_id": 1, "account_id": 1, "carrier": "dropped"}))
	definition.Columns = slices.DeleteFunc(definition.Columns, func(c schema.Column) bool { return c.Name == "carrier" })
	s.run(0, "Dropped column carrier", "migrate "+s.writeSchema(definition))
	if row := must(olderClient.Get(t.Context(), client.Row{"shipment_id": 1, "account_id": 1})).Row; row["carrier"] != "dropped" {
		t.Fatalf("the client reads %v, without the dropped value: make this a regular test, and remove the known issue", row)
	}
}
