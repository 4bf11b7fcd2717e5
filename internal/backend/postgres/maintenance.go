package postgres

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/rowapi"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/stats"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const collectionInterval, sequenceInterval = time.Minute, time.Minute

// CollectGarbageContinuously runs CollectGarbage on every store until ctx ends.
func (c *Cluster) CollectGarbageContinuously(ctx context.Context, tombstoneAge time.Duration) {
	schedules := make([]change.FloorSchedule, len(c.tables))
	for i := range schedules {
		schedules[i].IsShared = true
	}
	receipts := make([]rowapi.ReceiptCollector, len(c.tables))
	for wait.Sleep(ctx, min(collectionInterval, tombstoneAge)) {
		for i, collected := range c.tables {
			store := collected.base
			storeContext, cancel := context.WithTimeout(ctx, collectionInterval)
			err := errors.Join(receipts[i].CollectReceipts(storeContext, store, time.Now),
				collected.collectDueGarbage(storeContext, &schedules[i], tombstoneAge))
			if err != nil && ctx.Err() == nil {
				c.logger.Warn("cannot collect tombstones and receipts", "store", store.Name, "error", err)
			}
			if store == c.base.Total {
				tabledef.RelaxedConstraints{Store: store}.InvalidateOrLog(storeContext)
			}
			cancel()
		}
	}
}

// SaveSequenceValuesContinuously records how far the sequences of the source and the shards are, until ctx ends.
func (c *Cluster) SaveSequenceValuesContinuously(ctx context.Context) {
	stores := c.listLogTables()
	for wait.Sleep(ctx, sequenceInterval) {
		for _, store := range stores {
			storeContext, cancel := context.WithTimeout(ctx, sequenceInterval)
			if err := store.confirmer.SaveSequenceValues(storeContext); err != nil && ctx.Err() == nil {
				c.logger.Warn("cannot save the sequences' values", "store", store.base.Name, "error", err)
			}
			cancel()
		}
	}
}

// collectDueGarbage runs CollectGarbage, for no tombstone unless schedule is due. Each tombstone has its own time,
// so the schedule's limits are not needed.
func (t *table) collectDueGarbage(ctx context.Context, schedule *change.FloorSchedule, age time.Duration) error {
	if err := rowapi.DropExpiredReceipts(ctx, t.base); err != nil {
		return err
	}
	state, err := t.PollState(ctx)
	if err != nil {
		return err
	}
	if schedule.TakeDueLimits(state, nil, time.Now(), age) == nil {
		age = math.MaxInt64
	}
	return t.CollectGarbage(ctx, age)
}

// FindHeldRowsContinuously makes this process retry the held rows of every store, until ctx ends.
func (c *Cluster) FindHeldRowsContinuously(ctx context.Context) {
	const interval = 2 * time.Second
	for wait.Sleep(ctx, interval) {
		// The store's streams get the same error, and report it.
		_ = meta.ForEachStore(c.tables, func(_ int, listed *table) error {
			ctx, cancel := context.WithTimeout(ctx, conn.ConnectTimeout)
			defer cancel()
			_, err := listed.ListHeldRows(ctx)
			return err
		})
	}
}

// SampleRatesContinuously reads the stores' counters until ctx ends, so that GetStatistics has a recent sample from
// which to compute its rates. It leaves out a shard that is not installed, whose database need not exist.
func (c *Cluster) SampleRatesContinuously(ctx context.Context) {
	const sampleInterval = 3 * stats.RateInterval
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, sampleInterval) {
		_ = meta.ForEachStore(c.tables, func(_ int, sampled *table) (err error) { // status reports a store's error.
			ctx, cancel := context.WithTimeout(ctx, sampleInterval)
			defer cancel()
			if store := sampled.base; store == c.base.Total || store.HasLog() && store.Binder.MetadataBinding.Load() != nil {
				_, err = sampled.GetStatistics(ctx)
			}
			return err
		})
	}
}

// TerminateStalledSessionsContinuously ends the sessions that were cut off in the middle of a pipeline, until ctx ends.
func (c *Cluster) TerminateStalledSessionsContinuously(ctx context.Context) {
	c.base.TerminateStalledSessionsContinuously(ctx)
}
