package postgres

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

// drain is one wait for the open transactions, during which new writers queue.
type drain struct {
	// isPerShard leaves out the transactions that have written only to other shards.
	isPerShard bool
	timeout    time.Duration
}

// The first wait is short, because a queued writer can hold a lock that an open transaction needs, and both proceed
// only when the wait is given up. Per shard that is common if transactions span shards, hence the wait for all of them.
var (
	fullDrains    = []drain{{false, 100 * time.Millisecond}, {false, 500 * time.Millisecond}}
	partialDrains = []drain{{true, 100 * time.Millisecond}, {false, 100 * time.Millisecond}, {true, 400 * time.Millisecond}}
)

// ownerRow is a row of the readOwners statement.
type ownerRow struct {
	change.Ownership
	isExpired, isUnconfirmed, lacksMigration bool
}

func queueOwnerRead(batch *pgx.Batch, statement string, shards []int) *[]ownerRow {
	owners := new([]ownerRow)
	batch.Queue(statement, shards).Query(func(rows pgx.Rows) error {
		var owner ownerRow
		fields := []any{&owner.Shard, &owner.Epoch, &owner.Fence, &owner.isExpired, &owner.isUnconfirmed, &owner.lacksMigration}
		_, err := pgx.ForEachRow(rows, fields, func() error {
			*owners = append(*owners, owner)
			return nil
		})
		return err
	})
	return owners
}

func isFence(step change.Handoff) bool { return step.Kind == change.RecordFence }

// Handoff implements change.Store. A fence that has expired admits writes at once, and gets its RecordAbort
// from the next process that sees it.
func (s *Store) Handoff(ctx context.Context, steps []change.Handoff) (owners []change.Ownership, err error) {
	shards := make([]int, len(steps))
	for i, step := range steps {
		if shards[i] = step.Shard; !slices.Contains(s.shards, step.Shard) {
			return nil, failure.New(failure.Invalid, "store %s does not hold shard %d", s.name, step.Shard)
		}
	}
	if slices.ContainsFunc(steps, isFence) {
		if err := s.tailer.checkDescription(ctx); err != nil {
			return nil, err
		}
		if err := s.fence.installFence(ctx); err != nil {
			return nil, err
		}
	}
	drains := fullDrains
	isPerShard := len(shards) < len(s.shards) && (!slices.ContainsFunc(steps, isFence) || !s.fence.needsFullDrain.Swap(false))
	if isPerShard {
		drains = partialDrains
	}
	for _, next := range drains {
		stopWatching := s.pools.watchStateLocks(ctx, shards)
		err = s.states.updateMetadata(ctx, shards, func(t *transaction) (err error) {
			stopWatching()
			owners, err = s.fence.applyHandoff(ctx, t, shards, steps, next)
			return err
		})
		stopWatching()
		if !hasSQLState(err, lockNotAvailable) {
			return owners, err
		}
	}
	s.fence.needsFullDrain.Store(isPerShard)
	return nil, failure.New(failure.Unavailable, "a transaction that writes to %s stayed open for over %s, so the step was not taken; pg_stat_activity shows it",
		s.name, drains[len(drains)-1].timeout)
}

var _ handoff.Preparer = (*Store)(nil)

// PrepareHandoff implements handoff.Preparer. It installs the total table's fence, which needs a lock on the table,
// and tells the witness.
func (s *Store) PrepareHandoff(ctx context.Context, owners ...change.Ownership) error {
	if err := retryWhileLocked(ctx, func() error { return s.installer.completeInstallation(ctx) }); err != nil {
		return err
	}
	err := retryWhileLocked(ctx, func() error {
		if err := s.fence.installFence(ctx); err != nil {
			return err
		}
		// After an upgrade the trigger can be missing. A rollback must not wait for its lock, as during a VACUUM,
		// and AnswerCatchUpTicketsContinuously adds it later if the table needs it.
		isRollback := len(owners) > 0 && change.OwnerLog(owners[0].Shard, owners[0].Epoch) != change.TotalLog
		if err := installConflictWait(ctx, s); !isRollback || !hasSQLState(err, lockNotAvailable) {
			return err
		}
		return nil
	})
	if hasSQLState(err, lockNotAvailable) {
		return failure.New(failure.Unavailable, "the fence of %s cannot be installed, because a transaction kept a lock "+
			"on the table for %s; pg_locks shows it", s.name, lockRetryTimeout)
	} else if err != nil {
		return err
	}
	return s.confirmer.witness.recordHandoffs(ctx, owners)
}

