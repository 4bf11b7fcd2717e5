package opensearch

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/opensearch/localserver"
	"github.com/tablesplit/tablesplit/internal/schema"
)

func TestCompareReadsEachCopy(t *testing.T) {
	options := newOptions(t, schema.Default(), 1)
	newDirectory := func() string {
		directory, err := os.MkdirTemp("", "opensearch")
		require(t, err)
		t.Cleanup(func() { require(t, os.RemoveAll(directory)) })
		return directory
	}
	first, err := localserver.Start(t.Context(), newDirectory())
	require(t, err)
	t.Cleanup(first.Kill)
	second, err := first.StartDataNode(t.Context(), newDirectory())
	require(t, err)
	t.Cleanup(second.Kill)

	options.Addresses = []string{first.URL}
	client := newClient(t, options)
	partition, row := client.GetPartition(0), newShipment(t, 2)
	joinAt(t, partition, 0, 1)
	applyRow(t, partition, row)
	for deadline := time.Now().Add(time.Minute); len(partition.ListReplicas()) != 2; time.Sleep(100 * time.Millisecond) {
		if _, err := partition.GetState(t.Context()); err != nil || time.Now().After(deadline) {
			t.Fatalf("found %d copies with error %v, expected 2", len(partition.ListReplicas()), err)
		}
	}
	current, err := partition.loadRecord(t.Context())
	require(t, err)
	for _, replica := range partition.ListReplicas() {
		var fingerprints []change.Fingerprint
		_, err := replica.Compare(t.Context(), &change.Comparison{Expected: []change.ShardBuckets{{}}}, func(page []change.Fingerprint) error {
			fingerprints = append(fingerprints, page...)
			return nil
		})
		if err != nil || len(fingerprints) != 1 || fingerprints[0].Version != row.Version {
			t.Fatalf("%s returned %+v and error %v, expected version %s", replica.Name(), fingerprints, err, row.Version)
		}
	}
	var copies []struct {
		QueryCount string `json:"sqto"`
	}
	require(t, client.call(t.Context(), http.MethodGet, "/_cat/shards/"+current.getIndex()+"?format=json&h=sqto", nil, &copies))
	if len(copies) != 2 || copies[0].QueryCount != "1" || copies[1].QueryCount != "1" {
		t.Fatalf("the copies answered %+v queries, expected 1 each", copies)
	}
}
