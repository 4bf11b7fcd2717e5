package migrate

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// AlterCopies gives each installed shard and combined copy the source's types, and the columns of next.
// It returns Halted if a table has other columns as well.
func (m Migrator) AlterCopies(ctx context.Context, next *schema.Schema, checkCurrent checkFunc) error {
	for _, column := range getLastMigration(next).Added {
		if err := pgtable.ValidateColumnName(column.Name); err != nil && m.cluster.Total == nil {
			return failure.New(failure.Refused, "a combined copy cannot have the new column: %v", err)
		}
	}
	missingValues, err := m.readMissingValues(ctx, next)
	if err == nil {
		err = m.copyMigrationCount(ctx)
	}
	if err != nil {
		return err
	}
	alter := func(stores []*meta.Store) error { return m.alterStores(ctx, stores, next, missingValues, checkCurrent) }
	if isWidening, err := m.checkWidening(ctx); err != nil {
		return err
	} else if isWidening {
		return m.widenFollowers(ctx, alter, checkCurrent)
	}
	source := m.cluster.Total
	if source == nil || next.GetRevision() == source.Options.Schema.GetLatest().GetRevision() {
		return alter(m.listFollowers())
	}
	// Every stream waits until this call returns. So a combined copy or a shard that is a sink, if a report has locked
	// it, is left to alterSkippedSinks, and only its own stream waits. So is a combined copy with a view on a dropped
	// column.
	attemptContext, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	var attempt sync.WaitGroup
	defer attempt.Wait()
	attempt.Go(func() { _ = m.alterStores(attemptContext, m.cluster.Copies, next, missingValues, checkCurrent) })
	shards, err := m.listAlterableShards(ctx)
	if err != nil {
		return err
	}
	return alter(shards)
}

// listAlterableShards returns the write sides, and the other shards that no long transaction holds.
func (m Migrator) listAlterableShards(ctx context.Context) ([]*meta.Store, error) {
	sides, err := m.listWriteSides(ctx)
	if err != nil {
		return nil, err
	}
	sinks := slices.DeleteFunc(slices.Clone(m.cluster.Shards), func(shard *meta.Store) bool {
		return slices.Contains(listStores(sides), shard)
	})
	holders, err := waitForLockHolders(ctx, sinks, longTransactionAge)
	return slices.DeleteFunc(slices.Clone(m.cluster.Shards), func(shard *meta.Store) bool {
		return slices.ContainsFunc(holders, func(holder *lockHolder) bool { return holder.store == shard })
	}), err
}

// alterSkippedSinks gives the columns of the current schema to the tables that AlterCopies may have left out.
func (m Migrator) alterSkippedSinks(ctx context.Context, checkCurrent checkFunc) error {
	stores := slices.Clone(m.cluster.Copies)
	for _, shard := range m.cluster.Shards {
		bound, err := shard.Binder.Bind(ctx, shard.Pools.Sink, false)
		if failure.Is(err, failure.Halted) || err == nil && bound.Mismatch != nil {
			stores = append(stores, shard)
		} else if meta.IgnoreNotInstalled(err) != nil {
			return err
		}
	}
	if len(stores) == 0 {
		return nil
	}
	current := m.cluster.Total.Options.Schema.GetLatest()
	missingValues, err := m.readMissingValues(ctx, current)
	if err != nil {
		return err
	}
	return m.alterStores(ctx, stores, current, missingValues, checkCurrent)
}

func (m Migrator) alterStores(
	ctx context.Context, stores []*meta.Store, next *schema.Schema, missingValues map[string]string, checkCurrent checkFunc,
) error {
	sourceSnapshot, err := m.readSourceSnapshot(ctx)
	if err != nil {
		return err
	}
	sourceMembers, err := m.readSourceMembers(ctx)
	if err != nil {
		return err
	}
	// Every shard has one blueprint, and every combined copy another.
	blueprints := map[bool]*pgddl.Blueprint{}
	for _, store := range stores {
		if m.cluster.Total == nil {
			blueprints[store.HasLog()] = pgddl.NewBlueprint(pgtable.FromDefinition(next.Definition()))
		} else if blueprints[store.HasLog()] == nil {
			if blueprints[store.HasLog()], err = (tabledef.TableDefinition{Store: store}).ReadBlueprint(ctx); err != nil {
				return err
			}
		}
	}
	return meta.ForEachStore(stores, func(_ int, store *meta.Store) (err error) {
		blueprint := blueprints[store.HasLog()]
		var a copyAlteration
		err = conn.RetryWhileLocked(ctx, func() error {
			return store.Pools.Connect(ctx, store.Pools.Sink, func(connection *pgx.Conn) error {
				a = copyAlteration{
					alteration: alteration{store: store, connection: connection}, next: next, missingValues: missingValues,
					installer: tabledef.TableDefinition{Store: store}.NewInstaller(blueprint, connection), sourceMembers: sourceMembers,
					sourceSnapshot: sourceSnapshot,
				}
				return a.run(ctx, checkCurrent)
			})
		})
		needsRepair := len(getLastMigration(next).Dropped) > 0 || addsRoundedDefault(next)
		if isRepeat := next == store.Options.Schema.GetLatest(); isRepeat {
			needsRepair = a.changesColumns
		}
		if err != nil || m.cluster.Total != nil || !needsRepair {
			return err
		}
		// The built-in store keeps a dropped column's values, and exact defaults. A repair stores them as remainders, which
		// verify needs.
		return meta.IgnoreNotInstalled(store.States.UpdateMetadata(ctx, store.Shards, func(t *meta.Transaction) error {
			t.State.InvalidateCopy()
			return nil
		}))
	})
}

