package rpc

import (
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// slowListener answers each connection late, as a server does whose processor is saturated.
type slowListener struct {
	net.Listener
	acceptedCount atomic.Int32
}

type slowConnection struct {
	net.Conn
	readyTime time.Time
}

func (l *slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	l.acceptedCount.Add(1)
	return slowConnection{connection, time.Now().Add(2500 * time.Millisecond)}, err
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	time.Sleep(time.Until(c.readyTime))
	return c.Conn.Read(buffer)
}

func TestServerWithSlowHandshakesIsReachedInAFewAttempts(t *testing.T) {
	server, pool, listener := startServer(t), newTestPool(t, "write"), &slowListener{Listener: listen(t)}
	go func() { _ = server.Serve(listener) }()
	for pool.Connect(t.Context(), listener.Addr().String()) != nil {
		if count := listener.acceptedCount.Load(); count > 4 {
			t.Fatalf("the pool has abandoned %d handshakes", count-1)
		}
		time.Sleep(monitorInterval)
	}
}
