package capture

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	dormantPollInterval = 200 * time.Millisecond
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
	return state.Self >= 0 && !state.Owns(&state.Shards[0]) && state.Head <= max(position, meta.InitialHead)
}

// LogTailer runs one tailSession after another, each with its heartbeat, unless the log is dormant.
type LogTailer struct {
	Store       *meta.Store
	backlog     walBacklog
	Slot        *ReplicationSlot
	Alterations *tabledef.AlterationWatch
	// Loads has the shards that this log fills. It is empty in a shard.
	Loads *apply.LoaderSet
	// AbortExpiredFences runs in each heartbeat.
	AbortExpiredFences func(context.Context) error
}

// Tail implements change.Log. A WAL sender reads the WAL of its whole server, so a dormant log has none.
func (l *LogTailer) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	var delivered atomic.Uint64
	var receiveErr error
	delivered.Store(after)
	// The reader's lease makes this the one process that looks after a shard's partitions.
	ctx, cancel := context.WithCancel(ctx)
	var mirror sync.WaitGroup
	mirror.Go(func() { tabledef.MirrorPartitionsContinuously(ctx, l.Store) })
	defer mirror.Wait()
	defer cancel()
	defer l.backlog.endSession()
	for {
		l.backlog.endSession()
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
			if err = l.Store.Pools.Classify(ctx, err); failure.Is(err, failure.Halted) {
				// The next Tail repeats a call that fails.
				_ = meta.LogHead{Store: l.Store, Pool: l.Store.Pools.Sink}.Execute(ctx, "SELECT {meta}.narrow_replica_identity()")
			}
			return err
		}
	}
}

func (l *LogTailer) waitWhileDormant(ctx context.Context, position uint64, receive func(change.Page) error) error {
	s := l.Store
	hasSlot := false
	var endDormancy func()
	// The random start spreads the shards' renewals over the interval.
	for lastRenewal := time.Now().Add(-rand.N(slotRenewalInterval)); ; {
		l.backlog.beginPoll()
		pollContext, cancel := context.WithTimeout(ctx, silenceTimeout)
		state, err := s.States.ReadState(pollContext, s.Shards)
		cancel()
		// A position that the jump after a restart may not cover is for requireStartInLog.
		if err != nil || !isDormant(state, position) || position >= state.Head+change.MinJump && needsSlot(state) {
			return err
		}
		isRenewing := time.Since(lastRenewal) >= slotRenewalInterval
		// The wait for a new slot counts as lag, because the shard cannot become a write side without one.
		if needsSlot(state) && (isRenewing || !hasSlot) {
			if err := l.Slot.EnsureSlot(ctx); err != nil && !conn.HasSQLState(err, conn.LockNotAvailable) {
				return err
			}
			hasSlot = true
		}
		if endDormancy == nil {
			endDormancy = l.Slot.beginDormancy()
			defer endDormancy()
		}
		l.backlog.clearSamples()
		if isRenewing && needsSlot(state) {
			if err := l.Alterations.CheckDescription(ctx); err != nil {
				return err
			}
			// The copy and the stream can give a shard its first TOAST value.
			if err := (meta.LogHead{Store: s, Pool: s.Pools.Sink}).Execute(ctx, extendCapture, false); err != nil &&
				!conn.HasSQLState(err, conn.LockNotAvailable) {
				return err
			}
			if err := l.Slot.group.takeRenewalError(); err != nil {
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

func (l *LogTailer) tailSlot(ctx context.Context, delivered *atomic.Uint64, receive func(change.Page) error) error {
	s := l.Store
	if err := l.Alterations.CheckDescription(ctx); err != nil {
		return err
	}
	if err := l.Slot.EnsureSlot(ctx); err != nil {
		return err
	}
	if err := l.requireStartInLog(ctx, delivered.Load()); err != nil {
		return err
	}
	bound, err := s.Binder.Bind(ctx, s.Pools.Sink, true)
	if err != nil {
		return err
	}
	requirement, err := s.Barriers.ReadStandbyRequirement(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	session, err := NewTailSession(ctx, l, bound, delivered.Load(), func(page change.Page) error {
		if err := s.Barriers.WaitForStandby(ctx, requirement); err != nil {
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

// runHeartbeat adds markers. The slot is confirmed only at a marker, so even a quiet table gets one every few intervals.
// It returns errDormant once the log has nothing more to deliver.
func (l *LogTailer) runHeartbeat(
	ctx context.Context, delivered *atomic.Uint64, requirement conn.StandbyRequirement, session *tailSession,
) error {
	s := l.Store
	const quietIntervalCount = 5
	var lastLockFailure time.Time
	for count := 0; ; count++ {
		current, err := s.Barriers.ReadStandbyRequirement(ctx)
		if err == nil && current != requirement {
			return errRequirementChanged
		}
		if err == nil {
			err = l.Alterations.CheckDescription(ctx)
		}
		if err == nil {
			err = l.AbortExpiredFences(ctx)
		}
		if err == nil && !session.hasMarker.Load() {
			// The decoder discards the changes before its first marker, which must therefore reveal a gap.
			err = meta.LogHead{Store: s, Pool: s.Pools.Sink}.Execute(ctx, "SELECT {meta}."+meta.AppendEmptyMarker+
				" FROM {meta}.log_progress WHERE numbering::text = $1", session.progress.numberingID)
		} else if err == nil {
			// The WAL of an idle server can be flushed to the middle of a record, which the tail passes only at a commit.
			err = meta.LogHead{Store: s, Pool: s.Pools.Sink}.Execute(ctx, "SELECT {meta}.append_anchor($1, $2)",
				session.progress.numberingID, count%quietIntervalCount == 0 || l.backlog.getLag() > 0)
		}
		if err == nil && time.Since(lastLockFailure) >= conn.LockRetryInterval {
			err = meta.LogHead{Store: s, Pool: s.Pools.Sink}.Execute(ctx, extendCapture, session.lookups.isExhausted.Load())
			if conn.HasSQLState(err, conn.LockNotAvailable) {
				lastLockFailure = time.Now()
			}
		}
		if err == nil && s.Options.Log >= 0 {
			var state *change.State
			if state, err = s.States.ReadState(ctx, s.Shards); err == nil && isDormant(state, delivered.Load()) {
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
