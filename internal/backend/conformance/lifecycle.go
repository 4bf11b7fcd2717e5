package conformance

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func newStart(generation uint64) *change.Reset {
	return &change.Reset{Action: change.ActionStart, Generation: generation}
}

func newStop(generation uint64, discards bool) *change.Reset {
	return &change.Reset{Action: change.ActionStop, Generation: generation, Discard: discards}
}

// assertEffectsRejected sends each kind of effect in the fixture's generation. Each would be valid in a running split.
func (f *sinkFixture) assertEffectsRejected(expected failure.Code) {
	f.Helper()
	position := f.position
	_, batchErr := f.Apply(f.ctx, f.appendChanges(new(newRow(0, 9, 9, change.Version{}))))
	f.position = position
	_, joinErr := f.Join(f.ctx, &change.Join{
		Log: change.TotalLog, ReaderTerm: 1, Previous: position, Position: position + 1, Generation: f.generation,
	})
	patch := &change.Patch{Snapshots: newSnapshots(position), Rows: []change.Row{newOldRow(9)}, Generation: f.generation}
	errs := []error{batchErr, joinErr, f.commitChunk(wholeTable, position, newOldRow(9)), f.Repair(f.ctx, patch)}
	if store, isStore := f.Sink.Sink.(change.Store); isStore {
		page := &change.ReceiptPage{Snapshots: newSnapshots(position), IsLast: true, Generation: f.generation}
		errs = append(errs, store.AddReceipts(f.ctx, page))
	}
	for _, err := range errs {
		f.assertCode(err, expected)
	}
}

func (f *sinkFixture) restartIfDurable() {
	if f.Restart != nil {
		f.Sink = f.Restart()
	}
}

func testStoppedSinkAnswersNothing(f *sinkFixture) {
	f.generation = 1
	f.require(f.Reset(f.ctx, newStart(1)))
	f.require(f.commitChunk(wholeTable, joinPosition, newOldRow(1)))
	f.streamPut(2, 0)
	f.require(f.Reset(f.ctx, newStop(2, true)))
	f.restartIfDurable()
	f.assertEffectsRejected(failure.Superseded)
	f.assertCode(f.Reset(f.ctx, newStart(1)), failure.Superseded)
	f.generation = 3
	f.assertEffectsRejected(failure.Gap)
	f.assertRows()
	for _, id := range []int{1, 2, 9} {
		f.assertAbsent(id, failure.NotReady)
	}
}

func testEarlierSplitHasNoEffect(f *sinkFixture) {
	f.require(f.Reset(f.ctx, newStop(2, true)))
	f.require(f.Reset(f.ctx, newStart(3)))
	f.restartIfDurable()
	f.generation = 1
	f.assertEffectsRejected(failure.Superseded)
	f.generation = 3
	f.require(f.commitChunk(wholeTable, joinPosition, newOldRow(1)))
	streamed := f.streamPut(2, 0)
	f.assertCode(f.Reset(f.ctx, newStop(2, true)), failure.Superseded)
	f.assertRows(newOldRow(1), streamed)
}

func testRebuildDiscardsOnce(f *sinkFixture) {
	rebuild := &change.Reset{Discard: true, Generation: 1}
	f.require(f.Reset(f.ctx, rebuild))
	f.require(f.commitChunk(wholeTable, joinPosition, newOldRow(1)))
	f.assertCode(f.Reset(f.ctx, rebuild), failure.Superseded)
	f.require(f.Reset(f.ctx, &change.Reset{Action: change.ActionCancel, Generation: 3}))
	f.restartIfDurable()
	f.assertCode(f.Reset(f.ctx, &change.Reset{Discard: true, Generation: 2}), failure.Superseded)
	f.assertRows(newOldRow(1))
}

