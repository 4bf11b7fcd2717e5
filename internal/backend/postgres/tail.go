package postgres

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	dormantPollInterval = 200 * time.Millisecond
	slotRenewalInterval = 5 * time.Second
	heartbeatInterval   = time.Second
)

// extendCapture adapts the table to TOAST values, and to new partitions. $1 asks for REPLICA IDENTITY FULL.
const extendCapture = `SELECT {meta}.widen_replica_identity(), {meta}.fence_partitions()
	FROM set_config('tablesplit.needs_full', $1::bool::text, true)`

// Tail starts another session after these.
var (
	errDormant            = errors.New("the log is dormant")
	errRequirementChanged = errors.New("the standby requirement has changed")
)

// isDormant reports whether a shard's log has no record after position, and can get none without a handoff.
func isDormant(state *change.State, position uint64) bool {
	return state.Self >= 0 && !state.Owns(&state.Shards[0]) && state.Head <= max(position, initialHead)
}

// logTailer runs one tailSession after another, each with its heartbeat, unless the log is dormant.
type logTailer struct {
	store   *Store
	backlog walBacklog
	cursors cursorSet
	// isAltered means that the last checkDescription has found an alteration.
	isAltered atomic.Bool
}

// tail implements Store.Tail.
func (l *logTailer) tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	var delivered atomic.Uint64
	var receiveErr error
	delivered.Store(after)
	// The reader's lease makes this the one process that looks after a shard's partitions.
	ctx, cancel := context.WithCancel(ctx)
	var mirror sync.WaitGroup
	mirror.Go(func() { mirrorPartitionsContinuously(ctx, l.store) })
	defer mirror.Wait()
	defer cancel()
	defer l.backlog.clearSamples()
	for {
		l.backlog.clearSamples()
		err := l.waitWhileDormant(ctx, delivered.Load(), receive)
		if err == nil {
			err = l.tailSlot(ctx, &delivered, func(page change.Page) error {
				receiveErr = receive(page)
				delivered.Store(page.Through)
				return receiveErr
			})
		}
		if receiveErr != nil {
			return receiveErr
		} else if !errors.Is(err, errDormant) && !errors.Is(err, errRequirementChanged) {
			if err = l.store.pools.classify(ctx, err); failure.Is(err, failure.Halted) {
				// The next Tail repeats a call that fails.
				_ = logHead{l.store, l.store.pools.sink}.execute(ctx, "SELECT {meta}.narrow_replica_identity()")
			}
			return err
		}
	}
}

func (l *logTailer) waitWhileDormant(ctx context.Context, position uint64, receive func(change.Page) error) error {
	s := l.store
	// The random start spreads the shards' renewals over the interval.
	for lastRenewal := time.Now().Add(-rand.N(slotRenewalInterval)); ; {
		l.backlog.beginPoll()
		pollContext, cancel := context.WithTimeout(ctx, silenceTimeout)
		state, err := s.states.readState(pollContext, s.shards)
		cancel()
		// A position that the jump after a restart may not cover is for requireStartInLog.
		if err != nil || !isDormant(state, position) || position >= state.Head+change.MinJump && needsSlot(state) {
			return err
		}
		l.backlog.clearSamples()
		isRenewing := time.Since(lastRenewal) >= slotRenewalInterval
		if isRenewing && needsSlot(state) {
			if err := l.checkDescription(ctx); err != nil {
				return err
			}
			// The copy and the stream can give a shard its first TOAST value.
			if err := (logHead{s, s.pools.sink}).execute(ctx, extendCapture, false); err != nil &&
				!hasSQLState(err, lockNotAvailable) {
				return err
			}
			if err := s.slot.renewSlot(ctx); err != nil && !hasSQLState(err, lockNotAvailable) {
				return err
			}
			lastRenewal = time.Now()
		}
		if isRenewing {
			if err := receive(change.Page{After: position, Through: position}); err != nil {
				return err
			}
		}
		if err := wait.SleepOrFail(ctx, dormantPollInterval); err != nil {
			return err
		}
	}
}

