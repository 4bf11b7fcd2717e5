package rowstore

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/integrity"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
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

func TestBaseRowsAreDeletedOnlyOnceTheCopyHasStopped(t *testing.T) {
	t.Parallel()
	s := &schedule{t: t, reference: startReplica(t, 0), position: 1}
	replica := s.reference
	replica.engine.stop()
	replica.engine.workers.Wait()
	s.add(newEntry(commandJoin, &change.Join{Log: change.TotalLog, Position: 1, Owners: s.getState().ListOwners()}))
	for id := range int64(minCopyChunkCount) {
		row := change.Row{Key: newKey(0, id), Value: newValue("copied"), Version: change.Version{Epoch: 1, Position: 1}}
		chunk := &change.Chunk{Range: change.KeyRange{Start: row.Key, End: newKey(0, id+1)}, Snapshots: s.listSnapshots()}
		replica.mustApply(newChunkEntry(t, replica.id, 0, chunk, []change.Row{row}))
	}
	deletion := s.appendSourceRecord(change.RecordDelete)
	deletion.Key = newKey(0, 1)
	s.stream(deletion)
	s.add(newEntry(commandRaiseFloors, &versionList{{Version: deletion.Version}}))
	replica.flush()
	// A time in the future stays recent however slowly the test runs.
	for i, age := range []time.Duration{-time.Hour, copyIdleTimeout} {
		replica.engine.ingester.lastChunkAt = time.Now().Add(-age)
		requireNoError(t, replica.engine.collectGarbage(t.Context()))
		if count := replica.view.Load().tombstoneCount; count != int64(1-i) {
			t.Fatalf("%d tombstones are left %s after the last chunk, expected %d", count, age, 1-i)
		}
	}
}

func TestMergeWithPendingDeletionsRewritesNoOtherGroup(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	replica := startMergingReplica(t, options)
	defer replica.stop()
	base, expected := replica.engine.base, map[string]change.Row{}
	copySingleRowChunks(t, replica, 20, expected)
	otherKey := appendBaseKey(nil, replica.id+1, 0, []byte("deleted"))
	requireNoError(t, base.Set(append(otherKey, 0), []byte("row"), pebble.NoSync))
	requireNoError(t, base.Set(otherKey, []byte("row"), pebble.NoSync))
	requireNoError(t, base.Compact(t.Context(), otherKey, getAllBaseSpan(replica.id+1).End, false))
	getLastFile := func() pebble.SSTableInfo {
		levels, err := base.SSTables()
		requireNoError(t, err)
		files := levels[len(levels)-1]
		return files[len(files)-1]
	}
	before := getLastFile()
	requireNoError(t, base.Delete(otherKey, pebble.NoSync))
	requireNoError(t, (&consolidator{engine: replica.engine}).mergeSmallFiles(t.Context()))
	if count := base.Metrics().Levels[6].TablesCount; count > 2 {
		t.Fatalf("the last level has %d files after the merge, expected one per group", count)
	}
	if after := getLastFile(); after.FileNum != before.FileNum {
		t.Fatalf("the other group's file %v was rewritten as %v", before.FileNum, after.FileNum)
	}
	assertEqualRows(t, replica.listRows(), expected)
}

// startMergingReplica returns a shard that has joined the stream, and runs no background work by itself.
func startMergingReplica(t *testing.T, options Options) *testReplica {
	options.maxBaseFileCount = 4
	replica := openReplica(t, options, 0)
	replica.engine.stop()
	replica.engine.workers.Wait()
	join := &change.Join{Log: change.TotalLog, Position: 1, Owners: []change.Ownership{{Epoch: 1}}}
	replica.mustApply(newEntry(commandJoin, join))
	return replica
}

// copySingleRowChunks copies the next chunkCount rows after those in expected, and adds them to it.
func copySingleRowChunks(t *testing.T, replica *testReplica, chunkCount int, expected map[string]change.Row) {
	version := change.Version{Epoch: 1, Position: 1}
	for range chunkCount {
		id := int64(len(expected))
		row := change.Row{Key: newKey(0, id), Value: newValue("copied"), Version: version}
		chunk := &change.Chunk{
			Range:     change.KeyRange{Start: row.Key, End: newKey(0, id+1)},
			Snapshots: []change.Snapshot{{Low: version, High: version}},
		}
		replica.mustApply(newChunkEntry(t, replica.id, 0, chunk, []change.Row{row}))
		expected[string(row.Key)] = row
	}
}

