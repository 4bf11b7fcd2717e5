package apply

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// PostgreSQL enforces a deferrable unique or exclusion constraint with a trigger. It does not fire under
// session_replication_role = replica, and only a superuser can change that. So a sink checks its own rows after it
// has written them. A query sees no uncommitted row, and each kind of concurrent writer needs its own argument:
//
//   - An application that writes later finds the sink's index entry, and its own trigger waits for the outcome.
//   - An application that wrote earlier has a lock on the table, and the sink waits for the end of its transaction.
//   - Another log's transaction checks too, and deferrableCheckLock orders the two checks and commits.
//
// An application with a catch-up ticket waits for the stream, as package fence describes, and other writers can wait
// for that application. So the stream then waits for none of them. It holds the rows that would have needed the wait.
const (
	// SinkWriterLock is shared by the transactions of rowWriter, to tell them from the application's in pg_locks.
	SinkWriterLock = iota
	deferrableCheckLock
	// TicketHolderLock is shared by the application's transactions that have taken a catch-up ticket.
	TicketHolderLock
)

// errTicketHolder ends a stream's wait for the application's writers.
var errTicketHolder = errors.New("a transaction that has written to the table waits for the stream")

// errDeferrableViolation is the violation of a constraint that the server does not check for a sink.
var errDeferrableViolation = errors.New("a row violates a deferrable constraint")

// otherWritersQuery returns the transactions that may have written to the table with OID $1, without those that
// have the advisory lock $2, and restricted to $3 unless that is NULL. It also returns the process id of one of them,
// whether a session waits for the current one, and whether one has the advisory lock $4.
var otherWritersQuery = `
WITH locks AS MATERIALIZED (SELECT * FROM pg_locks), advisory_locks AS (
  SELECT virtualtransaction, classid::int8 << 32 | objid::int8 AS key FROM locks WHERE locktype = 'advisory' AND objsubid = 1
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
SELECT array_agg(DISTINCT virtualtransaction), coalesce(max(pid), 0),
  EXISTS (SELECT FROM locks WHERE CASE WHEN NOT granted THEN pg_backend_pid() = ANY(pg_blocking_pids(pid)) END),
  EXISTS (SELECT FROM advisory_locks WHERE key = $4)
FROM locks WHERE mode = 'RowExclusiveLock' AND granted AND relation = ANY(ARRAY(` + catalog.TableRelations + `))
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
  AND ($3::text[] IS NULL OR virtualtransaction = ANY($3))
  AND virtualtransaction <> ALL(ARRAY(SELECT virtualtransaction FROM advisory_locks WHERE key = $2))`

// getLockKey returns an advisory lock's key in the one-argument form, which the store's other locks do not use.
func (w *rowWriter) getLockKey(lock int64) int64 { return ComputeLockKey(w.store, lock) }

func ComputeLockKey(s *meta.Store, lock int64) int64 { return int64(s.GetLockClass())<<32 | lock }

// checkDeferrableConstraints returns errDeferrableViolation if one of rows, which are written, conflicts with another.
func (w *rowWriter) checkDeferrableConstraints(ctx context.Context, rows []change.Row) error {
	rows, _ = meta.PartitionRows(rows, func(row *change.Row) bool { return !row.Deleted })
	if len(rows) == 0 {
		return nil
	}
	constraints, err := catalog.ListConstraints(ctx, w.Connection, w.Table)
	if err != nil {
		return err
	}
	constraints = slices.DeleteFunc(constraints, func(c catalog.Constraint) bool { return !c.IsDeferrable })
	if w.hasConcurrentWriters() && !w.holdsNewValues && slices.ContainsFunc(constraints, w.SpansShards) {
		if err := w.waitForApplicationWriters(ctx); err != nil {
			return err
		}
		w.Batch.Queue("SELECT pg_advisory_xact_lock($1::int8)", w.getLockKey(deferrableCheckLock))
	}
	conflicts, err := QueryConflicts(ctx, w.Transaction, constraints, storedRows, rows)
	if err == nil && len(conflicts) > 0 {
		return errDeferrableViolation
	}
	return err
}

// waitForApplicationWriters waits for the end of the application's transactions that have written to the table.
// The deadlock detector cannot see this wait, so it fails once it has blocked another session for yieldTimeout.
func (w *rowWriter) waitForApplicationWriters(ctx context.Context) error {
	const yieldTimeout, maxPollInterval = 100 * time.Millisecond, 50 * time.Millisecond
	var writers []string
	var waitErr error
	startTime := time.Now()
	unblockedAt := startTime
	for backoff := (wait.Backoff{MinDelay: time.Millisecond, MaxDelay: maxPollInterval}); ; {
		var processID int
		var isBlocking, hasTicketHolder bool
		err := w.Connection.QueryRow(ctx, otherWritersQuery, w.Table.OID, w.getLockKey(SinkWriterLock), writers, w.getLockKey(TicketHolderLock)).
			Scan(&writers, &processID, &isBlocking, &hasTicketHolder)
		if err != nil && waitErr != nil && ctx.Err() != nil {
			return waitErr
		}
		if err != nil || len(writers) == 0 {
			return err
		}
		if w.isStream && hasTicketHolder && time.Since(startTime) > maxPollInterval {
			return errTicketHolder
		}
		if !isBlocking {
			unblockedAt = time.Now()
		}
		waitErr = failure.New(failure.Unavailable, "%s cannot check a deferrable constraint until a transaction that "+
			"has written to the table ends; its process id is %d, or 0 if it is prepared", w.store.Name, processID)
		if time.Since(unblockedAt) > yieldTimeout || !backoff.Sleep(ctx) {
			return waitErr
		}
	}
}

// blockNewValues blocks the rows that would get another value in a deferrable constraint that spans shards. Any other
// row needs no wait: a writer that conflicts with it has found its index entry, and checks again before it commits.
func (w *rowWriter) blockNewValues(ctx context.Context, plan *resolution, rows []change.Row) error {
	return w.ForEachTable(rows, func(rows []change.Row) error {
		constraints := slices.DeleteFunc(slices.Clone(plan.constraints[w.TableNumber]),
			func(c catalog.Constraint) bool { return !c.IsDeferrable || !w.SpansShards(c) })
		causes, err := QueryConflicts(ctx, w.Transaction, constraints, newValues, rows)
		plan.block(causes)
		return err
	})
}
