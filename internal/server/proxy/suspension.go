package proxy

import (
	"errors"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// If the session's goroutine waited for each attempt, the server connection's would have to wake it, and the scheduler
// would wake a thread for that. So it suspends a unit that ends its batch, and returns to the poller. If the attempt
// passes, the rest of the unit's work needs no I/O, and the server connection's goroutine does it. After a failure, or
// when the client sends more, the session's goroutine resumes the unit. Either holds the mutex.

// errSuspended unwinds the session's goroutine from sendUnit to runUnit.
var errSuspended = errors.New("the unit is suspended")

func (s *session) isSuspended() bool { return s.routing.suspended.subject != nil }

// canSuspend holds only where each caller between runUnit and sendUnit returns the result of its callee.
func (s *session) canSuspend(sent sentUnit) bool {
	return s.routing.maySuspend && sent.isAttempt && sent.subject.plan.Kind == route.Keyed &&
		(sent.hasSync || sent.subject.unit.isQuery()) && !sent.destination.needsRow && len(s.routing.parked) == 0 &&
		s.server.requests.getLength() > 0
}

// resumeUnit completes the suspended unit, if there is one.
func (s *session) resumeUnit() error {
	if !s.isSuspended() {
		return nil
	}
	sent := s.routing.suspended
	s.routing.suspended = sentUnit{}
	defer s.clearUnit()
	u := sent.subject.unit
	if err := s.reportFailure(u, s.retryStatement(sent.subject, s.finishSending(sent))); err != nil {
		return err
	}
	return s.endUnit(u, true)
}

// resumeIfAnswered runs on the server connection's goroutine, before it forwards the replies that it has read.
func (s *session) resumeIfAnswered(server *serverConnection) error {
	if !s.isSuspended() || s.failure != nil || server.requests.getLength() > 0 {
		return nil
	}
	if s.routing.attempt.state != attemptPassed {
		s.socket.Wake()
		return nil
	}
	s.isCancelPending = false
	return s.resumeUnit()
}
