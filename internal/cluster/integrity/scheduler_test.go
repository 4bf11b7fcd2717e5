package integrity

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Level 0 would otherwise grow until writes stall, for as long as one slow compaction lasts.
func TestBacklogStartsACompactionBesideARunningOne(t *testing.T) {
	var startedCount atomic.Int32
	resumed := make(chan struct{})
	options := &pebble.Options{
		FS: vfs.NewMem(), CompactionConcurrencyRange: func() (int, int) { return 1, 2 }, L0StopWritesThreshold: 1000,
		EventListener: &pebble.EventListener{TableCreated: func(info pebble.TableCreateInfo) {
			if info.Reason == "compacting" {
				startedCount.Add(1)
				<-resumed
			}
		}},
	}
	db, err := openPebble("db", options)
	requireNoError(t, err)
	defer func() { requireNoError(t, db.Close()) }()
	defer close(resumed)
	// Pebble allows the second compaction from 10 sublevels on.
	for index, flushCount := range []int{6, 20} {
		for range flushCount {
			requireNoError(t, errors.Join(db.Set([]byte{byte(index)}, nil, nil), db.Flush()))
		}
		for start := time.Now(); int(startedCount.Load()) <= index; time.Sleep(10 * time.Millisecond) {
			if time.Since(start) > 20*time.Second {
				t.Fatalf("%d compactions have started, expected %d", startedCount.Load(), index+1)
			}
		}
	}
}
