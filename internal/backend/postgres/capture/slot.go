package capture

import (
	"context"
	"slices"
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

// disableEarlyAbortCheck precedes the creation of a slot, in its transaction. If that creation reaches
// logical_decoding_work_mem in an aborted transaction that has a subtransaction, PostgreSQL 18 discards the transaction,
// sends a Stream Abort message through a null pointer, and the whole server restarts. With this setting it never checks
// for an abort, and spills each change to disk. That affects only the transactions that are open during the creation.
const disableEarlyAbortCheck = `SELECT set_config('debug_logical_replication_streaming', 'immediate', true)
	WHERE current_setting('server_version_num')::int >= 180000`

// ReplicationSlot retains a store's log in the slot of its slotGroup.
type ReplicationSlot struct {
	Store *meta.Store
	group *slotGroup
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

// checkMayHaveSlot returns an error unless the store is in a running split, and in its own database.
func (r *ReplicationSlot) checkMayHaveSlot(ctx context.Context, connection *pgx.Conn) error {
	s := r.Store
	if err := meta.CheckStoredState(ctx, s, connection, (*change.State).CheckRetain); err != nil {
		return err
	}
	if err := refuseRetired(ctx, s, connection); err != nil {
		return err
	}
	return RefuseOtherDatabase(ctx, s, connection)
}

// hasGroupSlot reports whether the log can be read from the group's slot.
func (r *ReplicationSlot) hasGroupSlot(ctx context.Context, connection *pgx.Conn) (isUsable bool, err error) {
	query := r.Store.Expand(r.group.expandName("SELECT {slot_name} = {group_slot} AND " + meta.HasUsableSlot))
	err = connection.QueryRow(ctx, query).Scan(&isUsable)
	return isUsable, err
}

// EnsureSlot gives the log a position in the group's slot, unless it has one. It creates the slot, or replaces one
// that the server has invalidated. A failure takes no position.
func (r *ReplicationSlot) EnsureSlot(ctx context.Context) error {
	s, g, isUsable := r.Store, r.group, false
	err := s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) (err error) {
		if err := r.checkMayHaveSlot(ctx, connection); err != nil {
			return err
		}
		isUsable, err = r.hasGroupSlot(ctx, connection)
		return err
	})
	if err != nil || isUsable {
		return err
	}
	g.interruptRenewal()
	if err := g.permit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.permit.Release(1)
	if err := g.convertMembers(ctx); err != nil {
		return err
	}
	return s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
		return g.withLock(ctx, s, connection, func() error { return r.joinSlot(ctx, connection) })
	})
}

// joinSlot is EnsureSlot under the group's lock.
func (r *ReplicationSlot) joinSlot(ctx context.Context, connection *pgx.Conn) error {
	s, g := r.Store, r.group
	if err := r.checkMayHaveSlot(ctx, connection); err != nil {
		return err
	}
	slotName, err := g.readName(ctx, connection)
	if err != nil {
		return err
	}
	isShared, err := g.prepareJoin(ctx, connection, r, slotName)
	if err != nil {
		return err
	}
	if isUsable, err := r.hasGroupSlot(ctx, connection); err != nil || isUsable {
		return err
	}
	if err := r.checkServer(ctx, connection); err != nil {
		return err
	}
	// From here on the previous reader can reserve no position, and log no marker that takes none.
	_, err = connection.Exec(ctx, s.Expand("SELECT pg_advisory_xact_lock({lock_class}, {commit_lock}); "+
		"UPDATE {meta}.log_progress SET numbering = NULL, start_lsn = NULL; "+meta.EnableImportVersions))
	if err != nil {
		return err
	}
	if isShared {
		err = waitForOldCatalogs(ctx, connection)
	} else {
		err = createSlot(ctx, connection, slotName)
	}
	if err != nil {
		return err
	}
	// If another log's reader confirms the slot past it before this commit, the next call starts again.
	if _, err = connection.Exec(ctx, s.Expand(setStart)); err != nil {
		return err
	}
	if err := waitForWriters(ctx, s, connection); err != nil {
		return err
	}
	// The log starts at this marker. In an owner it is above every cursor, so each sink finds the gap.
	_, err = connection.Exec(ctx, s.Expand("SELECT {meta}.append_marker(0, ''); "+
		"UPDATE {meta}.store SET has_had_slot = true; UPDATE {meta}.log_progress SET numbering = gen_random_uuid()"))
	if err == nil {
		g.lastJoined = r
	}
	return err
}

const setStart = "UPDATE {meta}.log_progress SET start_lsn = pg_current_wal_insert_lsn()"

