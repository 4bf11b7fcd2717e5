package stream

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const testMemoryBytes = 64 << 10

// writeWhilePaused writes about 15 times testMemoryBytes for the paused index, and checks the other sinks and the bounds throughout.
func (f *fixture) writeWhilePaused(reader *Reader, keyCount int) {
	f.Helper()
	f.probes["search/0"].isPaused.Store(true)
	for range 20 {
		f.writeRows(100, keyCount, 500)
		f.requireCurrent(healthyLag, "shard/0", "shard/1")
		if status := reader.GetStatus(); status.MemoryBytes > testMemoryBytes || status.SpoolBytes > reader.options.SpoolBytes {
			f.Fatalf("the reader exceeds its bounds: %+v", status)
		}
	}
}

// resumeIndex returns the index's status once it has caught up.
func (f *fixture) resumeIndex(reader *Reader) SinkStatus {
	f.Helper()
	f.probes["search/0"].isPaused.Store(false)
	f.requireCurrent(5*time.Second, allSinks...)
	if status := reader.GetStatus(); status.MemoryBytes != 0 || status.SpoolBytes != 0 {
		f.Errorf("the reader still holds records: %+v", status)
	}
	return getSinkStatus(reader, "search/0")
}

func TestPausedSinkCatchesUpFromTheSpool(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		reader, _ := f.startReader(change.TotalLog, Options{MemoryBytes: testMemoryBytes, SpoolBytes: 2 << 20})
		f.writeWhilePaused(reader, 4)
		if status := getSinkStatus(reader, "search/0"); !status.IsPaused || status.Lag < 2*time.Second || status.Lag > 5*time.Second {
			f.Errorf("unexpected status of the paused sink: %+v", status)
		}
		f.cluster.Total.TruncateLog()
		status := f.resumeIndex(reader)
		if sentCount := uint64(f.probes["search/0"].recordCount.Load()); status.RejoinCount != 0 || sentCount > 400 || sentCount+status.CoalescedCount != 2000 {
			f.Errorf("%d of 2000 changes to 4 rows were sent: %+v", sentCount, status)
		}
		if receiptCount := f.getStatistics("shard/0").ReceiptCount; receiptCount != 1000 {
			f.Errorf("shard/0 has %d receipts after coalescing, expected 1000", receiptCount)
		}
	})
}

func TestSinkContinuesFromTheLogWithoutASpool(t *testing.T) {
	regularFile := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(regularFile, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for name, options := range map[string]Options{
		"full":       {SpoolBytes: 128 << 10},
		"disabled":   {},
		"unwritable": {SpoolBytes: 2 << 20, SpoolDirectory: regularFile},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, memorystore.Options{}, func(f *fixture) {
				options.MemoryBytes = testMemoryBytes
				reader, _ := f.startReader(change.TotalLog, options)
				f.writeWhilePaused(reader, 100)
				if status := f.resumeIndex(reader); status.OverflowCount == 0 || status.RejoinCount != 0 {
					f.Errorf("expected an overflow and no rejoin: %+v", status)
				}
				if openTailCount := f.probes["total"].openTailCount.Load(); openTailCount != 1 {
					f.Errorf("%d tails remain open", openTailCount)
				}
			})
		})
	}
}

func TestCorruptSpoolIsRecomputed(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		reader, _ := f.startReader(change.TotalLog, Options{MemoryBytes: testMemoryBytes, SpoolBytes: 2 << 20})
		f.writeWhilePaused(reader, 100)
		// The offset is inside a value, so only the checksum can detect it.
		reader.spool.mutex.Lock()
		_, err := reader.spool.file.WriteAt([]byte("corrupt"), 200)
		reader.spool.mutex.Unlock()
		f.require(err)
		if status, tailCount := f.resumeIndex(reader), f.probes["total"].tailCount.Load(); status.RejoinCount != 0 || tailCount < 2 {
			f.Errorf("expected a second tail and no rejoin, got %d tails: %+v", tailCount, status)
		}
	})
}

func TestSinkBehindSpoolAndLogRejoinsAsStale(t *testing.T) {
	runWithFixture(t, memorystore.Options{MaxLogRecords: 200}, func(f *fixture) {
		reader, _ := f.startReader(change.TotalLog, Options{MemoryBytes: testMemoryBytes, SpoolBytes: 128 << 10})
		f.writeWhilePaused(reader, 100)
		f.probes["search/0"].isPaused.Store(false)
		time.Sleep(time.Second)
		// Rewriting every row stands in for the repair.
		f.writeRows(100, 100, 10)
		if status := f.resumeIndex(reader); status.RejoinCount != 1 || !f.getState("search/0").Shards[0].Stale || f.getState("shard/0").Shards[0].Stale {
			f.Errorf("expected only the index to rejoin, once: %+v", status)
		}
	})
}

func TestReaderBehindTheLogRejoinsEverySink(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		_, stop := f.startReader(change.TotalLog, Options{})
		f.writeRows(10, 10, 10)
		f.requireCurrent(healthyLag, allSinks...)
		_ = stop()
		f.writeRows(10, 10, 10)
		f.cluster.Total.TruncateLog()
		reader, _ := f.startReader(change.TotalLog, Options{Term: 1})
		time.Sleep(time.Second)
		for _, name := range allSinks {
			if status := getSinkStatus(reader, name); status.RejoinCount != 1 || status.Cursor != 20 || !f.getState(name).Shards[0].Stale {
				f.Errorf("expected a stale sink at the head: %+v", status)
			}
		}
	})
}

func TestRestartedReaderIsNotDelayedByOneSink(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		runWithFixture(t, memorystore.Options{}, func(f *fixture) {
			reader, stop := f.startReader(change.TotalLog, Options{MemoryBytes: testMemoryBytes})
			f.writeWhilePaused(reader, 100)
			_ = stop()
			f.writeRows(50, 50, 10)
			// The index needs nine pages, and the shards one. The second delay is a page of the pass that is cancelled.
			const pageDelay = 100 * time.Millisecond
			f.probes["total"].pageDelay.Store(int64(pageDelay))
			f.probes["search/0"].isDown.Store(isDown)
			reader, _ = f.startReader(change.TotalLog, Options{Term: 1})
			f.requireCurrent(2*pageDelay+healthyLag, "shard/0", "shard/1")

			time.Sleep(2 * minCallTimeout)
			f.cluster.Total.ExpireLog()
			if status := getSinkStatus(reader, "search/0"); isDown == (status.LastError == "") {
				f.Errorf("unexpected status with isDown=%t: %+v", isDown, status)
			}
			f.probes["search/0"].isDown.Store(false)
			if status := f.resumeIndex(reader); status.RejoinCount != 0 {
				f.Errorf("the log was not held for the index: %+v", status)
			}
		})
	}
}

func TestRecordsLargerThanMemoryGetThrough(t *testing.T) {
	for _, spoolBytes := range []int64{0, 1 << 20} {
		runWithFixture(t, memorystore.Options{}, func(f *fixture) {
			reader, _ := f.startReader(change.TotalLog, Options{MemoryBytes: 4 << 10, SpoolBytes: spoolBytes})
			f.probes["search/0"].isPaused.Store(true)
			f.writeRows(20, 20, 100<<10)
			f.resumeIndex(reader)
		})
	}
}
