package postgres

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
)

// drainTimeouts are the waits for open transactions, during which new writers queue. The first is short because
// a queued writer can hold a row lock that an open transaction needs, and both proceed only when the wait is given up.
var drainTimeouts = []time.Duration{100 * time.Millisecond, 500 * time.Millisecond}

// ownerRow is a row of the readOwners statement.
type ownerRow struct {
	change.Ownership
	isExpired, isUnconfirmed bool
}

func queueOwnerRead(batch *pgx.Batch, statement string, shards []int) *[]ownerRow {
	owners := new([]ownerRow)
	batch.Queue(statement, shards).Query(func(rows pgx.Rows) error {
		var owner ownerRow
		_, err := pgx.ForEachRow(rows, []any{&owner.Shard, &owner.Epoch, &owner.Fence, &owner.isExpired, &owner.isUnconfirmed}, func() error {
			*owners = append(*owners, owner)
			return nil
		})
		return err
	})
	return owners
}

// Handoff implements change.Store. A fence that has expired admits writes at once, and gets its RecordAbort
// from the next process that sees it.
func (s *Store) Handoff(ctx context.Context, steps []change.Handoff) (owners []change.Ownership, err error) {
	shards := make([]int, len(steps))
	for i, step := range steps {
		if shards[i] = step.Shard; !slices.Contains(s.shards, step.Shard) {
			return nil, failure.New(failure.Invalid, "store %s does not hold shard %d", s.name, step.Shard)
		}
	}
	if slices.ContainsFunc(steps, func(step change.Handoff) bool { return step.Kind == change.RecordFence }) {
		if err := s.checkDescription(ctx); err != nil {
			return nil, err
		}
	}
	for _, timeout := range drainTimeouts {
		err = s.update(ctx, shards, func(t *transaction) (err error) {
			owners, err = s.applyHandoff(ctx, t, shards, steps, timeout)
			return err
		})
		if !hasSQLState(err, lockNotAvailable) {
			return owners, err
		}
	}
	return nil, failure.New(failure.Unavailable, "a transaction that writes to %s stayed open for over %s, so the step was not taken; pg_stat_activity shows it",
		s.name, drainTimeouts[len(drainTimeouts)-1])
}

func (s *Store) applyHandoff(ctx context.Context, t *transaction, shards []int, steps []change.Handoff, timeout time.Duration) ([]change.Ownership, error) {
	t.batch.Queue("SELECT set_config('lock_timeout', $1, true), set_config('idle_in_transaction_session_timeout', '500ms', true)", timeout.String())
	// A release drains too, because a writer may have found the fence expired.
	if slices.ContainsFunc(steps, func(step change.Handoff) bool { return step.Kind != change.RecordAbort }) {
		t.batch.Queue("SELECT pg_advisory_xact_lock($1, $2)", s.getLockClass(), drainLock)
	}
	s.queueHeadLock(t)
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

// queueHeadLock takes the commit lock, and sets the state's Head to the last position taken.
func (s *Store) queueHeadLock(t *transaction) {
	t.batch.Queue("SELECT pg_advisory_xact_lock($1, $2)", s.getLockClass(), commitLock)
	t.batch.Queue(s.expand("SELECT last_value FROM {meta}.position")).QueryRow(func(row pgx.Row) error { return row.Scan(&t.state.Head) })
}

// abortExpiredFences commits RecordAbort for each fence that has expired.
func (s *Store) abortExpiredFences(ctx context.Context) error {
	var steps []change.Handoff
	err := s.connectBound(ctx, s.sinkPool, func(connection *pgx.Conn, bound *binding) error {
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
