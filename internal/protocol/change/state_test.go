package change

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

func requireCode(t *testing.T, err error, expected failure.Code) {
	t.Helper()
	if failure.CodeOf(err) != expected {
		t.Fatalf("got error %v, expected code %d", err, expected)
	}
}

// requireRejected checks that apply fails with the expected code and leaves state as it was.
func requireRejected(t *testing.T, state *State, expected failure.Code, apply func() error) {
	t.Helper()
	before := wire.Marshal(state)
	if requireCode(t, apply(), expected); !bytes.Equal(wire.Marshal(state), before) {
		t.Fatalf("the rejected request changed the state to %+v", state)
	}
}

func newSnapshots(epoch uint32, position uint64) []Snapshot {
	return []Snapshot{{Low: Version{epoch, position}, High: Version{epoch, position}}}
}

func newRecord(kind RecordKind, epoch uint32, position uint64) Record {
	return Record{Position: position, Kind: kind, Origin: OwnerLog(0, epoch), Version: Version{epoch, position}}
}

func joinLog(state *State, log LogID, previous, position uint64, owner Ownership) error {
	_, err := state.ApplyJoin(&Join{Log: log, ReaderTerm: 1, Previous: previous, Position: position, Owners: []Ownership{owner}})
	return err
}

// applyRecords applies a batch of term 1 from the state's cursor through the last record, and returns the accepted positions.
func applyRecords(t *testing.T, state *State, log LogID, records ...Record) (accepted []uint64) {
	t.Helper()
	batch := &Batch{Log: log, ReaderTerm: 1, Page: Page{Through: records[len(records)-1].Position, Records: records}}
	_, err := state.ApplyBatch(batch, func(record *Record) { accepted = append(accepted, record.Position) })
	requireCode(t, err, 0)
	return accepted
}

func applyChunk(state *State, keyRange KeyRange, snapshots []Snapshot) error {
	_, err := state.ApplyChunk(&Chunk{Range: keyRange, Snapshots: snapshots})
	return err
}

// newJoinedSink returns a sink of shard 0 that has joined the total table's log at position 10.
func newJoinedSink(t *testing.T, self LogID) *State {
	state := NewState(self, []int{0})
	requireCode(t, joinLog(state, TotalLog, 0, 10, Ownership{Epoch: 1}), 0)
	return state
}

func newCompleteSink(t *testing.T, self LogID) *State {
	state := newJoinedSink(t, self)
	requireCode(t, applyChunk(state, KeyRange{}, newSnapshots(1, 10)), 0)
	requireCode(t, state.ApplyReceipts(&ReceiptPage{Snapshots: newSnapshots(1, 10), IsLast: true}), 0)
	if !state.IsComplete() {
		t.Fatalf("the sink is not complete: %+v", state)
	}
	return state
}

func TestBatchIsAppliedOnceAndWithoutGaps(t *testing.T) {
	state := newJoinedSink(t, 0)
	first, second := newRecord(RecordPut, 1, 11), newRecord(RecordDelete, 1, 15)
	accepted := slices.Concat(applyRecords(t, state, TotalLog, first), applyRecords(t, state, TotalLog, first, second), applyRecords(t, state, TotalLog, first))
	if !slices.Equal(accepted, []uint64{11, 15}) || state.FindCursor(TotalLog).Position != 15 {
		t.Fatalf("accepted %v: %+v", accepted, state)
	}
	for code, batch := range map[failure.Code]*Batch{
		failure.Gap:        {Log: TotalLog, ReaderTerm: 2, Page: Page{After: 16, Through: 17}},
		failure.Superseded: {Log: TotalLog, Page: Page{After: 15, Through: 17}},
	} {
		requireRejected(t, state, code, func() error { _, err := state.ApplyBatch(batch, nil); return err })
	}
}

func TestBatchStopsUntilThePreviousEpochIsReleased(t *testing.T) {
	state := newCompleteSink(t, NoLog)
	requireCode(t, joinLog(state, 0, 0, 0, Ownership{Epoch: 1}), 0)
	early := newRecord(RecordPut, 2, 4)
	if accepted := applyRecords(t, state, 0, early); accepted != nil || state.FindCursor(0).Position != 3 {
		t.Fatalf("accepted %v before the release: %+v", accepted, state)
	}
	applyRecords(t, state, TotalLog, newRecord(RecordFence, 1, 11), newRecord(RecordRelease, 1, 12))
	if accepted := applyRecords(t, state, 0, early); len(accepted) != 1 || !state.IsComplete() || !state.HasPassed(ShardVersion{0, early.Version}) {
		t.Fatalf("accepted %v after the release: %+v", accepted, state)
	}
}

