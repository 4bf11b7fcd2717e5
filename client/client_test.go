package client_test

import (
	"errors"
	"os/exec"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/clienttest"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const shardCount = 4

func startCluster(t testing.TB) (*clienttest.Cluster, *client.Client) {
	cluster := clienttest.Start(t, schema.Default(), shardCount)
	return cluster, cluster.Connect(t, time.Minute)
}

func newShipment(account int, status any) client.Row {
	return client.Row{"shipment_id": 1, "account_id": account, "status": status}
}

func handOffAll(cluster *clienttest.Cluster) {
	for shard := range shardCount {
		cluster.HandOff(shard)
	}
}

func expectError(t *testing.T, expected, actual error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("the error is %v; expected %v", actual, expected)
	}
}

func dropResult[T any](_ T, err error) error { return err }

func TestRowLifecycle(t *testing.T) {
	_, c := startCluster(t)
	ctx, key := t.Context(), client.Row{"shipment_id": 1, "account_id": 7}
	expectError(t, client.ErrNotFound, dropResult(c.Get(ctx, key)))
	expectError(t, client.ErrNotFound, dropResult(c.Update(ctx, newShipment(7, "lost"))))
	inserted, err := c.Insert(ctx, client.Row{"shipment_id": 1, "account_id": 7, "status": "new", "carrier": "", "details": "d"})
	if err != nil || !inserted.Created {
		t.Fatalf("Insert returns %+v, %v", inserted, err)
	}
	expectError(t, client.ErrPreconditionFailed, dropResult(c.Insert(ctx, key)))
	updated, err := c.Update(ctx, newShipment(7, nil), client.IfVersion(inserted.Version))
	expectError(t, nil, err)
	expectError(t, client.ErrPreconditionFailed, dropResult(c.Delete(ctx, key, client.IfVersion(inserted.Version))))

	record, err := c.Get(ctx, key)
	if row := record.Row; err != nil || record.Version != updated.Version || row["status"] != nil || row["carrier"] != "" || row["details"] != "d" || row["account_id"] != int64(7) {
		t.Fatalf("Get returns %+v, %v", record, err)
	}
	record, err = c.Get(ctx, key, client.From(client.Search))
	if _, hasDetails := record.Row["details"]; err != nil || hasDetails || record.Row["carrier"] != "" {
		t.Fatalf("Get from the index returns %+v, %v", record, err)
	}
	expectError(t, nil, dropResult(c.Delete(ctx, key)))
	expectError(t, client.ErrNotFound, dropResult(c.Delete(ctx, key)))
}

func TestInvalidRequestsAreNotSent(t *testing.T) {
	cluster, c := startCluster(t)
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		t.Errorf("%s was sent", call.Method)
		return call.Serve()
	})
	ctx := t.Context()
	expectError(t, client.ErrInvalid, dropResult(c.Put(ctx, client.Row{"shipment_id": 1})))
	expectError(t, client.ErrInvalid, dropResult(c.Put(ctx, client.Row{"shipment_id": 1, "account_id": 1, "staus": "x"})))
	expectError(t, client.ErrInvalid, dropResult(c.Put(ctx, newShipment(1, 5))))
	expectError(t, client.ErrInvalid, dropResult(c.Put(ctx, newShipment(1, "x"), client.IfVersion(client.Version{}))))
	expectError(t, client.ErrInvalid, dropResult(c.Put(ctx, newShipment(1, "x"), client.IdempotencyKey(strings.Repeat("k", 257)))))
	expectError(t, client.ErrTooLarge, dropResult(c.Put(ctx, newShipment(1, strings.Repeat("x", 1<<20)))))
	expectError(t, client.ErrInvalid, dropResult(c.Get(ctx, newShipment(1, nil), client.From("cache"))))
	expectError(t, client.ErrInvalid, c.PutBatch(ctx, []client.Row{newShipment(1, "x"), newShipment(2, 5)}))
	expectError(t, client.ErrInvalid, dropResult(c.Search(ctx, client.Query{Filter: map[string]any{"details": "x"}})))
}

