package search

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

func assertError(t *testing.T, err error, code failure.Code, text string) {
	t.Helper()
	if !failure.Is(err, code) || !strings.Contains(err.Error(), text) {
		t.Fatalf("the error is %v with code %d; expected code %d and the text %q", err, failure.CodeOf(err), code, text)
	}
}

func newTombstone(id int) change.Row {
	row := newShipment(id, 0)
	row.Value, row.Deleted = nil, true
	return row
}

func TestLateChunkLosesToNewerState(t *testing.T) {
	t.Parallel()
	for name, fillerCount := range map[string]int{"in the memtable": 0, "in merged segments": 200} {
		t.Run(name, func(t *testing.T) {
			r := newTestReplica(t, Options{Schema: shipments, ShardCount: benchmarkShards}, smallLimits)
			copied := listShipments(0, 4)
			early, late := change.KeyRange{End: copied[3].Key}, change.KeyRange{Start: copied[3].Key}
			heldPastChanges, heldPastCollection := r.encodeChunk(early, copied[:3]), r.encodeChunk(late, copied[3:])
			changes := append([]change.Row{newShipment(1, 1), newTombstone(2), newTombstone(3)}, listShipments(10, fillerCount)...)
			requireNoError(t, r.streamRows(changes))
			r.waitUntilIdle()
			expected := append([]change.Row{copied[0], changes[0]}, changes[3:]...)

			requireNoError(t, r.commitEntry(heldPastChanges))
			assertEqualRows(t, r.listRows(), expected)

			r.collectThrough(r.position)
			if count := r.measureSize().tombstoneCount; count != 0 {
				t.Fatalf("%d tombstones remain after the collection", count)
			}
			requireNoError(t, r.writeCheckpoint())
			r.cutPower(rand.New(rand.NewPCG(1, 1)))
			assertError(t, r.commitEntry(heldPastCollection), failure.BelowFloor, "below the floor")
			assertEqualRows(t, r.listRows(), expected)
		})
	}
}

// newReplicaOnDisk returns a replica with one chunk and a manifest, and the path of the chunk's file.
func newReplicaOnDisk(t *testing.T, onFatal func(error)) (*testReplica, string) {
	r := newTestReplica(t, Options{FS: vfs.Default, Directory: t.TempDir(), Schema: shipments, ShardCount: benchmarkShards, OnFatal: onFatal}, smallLimits)
	requireNoError(t, r.commitEntry(r.encodeChunk(change.KeyRange{}, listShipments(0, 90))))
	requireNoError(t, r.writeCheckpoint())
	return r, r.directory.getSegmentPath(1)
}

// flipBit changes a file without replacing it, so that an open descriptor sees the change.
func flipBit(t *testing.T, path string, offsetFromEnd int) {
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{data[len(data)-offsetFromEnd] ^ 1}, int64(len(data)-offsetFromEnd))
	requireNoError(t, err)
}

func TestOpenRefusesDamagedOrForeignFiles(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		damage func(t *testing.T, r *testReplica, segmentPath, manifestPath string)
		code   failure.Code
		text   string
	}{
		"segment bit":  {func(t *testing.T, _ *testReplica, path, _ string) { flipBit(t, path, 100) }, failure.Corrupt, "00000001.segment: the segment has checksum"},
		"manifest bit": {func(t *testing.T, _ *testReplica, _, path string) { flipBit(t, path, 20) }, failure.Corrupt, "the manifest has checksum"},
		"short segment": {
			func(t *testing.T, _ *testReplica, path, _ string) { requireNoError(t, os.Truncate(path, 500)) }, failure.Corrupt, "500 are present",
		},
		"empty segment": {
			func(t *testing.T, _ *testReplica, path, _ string) { requireNoError(t, os.Truncate(path, 0)) }, failure.Corrupt, "lacks segment 0",
		},
		"missing segment": {
			func(t *testing.T, _ *testReplica, path, _ string) { requireNoError(t, os.Remove(path)) }, failure.Internal, "00000001.segment",
		},
		"future format": {
			func(t *testing.T, _ *testReplica, _, path string) {
				requireNoError(t, os.WriteFile(path, []byte("TSIDX999 and more bytes"), 0o600))
			}, failure.Corrupt, `starts with "TSIDX999"`,
		},
		"other schema": {
			func(_ *testing.T, r *testReplica, _, _ string) { r.options.Schema = newAllTypesSchema("int64") }, failure.Refused, "built for a schema with other columns",
		},
		"other shard count": {func(_ *testing.T, r *testReplica, _, _ string) { r.options.ShardCount = 2 }, failure.Refused, "built for 8 shards"},
	} {
		t.Run(name, func(t *testing.T) {
			r, segmentPath := newReplicaOnDisk(t, nil)
			requireNoError(t, r.Close())
			test.damage(t, r, segmentPath, r.directory.getPath(manifestName))
			assertError(t, r.open(), test.code, test.text)
		})
	}
}

