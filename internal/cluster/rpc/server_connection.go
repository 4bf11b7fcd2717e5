package rpc

import (
	"bufio"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	// maxBlockingRequests limits one connection's handler goroutines.
	maxBlockingRequests = 8192
	// clientBodyTimeout limits how long a client may take to send a large body.
	clientBodyTimeout = 30 * time.Second
)

// serverConnection is an authenticated incoming connection.
type serverConnection struct {
	server        *Server
	token         string
	identity      Identity
	reader        *bufio.Reader
	writer        frameWriter
	hasClientSlot bool
	// backlog belongs to readRequests.
	backlog backlog
	// waitingResultBytes is the size of the results in reserveResult.
	waitingResultBytes atomic.Int64

	mutex   sync.Mutex
	cancels map[uint32]context.CancelFunc
}

func (c *serverConnection) readRequests(ctx context.Context) {
	for c.readFrame(ctx) == nil {
		if len(c.backlog.calls) == 0 || c.reader.Buffered() > 0 && !c.backlog.isFull() {
			continue
		}
		switch state := c.writer.socket.pollState(); {
		case state == socketEnded:
			return
		case state == socketIdle || c.backlog.isFull():
			for i := range c.backlog.calls {
				c.startCall(ctx, &c.backlog.calls[i])
			}
			c.backlog.reset()
		}
	}
}

// readFrame handles one frame. An error ends the connection.
func (c *serverConnection) readFrame(ctx context.Context) error {
	switch frame, err := c.writer.link.readHeader(c.reader); {
	case err != nil:
		return err
	case frame.kind == kindCall || frame.kind == kindOneWay:
		return c.readRequest(ctx, frame)
	case frame.kind == kindPing && frame.bodyBytes == 0:
		c.writer.enqueue(kindPing, 0, 0, "", nil)
	case frame.kind == kindCancel && frame.bodyBytes == 0:
		c.backlog.cancel(frame.callID)
		c.cancelRequest(frame.callID)
	default:
		return failure.New(failure.Invalid, "frame kind %d with %d bytes is unexpected", frame.kind, frame.bodyBytes)
	}
	return nil
}

// checkRequest returns the request's handler, or the error to answer with before its body is read.
func (c *serverConnection) checkRequest(frame header) (*handler, error) {
	found := c.server.findHandler(frame.method, frame.group)
	switch {
	case found == nil:
		// A node that is starting, or that lacks the role, is not the one to ask.
		return nil, failure.New(failure.Unavailable, "the node does not serve method %q for group %d", frame.method, frame.group)
	case c.identity.Right < found.right:
		return nil, failure.New(failure.Forbidden, "method %q needs the %s right, and token %q has the %s right", frame.method, found.right, c.identity.Name, c.identity.Right)
	case c.identity.Right < RightNode && frame.bodyBytes > MaxClientBodyBytes:
		return nil, newTooLargeError(frame.bodyBytes, MaxClientBodyBytes)
	default:
		return found, nil
	}
}

// readRequest adds a call to the backlog, or starts a one-way message.
func (c *serverConnection) readRequest(ctx context.Context, frame header) error {
	callID, isCall := frame.callID, frame.kind == kindCall
	reply := func(result []byte, err error) {
		switch {
		case !isCall:
		case err != nil:
			c.writer.enqueue(kindError, callID, 0, "", encodeError(err))
		default:
			c.writer.enqueue(kindResult, callID, 0, "", result)
		}
	}
	found, err := c.checkRequest(frame)
	if err != nil {
		reply(nil, err)
		_, err := c.reader.Discard(frame.bodyBytes)
		return err
	}
	body, err := c.readRequestBody(ctx, frame)
	if err != nil {
		return err
	}
	request := Request{Group: frame.group, Body: body, Principal: c.identity.Name}
	if call := (receivedCall{request, callID, found, reply, isCall}); isCall {
		c.backlog.add(call)
	} else {
		c.startCall(ctx, &call)
	}
	return nil
}

func (c *serverConnection) startCall(ctx context.Context, call *receivedCall) {
	request, callID, found, reply, isAwaited := call.Request, call.id, call.handler, call.reply, call.isAwaited
	if found.async != nil {
		found.async(request, reply)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isDuplicate := c.cancels[callID]; isDuplicate && callID != 0 || len(c.cancels) >= maxBlockingRequests {
		reply(nil, failure.New(failure.Overloaded, "the connection has %d requests in progress", len(c.cancels)))
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	c.cancels[callID] = cancel
	c.server.running.Go(func() {
		result, err := found.blocking(ctx, request, func(item []byte) error { return c.writer.write(kindItem, callID, 0, "", item) })
		if err != nil && ctx.Err() != nil && failure.Is(err, failure.Internal) {
			err = failure.New(failure.OutcomeUnknown, "the request was interrupted: %v", err)
		}
		hasResult := err == nil && isAwaited
		if hasResult {
			err = c.reserveResult(ctx, len(result))
		}
		c.cancelRequest(callID)
		if hasResult && err == nil {
			c.writer.enqueueReserved(kindResult, callID, 0, "", result)
		} else {
			reply(nil, err)
		}
	})
}

func (c *serverConnection) readRequestBody(ctx context.Context, frame header) ([]byte, error) {
	if frame.bodyBytes > smallTransferBytes && c.identity.Right < RightNode {
		if err := c.server.clientBodyBudget.Acquire(ctx, int64(frame.bodyBytes)); err != nil {
			return nil, err
		}
		defer c.server.clientBodyBudget.Release(int64(frame.bodyBytes))
		_ = c.writer.conn.SetReadDeadline(time.Now().Add(clientBodyTimeout))
		defer func() { _ = c.writer.conn.SetReadDeadline(time.Time{}) }()
	}
	return readBody(c.reader, c.writer.codec, frame, nil)
}

func (c *serverConnection) cancelRequest(callID uint32) {
	c.mutex.Lock()
	cancel := c.cancels[callID]
	delete(c.cancels, callID)
	c.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}
