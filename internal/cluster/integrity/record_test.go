package integrity

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestDatabaseThatFailsToOpenOnAFullDiskStartsNoCompaction(t *testing.T) {
	memory := vfs.NewMem()
	db, err := pebble.Open("rows/db", &pebble.Options{FS: memory, DisableAutomaticCompactions: true})
	requireNoError(t, err)
	for range 8 {
		requireNoError(t, errors.Join(db.Set(blobKey, nil, nil), db.Flush()))
	}
	requireNoError(t, db.Close())

	// The options file is the last one that pebble.Open writes.
	var isFull atomic.Bool
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".dbtmp") {
			return syscall.ENOSPC
		}
		return nil
	}))
	record, err := OpenRecord(fs, "rows")
	requireNoError(t, err)
	var compactionCount atomic.Int32
	openDatabase := func() (*pebble.DB, error) {
		listener := &pebble.EventListener{CompactionBegin: func(pebble.CompactionInfo) { compactionCount.Add(1) }}
		return record.OpenDatabase("db", &pebble.Options{FS: fs, EventListener: listener}, SaveAtEachSync)
	}

	isFull.Store(true)
	_, err = openDatabase()
	time.Sleep(500 * time.Millisecond) // Pebble's default scheduler looks for a compaction every 100 ms.
	if !IsDiskFull(err) || compactionCount.Load() != 0 {
		t.Fatalf("got error %v and %d compactions, expected a full disk and none", err, compactionCount.Load())
	}

	isFull.Store(false)
	db, err = openDatabase()
	requireNoError(t, err)
	if requireNoError(t, db.Close()); compactionCount.Load() == 0 {
		t.Fatal("the open database did not start the compaction that is due")
	}
}
