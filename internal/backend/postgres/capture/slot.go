package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// An ordinary session holds a slot too while it creates or drops it, and is left alone.
	TerminateSlotUser = `SELECT pg_terminate_backend(pid, 2000) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
		WHERE slot_name = $1 AND backend_type = 'walsender'`
	DropSlot = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1"
)

// disableEarlyAbortCheck precedes the creation of a slot, in its transaction. If that creation reaches
// logical_decoding_work_mem in an aborted transaction that has a subtransaction, PostgreSQL 18 discards the transaction,
// sends a Stream Abort message through a null pointer, and the whole server restarts. With this setting it never checks
// for an abort, and spills each change to disk. That affects only the transactions that are open during the creation.
const disableEarlyAbortCheck = `SELECT set_config('debug_logical_replication_streaming', 'immediate', true)
	WHERE current_setting('server_version_num')::int >= 180000`

// ReplicationSlot creates, renews and drops the slot that retains a store's log.
type ReplicationSlot struct {
	Store *meta.Store
	// retained is the position of the last Retain.
	retained atomic.Uint64
	cursors  cursorSet
}

// Retain implements change.Log. The running Tail of this process confirms the position to the slot.
// The byte limit is the server's max_slot_wal_keep_size.
func (r *ReplicationSlot) Retain(ctx context.Context, position uint64) error {
	r.retained.Store(position)
	if position > 0 {
		return nil
	}
	r.cursors.clearCursors() // A new reader's log may be that of another split.
	state, err := r.Store.States.ReadState(ctx, r.Store.Shards)
	if err != nil {
		return err
	}
	if err := state.CheckRetain(); err != nil || !needsSlot(state) {
		return err
	}
	return r.EnsureSlot(ctx)
}

// needsSlot reports whether the store is an owner, or is complete enough to become one.
func needsSlot(state *change.State) bool {
	return state.Shards[0].Epoch > change.InitialEpoch || state.Shards[0].Copied.Covers(change.KeyRange{}) || state.Self == change.TotalLog
}

// connectForSlot is ConnectBound within withSlotLock.
func (r *ReplicationSlot) connectForSlot(ctx context.Context, use func(*pgx.Conn, *meta.Binding) error) error {
	s := r.Store
	return s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, bound *meta.Binding) error {
		return r.withSlotLock(ctx, connection, func() error {
			if err := meta.CheckStoredState(ctx, s, connection, (*change.State).CheckRetain); err != nil {
				return err
			}
			if err := refuseRetired(ctx, s, connection); err != nil {
				return err
			}
			if err := RefuseOtherDatabase(ctx, s, connection); err != nil {
				return err
			}
			return use(connection, bound)
		})
	})
}

// withSlotLock calls use with a lock that keeps other sessions from creating, replacing or dropping the slot.
func (r *ReplicationSlot) withSlotLock(ctx context.Context, connection *pgx.Conn, use func() error) error {
	// The timeout frees the lock of a paused process.
	lock := fmt.Sprintf("SET idle_session_timeout = '%s'; SELECT pg_advisory_lock(%d, %d)",
		conn.StalledClientTimeout, r.Store.GetLockClass(), meta.SlotLock)
	if _, err := connection.Exec(ctx, lock); err != nil {
		return err
	}
	err := use()
	if _, unlockErr := connection.Exec(ctx, "RESET idle_session_timeout; SELECT pg_advisory_unlock_all()"); err != nil || unlockErr != nil {
		_ = connection.Close(ctx) // That also drops a temporary slot.
	}
	return err
}

// renewalPermit lets a process have one temporary slot at a time.
var renewalPermit = make(chan struct{}, 1)

