package recovery

import (
	"context"
	"log/slog"
	"testing"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func (f *fixture) readShard(store *memorystore.Store) *change.ShardState {
	f.Helper()
	state, err := store.GetState(f.Context())
	f.require(err)
	return state.FindShard(0)
}

// restoreUnnoticed returns store to image and leaves it confirmed, as if it had skipped its restart command.
func restoreUnnoticed(store *memorystore.Store, image *memorystore.Image) {
	store.RestoreImage(image, nil)
}

func (f *fixture) skipToShardEpoch() {
	for _, store := range []*memorystore.Store{f.Total, f.shard} {
		amendment := change.NewAmendment(f.readShard(store))
		amendment.NewEpoch = 2
		f.require(store.Amend(f.Context(), amendment))
	}
}

// newOutdatedOwnerFixture cuts the shard over, and returns the total table to its state from before that.
func newOutdatedOwnerFixture(t *testing.T) *fixture {
	f := newFixture(t, change.KeyRange{})
	f.require(f.shard.AddReceipts(t.Context(), &change.ReceiptPage{Snapshots: f.snapshots, IsLast: true}))
	before := f.Total.TakeImage()
	f.skipToShardEpoch()
	restoreUnnoticed(f.Total, before)
	return f
}

func (f *fixture) requireShardIsWriteSide() {
	f.Helper()
	f.requireReadCode(f.shard, true, 0)
	f.requireReadCode(f.Total, true, failure.WrongOwner)
}

func TestOutdatedOwnerDoesNotWinOverARestartedTable(t *testing.T) {
	f := newOutdatedOwnerFixture(t)
	f.shard.RestoreImage(f.shard.TakeImage(), change.NewRestart(false))
	f.require(ConfirmTable(t.Context(), f.Topology, 0))
	f.requireShardIsWriteSide()
}

func TestOutdatedOwnerDoesNotSkipAboveTheOtherTable(t *testing.T) {
	f := newOutdatedOwnerFixture(t)
	err := skipAbove(t.Context(), &ownerReader{topology: f.Topology}, change.Ownership{Epoch: 3})
	if epoch := f.readShard(f.Total).Epoch; err == nil || epoch != 1 {
		t.Fatalf("got error %v and epoch %d, expected a refusal in epoch 1", err, epoch)
	}
}

func TestSupervisorSuspendsAnOutdatedOwner(t *testing.T) {
	f := newOutdatedOwnerFixture(t)
	supervisor := Supervisor{
		Topology: f.Topology, Logger: slog.New(slog.DiscardHandler), VoidVerify: func(context.Context, string) error { return nil },
	}
	for i := range f.Topology.Targets {
		target := &f.Topology.Targets[i]
		state, err := target.Sink.GetState(t.Context())
		f.require(err)
		f.require(supervisor.recoverTarget(t.Context(), target, state))
	}
	f.requireReadCode(f.Total, true, failure.Unavailable)
	f.require(ConfirmTable(t.Context(), f.Topology, change.TotalLog))
	f.requireShardIsWriteSide()
}

func TestTotalTableThatIsErasedUnnoticedIsNoReference(t *testing.T) {
	f := newFixture(t, change.KeyRange{})
	restoreUnnoticed(f.Total, memorystore.NewCluster(1, 0, memorystore.Options{}).Total.TakeImage())
	_, err := ReadStateAbove(t.Context(), f.Total, f.row.Version.Position)
	f.require(err)
	f.require(ConfirmTable(t.Context(), f.Topology, change.TotalLog))
	f.requireShardIsWriteSide()
}

func TestLogThatIsErasedTwiceIssuesNoPositionTwice(t *testing.T) {
	positions := map[uint64]bool{}
	for nonce := range uint64(2) {
		state := change.NewState(change.TotalLog, []int{0})
		for range 2 {
			state.ApplyRestart(&change.Restart{Nonce: nonce * 1000, HasNoExemption: true})
			if !state.Shards[0].Recovery.IsBlank {
				t.Fatal("a total table without a write is not blank")
			}
			state.Shards[0].Recovery.IsBlank = false
		}
		positions[state.AppendRecord(change.RecordPut, &state.Shards[0]).Position] = true
	}
	if len(positions) != 2 {
		t.Fatalf("the first writes have the positions %v, expected two different ones", positions)
	}
}

func TestHandoffBetweenTwoReadsIsNotTakenForAnOutdatedOwner(t *testing.T) {
	f := newFixture(t, change.KeyRange{})
	f.Topology.Shards[0] = slowStore{f.shard, f.skipToShardEpoch}
	f.require(suspendOutdatedOwner(t.Context(), f.Topology, change.TotalLog, 0))
	f.requireShardIsWriteSide()
}
