package conformance

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// RunSink runs the sink suite. Each subtest calls newSink once.
func RunSink(t *testing.T, newSink func(t *testing.T) Sink) {
	for _, test := range []struct {
		name string
		run  func(*sinkFixture)
	}{
		{"StreamIsIdempotent", testStreamIsIdempotent},
		{"StreamRejectsGapsAndOldReaders", testStreamRejectsGapsAndOldReaders},
		{"LateChunkLosesToNewerChanges", testLateChunkLosesToNewerChanges},
		{"ChunkBelowFloorIsRejected", testChunkBelowFloorIsRejected},
		{"ChunkWaitsForTheStream", testChunkWaitsForTheStream},
		{"OverlappingChunks", testOverlappingChunks},
		{"GapIsRepairedByPatches", testGapIsRepairedByPatches},
		{"LatePatchLosesToNewerChanges", testLatePatchLosesToNewerChanges},
		{"ResetDiscardsRows", testResetDiscardsRows},
		{"StoppedSinkAnswersNothing", testStoppedSinkAnswersNothing},
		{"EarlierSplitHasNoEffect", testEarlierSplitHasNoEffect},
		{"RebuildDiscardsOnce", testRebuildDiscardsOnce},
		{"IndexFollowsMigrations", testIndexFollowsMigrations},
		{"CompareReturnsMismatchedBuckets", testCompareReturnsMismatchedBuckets},
		{"CompareReadsRangesAndKeys", testCompareReadsRangesAndKeys},
		{"OldWritesAfterDeleteAndRestart", testOldWritesAfterDeleteAndRestart},
		{"RandomScheduleMatchesModel", testRandomScheduleMatchesModel},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(newSinkFixture(t, newSink(t))) })
	}
}

var wholeTable = change.KeyRange{}

func testStreamIsIdempotent(f *sinkFixture) {
	first, second, reinserted := newRow(0, 1, 1, change.Version{}), newRow(0, 1, 2, change.Version{}), newRow(0, 2, 3, change.Version{})
	early := f.appendChanges(&first, new(newRow(0, 2, 1, change.Version{})), new(newRow(0, 3, 1, change.Version{})))
	late := f.appendChanges(&second, new(newTombstone(2, change.Version{})), &reinserted, new(newTombstone(3, change.Version{})))
	overlapping := &change.Batch{Log: change.TotalLog, ReaderTerm: 1, Page: change.Page{After: early.After, Through: late.Through, Records: slices.Concat(early.Records, late.Records)}}
	for _, batch := range []*change.Batch{early, early, overlapping, late, early} {
		f.applyBatch(batch)
	}
	f.assertRows(second, reinserted)
	f.assertAbsent(3, 0)
	f.assertAbsent(4, failure.NotReady)

	// A batch without records moves the cursor.
	f.applyBatch(&change.Batch{Log: change.TotalLog, ReaderTerm: 1, Page: change.Page{After: f.position, Through: f.position + 50}})
	if !f.getState(f.Sink).HasPassed(change.ShardVersion{Version: newVersion(f.position + 50)}) {
		f.Fatal("the state does not show the last batch")
	}
}

func testStreamRejectsGapsAndOldReaders(f *sinkFixture) {
	first := newRow(0, 1, 1, change.Version{})
	next, skipping := f.appendChanges(&first), f.appendChanges(new(newRow(0, 2, 1, change.Version{})))
	_, err := f.Apply(f.ctx, skipping)
	f.assertCode(err, failure.Gap)
	next.ReaderTerm = 2
	f.applyBatch(next)
	_, err = f.Apply(f.ctx, skipping)
	f.assertCode(err, failure.Superseded)
	f.assertRows(first)
}

func testLateChunkLosesToNewerChanges(f *sinkFixture) {
	updated := f.streamPut(1, -1)
	f.streamDelete(2)
	f.streamDelete(3)
	reinserted := f.streamPut(3, -1)
	for range 2 {
		f.require(f.commitChunk(wholeTable, joinPosition, newOldRow(1), newOldRow(2), newOldRow(3), newOldRow(4), newOldRow(5)))
		f.assertRows(updated, reinserted, newOldRow(4), newOldRow(5))
	}
	f.assertAbsent(2, 0)
	f.assertAbsent(6, 0)
	f.streamDelete(4)
	f.assertRows(updated, reinserted, f.streamPut(5, -1))
}

