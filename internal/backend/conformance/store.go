package conformance

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// RunStore runs the suite for stores that can be a write side. Each subtest calls newStores once.
// A shard store must pass RunSink too.
func RunStore(t *testing.T, newStores func(t *testing.T) Stores) {
	for _, test := range []struct {
		name string
		run  func(*storeFixture)
	}{
		{"LogHasEveryWriteInOrder", testLogHasEveryWriteInOrder},
		{"ScansCoverTheTable", testScansCoverTheTable},
		{"ReadRowsReturnsTombstones", testReadRowsReturnsTombstones},
		{"OnlyTheOwnerServes", testOnlyTheOwnerServes},
		{"FirstOfReleaseAndAbortStands", testFirstOfReleaseAndAbortStands},
		{"AbortAndCutoverExcludeEachOther", testAbortAndCutoverExcludeEachOther},
		{"OnlyTheCurrentCommandHoldsOrReleasesTheLog", testOnlyTheCurrentCommandHoldsOrReleasesTheLog},
		{"RetriesSurviveHandoffs", testRetriesSurviveHandoffs},
		{"CancelledAttemptIsRefusedOnEitherSide", testCancelledAttemptIsRefusedOnEitherSide},
		{"RetryOfALostWriteIsAppliedAgain", testRetryOfALostWriteIsAppliedAgain},
		{"CutoverRebuildAndRollback", testCutoverRebuildAndRollback},
	} {
		t.Run(test.name, func(t *testing.T) {
			stores := newStores(t)
			test.run(newStoreFixture(newFixture(t), stores))
		})
	}
}

func testLogHasEveryWriteInOrder(f *storeFixture) {
	f.require(f.Total.Retain(f.ctx, 0))
	start := f.getState(f.Total).Head
	writes := []*change.Write{newPut(0, 1, 1), newPut(1, 2, 2), newPut(0, 1, 3), newDelete(1, 2)}
	var versions []change.Version
	for i, outcome := range []change.Outcome{change.OutcomeCreated, change.OutcomeCreated, change.OutcomeUpdated, change.OutcomeDeleted} {
		versions = append(versions, f.write(writes[i], outcome).Version)
	}
	errDone := errors.New("all records were received")
	tail := func(after uint64, recordCount int) (records []change.Record) {
		err := f.Total.Tail(f.ctx, after, func(page change.Page) error {
			if page.After != after || page.Through < after {
				f.Errorf("got the page (%d, %d] after position %d", page.After, page.Through, after)
			}
			after = page.Through
			records = append(records, slices.DeleteFunc(slices.Clone(page.Records), func(record change.Record) bool { return !record.IsRow() })...)
			if len(records) >= recordCount {
				return errDone
			}
			return nil
		})
		if len(records) != recordCount {
			f.Fatalf("Tail returned %d row records and error %v, expected %d", len(records), err, recordCount)
		}
		return records
	}
	records := tail(start, len(writes))
	for i, record := range records {
		isDelete := writes[i].Operation == change.OperationDelete
		if !bytes.Equal(record.Key, writes[i].Key) || !bytes.Equal(record.Value, writes[i].Value) || (record.Kind == change.RecordDelete) != isDelete ||
			record.Origin != change.TotalLog || record.Shard != table.ComputeShard(record.Key, ShardCount) ||
			record.Version != newVersion(record.Position) || f.Total.HasRowVersions() && record.Version != versions[i] || i > 0 && record.Position <= records[i-1].Position {
			f.Fatalf("record %d is %+v, expected the write %+v", i, record, writes[i])
		}
	}
	if resumed := tail(records[1].Position, 2); resumed[0].Position != records[2].Position {
		f.Fatalf("the resumed tail starts at position %d, expected %d", resumed[0].Position, records[2].Position)
	}
	if head := f.getState(f.Total).Head; head < records[3].Position {
		f.Fatalf("the head is %d, below the last record's position %d", head, records[3].Position)
	}
	f.require(f.Total.ReleaseLog(f.ctx))
}

// scanRange returns the rows of a scan of the total table, and checks them against its result.
func (f *storeFixture) scanRange(scan *change.Scan) ([]change.Row, change.ScanResult) {
	f.Helper()
	var rows []change.Row
	result, err := f.Total.Scan(f.ctx, scan, func(page []change.Row) error {
		for _, row := range page {
			row.Key, row.Value = bytes.Clone(row.Key), bytes.Clone(row.Value)
			rows = append(rows, row)
		}
		return nil
	})
	f.require(err)
	for _, row := range rows {
		index := slices.IndexFunc(result.Snapshots, func(snapshot change.Snapshot) bool { return snapshot.Shard == row.Shard })
		if index < 0 || !result.Range.Contains(row.Key) || result.Snapshots[index].Low.Less(row.Version) {
			f.Fatalf("row %s of version %s is outside the scan's result %+v", table.FormatKey(row.Key), row.Version, result)
		}
	}
	return rows, result
}

