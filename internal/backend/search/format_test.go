package search

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// countingFS counts reads, open files and written bytes.
type countingFS struct {
	vfs.FS
	readCount, openCount, writtenBytes atomic.Int64
}

type countingFile struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	fs.openCount.Add(1)
	return countingFile{file, fs}, nil
}

func (fs *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	fs.openCount.Add(1)
	return countingFile{file, fs}, err
}

func (f countingFile) Write(data []byte) (int, error) {
	f.fs.writtenBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f countingFile) ReadAt(target []byte, offset int64) (int, error) {
	f.fs.readCount.Add(1)
	return f.File.ReadAt(target, offset)
}

func (f countingFile) Close() error {
	f.fs.openCount.Add(-1)
	return f.File.Close()
}

func TestQueryForOneAccountReadsEachSegmentOnceWithBoundedDescriptors(t *testing.T) {
	t.Parallel()
	const chunkCount, chunkRows, openFileCount = 6, 10_000, 3
	fs := &countingFS{FS: vfs.NewMem()}
	options := Options{FS: fs, Schema: shipments, ShardCount: benchmarkShards}
	options.MemoryBytes, options.OpenFileCount = 1, openFileCount
	r, rows := newTestReplica(t, options, defaultLimits), listShipments(0, chunkCount*chunkRows+1)
	for first := 0; first < chunkCount*chunkRows; first += chunkRows {
		keys := change.KeyRange{Start: rows[first].Key, End: rows[first+chunkRows].Key}
		requireNoError(t, r.commitEntry(r.encodeChunk(keys, rows[first:first+chunkRows])))
	}
	body := `{"filter": {"account_id": 3, "status": ["status1", "status2", "status3"]}, "facets": ["carrier"], "limit": 0}`
	q, err := query.Parse(shipments, []byte(body))
	requireNoError(t, err)
	fs.readCount.Store(0)
	result, err := r.search(q)
	requireNoError(t, err)
	// The keys of the first two matches take a read each.
	if readCount := fs.readCount.Load(); result.Total < chunkCount || readCount > chunkCount+2 {
		t.Fatalf("%d matches in %d segments took %d reads", result.Total, chunkCount, readCount)
	}
	if count := fs.openCount.Load(); count != openFileCount {
		t.Fatalf("%d files are open; expected %d", count, openFileCount)
	}
}
