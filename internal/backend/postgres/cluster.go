package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/migrate"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/setup"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Cluster is the PostgreSQL stores of a configuration.
type Cluster struct {
	// Total is nil if only Copies are in PostgreSQL.
	Total  *Source
	Shards []*Shard
	// Copies is in the order of the configuration's combined_copies.
	Copies []*Copy
	// FlushStreams is catchup.FlushStreams. AwaitTotal needs it.
	FlushStreams func(ctx context.Context, shards []int) ([]change.Cursor, error)

	// tables and base both have every store, in the order of the fields above.
	tables []*table
	base   meta.Cluster
	logger *slog.Logger
}

// OpenCluster opens the stores without connecting.
func OpenCluster(
	settings *config.Config, table *schema.Schema, checkSplit func(context.Context) error, logger *slog.Logger,
) (*Cluster, error) {
	c := &Cluster{logger: logger}
	c.base.ProcessCount = len(settings.ListNodes(config.RoleSplitter)) + len(settings.ListNodes(config.RoleGateway))
	options := Options{
		Schema: table, Members: settings.ListGroupMembers(), ShardCount: settings.Shards, CheckSplit: checkSplit,
		Logger: logger,
	}
	if err := c.openStores(settings, options); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) openStores(settings *config.Config, options Options) (err error) {
	selectDatabase := func(database config.Database) (err error) {
		options.SchemaName = database.Schema
		options.URL, err = settings.ResolveURL(database)
		return err
	}
	var shardDatabases []config.Database
	if settings.PostgreSQL != nil {
		if err := selectDatabase(settings.PostgreSQL.Source); err != nil {
			return err
		}
		if c.Total, err = OpenSource(options); err != nil {
			return err
		}
		c.base.Total, shardDatabases = c.addTable(c.Total.table), settings.PostgreSQL.Shards
	}
	for number, database := range shardDatabases {
		if err := selectDatabase(database); err != nil {
			return err
		}
		shard, err := OpenShard(number, options, c.Total)
		if err != nil {
			return err
		}
		if first := settings.FindFirstShardInDatabase(number); first != number {
			shard.ShareSlot(c.Shards[first].ReplicationSlot)
		}
		c.Shards, c.base.Shards = append(c.Shards, shard), append(c.base.Shards, c.addTable(shard.table))
	}
	for _, configured := range settings.CombinedCopies {
		if err := selectDatabase(configured.Database); err != nil {
			return err
		}
		combined, err := OpenCopy("copy/"+configured.Name, options, c.Total)
		if err != nil {
			return err
		}
		c.Copies, c.base.Copies = append(c.Copies, combined), append(c.base.Copies, c.addTable(combined.table))
	}
	return nil
}

func (c *Cluster) addTable(added *table) *meta.Store {
	c.tables, c.base.Stores = append(c.tables, added), append(c.base.Stores, added.base)
	return added.base
}

// Close closes every store.
func (c *Cluster) Close() error {
	for _, opened := range c.tables {
		opened.Close()
	}
	return nil
}

// listLogTables returns the source and the shards. Total must not be nil.
func (c *Cluster) listLogTables() []*logTable {
	stores := []*logTable{c.Total.logTable}
	for _, shard := range c.Shards {
		stores = append(stores, shard.logTable)
	}
	return stores
}

// ListShardStores returns Shards for change.NewTopology.
func (c *Cluster) ListShardStores() []change.Store {
	stores := make([]change.Store, len(c.Shards))
	for i, shard := range c.Shards {
		stores[i] = shard
	}
	return stores
}

// Check returns the preflight findings, and changes nothing.
func (c *Cluster) Check(ctx context.Context) []admin.Finding { return setup.CheckCluster(ctx, &c.base) }

// CheckStart returns Refused with every problem that prevents the installation.
func (c *Cluster) CheckStart(ctx context.Context) error {
	if c.Total == nil {
		return setup.CheckStart(ctx, &c.base, nil)
	}
	return setup.CheckStart(ctx, &c.base, c.Total.StoreInstaller)
}

// CheckReady returns an error while a lock delays the upgrade of a store's metadata.
func (c *Cluster) CheckReady(ctx context.Context) error { return setup.CheckReady(ctx, &c.base) }

// NewMigrator returns the Migrator of c.
func (c *Cluster) NewMigrator() migrate.Migrator {
	return migrate.NewMigrator(&c.base, func(ctx context.Context) ([]string, error) { return c.AwaitTotal(ctx, nil) },
		func(ctx context.Context) error { return c.AwaitReferences(ctx, nil, nil) })
}

// Retire drops the slots and publications of a finished split. No node may be running.
func (c *Cluster) Retire(ctx context.Context) error { return setup.Retire(ctx, &c.base) }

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
	prepareTable := func(_ int, prepared *table) error {
		return conn.RetryWhileLocked(ctx, func() error {
			if log := prepared.base.Options.Log; log >= 0 {
				if err := c.Shards[log].confirmer.RemoveUnusedShard(ctx); err != nil {
					return err
				}
			}
			install := func() error { return prepared.Prepare(ctx, others) }
			if err := meta.RunBulkOperation(ctx, prepared.base, install); err != nil {
				return err
			}
			return prepared.SynchronizeDefinition(ctx)
		})
	}
	if c.Total == nil {
		return meta.ForEachStore(c.tables, prepareTable)
	}
	_, _ = meta.DetectClients(ctx, c.base.Total) // The source's installation reports an error.
	// The shards take their first epoch from the source.
	if err := prepareTable(0, c.tables[0]); err != nil {
		return err
	}
	return meta.ForEachStore(c.tables[1:], prepareTable)
}
