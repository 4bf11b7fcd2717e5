package rpc

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// sharedConnection multiplexes small calls.
type sharedConnection struct {
	peer   *peer
	socket *clientSocket
	// isSuspected refuses new calls until the server answers again.
	isSuspected atomic.Bool

	mutex      sync.Mutex
	lastCallID uint32
	// pending is nil once the connection has failed.
	pending map[uint32]chan answer
}

type answer struct {
	// kind is 0 if the connection failed with err.
	kind frameKind
	body []byte
	err  error
}

var answerChannels = sync.Pool{New: func() any { return make(chan answer, 1) }}

func (c *sharedConnection) call(ctx context.Context, group uint32, method string, body []byte) ([]byte, error) {
	if err := checkAwaited(ctx, method); err != nil {
		return nil, err
	}
	if err := c.reserveRequest(ctx, len(body)); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	if c.pending == nil {
		c.mutex.Unlock()
		c.socket.writer.releaseWindow(getWindowShare(len(body)))
		return nil, failure.New(failure.Unavailable, "the connection to %s is closed", c.peer.address)
	}
	c.lastCallID++
	callID, answers := c.lastCallID, answerChannels.Get().(chan answer)
	c.pending[callID] = answers
	c.mutex.Unlock()
	c.socket.writer.enqueueReserved(kindCall, callID, group, method, body)
	select {
	case received := <-answers:
		answerChannels.Put(answers)
		if received.kind == kindResult {
			return received.body, nil
		}
		if received.kind == kindError {
			return nil, decodeError(received.body)
		}
		return nil, newUnansweredError(c.peer.address, method, received.err)
	case <-ctx.Done():
		c.removePending(callID)
		c.socket.writer.enqueue(kindCancel, callID, 0, "", nil)
		return nil, newUnansweredError(c.peer.address, method, ctx.Err())
	}
}

func (c *sharedConnection) hasPending() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.pending) > 0
}

func (c *sharedConnection) removePending(callID uint32) chan answer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	answers := c.pending[callID]
	delete(c.pending, callID)
	return answers
}

func (c *sharedConnection) readAnswers() {
	for {
		frame, err := c.socket.readHeader()
		var body []byte
		if err == nil {
			body, err = readBody(c.socket.reader, c.socket.writer.codec, frame, nil)
		}
		if err != nil {
			c.fail(err)
			return
		}
		if c.peer.hasHeard.Store(true); c.isSuspected.Load() {
			c.isSuspected.Store(false)
		}
		if frame.kind != kindResult && frame.kind != kindError {
			continue
		}
		if answers := c.removePending(frame.callID); answers != nil {
			answers <- answer{kind: frame.kind, body: body}
		}
	}
}

// suspect fails the calls in progress, so that their callers try another replica, and keeps the connection.
func (c *sharedConnection) suspect() {
	c.isSuspected.Store(true)
	c.mutex.Lock()
	for callID, answers := range c.pending {
		answers <- answer{err: errSilent}
		delete(c.pending, callID)
		c.socket.writer.enqueue(kindCancel, callID, 0, "", nil)
	}
	c.mutex.Unlock()
	// An answer that arrived just now may have been the last one to come.
	c.socket.writer.enqueue(kindPing, 0, 0, "", nil)
}

func (c *sharedConnection) fail(err error) {
	c.socket.close()
	if !c.peer.shared.CompareAndSwap(c, nil) {
		err = errSilent
	}
	c.peer.mutex.Lock()
	c.peer.closeIdleLocked()
	c.peer.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, answers := range c.pending {
		answers <- answer{err: err}
	}
	c.pending = nil
}