// checkServer returns an error if the log must get no slot. A promoted standby need not have the settings that Check
// accepted.
func (r *ReplicationSlot) checkServer(ctx context.Context, connection *pgx.Conn) error {
	const query = `SELECT current_setting('max_slot_wal_keep_size') = '-1', current_setting('wal_level') = 'logical',
		has_had_slot FROM {meta}.store`
	s := r.Store
	var isUnlimited, isLogical, hasHadSlot bool
	switch err := connection.QueryRow(ctx, s.Expand(query)).Scan(&isUnlimited, &isLogical, &hasHadSlot); {
	case err != nil:
		return err
	case !isLogical:
		return failure.New(failure.Halted,
			"%s: wal_level is not logical; fix: ALTER SYSTEM SET wal_level = logical; then restart the server", s.Name)
	case isUnlimited:
		return failure.New(failure.Halted, "%s: %s", s.Name, UnlimitedWAL)
	case !hasHadSlot && s.Options.CheckSplit != nil:
		return s.Options.CheckSplit(ctx)
	default:
		return nil
	}
}

// createSlot waits for the transactions that are running.
func createSlot(ctx context.Context, connection *pgx.Conn, slotName string) error {
	batch := &pgx.Batch{}
	batch.Queue(terminateSlotUser, slotName)
	batch.Queue(dropSlot, slotName)
	batch.Queue(conn.SetLockTimeout, "0")
	batch.Queue(disableEarlyAbortCheck)
	batch.Queue("SELECT pg_create_logical_replication_slot($1, 'pgoutput')", slotName)
	return connection.SendBatch(ctx, batch).Close()
}

// waitForOldCatalogs returns once the transactions that are writing in the database have ended, as a new slot does.
// Before version 18, a change that precedes the creation of the log's publication would stop the log.
func waitForOldCatalogs(ctx context.Context, connection *pgx.Conn) error {
	return waitForLocks(ctx, connection, `mode = 'RowExclusiveLock' AND current_setting('server_version_num')::int < 180000
		AND relation >= 16384 AND pid IN (SELECT pid FROM pg_stat_activity WHERE backend_xid IS NOT NULL)`)
}

// waitForWriters returns once the transactions that are writing to any table of the log have ended. One of them may have
// committed before the start of a new slot, and not be visible yet. Neither the stream nor the copy would then have its
// rows. One that writes only to a partition that it has created shows by its exclusive lock on the parent.
func waitForWriters(ctx context.Context, s *meta.Store, connection *pgx.Conn) error {
	return waitForLocks(ctx, connection, s.Expand(`mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND relation IN (
		SELECT tree.relation FROM {meta}.list_published_tables() root, {meta}.list_partition_tree(root) tree)`))
}

// waitForLocks waits for the transactions that now have a row of pg_locks that meets condition.
func waitForLocks(ctx context.Context, connection *pgx.Conn, condition string) error {
	const pollInterval = 20 * time.Millisecond
	var writers []string
	for {
		err := connection.QueryRow(ctx, `SELECT array_agg(virtualtransaction) FROM pg_locks
			WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
			AND ($1::text[] IS NULL OR virtualtransaction = ANY($1)) AND `+condition, writers).Scan(&writers)
		if err != nil || len(writers) == 0 {
			return err
		}
		if err := wait.SleepOrFail(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// ReleaseLog implements change.Log. The last log of the group drops the slot. The server may still be running the
// statements of a stopped reader: it waits for one that creates the slot, and terminates a WAL sender.
func (r *ReplicationSlot) ReleaseLog(ctx context.Context) error {
	s := r.Store
	r.retained.Store(0)
	return conn.RetryWhileLocked(ctx, func() error {
		return s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
			return r.group.withLock(ctx, s, connection, func() error {
				if err := meta.CheckStoredState(ctx, s, connection, (*change.State).CheckReleaseLog); err != nil {
					return err
				}
				return r.leaveSlot(ctx, connection)
			})
		})
	})
}

// leaveSlot also works on a store that is not installed, or not converted.
func (r *ReplicationSlot) leaveSlot(ctx context.Context, connection *pgx.Conn) error {
	s, g := r.Store, r.group
	var hasFunction bool
	var names [2]string
	query := g.expandName(s.Expand("SELECT to_regproc('{meta}.drop_slot') IS NOT NULL, {group_slot}, " +
		meta.BuildSlotName("'{meta}'")))
	if err := connection.QueryRow(ctx, query).Scan(&hasFunction, &names[0], &names[1]); err != nil {
		return err
	}
	if hasFunction {
		_, err := connection.Exec(ctx, s.Expand("SELECT {meta}.drop_slot()"))
		return err
	}
	users, err := g.listUsers(ctx, connection)
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	for _, name := range names {
		if !slices.ContainsFunc(users, func(user slotUser) bool { return user.isUsable && user.slotName == name }) {
			batch.Queue(terminateSlotUser, name)
			batch.Queue(dropSlot, name)
		}
	}
	return connection.SendBatch(ctx, batch).Close()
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
