package fence

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/singleflight"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/seqrange"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func isFence(step change.Handoff) bool { return step.Kind == change.RecordFence }

// Handoff implements change.Store. A fence that has expired admits writes at once, and gets its RecordAbort
// from the next process that sees it.
func (f *WriteFence) Handoff(ctx context.Context, steps []change.Handoff) (owners []change.Ownership, err error) {
	s := f.Store
	shards := make([]int, len(steps))
	for i, step := range steps {
		if shards[i] = step.Shard; !slices.Contains(s.Shards, step.Shard) {
			return nil, failure.New(failure.Invalid, "store %s does not hold shard %d", s.Name, step.Shard)
		}
	}
	if slices.ContainsFunc(steps, isFence) {
		if err := f.requireUnalteredTable(ctx); err != nil {
			return nil, err
		}
		if err := f.installFence(ctx); err != nil {
			return nil, err
		}
	}
	drains := meta.FullDrains
	if len(shards) < len(s.Shards) {
		drains = meta.PartialDrains
	}
	for _, next := range drains {
		stopWatching := s.WatchStateLocks(ctx, shards)
		err = s.States.UpdateMetadata(ctx, shards, func(t *meta.Transaction) (err error) {
			stopWatching()
			owners, err = f.applyHandoff(ctx, t, shards, steps, next)
			return err
		})
		stopWatching()
		if !conn.HasSQLState(err, conn.LockNotAvailable) {
			return owners, err
		}
	}
	return nil, failure.New(failure.Unavailable, "a transaction that writes to %s stayed open for over %s, so the step was not taken; pg_stat_activity shows it",
		s.Name, drains[len(drains)-1].Timeout)
}

// PrepareHandoff installs the total table's fence, which needs a lock on the table.
func (f *WriteFence) PrepareHandoff(ctx context.Context, owners ...change.Ownership) error {
	s := f.Store
	if err := conn.RetryWhileLocked(ctx, func() error { return seqrange.CompleteInstallation(ctx, s) }); err != nil {
		return err
	}
	err := conn.RetryWhileLocked(ctx, func() error {
		if err := f.installFence(ctx); err != nil {
			return err
		}
		// After an upgrade the trigger can be missing. A rollback must not wait for its lock, as during a VACUUM,
		// and AnswerCatchUpTicketsContinuously adds it later if the table needs it.
		isRollback := len(owners) > 0 && change.OwnerLog(owners[0].Shard, owners[0].Epoch) != change.TotalLog
		if err := installConflictWait(ctx, s); !isRollback || !conn.HasSQLState(err, conn.LockNotAvailable) {
			return err
		}
		return nil
	})
	if err != nil {
		return explainLockedFence(s, err)
	}
	// A shard that does not answer must not delay the others. Its fence then does the work.
	ctx, cancel := context.WithTimeout(ctx, maxPreparationAge/2)
	defer cancel()
	return meta.ForEachStore(owners, func(_ int, owner change.Ownership) error {
		if peer := s.Peers.GetPeer(owner.Shard); peer != nil && change.OwnerLog(owner.Shard, owner.Epoch) != change.TotalLog {
			peer.Hooks.PrepareFence(ctx)
		}
		return nil
	})
}

func explainLockedFence(s *meta.Store, err error) error {
	if conn.HasSQLState(err, conn.LockNotAvailable) {
		return failure.New(failure.Unavailable, "the fence of %s cannot be installed, because a transaction kept a lock "+
			"on the table for %s; pg_locks shows it", s.Name, conn.LockRetryTimeout)
	}
	return err
}

// WriteFence installs the fence triggers, and applies the steps of a handoff.
type WriteFence struct {
	Store       *meta.Store
	Guard       *HandoffGuard
	Alterations *tabledef.AlterationWatch
	preparation atomic.Pointer[fencePreparation]
	leases      leaseWait
	polls       singleflight.Group
}

