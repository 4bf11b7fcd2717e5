package rowstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

func (r *testReplica) listFingerprints(comparison change.Comparison) (fingerprints []change.Fingerprint) {
	comparison.Expected = []change.ShardBuckets{{}}
	_, err := r.compareRows(r.t.Context(), &comparison, func(page []change.Fingerprint) error {
		for _, fingerprint := range page {
			fingerprint.Key = bytes.Clone(fingerprint.Key)
			fingerprints = append(fingerprints, fingerprint)
		}
		return nil
	})
	requireNoError(r.t, err)
	return fingerprints
}

// Neighboring rows are in different blob files, in sstables, in the memtable or deleted, and they fill more than one batch.
func TestCompareHashesValuesFromManyBlobFiles(t *testing.T) {
	t.Parallel()
	const flushCount, rowCount = 12, maxDeferredCount + 500
	replica := startReplica(t, change.TotalLog)
	replica.mustApply(newUpgradeEntry())
	for round := range flushCount + 1 {
		for id := round; id < rowCount; id += flushCount + 1 {
			replica.write(newPut(int64(id), strings.Repeat(fmt.Sprintf("%05d", id), 30+id%40)))
			if round > 0 && id%3 == 0 {
				replica.write(newUpdate(int64(id-1), "status", fmt.Sprint(id)))
			}
			if id%17 == 0 {
				replica.write(&change.Write{Operation: change.OperationDelete, Key: newKey(0, int64(id))})
			}
		}
		if round < flushCount {
			replica.flush()
		}
	}
	if fileCount := replica.engine.live.Metrics().BlobFiles.LiveCount; fileCount <= 5 {
		t.Fatalf("the table has %d blob files, expected more than the 5 that an iterator keeps open", fileCount)
	}
	rows := replica.listRows()
	var expected []change.Fingerprint
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		// A scan shares its code with a comparison, and a read by key does not.
		row, _, err := replica.readRow([]byte(key))
		requireNoError(t, err)
		assertEqualRows(t, map[string]change.Row{key: rows[key]}, map[string]change.Row{key: row})
		expected = append(expected, change.Fingerprint{
			Key: row.Key, Version: row.Version, Hash: change.HashRow(row.Key, row.Value),
			ProjectedHash: change.HashRow(row.Key, testSchema.AppendProjection(nil, row.Value)),
		})
	}
	if deletedCount := (rowCount + 16) / 17; len(rows) != rowCount-deletedCount {
		t.Fatalf("the scan has %d rows, expected %d", len(rows), rowCount-deletedCount)
	}
	var keys [][]byte
	for id := range int64(rowCount + 10) {
		keys = append(keys, newKey(0, id))
	}
	for _, keys := range [][][]byte{nil, keys} {
		for i := 0; i < len(expected) && keys != nil; i++ {
			cells, err := testSchema.DecodeCells(nil, expected[i].Key, rows[string(expected[i].Key)].Value)
			requireNoError(t, err)
			expected[i].ColumnHashes = change.HashColumns(cells)
		}
		if actual := replica.listFingerprints(change.Comparison{Keys: keys, WithProjection: true}); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("with %d keys, the %d fingerprints are not those of the %d rows", len(keys), len(actual), len(expected))
		}
	}
}

func TestSlowScanReleasesFlushedMemtablesAndKeepsItsSnapshot(t *testing.T) {
	t.Parallel()
	const rowCount = 4 * ageCheckRowCount
	replica := startReplica(t, change.TotalLog)
	writeRows := func(details string) {
		for id := range int64(rowCount) {
			replica.write(newPut(id, details))
		}
	}
	writeRows("old")
	expected, actual := replica.listRows(), map[string]change.Row{}
	layers, err := replica.openLayerSnapshot()
	requireNoError(t, err)
	defer closeQuietly(layers)
	var zombieCounts []int64
	work := admission.NewWork(t.Context(), admission.Bulk)
	requireNoError(t, layers.visitRows(work, change.KeyRange{}, 1, func(row *change.Row) (bool, error) {
		if len(actual) == 0 {
			// Pebble counts one memtable that it keeps for reuse as a zombie too.
			for range 2 {
				writeRows("new")
				replica.flush()
			}
			time.Sleep(maxCursorAge)
		}
		actual[string(row.Key)] = change.Row{Value: bytes.Clone(row.Value), Version: row.Version}
		zombieCounts = append(zombieCounts, replica.engine.live.Metrics().MemTable.ZombieCount)
		return true, nil
	}))
	assertEqualRows(t, actual, expected)
	if len(zombieCounts) != rowCount || slices.Min(zombieCounts) >= zombieCounts[0] {
		t.Fatalf("the counts of flushed memtables at each of %d rows are %v, expected a decrease", rowCount, zombieCounts)
	}
}