func TestDamageWhileOpenStopsTheReplica(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(t *testing.T, r *testReplica, path string) error{
		"a comparison checks bytes that it does not decode": func(t *testing.T, r *testReplica, path string) error {
			flipBit(t, path, 9) // padding
			_, err := r.compareRows(t.Context(), &change.Comparison{}, func([]change.Fingerprint) error { return nil })
			return err
		},
		"a snapshot": func(t *testing.T, r *testReplica, path string) error {
			flipBit(t, path, 9)
			snapshot, err := r.openSnapshot()
			requireNoError(t, err)
			defer snapshot.Close()
			_, err = snapshot.WriteTo(&bytes.Buffer{})
			return err
		},
		"a merge": func(t *testing.T, r *testReplica, path string) error {
			data, err := os.ReadFile(path)
			requireNoError(t, err)
			flipBit(t, path, len(data)-bytes.LastIndex(data, []byte(" word"))) // a cell of the last row
			requireNoError(t, r.streamRows(listShipments(0, 64)))              // masks two thirds of the chunk
			return r.waitUntil(t.Context(), func() bool { return false })
		},
		"a query on a truncated file": func(t *testing.T, r *testReplica, path string) error {
			requireNoError(t, os.Truncate(path, 0))
			_, err := r.search(&query.Query{SortColumn: query.KeyOrder, Limit: 10})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			fatalErrors := make(chan error, 1)
			r, path := newReplicaOnDisk(t, func(err error) { fatalErrors <- err })
			assertError(t, read(t, r, path), failure.Corrupt, "segment")
			assertError(t, <-fatalErrors, failure.Corrupt, "search/0 stopped")
			assertError(t, r.streamRows(listShipments(0, 1)), failure.Corrupt, "search/0 stopped")
		})
	}
}

// fullDisk fails every write while isFull is set.
type fullDisk struct {
	vfs.FS
	isFull atomic.Bool
}

type fullDiskFile struct {
	vfs.File
	disk *fullDisk
}

func (d *fullDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return fullDiskFile{file, d}, err
}

