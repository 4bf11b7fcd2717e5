package opensearch

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func newVersion(position uint64) change.Version { return change.Version{Epoch: 1, Position: position} }

func newSnapshots(position uint64) []change.Snapshot {
	return []change.Snapshot{{Low: newVersion(position), High: newVersion(position)}}
}

func newShipment(t *testing.T, position uint64) *change.Row {
	builder := schema.Default().NewRowBuilder()
	require(t, builder.SetValues(map[string]any{"shipment_id": 1, "account_id": 1, "status": "held", "description": "two pallets"}))
	key, err := builder.AppendKey(nil)
	require(t, err)
	return &change.Row{Key: key, Value: builder.AppendValue(nil), Version: newVersion(position)}
}

func newBatch(row *change.Row) *change.Batch {
	position := row.Version.Position
	record := change.Record{Position: position, Kind: change.RecordPut, Origin: change.TotalLog, Version: row.Version, Key: row.Key, Value: row.Value}
	if row.Deleted {
		record.Kind = change.RecordDelete
	}
	return &change.Batch{Log: change.TotalLog, Page: change.Page{After: position - 1, Through: position, Records: []change.Record{record}}}
}

func applyRow(t *testing.T, partition *Partition, row *change.Row) {
	t.Helper()
	_, err := partition.Apply(t.Context(), newBatch(row))
	require(t, err)
}

func joinAt(t *testing.T, partition *Partition, previous, position uint64) {
	t.Helper()
	_, err := partition.Join(t.Context(), &change.Join{Log: change.TotalLog, Previous: previous, Position: position, Owners: []change.Ownership{{Epoch: 1}}})
	require(t, err)
}

// newCopiedPartition returns an empty partition of one shard that is complete at position 1.
func newCopiedPartition(t *testing.T, table *schema.Schema) (*Partition, Options) {
	options := newOptions(t, table, 1)
	partition := newClient(t, options).GetPartition(0)
	joinAt(t, partition, 0, 1)
	require(t, partition.NewChunkWriter().Commit(t.Context(), &change.Chunk{Snapshots: newSnapshots(1)}))
	return partition, options
}

func listFingerprints(t *testing.T, partition *Partition) (fingerprints []change.Fingerprint, snapshot change.Snapshot) {
	t.Helper()
	result, err := partition.ListReplicas()[0].Compare(t.Context(), &change.Comparison{Expected: []change.ShardBuckets{{}}}, func(page []change.Fingerprint) error {
		fingerprints = append(fingerprints, page...)
		return nil
	})
	require(t, err)
	return fingerprints, result.Snapshots[0]
}

func isRowWrite(request *http.Request) bool {
	return strings.Contains(request.URL.Path, "-write-") && strings.HasSuffix(request.URL.Path, "/_bulk")
}

// startPausedApply applies batch from another client, whose bulk request is held before or after the server handles it.
func startPausedApply(t *testing.T, options Options, batch *change.Batch, holdsResponse bool) (resume func() error) {
	target, err := url.Parse(options.Addresses[0])
	require(t, err)
	isHeld, released := make(chan struct{}), make(chan struct{})
	hold := sync.OnceFunc(func() { close(isHeld); <-released })
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if isRowWrite(response.Request) {
			hold()
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !holdsResponse && isRowWrite(request) {
			hold()
		}
		proxy.ServeHTTP(writer, request)
	}))
	release := sync.OnceFunc(func() { close(released) })
	t.Cleanup(func() { release(); server.Close() })
	options.Addresses = []string{server.URL}
	partition, result := newClient(t, options).GetPartition(0), make(chan error, 1)
	go func() {
		_, err := partition.Apply(t.Context(), batch)
		result <- err
	}()
	<-isHeld
	return func() error { release(); return <-result }
}

// collectDelete streams the put and the delete of a row, and collects its tombstone.
func collectDelete(t *testing.T, partition *Partition) {
	tombstone := newShipment(t, 3)
	tombstone.Deleted = true
	applyRow(t, partition, newShipment(t, 2))
	applyRow(t, partition, tombstone)
	require(t, partition.CollectTombstones(t.Context(), []change.ShardVersion{{Version: newVersion(3)}}))
	if statistics, err := partition.GetStatistics(t.Context()); err != nil || statistics.TombstoneCount != 0 || statistics.RowCount != 0 {
		t.Fatalf("the statistics after the collection are %+v with error %v", statistics, err)
	}
	waitUntilDeletesAreForgotten(t, partition)
}

