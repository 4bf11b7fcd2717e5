package apply

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// referenceConflictError is a violation by the changes of reference tables through position.
//
// Those tables can be newer than the cursor, because a Join copies them whole, so a change can conflict with a row that
// it precedes. Rows can also exchange their values. The next attempt then copies the tables again, as of position or
// later, in place of those changes. If the sink has a constraint that the source lacks, that copy fails too.
type referenceConflictError struct {
	error
	position uint64
}

func (e referenceConflictError) Unwrap() error { return e.error }

func isReferenceRow(row change.Row) bool { return row.Shard == change.ReferenceShard }

// storeReferenceRows writes rows of reference tables in place. They have no versions, and none is ever held.
func (w *rowWriter) storeReferenceRows(ctx context.Context, rows []change.Row) error {
	err := w.queueCheckedWrites(func() error {
		return w.ForEachTable(rows, func(rows []change.Row) error { return w.QueueRows(rows, false) })
	})
	if err != nil {
		return err
	}
	w.queueDefinitionChecks(rows)
	if err = w.Flush(ctx); isViolation(err) {
		return referenceConflictError{err, w.State.FindCursor(change.TotalLog).Position}
	}
	return err
}

// prepareReferenceCopy returns the function that starts an attempt in mode.
func (k *Sink) prepareReferenceCopy(ctx context.Context, mode writeMode) (func(*meta.Transaction) error, error) {
	if mode.copiedReferencePosition == 0 {
		return func(*meta.Transaction) error { return nil }, nil
	}
	copyTables, err := k.PrepareTotalJoin(ctx, mode.copiedReferencePosition)
	return func(t *meta.Transaction) error {
		// The copy could otherwise be older than the cursor.
		if cursor := t.State.FindCursor(change.TotalLog); cursor == nil || cursor.Position >= mode.copiedReferencePosition {
			return nil
		}
		return copyTables(t)
	}, err
}
