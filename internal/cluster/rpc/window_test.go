package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func newPoolWithoutLivenessCheck(t *testing.T) *Pool {
	pool := NewPool(PoolOptions{Caller: "test", Token: "write", AssumesLiveServers: true})
	t.Cleanup(pool.Close)
	return pool
}

func TestBurstOfLargeResultsKeepsItsConnection(t *testing.T) {
	const callCount = 200
	server, pool, result := startServer(t), newPoolWithoutLivenessCheck(t), make([]byte, 1<<20)
	var startedCount atomic.Int32
	allStarted := make(chan struct{})
	server.Handle("read", RightRead, func(context.Context, Request) ([]byte, error) {
		if startedCount.Add(1) == callCount {
			close(allStarted)
		}
		<-allStarted
		return result, nil
	})
	var callers sync.WaitGroup
	for range callCount {
		callers.Go(func() {
			if actual, err := pool.Call(t.Context(), server.address, 0, "read", nil); err != nil || len(actual) != len(result) {
				t.Errorf("the result has %d bytes and error %v, expected %d bytes", len(actual), err, len(result))
			}
		})
	}
	callers.Wait()
}

func TestBurstOfRequestsKeepsItsConnection(t *testing.T) {
	server, pool, body := startServer(t), newPoolWithoutLivenessCheck(t), make([]byte, largeBodyBytes/2)
	isReading := make(chan struct{})
	resumeReading := sync.OnceFunc(func() { close(isReading) })
	server.HandleAsync("write", RightWrite, func(_ Request, reply func([]byte, error)) {
		<-isReading
		reply(nil, nil)
	})
	var callers sync.WaitGroup
	for range 2 * maxQueuedBytes / len(body) {
		callers.Go(func() {
			_, err := pool.Call(t.Context(), server.address, 0, "write", body)
			for resumeReading(); failure.Is(err, failure.Overloaded); {
				_, err = pool.Call(t.Context(), server.address, 0, "write", body)
			}
			if err != nil {
				t.Errorf("the call returned %v, expected no error", err)
			}
		})
	}
	callers.Wait()
}

func TestOversizedResultIsRefusedWithoutClosingTheConnection(t *testing.T) {
	server := startServer(t)
	server.Handle("read", RightRead, func(context.Context, Request) ([]byte, error) { return make([]byte, MaxBodyBytes+1), nil })
	_, err := newPoolWithoutLivenessCheck(t).Call(t.Context(), server.address, 0, "read", nil)
	expectCode(t, err, failure.TooLarge)
}
