package conformance

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

// Stores is a new, empty total table with its ShardCount shards.
type Stores struct {
	Total  change.Store
	Shards []change.Store
	// Write is an application's write to the store with the given log. It does not follow WrongOwner.
	Write func(ctx context.Context, log change.LogID, write *change.Write) (change.WriteResult, error)
}

// storeFixture drives the stores with the real reader, copy and verify, and models the rows that they must have.
type storeFixture struct {
	fixture
	Stores
	topology *change.Topology
	model    map[string]change.Row
	epochs   [ShardCount]uint32
}

func newStoreFixture(f fixture, stores Stores) *storeFixture {
	result := &storeFixture{fixture: f, Stores: stores, topology: change.NewTopology(stores.Total, stores.Shards, nil), model: map[string]change.Row{}}
	for shard := range result.epochs {
		result.epochs[shard] = change.InitialEpoch
	}
	return result
}

func (f *storeFixture) getOwner(shard int) change.LogID {
	return change.OwnerLog(shard, f.epochs[shard])
}

// write applies write at the owner, checks its outcome and updates the model.
func (f *storeFixture) write(write *change.Write, expected change.Outcome) change.WriteResult {
	f.Helper()
	shard := table.ComputeShard(write.Key, ShardCount)
	result, err := f.Write(f.ctx, f.getOwner(shard), write)
	if err != nil || result.Outcome != expected {
		f.Fatalf("the write of %s returned outcome %d and error %v, expected outcome %d", table.FormatKey(write.Key), result.Outcome, err, expected)
	}
	if expected == change.OutcomeDeleted {
		delete(f.model, string(write.Key))
	} else if expected.IsApplied() {
		f.model[string(write.Key)] = change.Row{Shard: shard, Key: write.Key, Value: write.Value, Version: result.Version}
	}
	return result
}

func newPut(shard, id, content int) *change.Write {
	row := newRow(shard, id, content, change.Version{})
	return &change.Write{Operation: change.OperationPut, Key: row.Key, Value: row.Value}
}

func newDelete(shard, id int) *change.Write {
	return &change.Write{Operation: change.OperationDelete, Key: newKey(shard, id)}
}

// insertRows inserts the ids from first up to end, alternating between the shards.
func (f *storeFixture) insertRows(first, end int) {
	f.Helper()
	for id := first; id < end; id++ {
		f.write(newPut(id%ShardCount, id, id), change.OutcomeCreated)
	}
}

// listRows returns the model's rows of shards in key order.
func (f *storeFixture) listRows(shards ...int) []change.Row {
	rows := slices.SortedFunc(maps.Values(f.model), func(a, b change.Row) int { return bytes.Compare(a.Key, b.Key) })
	return slices.DeleteFunc(rows, func(row change.Row) bool { return !slices.Contains(shards, row.Shard) })
}

// startTail retains the total table's log and tails it until the test ends, as a reader does before the first chunk (R3).
func (f *storeFixture) startTail() (stop func()) {
	f.require(f.Total.Retain(f.ctx, 0))
	head := f.getState(f.Total).Head
	ctx, cancel := context.WithCancel(f.ctx)
	var tail sync.WaitGroup
	stop = func() {
		cancel()
		tail.Wait()
	}
	f.Cleanup(stop)
	tail.Go(func() { _ = f.Total.Tail(ctx, head, func(change.Page) error { return nil }) })
	return stop
}

// startSplit runs every reader and the copy until the test ends, and waits until all stores are complete.
func (f *storeFixture) startSplit() {
	ctx, cancel := context.WithCancel(f.ctx)
	var jobs sync.WaitGroup
	f.Cleanup(func() {
		cancel()
		jobs.Wait()
	})
	logger := slog.New(slog.NewTextHandler(f.Output(), nil))
	for log := change.TotalLog; log < ShardCount; log++ {
		reader := stream.NewReader(stream.Options{Topology: f.topology, Log: log, Term: 1, Logger: logger})
		jobs.Go(func() { _ = reader.Run(ctx) })
	}
	coordinator := backfill.NewCoordinator(backfill.Options{Topology: f.topology, RangeBytes: 2000, Logger: logger})
	jobs.Go(func() { _ = coordinator.Run(ctx) })
	f.waitUntilComplete()
}

func (f *storeFixture) waitUntilComplete() {
	f.Helper()
	for _, target := range f.topology.Targets {
		f.waitUntil(target.Name+" is complete and has joined every log", func() bool {
			state := f.getState(target.Sink)
			return state.IsComplete() && (target.Log != change.TotalLog || len(state.Cursors) == ShardCount)
		})
	}
}

// applyStep commits one step of a handoff at the shard's owner, and returns the ownership afterwards.
func (f *storeFixture) applyStep(kind change.RecordKind, expected change.Ownership) change.Ownership {
	f.Helper()
	owners, err := f.topology.GetStore(change.OwnerLog(expected.Shard, expected.Epoch)).Handoff(f.ctx, []change.Handoff{{Kind: kind, Ownership: expected, Generation: f.topology.Generation}})
	f.require(err)
	return owners[0]
}

// handOff moves the shard's write side. On a busy machine a fence can time out, and it then fences again.
func (f *storeFixture) handOff(shard int) {
	f.Helper()
	newOwner := f.topology.GetStore(change.OwnerLog(shard, f.epochs[shard]+1))
	f.waitUntil("the old owner has released the shard", func() bool {
		fenced := f.applyStep(change.RecordFence, change.Ownership{Shard: shard, Epoch: f.epochs[shard]})
		state, err := newOwner.WaitState(f.ctx, []change.ShardVersion{{Shard: shard, Version: change.Version{Epoch: fenced.Epoch, Position: fenced.Fence}}})
		f.require(err)
		return state.ConfirmsFence(fenced) && f.applyStep(change.RecordRelease, fenced).Epoch > fenced.Epoch
	})
	f.epochs[shard]++
	f.require(newOwner.DeliverRelease(f.ctx, []change.Ownership{{Shard: shard, Epoch: f.epochs[shard]}}))
}

// assertConverged checks that verify passes, and that every replica then has the model's rows.
func (f *storeFixture) assertConverged() {
	f.Helper()
	report, err := verify.Run(f.ctx, verify.Options{Topology: f.topology, RangeBytes: 2000})
	if err != nil || report.DifferenceCount != 0 || report.RowCount != int64(len(f.model)) {
		f.Fatalf("verify returned %+v and error %v, expected %d equal rows", report, err, len(f.model))
	}
	for i := range f.topology.Targets {
		target := &f.topology.Targets[i]
		f.assertStoredRows(target, f.listRows(target.Shards...))
		if echoedCount := f.getState(target.Sink).EchoedChangeCount; echoedCount != 0 {
			f.Fatalf("%d changes were echoed to %s", echoedCount, target.Name)
		}
	}
}
