package recovery

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestSecondRecoveryDoesNotRenewTheAcceptanceInABackup(t *testing.T) {
	f := newCutoverFixture(t, true)
	f.require(f.shard.Reset(t.Context(), &change.Reset{Action: change.ActionFinish, Generation: 1}))
	f.restoreImage(f.shard, f.shard.TakeImage(), true)
	f.require(ServeUncompared(t.Context(), f.Topology, 0, 0))
	uncompared := f.writeRow("uncompared")
	backup := f.shard.TakeImage()
	f.require(ConfirmTable(t.Context(), f.Topology, 0))
	f.restoreImage(f.shard, f.shard.TakeImage(), true)
	f.require(ConfirmTable(t.Context(), f.Topology, 0))
	f.streamToTotal(uncompared, f.writeRow("later"))
	f.restoreImage(f.shard, backup, false)
	f.requireHalt()
	f.acceptLossAndConfirm()
	f.requireShardIsWriteSide()
}

func TestBackupOfAnUnconfirmedTableDoesNotRenewItsAcceptance(t *testing.T) {
	f := newCutoverFixture(t, true)
	f.restoreImage(f.shard, f.backup, true)
	backup := f.shard.TakeImage()
	f.require(ConfirmTable(t.Context(), f.Topology, 0))
	f.streamToTotal(f.writeRow("later"))
	f.restoreImage(f.shard, backup, false)
	f.require(ConfirmTable(t.Context(), f.Topology, 0))
	f.requireReadCode(f.Total, true, 0)
}

func TestAcceptedLossOutlivesACrashDuringTheComparison(t *testing.T) {
	f := newCutoverFixture(t, true)
	f.streamToTotal(f.writeRow("discarded"))
	f.restoreImage(f.shard, f.backup, true)
	f.Topology.Total = unacknowledgedStore{f.Total}
	if err := ConfirmTable(t.Context(), f.Topology, 0); err == nil {
		t.Fatal("the confirmation succeeded, expected a timeout")
	}
	f.Topology.Total = f.Total
	f.restartAndConfirm(f.shard)
	f.requireShardIsWriteSide()
}

func TestTableThatDiscardedWritesDoesNotReplaceABackupWithThem(t *testing.T) {
	for _, hasDiscardedWrite := range []bool{true, false} {
		f := newCutoverFixture(t, true)
		f.streamToTotal(f.writeRow("discarded"))
		laterBackup := f.shard.TakeImage()
		f.restoreImage(f.shard, f.backup, false)
		f.acceptLossAndConfirm()
		_, err := f.Total.Join(t.Context(), &change.Join{
			Previous: laterBackup.State.Head, Position: f.shard.TakeImage().State.Head, Owners: []change.Ownership{{Epoch: 2}},
		})
		f.require(err)
		f.completeTotal()
		if hasDiscardedWrite {
			f.restoreImage(f.shard, laterBackup, false)
			f.requireHalt()
			f.acceptLossAndConfirm()
			f.requireShardIsWriteSide()
		} else {
			f.restoreImage(f.shard, f.backup, false)
			f.require(ConfirmTable(t.Context(), f.Topology, 0))
			f.requireReadCode(f.Total, true, 0)
		}
	}
}

func TestFinishedShardWaitsOnlyForALostChangeOfTheTotalTable(t *testing.T) {
	f := newCutoverFixture(t, true)
	f.require(f.shard.Reset(t.Context(), &change.Reset{Action: change.ActionFinish, Generation: 1}))
	f.backup = f.shard.TakeImage()
	for range 3 {
		f.restartAndConfirm(f.shard) // The lost change is above the position of the acceptance.
	}
	last := f.writeRow("later").Version
	checkShard := func() error { return CheckTotalChange(t.Context(), f.shard, last) }
	f.restoreImage(f.shard, f.shard.TakeImage(), false)
	f.require(checkShard())
	f.restoreImage(f.shard, f.backup, false)
	if checkShard() == nil {
		t.Fatal("the restored shard may serve, expected an error")
	}
	f.require(AcceptLoss(t.Context(), f.shard))
	f.require(checkShard())

	f.restoreImage(f.shard, f.shard.TakeImage(), false)
	f.require(checkShard())
	backup := f.shard.TakeImage()
	f.require(ServeUncompared(t.Context(), f.Topology, 0, 0))
	last = f.writeRow("after the acceptance").Version
	f.restoreImage(f.shard, backup, false)
	if checkShard() == nil {
		t.Fatal("the backup's acceptance covers a later write, expected an error")
	}
}
