package opensearch

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	defaultTombstoneAge = 10 * time.Minute
	// fillingAgeFactor lengthens the age in a partition that is being copied or repaired.
	// Each collection fails the chunks that are being written.
	fillingAgeFactor = 8
)

// collector deletes one partition's tombstones.
type collector struct {
	partition *Partition
	schedule  change.FloorSchedule
}

// CollectTombstonesContinuously deletes the tombstones that are older than Options.TombstoneAge, until ctx ends.
// Several nodes may run it at once.
func (c *Client) CollectTombstonesContinuously(ctx context.Context, logger *slog.Logger) {
	collectors := make([]collector, len(c.partitions))
	for i, partition := range c.partitions {
		collectors[i].partition, collectors[i].schedule.IsShared = partition, true
	}
	tombstoneAge := cmp.Or(c.options.TombstoneAge, defaultTombstoneAge)
	for wait.Sleep(ctx, tombstoneAge) {
		for i := range collectors {
			if err := collectors[i].runRound(ctx, tombstoneAge); err != nil && ctx.Err() == nil {
				logger.Warn("tombstone collection failed and will be retried", "partition", i, "error", err)
			}
		}
	}
}

func (c *collector) runRound(ctx context.Context, tombstoneAge time.Duration) error {
	current, err := c.partition.loadRecord(ctx)
	if err != nil {
		return err
	}
	if !current.state.IsComplete() {
		tombstoneAge *= fillingAgeFactor
	}
	limits := c.schedule.TakeDueLimits(current.state, current.Ceilings, time.Now(), tombstoneAge)
	if limits == nil {
		return nil
	}
	statistics, err := c.partition.GetStatistics(ctx)
	if err != nil || statistics.TombstoneCount == 0 {
		return err
	}
	return c.partition.CollectTombstones(ctx, limits)
}
