package rpc

import (
	"net"
	"sync"
)

const (
	// maxQueuedBytes closes a connection whose peer has stopped reading.
	maxQueuedBytes = 64 << 20
	// maxIdleBufferBytes limits the write buffers that a connection keeps.
	maxIdleBufferBytes = 1 << 20
)

// frameWriter queues frames without blocking, and writes all that are queued in one system call.
type frameWriter struct {
	conn net.Conn
	// socketMutex is held while writing to conn.
	socketMutex sync.Mutex

	mutex         sync.Mutex
	queued, spare []byte
	isFlushing    bool
}

func (w *frameWriter) enqueue(kind frameKind, callID, group uint32, method string, body []byte) {
	w.mutex.Lock()
	if len(w.queued) > maxQueuedBytes {
		w.mutex.Unlock()
		closeNow(w.conn)
		return
	}
	w.queued = append(appendHeader(w.queued, kind, callID, group, method, len(body)), body...)
	start := !w.isFlushing
	w.isFlushing = true
	w.mutex.Unlock()
	if start {
		go w.flush()
	}
}

func (w *frameWriter) flush() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queued) > 0 {
		buffer := w.queued
		w.queued, w.spare = w.spare[:0], nil
		w.mutex.Unlock()
		w.socketMutex.Lock()
		if _, err := w.conn.Write(buffer); err != nil {
			closeNow(w.conn)
		}
		w.socketMutex.Unlock()
		w.mutex.Lock()
		if cap(buffer) <= maxIdleBufferBytes {
			w.spare = buffer
		}
	}
	w.isFlushing = false
}

// write sends a frame without copying its parts, and blocks while the peer does not read.
func (w *frameWriter) write(kind frameKind, callID, group uint32, method string, parts ...[]byte) error {
	bodyBytes := 0
	for _, part := range parts {
		bodyBytes += len(part)
	}
	if bodyBytes > MaxBodyBytes {
		return newTooLargeError(bodyBytes, MaxBodyBytes)
	}
	buffers := append(make(net.Buffers, 0, len(parts)+1), appendHeader(make([]byte, 0, headerBytes+len(method)), kind, callID, group, method, bodyBytes))
	buffers = append(buffers, parts...)
	w.socketMutex.Lock()
	defer w.socketMutex.Unlock()
	_, err := buffers.WriteTo(w.conn)
	return err
}

// closeNow closes conn without the TLS closing handshake, which blocks if the peer does not read.
func closeNow(conn net.Conn) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = wrapper.NetConn()
	}
	_ = conn.Close()
}
