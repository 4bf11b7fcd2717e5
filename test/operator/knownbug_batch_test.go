package operator

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

// Expected to fail: see journal/bugs/access-leads.md. The test passes while a batch within MaxBatchBytes is refused.
func TestKnownBugBatchWithOmittedColumnsExceedsTheRequestLimit(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	connection := s.connect(s.cluster.Config)
	var rows []client.EncodedRow
	for byteCount := 0; byteCount < client.MaxBatchBytes-1024; {
		row := must(connection.EncodeRow(client.Row{"shipment_id": 1000 + len(rows), "account_id": 1}))
		rows, byteCount = append(rows, row), byteCount+len(row.Key)+len(row.Value)
	}
	err := connection.PutBatchEncoded(t.Context(), rows)
	expected := fmt.Sprint("the limit is ", rpc.MaxClientBodyBytes)
	if !errors.Is(err, client.ErrTooLarge) || !strings.Contains(err.Error(), expected) {
		t.Fatalf("PutBatchEncoded returned %v, expected ErrTooLarge with %q: if nil, make this a regular test", err, expected)
	}
	source.assertValue("SELECT count(*) FROM shipments", "100")
}