func TestRepeatedMergesUnderASnapshotKeepEveryRow(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	replica := startMergingReplica(t, options)
	defer replica.stop()
	expected := map[string]change.Row{}
	for range 4 {
		copySingleRowChunks(t, replica, 10, expected)
		snapshot := replica.engine.base.NewSnapshot()
		requireNoError(t, (&consolidator{engine: replica.engine}).mergeSmallFiles(t.Context()))
		requireNoError(t, snapshot.Close())
		assertEqualRows(t, replica.listRows(), expected)
		if count := replica.engine.base.Metrics().Total().TablesCount; count != 1 {
			t.Fatalf("the base layer has %d files after a merge, expected 1", count)
		}
	}
}

// deleteCopiedRow plants the loss of a row, as a faulty rewrite would cause it.
func deleteCopiedRow(replica *testReplica) error {
	base := replica.engine.base
	return errors.Join(base.Delete(appendBaseKey(nil, replica.id, 0, newKey(0, 3)), pebble.NoSync), base.Flush())
}

func TestMergeThatLosesARowStopsTheReplica(t *testing.T) {
	t.Parallel()
	options, fatalErrors := newTestOptions(t), make(chan error, 1)
	options.FS, options.OnFatal = vfs.NewMem(), func(err error) { fatalErrors <- err }
	replica := startMergingReplica(t, options)
	copySingleRowChunks(t, replica, 10, map[string]change.Row{})
	source := mergeSource{replica.table, replica.view.Load()}
	if source.runChecked(getBaseSpan(replica.id, 0), func() error { return deleteCopiedRow(replica) }) == nil {
		t.Fatal("the merge succeeded, although it lost a row")
	}
	if err := <-fatalErrors; !integrity.IsDamage(err) {
		t.Fatalf("the node stops with %v, expected damage", err)
	}
	if _, err := replica.openLayerSnapshot(); err == nil {
		t.Error("the replica serves a scan")
	}
	release := &change.Ownership{Epoch: change.InitialEpoch + 1}
	if replica.Apply([]replication.Command{{Data: newEntry(commandRelease, release).command}}, 100) == nil {
		t.Error("the replica applies a command")
	}
}

func TestInterruptedMergeIsCheckedAtTheNextOpen(t *testing.T) {
	t.Parallel()
	for _, losesRow := range []bool{false, true} {
		options, disk := newTestOptions(t), vfs.NewCrashableMem()
		options.FS = disk
		replica := startMergingReplica(t, options)
		copySingleRowChunks(t, replica, 10, map[string]change.Row{})
		replica.flush()
		errPowerLoss := errors.New("power loss")
		err := mergeSource{replica.table, replica.view.Load()}.runChecked(getBaseSpan(replica.id, 0), func() error {
			if losesRow {
				requireNoError(t, deleteCopiedRow(replica))
			}
			options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
			return errPowerLoss
		})
		if !errors.Is(err, errPowerLoss) {
			t.Fatal(err)
		}
		replica.stop()
		engine, err := Open(options)
		requireNoError(t, err)
		if _, err := engine.openTable(replica.group); integrity.IsDamage(err) != losesRow || (err != nil) != losesRow {
			t.Errorf("the open returned %v; the merge has lost a row: %t", err, losesRow)
		}
		requireNoError(t, engine.Close())
	}
}

func TestTableThatIsReplacedDuringAMergeIsNotDamaged(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	replica := startMergingReplica(t, options)
	copySingleRowChunks(t, replica, 10, map[string]change.Row{})
	source := mergeSource{replica.table, replica.view.Load()}
	requireNoError(t, source.runChecked(getBaseSpan(replica.id, 0), replica.Destroy))
	replica.stop()
	openReplica(t, options, 0).stop()
}