func testChunkBelowFloorIsRejected(f *sinkFixture) {
	f.assertCode(f.commitChunk(wholeTable, joinPosition-1, newOldRow(1)), failure.BelowFloor)
	f.assertRows()
	if f.CollectTombstones == nil {
		return
	}
	lower, upper := change.KeyRange{End: newKey(0, 5)}, change.KeyRange{Start: newKey(0, 5)}
	f.require(f.commitChunk(lower, joinPosition, newOldRow(1), newOldRow(2)))
	f.streamDelete(1)
	f.streamDelete(6)
	f.CollectTombstones()
	f.assertCode(f.commitChunk(upper, joinPosition, newOldRow(6), newOldRow(7)), failure.BelowFloor)
	f.assertRows(newOldRow(2))
	f.assertAbsent(1, 0)
	f.require(f.commitChunk(upper, f.position, newOldRow(7)))
	f.assertRows(newOldRow(2), newOldRow(7))
}

func testChunkWaitsForTheStream(f *sinkFixture) {
	// The chunk lacks row 1, whose put the stream has yet to deliver, followed by its delete.
	put, deletion := f.appendChanges(new(newRow(0, 1, 1, change.Version{}))), f.appendChanges(new(newTombstone(1, change.Version{})))
	f.require(f.assertWaits(func() error { return f.commitChunk(wholeTable, deletion.Through, newOldRow(2)) }, func() {
		f.assertAbsent(1, failure.NotReady)
		f.applyBatch(put)
		if len(f.getShard().Copied) != 0 {
			f.Error("the range is copied before the stream has passed the chunk's snapshot")
		}
		f.applyBatch(deletion)
	}))
	f.assertRows(newOldRow(2))
}

func testOverlappingChunks(f *sinkFixture) {
	middle := change.KeyRange{Start: newKey(0, 2), End: newKey(0, 5)}
	changed := f.streamPut(3, -1)
	f.streamDelete(4)
	f.require(f.commitChunk(middle, f.position, newOldRow(2), changed))
	f.require(f.commitChunk(change.KeyRange{Start: newKey(0, 9)}, f.position))
	f.assertAbsent(1, failure.NotReady)
	f.assertAbsent(9, 0)
	if copied := f.getShard().Copied; !copied.Covers(middle) || copied.Contains(newKey(0, 5)) {
		f.Fatalf("the copied ranges are %x", copied)
	}
	f.require(f.commitChunk(wholeTable, joinPosition, newOldRow(1), newOldRow(2), newOldRow(3), newOldRow(4), newOldRow(5)))
	f.assertRows(newOldRow(1), newOldRow(2), changed, newOldRow(5))
}

func testGapIsRepairedByPatches(f *sinkFixture) {
	f.require(f.commitChunk(wholeTable, joinPosition, newOldRow(1), newOldRow(2), newOldRow(3)))
	f.streamDelete(3)
	f.streamPut(4, 0)
	beforeGap := f.position
	updated, reinserted, inserted := newRow(0, 1, -1, newVersion(beforeGap+1)), newRow(0, 3, -1, newVersion(beforeGap+2)), newRow(0, 5, -1, newVersion(beforeGap+3))
	f.join(beforeGap + 10)
	if shard := f.getShard(); !shard.Stale || len(shard.Copied) != 0 {
		f.Fatalf("the shard's state after a gap is %+v", shard)
	}
	f.assertCode(f.commitChunk(wholeTable, f.position), failure.NeedsRepair)
	f.assertCode(f.Repair(f.ctx, &change.Patch{Snapshots: newSnapshots(beforeGap), Completed: []change.KeyRange{wholeTable}}), failure.BelowFloor)
	low := newVersion(f.position)
	patch := &change.Patch{Snapshots: newSnapshots(f.position), Rows: []change.Row{updated, newTombstone(2, low), reinserted, newTombstone(4, low), inserted}}
	for range 2 {
		f.require(f.Repair(f.ctx, patch))
		f.assertRows(updated, reinserted, inserted)
	}
	f.assertAbsent(6, failure.NotReady)
	state, err := f.GetState(f.ctx)
	f.require(err)
	f.require(f.Repair(f.ctx,
		&change.Patch{Snapshots: patch.Snapshots, Completed: []change.KeyRange{wholeTable}, Revisions: state.SumRevisions(patch.Snapshots)}))
	if shard := f.getShard(); shard.Stale || !shard.Copied.Covers(wholeTable) {
		f.Fatalf("the shard's state after the repair is %+v", shard)
	}
	f.assertAbsent(2, 0)
}