func (f *storeFixture) assertEqualRows(actual, expected []change.Row) {
	f.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b change.Row) bool {
		return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Shard == b.Shard && a.Deleted == b.Deleted &&
			(a.Version == b.Version || !f.Total.HasRowVersions())
	}) {
		f.Fatalf("got %d rows that differ from the expected %d", len(actual), len(expected))
	}
}

func testScansCoverTheTable(f *storeFixture) {
	f.startTail()
	f.insertRows(0, 60)
	f.write(newDelete(0, 10), change.OutcomeDeleted)
	ranges, err := f.Total.SplitRanges(f.ctx, 2000)
	f.require(err)
	for _, scan := range []change.Scan{{}, {Shards: []int{1}}, {MaxBytes: 1}, {Shards: []int{0}, MaxBytes: 1000}} {
		var rows []change.Row
		var start []byte
		for i, keyRange := range ranges {
			if !bytes.Equal(keyRange.Start, start) || (len(keyRange.End) == 0) != (i == len(ranges)-1) {
				f.Fatalf("the ranges %x are not consecutive from the first key to the last", ranges)
			}
			start = keyRange.End
			for rest := []change.KeyRange{keyRange}; len(rest) > 0; {
				scan.Range = rest[0]
				scanned, result := f.scanRange(&scan)
				rows, rest = append(rows, scanned...), change.RangeSet{result.Range}.FindMissing(scan.Range)
				if len(rest) > 0 && (scan.MaxBytes == 0 || len(scanned) == 0 || bytes.Equal(rest[0].Start, scan.Range.Start)) {
					f.Fatalf("the scan %+v covered only %x", scan, result.Range)
				}
			}
		}
		if len(scan.Shards) == 0 {
			scan.Shards = change.ListShards(ShardCount, 0, 1)
		}
		f.assertEqualRows(rows, f.listRows(scan.Shards...))
	}
}

func testReadRowsReturnsTombstones(f *storeFixture) {
	f.startTail()
	f.insertRows(0, 4)
	f.write(newDelete(0, 2), change.OutcomeDeleted)
	patch, err := f.Total.ReadRows(f.ctx, [][]byte{newKey(0, 0), newKey(0, 2), newKey(0, 4)})
	f.require(err)
	index := slices.IndexFunc(patch.Snapshots, func(snapshot change.Snapshot) bool { return snapshot.Shard == 0 })
	if index < 0 || len(patch.Completed) != 0 {
		f.Fatalf("the patch has snapshots %+v and completed ranges %x", patch.Snapshots, patch.Completed)
	}
	low := patch.Snapshots[index].Low
	f.assertEqualRows(patch.Rows, append(f.listRows(0), newTombstone(2, low), newTombstone(4, low)))
}

func (f *storeFixture) assertNotOwner(log change.LogID, shard int) {
	f.Helper()
	store := f.topology.GetStore(log)
	_, writeErr := f.Write(f.ctx, log, newPut(shard, 999, 0))
	_, scanErr := store.Scan(f.ctx, &change.Scan{Shards: []int{shard}}, func([]change.Row) error { return nil })
	_, readErr := store.ReadRows(f.ctx, [][]byte{newKey(shard, 0)})
	for _, err := range []error{writeErr, scanErr, readErr} {
		f.assertCode(err, failure.WrongOwner)
	}
	if epoch := failure.From(writeErr).Epoch; epoch != f.epochs[shard] {
		f.Fatalf("WrongOwner names epoch %d, expected %d", epoch, f.epochs[shard])
	}
}

func testOnlyTheOwnerServes(f *storeFixture) {
	f.insertRows(0, 4)
	f.startSplit()
	f.assertNotOwner(0, 0)
	f.handOff(0)
	f.assertNotOwner(change.TotalLog, 0)
	f.insertRows(4, 8)
	f.assertCode(f.Total.Reset(f.ctx, &change.Reset{Discard: true}), failure.Refused)
	f.assertCode(f.Shards[0].Reset(f.ctx, &change.Reset{Discard: true}), failure.Refused)
	f.handOff(0)
	f.assertNotOwner(0, 0)
	f.assertConverged()
}

