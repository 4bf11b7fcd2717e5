package cli

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/transfer"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/harness/clienttest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestImportInterruptedBeforeAnyAcknowledgementNamesTheSentLines(t *testing.T) {
	cluster := clienttest.Start(t, schema.Default(), 1)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		_, _ = call.Serve()
		interrupt()
		return nil, failure.New(failure.OutcomeUnknown, "the reply was lost")
	})
	app := &application{stdin: strings.NewReader("shipment_id,account_id\n1,7\n2,7\n"), stdout: io.Discard, stderr: io.Discard}
	err := app.runImport(ctx, cluster.Connect(t, transferTimeout), "-", transfer.ImportOptions{}, false)
	if expected := "--from-line 2; rows from there through line 3 may be saved"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected %q", err, expected)
	}
}

// An empty description would turn off the checks of nested dates and of money. The test cluster serves none.
func TestFetchTableDescriptionFailsIfNoTableSendsOne(t *testing.T) {
	cluster := clienttest.Start(t, schema.Default(), 1)
	pool := rpc.NewPool(rpc.PoolOptions{Caller: "import", Token: "write"})
	defer pool.Close()
	router, err := routing.Connect(t.Context(), pool, cluster.Addresses)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*descriptionStagger)
	defer cancel()
	_, err = fetchTableDescription(ctx, router)
	if expected := "read the table's column types"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected %q", err, expected)
	}
}