func (l *logTailer) tailSlot(ctx context.Context, delivered *atomic.Uint64, receive func(change.Page) error) error {
	s := l.store
	if err := l.checkDescription(ctx); err != nil {
		return err
	}
	if err := s.slot.ensureSlot(ctx); err != nil {
		return err
	}
	if err := l.requireStartInLog(ctx, delivered.Load()); err != nil {
		return err
	}
	bound, err := s.binder.bind(ctx, s.pools.sink, true)
	if err != nil {
		return err
	}
	requirement, err := s.barriers.readStandbyRequirement(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	session, err := newTailSession(ctx, s, bound, delivered.Load(), func(page change.Page) error {
		if err := s.barriers.waitForStandby(ctx, requirement); err != nil {
			return err
		}
		return receive(page)
	})
	if err != nil {
		return errors.Join(err, group.Wait())
	}
	group.Go(func() error { return session.run(ctx) })
	group.Go(func() error { return session.progress.answerProbes(ctx) })
	group.Go(func() error { return l.pollServer(ctx, session.progress.numberingID) })
	group.Go(func() error { return l.runHeartbeat(ctx, delivered, requirement, session) })
	return group.Wait()
}

// checkDescription returns Halted if the table was altered. Logical decoding does not report DDL.
func (l *logTailer) checkDescription(ctx context.Context) error {
	s := l.store
	var needsRepair bool
	err := s.binder.connectBound(ctx, s.pools.sink, func(connection *pgx.Conn, bound *binding) error {
		if err := followPartitions(ctx, s, bound); err != nil {
			return err
		}
		var alteration *string
		var droppedNames []string
		const query = "SELECT coalesce({meta}.find_alteration(), {meta}.find_capture_fault()), needs_repair, dropped_columns FROM {meta}.store"
		if err := connection.QueryRow(ctx, s.expand(query)).Scan(&alteration, &needsRepair, &droppedNames); err != nil {
			return err
		}
		// The fingerprint misses some alterations. A halted reader calls this twice a second, so only a change costs a binding.
		isAltered := alteration != nil
		if wasAltered := l.isAltered.Swap(isAltered); wasAltered != isAltered || !slices.Equal(droppedNames, bound.droppedNames) {
			s.binder.expireBinding()
		}
		if alteration != nil {
			return failure.New(failure.Halted, "table %s of %s %s. To resume, %s", bound.Table.QuotedName(), s.name, *alteration, s.getResumeAdvice())
		} else if bound.Mismatch != nil {
			return s.newMismatchError(bound.Mismatch)
		}
		return nil
	})
	if err == nil && needsRepair {
		return s.states.update(ctx, s.shards, func(t *transaction) error {
			return tableDefinition{s}.invalidateIfAltered(ctx, t)
		})
	}
	return err
}

// runHeartbeat adds markers. The slot is confirmed only at a marker, so even a quiet table gets one every few intervals.
// It returns errDormant once the log has nothing more to deliver.
func (l *logTailer) runHeartbeat(
	ctx context.Context, delivered *atomic.Uint64, requirement standbyRequirement, session *tailSession,
) error {
	s := l.store
	const quietIntervalCount = 5
	var lastLockFailure time.Time
	for count := 0; ; count++ {
		current, err := s.barriers.readStandbyRequirement(ctx)
		if err == nil && current != requirement {
			return errRequirementChanged
		}
		if err == nil {
			err = l.checkDescription(ctx)
		}
		if err == nil {
			err = s.fence.abortExpiredFences(ctx)
		}
		if err == nil && !session.hasMarker.Load() {
			// The decoder discards the changes before its first marker, which must therefore reveal a gap.
			err = logHead{s, s.pools.sink}.execute(ctx, "SELECT {meta}."+appendEmptyMarker+
				" FROM {meta}.log_progress WHERE numbering::text = $1", session.progress.numberingID)
		} else if err == nil {
			// The WAL of an idle server can be flushed to the middle of a record, which the tail passes only at a commit.
			err = logHead{s, s.pools.sink}.execute(ctx, "SELECT {meta}.append_anchor($1, $2)",
				session.progress.numberingID, count%quietIntervalCount == 0 || l.backlog.getLag() > 0)
		}
		if err == nil && time.Since(lastLockFailure) >= lockRetryInterval {
			err = logHead{s, s.pools.sink}.execute(ctx, extendCapture, session.lookups.isExhausted.Load())
			if hasSQLState(err, lockNotAvailable) {
				lastLockFailure = time.Now()
			}
		}
		if err == nil && s.options.Log >= 0 {
			var state *change.State
			if state, err = s.states.readState(ctx, s.shards); err == nil && isDormant(state, delivered.Load()) {
				return errDormant
			}
		}
		// The replication connection notices an unreachable server by itself.
		if err != nil && !failure.IsTransient(err) {
			return err
		}
		if err := wait.SleepOrFail(ctx, heartbeatInterval); err != nil {
			return err
		}
	}
}
