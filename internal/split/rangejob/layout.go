// Package rangejob has what the copy and verify share: it splits the table into key ranges,
// and runs one task per range, as many at a time as the nodes admit.
package rangejob

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	// minRangeBytes keeps the fixed cost of a task, one call per replica of every sink, below its per-row cost.
	minRangeBytes = 4 << 20
	// rangesPerWorker is the least number of ranges per concurrent task, so that the last tasks end close together.
	rangesPerWorker = 2
	// defaultRowBytes is the mean row size assumed for a store without statistics.
	defaultRowBytes = 512
	// A store samples its rows for the split points, so their timeout rises by a second per splitBytesPerSecond.
	minSplitTimeout     = 2 * CallTimeout
	splitBytesPerSecond = 1 << 30
)

// RangeLimits bounds the size of one range.
type RangeLimits struct {
	MaxBytes, MaxRowCount int
	// Parallelism is the number of concurrent tasks that a small table must still occupy.
	Parallelism int
}

// Layout is the table split into ranges, with the estimates that the split used.
type Layout struct {
	// Ranges is consecutive and covers every key.
	Ranges []change.KeyRange
	// RangeBytes and MeanRowBytes are the estimated sizes of a range and of a row.
	RangeBytes, MeanRowBytes int
	// RowCount is the estimated number of rows in all ranges.
	RowCount int64
	// ExactRowCount is that number if one store has all the rows and counts them, and otherwise 0.
	ExactRowCount int64
	// StoreBytes is the estimated size of each owner's rows.
	StoreBytes map[change.LogID]int64
}

// FindOwners returns the write side of each shard, as the total table knows it. A handoff can outdate the result.
func FindOwners(ctx context.Context, topology *change.Topology) ([]change.LogID, error) {
	state, err := change.PollState(ctx, topology.Total)
	if err != nil {
		return nil, fmt.Errorf("read the ownership from the total table: %w", err)
	}
	owners := make([]change.LogID, len(topology.Shards))
	for _, shard := range state.Shards {
		owners[shard.Shard] = change.OwnerLog(shard.Shard, shard.Epoch)
	}
	return owners, nil
}

// getStatistics returns the statistics of each distinct store in logs.
func getStatistics(ctx context.Context, topology *change.Topology, logs []change.LogID) ([]change.LogID, []change.Statistics, error) {
	ctx, cancel := context.WithTimeout(ctx, minSplitTimeout)
	defer cancel()
	logs = slices.Compact(slices.Sorted(slices.Values(logs)))
	statistics := make([]change.Statistics, len(logs))
	var group errgroup.Group
	for i, log := range logs {
		group.Go(func() (err error) {
			if statistics[i], err = topology.GetStore(log).GetStatistics(ctx); err != nil {
				return fmt.Errorf("read the statistics of %s: %w", log, err)
			}
			return nil
		})
	}
	return logs, statistics, group.Wait()
}

// SplitTable splits the rows of owners, which must not be empty, at the split points of the largest one.
// It sets its own timeouts.
func SplitTable(ctx context.Context, topology *change.Topology, owners []change.LogID, limits RangeLimits) (*Layout, error) {
	logs, statistics, err := getStatistics(ctx, topology, owners)
	if err != nil {
		return nil, err
	}
	layout := &Layout{MeanRowBytes: defaultRowBytes, StoreBytes: map[change.LogID]int64{}}
	largest, shardBytes := 0, int64(0)
	for i, log := range logs {
		layout.StoreBytes[log] = statistics[i].RowBytes
		if log != change.TotalLog {
			shardBytes += statistics[i].RowBytes
		}
		if statistics[i].RowBytes > statistics[largest].RowBytes {
			largest = i
		}
	}
	sample := statistics[largest]
	if sample.RowCount > 0 && sample.RowBytes > 0 {
		layout.MeanRowBytes = int(max(1, sample.RowBytes/sample.RowCount))
	}
	if len(logs) == 1 && sample.IsRowCountExact {
		layout.ExactRowCount = sample.RowCount
	}
	// The total table also has the rows of the shards that it does not own.
	tableBytes := max(shardBytes, sample.RowBytes, 1)
	layout.RowCount = tableBytes / int64(layout.MeanRowBytes)
	evenBytes := int(tableBytes / int64(rangesPerWorker*max(1, limits.Parallelism)))
	layout.RangeBytes = min(max(evenBytes, minRangeBytes), limits.MaxBytes, limits.MaxRowCount*layout.MeanRowBytes)
	targetBytes := layout.RangeBytes
	if sample.RowBytes > 0 {
		targetBytes = max(1, int(float64(targetBytes)*float64(sample.RowBytes)/float64(tableBytes)))
	}
	ctx, cancel := context.WithTimeout(ctx, minSplitTimeout+time.Duration(sample.RowBytes/splitBytesPerSecond)*time.Second)
	defer cancel()
	if layout.Ranges, err = topology.GetStore(logs[largest]).SplitRanges(ctx, targetBytes); err != nil {
		return nil, fmt.Errorf("split %s into ranges: %w", logs[largest], err)
	}
	return layout, nil
}
