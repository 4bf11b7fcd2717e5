package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// An ordinary session holds a slot too while it creates or drops it, and is left alone.
	terminateSlotUser = `SELECT pg_terminate_backend(pid, 2000) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
		WHERE slot_name = $1 AND backend_type = 'walsender'`
	dropSlot = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1"
)

// disableEarlyAbortCheck precedes the creation of a slot, in its transaction. If that creation reaches
// logical_decoding_work_mem in an aborted transaction that has a subtransaction, PostgreSQL 18 discards the transaction,
// sends a Stream Abort message through a null pointer, and the whole server restarts. With this setting it never checks
// for an abort, and spills each change to disk. That affects only the transactions that are open during the creation.
const disableEarlyAbortCheck = `SELECT set_config('debug_logical_replication_streaming', 'immediate', true)
	WHERE current_setting('server_version_num')::int >= 180000`

// replicationSlot creates, renews and drops the slot that retains a store's log.
type replicationSlot struct {
	store *Store
	// retained is the position of the last Retain.
	retained atomic.Uint64
}

// retain implements Store.Retain.
func (r *replicationSlot) retain(ctx context.Context, position uint64) error {
	r.retained.Store(position)
	if position > 0 {
		return nil
	}
	r.store.tailer.cursors.clearCursors() // A new reader's log may be that of another split.
	state, err := r.store.states.readState(ctx, r.store.shards)
	if err != nil {
		return err
	}
	if err := state.CheckRetain(); err != nil || !needsSlot(state) {
		return err
	}
	return r.ensureSlot(ctx)
}

// needsSlot reports whether the store is an owner, or is complete enough to become one.
func needsSlot(state *change.State) bool {
	return state.Shards[0].Epoch > change.InitialEpoch || state.Shards[0].Copied.Covers(change.KeyRange{}) || state.Self == change.TotalLog
}

// connectForSlot is connectBound within withSlotLock.
func (r *replicationSlot) connectForSlot(ctx context.Context, use func(*pgx.Conn, *binding) error) error {
	s := r.store
	return s.binder.connectBound(ctx, s.pools.sink, func(connection *pgx.Conn, bound *binding) error {
		return r.withSlotLock(ctx, connection, func() error {
			if err := checkStoredState(ctx, s, connection, (*change.State).CheckRetain); err != nil {
				return err
			}
			if err := refuseRetired(ctx, s, connection); err != nil {
				return err
			}
			return use(connection, bound)
		})
	})
}

