package handoff

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const largeShardCount = 256

func TestManyShardsMoveAtTheFirstAttempt(t *testing.T) {
	runWithShards(t, largeShardCount, func(f *fixture) {
		f.startSplit()
		f.stepLatency = 4 * time.Millisecond
		for _, toShards := range []bool{true, false} {
			for _, shard := range f.run(Request{ToShards: toShards}).Shards {
				if !shard.IsMoved || shard.AttemptCount != 1 || shard.Stall > change.FenceTimeout {
					f.Fatalf("with ToShards=%t the result is %+v", toShards, shard)
				}
			}
		}
	})
}

func TestShardsAfterAFailedBatchAreNotFenced(t *testing.T) {
	runWithShards(t, largeShardCount, func(f *fixture) {
		f.startSplit()
		f.stopReaders()
		result, err := Run(f.Context(), f.topology, Request{ToShards: true})
		last := result.Shards[largeShardCount-1]
		if !failure.Is(err, failure.Unavailable) || last.AttemptCount != 0 || last.IsMoved || last.Error == "" {
			f.Fatalf("the error is %v, and the last shard's result is %+v", err, last)
		}
	})
}
