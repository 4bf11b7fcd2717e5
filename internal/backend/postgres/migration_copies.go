package postgres

import (
	"context"
	"encoding/hex"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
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
	source := m.cluster.Total
	if source == nil || next.GetRevision() == source.options.Schema.GetLatest().GetRevision() {
		return m.alterStores(ctx, slices.Concat(m.cluster.Shards, m.cluster.Copies), next, missingValues, checkCurrent)
	}
	// Every stream waits until this call returns. So a combined copy that a report has locked, or that has a view on a
	// dropped column, is left to alterCombinedCopies, which reports the error while only that copy's stream waits.
	attemptContext, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var attempt sync.WaitGroup
	defer attempt.Wait()
	attempt.Go(func() { _ = m.alterStores(attemptContext, m.cluster.Copies, next, missingValues, checkCurrent) })
	return m.alterStores(ctx, m.cluster.Shards, next, missingValues, checkCurrent)
}

// alterCombinedCopies gives each combined copy the columns of the current schema, if AlterCopies could not.
func (m Migrator) alterCombinedCopies(ctx context.Context, checkCurrent checkFunc) error {
	if len(m.cluster.Copies) == 0 {
		return nil
	}
	current := m.cluster.Total.options.Schema.GetLatest()
	missingValues, err := m.readMissingValues(ctx, current)
	if err != nil {
		return err
	}
	return m.alterStores(ctx, m.cluster.Copies, current, missingValues, checkCurrent)
}

