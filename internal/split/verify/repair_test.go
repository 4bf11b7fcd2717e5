package verify_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

func TestReportsARepairWhoseTaskFailsAfterThePatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := newCopiedCluster(t)
		key := jobtest.FormatKey(findQuietKey(cluster, 1, 0))
		cluster.Links["shard/1"].RemoveRow(0, key)
		var hasFailed atomic.Bool
		options := newOptions(cluster)
		execute := options.Execute
		options.Repair, options.Execute = true, func(ctx context.Context, task verify.Task) (verify.Result, error) {
			result, err := execute(ctx, task)
			if result.RepairedCount > 0 && !hasFailed.Swap(true) {
				return verify.Result{}, failure.New(failure.Unavailable, "the worker has crashed")
			}
			return result, err
		}
		report, err := verify.Run(cluster.Context, options)
		cluster.Require(err)
		assertOnlyDifference(t, report, key, "shard/1", 0, verify.KindMissing)
		if report.RepairedCount != 1 || !report.Differences[0].IsRepaired || !hasFailed.Load() {
			t.Fatalf("the report is %+v, expected 1 repaired row; a task failed: %t", report, hasFailed.Load())
		}
	})
}

// limitedSink refuses a patch above maxBytes, as the replicated log refuses a command.
type limitedSink struct {
	change.Sink
	maxBytes int
}

func (s limitedSink) Repair(ctx context.Context, patch *change.Patch) error {
	byteCount := 0
	for _, row := range patch.Rows {
		byteCount += len(row.Value)
	}
	if byteCount > s.maxBytes {
		return failure.New(failure.TooLarge, "the patch has %d bytes; the limit is %d", byteCount, s.maxBytes)
	}
	return s.Sink.Repair(ctx, patch)
}

func TestRepairsLargeRowsInSeveralPatches(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const largeRowCount, valueBytes = 12, 1 << 20
		cluster := newCopiedCluster(t)
		var keys [][]byte
		for keyNumber := 0; len(keys) < largeRowCount; keyNumber++ {
			keyNumber = findQuietKey(cluster, 1, keyNumber)
			write := &change.Write{Operation: change.OperationPut, Key: jobtest.FormatKey(keyNumber), Value: bytes.Repeat([]byte("x"), valueBytes)}
			_, err := cluster.Stores.Write(cluster.Context, write)
			cluster.Require(err)
			keys = append(keys, write.Key)
		}
		cluster.AssertConverged()
		for _, key := range keys {
			cluster.Links["shard/1"].RemoveRow(0, key)
		}
		topology := *cluster.Topology
		topology.Targets = slices.Clone(topology.Targets)
		for i, target := range topology.Targets {
			topology.Targets[i].Sink = limitedSink{target.Sink, 8 * valueBytes}
		}
		result, err := verify.RunTask(cluster.Context, &topology, verify.Task{Repair: true})
		if err != nil || result.RepairedCount != largeRowCount {
			t.Fatalf("the task repaired %d rows with error %v, expected %d", result.RepairedCount, err, largeRowCount)
		}
	})
}

func TestReportSaysWhetherARollbackWouldServeADifference(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := newCopiedCluster(t)
		cluster.HandOff(1)
		cluster.AssertConverged()
		cluster.Links["shard/0"].RemoveRow(0, jobtest.FormatKey(findQuietKey(cluster, 0, 0)))
		if report := runVerify(t, cluster, false); report.HasPassed() || report.HasTotalDifference {
			t.Fatalf("the report is %+v, expected only a difference of shard 0", report)
		}
		cluster.Links["total"].RemoveRow(0, jobtest.FormatKey(findQuietKey(cluster, 1, 0)))
		if report := runVerify(t, cluster, false); !report.HasTotalDifference {
			t.Fatalf("the report is %+v, expected a difference of the total table", report)
		}
		if report := runVerify(t, cluster, true); !report.HasPassed() || report.HasTotalDifference {
			t.Fatalf("the report is %+v, expected every difference to be repaired", report)
		}
	})
}

// wideStore has rows so wide that it returns only two of them at a time.
type wideStore struct{ change.Store }

func (s wideStore) ReadRows(ctx context.Context, keys [][]byte) (*change.Patch, error) {
	if len(keys) > 2 {
		return nil, failure.New(failure.TooLarge, "the rows of %d keys are too large", len(keys))
	}
	return s.Store.ReadRows(ctx, keys)
}

func TestRepairReadsFewerRowsIfTheyAreTooLarge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const missingRowCount = 20
		cluster := newCopiedCluster(t)
		for _, row := range cluster.Links["shard/1"].ListRows(0)[:missingRowCount] {
			cluster.Links["shard/1"].RemoveRow(0, row.Key)
		}
		topology := *cluster.Topology
		topology.Total = wideStore{topology.Total}
		result, err := verify.RunTask(cluster.Context, &topology, verify.Task{Repair: true})
		if err != nil || result.RepairedCount != missingRowCount {
			t.Fatalf("the task repaired %d rows with error %v, expected %d", result.RepairedCount, err, missingRowCount)
		}
	})
}
