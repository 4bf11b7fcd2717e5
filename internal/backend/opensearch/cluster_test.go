package opensearch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/opensearch/localserver"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// cluster has two nodes with data. Only the first can be the cluster manager.
type cluster struct {
	first, second *localserver.Server
	network       *network
}

func TestTwoNodes(t *testing.T) {
	newOptions(t, schema.Default(), 1) // Skips the test without OpenSearch.
	c := &cluster{network: newNetwork(t)}
	c.first = c.startNode(t)
	c.second = c.startNode(t)
	t.Run("compare reads each copy", c.testCompareReadsEachCopy)
	t.Run("routed write is never shown", c.testRoutedWriteIsNeverShown)
	// The partition does not heal, so this test is the last.
	t.Run("isolated primary does not answer", c.testIsolatedPrimaryDoesNotAnswer)
}

func (c *cluster) startNode(t *testing.T) *localserver.Server {
	directory, err := os.MkdirTemp("", "opensearch")
	require(t, err)
	t.Cleanup(func() { require(t, os.RemoveAll(directory)) })
	server, err := localserver.StartNode(t.Context(), directory, c.first, func(address string) int { return c.network.startProxy(t, address) })
	require(t, err)
	t.Cleanup(server.Kill)
	return server
}

// waitUntil calls check until it returns nil.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func openPartition(t *testing.T, options Options, address string) *Partition {
	options.Addresses = []string{address}
	return newClient(t, options).GetPartition(0)
}

func getIndex(t *testing.T, partition *Partition) string {
	t.Helper()
	return requireRecord(t, partition).getIndex()
}

// newReplicatedPartition is newCopiedPartition through the first node. Each node has a copy of both indexes.
func (c *cluster) newReplicatedPartition(t *testing.T, hasPrimariesOnFirst bool) (*Partition, Options) {
	options := newOptions(t, schema.Default(), 1)
	partition := openPartition(t, options, c.first.URL)
	joinAt(t, partition, 0, 1)
	require(t, partition.NewChunkWriter().Commit(t.Context(), &change.Chunk{Snapshots: newSnapshots(1)}))
	for _, index := range []string{partition.client.getStateIndex(), getIndex(t, partition)} {
		waitUntil(t, func() error {
			var copies []struct{ Prirep, State, Node string }
			require(t, partition.client.call(t.Context(), http.MethodGet, "/_cat/shards/"+index+"?format=json&s=prirep", nil, &copies))
			if len(copies) == 2 && copies[0].State == "STARTED" && copies[1].State == "STARTED" {
				if (copies[0].Node == "first") == hasPrimariesOnFirst {
					return nil
				}
				// Failing the primary promotes the replica.
				cancel := object{"cancel": object{"index": index, "shard": 0, "node": copies[0].Node, "allow_primary": true}}
				err := partition.client.call(t.Context(), http.MethodPost, "/_cluster/reroute", object{"commands": []object{cancel}}, nil)
				if err != nil {
					return err // The allocation may have changed since it was listed.
				}
			}
			return fmt.Errorf("the copies of %s are %+v", index, copies)
		})
	}
	return partition, options
}

func (c *cluster) testCompareReadsEachCopy(t *testing.T) {
	partition, _ := c.newReplicatedPartition(t, true)
	row := newShipment(t, 2)
	applyRow(t, partition, row)
	waitUntil(t, func() error {
		if _, err := partition.GetState(t.Context()); err != nil || len(partition.ListReplicas()) != 2 {
			return errors.Join(err, fmt.Errorf("found %d copies, expected 2", len(partition.ListReplicas())))
		}
		return nil
	})
	// countQueries returns the counts of the primary and of the replica.
	countQueries := func() [2]int {
		var copies [2]struct {
			QueryCount int `json:"sqto,string"`
		}
		require(t, partition.client.call(t.Context(), http.MethodGet, "/_cat/shards/"+getIndex(t, partition)+"?format=json&h=sqto,prirep&s=prirep", nil, &copies))
		return [2]int{copies[0].QueryCount, copies[1].QueryCount}
	}
	for i, replica := range partition.ListReplicas() {
		var fingerprints []change.Fingerprint
		before := countQueries()
		_, err := replica.Compare(t.Context(), &change.Comparison{Expected: []change.ShardBuckets{{}}}, func(page []change.Fingerprint) error {
			fingerprints = append(fingerprints, page...)
			return nil
		})
		if err != nil || len(fingerprints) != 1 || fingerprints[0].Version != row.Version {
			t.Fatalf("%s returned %+v and error %v, expected version %s", replica.Name(), fingerprints, err, row.Version)
		}
		if after := countQueries(); after[i] == before[i] || after[1-i] != before[1-i] {
			t.Fatalf("the comparison of %s moved the query counts from %v to %v", replica.Name(), before, after)
		}
	}
}

