package proxy

import (
	"cmp"
	"errors"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// acquireServer returns the session's server connection. A new one gets the session's state first.
func (s *session) acquireServer() (*serverConnection, error) {
	return s.acquireServerOn(s.proxy.database)
}

func (s *session) acquireServerOn(d *database) (*serverConnection, error) {
	var firstRefusal time.Time
	for s.server == nil {
		if s.isCancelPending {
			return nil, errCanceled
		}
		acquired, err := s.acquireSlot(d)
		if errors.Is(err, errServerIsFull) {
			firstRefusal = cmp.Or(firstRefusal, time.Now())
			if time.Since(firstRefusal) < s.proxy.options.Limits.WaitTimeout {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		server := acquired.Connection
		server.owner.Store(s)
		// The connection's goroutine may have ended before it could see the owner.
		if server.hasEnded.Load() {
			server.owner.Store(nil)
			continue
		}
		s.server = server
		if server.lastOwner != s || s.lastSlotIDs[d.index] != acquired.ID || server.settings != s.state.settings {
			s.sendReset()
		}
		server.lastOwner, s.lastSlotIDs[d.index] = s, acquired.ID
		server.part.transactionID = 0
	}
	return s.server, nil
}

func (s *session) acquireSlot(d *database) (acquired *slot, err error) {
	s.waitedPool = d.pool
	acquired, err = d.pool.Acquire(s.identity.key, s.lastSlotIDs[d.index], &s.waiter)
	if err != nil || acquired != nil && !acquired.IsNew && !s.needsNewBackend(acquired) {
		return acquired, d.explainPoolError(err)
	}
	s.mutex.Unlock()
	if acquired == nil {
		d.metrics.waitCount.Add(1)
		acquired, err = d.pool.Wait(&s.waiter)
	}
	if err == nil && !acquired.IsNew && s.needsNewBackend(acquired) {
		acquired.Connection.vacateSlot()
	}
	if err == nil && acquired.IsNew {
		err = d.fillSlot(acquired, s.identity, func() bool {
			// A shard that is down may have been rolled back.
			return s.isAbandoningWait() || !d.isSource() && s.hasOwnershipChanged()
		})
	}
	s.mutex.Lock()
	if s.failure == nil && !s.isCancelPending {
		return acquired, d.explainPoolError(err)
	}
	if err == nil {
		d.pool.Release(acquired, false)
	}
	if s.failure != nil {
		return nil, s.failure
	}
	return nil, errCanceled
}

// needsNewBackend reports whether another session has left state on a slot's connection that no reset removes,
// or has removed the state that adoptLoginState needs.
func (s *session) needsNewBackend(acquired *slot) bool {
	server := acquired.Connection
	return server.hasTemporaryBuffers && server.lastOwner != s || s.state.awaitsLoginState && server.lastOwner != nil
}

func (s *session) isAbandoningWait() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure != nil || s.isCancelPending
}

// releaseIfIdle returns the server connection to its pool if the transaction is over, and its effects on the session
// are known and can be replayed. Whoever clears one of the conditions calls it, and holds the mutex.
func (s *session) releaseIfIdle() {
	server := s.server
	isBusy := s.isProcessing || s.isReplying || s.isInRequest || s.isInReply || s.cancelCount > 0 || s.isSuspended()
	if isBusy || s.failure != nil || server != nil && !server.isIdle() || s.routing.transaction.isOpen() {
		return
	}
	s.isSourceStale = false
	clear(s.statements.portals)
	s.statements.namedChange, s.statements.unnamedChange = pendingChange{}, pendingChange{}
	if !s.needsProbe() {
		s.deliverNotifications()
	}
	switch {
	case s.proxy.isDraining.Load():
		s.fail(errDraining)
	case s.needsProbe():
		s.sendProbe()
	case server == nil || !s.keepsServer():
		s.releaseServer()
		if len(s.routing.parked) > 0 {
			// It is pinned, and may have notifications.
			s.activate(s.routing.parked[0])
		}
	}
}

// keepsServer reports whether the session's idle connection has state that cannot be replayed.
func (s *session) keepsServer() bool {
	server := s.server
	if server.isPinned || server.isPinnedForLife || server.needsProbe || server.mayGetCancel {
		return true
	}
	return server.database.isSource() && s.keepsSequenceState()
}

func (s *session) releaseServer() {
	server := s.server
	if server == nil {
		return
	}
	s.server = nil
	server.owner.Store(nil)
	// A session gets its reserved slot for any shard, so reservations would spread every shard over every connection.
	d := server.database
	d.pool.Release(server.slot, s.state.sequences.mayExist && len(d.sides) <= d.maxSchemaCount)
}

// abandonServer gives up a connection with an open transaction or with the session's state. The slot stays taken until
// the backend has ended, so clients that disconnect from blocked statements cannot multiply the backends.
func (s *session) abandonServer() {
	server := s.server
	if server == nil {
		return
	}
	s.server = nil
	server.owner.Store(nil)
	if server.isIdle() && !s.isInRequest {
		server.Retire()
		return
	}
	server.socket.StopWriting()
}

// flushRequests writes the server connection's output.
func (s *session) flushRequests() error {
	server := s.server
	if server == nil || len(server.output) == 0 {
		return nil
	}
	output := server.output
	server.output = resetBuffer(output)
	s.mutex.Unlock()
	err := server.socket.Write(output)
	s.mutex.Lock()
	// The connection's goroutine ends too, and first forwards the server's reason.
	for err != nil && s.failure == nil {
		s.changed.Wait()
	}
	return s.failure
}

// awaitReplies returns once the server has answered every request, or has begun to read COPY data.
func (s *session) awaitReplies() error {
	server := s.server
	if server == nil || server.requests.getLength() == 0 {
		return nil
	}
	if server.isBatchOpen {
		server.output = pgwire.AppendHeader(server.output, pgwire.Flush, 0)
	}
	if err := s.flushRequests(); err != nil {
		return err
	}
	for s.failure == nil && server.requests.getLength() > 0 && !server.isCopyingIn {
		s.changed.Wait()
	}
	return s.failure
}
