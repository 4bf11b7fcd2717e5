package apply

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// rowWriter stores the replicated rows of one transaction, and leaves the table satisfying its constraints.
//
// Rows that were valid on their write sides can conflict in a sink: coalescing reorders them, a large transaction
// arrives in parts, and the shards' logs arrive in any order. Two shards can also take the same value. The sink cannot tell
// these apart, so it holds back every conflicting row until it fits, and carries on with the others.
type rowWriter struct {
	*meta.Transaction
	store    *meta.Store
	heldRows *HeldRowTable
	// checkpoints has each locked shard's checkpoint before the transaction.
	checkpoints map[int]change.Version
	writeMode
	// isStream is true for a log's batch, and stepCount is the number of its calls of storeChanges.
	isStream  bool
	stepCount int
	// hasHeldRow means that the transaction holds a row, and hasChangedBlocker that it may let one be stored.
	hasHeldRow, hasChangedBlocker bool
	// hasFiredTrigger means that a written table has a trigger or a rule that fires for a sink.
	hasFiredTrigger bool
	// isUnobstructed says, by table number, that a step has written the table and found no deferrable constraint.
	isUnobstructed []bool
	// hasNoHeldRow means that the store had no held row at the last step that looked.
	hasNoHeldRow bool
	// hasUncheckedRows means that a step has not waited for its checks.
	hasUncheckedRows bool
}

// writeMode is what an attempt does about the failures of its predecessors. The first attempt has the zero value:
// it runs no conflict query, and fails at a violation.
type writeMode struct {
	resolvesConflicts, holdsNewValues, suspendsDomains, countsWrites bool
	// copiedReferencePosition, unless 0, is that of the last referenceConflictError.
	copiedReferencePosition uint64
}

// adaptTo reports whether another attempt can avoid err, and changes the mode for it.
func (m *writeMode) adaptTo(err error) bool {
	switch conflict, _ := errors.AsType[referenceConflictError](err); {
	case conflict.position > m.copiedReferencePosition:
		m.copiedReferencePosition = conflict.position
	case isViolation(err) && !m.resolvesConflicts:
		m.resolvesConflicts = true
	case errors.Is(err, errTicketHolder) && !m.holdsNewValues:
		m.resolvesConflicts, m.holdsNewValues = true, true
	case isDomainViolation(err) && !m.suspendsDomains:
		m.suspendsDomains = true
	case errors.Is(err, errUncountedWrites) && !m.countsWrites:
		m.countsWrites = true
	default:
		return false
	}
	return true
}

func newRowWriter(heldRows *HeldRowTable, t *meta.Transaction, mode writeMode) *rowWriter {
	s := heldRows.store
	w := &rowWriter{Transaction: t, store: s, heldRows: heldRows, checkpoints: map[int]change.Version{}, writeMode: mode}
	for i := range t.State.Shards {
		w.checkpoints[t.State.Shards[i].Shard] = t.State.GetCheckpoint(&t.State.Shards[i])
	}
	w.isUnobstructed = make([]bool, len(t.Tables))
	if s.HasLog() {
		t.PlainKeys = map[string]bool{}
	}
	// The resolution's deletes have no definition check of their own.
	w.countsWrites = mode.countsWrites || mode.resolvesConflicts
	if w.hasConcurrentWriters() {
		// is_admitted spares each row a call of the total table's fence trigger, which stops only the nested writes of a
		// user's trigger. An attempt without countsWrites fails if there is such a trigger.
		const lockAndAdmit = ", pg_advisory_xact_lock_shared($1::int8), CASE WHEN $2 THEN set_config($3, 'on', true) END"
		t.Batch.Queue(pgtable.SeekSettings+lockAndAdmit,
			w.getLockKey(SinkWriterLock), !w.countsWrites, s.Metadata+".is_admitted")
	} else {
		t.Batch.Queue(pgtable.SeekSettings)
	}
	return w
}

// stateUpdate is meta.stateTable's Update or UpdateSpeculatively.
type stateUpdate func(context.Context, []int, func(*meta.Transaction) error) error

// updateRows is meta.stateTable.Update for a transaction that stores replicated rows, first in mode. It can call modify
// repeatedly.
func (k *Sink) updateRows(ctx context.Context, shards []int, mode writeMode, modify func(*rowWriter) error) error {
	for {
		if err := k.attemptUpdate(ctx, k.store.States.Update, shards, mode, modify); !mode.adaptTo(err) {
			return err
		}
	}
}

// attemptUpdate is one attempt of updateRows.
func (k *Sink) attemptUpdate(
	ctx context.Context, update stateUpdate, shards []int, mode writeMode, modify func(*rowWriter) error,
) error {
	copyReferences, err := k.prepareReferenceCopy(ctx, mode)
	if err != nil {
		return err
	}
	var w *rowWriter
	mode.countsWrites = mode.countsWrites || time.Since(time.Unix(0, k.triggerFiredAt.Load())) < triggerMemory
	err = update(ctx, shards, func(t *meta.Transaction) error {
		if err := copyReferences(t); err != nil {
			return err
		}
		w = newRowWriter(k.HeldRows, t, mode)
		if mode.suspendsDomains {
			return suspendDomainConstraints(ctx, t, func() error { return modify(w) })
		}
		return modify(w)
	})
	if w == nil {
		return err
	}
	if w.hasFiredTrigger {
		k.triggerFiredAt.Store(time.Now().UnixNano())
	}
	// After an error the commit may still have happened.
	if w.hasHeldRow || w.hasChangedBlocker {
		k.HeldRows.requestRetry()
	}
	return err
}