func TestCopiedRowsNeedASnapshotBetweenFloorAndCheckpoint(t *testing.T) {
	state := newJoinedSink(t, 0)
	applyRecords(t, state, TotalLog, newRecord(RecordDelete, 1, 20))
	shard := state.FindShard(0)
	if state.RaiseFloor(shard, Version{1, 15}); state.Clone().RaiseFloor(&ShardState{Ownership: shard.Ownership}, Version{9, 9}) != (Version{1, 20}) {
		t.Fatal("the floor rose above the checkpoint")
	}
	for position, code := range map[uint64]failure.Code{14: failure.BelowFloor, 21: failure.Behind} {
		snapshots := newSnapshots(1, position)
		requireRejected(t, state, code, func() error { return applyChunk(state, KeyRange{}, snapshots) })
		requireRejected(t, state, code, func() error { return state.ApplyPatch(&Patch{Snapshots: snapshots}, nil) })
		requireRejected(t, state, code, func() error { return state.ApplyReceipts(&ReceiptPage{Snapshots: snapshots, IsLast: true}) })
	}
	requireCode(t, applyChunk(state, KeyRange{End: []byte("m")}, newSnapshots(1, 15)), 0)
	requireCode(t, shard.CheckAbsence([]byte("a")), 0)
	requireCode(t, shard.CheckAbsence([]byte("m")), failure.NotReady)
	total := NewState(TotalLog, []int{0})
	requireRejected(t, total, failure.WrongOwner, func() error { return total.ApplyPatch(&Patch{Snapshots: newSnapshots(1, 0)}, nil) })
}

func TestPatchYieldsOnlyToLaterStreamedChanges(t *testing.T) {
	state := newCompleteSink(t, 0)
	applyRecords(t, state, TotalLog, newRecord(RecordPut, 1, 20))
	var replaced []bool
	requireCode(t, state.ApplyPatch(&Patch{Snapshots: newSnapshots(1, 15), Rows: make([]Row, 1)}, func(_ *Row, replaces func(Version) bool) {
		replaced = []bool{replaces(Version{}), replaces(Version{1, 15}), replaces(Version{1, 16}), replaces(Version{1, 20}), replaces(Version{1, 21})}
	}), 0)
	if !slices.Equal(replaced, []bool{true, true, false, false, true}) {
		t.Fatalf("replaced %v", replaced)
	}
}

func TestRejoinNeedsPatchesFromAfterTheGap(t *testing.T) {
	state := newCompleteSink(t, 0)
	requireRejected(t, state, 0, func() error { return joinLog(state, TotalLog, 9, 30, Ownership{Epoch: 1}) })
	requireCode(t, joinLog(state, TotalLog, 10, 30, Ownership{Epoch: 1}), 0)
	requireRejected(t, state, failure.NeedsRepair, func() error { return applyChunk(state, KeyRange{}, newSnapshots(1, 30)) })
	complete := func(position uint64) error {
		return state.ApplyPatch(&Patch{Snapshots: newSnapshots(1, position), Completed: []KeyRange{{}}}, nil)
	}
	requireRejected(t, state, failure.BelowFloor, func() error { return complete(29) })
	if requireCode(t, complete(30), 0); state.Shards[0].Stale || !state.Shards[0].NeedsReceipts || state.IsComplete() {
		t.Fatalf("expected a repaired sink that lacks receipts: %+v", state)
	}
}

func TestDelayedPatchDoesNotCompleteDiscardedRows(t *testing.T) {
	state := newCompleteSink(t, NoLog)
	requireCode(t, state.ApplyReset(&Reset{}), 0)
	delayed := &Patch{Snapshots: newSnapshots(1, 10), Completed: []KeyRange{{Start: []byte("m")}}}
	// The table is idle, so no step raises the floor above the patch's snapshot.
	requireCode(t, state.ApplyReset(&Reset{Discard: true}), 0)
	requireCode(t, applyChunk(state, KeyRange{End: []byte("c")}, newSnapshots(1, 10)), 0)
	for range 2 {
		requireCode(t, state.ApplyPatch(delayed, nil), 0)
		requireCode(t, state.Shards[0].CheckAbsence([]byte("x")), failure.NotReady)
		requireCode(t, state.ApplyReset(&Reset{}), 0)
	}
}

