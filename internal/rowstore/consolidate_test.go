package rowstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/change"
)

func TestSmallChunksAreMergedExceptAcrossAMissingOne(t *testing.T) {
	t.Parallel()
	const chunkCount, missingID = 60, 20
	options := newTestOptions(t)
	options.FS, options.maxBaseFileCount = vfs.NewMem(), 4
	replica := openReplica(t, options, 0)
	defer replica.stop()
	replica.engine.stop()
	replica.engine.workers.Wait()
	join := &change.Join{Log: change.TotalLog, Position: 1, Owners: []change.Ownership{{Epoch: 1}}}
	replica.mustApply(newEntry(commandJoin, join))
	expected, version := map[string]change.Row{}, change.Version{Epoch: 1, Position: 1}
	for id := range int64(chunkCount) {
		if id == missingID {
			continue
		}
		row := change.Row{Key: newKey(0, id), Value: newValue("copied"), Version: version}
		chunk := &change.Chunk{
			Range:     change.KeyRange{Start: row.Key, End: newKey(0, id+1)},
			Snapshots: []change.Snapshot{{Low: version, High: version}},
		}
		replica.mustApply(newChunkEntry(t, replica.id, 0, chunk, []change.Row{row}))
		expected[string(row.Key)] = row
	}
	for _, expectedCount := range []int64{chunkCount - 1, missingID + 1, 2} {
		if count := replica.engine.base.Metrics().Total().TablesCount; count != expectedCount {
			t.Fatalf("the base layer has %d files, expected %d", count, expectedCount)
		}
		requireNoError(t, (&consolidator{engine: replica.engine}).mergeSmallFiles(t.Context()))
		assertEqualRows(t, replica.listRows(), expected)
	}
}
