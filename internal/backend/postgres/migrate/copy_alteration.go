package migrate

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// copyAlteration is the alteration of a table that follows the source.
type copyAlteration struct {
	alteration
	installer     *pgddl.Installer
	next          *schema.Schema
	missingValues map[string]string
	sourceMembers []memberState
	// sourceSnapshot is the result of readSourceSnapshot.
	sourceSnapshot string
	// changesColumns is set by run if the table does not have exactly the columns of next.
	changesColumns bool
}

// run excludes the other shards of its database only while it changes an object that they share. The streams wait for the
// last shard, and a database can have dozens.
func (a *copyAlteration) run(ctx context.Context, checkCurrent checkFunc) error {
	if err := a.installer.BeginCreation(ctx); err != nil {
		return err
	}
	if err := a.readState(ctx, checkCurrent); err != nil || !a.isInstalled {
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
	if err := a.installer.BeginAlteration(ctx); err != nil {
		return err
	}
	if err := a.readState(ctx, checkCurrent); err != nil {
		return err
	}
	members, err := a.readMembers(ctx)
	if err != nil {
		return err
	}
	before, ownValues, err := a.describeTable(ctx)
	if err == nil {
		err = a.repairIfRowsDiffer(ctx, before, ownValues, members)
	}
	if err == nil {
		_, err = a.connection.Exec(ctx, a.buildLimits())
	}
	if err != nil {
		return err
	}
	const dependentObjectsStillExist = "2BP01"
	droppedNames := getLastMigration(a.next).Dropped
	// A restored table can have lost several migrations.
	for index, column := range a.next.Columns() {
		isPresent := before.FindColumn(column.Name) != nil
		isObsolete := a.next.IsDropped(index) && isPresent && a.installer.Blueprint.Group[0].FindColumn(column.Name) == nil
		if isObsolete && !slices.Contains(droppedNames, column.Name) {
			droppedNames = append(slices.Clip(droppedNames), column.Name)
		}
		a.changesColumns = a.changesColumns || isObsolete || !isPresent && !a.next.IsDropped(index)
	}
	if err := a.alterTables(ctx, before, droppedNames, members); conn.HasSQLState(err, dependentObjectsStillExist) {
		return failure.New(failure.Halted, "%s: %s; drop or replace that object, and the migration continues", a.store.Name, conn.DescribeError(err))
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
			a.store.Name,
			err,
		)
	}
	return a.commit(ctx, droppedNames)
}

// buildLimits lets a combined copy, to which no application writes, take longer than the source to check a wider
// column.
func (a *copyAlteration) buildLimits() string {
	if a.store.HasLog() {
		return limitAlteration
	}
	return limitAlteration + "; SET LOCAL statement_timeout = 0"
}

func (a *copyAlteration) alterTables(ctx context.Context, before *pgtable.Table, droppedNames []string, members []memberState) error {
	isLoaded, isOwner, err := tabledef.TableDefinition{Store: a.store}.ReadProgress(ctx, a.connection)
	a.installer.KeepsPartitions = isOwner
	a.installer.CacheObjects()
	if err == nil {
		err = a.installer.RenameConstraints(ctx)
	}
	if err == nil {
		err = a.installer.DropObsoleteObjects(ctx)
	}
	if err == nil {
		err = a.installer.WidenColumns(ctx, before)
	}
	if err == nil {
		err = a.installer.AlterColumns(ctx, before, a.missingValues, droppedNames)
	}
	if err == nil {
		err = a.alterMembers(ctx, members)
	}
	if err == nil {
		err = a.installer.ApplyWithoutScan(ctx, isLoaded, isOwner)
	}
	if err != nil || !isOwner {
		return err
	}
	if err := a.endPauses(ctx); err != nil {
		return err
	}
	if err := a.installer.RequireReplacements(); err != nil {
		return failure.New(failure.Halted, "%s keeps its old definition, because it %v; correct that, and the migration continues", a.store.Name, err)
	}
	return nil
}

// repairIfRowsDiffer starts a repair if the user's own alteration has left other values than the source's,
// as a default of now() does.
func (a *copyAlteration) repairIfRowsDiffer(
	ctx context.Context,
	table *pgtable.Table,
	ownValues map[string]string,
	members []memberState,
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
	hasOtherMember := slices.ContainsFunc(a.sourceMembers, func(source memberState) bool {
		return members[source.number-1].hasOtherValues(source)
	})
	if description != "" || hasOtherMember || slices.ContainsFunc(getLastMigration(a.next).Added, differs) {
		_, err = a.connection.Exec(ctx, a.store.Expand("SELECT {meta}.resume_stream()"))
	}
	return err
}