func testLatePatchLosesToNewerChanges(f *sinkFixture) {
	f.require(f.commitChunk(wholeTable, joinPosition, newOldRow(1), newOldRow(2), newOldRow(4)))
	// A patch replaces a row with the same or a higher version, if that is not above its snapshot.
	corrected, downgraded := newRow(0, 4, -1, newOldRow(4).Version), newRow(0, 5, -1, newVersion(1))
	f.streamPut(5, 0)
	patch := &change.Patch{Snapshots: newSnapshots(f.position), Rows: []change.Row{newOldRow(1), newOldRow(2), newTombstone(3, newVersion(f.position)), corrected, downgraded}}
	updated, inserted := f.streamPut(1, -1), f.streamPut(3, -1)
	f.streamDelete(2)
	f.require(f.Repair(f.ctx, patch))
	f.assertRows(updated, inserted, corrected, downgraded)

	batch := f.appendChanges(&updated)
	f.require(f.assertWaits(func() error { return f.Repair(f.ctx, &change.Patch{Snapshots: newSnapshots(batch.Through)}) }, func() { f.applyBatch(batch) }))
}

func testResetDiscardsRows(f *sinkFixture) {
	f.require(f.commitChunk(wholeTable, joinPosition, newOldRow(1), newOldRow(2)))
	streamed := f.streamPut(3, 0)
	f.require(f.Reset(f.ctx, &change.Reset{Discard: true}))
	f.assertRows()
	f.assertAbsent(1, failure.NotReady)
	f.assertCode(f.commitChunk(wholeTable, joinPosition, newOldRow(1), newOldRow(2)), failure.BelowFloor)
	snapshot := f.position
	f.streamDelete(2)
	f.require(f.commitChunk(wholeTable, snapshot, newOldRow(1), newOldRow(2), streamed))
	f.assertRows(newOldRow(1), streamed)

	f.require(f.Reset(f.ctx, &change.Reset{}))
	f.assertRows(newOldRow(1), streamed)
	if shard := f.getShard(); !shard.Stale || len(shard.Copied) != 0 {
		f.Fatalf("the shard's state after a reset that keeps rows is %+v", shard)
	}
}

func testOldWritesAfterDeleteAndRestart(f *sinkFixture) {
	if f.Restart == nil {
		f.Skip("the sink has no durable state")
	}
	lower := change.KeyRange{End: newKey(0, 5)}
	f.require(f.commitChunk(lower, joinPosition, newOldRow(1), newOldRow(2)))
	old := newRow(0, 6, -1, change.Version{})
	oldBatch := f.appendChanges(&old)
	f.applyBatch(oldBatch)
	f.streamDelete(6)
	f.streamDelete(1)
	kept := f.streamPut(7, 0)
	f.Sink = f.Restart()
	if state := f.getState(f.Sink); state.FindCursor(change.TotalLog).Position != f.position || !state.FindShard(0).Copied.Covers(lower) {
		f.Fatalf("the state after the restart is %+v", state)
	}
	f.applyBatch(oldBatch)
	f.require(f.commitChunk(wholeTable, oldBatch.Through, newOldRow(1), newOldRow(2), old))
	f.require(f.Repair(f.ctx, &change.Patch{Snapshots: newSnapshots(oldBatch.Through), Rows: []change.Row{newOldRow(1), old}}))
	f.assertRows(newOldRow(2), kept)
}

// testRandomScheduleMatchesModel interleaves a stream with chunks that were read at earlier positions.
func testRandomScheduleMatchesModel(f *sinkFixture) {
	const rangeCount, rangeLength = 8, 25
	random := rand.New(rand.NewPCG(1, 1))
	model := map[int]change.Row{}
	for id := 0; id < rangeCount*rangeLength; id += 2 {
		model[id] = newOldRow(id)
	}
	listRows := func(first, end int) (rows []change.Row) {
		for _, id := range slices.Sorted(maps.Keys(model)) {
			if first <= id && id < end {
				rows = append(rows, model[id])
			}
		}
		return rows
	}
	var heldChunks []func() error
	for _, index := range random.Perm(rangeCount) {
		first, end, position := index*rangeLength, (index+1)*rangeLength, f.position
		rows := listRows(first, end)
		heldChunks = append(heldChunks, func() error {
			return f.commitChunk(change.KeyRange{Start: newKey(0, first), End: newKey(0, end)}, position, rows...)
		})
		var changes []*change.Row
		for range 40 {
			id := random.IntN(rangeCount * rangeLength)
			row := newRow(0, id, random.IntN(1000), newVersion(f.position+uint64(len(changes))+1))
			row.Deleted = random.IntN(3) == 0
			if model[id], changes = row, append(changes, &row); row.Deleted {
				delete(model, id)
			}
		}
		f.applyBatch(f.appendChanges(changes...))
		f.require(heldChunks[random.IntN(len(heldChunks))]())
	}
	for _, commit := range heldChunks {
		f.require(commit())
	}
	f.assertRows(listRows(0, rangeCount*rangeLength)...)
}