func (m Migrator) alterStores(
	ctx context.Context, stores []*Store, next *schema.Schema, missingValues map[string]string, checkCurrent checkFunc,
) error {
	return forEachStore(stores, func(_ int, store *Store) (err error) {
		blueprint := pgddl.NewBlueprint(pgtable.FromDefinition(next.Definition()))
		if m.cluster.Total != nil {
			if blueprint, err = (tableDefinition{store}).readBlueprint(ctx); err != nil {
				return err
			}
		}
		var a copyAlteration
		err = retryWhileLocked(ctx, func() error {
			return store.pools.connect(ctx, store.pools.sink, func(connection *pgx.Conn) error {
				a = copyAlteration{
					alteration: alteration{store: store, connection: connection}, next: next, missingValues: missingValues,
					installer: tableDefinition{store}.newInstaller(blueprint, connection),
				}
				return a.run(ctx, checkCurrent)
			})
		})
		needsRepair := len(getLastMigration(next).Dropped) > 0 || addsRoundedDefault(next)
		if isRepeat := next == store.options.Schema.GetLatest(); isRepeat {
			needsRepair = a.changesColumns
		}
		if err != nil || m.cluster.Total != nil || !needsRepair {
			return err
		}
		// The built-in store keeps a dropped column's values, and exact defaults. A repair stores them as remainders, which
		// verify needs.
		return ignoreNotInstalled(store.states.updateMetadata(ctx, store.shards, func(t *transaction) error {
			t.state.InvalidateCopy()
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
		err = source.pools.connect(ctx, source.pools.sink, func(connection *pgx.Conn) (err error) {
			a := alteration{store: source, connection: connection}
			if a.isInstalled, err = source.catalog.isInstalled(ctx, connection); err == nil {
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

// copyAlteration is the alteration of a table that follows the source.
type copyAlteration struct {
	alteration
	installer     *pgddl.Installer
	next          *schema.Schema
	missingValues map[string]string
	// changesColumns is set by run if the table does not have exactly the columns of next.
	changesColumns bool
}

func (a *copyAlteration) run(ctx context.Context, checkCurrent checkFunc) error {
	if err := a.begin(ctx, checkCurrent); err != nil || !a.isInstalled {
		return err
	}
	if err := a.installer.CreateTypes(ctx); err != nil {
		return err
	}
	if _, err := a.connection.Exec(ctx, "COMMIT"); err != nil {
		return err
	}
	if err := a.installer.BuildIdentityIndexes(ctx); err != nil {
		return err
	}
	if err := a.begin(ctx, checkCurrent); err != nil {
		return err
	}
	before, ownValues, err := a.describeTable(ctx)
	if err == nil {
		err = a.repairIfRowsDiffer(ctx, before, ownValues)
	}
	if err == nil {
		_, err = a.connection.Exec(ctx, limitAlteration)
	}
	if err != nil {
		return err
	}
	const dependentObjectsStillExist = "2BP01"
	droppedNames := getLastMigration(a.next).Dropped
	// A restored table can have lost several migrations.
	for index, column := range a.next.Columns() {
		isPresent := before.FindColumn(column.Name) != nil
		isObsolete := a.next.IsDropped(index) && isPresent && a.installer.Blueprint.Table.FindColumn(column.Name) == nil
		if isObsolete && !slices.Contains(droppedNames, column.Name) {
			droppedNames = append(slices.Clip(droppedNames), column.Name)
		}
		a.changesColumns = a.changesColumns || isObsolete || !isPresent && !a.next.IsDropped(index)
	}
	if err := a.alterTable(ctx, before, droppedNames); hasSQLState(err, dependentObjectsStillExist) {
		return failure.New(failure.Halted, "%s: %s; drop or replace that object, and the migration continues", a.store.name, describeError(err))
	} else if err != nil {
		return err
	}
	after, _, err := a.describeTable(ctx)
	if err != nil {
		return err
	}
	if _, err := pgtable.NewMapping(after, a.next); err != nil {
		return failure.New(
			failure.Halted,
			"%s: %v; revert that, or migrate with a file that makes the same change on the source",
			a.store.name,
			err,
		)
	}
	return a.commit(ctx, droppedNames)
}

func (a *copyAlteration) alterTable(ctx context.Context, before *pgtable.Table, droppedNames []string) error {
	isLoaded, isOwner, err := tableDefinition{a.store}.readProgress(ctx, a.connection)
	a.installer.KeepsPartitions = isOwner
	if err == nil {
		err = a.installer.RenameUniqueIndexes(ctx)
	}
	if err == nil {
		err = a.installer.DropObsoleteObjects(ctx)
	}
	if err == nil {
		err = a.installer.AlterColumns(ctx, before, a.missingValues, droppedNames)
	}
	if err != nil {
		return err
	}
	return a.installer.ApplyWithoutScan(ctx, isLoaded, isOwner)
}

// repairIfRowsDiffer starts a repair if the user's own alteration has left other values than the source's,
// as a default of now() does.
func (a *copyAlteration) repairIfRowsDiffer(
	ctx context.Context,
	table *pgtable.Table,
	ownValues map[string]string,
) error {
	if !a.wasAltered {
		return nil
	}
	description, err := a.findRowAlteration(ctx, a.next)
	differs := func(column schema.Column) bool {
		own, hasOwn := ownValues[column.Name]
		expected, hasExpected := a.missingValues[column.Name]
		return table.FindColumn(column.Name) != nil && (own != expected || hasOwn != hasExpected)
	}
	if description != "" || slices.ContainsFunc(getLastMigration(a.next).Added, differs) {
		_, err = a.connection.Exec(ctx, a.store.expand("SELECT {meta}.resume_stream()"))
	}
	return err
}

// synchronizeCopies includes the write sides, unlike a repeated start. A table that is still loading follows by itself.
func (m Migrator) synchronizeCopies(ctx context.Context) error {
	err := forEachStore(slices.Concat(m.cluster.Shards, m.cluster.Copies), func(_ int, store *Store) error {
		var isLoaded bool
		err := store.binder.connectMetadata(ctx, store.pools.sink, func(connection *pgx.Conn, _ *binding) error {
			// The update makes endLoad read the source's definition again.
			return connection.QueryRow(ctx, store.expand("UPDATE {meta}.store SET is_loaded = is_loaded RETURNING is_loaded")).Scan(&isLoaded)
		})
		if !isLoaded {
			return ignoreNotInstalled(err)
		}
		return reopenAfterMigration(ctx, store, tableDefinition{store}.synchronize(ctx))
	})
	if err != nil || m.cluster.Total == nil {
		return err
	}
	return changeFlags(ctx, m.cluster.Total, flagMigrating.buildDelete())
}
