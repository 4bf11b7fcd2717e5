package proxy

import (
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// For sequenceReaderMemory after a session has asked for a value from an earlier transaction, each other session
// keeps its server connection for sequenceHoldTime after its first write.
const sequenceHoldTime, sequenceReaderMemory = 250 * time.Millisecond, time.Minute

// sequenceState tracks the values of currval and lastval, which any write can set and nothing can replay.
//
// Pinning every writer would end the pooling. So a writer's connection is only reserved while the pool can grow, and
// a session is pinned once it asks for a value from an earlier transaction. The hold covers the time until then in
// an exhausted pool. A value that is lost all the same gives TS005.
type sequenceState struct {
	// mayExist applies to the session's last server connection, and mayBeLost to an earlier one.
	mayExist, mayBeLost bool
	// mayBeSet and isRead apply to the current transaction.
	mayBeSet, isRead bool
	isPinned         bool
	// holdEnd is zero until the session's only hold.
	holdEnd time.Time
}

func (s *session) recordSequenceUse(flags sqltext.Flags) {
	state := &s.state.sequences
	state.mayBeSet = state.mayBeSet || flags&sqltext.MayWrite != 0
	if flags&sqltext.ReadsSequenceState == 0 {
		return
	}
	state.isRead = true
	if !state.mayBeSet && !state.isPinned {
		state.isPinned = true
		s.proxy.database.lastSequenceRead.Store(new(time.Now()))
	}
}

func (s *sequenceState) recordReset() { s.mayExist, s.mayBeLost = false, s.mayBeLost || s.mayExist }

// keepsSequenceState reports whether a session keeps its server connection after a transaction.
func (s *session) keepsSequenceState() bool {
	state := &s.state.sequences
	mayBeSet := state.mayBeSet
	state.mayExist, state.mayBeSet, state.isRead = state.mayExist || mayBeSet, false, false
	if state.isPinned || !state.holdEnd.IsZero() {
		return state.isPinned || time.Now().Before(state.holdEnd)
	}
	lastRead := s.proxy.database.lastSequenceRead.Load()
	if !mayBeSet || lastRead == nil || time.Since(*lastRead) > sequenceReaderMemory {
		return false
	}
	state.holdEnd = time.Now().Add(sequenceHoldTime)
	time.AfterFunc(sequenceHoldTime, s.recheckIdle)
	return true
}
