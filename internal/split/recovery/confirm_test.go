package recovery

import (
	"context"
	"testing"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// fixture is a split of one shard and one row, which the test feeds itself.
type fixture struct {
	*testing.T
	*memorystore.Cluster
	shard     *memorystore.Store
	row       change.Row
	snapshots []change.Snapshot
}

func (f *fixture) require(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// newFixture copies the keys in copied to the shard.
func newFixture(t *testing.T, copied change.KeyRange) *fixture {
	f := &fixture{T: t, Cluster: memorystore.NewCluster(1, 0, memorystore.Options{})}
	f.shard, f.row = f.Shards[0], change.Row{Key: []byte("a"), Value: []byte("value")}
	result, err := f.Write(t.Context(), &change.Write{Operation: change.OperationPut, Key: f.row.Key, Value: f.row.Value})
	f.require(err)
	f.row.Version, f.snapshots = result.Version, []change.Snapshot{{Low: result.Version, High: result.Version}}
	_, err = f.shard.Join(t.Context(), &change.Join{Log: change.TotalLog, Position: 1, Owners: []change.Ownership{{Epoch: 1}}})
	f.require(err)
	writer := f.shard.NewChunkWriter()
	f.require(writer.Add(&f.row))
	f.require(writer.Commit(t.Context(), &change.Chunk{Range: copied, Snapshots: f.snapshots}))
	return f
}

func (f *fixture) requireReadCode(store *memorystore.Store, ownerOnly bool, expected failure.Code) {
	f.Helper()
	state, err := store.GetState(f.Context())
	f.require(err)
	if err = state.CheckCaughtUp(0); ownerOnly {
		err = state.CheckRead(state.FindShard(0))
	}
	if failure.CodeOf(err) != expected {
		f.Fatalf("a read of %s gets error %v, expected code %d", state.Self, err, expected)
	}
}

func TestErasedTotalTableHaltsWhileTheShardIsIncomplete(t *testing.T) {
	f := newFixture(t, change.KeyRange{End: []byte("b")})
	erased := memorystore.NewCluster(1, 0, memorystore.Options{}).Total.TakeImage()
	f.Total.RestoreImage(erased, change.NewRestart(false))
	if err := ConfirmTable(t.Context(), f.Topology, change.TotalLog); !failure.Is(err, failure.Halted) {
		t.Fatalf("got error %v, expected Halted", err)
	}
	f.requireReadCode(f.Total, true, failure.Unavailable)
}

func TestShardThatHasLostAnAbortShowsNoRows(t *testing.T) {
	for isAborted, expected := range map[bool]failure.Code{false: 0, true: failure.NotReady} {
		f := newFixture(t, change.KeyRange{})
		if isAborted {
			f.require(f.Total.Reset(t.Context(), &change.Reset{Action: change.ActionStop, Generation: 1}))
		}
		f.shard.RestoreImage(f.shard.TakeImage(), change.NewRestart(false))
		f.require(ConfirmTable(t.Context(), f.Topology, 0))
		f.requireReadCode(f.shard, false, expected)
	}
}

func TestRepairDoesNotCompleteARangeWhosePatchesWereLost(t *testing.T) {
	f := newFixture(t, change.KeyRange{})
	f.require(f.shard.Reset(t.Context(), &change.Reset{}))
	stale := f.shard.TakeImage()
	patch := &change.Patch{Snapshots: f.snapshots, Completed: []change.KeyRange{{}}}
	patch.Revisions = stale.State.SumRevisions(f.snapshots)
	f.shard.RestoreImage(stale, &change.Restart{Nonce: 1})
	if err := f.shard.Repair(t.Context(), patch); !failure.Is(err, failure.BelowFloor) {
		t.Fatalf("got error %v, expected BelowFloor", err)
	}
}

func TestOnlyAFinishedShardRestartsWithoutTheTotalTable(t *testing.T) {
	for mode, expected := range map[change.Mode]failure.Code{change.ModeRunning: failure.Unavailable, change.ModeFinished: 0} {
		state := change.NewState(0, []int{0})
		state.Shards[0].Epoch, state.Shards[0].Lifecycle.Mode = 2, mode
		state.ApplyRestart(change.NewRestart(false))
		if err := state.CheckWrite(&state.Shards[0]); failure.CodeOf(err) != expected {
			t.Errorf("mode %d: got error %v, expected code %d", mode, err, expected)
		}
	}
}

// slowStore runs beforeRead at the start of GetState.
type slowStore struct {
	*memorystore.Store
	beforeRead func()
}

func (s slowStore) GetState(ctx context.Context) (*change.State, error) {
	s.beforeRead()
	return s.Store.GetState(ctx)
}

func TestWriteDuringAConfirmationIsNotTakenForALostCommit(t *testing.T) {
	f := &fixture{T: t, Cluster: memorystore.NewCluster(2, 0, memorystore.Options{
		ComputeShard: func([]byte) int { return 0 },
	})}
	f.Total.RestoreImage(f.Total.TakeImage(), change.NewRestart(false))
	// The write waits for the confirmation of shard 0. It then moves the cursor of shard 1 too.
	f.Topology.Shards[1] = slowStore{f.Shards[1], func() {
		result, err := f.Write(t.Context(), &change.Write{Operation: change.OperationPut, Key: []byte("a")})
		for failure.Is(err, failure.Unavailable) {
			result, err = f.Write(t.Context(), &change.Write{Operation: change.OperationPut, Key: []byte("a")})
		}
		_, joinErr := f.Shards[1].Join(t.Context(), &change.Join{
			Log: change.TotalLog, Position: result.Version.Position, Owners: []change.Ownership{{Shard: 1, Epoch: 1}},
		})
		if err != nil || joinErr != nil {
			t.Error(err, joinErr)
		}
	}}
	f.require(ConfirmTable(t.Context(), f.Topology, change.TotalLog))
	state, err := f.Total.GetState(t.Context())
	f.require(err)
	if recovery := state.FindShard(1).Recovery; recovery.VoidsVerify || recovery.IsUnconfirmed || state.Head != 1 {
		t.Fatalf("the head is %d and shard 1 has %+v: expected a confirmation without a loss", state.Head, recovery)
	}
}

// The total table takes a shard back from a store that has lost its data. It can then lose the next cutover.
func TestRestartedTotalTableOfAFinishedSplitWaitsForTheShard(t *testing.T) {
	state := change.NewState(change.TotalLog, []int{0})
	state.Head, state.Shards[0].Epoch, state.Shards[0].Lifecycle.Mode = 1, 3, change.ModeFinished
	fence := change.Handoff{Kind: change.RecordFence, Ownership: state.Shards[0].Ownership}
	if _, isApplied := state.Clone().ApplyHandoff(fence); !isApplied {
		t.Fatal("the total table refuses the cutover")
	}
	state.ApplyRestart(change.NewRestart(false))
	if err := state.CheckWrite(&state.Shards[0]); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("got error %v, expected Unavailable", err)
	}
}
