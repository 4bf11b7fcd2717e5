package proxy

import (
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// sequenceHoldTime is how long a session that has written keeps its server connection for a currval or lastval.
const sequenceHoldTime = time.Second

// sequenceState tracks the values of currval and lastval, which any write can set and nothing can replay.
//
// Pinning every writer would end the pooling. So a writer's connection is only reserved while the pool can grow, and
// a session is pinned once it asks for a value from an earlier transaction. From then on the database's other writers
// also hold their connections for sequenceHoldTime. A value that is lost all the same gives TS005.
type sequenceState struct {
	// mayExist applies to the session's last server connection, and mayBeLost to an earlier one.
	mayExist, mayBeLost bool
	// mayBeSet and isRead apply to the current transaction.
	mayBeSet, isRead bool
	// holdEnd is when holdTimer releases the connection.
	holdEnd   time.Time
	holdTimer *time.Timer
}

func (s *session) recordSequenceUse(flags sqltext.Flags) {
	state := &s.state.sequences
	state.mayBeSet = state.mayBeSet || flags&sqltext.MayWrite != 0
	if flags&sqltext.ReadsSequenceState == 0 {
		return
	}
	state.isRead = true
	if !state.mayBeSet {
		s.proxy.database.hasSequenceReaders.Store(true)
		s.state.pinForLife()
	}
}

func (s *sequenceState) recordReset() { s.mayExist, s.mayBeLost = false, s.mayBeLost || s.mayExist }

// keepsSequenceState reports whether a session keeps its server connection after a transaction.
func (s *session) keepsSequenceState() bool {
	state := &s.state.sequences
	mayBeSet := state.mayBeSet
	state.mayExist, state.mayBeSet, state.isRead = state.mayExist || mayBeSet, false, false
	if !s.proxy.database.hasSequenceReaders.Load() {
		return false
	}
	if !mayBeSet {
		return time.Now().Before(state.holdEnd)
	}
	state.holdEnd = time.Now().Add(sequenceHoldTime)
	if state.holdTimer == nil {
		state.holdTimer = time.AfterFunc(sequenceHoldTime, s.recheckIdle)
	}
	state.holdTimer.Reset(sequenceHoldTime)
	return true
}
