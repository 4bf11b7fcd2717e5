package stream

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestAtomicShardsApplyAPageOneAfterAnother(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		_, sinks := f.writeTransactions([]int{2})
		f.topology.Total, f.topology.Targets[0].Sink = f.probes["total"], f.probes["total"]
		f.startReader(change.TotalLog, Options{})
		time.Sleep(time.Second + batchIntervals[urgencyNormal]/2)
		before := [2]int64{sinks[0].recordCount.Load(), sinks[1].recordCount.Load()}
		for _, key := range []string{"0-new", "1-new"} {
			_, err := f.cluster.Write(f.Context(), &change.Write{Operation: change.OperationPut, Key: []byte(key)})
			f.require(err)
		}
		for _, expected := range [][2]bool{{true, false}, {true, true}} {
			time.Sleep(staggerStep * 2 / 3)
			actual := [2]bool{sinks[0].recordCount.Load() > before[0], sinks[1].recordCount.Load() > before[1]}
			if actual != expected {
				f.Fatalf("the shards that have applied the page are %v, expected %v", actual, expected)
			}
		}
	})
}

func TestStaggerStaysWithinOnePeriod(t *testing.T) {
	last := change.Target{Sink: &atomicProbe{}, Log: change.MaxShardCount - 1}
	if stagger := computeStagger(last, change.MaxShardCount); stagger >= batchIntervals[urgencyNormal] {
		t.Fatalf("the last shard's stagger is %s, expected less than %s", stagger, batchIntervals[urgencyNormal])
	}
}