// renewSlot moves a dormant log's slot to the end of the WAL. pg_replication_slot_advance would read all that WAL,
// so it copies a new temporary slot instead. The log is never without a slot, whenever the shard becomes an owner.
func (r *ReplicationSlot) renewSlot(ctx context.Context) error {
	select {
	case renewalPermit <- struct{}{}:
	case <-time.After(dormantPollInterval):
		return nil // The caller has to keep polling, and renews again later.
	}
	defer func() { <-renewalPermit }()
	err := r.connectForSlot(ctx, func(connection *pgx.Conn, bound *meta.Binding) error {
		temporary := bound.SlotName + "_new"
		if err := r.createWhileDormant(ctx, connection, temporary); err != nil {
			return err
		}
		// A Release can precede the new slot in the WAL and not be visible yet. It holds the commit lock until it is.
		batch := &pgx.Batch{}
		batch.Queue(r.Store.Expand("SELECT pg_advisory_xact_lock({lock_class}, {commit_lock})"))
		state := r.Store.States.QueueStateRead(batch, bound.ReadState, r.Store.Shards)
		if err := connection.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		batch = &pgx.Batch{}
		if isDormant(state.State, r.retained.Load()) {
			batch.Queue(TerminateSlotUser, bound.SlotName)
			batch.Queue(DropSlot, bound.SlotName)
			batch.Queue("SELECT pg_copy_logical_replication_slot($1, $2, false)", temporary, bound.SlotName)
		}
		batch.Queue(DropSlot, temporary)
		return connection.SendBatch(ctx, batch).Close()
	})
	if errors.Is(err, errNotDormant) {
		return nil
	}
	return err
}

var (
	errNotDormant = errors.New("the log is no longer dormant")
	errSlotLost   = errors.New("the log has lost its replication slot")
)

// createWhileDormant creates a temporary slot, or returns errNotDormant as soon as the shard is an owner, and
// errSlotLost as soon as the slot that it renews is lost.
// The creation waits for the open transactions of the whole server, which must not delay the stream after a cutover.
func (r *ReplicationSlot) createWhileDormant(ctx context.Context, connection *pgx.Conn, slotName string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The poll has the store's context, because cancelling a statement closes its connection.
	r.Store.Workers.Go(func() {
		for wait.Sleep(ctx, dormantPollInterval) {
			state, err := r.Store.States.ReadState(r.Store.Lifetime, r.Store.Shards)
			if err == nil && state.Owns(&state.Shards[0]) {
				cancel(errNotDormant)
			} else if r.isSlotLost(r.Store.Lifetime) {
				cancel(errSlotLost)
			}
		}
	})
	batch := &pgx.Batch{}
	batch.Queue(disableEarlyAbortCheck)
	batch.Queue("SELECT pg_create_logical_replication_slot($1, 'pgoutput', temporary => true)", slotName)
	err := connection.SendBatch(ctx, batch).Close()
	return cmp.Or(context.Cause(ctx), err)
}

// isSlotLost returns false if the server does not answer.
func (r *ReplicationSlot) isSlotLost(ctx context.Context) bool {
	s, isUsable := r.Store, false
	err := s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, s.Expand("SELECT "+meta.HasUsableSlot)).Scan(&isUsable)
	})
	return err == nil && !isUsable
}

// EnsureSlot creates the slot, or replaces one that the server has invalidated. A failure takes no position.
func (r *ReplicationSlot) EnsureSlot(ctx context.Context) error {
	s := r.Store
	return r.connectForSlot(ctx, func(connection *pgx.Conn, bound *meta.Binding) error {
		var isUsable, isNumbered, isUnlimited, isLogical, hasHadSlot bool
		err := connection.QueryRow(ctx, s.Expand(`SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1 AND wal_status <> 'lost'),
			numbering IS NOT NULL, current_setting('max_slot_wal_keep_size') = '-1', current_setting('wal_level') = 'logical', has_had_slot
			FROM {meta}.log_progress, {meta}.store`), bound.SlotName).Scan(&isUsable, &isNumbered, &isUnlimited, &isLogical, &hasHadSlot)
		// A promoted standby need not have the settings that Check accepted.
		switch {
		case err != nil || isUsable && isNumbered:
			return err
		case !isLogical:
			return failure.New(failure.Halted, "%s: wal_level is not logical; fix: ALTER SYSTEM SET wal_level = logical; then restart the server", s.Name)
		case isUnlimited:
			return failure.New(failure.Halted, "%s: %s", s.Name, UnlimitedWAL)
		case !hasHadSlot && s.Options.CheckSplit != nil:
			if err := s.Options.CheckSplit(ctx); err != nil {
				return err
			}
		}
		// From here on the old slot's reader can reserve no position, and log no marker that takes none.
		_, err = connection.Exec(ctx, s.Expand("SELECT pg_advisory_xact_lock({lock_class}, {commit_lock}); "+
			"UPDATE {meta}.log_progress SET numbering = NULL; "+meta.EnableImportVersions))
		if err != nil {
			return err
		}
		// Creation waits for the transactions that are running.
		batch := &pgx.Batch{}
		batch.Queue(DropSlot, bound.SlotName)
		batch.Queue(conn.SetLockTimeout, "0")
		batch.Queue(disableEarlyAbortCheck)
		batch.Queue("SELECT pg_create_logical_replication_slot($1, 'pgoutput')", bound.SlotName)
		if err := connection.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		if err := waitForWriters(ctx, connection, bound.Table.OID); err != nil {
			return err
		}
		// The log starts at this marker. In an owner it is above every cursor, so each sink finds the gap.
		_, err = connection.Exec(ctx, s.Expand("SELECT {meta}.append_marker(0, ''); UPDATE {meta}.store SET has_had_slot = true; "+
			"UPDATE {meta}.log_progress SET numbering = gen_random_uuid()"))
		return err
	})
}