// isViolation reports whether err comes from a constraint of the table. A value that its domain rejects
// cannot even be sent as a row, so it cannot be held. See domain.go.
func isViolation(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError {
		return errors.Is(err, errDeferrableViolation) || errors.Is(err, errInexactKey)
	}
	if conn.HasSQLState(err, conn.ProgramLimitExceeded) { // The row or one of its index entries is too large.
		return meta.KeyColumnNames[serverError.TableName] == ""
	}
	return conn.HasSQLState(err, conn.UniqueViolation, conn.ExclusionViolation, conn.CheckViolation, conn.NotNullViolation) &&
		serverError.TableName != ""
}

// hasConcurrentWriters reports whether other logs or the application can write to the table during the transaction.
func (w *rowWriter) hasConcurrentWriters() bool { return len(w.store.Shards) > 1 }

// storeChanges stores or holds rows and tombstones with distinct keys. They replace the held rows of those keys.
func (w *rowWriter) storeChanges(ctx context.Context, rows []change.Row) error {
	if len(rows) == 0 {
		return nil
	}
	changed := rows
	var candidates []change.Row
	if w.resolvesConflicts {
		rows, candidates = meta.PartitionRows(rows, func(row *change.Row) bool { return row.Deleted })
	}
	var isAnyHeld bool
	w.heldRows.queueEmptinessCheck(w.Batch, &isAnyHeld)
	if err := w.writeRows(ctx, rows); err != nil {
		return err
	}
	if w.hasNoHeldRow = !isAnyHeld; isAnyHeld {
		w.heldRows.queueBlockerCheck(w.Batch, meta.ListKeys(changed), &w.hasChangedBlocker)
		w.heldRows.queueRemoval(w.Batch, rows)
	}
	return w.storeOrHold(ctx, candidates)
}

// storeChunk stores or holds the live rows of a chunk. load writes them all, faster than storeChanges would.
// A held row is as new as the checkpoint, so a chunk never replaces it.
func (w *rowWriter) storeChunk(ctx context.Context, rows []change.Row, load func() error) error {
	if !w.resolvesConflicts {
		if conflicts, _ := splitInexactKeys(w.Transaction, rows); len(conflicts) > 0 {
			return errInexactKey
		}
		if err := load(); err != nil {
			return err
		}
		tabledef.QueueTriggerCheck(w.Transaction, w.store)
		return w.flushAndCheck(ctx, rows)
	}
	held := w.heldRows.queueVersionRead(w.Batch, meta.ListKeys(rows))
	if err := w.Flush(ctx); err != nil {
		return err
	}
	rows, _ = meta.PartitionRows(rows, func(row *change.Row) bool { return held[string(row.Key)].IsZero() })
	return w.storeOrHold(ctx, rows)
}

// writeRows writes rows and tombstones, and returns an error for which isViolation holds if they do not all fit.
func (w *rowWriter) writeRows(ctx context.Context, rows []change.Row) error {
	if err := w.queueRows(rows); err != nil {
		return err
	}
	return w.flushAndCheck(ctx, rows)
}

// queueRows is writeRows without the flush and the checks that follow it.
func (w *rowWriter) queueRows(rows []change.Row) error {
	if conflicts, _ := splitInexactKeys(w.Transaction, rows); len(conflicts) > 0 {
		return errInexactKey
	}
	written := rows
	if w.RoundsRows {
		written = slices.Clone(rows) // A row that is held later needs its exact value.
	}
	return w.queueCheckedWrites(func() error {
		return w.ForEachTable(written, func(rows []change.Row) error { return w.QueueRows(rows, false) })
	})
}

// flushAndCheck runs the queued writes of rows, and then the checks that the server omits.
func (w *rowWriter) flushAndCheck(ctx context.Context, rows []change.Row) error {
	isDeferrable := w.queueDefinitionChecks(rows)
	if err := w.Flush(ctx); err != nil {
		return err
	}
	return w.ForEachTable(rows, func(rows []change.Row) error {
		if w.isUnobstructed[w.TableNumber] = !isDeferrable[w.TableNumber]; w.isUnobstructed[w.TableNumber] {
			return nil
		}
		return w.checkDeferrableConstraints(ctx, rows)
	})
}

// storeOrHold stores those of the live rows in candidates that fit, and holds the others.
func (w *rowWriter) storeOrHold(ctx context.Context, candidates []change.Row) error {
	if len(candidates) == 0 {
		return nil
	}
	pages := func(visit func([]change.Row) error) error { return visit(candidates) }
	plan, err := planResolution(ctx, w.Transaction, pages)
	if err == nil && w.holdsNewValues {
		err = w.blockNewValues(ctx, plan, candidates)
	}
	if err != nil {
		return err
	}
	if err := plan.storeUnblocked(ctx, w, pages); err != nil {
		return err
	}
	_, blocked := plan.splitRows(candidates)
	w.hasHeldRow = w.hasHeldRow || len(blocked) > 0
	w.heldRows.queueHold(w.Batch, blocked, plan.blocked, w.checkpoints)
	w.heldRows.queuePlainVersions(w.Transaction, blocked)
	return nil
}