// openBlobReplica returns a table of 1,000 rows whose values fill about 120 blocks of one blob file.
func openBlobReplica(t *testing.T, options Options) *testReplica {
	options.MemoryBytes = 128 << 20
	replica := openReplica(t, options, change.TotalLog)
	for id := range int64(1000) {
		replica.write(newPut(id, strings.Repeat(fmt.Sprintf("%05d", id), 200)))
	}
	replica.flush()
	return replica
}

// It fails if a new version of Pebble has no field for setBlobBuffers.
func TestCompareAndScanBypassTheBlockCache(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	replica := openBlobReplica(t, options)
	defer replica.stop()
	countBlocks := func() int64 { return replica.engine.live.Metrics().BlockCache.Count }
	initialCount := countBlocks()
	replica.listFingerprints(change.Comparison{})
	rows := replica.listRows()
	scannedCount := countBlocks() - initialCount
	for key := range rows {
		replica.engine.rowCache.Remove(replica.namespace, []byte(key))
		_, _, err := replica.readRow([]byte(key))
		requireNoError(t, err)
	}
	if readCount := countBlocks() - initialCount; scannedCount > 20 || readCount < 100 {
		t.Fatalf("a comparison and a scan cached %d blocks, and reads by key %d; expected at most 20 and at least 100",
			scannedCount, readCount)
	}
}

func TestCompareOfCorruptBlobStopsTheNode(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	waitForFatalError := captureFatalError(&options)
	replica := openBlobReplica(t, options)
	names, err := options.FS.List(replica.engine.getPath("live"))
	requireNoError(t, err)
	name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".blob") })]
	file, err := options.FS.OpenReadWrite(replica.engine.getPath("live", name), "")
	requireNoError(t, err)
	info, err := file.Stat()
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), info.Size()/2)
	requireNoError(t, err)
	if _, err := replica.compareRows(t.Context(), &change.Comparison{}, nil); err == nil {
		t.Fatal("a comparison of a corrupt blob file succeeded")
	}
	if err := waitForFatalError(t); !strings.Contains(err.Error(), "checksum mismatch") || replica.engine.Close() == nil {
		t.Fatalf("the fatal error is %v, or Close succeeded", err)
	}
}

// The test is not parallel, because it takes the process's only slot.
func TestComparisonWaitsForAdmission(t *testing.T) {
	replica := startReplica(t, change.TotalLog)
	replica.write(newPut(1, "row"))
	admission.Install(admission.NewController(admission.Options{SlotCount: 1}))
	defer admission.Install(nil)
	err := admission.Run(t.Context(), admission.Bulk, func(*admission.Work) error {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err := replica.compareRows(ctx, &change.Comparison{}, nil)
		return err
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a comparison without a free slot returned %v, expected a timeout", err)
	}
	if fingerprints := replica.listFingerprints(change.Comparison{}); len(fingerprints) != 1 {
		t.Fatalf("got %d fingerprints, expected 1", len(fingerprints))
	}
}

func TestReaderLearnsTheLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil, nil)
	// At least two of the routers start with a follower as their leader.
	for first := range cluster.Nodes {
		replicas := cluster.router.Replicas(routing.TotalGroup)
		routes := routing.Routes{Groups: map[uint32][]routing.Replica{routing.TotalGroup: slices.Concat(replicas[first:], replicas[:first])}}
		store := NewRemote(routing.NewRouter(cluster.Pool, routes), change.TotalLog, testSchema)
		cluster.WaitUntil("the leader is marked", func() bool {
			return slices.ContainsFunc(cluster.Nodes, func(node *replicationtest.Node) bool {
				return node.Group(routing.TotalGroup).IsLeader() && slices.ContainsFunc(store.ListReplicas(), func(replica change.Replica) bool {
					return replica.Name() == node.Name && replica.(change.RaftReplica).IsLeader()
				})
			})
		})
	}
}