func (f fullDiskFile) Write(data []byte) (int, error) {
	if f.disk.isFull.Load() {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func TestFullDiskStopsTheReplicaAndLosesNothing(t *testing.T) {
	t.Parallel()
	for name, rowCount := range map[string]int{"checkpoint": 5, "flush": 40} {
		t.Run(name, func(t *testing.T) {
			disk, fatalErrors := &fullDisk{FS: vfs.NewMem()}, make(chan error, 1)
			r := newTestReplica(t, Options{FS: disk, Schema: shipments, ShardCount: benchmarkShards, OnFatal: func(err error) { fatalErrors <- err }}, smallLimits)
			requireNoError(t, r.writeCheckpoint())
			disk.isFull.Store(true)
			rows := listShipments(0, rowCount)
			requireNoError(t, r.streamRows(rows))
			if name == "checkpoint" {
				r.RequestFlush()
			}
			assertError(t, <-fatalErrors, failure.Internal, "no space left on device")
			if _, err := r.readRow(&change.Read{Key: rows[0].Key}); err == nil || r.DurableIndex() != 1 {
				t.Fatalf("a stopped replica read with error %v and has durable index %d; expected an error and 1", err, r.DurableIndex())
			}
			requireNoError(t, r.Close())
			disk.isFull.Store(false)
			requireNoError(t, r.open())
			assertEqualRows(t, r.listRows(), rows)
		})
	}
}

func TestObsoleteFilesAreDeleted(t *testing.T) {
	t.Parallel()
	r, _ := newReplicaOnDisk(t, nil)
	for range 20 {
		requireNoError(t, r.streamRows(listShipments(0, 90)))
	}
	r.waitUntilIdle()
	requireNoError(t, r.writeCheckpoint())
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		paths, err := filepath.Glob(r.directory.getPath("*" + segmentSuffix))
		requireNoError(t, err)
		if segmentCount := r.measureSize().segmentCount; len(paths) == int(segmentCount) && segmentCount < 10 {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("%d files remain for %d segments of 90 rows", len(paths), segmentCount)
		}
	}
	requireNoError(t, r.Destroy())
	r.log = nil
	requireNoError(t, r.open())
	assertEqualRows(t, r.listRows(), nil)
}

// Each batch rewrites all rows, so a query that saw part of a batch, or a row twice, would return other versions or another total.
func TestQueriesSeeWholeBatchesDuringMerges(t *testing.T) {
	t.Parallel()
	const rowCount = 150
	r := newTestReplica(t, Options{FS: vfs.Default, Directory: t.TempDir(), Schema: shipments, ShardCount: benchmarkShards}, smallLimits)
	requireNoError(t, r.streamRows(listShipments(0, rowCount)))
	var isDone atomic.Bool
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for !isDone.Load() {
			result, err := r.search(&query.Query{SortColumn: query.KeyOrder, Limit: rowCount})
			if err != nil || result.Total != rowCount || result.Hits[rowCount-1].Version.Position-result.Hits[0].Version.Position != rowCount-1 {
				t.Errorf("a query returned %+v and error %v; expected the %d rows of one batch", result, err, rowCount)
				return
			}
		}
	}()
	for range 40 {
		requireNoError(t, r.streamRows(listShipments(0, rowCount)))
		r.RequestFlush()
	}
	isDone.Store(true)
	<-finished
}

func TestOnlyTinyChunksAreRewritten(t *testing.T) {
	t.Parallel()
	for chunkRows, isRewritten := range map[int]bool{2: true, 20: false} {
		const chunkCount = 30
		r := newTestReplica(t, Options{Schema: shipments, ShardCount: benchmarkShards}, smallLimits)
		rows := listShipments(0, chunkCount*chunkRows+1)
		for _, chunk := range rand.New(rand.NewPCG(1, 1)).Perm(chunkCount) {
			first, end := chunk*chunkRows, (chunk+1)*chunkRows
			requireNoError(t, r.commitEntry(r.encodeChunk(change.KeyRange{Start: rows[first].Key, End: rows[end].Key}, rows[first:end])))
		}
		r.waitUntilIdle()
		if segmentCount := r.measureSize().segmentCount; (segmentCount < chunkCount) != isRewritten {
			t.Errorf("%d chunks of %d rows are in %d segments", chunkCount, chunkRows, segmentCount)
		}
		assertEqualRows(t, r.listRows(), rows[:len(rows)-1])
	}
}

func TestOldViewIgnoresBlocksOfALaterOne(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, Options{Schema: shipments, ShardCount: benchmarkShards}, smallLimits)
	requireNoError(t, r.streamRows(listShipments(0, 6)))
	old, err := r.acquireView()
	requireNoError(t, err)
	defer old.release()
	// The later view's first block lacks row 1, and its second has two rows that the old view does not.
	requireNoError(t, r.streamRows(append(listShipments(6, 2), newTombstone(1))))
	q := &query.Query{SortColumn: query.KeyOrder, Limit: 10}
	if result, err := r.search(q); err != nil || result.Total != 7 || old.memtables[0].part.memtable.blocks[0].Load() == nil {
		t.Fatalf("the later view returned %+v and error %v; expected 7 rows and a block", result, err)
	}
	searcher := r.engine.layout.NewSearcher(q)
	requireNoError(t, r.engine.searchMemtables(searcher, old, change.ListShards(benchmarkShards, 0, 1)))
	if result, err := searcher.Finish(); err != nil || result.Total != 6 || !bytes.Equal(result.Hits[1].Key, newShipment(1, 0).Key) {
		t.Fatalf("the old view returned %+v and error %v; expected its 6 rows", result, err)
	}
}
