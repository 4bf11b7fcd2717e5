package capture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// An ordinary session holds a slot too while it creates or drops it, and is left alone.
	terminateSlotUser = `SELECT pg_terminate_backend(pid, 2000)
		FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
		WHERE slot_name = $1 AND backend_type = 'walsender'`
	dropSlot = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1"
	copySlot = "SELECT pg_copy_logical_replication_slot($1, $2, false)"
)

// slotGroup is the logs of one database, which share the slot that is named after the first of them (R21).
//
// Each log has its own position in that slot: log_progress.start_lsn, from which its replay starts. The slot is
// confirmed at the lowest one. A log has lost its slot if start_lsn is NULL or below the slot's position, whoever has
// moved or replaced the slot, so the logs need no record of each other.
type slotGroup struct {
	// members does not change once a store is in use.
	members []*ReplicationSlot
	// permit keeps all but one call of a process from waiting for the slot's lock on a connection.
	permit       *semaphore.Weighted
	observations wait.SharedCall[[]slotUser]
	// lastJoined, which permit guards, is nil or the last member that this process has given a position.
	lastJoined *ReplicationSlot

	mutex sync.Mutex
	// multiplexer is the last one that was started, or nil.
	multiplexer *multiplexer
	renewal     slotRenewal
}

// NewReplicationSlot returns the slot of store, in a group of its own.
func NewReplicationSlot(store *meta.Store) *ReplicationSlot {
	slot := &ReplicationSlot{Store: store}
	slot.group = &slotGroup{members: []*ReplicationSlot{slot}, permit: semaphore.NewWeighted(1)}
	return slot
}

// ShareSlot makes the log use the slot of first, which is in the same database. Call it before any other method.
func (r *ReplicationSlot) ShareSlot(first *ReplicationSlot) {
	r.group, r.Store.FirstInDatabase = first.group, first.Store
	r.group.members = append(r.group.members, r)
}

// getHead returns the LogHead for the frequent statements of the log's reader.
// Scans can occupy the sink's pool for seconds.
func (r *ReplicationSlot) getHead() meta.LogHead {
	if len(r.group.members) > 1 {
		return meta.LogHead{Store: r.Store, Pool: r.Store.Pools.Reader}
	}
	return meta.LogHead{Store: r.Store, Pool: r.Store.Pools.Application}
}

func (g *slotGroup) getFirstStore() *meta.Store { return g.members[0].Store }

// expandName replaces {group_slot} in statement with an expression for the slot's name.
func (g *slotGroup) expandName(statement string) string {
	return strings.ReplaceAll(statement, "{group_slot}", meta.BuildSlotName("'"+g.getFirstStore().Metadata+"'"))
}

func (g *slotGroup) readName(ctx context.Context, connection *pgx.Conn) (slotName string, err error) {
	err = connection.QueryRow(ctx, g.expandName("SELECT {group_slot}")).Scan(&slotName)
	return slotName, err
}

// withLock calls use with the locks that keep other sessions from creating, replacing or dropping the slot, and from
// closing store.
func (g *slotGroup) withLock(ctx context.Context, store *meta.Store, connection *pgx.Conn, use func() error) error {
	// The timeout frees the lock of a paused process.
	lock := fmt.Sprintf("SET idle_session_timeout = '%s'; SELECT pg_advisory_lock(%d, %d), pg_advisory_lock(%d, %[3]d)",
		conn.StalledClientTimeout, g.getFirstStore().GetLockClass(), meta.SlotLock, store.GetLockClass())
	_, err := connection.Exec(ctx, lock)
	if err == nil {
		err = use()
	}
	_, unlockErr := connection.Exec(ctx, "RESET idle_session_timeout; SELECT pg_advisory_unlock_all()")
	if err != nil || unlockErr != nil {
		_ = connection.Close(ctx) // That also drops a temporary slot.
	}
	return err
}

// convertMembers gives each member of an earlier release its start_lsn, so that listUsers has it.
func (g *slotGroup) convertMembers(ctx context.Context) error {
	for _, member := range g.members {
		s := member.Store
		if s.Binder.MetadataBinding.Load() != nil || s.Binder.Binding.Load() != nil {
			continue
		}
		err := s.Binder.ConnectMetadata(ctx, s.Pools.Application, func(*pgx.Conn, *meta.Binding) error { return nil })
		if err != nil && !errors.Is(err, meta.ErrNotInstalled) && !failure.Is(err, failure.Halted) {
			return err
		}
	}
	return nil
}

// prepareJoin is adoptMembers before joining gets a position. The members join one after another, and the first of
// them adopts all, so the others read only themselves and the previous one.
func (g *slotGroup) prepareJoin(
	ctx context.Context, connection *pgx.Conn, joining *ReplicationSlot, slotName string,
) (isUsed bool, err error) {
	if g.lastJoined != nil && g.lastJoined != joining {
		users, err := g.listUsersAmong(ctx, connection, []*ReplicationSlot{g.lastJoined, joining})
		if err != nil {
			return false, err
		}
		if len(users) == 2 && users[0].isAdopted && users[1].isAdopted && (users[0].isUsable || users[1].isUsable) {
			return true, nil
		}
	}
	return g.adoptMembers(ctx, connection, slotName)
}

// adoptMembers moves the members that have another slot, as each had in earlier releases, to the group's. That becomes
// a copy of the slot with the lowest position, so no log loses a commit. It reports whether any log uses the result.
// The caller holds the lock. The next call completes one that was interrupted.
func (g *slotGroup) adoptMembers(ctx context.Context, connection *pgx.Conn, slotName string) (isUsed bool, err error) {
	users, err := g.listUsers(ctx, connection)
	if err != nil {
		return false, err
	}
	lowest, hasUser := slotUser{}, false
	for _, user := range users {
		if user.isUsable && (!hasUser || user.confirmedLSN < lowest.confirmedLSN) {
			lowest, hasUser = user, true
		}
	}
	if hasUser && !lowest.isAdopted {
		if err := replaceSlot(ctx, connection, lowest.slotName, slotName); err != nil {
			return false, err
		}
	}
	for _, user := range slices.DeleteFunc(users, func(user slotUser) bool { return user.isAdopted }) {
		// A failure between the two steps would leave a slot of which no row has the name, hence one transaction.
		batch := &pgx.Batch{}
		batch.Queue(user.store.Expand("UPDATE {meta}.log_progress SET slot_prefix = $1, "+
			"start_lsn = CASE WHEN $2 THEN start_lsn END"), g.getFirstStore().Metadata, user.isUsable)
		batch.Queue(user.store.Expand("SELECT {meta}.drop_unused_slot($1)"), user.slotName)
		if err := connection.SendBatch(ctx, batch).Close(); err != nil {
			return false, err
		}
	}
	return hasUser, nil
}

// replaceSlot makes slotName a copy of the slot sourceName.
func replaceSlot(ctx context.Context, connection *pgx.Conn, sourceName, slotName string) error {
	batch := &pgx.Batch{}
	batch.Queue(terminateSlotUser, slotName)
	batch.Queue(dropSlot, slotName)
	batch.Queue(copySlot, sourceName, slotName)
	return connection.SendBatch(ctx, batch).Close()
}
