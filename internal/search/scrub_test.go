package search

import (
	"runtime"
	"testing"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
)

func TestWriteToAMappedSegmentStopsTheReplicaBeforeItsNextAnswer(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs inotify")
	}
	t.Parallel()
	r, path := newReplicaOnDisk(t, nil)
	requireNoError(t, r.checkUnmodified())
	flipBit(t, path, 9)
	assertError(t, r.checkUnmodified(), failure.Corrupt, path)
	assertError(t, r.streamRows(listShipments(0, 1)), failure.Corrupt, "search/0 stopped")
}

// A segment of an in-memory file system is on the heap, where it can change without a write to its file.
func TestScrubberFindsDamageThatNoWriteCaused(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, Options{Schema: shipments, ShardCount: benchmarkShards}, smallLimits)
	requireNoError(t, r.commitEntry(r.encodeChunk(change.KeyRange{}, listShipments(0, 90))))
	r.waitUntilIdle()
	requireNoError(t, r.scrubSegment(0))
	requireNoError(t, r.runLocked(func() error {
		data := r.index.runs[0].parts[0].file.data
		data[len(data)-9] ^= 1
		return nil
	}))
	assertError(t, r.scrubSegment(0), failure.Corrupt, "checksum")
	assertError(t, r.streamRows(listShipments(0, 1)), failure.Corrupt, "search/0 stopped")
}
