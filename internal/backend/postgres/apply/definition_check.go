package apply

import (
	"errors"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// triggerMemory is how long after a user's trigger has fired the first attempts count their writes.
const triggerMemory = time.Minute

// errUncountedWrites rolls back an attempt that has fired a user's trigger without queueCheckedWrites' counts.
var errUncountedWrites = errors.New("a trigger or a rule of the table fires for replicated rows")

// queueDefinitionChecks fails the transaction if a table of rows is not as its binding describes it. It follows the
// writes, whose table locks keep a column, a trigger or a constraint from being added before the commit.
// Once the batch has run, the result says by table number whether there is a deferrable constraint.
func (w *rowWriter) queueDefinitionChecks(rows []change.Row) (isDeferrable []bool) {
	isDeferrable = make([]bool, len(w.Tables))
	var tables []*meta.Binding
	for table := range w.PartitionByTable(rows) {
		tables = append(tables, table)
	}
	w.store.Binder.QueueWriteChecks(w.Batch, tables, func(table *meta.Binding, found meta.WriteHazards) error {
		isDeferrable[table.TableNumber] = found.HasDeferrableConstraint
		if found.HasDeferrableConstraint && w.isUnobstructed[table.TableNumber] {
			return failure.New(failure.Unavailable, "table %s of %s got a partition with a deferrable constraint",
				table.Table.QuotedName(), w.store.Name)
		}
		if !found.HasReplicaTrigger || !w.store.HasLog() {
			return nil
		}
		if w.hasFiredTrigger = true; !w.countsWrites {
			return errUncountedWrites
		}
		return nil
	})
	return isDeferrable
}

// canDeferChecks reports whether the earlier steps have shown that nothing depends on the checks of rows, unless they
// fail. The state's lock keeps others from holding a row of these shards.
func (w *rowWriter) canDeferChecks(rows []change.Row) bool {
	if w.resolvesConflicts || !w.hasNoHeldRow {
		return false
	}
	for table := range w.PartitionByTable(rows) {
		if !w.isUnobstructed[table.TableNumber] {
			return false
		}
	}
	return true
}

// queueUnobstructedRows is storeChanges without a flush, for rows that satisfy canDeferChecks.
// The caller must flush before it queues the commit.
func (w *rowWriter) queueUnobstructedRows(rows []change.Row) error {
	if err := w.queueRows(rows); err != nil {
		return err
	}
	w.queueDefinitionChecks(rows)
	w.hasUncheckedRows = true
	return nil
}