func testFirstOfReleaseAndAbortStands(f *storeFixture) {
	f.startSplit()
	open := change.Ownership{Epoch: change.InitialEpoch}
	fenced := f.applyStep(change.RecordFence, open)
	if fenced.Fence == 0 {
		f.Fatalf("the ownership after a fence is %+v", fenced)
	}
	f.write(newPut(1, 1, 1), change.OutcomeCreated)

	// The fence holds or refuses a write, until the store aborts it by itself.
	ctx, cancel := context.WithTimeout(f.ctx, blockedTime)
	_, err := f.Write(ctx, change.TotalLog, newDelete(0, 2))
	cancel()
	if err == nil && f.getState(f.Total).FindShard(0).Fence != 0 {
		f.Fatal("a write passed the fence")
	}
	f.waitUntil("the store aborts the fence", func() bool { return f.getState(f.Total).FindShard(0).Fence == 0 })
	if actual := f.applyStep(change.RecordRelease, fenced); actual != open {
		f.Fatalf("the ownership after a late release is %+v, expected %+v", actual, open)
	}
	f.write(newPut(0, 0, 1), change.OutcomeCreated)

	f.handOff(0)
	if actual := f.applyStep(change.RecordAbort, fenced); actual.Epoch != f.epochs[0] {
		f.Fatalf("the ownership after a late abort is %+v", actual)
	}
	f.write(newPut(0, 0, 2), change.OutcomeUpdated)
	f.assertConverged()
}

func testRetriesSurviveHandoffs(f *storeFixture) {
	var writes []*change.Write
	var results []change.WriteResult
	insertAndRetryAll := func() {
		f.Helper()
		write := newPut(0, len(writes), 0)
		write.Operation, write.Request = change.OperationInsert, change.RequestID{Session: [16]byte{byte(1 + len(writes))}, Sequence: 1}
		writes, results = append(writes, write), append(results, f.write(write, change.OutcomeCreated))
		for i := range writes {
			if retried, err := f.Write(f.ctx, f.getOwner(0), writes[i]); err != nil || retried.Outcome != results[i].Outcome || f.Total.HasRowVersions() && retried != results[i] {
				f.Fatalf("the retry of write %d returned %+v and error %v, expected %+v", i, retried, err, results[i])
			}
		}
	}
	// The first receipt reaches the shard by the copy, and the others by the streams.
	insertAndRetryAll()
	f.startSplit()
	for range 3 {
		insertAndRetryAll()
		f.handOff(0)
	}
	insertAndRetryAll()
	f.assertConverged()
}

func testCancelledAttemptIsRefusedOnEitherSide(f *storeFixture) {
	f.startSplit()
	write := newPut(0, 0, 1)
	write.Request, write.Attempt = change.NewKeyedRequestID("first", *write), change.RequestID{Session: [16]byte{1}, Sequence: 1}
	_, err := f.Write(f.ctx, change.TotalLog, change.NewCancellation(write.Attempt, write.Key))
	f.require(err)
	for range 2 {
		_, err := f.Write(f.ctx, f.getOwner(0), write)
		f.assertCode(err, failure.Superseded)
		f.handOff(0)
	}
	write.Attempt.Sequence++
	f.write(write, change.OutcomeCreated)
	write.Attempt.Sequence++
	f.write(write, change.OutcomeCreated)
	f.assertConverged()
}

func testRetryOfALostWriteIsAppliedAgain(f *storeFixture) {
	stopTail := f.startTail()
	f.insertRows(0, 2)
	write, shard := newPut(0, 100, 0), f.Shards[0]
	write.Request = change.RequestID{Session: [16]byte{1}, Sequence: 1}
	join := func(previous uint64) change.Version {
		state := f.getState(f.Total)
		_, err := shard.Join(f.ctx, &change.Join{
			Log: change.TotalLog, ReaderTerm: 1, Previous: previous, Position: state.Head, Owners: state.ListOwners()[:1],
			Generation: f.topology.Generation, VoidsReceipts: true,
		})
		f.require(err)
		return change.Version{Epoch: change.InitialEpoch, Position: state.Head}
	}
	// The shard has the receipt of a write that the total table lacks, and then rejoins its log.
	lost := join(0)
	f.require(shard.AddReceipts(f.ctx, &change.ReceiptPage{
		Snapshots: []change.Snapshot{{Low: lost, High: lost}}, Generation: f.topology.Generation,
		Receipts: []change.Receipt{{Request: write.Request, Result: change.WriteResult{Outcome: change.OutcomeUpdated, Version: lost}}},
	}))
	f.insertRows(2, 4)
	join(lost.Position)
	stopTail()
	f.startSplit()
	f.handOff(0)
	f.write(write, change.OutcomeCreated)
	f.assertConverged()
}

func testCutoverRebuildAndRollback(f *storeFixture) {
	f.insertRows(0, 40)
	f.startSplit()
	for round := range 3 {
		f.write(newPut(0, 4*round, -1), change.OutcomeUpdated)
		f.write(newDelete(1, 4*round+1), change.OutcomeDeleted)
		f.insertRows(100+2*round, 102+2*round)
		f.assertConverged()
		follower := f.topology.GetStore(change.OwnerLog(0, f.epochs[0]+1))
		f.require(follower.Reset(f.ctx, &change.Reset{Discard: round < 2}))
		f.write(newDelete(0, 4*round+2), change.OutcomeDeleted)
		f.waitUntilComplete()
		for shard := range ShardCount {
			f.handOff(shard)
		}
	}
	f.assertConverged()
}
