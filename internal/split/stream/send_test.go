package stream

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// slowIndex takes longer than minCallTimeout for each batch.
type slowIndex struct {
	*probe
	timeoutCount atomic.Int64
}

func (s *slowIndex) Apply(ctx context.Context, batch *change.Batch) (change.BatchResult, error) {
	if err := wait.SleepOrFail(ctx, minCallTimeout*3/2); err != nil {
		s.timeoutCount.Add(1)
		return change.BatchResult{}, err
	}
	return s.probe.Apply(ctx, batch)
}

func TestSlowIndexTimesOutOnlyOnce(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		const batchCount = 5
		index := &slowIndex{probe: f.probes["search/0"]}
		f.topology = change.NewTopology(f.topology.Total, f.topology.Shards, []change.Sink{index})
		f.startReader(change.TotalLog, Options{})
		for range batchCount {
			f.writeRows(1, 1, 500)
			f.requireCurrent(3*minCallTimeout, "shard/0")
		}
		if count := index.timeoutCount.Load(); count != 1 {
			f.Errorf("%d of %d batches timed out, expected 1", count, batchCount)
		}
	})
}

// slowIndexWithTimeout is a change.SlowSink.
type slowIndexWithTimeout struct{ *slowIndex }

func (slowIndexWithTimeout) GetApplyTimeout() time.Duration { return 2 * minCallTimeout }

func TestBatchIsNotRepeatedWithinTheTimeoutOfItsSink(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		index := slowIndexWithTimeout{&slowIndex{probe: f.probes["search/0"]}}
		f.topology = change.NewTopology(f.topology.Total, f.topology.Shards, []change.Sink{index})
		f.startReader(change.TotalLog, Options{})
		f.writeRows(1, 1, 500)
		f.requireCurrent(3*minCallTimeout, "shard/0")
		if count := index.timeoutCount.Load(); count != 0 {
			f.Errorf("%d batches timed out, expected 0", count)
		}
	})
}