// addsRoundedDefault reports whether the last migration of table adds a default that PostgreSQL cannot store exactly.
func addsRoundedDefault(table *schema.Schema) bool {
	return slices.ContainsFunc(getLastMigration(table).Added, func(column schema.Column) bool {
		index, _ := table.ColumnIndex(column.Name)
		_, isRounded := pgtable.RoundCell(column.Type, table.GetDefault(index))
		return isRounded
	})
}

func getLastMigration(table *schema.Schema) (last schema.Migration) {
	if migrations := table.ListMigrations(); len(migrations) > 0 {
		last = migrations[len(migrations)-1]
	}
	return last
}

// readMissingValues is pgtable.Table.ReadMissingValues of the source, which may be the built-in store.
func (m Migrator) readMissingValues(ctx context.Context, next *schema.Schema) (values map[string]string, err error) {
	if source := m.cluster.Total; source != nil {
		err = source.Pools.Connect(ctx, source.Pools.Sink, func(connection *pgx.Conn) (err error) {
			a := alteration{store: source, connection: connection}
			if a.isInstalled, err = source.Catalog.IsInstalled(ctx, connection); err == nil {
				_, values, err = a.describeTable(ctx)
			}
			return err
		})
		return values, err
	}
	values = map[string]string{}
	for index, column := range next.Columns() {
		switch cell, _ := pgtable.RoundCell(column.Type, next.GetDefault(index)); {
		case cell == nil || next.IsDropped(index):
		case column.Type == schema.Bytes:
			values[column.Name] = `\x` + hex.EncodeToString(cell)
		default:
			values[column.Name] = string(column.Type.AppendText(nil, cell))
		}
	}
	return values, nil
}

// synchronizeCopies includes the write sides, unlike a repeated start. A table that is still loading follows by itself.
func (m Migrator) synchronizeCopies(ctx context.Context) error {
	var lacksReferenceRows bool
	if m.cluster.Total != nil {
		// A new constraint may need the reference rows of its own migration.
		waitContext, cancel := context.WithTimeout(ctx, catchUpTimeout)
		lacksReferenceRows = m.awaitReferences(waitContext) != nil && waitContext.Err() != nil
		cancel()
	}
	var hasFailedWriteSide atomic.Bool
	err := meta.ForEachStore(m.listFollowers(), func(_ int, store *meta.Store) (err error) {
		var isLoaded, isSink bool
		defer func() { hasFailedWriteSide.CompareAndSwap(false, err != nil && !isSink) }()
		err = store.Binder.ConnectMetadata(ctx, store.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
			// The update makes endLoad read the source's definition again.
			const query = `UPDATE {meta}.store SET is_loaded = is_loaded
				RETURNING is_loaded, NOT EXISTS (SELECT FROM {meta}.ownership WHERE is_owner)`
			return connection.QueryRow(ctx, store.Expand(query)).Scan(&isLoaded, &isSink)
		})
		if !isLoaded {
			return meta.IgnoreNotInstalled(err)
		}
		if store.HasLog() {
			// Only the mirror can move rows out of a default partition. Synchronize reports a partition that is missing.
			_ = tabledef.MirrorPartitions(ctx, store)
		}
		return reopenAfterMigration(ctx, store, tabledef.TableDefinition{Store: store}.Synchronize(ctx))
	})
	if hasFailedWriteSide.Load() && lacksReferenceRows {
		return failure.New(failure.Unavailable, "a shard has yet to get the changes of the reference tables: %v", err)
	}
	if m.cluster.Total != nil && !hasFailedWriteSide.Load() {
		err = cmp.Or(m.changeRequests(ctx, finishRequests), err)
	}
	if err != nil || m.cluster.Total == nil {
		return err
	}
	return meta.ChangeFlags(ctx, m.cluster.Total, meta.FlagMigrating.BuildDelete())
}

// markMigrating sets meta.FlagMigrating. The total table has it for as long as any shard does, unless that shard is restored.
func (m Migrator) markMigrating(ctx context.Context) error {
	if err := meta.ChangeFlags(ctx, m.cluster.Total, meta.FlagMigrating.BuildInsert()); err != nil {
		return err
	}
	const markOwner = "INSERT INTO {meta}.flag SELECT '" + string(meta.FlagMigrating) + "' FROM {meta}.ownership WHERE is_owner ON CONFLICT DO NOTHING"
	return meta.ForEachStore(m.cluster.Shards, func(_ int, shard *meta.Store) error { return meta.ChangeFlags(ctx, shard, markOwner) })
}

// reopenAfterMigration clears the flags of a migration unless migrationErr is transient, and then returns migrationErr.
// If a constraint is refused because of the restored rows, only a write can correct them.
func reopenAfterMigration(ctx context.Context, s *meta.Store, migrationErr error) error {
	if failure.IsTransient(migrationErr) {
		return migrationErr
	}
	if err := meta.ChangeFlags(ctx, s, meta.FlagLacksMigration.BuildDelete()+"; "+meta.FlagMigrating.BuildDelete()); err != nil {
		return err
	}
	return migrationErr
}