func TestFirstOfReleaseAndAbortStands(t *testing.T) {
	for _, kinds := range [][2]RecordKind{{RecordRelease, RecordAbort}, {RecordAbort, RecordRelease}} {
		total := NewState(TotalLog, []int{0})
		shard := total.FindShard(0)
		apply := func(kind RecordKind, owner Ownership) bool {
			_, isApplied := total.ApplyHandoff(Handoff{Kind: kind, Ownership: owner})
			return isApplied
		}
		if apply(kinds[0], shard.Ownership) || !apply(RecordFence, shard.Ownership) || apply(RecordFence, shard.Ownership) {
			t.Fatal("expected exactly one fence, and no resolution before it")
		}
		requireCode(t, total.CheckWrite(shard), failure.Unavailable)
		requireCode(t, total.CheckRead(shard), 0)
		requireRejected(t, total, failure.Refused, func() error { return total.ApplyReset(&Reset{}) })
		fenced := shard.Ownership
		if !apply(kinds[0], fenced) || apply(kinds[1], fenced) || total.Head != 2 {
			t.Fatalf("kinds %v: %+v", kinds, total)
		}
		requireCode(t, total.CheckWrite(shard), map[RecordKind]failure.Code{RecordRelease: failure.WrongOwner}[kinds[0]])
		if apply(RecordFence, shard.Ownership) && apply(RecordRelease, fenced) {
			t.Fatal("the release of an aborted fence resolved the next one")
		}
	}
}

func TestNewOwnerOpensOnlyAfterTheFence(t *testing.T) {
	released := Ownership{Epoch: 2}
	for name, open := range map[string]func(*State){
		"stream":   func(state *State) { applyRecords(t, state, TotalLog, newRecord(RecordRelease, 1, 12)) },
		"delivery": func(state *State) { state.ApplyRelease(released) },
		"join":     func(state *State) { requireCode(t, joinLog(state, TotalLog, 11, 50, released), 0) },
	} {
		state := newCompleteSink(t, 0)
		shard := state.FindShard(0)
		if state.ApplyRelease(released) {
			t.Fatal("a release opened a store that lacks the fence")
		}
		requireRejected(t, state, failure.Halted, func() error { return joinLog(state, TotalLog, 10, 50, released) })
		applyRecords(t, state, TotalLog, newRecord(RecordFence, 1, 11))
		requireCode(t, state.CheckRead(shard), failure.Unavailable)
		isConfirmed := state.ConfirmsFence(Ownership{Epoch: 1, Fence: 11})
		open(state)
		applyRecords(t, state, TotalLog, newRecord(RecordRelease, 1, 12))
		if !isConfirmed || state.ApplyRelease(released) || state.CheckWrite(shard) != nil || shard.Ownership != released || !state.IsComplete() {
			t.Fatalf("%s: %+v", name, state)
		}
		requireRejected(t, state, failure.Refused, func() error { return state.ApplyReset(&Reset{Discard: true}) })
	}
}

func TestReceiptClassifiesRequests(t *testing.T) {
	write := Write{Operation: OperationPut, Key: []byte("key"), Value: []byte("value")}
	keyed := NewKeyedRequestID("token", write)
	write.Value = []byte("other")
	reused := NewKeyedRequestID("token", write)
	write.Key = []byte("other")
	if reused.Session != keyed.Session || NewKeyedRequestID("token", write).Session == keyed.Session {
		t.Fatal("the session of an idempotency key must depend on the row and not on the value")
	}
	for _, test := range []struct {
		stored, request uint64
		isRetry         bool
		code            failure.Code
	}{{5, 5, true, 0}, {5, 6, false, 0}, {5, 4, false, failure.OutcomeUnknown}, {keyed.Sequence, keyed.Sequence, true, 0}, {keyed.Sequence, reused.Sequence, false, failure.Invalid}} {
		receipt := Receipt{Request: RequestID{Sequence: test.stored}}
		if isRetry, err := receipt.CheckRetry(RequestID{Sequence: test.request}); isRetry != test.isRetry || failure.CodeOf(err) != test.code {
			t.Errorf("%+v: got %t, error %v", test, isRetry, err)
		}
	}
}
