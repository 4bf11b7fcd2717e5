package rpc

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	// windowBytes limits the large frames in a connection's queue, so that a burst of them neither reaches maxQueuedBytes
	// nor delays the small ones. A larger frame takes the whole window.
	windowBytes = 8 << 20
	// smallFrameBytes is the body size up to which a frame bypasses the window.
	smallFrameBytes = 4 << 10
	// maxWaitingResultBytes limits the results that wait for the window of one connection.
	maxWaitingResultBytes = 256 << 20
	// requestWindowTimeout returns a waiting call to its router, which leaves a server that has become silent meanwhile.
	requestWindowTimeout = 250 * time.Millisecond
)

func getWindowShare(bodyBytes int) int64 {
	if bodyBytes <= smallFrameBytes {
		return 0
	}
	return int64(min(bodyBytes, windowBytes))
}

// reserveWindow waits until the queue has room for a body. After a nil error, enqueueReserved must follow.
func (w *frameWriter) reserveWindow(ctx context.Context, bodyBytes int) error {
	if getWindowShare(bodyBytes) == 0 {
		return nil
	}
	w.windowOnce.Do(func() { w.window = semaphore.NewWeighted(windowBytes) })
	return w.window.Acquire(ctx, getWindowShare(bodyBytes))
}

func (w *frameWriter) releaseWindow(share int64) {
	if share > 0 {
		w.window.Release(share)
	}
}

// reserveRequest is reserveWindow for a call, which has not been sent if it fails.
func (c *sharedConnection) reserveRequest(ctx context.Context, bodyBytes int) error {
	if getWindowShare(bodyBytes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestWindowTimeout)
	defer cancel()
	if err := c.socket.writer.reserveWindow(ctx, bodyBytes); err != nil {
		return failure.New(failure.Overloaded, "the connection to %s has %d bytes of unsent requests", c.peer.address, windowBytes)
	}
	return nil
}

// reserveResult is reserveWindow for the result of a handler that has run, so its errors leave the outcome unknown.
func (c *serverConnection) reserveResult(ctx context.Context, resultBytes int) error {
	if resultBytes > MaxBodyBytes {
		return newTooLargeError(resultBytes, MaxBodyBytes)
	}
	if getWindowShare(resultBytes) == 0 {
		return nil
	}
	earlierBytes := c.waitingResultBytes.Add(int64(resultBytes)) - int64(resultBytes)
	defer c.waitingResultBytes.Add(-int64(resultBytes))
	if earlierBytes > maxWaitingResultBytes {
		return failure.New(failure.OutcomeUnknown, "the connection has %d bytes of unsent results", earlierBytes)
	}
	if err := c.writer.reserveWindow(ctx, resultBytes); err != nil {
		return failure.New(failure.OutcomeUnknown, "the request was interrupted: %v", err)
	}
	return nil
}
