package rpc

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc/minlzcodec"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// testServer accepts each right's name as its token, until isRevoked is set.
type testServer struct {
	*Server
	address   string
	isRevoked atomic.Bool
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startServer(t *testing.T) *testServer {
	listener := listen(t)
	server := &testServer{address: listener.Addr().String()}
	server.Server = NewServer(ServerOptions{Codec: minlzcodec.Codec{}, Authenticate: func(token string) (Identity, bool) {
		right, err := ParseRight(token)
		return Identity{Name: token, Right: right}, err == nil && !server.isRevoked.Load()
	}})
	server.HandleAsync("echo", RightWrite, func(request Request, reply func([]byte, error)) { reply(request.Body, nil) })
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	return server
}

func newTestPool(t *testing.T, token string) *Pool {
	pool := NewPool(PoolOptions{Caller: "test", Token: token})
	t.Cleanup(pool.Close)
	return pool
}

func expectCode(t *testing.T, err error, code failure.Code) {
	t.Helper()
	if !failure.Is(err, code) {
		t.Fatalf("the error is %v with code %d, expected code %d", err, failure.CodeOf(err), code)
	}
}

func TestConcurrentCallsGetTheirOwnAnswers(t *testing.T) {
	server, pool := startServer(t), newTestPool(t, "write")
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			for _, repeatCount := range []int{0, 1, 100, 100_000, 1} {
				body := bytes.Repeat(fmt.Appendf(nil, "%4d", caller), repeatCount)
				if result, err := pool.Call(t.Context(), server.address, 0, "echo", body); err != nil || !bytes.Equal(result, body) {
					t.Errorf("a body of %d bytes came back with %d bytes: %v", len(body), len(result), err)
				}
			}
		})
	}
	callers.Wait()
}

func TestRefusals(t *testing.T) {
	server := startServer(t)
	for _, test := range []struct {
		token, method string
		bodyBytes     int
		expected      failure.Code
	}{
		{"", "echo", 0, failure.Unauthenticated},
		{"wrong", "echo", 0, failure.Unauthenticated},
		{"read", "echo", 0, failure.Forbidden},
		{"write", "unknown", 0, failure.Unavailable},
		{"write", "echo", MaxClientBodyBytes + 1, failure.TooLarge},
	} {
		_, err := newTestPool(t, test.token).Call(t.Context(), server.address, 0, test.method, make([]byte, test.bodyBytes))
		expectCode(t, err, test.expected)
	}
}

func TestRevokedTokenLosesItsConnection(t *testing.T) {
	server, pool := startServer(t), newTestPool(t, "write")
	_, err := pool.Call(t.Context(), server.address, 0, "echo", nil)
	expectCode(t, err, 0)
	server.isRevoked.Store(true)
	server.Reauthenticate()
	for _, err = pool.Call(t.Context(), server.address, 0, "echo", nil); failure.IsTransient(err); {
		_, err = pool.Call(t.Context(), server.address, 0, "echo", nil)
	}
	expectCode(t, err, failure.Unauthenticated)
}

func TestErrorFieldsAndGroupsCrossTheWire(t *testing.T) {
	server, pool := startServer(t), newTestPool(t, "read")
	for parity := range uint32(2) {
		server.ForGroups(func(group uint32) bool { return group%2 == parity }).Handle("fail", RightRead, func(_ context.Context, request Request) ([]byte, error) {
			return nil, fmt.Errorf("wrapped: %w", &failure.Error{Code: failure.WrongOwner, Message: request.Principal, Leader: "a:1", Epoch: 10*request.Group + parity})
		})
	}
	_, err := pool.Call(t.Context(), server.address, 7, "fail", nil)
	if actual, expected := *failure.From(err), (failure.Error{Code: failure.WrongOwner, Message: "wrapped: read", Leader: "a:1", Epoch: 71}); actual != expected {
		t.Fatalf("the error is %+v, expected %+v", actual, expected)
	}
}

func TestCancellationReachesTheHandler(t *testing.T) {
	server, pool := startServer(t), newTestPool(t, "read")
	started, ended := make(chan struct{}), make(chan struct{})
	server.Handle("block", RightRead, func(ctx context.Context, _ Request) ([]byte, error) {
		close(started)
		<-ctx.Done()
		close(ended)
		return nil, ctx.Err()
	})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-started
		cancel()
	}()
	_, err := pool.Call(ctx, server.address, 0, "block", nil)
	expectCode(t, err, failure.OutcomeUnknown)
	<-ended
}

