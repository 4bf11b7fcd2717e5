package migrate

import (
	"context"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// A file and the transaction of a proxy's client pass the same checks, in the transaction that changes the source. They
// compare the catalog with a baseline, and so do not depend on the statements' text.

// baseline is the source's definition before a change.
type baseline struct {
	summary           tableSummary
	foreignKeys       []pgddl.ForeignKey
	globalConstraints []pgddl.GlobalConstraint
}

// changePlan is what the followers have to repeat.
type changePlan struct {
	migration schema.Migration
	members   memberChanges
	summary   tableSummary
	// changesObjects means that a routine or another object that the shards of a database share may have changed.
	changesObjects bool
	// needsPause means that the change is right only if the write sides are paused until they have it.
	needsPause bool
}

func (p changePlan) changesColumns() bool {
	return !p.migration.IsEmpty() || p.members.hasAddedColumn || len(p.members.droppedNames) > 0
}

// readBaseline returns the zero value for a store that is not installed.
func (a *alteration) readBaseline(ctx context.Context) (before baseline, err error) {
	if !a.isInstalled {
		return before, nil
	}
	if before.summary, err = a.summarizeTable(ctx); err != nil {
		return before, err
	}
	if a.isCutOver {
		if before.globalConstraints, err = a.listGlobalConstraints(ctx, nil); err != nil {
			return before, err
		}
	}
	before.foreignKeys, err = a.listForeignKeys(ctx)
	return before, err
}

// checkChange returns an error if the followers cannot repeat what the transaction has done since before. Of script it
// uses the indexes, which are yet to be built.
func (a *alteration) checkChange(ctx context.Context, before baseline, current *schema.Schema, script pgddl.Script) (plan changePlan, err error) {
	if a.isInstalled {
		if plan.summary, err = a.summarizeTable(ctx); err != nil {
			return plan, err
		}
	}
	if a.hasRunScript || a.isClients {
		if err := a.checkStatements(ctx, before, plan.summary, script); err != nil {
			return plan, err
		}
		plan.needsPause = a.hasReadRows || addsRowRule(before.summary, plan.summary)
		plan.changesObjects = a.hasChangedObjects || a.hasRunScript && plan.summary.RoutineDigest != before.summary.RoutineDigest
	}
	if plan.migration, err = a.planMigration(ctx, current); err != nil {
		return plan, err
	}
	if plan.members, err = a.planMembers(ctx, before.foreignKeys); err != nil || !a.isCutOver {
		return plan, err
	}
	// The first shard of a database replaces a routine for all, and the others would call it with their old columns.
	plan.needsPause = plan.needsPause || plan.changesObjects && plan.changesColumns()
	keys, err := a.listForeignKeys(ctx)
	if err != nil {
		return plan, err
	}
	// A unique index can hold because of a foreign key, which a later statement may add again.
	if a.mayContinue && len(keys) < len(before.foreignKeys) {
		return plan, nil
	}
	if err := a.requireNoNewGlobalConstraint(ctx, script, before.globalConstraints); err != nil || a.mayContinue {
		return plan, err
	}
	if err := requireFillingKeys(before.foreignKeys, keys, plan.summary.FilledTables); err != nil {
		return plan, err
	}
	return plan, a.sampleNewForeignKeys(ctx, before.foreignKeys, keys)
}

// checkStatements has the rules that apply only to a change that can still be rolled back.
func (a *alteration) checkStatements(ctx context.Context, before baseline, after tableSummary, script pgddl.Script) error {
	if err := checkEffect(script, before.summary, after); err != nil {
		return err
	}
	// A client of the only write side may maintain its partitions, as it may without the proxy.
	if a.isCutOver || !a.isClients {
		if err := requireKeptPartitions(before.summary, after); err != nil {
			return err
		}
	}
	if !a.isCutOver {
		return nil
	}
	if !a.isClients && replacesUniqueIndex(before.summary, after) {
		return errUniqueIndexReplaced
	}
	if err := requireKeptNames(before.summary, after); err != nil {
		return err
	}
	return a.requireEmptyNewPartitions(ctx, before.summary, after)
}

// requireEmptyNewPartitions refuses rows that no log has, and that are not on their write side.
func (a *alteration) requireEmptyNewPartitions(ctx context.Context, before, after tableSummary) error {
	var links []string
	for link := range after.Partitions {
		if before.Partitions[link] == "" {
			links = append(links, link)
		}
	}
	if len(links) == 0 {
		return nil
	}
	names, err := pgtable.QueryValues[string](ctx, a.connection, a.store.Expand("SELECT {meta}.list_attached_leaves($1)::text"), links)
	for i := 0; i < len(names) && err == nil; i++ {
		var hasRows bool
		if err = a.connection.QueryRow(ctx, "SELECT EXISTS (TABLE "+names[i]+")").Scan(&hasRows); hasRows {
			return fmt.Errorf("after a cutover partition %s cannot be attached with rows: attach it empty, and then insert them", names[i])
		}
	}
	return err
}

// requireFillingKeys refuses the loss of the foreign key by which the proxy finds the shard of a child's new row.
// filledTables has the children whose inserts lack the shard key.
func requireFillingKeys(oldKeys, keys []pgddl.ForeignKey, filledTables []uint32) error {
	for _, old := range oldKeys {
		hasSuccessor := slices.ContainsFunc(keys, func(key pgddl.ForeignKey) bool {
			isSame := key.ParentRoot == old.ParentRoot && slices.Equal(key.ChildColumns, old.ChildColumns)
			return key.ChildRoot == old.ChildRoot && key.ParentShardKey != "" && (isSame || !old.FillsShardKey)
		})
		if !hasSuccessor && old.ParentShardKey != "" && slices.Contains(filledTables, old.ChildRoot) {
			return fmt.Errorf("after a cutover %s cannot be dropped, because new rows get their shard key through it: "+
				"keep it, or add it again in the same transaction", old)
		}
	}
	return nil
}

// readRowsQuery uses the locks, which a query keeps until the transaction ends, and a function of the catalog does not.
const readRowsQuery = `SELECT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('AccessShareLock', 'RowShareLock')
	AND relation IN (SELECT tree.relation FROM {meta}.list_tables(), {meta}.list_partition_tree(root) tree WHERE shard_key IS NOT NULL))`

// detectRowReads sets hasReadRows. It follows the user's statements, and precedes any check.
func (a *alteration) detectRowReads(ctx context.Context) error {
	return a.connection.QueryRow(ctx, a.store.Expand(readRowsQuery)).Scan(&a.hasReadRows)
}

// listAwaitedStores returns the tables that have to be altered before the streams continue.
func (m Migrator) listAwaitedStores(plan changePlan, sides []writeSide) []*meta.Store {
	switch {
	case len(plan.summary.RetypedColumns) > 0:
		return m.listFollowers()
	case plan.changesColumns(), plan.needsPause:
		return listStores(sides)
	}
	return nil
}

// checkViews returns Refused if a follower's view uses a column that plan changes.
func checkViews(plan changePlan, columns []viewColumn) error {
	for _, column := range columns {
		isDropped := column.IsOnShard && slices.Contains(slices.Concat(plan.migration.Dropped, plan.members.droppedNames), column.ColumnName)
		if isDropped || slices.Contains(plan.summary.RetypedColumns, column.ColumnName) {
			return failure.New(failure.Refused, "view %s of %s uses column %q: drop or replace the view there first",
				column.ViewName, column.StoreName, column.ColumnName)
		}
	}
	return nil
}
