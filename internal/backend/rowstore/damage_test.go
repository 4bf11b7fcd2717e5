package rowstore

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A collection round loads its view first. The first chunk, a floor raise and a flush then precede its next step.
func TestCollectionWithAViewFromBeforeTheFirstChunkKeepsTheRowDeleted(t *testing.T) {
	t.Parallel()
	replica := startReplica(t, 0)
	replica.engine.stop()
	replica.engine.workers.Wait()
	copied, deleted := change.Version{Epoch: 1, Position: 1}, change.Version{Epoch: 1, Position: 2}
	replica.mustApply(newEntry(commandJoin, &change.Join{
		Log: change.TotalLog, Position: 1, Owners: []change.Ownership{{Epoch: change.InitialEpoch}},
	}))
	tombstone := change.Record{
		Position: 2, Kind: change.RecordDelete, Origin: change.TotalLog, Version: deleted, Key: newKey(0, 1),
	}
	replica.mustApply(newEntry(commandBatch, &change.Batch{
		Log: change.TotalLog, Page: change.Page{After: 1, Through: 2, Records: []change.Record{tombstone}},
	}))
	outdated := new(*replica.view.Load())
	outdated.replaced = make(chan struct{})

	chunk := &change.Chunk{Snapshots: []change.Snapshot{{Low: copied, High: copied}}}
	rows := []change.Row{{Key: tombstone.Key, Value: newValue("copied"), Version: copied}}
	replica.mustApply(newChunkEntry(t, replica.id, 0, chunk, rows))
	replica.mustApply(newEntry(commandRaiseFloors, &versionList{{Version: deleted}}))
	replica.flush()
	current := replica.view.Swap(outdated)
	requireNoError(t, replica.engine.collectGarbage(t.Context()))
	replica.view.CompareAndSwap(outdated, current)
	assertEqualRows(t, replica.listRows(), nil)

	requireNoError(t, replica.engine.collectGarbage(t.Context()))
	assertEqualRows(t, replica.listRows(), nil)
	if count := replica.view.Load().tombstoneCount; count != 0 {
		t.Fatalf("%d tombstones are left after the next round, expected 0", count)
	}
}

func listDataFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	requireNoError(t, err)
	return slices.DeleteFunc(paths, func(path string) bool { return !isDataFile(path) })
}

func TestOpenRefusesEveryDamagedManifestAndDeletesNothing(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS, options.Directory = vfs.Default, t.TempDir()
	replica := startCopiedShard(t, options, 100)
	replica.flush()
	replica.mustApply(newEntry(commandHold, new(number(0))))
	expectedRows := maps.Clone(replica.listRows())
	replica.stop()
	expectedFiles := listDataFiles(t, options.Directory)

	for _, layer := range []string{"live", "base"} {
		paths, err := filepath.Glob(filepath.Join(options.Directory, layer, "MANIFEST-*"))
		requireNoError(t, err)
		path := slices.Max(paths)
		intact, err := os.ReadFile(path)
		requireNoError(t, err)
		for offset := len(intact) - 1; offset >= 0; offset -= 5 {
			flipped := slices.Clone(intact)
			flipped[offset] ^= 1 << (offset % 8)
			for name, data := range map[string][]byte{"flipped": flipped, "truncated": intact[:offset]} {
				requireNoError(t, os.WriteFile(path, data, 0o600))
				if _, err := Open(options); !failure.Is(err, failure.Corrupt) {
					t.Fatalf("Open with %s %s at offset %d returned %v, expected Corrupt", path, name, offset, err)
				}
			}
		}
		requireNoError(t, os.WriteFile(path, intact, 0o600))
	}
	if files := listDataFiles(t, options.Directory); !slices.Equal(files, expectedFiles) {
		t.Fatalf("the data files are %v, expected %v", files, expectedFiles)
	}
	replica = openReplica(t, options, 0)
	defer replica.stop()
	assertEqualRows(t, replica.listRows(), expectedRows)
}
