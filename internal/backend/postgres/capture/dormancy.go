package capture

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const dormantPollInterval = 200 * time.Millisecond

// isDormant reports whether a shard's log has no record after position, and can get none without a handoff.
func isDormant(state *change.State, position uint64) bool {
	return state.Self >= 0 && !state.Owns(&state.Shards[0]) && state.Head <= max(position, meta.InitialHead)
}

// dormantLog waits for a handoff. The dormant logs of a database poll at the same instants, with one query.
type dormantLog struct {
	*LogTailer
	position uint64
	// state was read after the observation stateUser, which may be nil.
	state       *change.State
	stateUser   *slotUser
	inspections inspectionSchedule
	hasSlot     bool
}

// waitWhileDormant returns nil once the log needs a session.
func (l *LogTailer) waitWhileDormant(ctx context.Context, position uint64, receive func(change.Page) error) error {
	// The random start spreads the shards' statements over the intervals.
	interval := max(slotRenewalInterval, computeInspectionInterval(l.Store))
	d := dormantLog{LogTailer: l, position: position}
	d.inspections = inspectionSchedule{interval: interval, lastTime: time.Now().Add(-rand.N(interval))}
	lastPageTime := time.Now().Add(-rand.N(slotRenewalInterval))
	if isDormant, err := d.pollLog(ctx, nil, false); !isDormant {
		return err
	}
	defer l.Slot.beginDormancy()()
	l.dormantPosition.Store(&position)
	defer l.dormantPosition.Store(nil)
	for {
		if !wait.Sleep(ctx, dormantPollInterval-time.Duration(time.Now().UnixNano())%dormantPollInterval) {
			return ctx.Err()
		}
		l.backlog.beginPoll()
		// The poll reads the state itself if this fails.
		user, _ := l.Slot.observeLog(ctx, time.Now().Add(-dormantPollInterval/2))
		isPageDue := time.Since(lastPageTime) >= slotRenewalInterval
		if isDormant, err := d.pollLog(ctx, user, isPageDue); !isDormant {
			return err
		}
		if !isPageDue {
			continue
		}
		lastPageTime = time.Now()
		if err := l.Slot.group.takeRenewalError(); err != nil {
			return err
		}
		if err := receive(change.Page{After: position, Through: position}); err != nil {
			return err
		}
	}
}

// pollLog reports whether the log is still dormant. It runs no statement unless user, which may be nil, shows a change,
// or an inspection is due. With checksSlot it replaces a lost slot.
func (d *dormantLog) pollLog(ctx context.Context, user *slotUser, checksSlot bool) (isStillDormant bool, err error) {
	s := d.Store
	d.backlog.beginPoll()
	if d.inspections.definitionVersion == "" && user != nil {
		d.inspections.definitionVersion = user.definitionVersion
	}
	isInspecting := d.state != nil && d.inspections.takeDue(user)
	checksSlot = checksSlot && (user == nil || !user.isUsable || !user.isAdopted)
	if previous := d.stateUser; user == nil || previous == nil || isInspecting || checksSlot ||
		user.ownershipVersion != previous.ownershipVersion || user.head != previous.head {
		pollContext, cancel := context.WithTimeout(ctx, silenceTimeout)
		defer cancel()
		if d.state, err = s.States.ReadState(pollContext, s.Shards); err != nil {
			return false, err
		}
		d.stateUser = user
	}
	// A position that the jump after a restart may not cover is for requireStartInLog.
	if !isDormant(d.state, d.position) || d.position >= d.state.Head+change.MinJump && needsSlot(d.state) {
		return false, nil
	}
	// The wait for a new slot counts as lag, because the shard cannot become a write side without one.
	if needsSlot(d.state) && (checksSlot || isInspecting || !d.hasSlot) {
		if err := d.Slot.EnsureSlot(ctx); err != nil && !conn.HasSQLState(err, conn.LockNotAvailable) {
			return false, err
		}
		d.hasSlot = true
	}
	d.backlog.clearSamples()
	if !isInspecting || !needsSlot(d.state) {
		return true, nil
	}
	// The copy and the stream can give a shard its first TOAST value.
	if err := d.inspectTable(ctx, false); err != nil && !conn.HasSQLState(err, conn.LockNotAvailable) {
		return false, err
	}
	return true, nil
}
