package proxy

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pool"
	"github.com/tablesplit/tablesplit/internal/system/wait"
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
	// lastSlotIDs has where the session last ran, by database.index.
	lastSlotIDs []uint64
	// waiter is queued in waitedPool, if anywhere.
	waiter     pool.Waiter[*serverConnection]
	waitedPool *pool.Pool[*serverConnection]
	// interrupts ends any other wait, when failure or isCancelPending is set.
	interrupts wait.Signal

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
	routing       routingState
}

func newSession(p *Proxy, socket *pgwire.Socket, identity *identity, applicationName string) *session {
	s := &session{proxy: p, socket: socket, identity: identity}
	s.lastSlotIDs, s.waitedPool, s.interrupts = make([]uint64, len(p.databases)), p.database.pool, wait.NewSignal()
	s.routing.transaction.id, s.routing.lastShard = 1, rand.IntN(max(len(p.shardSides), 1))
	s.state.routingSettings = identity.routingSettings
	s.changed.L = &s.mutex
	s.state.initialize(applicationName, identity.canSetSettings)
	s.reader = pgwire.NewReader(pgwire.ReaderOptions{
		BufferLength: clientBufferLength, MaxWholeLength: maxStatementLength, Budget: p.statementBudget,
		WholeTypes: string([]byte{pgwire.Query, pgwire.Parse}),
	})
	return s
}

// run serves the client until the session ends. The caller closes the connection.
func (s *session) run() {
	if s.identity.hasLoginTrigger {
		s.adoptLoginState()
	}
	s.recheckIdle()
	err := s.socket.ReadLoop(s.reader, s.processMessages)
	s.mutex.Lock()
	if s.failure == nil && s.server != nil && !s.server.requests.hasClientRequest() {
		s.awaitProbe()
	}
	// The next reset discards these values, so the connection need not be closed for them.
	s.state.sequences = sequenceState{}
	s.releaseIfIdle()
	s.fail(err)
	for s.isReplying || s.routing.listener.isWriting {
		s.changed.Wait()
	}
	s.abandonServer()
	for len(s.routing.parked) > 0 {
		s.activate(s.routing.parked[0])
		s.abandonServer()
	}
	s.clearUnit()
	s.routing.transaction.migration.close()
	s.proxy.updateSubscriptions(s, s.routing.listener.requested, false)
	for index, slotID := range s.lastSlotIDs {
		if slotID != 0 {
			s.proxy.databases[index].pool.EndReservation(slotID)
		}
	}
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
	s.interruptWait()
	s.changed.Broadcast()
}

func (s *session) interruptWait() {
	s.waitedPool.Cancel(&s.waiter)
	s.interrupts.Notify()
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