// loseDeleteInGap skips the put and the delete of a row, and completes a repair that finds no difference.
func loseDeleteInGap(t *testing.T, partition *Partition) {
	joinAt(t, partition, 1, 3)
	require(t, partition.Repair(t.Context(), &change.Patch{Snapshots: newSnapshots(3), Completed: []change.KeyRange{{}}}))
}

func TestDelayedWriteDoesNotReviveRow(t *testing.T) {
	for name, deleteRow := range map[string]func(*testing.T, *Partition){"tombstone is collected": collectDelete, "delete is lost in a gap": loseDeleteInGap} {
		t.Run(name, func(t *testing.T) {
			partition, options := newCopiedPartition(t, schema.Default())
			resume := startPausedApply(t, options, newBatch(newShipment(t, 2)), false)
			deleteRow(t, partition)
			require(t, resume())
			if fingerprints, _ := listFingerprints(t, partition); len(fingerprints) != 0 {
				t.Fatal("the delayed write revived the row")
			}
			applyRow(t, partition, newShipment(t, 4))
			if fingerprints, _ := listFingerprints(t, partition); len(fingerprints) != 1 {
				t.Fatal("the row was not inserted again")
			}
		})
	}
}

// The batch's last record waits for a Release from the shard's log, which arrives between the batch's rows and its commit.
func TestCommitCoversOnlyTheWrittenRows(t *testing.T) {
	partition, options := newCopiedPartition(t, schema.Default())
	_, err := partition.Join(t.Context(), &change.Join{Log: 0})
	require(t, err)
	afterRollback := newShipment(t, 4)
	afterRollback.Version.Epoch = 3
	batch := newBatch(newShipment(t, 2))
	batch.Through = 4
	batch.Records = append(batch.Records, change.Record{Position: 3, Kind: change.RecordRelease, Origin: change.TotalLog, Version: newVersion(3)}, newBatch(afterRollback).Records[0])
	resume := startPausedApply(t, options, batch, true)
	cutover := &change.Batch{Log: change.TotalLog, Page: change.Page{After: 1, Through: 3, Records: batch.Records[:2]}}
	rollback := &change.Batch{Page: change.Page{Through: 1, Records: []change.Record{{Position: 1, Kind: change.RecordRelease, Version: change.Version{Epoch: 2, Position: 1}}}}}
	for _, other := range []*change.Batch{cutover, rollback} {
		_, err = partition.Apply(t.Context(), other)
		require(t, err)
	}
	require(t, resume())
	_, err = partition.Apply(t.Context(), batch)
	require(t, err)
	if fingerprints, _ := listFingerprints(t, partition); fingerprints[0].Version != afterRollback.Version {
		t.Fatalf("the row has version %s, expected %s", fingerprints[0].Version, afterRollback.Version)
	}
}

func TestUncommittedRowIsNotShown(t *testing.T) {
	partition, options := newCopiedPartition(t, schema.Default())
	row := newShipment(t, 2)
	resume := startPausedApply(t, options, newBatch(row), true)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if result, err := partition.Read(ctx, &change.Read{Key: row.Key}); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("the read returned %+v and error %v, expected it to wait", result, err)
	}
	if _, snapshot := listFingerprints(t, partition); snapshot.Low != newVersion(1) || snapshot.High != row.Version {
		t.Fatalf("the comparison's snapshot is %+v, expected it to span the uncommitted batch", snapshot)
	}
	require(t, resume())
	if result, err := partition.Read(t.Context(), &change.Read{Key: row.Key}); err != nil || result.Version != row.Version {
		t.Fatalf("the read returned %+v and error %v", result, err)
	}
}

