package rpc

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// The first call blocks the connection's read loop, as a pause of the server would.
func TestStalledServerDropsAbandonedCalls(t *testing.T) {
	for name, expected := range map[string][]uint32{"cancelled": {40}, "disconnected": nil} {
		t.Run(name, func(t *testing.T) {
			listener, started, resume := listen(t), make(chan uint32, 50), make(chan struct{})
			server := startWithOptions(t, ServerOptions{}, listener)
			server.HandleAsync("write", RightWrite, func(request Request, reply func([]byte, error)) {
				started <- request.Group
				if <-resume; request.Group == 40 {
					reply(nil, nil)
				}
			})
			socket, err := dialAsOldestRelease(t, listener, "write")
			expectCode(t, err, 0)
			expectCode(t, socket.writer.write(kindCall, 1, 1, "write"), 0)
			<-started
			for id := uint32(2); id <= 40; id++ {
				expectCode(t, socket.writer.write(kindCall, id, id, "write", make([]byte, 200)), 0)
			}
			for id := uint32(2); id < 40 && name == "cancelled"; id++ {
				expectCode(t, socket.writer.write(kindCancel, id, 0, ""), 0)
			}
			if name == "disconnected" {
				expectCode(t, socket.writer.conn.(*net.TCPConn).CloseWrite(), 0)
			}
			close(resume)
			if _, err := socket.reader.Peek(1); (err != nil) != (name == "disconnected") {
				t.Fatalf("the read of the answer returns %v", err)
			}
			var actual []uint32
			for len(started) > 0 {
				actual = append(actual, <-started)
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("the calls %v started, expected %v", actual, expected)
			}
		})
	}
}

// lateContext has passed its deadline, and its timer has not run yet.
type lateContext struct{ context.Context }

func (lateContext) Deadline() (time.Time, bool) { return time.Now().Add(-time.Minute), true }

func TestCallThatNobodyAwaitsIsNotSent(t *testing.T) {
	server, pool, listener := startServer(t), newTestPool(t, "write"), listen(t)
	caller, err := net.Dial("tcp", listener.Addr().String())
	expectCode(t, err, 0)
	accepted, err := listener.Accept()
	expectCode(t, err, 0)
	defer accepted.Close()
	forwarding := WithCaller(t.Context(), accepted)
	_, err = pool.Call(forwarding, server.address, 0, "echo", nil)
	expectCode(t, err, 0)
	expectCode(t, caller.Close(), 0)
	_, err = io.ReadAll(accepted)
	expectCode(t, err, 0)
	for _, bodyBytes := range []int{0, largeBodyBytes} {
		_, err = pool.Call(forwarding, server.address, 0, "echo", make([]byte, bodyBytes))
		expectCode(t, err, failure.Refused)
		_, err = pool.Call(lateContext{t.Context()}, server.address, 0, "echo", make([]byte, bodyBytes))
		expectCode(t, err, failure.Unavailable)
	}
}
