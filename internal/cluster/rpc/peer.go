package rpc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Liveness is counted in monitor ticks, so a pause of the caller's own process is not taken for a silent server.
const (
	monitorInterval = 100 * time.Millisecond
	// pingTicks of silence with work in progress cause a ping.
	pingTicks = 2
	// suspectTicks of silence fail the shared calls, and new calls until the server answers again.
	suspectTicks = 7
	// closeTicks of silence replace the shared connection. Doing so sooner adds handshakes to the load of a server that is only slow.
	closeTicks = 20
	// deadTicks of silence also end streams, large calls and one-way connections.
	deadTicks = 30
)

// A dial gets twice the duration of the previous one, within these bounds. With a fixed timeout, the abandoned
// handshakes of many callers can keep a slow server too busy to complete any.
const minDialTimeout, maxDialTimeout = 2 * time.Second, 16 * time.Second

var errSilent = errors.New("the server does not answer")

// peer is a Pool's connections to one server.
type peer struct {
	pool    *Pool
	address string
	shared  atomic.Pointer[sharedConnection]
	// hasHeard is set by each answer, and hasSent by each one-way message. The monitor clears them.
	hasHeard, hasSent atomic.Bool

	mutex            sync.Mutex
	dialing          *dialAttempt
	lastDialDuration time.Duration
	silentTicks      int
	// lifetime is that of all exclusive connections.
	lifetime    context.Context
	endLifetime context.CancelFunc
	streamCount int
	idle        []*exclusiveConnection
	senders     map[string]*sender
}

type dialAttempt struct {
	// done is closed when the attempt ends, and suspected when it has taken suspectTicks.
	done, suspected chan struct{}
	// suspect closes suspected. An answer on another connection restarts the silence, so it can be called twice.
	suspect func()
	err     error
}

func newPeer(pool *Pool, address string) *peer {
	p := &peer{pool: pool, address: address, senders: map[string]*sender{}}
	p.lifetime, p.endLifetime = context.WithCancel(pool.ctx)
	return p
}

// getShared returns the multiplexed connection, and so proves that the server answered recently.
func (p *peer) getShared(ctx context.Context) (*sharedConnection, error) {
	if connection := p.shared.Load(); connection != nil {
		if connection.isSuspected.Load() {
			return nil, failure.New(failure.Unavailable, "call %s: %v", p.address, errSilent)
		}
		return connection, nil
	}
	p.mutex.Lock()
	attempt := p.startDialLocked()
	p.mutex.Unlock()
	cause := errSilent
	if attempt != nil {
		select {
		case <-attempt.done:
			if attempt.err != nil {
				return nil, attempt.err
			}
		case <-attempt.suspected:
		case <-ctx.Done():
			cause = ctx.Err()
		}
	}
	if connection := p.shared.Load(); connection != nil {
		return connection, nil
	}
	return nil, failure.New(failure.Unavailable, "connect to %s: %v", p.address, cause)
}

// startDialLocked returns the attempt in progress, or nil if there is a connection already.
func (p *peer) startDialLocked() *dialAttempt {
	if p.dialing != nil || p.shared.Load() != nil {
		return p.dialing
	}
	attempt := &dialAttempt{done: make(chan struct{}), suspected: make(chan struct{})}
	attempt.suspect = sync.OnceFunc(func() { close(attempt.suspected) })
	p.dialing = attempt
	if p.silentTicks >= suspectTicks {
		attempt.suspect()
	}
	start, timeout := time.Now(), max(minDialTimeout, 2*p.lastDialDuration)
	go func() {
		ctx, cancel := context.WithTimeout(p.pool.ctx, timeout)
		defer cancel()
		socket, err := p.pool.dialForCalls(ctx, p.pool.ctx, p.address)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if err == nil {
			connection := &sharedConnection{peer: p, socket: socket, pending: map[uint32]chan answer{}}
			p.shared.Store(connection)
			go connection.readAnswers()
		}
		if err == nil || failure.Is(err, failure.Unauthenticated) {
			p.silentTicks = 0
		}
		p.dialing, p.lastDialDuration, attempt.err = nil, time.Since(start), err
		close(attempt.done)
	}()
	return attempt
}

func (p *peer) checkLiveness() {
	connection := p.shared.Load()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isBusy := p.hasSent.Swap(false) || p.streamCount > 0 || p.dialing != nil || connection != nil && connection.hasPending()
	if p.hasHeard.Swap(false) {
		p.silentTicks = 0
		return
	}
	if !isBusy && (p.silentTicks < pingTicks || connection == nil) {
		return
	}
	p.silentTicks++
	switch {
	case p.silentTicks == pingTicks && connection != nil:
		connection.socket.writer.enqueue(kindPing, 0, 0, "", nil)
	case p.silentTicks == suspectTicks:
		if p.dialing != nil {
			p.dialing.suspect()
		}
		if connection != nil {
			connection.suspect()
		}
	case p.silentTicks >= closeTicks && connection != nil:
		p.shared.CompareAndSwap(connection, nil)
		connection.socket.close()
	case p.silentTicks%deadTicks == 0:
		p.endLifetime()
		p.lifetime, p.endLifetime = context.WithCancel(p.pool.ctx)
		p.closeIdleLocked()
	}
	p.startDialLocked()
}

func (p *peer) closeIdleLocked() {
	for _, connection := range p.idle {
		connection.close()
	}
	p.idle = nil
}