// withSlotLock calls use with a lock that keeps other sessions from creating, replacing or dropping the slot.
func (r *replicationSlot) withSlotLock(ctx context.Context, connection *pgx.Conn, use func() error) error {
	// The timeout frees the lock of a paused process.
	lock := fmt.Sprintf("SET idle_session_timeout = '%s'; SELECT pg_advisory_lock(%d, %d)",
		stalledClientTimeout, r.store.getLockClass(), slotLock)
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
func (r *replicationSlot) renewSlot(ctx context.Context) error {
	if err := r.ensureSlot(ctx); err != nil {
		return err
	}
	select {
	case renewalPermit <- struct{}{}:
	case <-time.After(dormantPollInterval):
		return nil // The caller has to keep polling, and renews again later.
	}
	defer func() { <-renewalPermit }()
	err := r.connectForSlot(ctx, func(connection *pgx.Conn, bound *binding) error {
		temporary := bound.slotName + "_new"
		if err := r.createWhileDormant(ctx, connection, temporary); err != nil {
			return err
		}
		// A Release can precede the new slot in the WAL and not be visible yet. It holds the commit lock until it is.
		batch := &pgx.Batch{}
		batch.Queue(r.store.expand("SELECT pg_advisory_xact_lock({lock_class}, {commit_lock})"))
		state := r.store.states.queueStateRead(batch, bound.readState, r.store.shards)
		if err := connection.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		batch = &pgx.Batch{}
		if isDormant(state.State, r.retained.Load()) {
			batch.Queue(terminateSlotUser, bound.slotName)
			batch.Queue(dropSlot, bound.slotName)
			batch.Queue("SELECT pg_copy_logical_replication_slot($1, $2, false)", temporary, bound.slotName)
		}
		batch.Queue(dropSlot, temporary)
		return connection.SendBatch(ctx, batch).Close()
	})
	if errors.Is(err, errNotDormant) {
		return nil
	}
	return err
}

var errNotDormant = errors.New("the log is no longer dormant")

// createWhileDormant creates a temporary slot, or returns errNotDormant as soon as the shard is an owner.
// The creation waits for the open transactions of the whole server, which must not delay the stream after a cutover.
func (r *replicationSlot) createWhileDormant(ctx context.Context, connection *pgx.Conn, slotName string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The poll has the store's context, because cancelling a statement closes its connection.
	r.store.workers.Go(func() {
		for wait.Sleep(ctx, dormantPollInterval) {
			state, err := r.store.states.readState(r.store.lifetime, r.store.shards)
			if err == nil && state.Owns(&state.Shards[0]) {
				cancel(errNotDormant)
			}
		}
	})
	batch := &pgx.Batch{}
	batch.Queue(disableEarlyAbortCheck)
	batch.Queue("SELECT pg_create_logical_replication_slot($1, 'pgoutput', temporary => true)", slotName)
	err := connection.SendBatch(ctx, batch).Close()
	return cmp.Or(context.Cause(ctx), err)
}

// ensureSlot creates the slot, or replaces one that the server has invalidated. A failure takes no position.
func (r *replicationSlot) ensureSlot(ctx context.Context) error {
	s := r.store
	return r.connectForSlot(ctx, func(connection *pgx.Conn, bound *binding) error {
		var isUsable, isNumbered, isUnlimited, isLogical, hasHadSlot bool
		err := connection.QueryRow(ctx, s.expand(`SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1 AND wal_status <> 'lost'),
			numbering IS NOT NULL, current_setting('max_slot_wal_keep_size') = '-1', current_setting('wal_level') = 'logical', has_had_slot
			FROM {meta}.log_progress, {meta}.store`), bound.slotName).Scan(&isUsable, &isNumbered, &isUnlimited, &isLogical, &hasHadSlot)
		// A promoted standby need not have the settings that Check accepted.
		switch {
		case err != nil || isUsable && isNumbered:
			return err
		case !isLogical:
			return failure.New(failure.Halted, "%s: wal_level is not logical; fix: ALTER SYSTEM SET wal_level = logical; then restart the server", s.name)
		case isUnlimited:
			return failure.New(failure.Halted, "%s: %s", s.name, unlimitedWAL)
		case !hasHadSlot && s.options.CheckSplit != nil:
			if err := s.options.CheckSplit(ctx); err != nil {
				return err
			}
		}
		// From here on the old slot's reader can reserve no position, and log no marker that takes none.
		_, err = connection.Exec(ctx, s.expand("SELECT pg_advisory_xact_lock({lock_class}, {commit_lock}); "+
			"UPDATE {meta}.log_progress SET numbering = NULL; "+enableImportVersions))
		if err != nil {
			return err
		}
		// Creation waits for the transactions that are running.
		batch := &pgx.Batch{}
		batch.Queue(dropSlot, bound.slotName)
		batch.Queue(setLockTimeout, "0")
		batch.Queue(disableEarlyAbortCheck)
		batch.Queue("SELECT pg_create_logical_replication_slot($1, 'pgoutput')", bound.slotName)
		if err := connection.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
		if err := waitForWriters(ctx, connection, bound.Table.OID); err != nil {
			return err
		}
		// The log starts at this marker. In an owner it is above every cursor, so each sink finds the gap.
		_, err = connection.Exec(ctx, s.expand("SELECT {meta}.append_marker(0, ''); UPDATE {meta}.store SET has_had_slot = true; "+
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
			AND relation = ANY(ARRAY(`+tableRelations+`))
			AND ($2::text[] IS NULL OR virtualtransaction = ANY($2))`, tableOID, writers).Scan(&writers)
		if err != nil || len(writers) == 0 {
			return err
		}
		if err := wait.SleepOrFail(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// releaseLog implements Store.ReleaseLog.
func (r *replicationSlot) releaseLog(ctx context.Context) error {
	s := r.store
	r.retained.Store(0)
	return retryWhileLocked(ctx, func() error {
		return s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
			var slotName string
			if err := connection.QueryRow(ctx, s.expand("SELECT {slot_name}")).Scan(&slotName); err != nil {
				return err
			}
			batch := &pgx.Batch{}
			batch.Queue(terminateSlotUser, slotName)
			batch.Queue(dropSlot, slotName)
			return r.withSlotLock(ctx, connection, func() error {
				if err := checkStoredState(ctx, s, connection, (*change.State).CheckReleaseLog); err != nil {
					return err
				}
				return connection.SendBatch(ctx, batch).Close()
			})
		})
	})
}