// migrate starts the next generation with one more migration.
func (f *sinkFixture) migrate(migration schema.Migration) *schema.Schema {
	next, err := f.Schema.GetLatest().ApplyMigration(migration)
	f.require(err)
	f.require(f.Schema.AdoptMigrations(next.EncodeMigrations()))
	f.generation++
	start := newStart(f.generation)
	start.Migrations = next.EncodeMigrations()
	f.require(f.Reset(f.ctx, start))
	return next
}

func testIndexFollowsMigrations(f *sinkFixture) {
	isIndex, row := f.Schema != nil, newOldRow(1)
	f.Schema = cmp.Or(f.Schema, schema.Default())
	f.require(f.commitChunk(wholeTable, joinPosition, row))
	f.migrate(schema.Migration{Added: []schema.Column{{Name: "priority", Type: schema.Int64, Default: new("3")}}})
	if f.assertRows(row); !isIndex {
		return
	}
	modes := []schema.SearchMode{schema.SearchEquality}
	next := f.migrate(schema.Migration{Search: map[string][]schema.SearchMode{"priority": modes, "details": modes}})
	f.assertAbsent(1, failure.NotReady)
	changed, builder := newOldRow(2), next.NewRowBuilder()
	f.require(builder.SetValues(map[string]any{"priority": 9}))
	var err error
	changed.Value, err = next.ApplyPatch(nil, changed.Value, builder.AppendPatch(nil))
	f.require(errors.Join(err, f.commitChunk(wholeTable, joinPosition, row, changed)))
	f.restartIfDurable()
	// Every column is projected now.
	for _, expected := range []change.Row{row, changed} {
		if result, err := f.Read(f.ctx, &change.Read{Key: expected.Key}); !bytes.Equal(result.Value, expected.Value) {
			f.Fatalf("the read returned value %q and error %v, expected %q", result.Value, err, expected.Value)
		}
	}
}

// startGeneration starts a split on every store.
func (f *storeFixture) startGeneration(generation uint64) {
	f.topology.Generation = generation
	for _, target := range f.topology.Targets {
		f.require(target.Sink.Reset(f.ctx, newStart(generation)))
	}
}

func testAbortAndCutoverExcludeEachOther(f *storeFixture) {
	f.insertRows(0, 4)
	f.startGeneration(1)
	f.startSplit()
	f.handOff(0)
	f.assertCode(f.Total.Reset(f.ctx, newStop(2, false)), failure.Refused)
	f.assertCode(f.Shards[0].Reset(f.ctx, newStop(2, true)), failure.Refused)
	f.handOff(0)
	f.assertConverged()

	f.require(f.Total.Reset(f.ctx, newStop(3, false)))
	open := change.Ownership{Shard: 1, Epoch: change.InitialEpoch}
	afterAbort := f.applyStep(change.RecordFence, open)
	f.require(f.Total.Reset(f.ctx, newStart(4)))
	if afterStart := f.applyStep(change.RecordFence, open); afterAbort != open || afterStart != open {
		f.Fatalf(
			"a fence of the aborted split gave %+v, and %+v in the next split; expected %+v",
			afterAbort,
			afterStart,
			open,
		)
	}
	f.insertRows(4, 8)
}

func testOnlyTheCurrentCommandHoldsOrReleasesTheLog(f *storeFixture) {
	f.startGeneration(1)
	f.require(f.Total.Retain(f.ctx, 0))
	head := f.getState(f.Total).Head
	f.insertRows(0, 1)
	f.assertCode(f.Total.ReleaseLog(f.ctx), failure.Superseded)
	errFound := errors.New("the log has the record")
	if err := f.Total.Tail(f.ctx, head, func(page change.Page) error {
		return map[bool]error{true: errFound}[len(page.Records) > 0]
	}); !errors.Is(err, errFound) {
		f.Fatalf("the tail after a rejected release returned %v", err)
	}
	f.require(f.Total.Reset(f.ctx, newStop(2, false)))
	f.require(f.Total.ReleaseLog(f.ctx))
	f.assertCode(f.Total.Retain(f.ctx, 0), failure.Refused)
}
