package search

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

const diskLatency = time.Millisecond

// uncachedFS delays the first read of each range, as a disk behind an empty page cache does.
type uncachedFS struct {
	vfs.FS
	cachedOffsets sync.Map
}

type uncachedFile struct {
	vfs.File
	fs   *uncachedFS
	name string
}

func (fs *uncachedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return uncachedFile{file, fs, name}, err
}

func (f uncachedFile) ReadAt(target []byte, offset int64) (int, error) {
	if _, isCached := f.fs.cachedOffsets.Load([3]any{f.name, offset, len(target)}); !isCached {
		time.Sleep(diskLatency)
		f.fs.cachedOffsets.Store([3]any{f.name, offset, len(target)}, true)
	}
	return f.File.ReadAt(target, offset)
}

func TestLookupsOfABatchWaitForTheDiskInParallel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const rowCount, changeCount = 60_000, 100
		options := Options{FS: &uncachedFS{FS: vfs.NewMem()}, Schema: shipments, ShardCount: benchmarkShards}
		r := newTestReplica(t, options, defaultLimits)
		requireNoError(t, r.commitEntry(r.encodeChunk(change.KeyRange{}, listShipments(0, rowCount))))
		synctest.Wait() // Virtual time would stand still while a worker waits for the mutex.
		requireNoError(t, r.streamRows([]change.Row{newShipment(1, 1)}))
		var changes []change.Row
		for id := 0; id < rowCount; id += rowCount / changeCount {
			changes = append(changes, newShipment(id, 2))
		}
		start := time.Now()
		requireNoError(t, r.streamRows(changes))
		if elapsed := time.Since(start); elapsed > changeCount*diskLatency/5 || r.measureSize().rowCount != rowCount {
			t.Fatalf("%d changes took %s, and left %d rows", changeCount, elapsed, r.measureSize().rowCount)
		}
	})
}

func TestQueryWaitsForTheDiskInParallelBeyondItsSlots(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const chunkCount, chunkRows = 200, 100
		options := Options{FS: &uncachedFS{FS: vfs.NewMem()}, Schema: shipments, ShardCount: benchmarkShards}
		options.OpenFileCount = chunkCount
		r, rows := newTestReplica(t, options, smallLimits), listShipments(0, chunkCount*chunkRows+1)
		r.engine.scheduler.freeSlotCount = 1
		for first := 0; first < chunkCount*chunkRows; first += chunkRows {
			keys := change.KeyRange{Start: rows[first].Key, End: rows[first+chunkRows].Key}
			requireNoError(t, r.commitEntry(r.encodeChunk(keys, rows[first:first+chunkRows])))
		}
		q, err := query.Parse(shipments, []byte(`{"filter": {"tracking_number": {"prefix": "RV"}}}`))
		requireNoError(t, err)
		start := time.Now()
		result, err := r.search(q)
		requireNoError(t, err)
		if elapsed := time.Since(start); elapsed > chunkCount*diskLatency/5 || result.Total != chunkCount*chunkRows {
			t.Fatalf("the query found %d rows in %s", result.Total, elapsed)
		}
	})
}
