package changelog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestMemoryOfWideRecordsIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	const memoryBytes, valueBytes = 4 << 20, 1 << 20
	log := openLog(t, Options{FS: vfs.NewMem(), ByteLimit: 1 << 30, Retention: time.Hour, MemoryBytes: memoryBytes}, 0)
	// Append must then write the backlog itself, as on a disk that is slower than the records arrive.
	log.isWriting = true
	record := change.Record{Kind: change.RecordPut, Key: []byte("key"), Value: make([]byte, valueBytes)}
	for record.Position = 1; record.Position <= 64; record.Position++ {
		log.Append(&record)
		byteCount := 0
		log.mutex.Lock()
		log.isWriting = true
		for _, held := range log.blocks {
			byteCount += len(held.data)
		}
		log.mutex.Unlock()
		if limit := 3*memoryBytes + valueBytes; byteCount > limit {
			t.Fatalf("the log has %d bytes in memory after %d records, expected at most %d", byteCount, record.Position, limit)
		}
	}
}
