package backfill_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/jobtest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// expandingSink builds chunks of rowBytes per row, which are full at fullRowCount. It refuses one above maxRowCount.
type expandingSink struct {
	change.Sink
	rowBytes, fullRowCount, maxRowCount int
}

type expandingWriter struct {
	change.ChunkWriter
	sink     expandingSink
	rowCount int
}

func (s expandingSink) NewChunkWriter() change.ChunkWriter {
	return &expandingWriter{ChunkWriter: s.Sink.NewChunkWriter(), sink: s}
}

func (w *expandingWriter) Add(row *change.Row) error {
	w.rowCount++
	return w.ChunkWriter.Add(row)
}

func (w *expandingWriter) MeasureChunk() (int, bool) {
	return w.rowCount * w.sink.rowBytes, w.rowCount >= w.sink.fullRowCount
}

func (w *expandingWriter) Commit(ctx context.Context, chunk *change.Chunk) error {
	if w.rowCount > w.sink.maxRowCount {
		return failure.New(failure.TooLarge, "the chunk has %d rows; the limit is %d", w.rowCount, w.sink.maxRowCount)
	}
	return w.ChunkWriter.Commit(ctx, chunk)
}

func TestRangeEndsWhereItsChunksAreFull(t *testing.T) {
	for name, sink := range map[string]expandingSink{
		"limit of the sink": {rowBytes: 1, fullRowCount: 20, maxRowCount: 20},
		"limit of the task": {rowBytes: 1 << 20, fullRowCount: math.MaxInt, maxRowCount: 32},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := jobtest.NewCluster(t, rowCount)
				index := slices.IndexFunc(cluster.Topology.Targets, func(target change.Target) bool { return target.IsProjected })
				target := &cluster.Topology.Targets[index]
				sink.Sink = target.Sink
				target.Sink = sink
				cluster.StartReaders()
				coordinator, _ := startCoordinator(cluster, newOptions(cluster))
				if progress := waitUntilComplete(cluster, coordinator); progress.RowCount != rowCount {
					t.Errorf("the copy counts %d rows, expected %d", progress.RowCount, rowCount)
				}
				cluster.AssertConverged()
			})
		})
	}
}

// A range that has far more bytes than its samples suggest takes long on every replica.
func TestGapIsRepairedIfEachComparisonExceedsTheFirstTimeout(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := jobtest.NewCluster(t, 100)
		stopReaders := cluster.StartReaders()
		coordinator, _ := startCoordinator(cluster, backfill.Options{Topology: cluster.Topology, Logger: newOptions(cluster).Logger})
		waitUntilComplete(cluster, coordinator)
		stopReaders()
		cluster.Delete(1)
		cluster.Stores.Total.TruncateLog()
		cluster.Links["total"].SetHook(func(ctx context.Context, method string) error {
			if slices.Contains([]string{"replica-0", "replica-1", "replica-2"}, method) {
				return wait.SleepOrFail(ctx, 11*time.Second)
			}
			return nil
		})
		cluster.StartReaders()
		time.Sleep(10 * time.Minute)
		cluster.AssertConverged()
	})
}
