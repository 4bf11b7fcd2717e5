package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/clienttest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// abandonWrite ends write with an unknown outcome. The result delivers its request, as a paused node would.
func abandonWrite(t *testing.T, cluster *clienttest.Cluster, write func(context.Context) error) (deliverRequest func()) {
	t.Helper()
	calls := make(chan *clienttest.Call, 1)
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		if call.Method == change.MethodRead {
			return call.Serve()
		}
		call.Body = slices.Clone(call.Body)
		calls <- call
		return nil, failure.New(failure.Internal, "the node is paused")
	})
	defer cluster.SetHook(nil)
	expectError(t, client.ErrOutcomeUnknown, write(t.Context()))
	return func() { _, _ = (<-calls).Serve() }
}

func getStatus(t *testing.T, c *client.Client) any {
	t.Helper()
	record, err := c.Get(t.Context(), newShipment(7, ""))
	expectError(t, nil, err)
	return record.Row["status"]
}

func TestAbandonedWriteIsNotAppliedAfterALaterWriteOfItsRow(t *testing.T) {
	methods := map[string]func(context.Context, *client.Client, client.Row) error{
		"Put": func(ctx context.Context, c *client.Client, row client.Row) error { return dropResult(c.Put(ctx, row)) },
		"PutBatch": func(ctx context.Context, c *client.Client, row client.Row) error {
			return c.PutBatch(ctx, []client.Row{row})
		},
	}
	for firstName, first := range methods {
		for secondName, second := range methods {
			t.Run(firstName+" then "+secondName, func(t *testing.T) {
				cluster, c := startCluster(t)
				// A write of another row occupies the first session, so the abandoned write and the later one use different ones.
				received, released, finished := make(chan struct{}), make(chan struct{}), make(chan error, 1)
				cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
					close(received)
					<-released
					return call.Serve()
				})
				go func() { finished <- first(t.Context(), c, client.Row{"shipment_id": -1, "account_id": 7}) }()
				<-received
				deliverRequest := abandonWrite(t, cluster, func(ctx context.Context) error { return first(ctx, c, newShipment(7, "abandoned")) })
				close(released)
				expectError(t, nil, <-finished)
				handOffAll(cluster)
				expectError(t, nil, second(t.Context(), c, newShipment(7, "later")))
				handOffAll(cluster)
				deliverRequest()
				if status := getStatus(t, c); status != "later" {
					t.Fatalf("the row has status %v, expected that of the later write", status)
				}
			})
		}
	}
}

func TestWriteFollowsAnAbandonedWriteThatItsSessionHasSuperseded(t *testing.T) {
	cluster, c := startCluster(t)
	abandonWrite(t, cluster, func(ctx context.Context) error { return dropResult(c.Put(ctx, newShipment(7, "abandoned"))) })
	expectError(t, nil, dropResult(c.Put(t.Context(), client.Row{"shipment_id": -1, "account_id": 7})))
	expectError(t, nil, dropResult(c.Insert(t.Context(), newShipment(7, "later"))))
}

func TestWriteIsNotSentUnlessTheAbandonedWriteIsCancelled(t *testing.T) {
	cluster, c := startCluster(t)
	abandonWrite(t, cluster, func(ctx context.Context) error { return dropResult(c.Put(ctx, newShipment(7, "abandoned"))) })
	deliverCancellation := abandonWrite(t, cluster, func(ctx context.Context) error { return dropResult(c.Put(ctx, newShipment(7, "later"))) })
	deliverCancellation()
	if rowCount := len(cluster.ListRows()); rowCount != 0 {
		t.Fatalf("the table has %d rows, expected none", rowCount)
	}
}

func TestAbandonedKeyedWriteIsCancelledAndStaysRepeatable(t *testing.T) {
	cluster, c := startCluster(t)
	putKeyed := func(ctx context.Context) error {
		return dropResult(c.Put(ctx, newShipment(7, "keyed"), client.IdempotencyKey("first")))
	}
	deliverRequest, deliverRepeat := abandonWrite(t, cluster, putKeyed), abandonWrite(t, cluster, putKeyed)
	expectError(t, nil, dropResult(c.Put(t.Context(), newShipment(7, "later"), client.IdempotencyKey("second"))))
	deliverRequest()
	deliverRepeat()
	if status := getStatus(t, c); status != "later" {
		t.Fatalf("the row has status %v, expected that of the later write", status)
	}
	expectError(t, nil, putKeyed(t.Context()))
	if status := getStatus(t, c); status != "keyed" {
		t.Fatalf("the row has status %v, expected that of the acknowledged repeat", status)
	}
}

// Expected to fail: see journal/bugs/recorded-1.14-late-write.md. The test passes while the abandoned write is applied last.
func TestKnownBugAbandonedWriteIsAppliedAfterAWriteOfAnotherClient(t *testing.T) {
	cluster, c := startCluster(t)
	deliverRequest := abandonWrite(t, cluster, func(ctx context.Context) error { return dropResult(c.Put(ctx, newShipment(7, "abandoned"))) })
	expectError(t, nil, dropResult(cluster.Connect(t, time.Minute).Put(t.Context(), newShipment(7, "later"))))
	deliverRequest()
	if status := getStatus(t, c); status != "abandoned" {
		t.Fatalf("the row has status %v: make this a regular test, and remove the known issue", status)
	}
}