// readers are the ways in which an application sees the row with key. Each returns its version, or zero if it is absent.
var readers = map[string]func(ctx context.Context, partition *Partition, key []byte) (change.Version, error){
	"read": func(ctx context.Context, partition *Partition, key []byte) (change.Version, error) {
		result, err := partition.Read(ctx, &change.Read{Key: key})
		return result.Version, err
	},
	"search": func(ctx context.Context, partition *Partition, _ []byte) (change.Version, error) {
		result, err := partition.Search(ctx, &query.Query{SortColumn: query.KeyOrder, Limit: 1})
		if err != nil || len(result.Hits) == 0 {
			return change.Version{}, err
		}
		return result.Hits[0].Version, nil
	},
	"export": func(ctx context.Context, partition *Partition, _ []byte) (version change.Version, err error) {
		_, err = partition.Export(ctx, &change.Scan{}, func(rows []change.Row) error {
			version = rows[0].Version
			return nil
		})
		return version, err
	},
}

// waitUntilDeletesAreForgotten makes the server forget its deletes so far, as it does after a minute.
func waitUntilDeletesAreForgotten(t *testing.T, partition *Partition) {
	index := getIndex(t, partition)
	path := "/" + index + "/_doc/probe?version_type=external&version="
	require(t, partition.client.call(t.Context(), http.MethodPut, "/"+index+"/_settings", object{"gc_deletes": "0s"}, nil))
	require(t, partition.client.call(t.Context(), http.MethodPut, path+"2", object{}, nil))
	require(t, partition.client.call(t.Context(), http.MethodDelete, path+"3", nil, nil))
	waitUntil(t, func() error { return partition.client.call(t.Context(), http.MethodPut, path+"1", object{}, nil) })
}

// landRoutedWrite has the second node resolve the alias for row's write, which reaches the primary only after deleteRow.
func (c *cluster) landRoutedWrite(t *testing.T, row *change.Row, deleteRow func(*testing.T, *Partition)) *Partition {
	partition, options := c.newReplicatedPartition(t, true)
	held := &delay{pattern: []byte("two pallets"), isHeld: make(chan struct{}), released: make(chan struct{})}
	c.network.delay.Store(held)
	ctx, killWriter := context.WithCancel(t.Context())
	go func() { <-held.isHeld; killWriter() }()
	if _, err := openPartition(t, options, c.second.URL).Apply(ctx, newBatch(row)); ctx.Err() == nil {
		t.Fatalf("the write was not held, and returned error %v", err)
	}
	deleteRow(t, partition)
	close(held.released)
	index := getIndex(t, partition)
	// A read can use either copy, and one that lacks the write gives the right answer without noticing it.
	// Only a GET that is not real-time shows that a search sees the write too.
	for _, preference := range []string{"_primary", "_replica"} {
		waitUntil(t, func() error {
			return partition.client.call(t.Context(), http.MethodGet, "/"+index+"/_doc/"+formatID(row.Key)+"?realtime=false&refresh=true&preference="+preference, nil, nil)
		})
	}
	return partition
}

