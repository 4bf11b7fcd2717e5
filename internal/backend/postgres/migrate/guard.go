package migrate

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// The shards follow the source's catalog, and after a cutover no later check protects the application from the result.
// So a migration commits on the source only if the shards that are write sides can follow it.

// writeSide is a shard that has been cut over.
type writeSide struct {
	*meta.Store
	migrationCount int64
	lacksMigration bool
}

func listStores(sides []writeSide) (stores []*meta.Store) {
	for _, side := range sides {
		stores = append(stores, side.Store)
	}
	return stores
}

func (m Migrator) listWriteSides(ctx context.Context) ([]writeSide, error) {
	sides := make([]writeSide, len(m.cluster.Shards))
	err := forEachByDatabase(m.cluster.Shards, func(i int, store *meta.Store) error {
		pool := store.FirstInDatabase.Pools.Sink
		return meta.IgnoreNotInstalled(store.Binder.ConnectMetadata(ctx, pool, func(connection *pgx.Conn, _ *meta.Binding) error {
			if _, isOwner, err := (tabledef.TableDefinition{Store: store}).ReadProgress(ctx, connection); !isOwner {
				return err
			}
			sides[i].Store = store
			query := "SELECT (" + meta.MigrationCountQuery + "), " + meta.FlagLacksMigration.BuildCondition()
			return connection.QueryRow(ctx, store.Expand(query)).Scan(&sides[i].migrationCount, &sides[i].lacksMigration)
		}))
	})
	return slices.DeleteFunc(sides, func(side writeSide) bool { return side.Store == nil }), err
}

// countMigration returns the source's count before the migration.
func (a *alteration) countMigration(ctx context.Context, sides []writeSide) (count int64, err error) {
	if err := a.connection.QueryRow(ctx, a.store.Expand(meta.MigrationCountQuery)).Scan(&count); err != nil {
		return 0, err
	}
	nextCount := count + 1
	for _, side := range sides {
		nextCount = max(nextCount, side.migrationCount+1)
	}
	_, err = a.connection.Exec(ctx, a.store.Expand(meta.RaiseMigrationCount), nextCount)
	if err == nil {
		_, err = a.connection.Exec(ctx, a.store.Expand(meta.FlagMigrating.BuildInsert()))
	}
	return count, err
}

// checkWriteSides returns Refused if one of sides cannot follow the source, which had count migrations. If it has to ask
// them, it first rolls the alteration back, so that the application does not wait for their answers.
func (a *alteration) checkWriteSides(ctx context.Context, sides []writeSide, plan changePlan, count int64) (isRolledBack bool, err error) {
	if len(sides) == 0 {
		return false, nil
	}
	blueprint, err := a.readObjectBlueprint(ctx)
	isAhead := func(side writeSide) bool { return side.migrationCount > count }
	if err != nil || !blueprint.UsesRelations() && len(plan.summary.PolicyRoles) == 0 && !plan.changesObjects && !slices.ContainsFunc(sides, isAhead) {
		return false, err
	}
	if _, err := a.connection.Exec(ctx, "ROLLBACK"); err != nil {
		return true, err
	}
	return true, checkBlueprintOnSides(ctx, sides, blueprint, plan, count)
}

func (a *alteration) readObjectBlueprint(ctx context.Context) (*pgddl.Blueprint, error) {
	group, err := a.store.Catalog.DescribeGroup(ctx, a.connection)
	if err != nil {
		return nil, err
	}
	return pgddl.ReadObjectBlueprint(ctx, a.connection, group)
}

func checkBlueprintOnSides(ctx context.Context, sides []writeSide, blueprint *pgddl.Blueprint, plan changePlan, sourceCount int64) error {
	// The shards of a database share its roles and routines.
	firsts := listFirstInDatabases(listStores(sides))
	return forEachByDatabase(listStores(sides), func(index int, store *meta.Store) error {
		own := plan
		if !slices.Contains(firsts, store) {
			if own = (changePlan{}); !blueprint.UsesRelations() && sides[index].migrationCount <= sourceCount {
				return nil
			}
		}
		return sides[index].checkBlueprint(ctx, blueprint, own, sourceCount)
	})
}

func (w writeSide) checkBlueprint(ctx context.Context, blueprint *pgddl.Blueprint, plan changePlan, sourceCount int64) error {
	return w.Pools.Connect(ctx, w.Pools.Sink, func(connection *pgx.Conn) error {
		if err := w.requireRoles(ctx, connection, plan.summary.PolicyRoles); err != nil {
			return err
		}
		installer := tabledef.TableDefinition{Store: w.Store}.NewInstaller(blueprint, connection)
		if w.migrationCount > sourceCount {
			if names, err := installer.ListReplacedObjects(ctx); err != nil {
				return err
			} else if len(names) > 0 {
				return failure.New(failure.Refused, "%s would lose its %s, because %s", w.Name, names[0], meta.LostMigrationAdvice)
			}
		}
		missing, err := installer.ListMissingRelations(ctx)
		if len(missing) > 0 {
			return failure.New(failure.Refused, "%s is a write side, and %s; fix: %s", w.Name, missing[0].Message, missing[0].Fix)
		} else if err != nil || !plan.changesObjects {
			return err
		}
		if err = installer.RehearseSharedObjects(ctx); errors.Is(err, pgddl.ErrCannotCreate) {
			return failure.New(failure.Refused, "%s is a write side, and %v", w.Name, err)
		}
		return err
	})
}

// copyMigrationCount precedes the shards' alterations, so no shard has an object of a migration that it has not counted.
func (m Migrator) copyMigrationCount(ctx context.Context) error {
	if m.cluster.Total == nil {
		return nil
	}
	count, err := meta.ReadMigrationCount(ctx, m.cluster.Total)
	if err == nil {
		err = m.markMigrating(ctx)
	}
	if err != nil {
		return err
	}
	return meta.ForEachStore(m.cluster.Shards, func(_ int, store *meta.Store) error { return meta.StoreMigrationCount(ctx, store, count) })
}

// HasOutdatedShard reports whether a shard that is a write side has lost a migration, as by a restore, or has a
// privilege that was revoked directly on the source. It returns false while a table does not answer, because a migration would wait for that table.
func (m Migrator) HasOutdatedShard(ctx context.Context) bool {
	if m.cluster.Total == nil {
		return false
	}
	count, err := meta.ReadMigrationCount(ctx, m.cluster.Total)
	hasChangedGrant := err == nil && m.hasChangedGrant(ctx)
	if count == 0 && !hasChangedGrant || err != nil {
		return false
	}
	sides, err := m.listWriteSides(ctx)
	return err == nil && slices.ContainsFunc(sides, func(side writeSide) bool {
		return hasChangedGrant || side.migrationCount < count || side.lacksMigration
	})
}
