package rowstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestReplayIngestsOnlyTheChunksThatTheBaseLayerLacks(t *testing.T) {
	t.Parallel()
	const chunkCount, chunkRowCount = 8, 3
	disk, options := vfs.NewCrashableMem(), newTestOptions(t)
	options.FS = disk
	replica := openReplica(t, options, 0)
	defer replica.stop()
	replica.engine.stop()
	replica.engine.workers.Wait()
	join := &change.Join{Log: change.TotalLog, Position: 1, Owners: []change.Ownership{{Epoch: 1}}}
	replica.mustApply(newEntry(commandJoin, join))
	replica.flush()
	expected, version := map[string]change.Row{}, change.Version{Epoch: 1, Position: 1}
	var entries []testEntry
	for start := int64(0); start < chunkCount*chunkRowCount; start += chunkRowCount {
		var rows []change.Row
		for id := start; id < start+chunkRowCount; id++ {
			row := change.Row{Key: newKey(0, id), Value: newValue("copied"), Version: version}
			rows, expected[string(row.Key)] = append(rows, row), row
		}
		chunk := &change.Chunk{
			Range:     change.KeyRange{Start: newKey(0, start), End: newKey(0, start+chunkRowCount)},
			Snapshots: []change.Snapshot{{Low: version, High: version}},
		}
		entries = append(entries, newChunkEntry(t, replica.id, 0, chunk, rows))
	}
	// The last chunk is not applied, the first loses its last row, and the second gets another value.
	replica.applyEntries(entries[:chunkCount-1]...)
	base := replica.engine.base
	requireNoError(t, base.Delete(appendBaseKey(nil, replica.id, 0, newKey(0, chunkRowCount-1)), pebble.NoSync))
	changed := appendStoredRow(nil, &change.Row{Value: newValue("changed"), Version: version})
	requireNoError(t, base.Set(appendBaseKey(nil, replica.id, 0, newKey(0, chunkRowCount)), changed, pebble.NoSync))
	requireNoError(t, base.Flush())

	options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	restarted := openReplica(t, options, 0)
	defer restarted.stop()
	if index := restarted.AppliedIndex(); index != 1 {
		t.Fatalf("the replay starts after entry %d, expected 1", index)
	}
	restarted.applyEntries(entries...)
	assertEqualRows(t, restarted.listRows(), expected)
	if count := restarted.engine.base.Metrics().Total().TablesIngested; count != 3 {
		t.Fatalf("the replay ingested %d chunks, expected 3", count)
	}
}
