package capture

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const slotRenewalInterval = 5 * time.Second

// slotRenewal keeps dormant logs from retaining WAL. The group's mutex guards it.
type slotRenewal struct {
	// dormant has the members whose Tail waits for a handoff. The renewals run while there is one.
	dormant []*ReplicationSlot
	stop    context.CancelFunc
	// interrupt, unless nil, ends the renewal in progress.
	interrupt context.CancelFunc
	// err is the result of the last renewal.
	err error
}

// renewalPermit lets a process have one temporary slot for renewals at a time.
var renewalPermit = make(chan struct{}, 1)

// beginDormancy includes the log in the group's renewals, until the result is called.
func (r *ReplicationSlot) beginDormancy() (end func()) {
	g := r.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.renewal.dormant = append(g.renewal.dormant, r); len(g.renewal.dormant) == 1 {
		var ctx context.Context
		ctx, g.renewal.stop = context.WithCancel(r.Store.Lifetime)
		r.Store.Workers.Go(func() { g.renewContinuously(ctx) })
	}
	return func() {
		g.interruptRenewal()
		g.mutex.Lock()
		defer g.mutex.Unlock()
		index := slices.Index(g.renewal.dormant, r)
		if g.renewal.dormant = slices.Delete(g.renewal.dormant, index, index+1); len(g.renewal.dormant) == 0 {
			g.renewal.stop()
		}
	}
}

// interruptRenewal ends a renewal's wait for the open transactions of the whole server, which must delay neither the
// stream after a cutover nor the replacement of a lost slot.
func (g *slotGroup) interruptRenewal() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.renewal.interrupt != nil {
		g.renewal.interrupt()
	}
}

func (g *slotGroup) takeRenewalError() (err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	err, g.renewal.err = g.renewal.err, nil
	return err
}

func (g *slotGroup) renewContinuously(ctx context.Context) {
	// The random start spreads the databases' renewals over the interval.
	for delay := rand.N(slotRenewalInterval); wait.Sleep(ctx, delay); delay = slotRenewalInterval {
		err := ignoreDefinitionChange(g.renewSlot(ctx))
		if ctx.Err() != nil || conn.HasSQLState(err, conn.LockNotAvailable) {
			continue
		}
		g.mutex.Lock()
		g.renewal.err = err
		g.mutex.Unlock()
	}
}

// renewSlot moves the start_lsn of the dormant logs to the end of the WAL. The main sender then confirms the slot.
// Without one, pg_replication_slot_advance would read all that WAL, so the slot becomes a copy of a new temporary one.
func (g *slotGroup) renewSlot(ctx context.Context) error {
	g.mutex.Lock()
	dormant, m := slices.Clone(g.renewal.dormant), g.multiplexer
	g.mutex.Unlock()
	if len(dormant) == 0 {
		return nil
	}
	head := g.members[len(g.members)-1].getHead() // The first one's sessions also serve the polls.
	if m != nil && m.lifetime.Err() == nil {
		defer m.needsConfirmation.Store(true)
		m.resetIdleFeeds(dormant)
		return head.Connect(ctx, func(connection *pgx.Conn) error {
			return advanceDormantLogs(ctx, connection, dormant)
		})
	}
	select {
	case renewalPermit <- struct{}{}:
		defer func() { <-renewalPermit }()
	case <-time.After(dormantPollInterval):
		return nil // The next interval repeats it.
	}
	if !g.permit.TryAcquire(1) {
		return nil
	}
	defer g.permit.Release(1)
	return head.Connect(ctx, func(connection *pgx.Conn) error {
		return g.withLock(ctx, dormant[0].Store, connection, func() error {
			return g.replaceDormantSlot(ctx, connection, dormant)
		})
	})
}

