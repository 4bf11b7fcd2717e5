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
			if err := store.saveIssuedSequenceValues(storeContext); err != nil && ctx.Err() == nil {
				c.logger.Warn("cannot save the sequences' values", "store", store.base.Name, "error", err)
			}
			cancel()
		}
	}
}

// saveIssuedSequenceValues skips a shard that was never the write side. Finding its sequences reads each of its tables.
func (s *logTable) saveIssuedSequenceValues(ctx context.Context) error {
	if s.base.Options.Log >= 0 {
		if state, err := s.PollState(ctx); err == nil && state.Shards[0].Epoch <= change.InitialEpoch {
			return nil
		}
	}
	return s.confirmer.SaveSequenceValues(ctx)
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

// pollContinuously calls poll on each store until ctx ends: at interval, or at a multiple of it on many shards.
func (c *Cluster) pollContinuously(
	ctx context.Context, interval time.Duration, poll func(context.Context, *table) error,
) {
	for round := 0; round == 0 || wait.Sleep(ctx, interval); round++ {
		meta.PollEachStore(c.base.Stores, func(index int) error {
			// The stores take turns, so that each round has about the same cost.
			period := max(int(c.tables[index].base.ScalePollInterval(interval/4)/interval), 1)
			if (round+index)%period != 0 {
				return nil
			}
			ctx, cancel := context.WithTimeout(ctx, conn.ConnectTimeout)
			defer cancel()
			return poll(ctx, c.tables[index])
		})
	}
}

// FindHeldRowsContinuously makes this process retry the held rows of every store, until ctx ends.
// The store's streams get the same errors, and report them.
func (c *Cluster) FindHeldRowsContinuously(ctx context.Context) {
	c.pollContinuously(ctx, 2*time.Second, func(ctx context.Context, listed *table) error {
		_, err := listed.ListHeldRows(ctx)
		return err
	})
}

// SampleRatesContinuously reads the stores' counters until ctx ends, so that GetStatistics has a recent sample from
// which to compute its rates. status reports a store's error.
func (c *Cluster) SampleRatesContinuously(ctx context.Context) {
	c.pollContinuously(ctx, 3*stats.RateInterval, func(ctx context.Context, sampled *table) (err error) {
		if store := sampled.base; store == c.base.Total || store.HasLog() && store.Binder.MetadataBinding.Load() != nil {
			err = sampled.SampleRates(ctx)
		}
		return err
	})
}

// TerminateStalledSessionsContinuously ends the sessions that were cut off in the middle of a pipeline, until ctx ends.
func (c *Cluster) TerminateStalledSessionsContinuously(ctx context.Context) {
	c.base.TerminateStalledSessionsContinuously(ctx)
}
