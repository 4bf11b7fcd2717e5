package opensearch

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/wait"
)

const (
	defaultTombstoneAge = 10 * time.Minute
	// fillingAgeFactor lengthens the age in a partition that is being copied or repaired. With a short age, each chunk
	// could otherwise arrive below the floor.
	fillingAgeFactor = 8
)

// collector deletes one partition's tombstones.
type collector struct {
	partition *Partition
	// limits is the partition's ceilings as of roundCount rounds ago.
	limits     []change.ShardVersion
	roundCount int
}

// CollectTombstonesContinuously deletes the tombstones that are older than Options.TombstoneAge, until ctx ends.
// Several nodes may run it at once.
func (c *Client) CollectTombstonesContinuously(ctx context.Context, logger *slog.Logger) {
	collectors := make([]collector, len(c.partitions))
	for i, partition := range c.partitions {
		collectors[i].partition = partition
	}
	for wait.Sleep(ctx, cmp.Or(c.options.TombstoneAge, defaultTombstoneAge)) {
		for i := range collectors {
			if err := collectors[i].runRound(ctx); err != nil && ctx.Err() == nil {
				logger.Warn("tombstone collection failed and will be retried", "partition", i, "error", err)
			}
		}
	}
}

func (c *collector) runRound(ctx context.Context) error {
	current, err := c.partition.loadRecord(ctx)
	if c.roundCount++; err != nil || !current.state.IsComplete() && c.roundCount < fillingAgeFactor {
		return err
	}
	statistics, err := c.partition.GetStatistics(ctx)
	if err == nil && statistics.TombstoneCount > 0 && c.limits != nil {
		err = c.partition.CollectTombstones(ctx, c.limits)
	}
	if err == nil {
		c.limits, c.roundCount = current.Ceilings, 0
	}
	return err
}
