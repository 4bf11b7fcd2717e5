package proxy

import (
	"errors"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pool"
)

const (
	clientBufferLength = 4 << 10
	// terminationTimeout is how long an ending session waits for the probe of its last transaction.
	terminationTimeout = time.Second
)

var errTerminated = errors.New("the client ended the session")

// session is a client's connection after its login.
//
// It holds a server connection from the first message of a transaction until the server has answered the last, and
// for as long as it is pinned. Every reply, also the error for a statement that the proxy refuses, comes from a
// request to that connection. So the replies keep their order, and the server's transaction fails with the client's.
type session struct {
	proxy        *Proxy
	socket       *pgwire.Socket
	identity     *identity
	processID    uint32
	cancelSecret []byte

	// These belong to the session's goroutine.
	reader *pgwire.Reader
	// forwardsMessage applies to the continuations of the current message.
	forwardsMessage bool
	// hasCheckedOwnership applies to the messages of the current read.
	hasCheckedOwnership bool
	// discardsUntilSync is the isSkipping of a batch that failed before it had a server connection.
	discardsUntilSync bool

	mutex sync.Mutex
	// changed is signalled when the server's goroutine has forwarded replies, and when failure is set.
	changed sync.Cond
	// failure ends the session.
	failure error
	server  *serverConnection
	// lastSlot is where the session last ran.
	lastSlot *slot
	waiter   pool.Waiter[*serverConnection]

	// The server connection is not released while one of the two goroutines is at work without the mutex, while a
	// message is forwarded in part, or while a cancel request is under way.
	isProcessing, isReplying bool
	isInRequest, isInReply   bool
	cancelCount              int
	isCancelPending          bool
	hasForwardedFatal        bool

	// isSourceStale means that a shard had another owner at some time during the transaction.
	isSourceStale bool
	statements    clientStatements
	state         sessionState
}

func newSession(p *Proxy, socket *pgwire.Socket, identity *identity, applicationName string) *session {
	s := &session{proxy: p, socket: socket, identity: identity}
	s.changed.L = &s.mutex
	s.state.initialize(applicationName)
	s.reader = pgwire.NewReader(pgwire.ReaderOptions{
		BufferLength: clientBufferLength, MaxWholeLength: maxStatementLength, Budget: p.statementBudget,
		WholeTypes: string([]byte{pgwire.Query, pgwire.Parse}),
	})
	return s
}

// run serves the client until the session ends. The caller closes the connection.
func (s *session) run() {
	s.recheckIdle()
	err := s.socket.ReadLoop(s.reader, s.processMessages)
	s.mutex.Lock()
	if s.failure == nil && s.server != nil && !s.server.requests.hasClientRequest() {
		s.awaitProbe()
	}
	s.fail(err)
	for s.isReplying {
		s.changed.Wait()
	}
	s.abandonServer()
	canReport := pgwire.GetCode(s.failure) != "" && !s.isInReply && !s.hasForwardedFatal
	s.mutex.Unlock()
	if canReport {
		// The client may be gone.
		_ = s.socket.Write(pgwire.AppendError(nil, pgwire.SeverityFatal, s.failure))
	}
}

// awaitProbe lets the server connection of a client that leaves right after a transaction return to the pool.
func (s *session) awaitProbe() {
	timer := time.AfterFunc(terminationTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.fail(errTerminated)
	})
	defer timer.Stop()
	for s.failure == nil && s.server != nil &&
		(s.isReplying || s.server.requests.getLength() > 0 && !s.server.isBatchOpen) {
		s.changed.Wait()
	}
}

// fail ends the session, unless it has failed already. The caller holds the mutex.
func (s *session) fail(err error) {
	if s.failure != nil {
		return
	}
	s.failure = err
	s.socket.StopReading()
	s.proxy.database.pool.Cancel(&s.waiter)
	s.changed.Broadcast()
}

// recheckIdle is releaseIfIdle for a caller without the mutex.
func (s *session) recheckIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseIfIdle()
}

// runUnlocked calls a function that blocks, from the session's goroutine.
func (s *session) runUnlocked(run func() error) error {
	s.mutex.Unlock()
	err := run()
	s.mutex.Lock()
	if s.failure != nil {
		return s.failure
	}
	return err
}

// acquireServer returns the session's server connection. A new one gets the session's state first.
func (s *session) acquireServer() (*serverConnection, error) {
	for s.server == nil {
		if s.isCancelPending {
			return nil, errCanceled
		}
		acquired, err := s.acquireSlot(s.proxy.database)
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
		if server.lastOwner != s || s.lastSlot != acquired {
			s.sendReset()
		}
		server.lastOwner, s.lastSlot = s, acquired
	}
	return s.server, nil
}

func (s *session) acquireSlot(d *database) (acquired *slot, err error) {
	acquired, err = d.pool.Acquire(s.identity.key, s.lastSlot, &s.waiter)
	if err != nil || acquired != nil && !acquired.IsNew {
		return acquired, d.explainPoolError(err)
	}
	s.mutex.Unlock()
	if acquired == nil {
		d.metrics.waitCount.Add(1)
		acquired, err = d.pool.Wait(&s.waiter)
	}
	if err == nil && acquired.IsNew {
		err = d.fillSlot(acquired, s.identity.login, s.isAbandoningWait)
	}
	s.mutex.Lock()
	if s.failure == nil && !s.isCancelPending {
		return acquired, d.explainPoolError(err)
	}
	if err == nil {
		d.pool.Release(acquired)
	}
	if s.failure != nil {
		return nil, s.failure
	}
	return nil, errCanceled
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
	isBusy := s.isProcessing || s.isReplying || s.isInRequest || s.isInReply || s.cancelCount > 0
	if isBusy || s.failure != nil || server != nil && !server.isIdle() {
		return
	}
	s.isSourceStale = false
	clear(s.statements.portals)
	s.statements.namedChange, s.statements.unnamedChange = pendingChange{}, pendingChange{}
	switch {
	case s.proxy.isDraining.Load():
		s.fail(errDraining)
	case server == nil || s.state.isPinnedForLife:
	case s.state.needsProbe:
		s.sendProbe()
	case !s.state.isPinned && !s.keepsSequenceState():
		s.server = nil
		server.owner.Store(nil)
		server.database.pool.Release(server.slot)
	}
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
