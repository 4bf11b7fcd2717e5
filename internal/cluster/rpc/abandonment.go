package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A caller that has given up on a write may send a newer one elsewhere. A process that resumes after a pause finds the
// old request first, and the cancellation or the end of the connection only behind it. So both the server and a
// forwarding client look for those before they act, instead of waiting for a goroutine or a timer to report them.

const (
	// The limits of a backlog. Beyond them its calls start, unless the connection has ended.
	maxBacklogCallCount = 1024
	maxBacklogBytes     = largeBodyBytes
)

type socketState uint8

const (
	socketIdle socketState = iota
	socketReadable
	// socketEnded means that the peer has closed the connection, whether or not unread bytes precede that.
	socketEnded
)

type callerKey struct{}

// WithCaller returns a context for the calls that are made on behalf of conn's peer. None is sent once it has left.
func WithCaller(ctx context.Context, conn net.Conn) context.Context {
	if secure, isSecure := conn.(*tls.Conn); isSecure {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, callerKey{}, newSocket(conn))
}

// checkAwaited returns an error if nobody would receive the result of a call with ctx.
func checkAwaited(ctx context.Context, method string) error {
	err := ctx.Err()
	if deadline, hasDeadline := ctx.Deadline(); err == nil && hasDeadline && time.Until(deadline) <= 0 {
		err = context.DeadlineExceeded
	}
	if err != nil {
		return failure.New(failure.Unavailable, "%s was not sent: %v", method, err)
	}
	if caller, hasCaller := ctx.Value(callerKey{}).(*socket); hasCaller && caller.pollState() == socketEnded {
		return failure.New(failure.Refused, "%s was not sent: the caller has closed its connection", method)
	}
	return nil
}

// receivedCall is a request that has been read and has not started.
type receivedCall struct {
	Request
	id      uint32
	handler *handler
	reply   func([]byte, error)
	// isAwaited is false for a one-way message.
	isAwaited bool
}

// backlog holds a connection's calls while more input is waiting behind them.
type backlog struct {
	calls     []receivedCall
	byteCount int
}

func (b *backlog) add(call receivedCall) {
	b.calls, b.byteCount = append(b.calls, call), b.byteCount+len(call.Body)
}

func (b *backlog) cancel(callID uint32) {
	if i := slices.IndexFunc(b.calls, func(call receivedCall) bool { return call.id == callID }); i >= 0 {
		b.byteCount -= len(b.calls[i].Body)
		b.calls = slices.Delete(b.calls, i, i+1)
	}
}

func (b *backlog) isFull() bool {
	return len(b.calls) >= maxBacklogCallCount || b.byteCount >= maxBacklogBytes
}

func (b *backlog) reset() {
	clear(b.calls)
	b.calls, b.byteCount = b.calls[:0], 0
}
