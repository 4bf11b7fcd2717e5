package rowapi

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A write can run the user's code: a trigger, or a function in a default or a check. That code must behave as it does
// for a plain SQL statement, so a call of an application then has:
//
//   - A transaction of its own, at the database's default isolation level. See isolatedQueue.
//   - The planner settings of a plain session. See conn.UserSettings.
//   - No lock_timeout, which an exception handler would catch. cancelLongLockWaits ends a wait instead.

// isTimestampTrigger is a condition on pg_trigger and pg_proc, for a BEFORE row trigger that only assigns the time to
// columns of its row. That reads no table and takes no lock, so it cannot tell a group from single writes.
const isTimestampTrigger = `(tgtype & 3 = 3 AND coalesce(tgqual::text, '') !~ 'FUNCEXPR'
        AND prosrc ~* ('^\s*begin\s+(new\.(\w+|"\w+")\s*:?=\s*'
          '((now|(clock|statement|transaction)_timestamp)\(\)|current_timestamp|localtimestamp)\s*;\s*)+'
          'return\s+new\s*;\s*end\s*;?\s*$'))`

// userCodeCondition is true if a write to the table with OID $1 can run the user's code, also in a table that the action
// of a foreign key changes. The triggers of package prepare are known by their functions' names.
var userCodeCondition = `(EXISTS (WITH RECURSIVE reached(relid) AS ((` + catalog.TableRelations + `)
      UNION SELECT next.relid FROM reached, LATERAL (
        SELECT tgconstrrelid FROM pg_trigger WHERE tgrelid = reached.relid AND ` + isForeignKeyAction + `
        UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = reached.relid) next(relid))
    SELECT FROM reached JOIN pg_trigger ON tgrelid = relid WHERE ` + isUserTrigger + ` AND NOT tgisinternal AND tgfoid >= 16384
      AND (SELECT proname !~ '^tablesplit_' AND NOT ` + isTimestampTrigger + ` FROM pg_proc WHERE oid = tgfoid))
  OR EXISTS (SELECT FROM (SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = $1
      UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = $1 AND contype = 'c') expressions(catalog, id)
    JOIN pg_depend ON classid = catalog AND objid = id AND refclassid = 'pg_proc'::regclass JOIN pg_proc p ON p.oid = refobjid
    WHERE provolatile <> 'i' AND (SELECT lanname FROM pg_language WHERE oid = prolang) NOT IN ('c', 'internal')
      AND pronamespace::regnamespace::text !~ '^tablesplit_'))`

// errHasUserCode ends a transaction that was begun for a table without user code, before its first change.
// A client gets it only if isolatedQueue is full.
var errHasUserCode = failure.New(failure.Overloaded, "too many writes that run a trigger are queued")

// needsEarlyLocks reports whether the transaction has one snapshot, which must follow its locks.
func (g *writeGroup) needsEarlyLocks() bool {
	return g.userSettings != nil && !g.userSettings.IsReadCommitted()
}

// holdsCommitLock reports whether the transaction takes the commit lock before its snapshot, after which any other marker
// would be a serialization failure. That delays every writer, so one that expects to wait for a lock first tries without.
func (g *writeGroup) holdsCommitLock() bool {
	return g.needsEarlyLocks() && (g.isRepeated || !g.waitsForRows && !g.requests[0].hasMetLock)
}

// getLockTimeout returns how long a statement that writes the rows may wait for one lock.
func (g *writeGroup) getLockTimeout() time.Duration {
	switch {
	case !g.isBatch && !g.isIsolated, g.holdsCommitLock():
		return writeLockTimeout
	case g.waitsForRows:
		return errRowLocked.Timeout
	case g.requests[0].hasMetLock:
		return writeLockTimeout
	default:
		return rowLockTimeout
	}
}

// queueBegin begins the transaction. With needsEarlyLocks, the session first takes its advisory locks, and the
// transaction inherits them.
func (g *writeGroup) queueBegin(batch *pgx.Batch, shards []int) {
	batch.Queue("BEGIN")
	if !g.needsEarlyLocks() {
		return
	}
	queueLocks := func(adapt func(string) string) {
		g.queueWriterLocks(batch, shards, adapt)
		if g.holdsCommitLock() {
			batch.Queue(adapt("SELECT pg_advisory_xact_lock($1, $2)"), g.store.GetLockClass(), meta.CommitLock)
		}
	}
	queueLocks(func(statement string) string { return strings.ReplaceAll(statement, "_xact_lock", "_lock") })
	batch.Queue("COMMIT")
	batch.Queue("BEGIN ISOLATION LEVEL " + g.userSettings.IsolationLevel)
	queueLocks(strings.Clone)
	batch.Queue("SELECT pg_advisory_unlock_all()")
}

// queueWriterLocks queues the advisory locks of the transaction, each statement after adapt. An isolated request shares
// its lane's lock, and takes those of its sessions as a batch does.
func (g *writeGroup) queueWriterLocks(batch *pgx.Batch, shards []int, adapt func(string) string) {
	lockKey := g.lockKey
	if g.isIsolated {
		only := g.requests[0]
		keys := []int32{getSessionLock(only.Request, only.Key)}
		if !only.Attempt.IsZero() {
			keys = append(keys, getSessionLock(only.Attempt, only.Key))
		}
		batch.Queue(adapt("SELECT pg_advisory_xact_lock_shared($1, $2)"), g.store.GetLockClass(), g.lockKey)
		lockKey = slices.Max(keys)
		_ = g.queueWithTimeout(batch, rowLockTimeout, func() error {
			batch.Queue(adapt("SELECT pg_advisory_xact_lock($1, $2), pg_advisory_xact_lock($1, $3)"),
				g.store.GetLockClass(), slices.Min(keys), lockKey)
			return nil
		})
	}
	batch.Queue(adapt(g.LockWriter), lockKey, shards).
		QueryRow(func(row pgx.Row) error { return row.Scan(nil, nil, nil, &g.versionsImports) })
}

const cancelLockWait = `SELECT count(pg_cancel_backend(pid)) > 0 FROM pg_locks JOIN pg_stat_activity USING (pid)
	WHERE pid = $1 AND NOT granted AND waitstart < clock_timestamp() - $2::interval
	AND datname = current_database() AND application_name = $3::text::name`

// cancelLongLockWaits calls send, and returns errRowLocked if a statement on connection has waited for one lock for
// over timeout. WHEN OTHERS does not catch a cancellation, and the transaction is rolled back even if a handler has.
func (g *writeGroup) cancelLongLockWaits(ctx context.Context, connection *pgx.Conn, timeout time.Duration, send func() error) error {
	const queryCanceled = "57014"
	s, processID, isSent := g.store, connection.PgConn().PID(), make(chan struct{})
	var isCanceled, mayBeCanceled bool
	var watchdog sync.WaitGroup
	watchdog.Go(func() {
		for delay := timeout + rowLockTimeout/10; !isCanceled; delay = rowLockTimeout / 2 {
			select {
			case <-isSent:
				return
			case <-time.After(delay):
			}
			err := s.Pools.Connect(ctx, s.Pools.Reader, func(observer *pgx.Conn) error {
				return observer.QueryRow(ctx, cancelLockWait, processID, timeout, s.Metadata).Scan(&isCanceled)
			})
			mayBeCanceled = mayBeCanceled || err != nil
		}
	})
	err := send()
	close(isSent)
	watchdog.Wait()
	if isCanceled || mayBeCanceled && conn.HasSQLState(err, queryCanceled) {
		return errRowLocked
	}
	return err
}