func (f *WriteFence) installFence(ctx context.Context) error {
	s := f.Store
	var installation string
	err := s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
		var isNeeded bool
		query := s.Expand("SELECT NOT has_fence AND log < 0, message_prefix FROM {meta}.store")
		if err := connection.QueryRow(ctx, query).Scan(&isNeeded, &installation); !isNeeded {
			return err
		}
		if err := meta.BeginInRunningSplit(ctx, s, connection); err != nil {
			return err
		}
		_, err := connection.Exec(ctx, s.Expand("SELECT {meta}.install_fence(); COMMIT"))
		return err
	})
	if err != nil || s.Options.Log != change.TotalLog {
		return err
	}
	return f.leases.awaitExpiry(ctx, installation)
}

// queueFenceTriggerCheck fails a transaction unless the table has its triggers. It must follow the commit lock, because the
// conversion to format 2 holds that lock while it removes the triggers of a total table that has never had a fence record.
func (f *WriteFence) queueFenceTriggerCheck(batch *pgx.Batch) {
	s := f.Store
	batch.Queue(s.Expand("SELECT {meta}.is_fence_enabled()")).QueryRow(func(row pgx.Row) error {
		var isEnabled bool
		if err := row.Scan(&isEnabled); err != nil || isEnabled {
			return err
		}
		return failure.New(failure.Unavailable, "the fence triggers of %s were removed during the handoff", s.Name)
	})
}

func (f *WriteFence) applyHandoff(
	ctx context.Context, t *meta.Transaction, shards []int, steps []change.Handoff, next meta.Drain,
) ([]change.Ownership, error) {
	s := f.Store
	t.Batch.Queue(conn.SetLockTimeout+", set_config('idle_in_transaction_session_timeout', '500ms', true)", next.Timeout.String())
	f.Guard.queueFenceCheck(t.Batch, steps)
	// A release drains too, because a writer may have found the fence expired.
	if slices.ContainsFunc(steps, func(step change.Handoff) bool { return step.Kind != change.RecordAbort }) {
		var drained []int
		if next.IsPerShard {
			drained = slices.Sorted(slices.Values(shards))
		}
		t.Batch.Queue(s.Expand(meta.DrainWithTimeLimit), drained)
	}
	s.States.QueueHeadLock(t)
	if slices.ContainsFunc(steps, isFence) {
		f.queueFenceTriggerCheck(t.Batch)
		t.Batch.Queue(s.Expand("SELECT {meta}.require_published_partitions()"))
	}
	stored := meta.QueueOwnerRead(t.Batch, t.ReadOwners, shards)
	if err := t.Flush(ctx); err != nil {
		return nil, err
	}
	apply := func(step change.Handoff) {
		if record, isApplied := t.State.ApplyHandoff(step); isApplied {
			t.MarkerRecords = append(t.MarkerRecords, record)
		}
	}
	for _, owner := range *stored {
		if owner.IsExpired {
			apply(change.Handoff{Kind: change.RecordAbort, Ownership: owner.Ownership})
		}
	}
	owners := make([]change.Ownership, len(steps))
	for i, step := range steps {
		apply(step)
		owners[i] = t.State.FindShard(step.Shard).Ownership
	}
	return owners, nil
}

// AbortExpiredFences commits RecordAbort for each fence that has expired.
func (f *WriteFence) AbortExpiredFences(ctx context.Context) error {
	s := f.Store
	var steps []change.Handoff
	err := s.Binder.ConnectMetadata(ctx, s.Pools.Sink, func(connection *pgx.Conn, bound *meta.Binding) error {
		batch := &pgx.Batch{}
		owners := meta.QueueOwnerRead(batch, bound.ReadOwners, s.Shards)
		err := connection.SendBatch(ctx, batch).Close()
		for _, owner := range *owners {
			if owner.IsExpired {
				steps = append(steps, change.Handoff{Kind: change.RecordAbort, Ownership: owner.Ownership})
			}
		}
		return err
	})
	if err == nil && len(steps) > 0 {
		_, err = f.Handoff(ctx, steps)
	}
	return err
}
