package rpc

import (
	"context"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
)

const (
	// maxQueuedBytes closes a connection whose peer has stopped reading.
	maxQueuedBytes = 64 << 20
	// maxIdleBufferBytes limits the write buffers that a connection keeps.
	maxIdleBufferBytes = 1 << 20
)

// frameWriter queues frames without blocking, and writes all that are queued in one system call.
type frameWriter struct {
	// conn is socket, or TLS on top of it.
	conn   net.Conn
	socket *socket
	// flusher is nil if the goroutine that queues a frame also writes it.
	flusher *flusher
	// codec, unless nil, compresses the frames of write, and not those of enqueue.
	codec Codec
	link  versionLink
	// socketMutex is held while writing to conn, and until socket has no unsent bytes.
	socketMutex sync.Mutex
	// A frame of write can pass those of enqueue, so each of the two announces the cluster version.
	writtenVersion clusterversion.Version

	windowOnce sync.Once
	window     *semaphore.Weighted

	mutex         sync.Mutex
	queued, spare []byte
	// reservedBytes is the bodies in queued that hold a share of window. They do not count toward maxQueuedBytes.
	reservedBytes int
	reservedShare int64
	isFlushing    bool
	queuedVersion clusterversion.Version
}

func (w *frameWriter) enqueue(kind frameKind, callID, group uint32, method string, body []byte) {
	w.enqueueFrame(kind, callID, group, method, body, 0)
}

// enqueueReserved is enqueue after reserveWindow.
func (w *frameWriter) enqueueReserved(kind frameKind, callID, group uint32, method string, body []byte) {
	w.enqueueFrame(kind, callID, group, method, body, getWindowShare(len(body)))
}

func (w *frameWriter) enqueueFrame(kind frameKind, callID, group uint32, method string, body []byte, share int64) {
	w.mutex.Lock()
	queued, err := w.link.appendAnnouncement(w.queued, &w.queuedVersion)
	if err != nil || len(queued)-w.reservedBytes > maxQueuedBytes {
		w.mutex.Unlock()
		w.releaseWindow(share)
		w.close()
		return
	}
	if share > 0 {
		w.reservedBytes, w.reservedShare = w.reservedBytes+len(body), w.reservedShare+share
	}
	w.queued = append(appendHeader(queued, kind, callID, group, method, len(body)), body...)
	start := !w.isFlushing
	w.isFlushing = true
	w.mutex.Unlock()
	if start && w.flusher != nil {
		w.flusher.add(w)
	} else if start {
		w.startFlush()
	}
}

// startFlush writes what the kernel takes at once, and leaves the rest to a new goroutine.
func (w *frameWriter) startFlush() {
	if !w.socketMutex.TryLock() {
		go func() {
			w.socketMutex.Lock()
			w.finishFlush()
		}()
		return
	}
	w.socket.setDeferring(true)
	w.writeQueued(smallTransferBytes)
	if w.socket.setDeferring(false) || !w.endFlushIfEmpty() {
		go w.finishFlush()
		return
	}
	w.socketMutex.Unlock()
}

// finishFlush blocks until the queue is empty, and unlocks socketMutex.
func (w *frameWriter) finishFlush() {
	defer w.socketMutex.Unlock()
	if _, err := w.socket.Write(nil); err != nil {
		w.close()
	}
	for !w.endFlushIfEmpty() {
		w.writeQueued(2*maxQueuedBytes + MaxBodyBytes)
	}
}

// writeQueued writes the queued frames, unless they have more than maxBytes.
func (w *frameWriter) writeQueued(maxBytes int) {
	w.mutex.Lock()
	buffer := w.queued
	if len(buffer) > maxBytes {
		w.mutex.Unlock()
		return
	}
	w.releaseWindow(w.reservedShare)
	w.queued, w.reservedBytes, w.reservedShare = w.spare[:0], 0, 0
	if w.spare = nil; cap(buffer) <= maxIdleBufferBytes {
		// Only the next writeQueued, which needs socketMutex, takes it.
		w.spare = buffer
	}
	w.mutex.Unlock()
	if _, err := w.conn.Write(buffer); err != nil {
		w.close()
	}
}

func (w *frameWriter) endFlushIfEmpty() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isFlushing = len(w.queued) > 0
	return !w.isFlushing
}

// write sends a frame without copying large parts, and blocks while the peer does not read.
func (w *frameWriter) write(kind frameKind, callID, group uint32, method string, parts ...[]byte) error {
	bodyBytes := 0
	for _, part := range parts {
		bodyBytes += len(part)
	}
	if bodyBytes > MaxBodyBytes {
		return newTooLargeError(bodyBytes, MaxBodyBytes)
	}
	if w.codec != nil {
		compressed := compressionBufferPool.Get().(*[]byte)
		defer compressionBufferPool.Put(compressed)
		if compressParts(w.codec, compressed, parts, bodyBytes) {
			kind, parts, bodyBytes = kind|flagCompressed, [][]byte{*compressed}, len(*compressed)
		}
	}
	frame := framePool.Get().(*[]byte)
	defer framePool.Put(frame)
	*frame = appendHeader((*frame)[:0], kind, callID, group, method, bodyBytes)
	for len(parts) > 0 && len(*frame)+len(parts[0]) <= smallTransferBytes {
		*frame, parts = append(*frame, parts[0]...), parts[1:]
	}
	w.socketMutex.Lock()
	defer w.socketMutex.Unlock()
	if err := w.announceVersion(); err != nil {
		return err
	}
	if len(parts) == 0 {
		_, err := w.conn.Write(*frame)
		return err
	}
	buffers, output := append(net.Buffers{*frame}, parts...), w.conn
	if output == w.socket {
		// net.Buffers makes one system call only on the net package's own connections.
		output = w.socket.Conn
	}
	_, err := buffers.WriteTo(output)
	return err
}

// announceVersion needs socketMutex.
func (w *frameWriter) announceVersion() error {
	announcement, err := w.link.appendAnnouncement(nil, &w.writtenVersion)
	if len(announcement) > 0 {
		_, err = w.conn.Write(announcement)
	}
	return err
}

var framePool = sync.Pool{New: func() any { return new([]byte) }}

// close skips the TLS closing handshake, which blocks if the peer does not read.
func (w *frameWriter) close() { _ = w.socket.Close() }

// flusher writes the replies of many connections. A commit answers many of them at once,
// and a goroutine for each would wake as many threads.
type flusher struct {
	wake    chan struct{}
	mutex   sync.Mutex
	writers []*frameWriter
}

func (f *flusher) add(w *frameWriter) {
	f.mutex.Lock()
	f.writers = append(f.writers, w)
	isFirst := len(f.writers) == 1
	f.mutex.Unlock()
	if isFirst {
		select {
		case f.wake <- struct{}{}:
		default:
		}
	}
}

func (f *flusher) run(ctx context.Context) {
	var writers []*frameWriter
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.wake:
		}
		f.mutex.Lock()
		writers, f.writers = f.writers, writers[:0]
		f.mutex.Unlock()
		for _, w := range writers {
			w.startFlush()
		}
		clear(writers)
	}
}