func (c *cluster) testRoutedWriteIsNeverShown(t *testing.T) {
	row := newShipment(t, 2)
	// assertCopiedAgain checks that the partition has become incomplete, and is right after a copy.
	assertCopiedAgain := func(t *testing.T, partition *Partition) {
		if state, err := partition.GetState(t.Context()); err != nil || state.IsComplete() {
			t.Fatalf("the state is %+v with error %v, expected it to be incomplete", state, err)
		}
		require(t, partition.NewChunkWriter().Commit(t.Context(), &change.Chunk{Snapshots: newSnapshots(3)}))
		for name, read := range readers {
			if version, err := read(t.Context(), partition, row.Key); err != nil || version != (change.Version{}) {
				t.Fatalf("the %s returned version %s and error %v, expected no row", name, version, err)
			}
		}
	}
	for name, read := range readers {
		t.Run(name+" after a gap", func(t *testing.T) {
			partition := c.landRoutedWrite(t, row, loseDeleteInGap)
			if version, err := read(t.Context(), partition, row.Key); !failure.Is(err, failure.Unavailable) {
				t.Fatalf("got version %s and error %v, expected Unavailable", version, err)
			}
			assertCopiedAgain(t, partition)
		})
	}
	t.Run("count after a collection", func(t *testing.T) {
		partition := c.landRoutedWrite(t, row, collectDelete)
		result, err := partition.Search(t.Context(), &query.Query{SortColumn: query.KeyOrder, Limit: 1, After: &query.Position{Key: row.Key}})
		if !failure.Is(err, failure.Unavailable) {
			t.Fatalf("got %+v and error %v, expected Unavailable", result, err)
		}
		assertCopiedAgain(t, partition)
	})
	t.Run("next collection", func(t *testing.T) {
		partition := c.landRoutedWrite(t, row, collectDelete)
		if err := partition.CollectTombstones(t.Context(), []change.ShardVersion{{Version: newVersion(3)}}); !failure.Is(err, failure.Unavailable) {
			t.Fatalf("got error %v, expected Unavailable", err)
		}
		assertCopiedAgain(t, partition)
	})
	t.Run("write above the floor is kept", func(t *testing.T) {
		partition := c.landRoutedWrite(t, row, func(t *testing.T, partition *Partition) {
			require(t, partition.CollectTombstones(t.Context(), []change.ShardVersion{{Version: newVersion(1)}}))
		})
		applyRow(t, partition, newShipment(t, 1))
		if fingerprints, _ := listFingerprints(t, partition); len(fingerprints) != 1 {
			t.Fatalf("the partition has the rows %+v, expected 1", fingerprints)
		}
	})
}

// startBalancer sends the requests for the state index to one node, and the others to another.
func startBalancer(t *testing.T, stateNode, rowNode *localserver.Server) string {
	rows := newProxy(t, rowNode.URL, func(http.ResponseWriter, *http.Request) bool { return false })
	balancer := newProxy(t, stateNode.URL, func(writer http.ResponseWriter, request *http.Request) bool {
		isForRows := !strings.Contains(request.URL.Path, "-state")
		if isForRows {
			rows.Config.Handler.ServeHTTP(writer, request)
		}
		return isForRows
	})
	balancer.Start()
	return balancer.URL
}

func (c *cluster) testIsolatedPrimaryDoesNotAnswer(t *testing.T) {
	partition, options := c.newReplicatedPartition(t, false)
	old, latest := newShipment(t, 2), newShipment(t, 3)
	applyRow(t, partition, old)
	c.network.partition()
	waitUntil(t, func() error { _, err := partition.Apply(t.Context(), newBatch(latest)); return err })
	var stored struct {
		Source document `json:"_source"`
	}
	path := "/" + getIndex(t, partition) + "/_doc/" + formatID(old.Key) + "?preference=_primary"
	if require(t, openPartition(t, options, c.second.URL).client.call(t.Context(), http.MethodGet, path, nil, &stored)); stored.Source.Version != old.Version {
		t.Fatalf("the isolated primary has version %s, expected %s", stored.Source.Version, old.Version)
	}
	addresses := []string{c.second.URL, startBalancer(t, c.first, c.second)}
	for name, read := range readers {
		if version, err := read(t.Context(), partition, old.Key); err != nil || version != latest.Version {
			t.Fatalf("the %s returned version %s and error %v, expected version %s", name, version, err, latest.Version)
		}
		for _, address := range addresses {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if version, err := read(ctx, openPartition(t, options, address), old.Key); !failure.Is(err, failure.Unavailable) {
				t.Errorf("the %s through address %d returned version %s and error %v, expected Unavailable", name, slices.Index(addresses, address), version, err)
			}
			cancel()
		}
	}

	// A client with both addresses stops using the isolated node, although that still answers health checks.
	var readCount, checkCount atomic.Int64
	isolated := newProxy(t, c.second.URL, func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, "/_bulk") {
			readCount.Add(1)
		} else if request.URL.Query().Has("cluster_manager_timeout") && readCount.Load() > 0 {
			checkCount.Add(1)
		}
		return false
	})
	isolated.Start()
	options.Addresses = []string{isolated.URL, c.first.URL}
	client := newClient(t, options)
	waitUntil(t, func() error {
		if require(t, client.CheckReady(t.Context())); checkCount.Load() < 2 {
			return fmt.Errorf("the isolated node has had %d health checks, expected 2", checkCount.Load())
		}
		return nil
	})
	if readCount.Load() > 1 {
		t.Fatalf("the isolated node got %d reads, expected at most 1", readCount.Load())
	}
}