func TestStreamEndsWithTheReceiversError(t *testing.T) {
	server, pool := startServer(t), newTestPool(t, "write")
	server.HandleStream("count", RightRead, func(_ context.Context, _ Request, send func([]byte) error) ([]byte, error) {
		for i := byte(0); ; i++ {
			if err := send([]byte{i}); err != nil {
				return nil, err
			}
		}
	})
	errEnough, next := errors.New("enough"), byte(0)
	_, err := pool.Stream(t.Context(), server.address, 0, "count", nil, func(item []byte) error {
		if item[0] != next {
			return fmt.Errorf("item %d came in position %d", item[0], next)
		}
		if next++; next == 200 {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		t.Fatal(err)
	}
	if result, err := pool.Stream(t.Context(), server.address, 0, "echo", []byte("next"), nil); string(result) != "next" {
		t.Fatalf("the next stream returned %q: %v", result, err)
	}
}

func TestOneWayMessagesArriveInOrder(t *testing.T) {
	server, pool := startServer(t), newTestPool(t, "node")
	received := make(chan []byte, 100)
	server.HandleAsync("note", RightNode, func(request Request, _ func([]byte, error)) { received <- request.Body })
	for i := range byte(100) {
		expectCode(t, pool.Send(t.Context(), server.address, "note", []byte{i}, []byte{i + 1}), 0)
	}
	for i := range byte(100) {
		if body := <-received; !bytes.Equal(body, []byte{i, i + 1}) {
			t.Fatalf("message %d is %v", i, body)
		}
	}
}

// startLossyProxy forwards to target, and discards the client's bytes while isCut is set.
func startLossyProxy(t *testing.T, target string, isCut *atomic.Bool) string {
	listener := listen(t)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(client, server) }()
			go func() {
				defer server.Close()
				buffer := make([]byte, 4096)
				for size, err := client.Read(buffer); err == nil; size, err = client.Read(buffer) {
					if !isCut.Load() {
						_, _ = server.Write(buffer[:size])
					}
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func TestSilentServerFailsCallsAndSlowHandlerDoesNot(t *testing.T) {
	server, pool := startServer(t), newTestPool(t, "write")
	server.Handle("slow", RightRead, func(context.Context, Request) ([]byte, error) {
		time.Sleep(2 * suspectTicks * monitorInterval)
		return nil, nil
	})
	var isCut atomic.Bool
	address := startLossyProxy(t, server.address, &isCut)
	_, err := pool.Call(t.Context(), address, 0, "slow", nil)
	expectCode(t, err, 0)

	isCut.Store(true)
	_, err = pool.Call(t.Context(), address, 0, "echo", nil)
	expectCode(t, err, failure.OutcomeUnknown)
	_, err = pool.Call(t.Context(), address, 0, "echo", nil)
	expectCode(t, err, failure.Unavailable)

	isCut.Store(false)
	for failure.Is(err, failure.Unavailable) {
		time.Sleep(10 * time.Millisecond)
		_, err = pool.Call(t.Context(), address, 0, "echo", nil)
	}
	expectCode(t, err, 0)
}

// After an orderly close, the kernel would retransmit the request for minutes, and the server would then execute it.
func TestAbandonedCallResetsItsConnection(t *testing.T) {
	for name, bodyBytes := range map[string]int{"shared": 1, "exclusive": largeBodyBytes} {
		t.Run(name, func(t *testing.T) {
			server, listener := startServer(t), listen(t)
			pool := NewPool(PoolOptions{Caller: "test", Token: "write", AssumesLiveServers: true})
			server.HandleAsync("unanswered", RightWrite, func(Request, func([]byte, error)) { pool.Close() })
			readErrors := make(chan error, 2)
			go func() {
				for {
					incoming, err := listener.Accept()
					if err != nil {
						return
					}
					go func() { readErrors <- forwardUntilClosed(incoming, server.address) }()
				}
			}()
			_, err := pool.Call(t.Context(), listener.Addr().String(), 0, "unanswered", make([]byte, bodyBytes))
			expectCode(t, err, failure.OutcomeUnknown)
			// A large call also opens the shared connection.
			for range min(bodyBytes, 2) {
				if err := <-readErrors; !errors.Is(err, syscall.ECONNRESET) {
					t.Errorf("a connection ended with error %v, expected a reset", err)
				}
			}
		})
	}
}

// forwardUntilClosed connects incoming to address, and returns the error that ended the requests, or nil for an orderly close.
func forwardUntilClosed(incoming net.Conn, address string) error {
	defer incoming.Close()
	outgoing, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer outgoing.Close()
	go func() { _, _ = io.Copy(incoming, outgoing) }()
	_, err = io.Copy(outgoing, incoming)
	return err
}

func FuzzReadFrame(f *testing.F) {
	body := encodeError(failure.New(failure.Gap, "gap"))
	f.Add(append(appendHeader(appendPreamble(nil, "caller"), kindError, 1, 2, "method", len(body)), body...))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bufio.NewReader(bytes.NewReader(data))
		caller, _, err := ReadPreamble(reader)
		if err != nil {
			return
		}
		frame, err := readHeader(reader)
		if err != nil {
			return
		}
		encoded := appendHeader(appendPreamble(nil, caller), frame.kind, frame.callID, frame.group, string(frame.method), frame.bodyBytes)
		body, err := readPlainBody(reader, frame, maxTokenBytes, nil)
		if err == nil && (!bytes.HasPrefix(data, append(encoded, body...)) || decodeError(body) == nil) {
			t.Fatalf("frame %+v does not encode to its input", frame)
		}
	})
}
