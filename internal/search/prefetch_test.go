package search

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/change"
)

const diskLatency = time.Millisecond

// uncachedFS delays the first read at each offset, as a disk behind an empty page cache does. It is for one file.
type uncachedFS struct {
	vfs.FS
	cachedOffsets sync.Map
}

type uncachedFile struct {
	vfs.File
	fs *uncachedFS
}

func (fs *uncachedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return uncachedFile{file, fs}, err
}

func (f uncachedFile) ReadAt(target []byte, offset int64) (int, error) {
	if _, isCached := f.fs.cachedOffsets.Load(offset); !isCached {
		time.Sleep(diskLatency)
		f.fs.cachedOffsets.Store(offset, true)
	}
	return f.File.ReadAt(target, offset)
}

func TestLookupsOfABatchWaitForTheDiskInParallel(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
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