// writeFence installs the fence triggers, and applies the steps of a handoff.
type writeFence struct {
	store *Store
	// needsFullDrain makes the fence after failed partialDrains use fullDrains. An unrouted statement takes its shard's
	// lock only after the row's, so a queue on one row can block every drain of that shard alone.
	needsFullDrain atomic.Bool
}

func (f *writeFence) installFence(ctx context.Context) error {
	s := f.store
	return s.binder.connectBound(ctx, s.pools.sink, func(connection *pgx.Conn, _ *binding) error {
		var isNeeded bool
		query := s.expand("SELECT NOT has_fence AND log < 0 FROM {meta}.store")
		if err := connection.QueryRow(ctx, query).Scan(&isNeeded); !isNeeded {
			return err
		}
		if err := beginInRunningSplit(ctx, s, connection); err != nil {
			return err
		}
		_, err := connection.Exec(ctx, s.expand("SELECT {meta}.install_fence(); COMMIT"))
		return err
	})
}

// queueFenceTriggerCheck fails a transaction unless the table has its triggers. It must follow the commit lock, because the
// conversion to format 2 holds that lock while it removes the triggers of a total table that has never had a fence record.
func (f *writeFence) queueFenceTriggerCheck(batch *pgx.Batch) {
	s := f.store
	batch.Queue(s.expand("SELECT {meta}.is_fence_enabled()")).QueryRow(func(row pgx.Row) error {
		var isEnabled bool
		if err := row.Scan(&isEnabled); err != nil || isEnabled {
			return err
		}
		return failure.New(failure.Unavailable, "the fence triggers of %s were removed during the handoff", s.name)
	})
}

func (f *writeFence) applyHandoff(
	ctx context.Context, t *transaction, shards []int, steps []change.Handoff, next drain,
) ([]change.Ownership, error) {
	s := f.store
	t.batch.Queue(setLockTimeout+", set_config('idle_in_transaction_session_timeout', '500ms', true)", next.timeout.String())
	s.guard.queueFenceCheck(t.batch, steps)
	// A release drains too, because a writer may have found the fence expired.
	if slices.ContainsFunc(steps, func(step change.Handoff) bool { return step.Kind != change.RecordAbort }) {
		var drained []int
		if next.isPerShard {
			drained = slices.Sorted(slices.Values(shards))
		}
		t.batch.Queue(s.expand(drainWithTimeLimit), drained)
	}
	s.states.queueHeadLock(t)
	if slices.ContainsFunc(steps, isFence) {
		f.queueFenceTriggerCheck(t.batch)
		t.batch.Queue(s.expand("SELECT {meta}.require_published_partitions()"))
	}
	stored := queueOwnerRead(t.batch, t.readOwners, shards)
	if err := t.flush(ctx); err != nil {
		return nil, err
	}
	apply := func(step change.Handoff) {
		if record, isApplied := t.state.ApplyHandoff(step); isApplied {
			t.markerRecords = append(t.markerRecords, record)
		}
	}
	for _, owner := range *stored {
		if owner.isExpired {
			apply(change.Handoff{Kind: change.RecordAbort, Ownership: owner.Ownership})
		}
	}
	owners := make([]change.Ownership, len(steps))
	for i, step := range steps {
		apply(step)
		owners[i] = t.state.FindShard(step.Shard).Ownership
	}
	return owners, nil
}

const drainWriters = "SELECT {meta}.drain_writers($1)"

// queueHeadLock takes the commit lock, and sets the state's Head to the position before the transaction's marker.
func (st *stateTable) queueHeadLock(t *transaction) {
	t.needsMarker = true
	t.batch.Queue(st.store.expand("SELECT {meta}.lock_head()")).QueryRow(func(row pgx.Row) error {
		return row.Scan(&t.state.Head)
	})
}

// abortExpiredFences commits RecordAbort for each fence that has expired.
func (f *writeFence) abortExpiredFences(ctx context.Context) error {
	s := f.store
	var steps []change.Handoff
	err := s.binder.connectMetadata(ctx, s.pools.sink, func(connection *pgx.Conn, bound *binding) error {
		batch := &pgx.Batch{}
		owners := queueOwnerRead(batch, bound.readOwners, s.shards)
		err := connection.SendBatch(ctx, batch).Close()
		for _, owner := range *owners {
			if owner.isExpired {
				steps = append(steps, change.Handoff{Kind: change.RecordAbort, Ownership: owner.Ownership})
			}
		}
		return err
	})
	if err == nil && len(steps) > 0 {
		_, err = s.Handoff(ctx, steps)
	}
	return err
}
