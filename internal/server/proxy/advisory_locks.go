package proxy

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// Advisory locks are on the source, and end with their backend, while the writes that they protect can be on a shard. So
// the loss of any of its connections ends a session, and a commit on a shard follows a round trip to the locks' backend.
// commit_locks.go covers the time from then on.

// failWithConnection ends the session with err after lost has ended. It cancels a statement on another connection, since
// a COMMIT that waits in a deferred check would still succeed after the proxy has disconnected.
func (s *session) failWithConnection(lost *serverConnection, err error) {
	if running := s.server; s.failure == nil && running != nil && running != lost && running.requests.getLength() > 0 {
		// No other session gets that connection. If the request fails, the statement runs to its end.
		go func() { _ = running.upstream.Host.SendCancel(context.Background(), running.upstream.CancelKey) }()
	}
	s.fail(err)
}

// holdsSessionLock reports whether the session had an advisory lock at the end of its last transaction.
func (s *session) holdsSessionLock() bool {
	return s.findConnection(func(server *serverConnection) bool { return server.hasSessionLock }) != nil
}

// mayHoldLock includes the locks of the transaction.
func (s *session) mayHoldLock() bool {
	return s.routing.transaction.mayHoldAdvisoryLock || s.holdsSessionLock()
}

// findLockConnection returns the connection to the source if it may have an advisory lock, and otherwise nil.
func (s *session) findLockConnection() *serverConnection {
	return s.findConnection(func(server *serverConnection) bool {
		return server.database.isSource() && (server.hasSessionLock || s.isPart(server) && server.part.hasState)
	})
}

// findConnection returns the session's server connection or a parked one, or nil if matches accepts none.
func (s *session) findConnection(matches func(*serverConnection) bool) *serverConnection {
	if s.server != nil && matches(s.server) {
		return s.server
	}
	if index := slices.IndexFunc(s.routing.parked, matches); index >= 0 {
		return s.routing.parked[index]
	}
	return nil
}

// confirmAdvisoryLocks returns once the backend with the session's locks has answered. It changes no transaction.
func (s *session) confirmAdvisoryLocks() error {
	holder := s.findLockConnection()
	if holder == nil || !s.mayHaveWrittenShard() {
		return nil
	}
	if err := s.takeCommitLocks(); err != nil {
		return err
	}
	current := s.server
	if err := s.switchServer(holder); err != nil {
		return err
	}
	if holder.isBatchOpen {
		// A Sync would commit an implicit transaction, and release its locks.
		holder.output = pgwire.AppendStatementMessage(holder.output, pgwire.Close, refusedStatementName)
		holder.expect(request{messageType: pgwire.Close, origin: forRouting})
	} else {
		holder.sendSync(forRouting)
	}
	if err := s.awaitReplies(); err != nil || current == nil {
		return err
	}
	return s.switchServer(current)
}

func (s *session) mayHaveWrittenShard() bool {
	transaction := &s.routing.transaction
	return transaction.bound != nil && !transaction.bound.isSource() ||
		transaction.undetermined != nil && !transaction.undetermined.isSource()
}
