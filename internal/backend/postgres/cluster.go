package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	collectionInterval = time.Minute
	// storeParallelism is the number of stores that an operator's command works on at once.
	storeParallelism = 16
	// lockRetryTimeout is how long start and abort keep trying to get the table's lock.
	lockRetryTimeout = 20 * time.Second
)

// Cluster is the PostgreSQL stores of a configuration.
type Cluster struct {
	// Total is nil if only Copies are in PostgreSQL.
	Total  *Store
	Shards []*Store
	// Copies is in the order of the configuration's combined_copies.
	Copies []*Store

	stores []*Store
	logger *slog.Logger
	// processCount is the number of nodes that connect to the stores.
	processCount int
}

// OpenCluster opens the stores without connecting.
func OpenCluster(
	settings *config.Config, table *schema.Schema, version *clusterversion.Gate,
	checkSplit func(context.Context) error, logger *slog.Logger,
) (*Cluster, error) {
	c := &Cluster{logger: logger, processCount: len(settings.ListNodes(config.RoleSplitter)) + len(settings.ListNodes(config.RoleGateway))}
	var errs []error
	open := func(database config.Database, log change.LogID) *Store {
		url, urlErr := settings.ResolveURL(database)
		store, err := Open(Options{URL: url, SchemaName: database.Schema, Schema: table, ShardCount: settings.Shards, Log: log,
			Source: c.Total, CheckSplit: checkSplit, Version: version, Logger: logger})
		if errs = append(errs, urlErr, err); err == nil {
			c.stores = append(c.stores, store)
		}
		return store
	}
	if settings.PostgreSQL != nil {
		c.Total = open(settings.PostgreSQL.Source, change.TotalLog)
		for shard, database := range settings.PostgreSQL.Shards {
			c.Shards = append(c.Shards, open(database, change.LogID(shard)))
		}
	}
	for _, combined := range settings.CombinedCopies {
		if store := open(combined.Database, change.NoLog); store != nil {
			store.name, c.Copies = "copy/"+combined.Name, append(c.Copies, store)
		}
	}
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		return nil, errors.Join(errs[i], c.Close())
	}
	return c, nil
}

// Close closes every store.
func (c *Cluster) Close() error {
	for _, store := range c.stores {
		store.Close()
	}
	return nil
}

// ListShardStores returns Shards for change.NewTopology.
func (c *Cluster) ListShardStores() []change.Store {
	stores := make([]change.Store, len(c.Shards))
	for i, shard := range c.Shards {
		stores[i] = shard
	}
	return stores
}

func forEachStore(stores []*Store, action func(index int, store *Store) error) error {
	var group errgroup.Group
	group.SetLimit(storeParallelism)
	for index, store := range stores {
		group.Go(func() error { return action(index, store) })
	}
	return group.Wait()
}

// retryWhileLocked repeats a step that gives up its table lock quickly so as not to hold up the application, or that finds the slot in use.
func retryWhileLocked(ctx context.Context, step func() error) error {
	for start := time.Now(); ; {
		err := step()
		if !hasSQLState(err, lockNotAvailable, objectInUse, rolledBackClass) || time.Since(start) > lockRetryTimeout || !wait.Sleep(ctx, time.Second/2) {
			return err
		}
	}
}

// Prepare installs every store, after CheckStart. topology has the other sinks, whose history the stores continue.
func (c *Cluster) Prepare(ctx context.Context, topology *change.Topology) error {
	var others []*change.State
	for _, target := range topology.Targets {
		if c.Total != nil && target.IsProjected {
			state, err := target.Sink.GetState(ctx)
			if err != nil {
				return fmt.Errorf("%s: %w", target.Name, err)
			}
			others = append(others, state)
		}
	}
	return forEachStore(c.stores, func(_ int, store *Store) error {
		return retryWhileLocked(ctx, func() error {
			if store.options.Log >= 0 {
				if err := removeUnusedShard(ctx, store); err != nil {
					return err
				}
			}
			if err := store.Prepare(ctx, others); err != nil {
				return err
			}
			return store.SynchronizeDefinition(ctx)
		})
	})
}

// CollectGarbageContinuously runs CollectGarbage on every store until ctx ends.
func (c *Cluster) CollectGarbageContinuously(ctx context.Context, tombstoneAge time.Duration) {
	schedules := make([]change.FloorSchedule, len(c.stores))
	for i := range schedules {
		schedules[i].IsShared = true
	}
	receipts := make([]receiptCollector, len(c.stores))
	for wait.Sleep(ctx, min(collectionInterval, tombstoneAge)) {
		for i, store := range c.stores {
			storeContext, cancel := context.WithTimeout(ctx, collectionInterval)
			err := errors.Join(receipts[i].collectReceipts(storeContext, store, time.Now),
				collectDueGarbage(storeContext, store, &schedules[i], tombstoneAge))
			if err != nil && ctx.Err() == nil {
				c.logger.Warn("cannot collect tombstones and receipts", "store", store.name, "error", err)
			}
			if store == c.Total {
				relaxedConstraints{store}.invalidateOrLog(storeContext)
			}
			if err := saveSequenceCheckpoints(storeContext, store); err != nil && ctx.Err() == nil {
				c.logger.Warn("cannot save the sequences' values on the other side", "store", store.name, "error", err)
			}
			cancel()
		}
	}
}

// collectDueGarbage runs CollectGarbage, for no tombstone unless schedule is due. Each tombstone has its own time,
// so the schedule's limits are not needed.
func collectDueGarbage(ctx context.Context, store *Store, schedule *change.FloorSchedule, age time.Duration) error {
	if err := dropExpiredReceipts(ctx, store); err != nil {
		return err
	}
	state, err := store.states.readState(ctx, store.shards)
	if err != nil {
		return err
	}
	if schedule.TakeDueLimits(state, nil, time.Now(), age) == nil {
		age = math.MaxInt64
	}
	return store.CollectGarbage(ctx, age)
}
