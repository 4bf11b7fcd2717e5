package postgres

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// The shards follow the source's catalog, and after a cutover no later check protects the application from the result.
// So a migration commits on the source only if the shards that are write sides can follow it.

const (
	migrationCountQuery = "SELECT coalesce(max(count), 0) FROM {meta}.migration_count"
	raiseMigrationCount = `INSERT INTO {meta}.migration_count AS stored (count) VALUES ($1)
		ON CONFLICT (is_singleton) DO UPDATE SET count = greatest(stored.count, excluded.count)`
	lostMigrationAdvice = "the source has lost migrations, as by a restore: run their SQL on the source yourself, " +
		"and then `tablesplit migrate` without a file"
)

// shardComparisonTimeout is the limit of a migration's statement, because the source's table is locked meanwhile.
const shardComparisonTimeout = 1500 * time.Millisecond

// writeSide is a shard that has been cut over.
type writeSide struct {
	*Store
	migrationCount int64
}

func (m Migrator) listWriteSides(ctx context.Context) ([]writeSide, error) {
	sides := make([]writeSide, len(m.cluster.Shards))
	err := forEachStore(m.cluster.Shards, func(i int, store *Store) error {
		return ignoreNotInstalled(store.binder.connectMetadata(ctx, store.pools.sink, func(connection *pgx.Conn, _ *binding) error {
			if _, isOwner, err := (tableDefinition{store}).readProgress(ctx, connection); !isOwner {
				return err
			}
			sides[i].Store = store
			return connection.QueryRow(ctx, store.expand(migrationCountQuery)).Scan(&sides[i].migrationCount)
		}))
	})
	return slices.DeleteFunc(sides, func(side writeSide) bool { return side.Store == nil }), err
}

// checkWriteSides returns Refused if one of sides cannot follow the source, and otherwise counts the migration.
func (a *alteration) checkWriteSides(ctx context.Context, sides []writeSide) error {
	if !a.isInstalled {
		return nil
	}
	var count int64
	if err := a.connection.QueryRow(ctx, a.store.expand(migrationCountQuery)).Scan(&count); err != nil {
		return err
	}
	nextCount, stores := count+1, make([]*Store, len(sides))
	for i, side := range sides {
		nextCount, stores[i] = max(nextCount, side.migrationCount+1), side.Store
	}
	if _, err := a.connection.Exec(ctx, a.store.expand(raiseMigrationCount), nextCount); err != nil || len(sides) == 0 {
		return err
	}
	if _, err := a.connection.Exec(ctx, "SET LOCAL idle_in_transaction_session_timeout = '5s'"); err != nil {
		return err
	}
	table, _, err := a.describeTable(ctx)
	if err != nil {
		return err
	}
	blueprint, err := pgddl.ReadObjectBlueprint(ctx, a.connection, table)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, shardComparisonTimeout)
	defer cancel()
	err = forEachStore(stores, func(i int, _ *Store) error { return sides[i].checkBlueprint(ctx, blueprint, count) })
	if err != nil && ctx.Err() != nil {
		return failure.New(failure.Unavailable, "a shard did not answer within %s: %v", shardComparisonTimeout, err)
	}
	return err
}

func (w writeSide) checkBlueprint(ctx context.Context, blueprint *pgddl.Blueprint, sourceCount int64) error {
	// The sink's pool can be occupied by calls that wait for the source's lock.
	return w.pools.connect(ctx, w.pools.application, func(connection *pgx.Conn) error {
		installer := tableDefinition{w.Store}.newInstaller(blueprint, connection)
		if w.migrationCount > sourceCount {
			if names, err := installer.ListReplacedObjects(ctx); err != nil {
				return err
			} else if len(names) > 0 {
				return failure.New(failure.Refused, "%s would lose its %s, because %s", w.name, names[0], lostMigrationAdvice)
			}
		}
		missing, err := installer.ListMissingRelations(ctx)
		if len(missing) > 0 {
			return failure.New(failure.Refused, "%s is a write side, and %s; fix: %s", w.name, missing[0].Message, missing[0].Fix)
		}
		return err
	})
}

// copyMigrationCount precedes the shards' alterations, so no shard has an object of a migration that it has not counted.
func (m Migrator) copyMigrationCount(ctx context.Context) error {
	source := m.cluster.Total
	if source == nil {
		return nil
	}
	var count int64
	err := source.pools.connect(ctx, source.pools.sink, func(connection *pgx.Conn) error {
		if isInstalled, err := source.catalog.isInstalled(ctx, connection); !isInstalled {
			return err
		}
		return connection.QueryRow(ctx, source.expand(migrationCountQuery)).Scan(&count)
	})
	if err != nil {
		return err
	}
	return forEachStore(m.cluster.Shards, func(_ int, store *Store) error {
		return ignoreNotInstalled(store.binder.connectMetadata(ctx, store.pools.sink, func(connection *pgx.Conn, _ *binding) error {
			_, err := connection.Exec(ctx, store.expand(raiseMigrationCount), count)
			return err
		}))
	})
}
