package recovery

import (
	"context"
	"testing"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// cutoverFixture is a shard after its cutover, whose log the total table follows.
type cutoverFixture struct {
	*fixture
	isVersion3 bool
	// backup is the shard's image before any write to it.
	backup *memorystore.Image
}

func newCutoverFixture(t *testing.T, isVersion3 bool) *cutoverFixture {
	f := &cutoverFixture{fixture: newFixture(t, change.KeyRange{}), isVersion3: isVersion3}
	f.require(f.shard.AddReceipts(t.Context(), &change.ReceiptPage{Snapshots: f.snapshots, IsLast: true}))
	_, err := f.Total.Join(t.Context(), &change.Join{Log: 0, Owners: []change.Ownership{{Epoch: 1}}})
	f.require(err)
	f.skipToShardEpoch()
	f.completeTotal()
	f.backup = f.shard.TakeImage()
	return f
}

// runInBothVersions runs test with the restart commands of cluster versions 2 and 3.
func runInBothVersions(t *testing.T, test func(*cutoverFixture)) {
	for name, isVersion3 := range map[string]bool{"version 2": false, "version 3": true} {
		t.Run(name, func(t *testing.T) { test(newCutoverFixture(t, isVersion3)) })
	}
}

// streamToTotal applies records to the total table, and moves its cursor to the head of the shard's log.
func (f *cutoverFixture) streamToTotal(records ...change.Record) {
	page := change.Page{Through: f.shard.TakeImage().State.Head, Records: records}
	_, err := f.Total.Apply(f.Context(), &change.Batch{Log: 0, Page: page})
	f.require(err)
}

func (f *cutoverFixture) completeTotal() {
	f.streamToTotal()
	version := change.Version{Epoch: 2, Position: f.shard.TakeImage().State.Head}
	snapshots := []change.Snapshot{{Low: version, High: version}}
	revisions := f.Total.TakeImage().State.SumRevisions(snapshots)
	f.require(f.Total.Repair(f.Context(), &change.Patch{Snapshots: snapshots, Completed: []change.KeyRange{{}}, Revisions: revisions}))
	f.require(f.Total.AddReceipts(f.Context(), &change.ReceiptPage{Snapshots: snapshots, IsLast: true, Revisions: revisions}))
}

func (f *cutoverFixture) writeRow(key string) change.Record {
	result, err := f.shard.Write(f.Context(), &change.Write{Operation: change.OperationPut, Key: []byte(key), Value: f.row.Value})
	f.require(err)
	return change.Record{
		Position: result.Version.Position, Kind: change.RecordPut, Version: result.Version, Key: []byte(key), Value: f.row.Value,
	}
}

func (f *cutoverFixture) restoreImage(store *memorystore.Store, image *memorystore.Image, isForced bool) {
	restart := change.NewRestart(isForced)
	restart.HasNoExemption = f.isVersion3
	store.RestoreImage(image, restart)
}

func (f *cutoverFixture) restartAndConfirm(store *memorystore.Store) {
	image := store.TakeImage()
	f.restoreImage(store, image, false)
	f.require(ConfirmTable(f.Context(), f.Topology, image.State.Self))
}

func (f *cutoverFixture) requireHalt() {
	f.Helper()
	if err := ConfirmTable(f.Context(), f.Topology, 0); !failure.Is(err, failure.Halted) {
		f.Fatalf("got error %v, expected Halted", err)
	}
	f.requireReadCode(f.shard, true, failure.Unavailable)
}

func (f *cutoverFixture) acceptLossAndConfirm() {
	f.Helper()
	f.require(AcceptLoss(f.Context(), f.shard))
	f.require(ConfirmTable(f.Context(), f.Topology, 0))
}

func TestCompleteTableWithLaterWritesTakesTheShard(t *testing.T) {
	runInBothVersions(t, func(f *cutoverFixture) {
		f.streamToTotal(f.writeRow("later"))
		f.restoreImage(f.shard, f.backup, false)
		f.restartAndConfirm(f.shard) // A second restart before the comparison does not hide the loss.
		f.requireReadCode(f.Total, true, 0)
		f.requireReadCode(f.shard, true, failure.WrongOwner)
	})
}

func TestIncompleteTableWithLaterWritesHaltsTheComparison(t *testing.T) {
	runInBothVersions(t, func(f *cutoverFixture) {
		f.streamToTotal(f.writeRow("later"))
		f.require(f.Total.Reset(f.Context(), &change.Reset{}))
		f.restoreImage(f.shard, f.backup, false)
		f.requireHalt()
		f.acceptLossAndConfirm()
		f.requireShardIsWriteSide()
	})
}

func TestIncompleteTableOfALaterEpochHaltsTheComparison(t *testing.T) {
	f := &cutoverFixture{fixture: newFixture(t, change.KeyRange{}), isVersion3: true}
	beforeCutover := f.shard.TakeImage()
	f.skipToShardEpoch()
	f.restoreImage(f.shard, beforeCutover, false)
	f.requireHalt()
	f.acceptLossAndConfirm()
	f.requireShardIsWriteSide()
}

func TestWritesWhoseLossWasAcceptedDoNotReplaceLaterOnes(t *testing.T) {
	runInBothVersions(t, func(f *cutoverFixture) {
		f.streamToTotal(f.writeRow("discarded"))
		f.restoreImage(f.shard, f.backup, true)
		f.require(ConfirmTable(f.Context(), f.Topology, 0))
		f.writeRow("later")
		f.restartAndConfirm(f.shard)
		f.requireShardIsWriteSide()
	})
}

func TestAcceptanceOfALossCoversOneComparison(t *testing.T) {
	f := newCutoverFixture(t, true)
	f.restoreImage(f.shard, f.backup, true)
	f.require(ConfirmTable(t.Context(), f.Topology, 0))
	backup := f.shard.TakeImage()
	f.streamToTotal(f.writeRow("later"))
	f.restoreImage(f.shard, backup, false)
	f.require(ConfirmTable(t.Context(), f.Topology, 0))
	f.requireReadCode(f.Total, true, 0)
}

func TestRestoreThatLosesNoWriteKeepsTheWriteSide(t *testing.T) {
	f := newCutoverFixture(t, true)
	f.restartAndConfirm(f.Total)
	f.restartAndConfirm(f.shard)
	f.streamToTotal()
	f.restoreImage(f.shard, f.backup, false)
	f.require(ConfirmTable(t.Context(), f.Topology, 0))
	f.requireShardIsWriteSide()
}

func TestFinishedShardWithUncomparedWritesDiscardsNeitherHistory(t *testing.T) {
	for _, isTakenBack := range []bool{false, true} {
		f := newCutoverFixture(t, true)
		f.require(f.shard.Reset(t.Context(), &change.Reset{Action: change.ActionFinish, Generation: 1}))
		backup := f.shard.TakeImage()
		f.streamToTotal(f.writeRow("later"))
		expectedOwner := f.shard
		if isTakenBack {
			f.restoreImage(f.shard, backup, false)
			f.require(ConfirmTable(t.Context(), f.Topology, 0))
			expectedOwner = f.Total
		}
		f.restoreImage(f.shard, backup, false)
		f.require(ServeUncompared(t.Context(), f.Topology, 0, 0))
		f.writeRow("uncompared")
		f.requireHalt()
		f.acceptLossAndConfirm()
		f.requireReadCode(expectedOwner, true, 0)
	}
}

func TestSinkFromAnAbandonedHistoryDoesNotTakeTheShard(t *testing.T) {
	f := newCutoverFixture(t, true)
	totalBackup := f.Total.TakeImage()
	for range 3 {
		f.restartAndConfirm(f.shard) // The abandoned history has the higher positions.
	}
	f.streamToTotal(f.writeRow("abandoned"))
	abandoned := f.Total.TakeImage()
	f.restoreImage(f.Total, totalBackup, false)
	f.restoreImage(f.shard, f.backup, false)
	f.require(ConfirmTable(t.Context(), f.Topology, 0))
	f.writeRow("later")

	f.restoreImage(f.Total, abandoned, false)
	f.require(ConfirmTable(t.Context(), f.Topology, change.TotalLog))
	f.restartAndConfirm(f.shard)
	f.requireShardIsWriteSide()
}

func TestAcceptedLossOutlivesARestartBeforeTheComparison(t *testing.T) {
	f := newCutoverFixture(t, true)
	f.require(f.shard.Reset(t.Context(), &change.Reset{Action: change.ActionFinish, Generation: 1}))
	backup := f.shard.TakeImage()
	f.streamToTotal(f.writeRow("discarded"))
	f.restoreImage(f.shard, backup, true)
	f.require(ServeUncompared(t.Context(), f.Topology, 0, 0))
	f.writeRow("later")
	f.restartAndConfirm(f.shard)
	f.requireShardIsWriteSide()
}

// unacknowledgedStore commits each amendment, and returns a timeout.
type unacknowledgedStore struct{ *memorystore.Store }

func (s unacknowledgedStore) Amend(ctx context.Context, amendment *change.Amendment) error {
	if err := s.Store.Amend(ctx, amendment); err != nil {
		return err
	}
	return context.DeadlineExceeded
}

func TestShardDoesNotServeAfterAnInterruptedTakeover(t *testing.T) {
	f := newCutoverFixture(t, true)
	f.require(f.shard.Reset(t.Context(), &change.Reset{Action: change.ActionFinish, Generation: 1}))
	backup := f.shard.TakeImage()
	f.streamToTotal(f.writeRow("later"))
	f.restoreImage(f.shard, backup, false)
	f.Topology.Total = unacknowledgedStore{f.Total}
	if err := ConfirmTable(t.Context(), f.Topology, 0); err == nil {
		t.Fatal("the confirmation succeeded, expected a timeout")
	}
	f.require(ServeUncompared(t.Context(), f.Topology, 0, 0))
	f.requireReadCode(f.Total, true, 0)
	f.requireReadCode(f.shard, true, failure.Unavailable)
	f.Topology.Total = f.Total
	f.require(ConfirmTable(t.Context(), f.Topology, 0))
	f.requireReadCode(f.shard, true, failure.WrongOwner)
}

func TestBackupDoesNotRenewAnAcceptanceThatWasUsed(t *testing.T) {
	f := newCutoverFixture(t, true)
	f.require(f.shard.Reset(t.Context(), &change.Reset{Action: change.ActionFinish, Generation: 1}))
	f.restoreImage(f.shard, f.shard.TakeImage(), true)
	f.require(ServeUncompared(t.Context(), f.Topology, 0, 0))
	uncompared := f.writeRow("uncompared")
	backup := f.shard.TakeImage()
	f.require(ConfirmTable(t.Context(), f.Topology, 0))
	f.streamToTotal(uncompared, f.writeRow("later"))
	f.restoreImage(f.shard, backup, false)
	f.requireHalt()
	f.acceptLossAndConfirm()
	f.requireShardIsWriteSide()
}