// A chunk's row loses to an uncommitted write, which a failover can still take back. The test deletes it instead.
func TestAbsenceWaitsForUncommittedBatch(t *testing.T) {
	options := newOptions(t, schema.Default(), 1)
	partition, row := newClient(t, options).GetPartition(0), newShipment(t, 2)
	joinAt(t, partition, 0, 1)
	startPausedApply(t, options, newBatch(row), true)
	chunk := partition.NewChunkWriter()
	require(t, errors.Join(chunk.Add(newShipment(t, 1)), chunk.Commit(t.Context(), &change.Chunk{Snapshots: newSnapshots(1)})))
	require(t, partition.client.call(t.Context(), http.MethodDelete, "/"+getIndex(t, partition)+"/_doc/"+formatID(row.Key)+"?refresh=true", nil, nil))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if result, err := partition.Read(ctx, &change.Read{Key: row.Key}); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("the read returned %+v and error %v, expected it to wait", result, err)
	}
}

func TestEditedDocumentIsFoundAndRepaired(t *testing.T) {
	partition, _ := newCopiedPartition(t, schema.Default())
	row := newShipment(t, 2)
	applyRow(t, partition, row)
	current, err := partition.loadRecord(t.Context())
	require(t, err)
	status, _ := schema.Default().ColumnIndex("status")
	expectedHash := change.HashRow(row.Key, schema.Default().AppendProjection(nil, row.Value))
	for i, edit := range []object{{"row": object{"status": "lost"}}, {"terms": object{getFieldName(status): "lost"}}, {"row": object{"weight_grams": "heavy"}}} {
		require(t, partition.client.call(t.Context(), http.MethodPost, "/"+current.getIndex()+"/_update/"+formatID(row.Key)+"?refresh=true", object{"doc": edit}, nil))
		if fingerprints, _ := listFingerprints(t, partition); fingerprints[0].Hash == expectedHash {
			t.Fatalf("the edit %v did not change the fingerprint", edit)
		}
		// An edit raises the document's external version by one, which the next position of the log makes up for.
		position := uint64(3 + i)
		_, err := partition.Apply(t.Context(), &change.Batch{Log: change.TotalLog, Page: change.Page{Through: position}})
		require(t, err)
		require(t, partition.Repair(t.Context(), &change.Patch{Snapshots: newSnapshots(position), Rows: []change.Row{*row}}))
		if fingerprints, _ := listFingerprints(t, partition); fingerprints[0].Hash != expectedHash {
			t.Fatalf("edit %d was not repaired", i)
		}
	}
}

func TestRefusesAnotherLayoutOrFormat(t *testing.T) {
	partition, options := newCopiedPartition(t, schema.Default())
	options.ShardCount++
	if _, err := newClient(t, options).GetPartition(0).GetState(t.Context()); !failure.Is(err, failure.Halted) {
		t.Fatalf("another shard count returned %v", err)
	}
	_, err := partition.updateRecord(t.Context(), func(next *record) error { next.FormatVersion++; return nil })
	require(t, err)
	if _, err := partition.GetState(t.Context()); !failure.Is(err, failure.Corrupt) {
		t.Fatalf("another format version returned %v", err)
	}
}

func TestLargestPartitionIsWithinTheClauseLimit(t *testing.T) {
	partition := newClient(t, newOptions(t, schema.Default(), config.MaxOpenSearchShardsPerPartition)).GetPartition(0)
	join := &change.Join{Log: change.TotalLog, Position: 1}
	var limits []change.ShardVersion
	for shard := range config.MaxOpenSearchShardsPerPartition {
		join.Owners = append(join.Owners, change.Ownership{Shard: shard, Epoch: 1})
		limits = append(limits, change.ShardVersion{Shard: shard, Version: newVersion(uint64(2 + shard))})
	}
	_, err := partition.Join(t.Context(), join)
	require(t, err)
	batch := newBatch(newShipment(t, 2))
	batch.Through = 1000
	_, err = partition.Apply(t.Context(), batch)
	require(t, errors.Join(err, partition.CollectTombstones(t.Context(), limits)))
	if version, err := readers["search"](t.Context(), partition, nil); err != nil || version != newVersion(2) {
		t.Fatalf("the search returned version %s and error %v", version, err)
	}
}

func TestCopyThatHasLeftItsNodeIsUnavailable(t *testing.T) {
	partition, _ := newCopiedPartition(t, schema.Default())
	current, err := partition.loadRecord(t.Context())
	require(t, err)
	if _, err := (view{current, partition.client, "_only_nodes:absent"}).send(t.Context(), object{}); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("got error %v, expected Unavailable", err)
	}
}
