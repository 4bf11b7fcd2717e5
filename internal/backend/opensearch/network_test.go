package opensearch

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
)

// network carries the connections between the nodes of a cluster.
type network struct {
	// connected ends at the partition.
	connected context.Context
	partition context.CancelFunc
	delay     atomic.Pointer[delay]
}

// delay holds the first request that contains pattern, and the rest of its connection.
type delay struct {
	pattern          []byte
	isHeld, released chan struct{}
}

func newNetwork(t *testing.T) *network {
	n := &network{}
	n.connected, n.partition = context.WithCancel(t.Context())
	return n
}

// startProxy returns a port that forwards to address until the partition.
func (n *network) startProxy(t *testing.T, address string) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go n.forward(source, address)
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

func (n *network) forward(source net.Conn, address string) {
	defer source.Close()
	target, err := (&net.Dialer{}).DialContext(n.connected, "tcp", address)
	if err != nil {
		return
	}
	defer context.AfterFunc(n.connected, func() { _ = target.Close() })()
	go func() {
		_, _ = io.Copy(&delayingWriter{network: n, target: target}, source)
		_ = target.Close()
	}()
	_, _ = io.Copy(source, target)
}

type delayingWriter struct {
	network *network
	target  io.Writer
	// recent has the end of the data so far, because a pattern can span two writes.
	recent []byte
}

func (w *delayingWriter) Write(data []byte) (int, error) {
	w.recent = append(w.recent[max(0, len(w.recent)-64):], data...)
	if d := w.network.delay.Load(); d != nil && bytes.Contains(w.recent[max(0, len(w.recent)-len(data)-len(d.pattern)+1):], d.pattern) && w.network.delay.CompareAndSwap(d, nil) {
		close(d.isHeld)
		select {
		case <-d.released:
		case <-w.network.connected.Done():
		}
	}
	return w.target.Write(data)
}
