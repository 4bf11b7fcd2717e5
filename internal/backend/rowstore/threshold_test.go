package rowstore

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

func listSnapshotRows(t *testing.T, layers *layerSnapshot) map[string]change.Row {
	rows, work := map[string]change.Row{}, admission.NewWork(t.Context(), admission.Bulk)
	requireNoError(t, layers.visitRows(work, change.KeyRange{}, math.MaxInt, func(row *change.Row) (bool, error) {
		rows[string(row.Key)] = cloneRow(row)
		return true, nil
	}))
	return rows
}

// streamRows sends a record for each id, which is a deletion if value is nil, and applies the same to expected.
func streamRows(replica *testReplica, ids []int64, value []byte, expected map[string]change.Row) change.Version {
	state := &replica.view.Load().state
	version := state.GetCheckpoint(&state.Shards[0])
	for step := range slices.Chunk(ids, 4096) {
		batch := change.Batch{Log: change.TotalLog, Page: change.Page{After: version.Position}}
		for _, id := range step {
			version.Position++
			record := change.Record{
				Position: version.Position, Kind: change.RecordPut, Origin: change.TotalLog, Version: version,
				Key: newKey(0, id), Value: value,
			}
			expected[string(record.Key)] = record.ToRow()
			if value == nil {
				record.Kind = change.RecordDelete
				delete(expected, string(record.Key))
			}
			batch.Records = append(batch.Records, record)
		}
		batch.Through = version.Position
		replica.mustApply(newEntry(commandBatch, &batch))
	}
	return version
}

func TestCollectionAndSweepContinueOverSeveralRounds(t *testing.T) {
	t.Parallel()
	const deletedCount, replacedCount, unchangedCount = collectionStepCount + 300, 900, 300
	const rowCount = deletedCount + replacedCount + unchangedCount
	options := newTestOptions(t)
	options.FS, options.maxCollectedCount, options.sweepRate = vfs.NewMem(), collectionStepCount+100, 600
	replica := startCopiedShard(t, options, rowCount)
	defer func() { replica.stop() }()
	replica.engine.stopWorkers()
	ids := make([]int64, rowCount)
	for i, id := range rand.New(rand.NewPCG(1, 2)).Perm(rowCount) {
		ids[i] = int64(id)
	}
	expected := replica.listRows()
	floor := streamRows(replica, ids[:deletedCount], nil, expected)
	for range 2 {
		streamRows(replica, ids[deletedCount:][:replacedCount], newValue("streamed"), expected)
	}
	replica.mustApply(newEntry(commandRaiseFloors, &versionList{{Version: floor}}))
	layers, err := replica.openLayerSnapshot()
	requireNoError(t, err)
	// The first round starts the sweep, which needs two more.
	for round, tombstoneCount := range []int64{200, 0, 0} {
		replica.flush()
		requireNoError(t, replica.engine.collectGarbage(t.Context()))
		actualCount, isSweeping := replica.view.Load().tombstoneCount, replica.collector.sweepKey != nil
		if actualCount != tombstoneCount || isSweeping != (round < 2) {
			t.Errorf("round %d left %d tombstones, expected %d, with isSweeping = %t",
				round, actualCount, tombstoneCount, isSweeping)
		}
	}
	snapshotRows := listSnapshotRows(t, layers)
	requireNoError(t, layers.Close())
	assertModelRows(t, "a snapshot from before the collection", snapshotRows, expected)
	replica.stop()
	replica = openReplica(t, options, 0)
	assertModelRows(t, "a scan after a restart", replica.listRows(), expected)
	if baseCount := countKeys(t, replica.engine.base, getAllBaseSpan(replica.id)); baseCount != unchangedCount {
		t.Fatalf("the base layer has %d rows, expected %d", baseCount, unchangedCount)
	}
}

func TestRestoreOfSeveralStagedFilesKeepsEveryRow(t *testing.T) {
	t.Parallel()
	const valueBytes = 32 << 10
	options := newTestOptions(t)
	options.FS, options.stagedFileBytes = vfs.NewMem(), sectionBytes/2
	source := startCopiedShard(t, options, 300)
	defer source.stop()
	expected, random, value := source.listRows(), rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for id := range int64(3 * sectionBytes / valueBytes) {
		_, _ = random.Read(value)
		streamRows(source, []int64{2 * id}, newValue(string(value)), expected)
	}
	encoded := captureSnapshot(t, source)

	options.FS = vfs.NewMem()
	receiver := openReplica(t, options, 0)
	defer receiver.stop()
	requireNoError(t, receiver.Restore(bytes.NewReader(encoded), source.AppliedIndex()))
	if fileCount := receiver.engine.live.Metrics().Total().TablesIngested; fileCount < 2 {
		t.Fatalf("the live layer ingested %d files, expected at least 2", fileCount)
	}
	assertModelRows(t, "a scan after the restore", receiver.listRows(), expected)
}