func TestTokenErrors(t *testing.T) {
	cluster, _ := startCluster(t)
	expectError(t, client.ErrUnauthenticated, dropResult(client.Connect(t.Context(), client.Options{Addresses: cluster.Addresses})))
	reader, err := client.Connect(t.Context(), client.Options{Addresses: cluster.Addresses, Token: "read"})
	expectError(t, nil, err)
	defer reader.Close()
	expectError(t, client.ErrForbidden, dropResult(reader.Put(t.Context(), newShipment(1, "x"))))
}

func TestIdempotencyKeySpansClients(t *testing.T) {
	cluster, c := startCluster(t)
	key := client.IdempotencyKey("order-1")
	first, err := c.Insert(t.Context(), newShipment(7, "new"), key)
	expectError(t, nil, err)
	handOffAll(cluster)
	second, err := cluster.Connect(t, 0).Insert(t.Context(), newShipment(7, "new"), key)
	if err != nil || second != first || cluster.GetPosition() != 1 {
		t.Fatalf("the repeat returns %+v, %v; expected %+v", second, err, first)
	}
	expectError(t, client.ErrInvalid, dropResult(c.Insert(t.Context(), newShipment(7, "other"), key)))
}

func TestSearchConvertsQueryAndResult(t *testing.T) {
	cluster, c := startCluster(t)
	expectError(t, nil, c.PutBatch(t.Context(), []client.Row{newShipment(1, "held"), newShipment(2, "held"), newShipment(3, nil)}))
	received := make(chan query.Query, 1)
	cluster.SetHook(func(call *clienttest.Call) ([]byte, error) {
		var request query.Query
		if err := wire.Unmarshal(call.Body, &request); err != nil {
			return nil, err
		}
		received <- request
		return call.Serve()
	})
	result, err := c.Search(t.Context(), client.Query{Limit: 2, Facets: []string{"status"}, Filter: map[string]any{
		"carrier": nil, "created_at": client.Range{LT: time.Unix(1, 5)}, "description": client.Match("Pallet"),
		"status": client.In{"held", ""}, "tracking_number": client.Prefix("RV"),
	}})
	expectError(t, nil, err)
	expected, err := query.Parse(cluster.Schema, []byte(`{"limit": 2, "facets": ["status"], "filter": {"carrier": null, "created_at": {"lt": "1970-01-01T00:00:01.000000005Z"},
		"description": {"match": "pallet"}, "status": ["held", ""], "tracking_number": {"prefix": "RV"}}}`))
	expectError(t, nil, err)
	expected.ExpectedColumns = cluster.Schema.ListShownColumns(true)
	if actual := <-received; !reflect.DeepEqual(wire.Marshal(&actual), wire.Marshal(expected)) {
		t.Errorf("the query is %+v; expected %+v", actual, expected)
	}
	expectedFacet := []client.FacetCount{{Value: "held", Count: 2}, {Value: nil, Count: 1}}
	if result.Total != 3 || len(result.Hits) != 2 || result.Hits[1].Row["account_id"] != int64(2) || result.Cursor == "" || !reflect.DeepEqual(result.Facets["status"], expectedFacet) {
		t.Errorf("the result is %+v", result)
	}
}

func TestClientImportsNoServerPackage(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".").Output()
	expectError(t, nil, err)
	allowed := map[string]bool{"github.com/zeebo/xxh3": true, "github.com/klauspost/cpuid/v2": true}
	for _, name := range strings.Fields("client internal/protocol/change internal/protocol/clusterversion internal/protocol/failure internal/protocol/mutation internal/table/query internal/cluster/routing internal/cluster/rpc internal/table/schema internal/system/wait internal/protocol/wire") {
		allowed["github.com/tablesplit/tablesplit/"+name] = true
	}
	for _, dependency := range strings.Fields(string(output)) {
		if !allowed[dependency] && !strings.HasPrefix(dependency, "golang.org/x/") {
			t.Errorf("package client depends on %s", dependency)
		}
	}
}

// BenchmarkPut includes the in-process server.
func BenchmarkPut(b *testing.B) {
	_, c := startCluster(b)
	row := client.Row{"shipment_id": 1, "account_id": 7, "status": "held", "created_at": time.Now(), "details": strings.Repeat("x", 700)}
	b.ReportAllocs()
	b.SetParallelism(32)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if _, err := c.Put(b.Context(), row); err != nil {
				b.Error(err)
				return
			}
		}
	})
}
