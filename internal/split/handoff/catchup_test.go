package handoff

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const applyTime = 3 * time.Millisecond

// slowSink takes applyTime for each record.
type slowSink struct{ *memorystore.Store }

func (s slowSink) Apply(ctx context.Context, batch *change.Batch) (change.BatchResult, error) {
	wait.Sleep(ctx, time.Duration(len(batch.Records))*applyTime)
	return s.Store.Apply(ctx, batch)
}

// runWithOverload cuts two shards over, and writes to shard 1 at factor times the total table's rate while isWriting.
func runWithOverload(t *testing.T, factor time.Duration, test func(f *fixture, isWriting *atomic.Bool)) {
	runWithShards(t, 2, func(f *fixture) {
		shards := []change.Store{f.cluster.Shards[0], f.cluster.Shards[1]}
		f.cluster.Topology = change.NewTopology(slowSink{f.cluster.Total}, shards, nil)
		f.startSplit()
		f.run(Request{ToShards: true})
		var isWriting atomic.Bool
		isWriting.Store(true)
		f.goroutines.Go(func() {
			value := make([]byte, 20<<10)
			for count := 0; isWriting.Load() && wait.Sleep(f.Context(), applyTime/factor); count++ {
				write := &change.Write{Operation: change.OperationPut, Key: []byte{1, byte(count)}, Value: value}
				_, _ = f.cluster.Write(f.Context(), write) // It fails when the test ends.
			}
		})
		time.Sleep(time.Second)
		test(f, &isWriting)
	})
}

func TestRollbackUnderOverloadHoldsWritesUntilTheTotalTableCatchesUp(t *testing.T) {
	runWithOverload(t, 3, func(f *fixture, _ *atomic.Bool) {
		if _, err := Run(f.Context(), f.topology, Request{}); !failure.Is(err, failure.Refused) {
			f.Fatalf("a rollback that may not hold writes gave %v, expected a refusal", err)
		}
		result := f.run(Request{MayHoldWrites: true})
		if !result.Shards[0].IsMoved || !result.Shards[1].IsMoved || result.MaxStall > change.FenceTimeout {
			f.Fatalf("expected both shards moved, by fences within %s: %+v", change.FenceTimeout, result)
		}
		if epoch := f.write(1, instant); epoch != 3 {
			f.Fatalf("shard 1 is in epoch %d, expected 3", epoch)
		}
	})
}

func TestRollbackWaitsForAShrinkingBacklogWithoutAFence(t *testing.T) {
	runWithOverload(t, 3, func(f *fixture, isWriting *atomic.Bool) {
		time.Sleep(2 * time.Second)
		isWriting.Store(false)
		if result := f.run(Request{MayHoldWrites: true}); result.Shards[1].AttemptCount != 1 {
			f.Fatalf("expected one fence: %+v", result)
		}
	})
}

func TestRollbackFencesNothingForAStalledTotalTable(t *testing.T) {
	runWithOverload(t, 3, func(f *fixture, _ *atomic.Bool) {
		f.probes["total"].isPaused.Store(true)
		time.Sleep(5 * time.Second)
		result, err := Run(f.Context(), f.topology, Request{MayHoldWrites: true})
		if !failure.Is(err, failure.Refused) || result.MaxStall != 0 {
			f.Fatalf("expected a refusal without a fence: %+v, %v", result, err)
		}
	})
}

func TestRollbackCatchesUpWithFiveTimesTheTotalTablesRate(t *testing.T) {
	runWithOverload(t, 5, func(f *fixture, _ *atomic.Bool) {
		// A command ends after maxCatchUpDuration, and its repetition continues with a smaller backlog.
		var err error
		for range 5 {
			if _, err = Run(f.Context(), f.topology, Request{MayHoldWrites: true}); err == nil {
				return
			}
		}
		f.Fatalf("five rollbacks failed, the last with: %v", err)
	})
}