// waitForWriters returns once the transactions that are writing to a table have ended. One of them may have committed
// before the start of a new slot, and not be visible yet. Neither the stream nor the copy would then have its rows.
func waitForWriters(ctx context.Context, connection *pgx.Conn, tableOID uint32) error {
	const pollInterval = 20 * time.Millisecond
	var writers []string
	for {
		err := connection.QueryRow(ctx, `SELECT array_agg(virtualtransaction) FROM pg_locks
			WHERE mode = 'RowExclusiveLock' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
			AND relation = ANY(ARRAY(`+catalog.TableRelations+`))
			AND ($2::text[] IS NULL OR virtualtransaction = ANY($2))`, tableOID, writers).Scan(&writers)
		if err != nil || len(writers) == 0 {
			return err
		}
		if err := wait.SleepOrFail(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// ReleaseLog implements change.Log by dropping the slot. The server may still be running the statements of a stopped
// reader: it waits for one that creates the slot, and terminates a WAL sender.
func (r *ReplicationSlot) ReleaseLog(ctx context.Context) error {
	s := r.Store
	r.retained.Store(0)
	return conn.RetryWhileLocked(ctx, func() error {
		return s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
			var slotName string
			if err := connection.QueryRow(ctx, s.Expand("SELECT {slot_name}")).Scan(&slotName); err != nil {
				return err
			}
			batch := &pgx.Batch{}
			batch.Queue(TerminateSlotUser, slotName)
			batch.Queue(DropSlot, slotName)
			return r.withSlotLock(ctx, connection, func() error {
				if err := meta.CheckStoredState(ctx, s, connection, (*change.State).CheckReleaseLog); err != nil {
					return err
				}
				return connection.SendBatch(ctx, batch).Close()
			})
		})
	})
}

// UnlimitedWAL is blocking, because only the server can limit the slot of a splitter that has stopped.
var UnlimitedWAL = catalog.Problem{IsBlocking: true,
	Message: "max_slot_wal_keep_size is -1, so a stopped splitter's slot would fill the disk; " +
		"choose a size below the free space of pg_wal",
	Fix: "ALTER SYSTEM SET max_slot_wal_keep_size = '100GB'; SELECT pg_reload_conf()"}

// refuseRetired keeps a node that is started after Retire from creating a slot that no reader can use.
func refuseRetired(ctx context.Context, s *meta.Store, connection *pgx.Conn) error {
	if isRetired, err := meta.FlagRetired.IsSet(ctx, s, connection); !isRetired {
		return err
	}
	return failure.New(failure.Halted, "%s is retired, and has no change log: stop the tablesplit nodes", s.Name)
}

// RefuseOtherDatabase returns Halted for a database that is closed, or is not the store's own. It must have no slot.
func RefuseOtherDatabase(ctx context.Context, s *meta.Store, connection *pgx.Conn) error {
	var conflict *string
	if err := connection.QueryRow(ctx, s.Expand("SELECT {meta}.find_database_conflict()")).Scan(&conflict); conflict == nil {
		return err
	}
	return failure.New(failure.Halted, "%s: %s", s.Name, *conflict)
}