// replaceDormantSlot never leaves a log without a slot, whenever its shard becomes an owner.
func (g *slotGroup) replaceDormantSlot(ctx context.Context, connection *pgx.Conn, dormant []*ReplicationSlot) error {
	slotName, err := g.readName(ctx, connection)
	if err != nil {
		return err
	}
	isUsedBy := func(matches func(slotUser) bool) bool {
		var users []slotUser
		users, err = g.listUsers(ctx, connection)
		return slices.ContainsFunc(users, func(user slotUser) bool { return user.isUsable && matches(user) })
	}
	if !isUsedBy(func(user slotUser) bool { return user.isAdopted }) {
		return err
	}
	temporaryName := slotName + "_new"
	temporaryLSN, err := g.createTemporarySlot(ctx, connection, temporaryName)
	if temporaryLSN == 0 {
		return err
	}
	if err := advanceDormantLogs(ctx, connection, dormant); err != nil {
		return err
	}
	if !isUsedBy(func(user slotUser) bool { return user.startLSN < temporaryLSN }) && err == nil &&
		isUsedBy(func(user slotUser) bool { return user.isAdopted }) {
		err = replaceSlot(ctx, connection, temporaryName, slotName)
	}
	if err != nil {
		return err
	}
	_, err = connection.Exec(ctx, dropSlot, temporaryName)
	return err
}

// createTemporarySlot returns the slot's position, or 0 and no error after interruptRenewal.
func (g *slotGroup) createTemporarySlot(
	ctx context.Context, connection *pgx.Conn, slotName string,
) (lsn pglogrepl.LSN, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.mutex.Lock()
	g.renewal.interrupt = cancel
	if g.multiplexer != nil && g.multiplexer.lifetime.Err() == nil {
		cancel()
	}
	g.mutex.Unlock()
	batch := &pgx.Batch{}
	batch.Queue(disableEarlyAbortCheck)
	batch.Queue("SELECT lsn::text FROM pg_create_logical_replication_slot($1, 'pgoutput', temporary => true)", slotName).
		QueryRow(func(row pgx.Row) error { return row.Scan(&lsn) })
	if err = connection.SendBatch(ctx, batch).Close(); ctx.Err() != nil {
		_ = connection.Close(ctx) // That drops the slot.
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return lsn, nil
}

// advanceDormantLogs sets the start_lsn of each of candidates that is still dormant to the end of the WAL.
func advanceDormantLogs(ctx context.Context, connection *pgx.Conn, candidates []*ReplicationSlot) error {
	var endLSN string
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_current_wal_insert_lsn()::text").QueryRow(func(row pgx.Row) error { return row.Scan(&endLSN) })
	states, isLocked := make([]*meta.StoredState, len(candidates)), make([]bool, len(candidates))
	for i, candidate := range candidates {
		s := candidate.Store
		if bound := s.Binder.MetadataBinding.Load(); bound != nil {
			// A Release can precede endLSN and not be visible yet. It holds the commit lock until it is.
			batch.Queue("SELECT pg_try_advisory_xact_lock_shared($1, $2)", s.GetLockClass(), meta.CommitLock).
				QueryRow(func(row pgx.Row) error { return row.Scan(&isLocked[i]) })
			states[i] = s.States.QueueStateRead(batch, bound.ReadState, s.Shards)
		}
	}
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	batch = &pgx.Batch{}
	for i, candidate := range candidates {
		if isLocked[i] && isDormant(states[i].State, candidate.retained.Load()) {
			batch.Queue(candidate.Store.Expand(advanceStart), endLSN)
		}
	}
	batch.Queue(awaitStandbys)
	return connection.SendBatch(ctx, batch).Close()
}

// advanceStart must not make a log usable again that has lost its slot. After a wait for drop_slot(), the server checks
// only the conditions on the row itself again, and not the subquery.
const advanceStart = "UPDATE {meta}.log_progress SET start_lsn = greatest(start_lsn, $1::text::pg_lsn) " +
	"WHERE start_lsn IS NOT NULL AND " + meta.HasUsableSlot

// resetIdleFeeds makes the main sender fill the feeds of dormant from now on, so that a cutover needs no replay.
func (m *multiplexer) resetIdleFeeds(dormant []*ReplicationSlot) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, member := range dormant {
		feed := m.feeds[member.Store]
		if m.main != nil && feed != nil && !feed.isSubscribed && (feed.sender == nil || feed.hasOwnRows) {
			feed.reset(m.main.getUnreadLSN())
			feed.attach(m.main)
		}
	}
}
