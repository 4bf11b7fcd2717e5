package capture

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	heartbeatInterval = time.Second
	// A quiet log gets an anchor at quietAnchorInterval, or less often if the WAL grows by less than quietWALBytes.
	quietAnchorInterval = 5 * time.Second
	quietWALBytes       = 4 << 20
)

// extendCapture adapts the table to TOAST values, and to new partitions. $1 asks for REPLICA IDENTITY FULL.
const extendCapture = `SELECT {meta}.widen_replica_identity(), {meta}.fence_partitions()
	FROM set_config('tablesplit.needs_full', $1::bool::text, true)`

// inspectTable returns Halted if the table was altered, and otherwise runs extendCapture.
func (l *LogTailer) inspectTable(ctx context.Context, needsFullIdentity bool) error {
	if err := l.Alterations.CheckDescription(ctx); err != nil {
		return err
	}
	return meta.LogHead{Store: l.Store, Pool: l.Store.Pools.Sink}.Execute(ctx, extendCapture, needsFullIdentity)
}

// heartbeat is the periodic work beside a session. Each step runs only if the database's shared poll shows its need.
type heartbeat struct {
	*LogTailer
	session     *tailSession
	delivered   *atomic.Uint64
	requirement conn.StandbyRequirement

	inspections              inspectionSchedule
	lastLockFailure          time.Time
	hasRequestedFullIdentity bool
	lastAnchorTime           time.Time
	lastAnchorLSN            pglogrepl.LSN
}

// run returns errDormant once the log has nothing more to deliver.
func (h *heartbeat) run(ctx context.Context) error {
	h.inspections.interval = computeInspectionInterval(h.Store)
	// The random delay spreads the statements of a database's logs, which start together.
	for delay := heartbeatInterval/2 + rand.N(heartbeatInterval); ; delay = heartbeatInterval {
		// The replication connection notices an unreachable server by itself.
		if err := h.beat(ctx); err != nil && !failure.IsTransient(err) {
			return err
		}
		if err := wait.SleepOrFail(ctx, delay); err != nil {
			return err
		}
	}
}

func (h *heartbeat) beat(ctx context.Context) error {
	s := h.Store
	user, err := h.session.observeLog(ctx)
	if err != nil {
		return cmp.Or(h.Alterations.CheckDescription(ctx), err) // That reports a fault of the store's own metadata.
	}
	if user.requirement != h.requirement {
		return errRequirementChanged
	}
	if user.hasFence {
		if err := h.AbortExpiredFences(ctx); err != nil {
			return err
		}
	}
	isInspecting := h.inspections.takeDue(user)
	if isInspecting {
		if err := h.Alterations.CheckDescription(ctx); err != nil {
			return err
		}
	}
	if err := h.appendAnchor(ctx, user); err != nil {
		return err
	}
	if err := h.extendCapture(ctx, isInspecting); err != nil {
		return err
	}
	if !user.isDormant(h.delivered.Load()) {
		return nil
	}
	state, err := s.States.ReadState(ctx, s.Shards)
	if err == nil && isDormant(state, h.delivered.Load()) {
		return errDormant
	}
	return err
}

// appendAnchor adds a marker. The slot is confirmed only at a marker, so even a quiet table gets one at intervals.
func (h *heartbeat) appendAnchor(ctx context.Context, user *slotUser) error {
	head, numberingID := h.Slot.getHead(), h.session.progress.numberingID
	age := time.Since(h.lastAnchorTime)
	// The WAL of an idle server can be flushed to the middle of a record, which the tail passes only at a commit.
	isRequired := h.backlog.getLag() > 0 ||
		age >= quietAnchorInterval && (age >= h.inspections.interval || user.flushLSN-h.lastAnchorLSN >= quietWALBytes)
	hasMarker := h.session.hasMarker.Load()
	if hasMarker && !isRequired && !user.hasUnmarkedChanges {
		return nil
	}
	h.lastAnchorTime, h.lastAnchorLSN = time.Now(), user.flushLSN
	if hasMarker {
		return head.Execute(ctx, "SELECT {meta}.append_anchor($1, $2)", numberingID, isRequired)
	}
	// The decoder discards the changes before its first marker, which must therefore reveal a gap.
	const query = "SELECT {meta}." + meta.AppendEmptyMarker + " FROM {meta}.log_progress WHERE numbering::text = $1"
	return head.Execute(ctx, query, numberingID)
}

func (h *heartbeat) extendCapture(ctx context.Context, isInspecting bool) error {
	needsFull := h.session.lookups.isExhausted.Load()
	isDue := isInspecting || needsFull && !h.hasRequestedFullIdentity || !h.lastLockFailure.IsZero()
	if !isDue || time.Since(h.lastLockFailure) < conn.LockRetryInterval {
		return nil
	}
	err := meta.LogHead{Store: h.Store, Pool: h.Store.Pools.Sink}.Execute(ctx, extendCapture, needsFull)
	if conn.HasSQLState(err, conn.LockNotAvailable) {
		h.lastLockFailure = time.Now()
	} else if err == nil {
		h.lastLockFailure, h.hasRequestedFullIdentity = time.Time{}, needsFull
	}
	return err
}

// observeLog returns an observation that is recent, and not from before the session read its numbering.
func (t *tailSession) observeLog(ctx context.Context) (*slotUser, error) {
	notBefore := time.Now().Add(-maxObservationAge)
	if notBefore.Before(t.startTime) {
		notBefore = t.startTime
	}
	return t.tailer.Slot.observeLog(ctx, notBefore)
}
