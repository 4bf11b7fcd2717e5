package pgwire

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Socket is a connection after its login. One goroutine runs ReadLoop and then Close. Any may call the other methods.
//
// Without TLS a round trip costs one read and one write. net.Conn adds a second read, which ends in EAGAIN, and tells
// the scheduler of each call, which then moves the processor to another thread during a write to loopback.
type Socket struct {
	connection net.Conn
	raw        syscall.RawConn
	hasTLS     bool
	// writeTimeout limits a Write that the peer does not read. Zero means no limit.
	writeTimeout time.Duration
	// isReadingStopped tells the read deadline of StopReading from that of Wake.
	isReadingStopped atomic.Bool

	writeMutex sync.Mutex
	unwritten  []byte
	// writeUnwritten is the bound method tryWrite, which would otherwise be allocated for each Write.
	writeUnwritten func(descriptor uintptr) bool
}

// NewSocket takes over a TCP or Unix connection, or TLS on one.
func NewSocket(connection net.Conn, writeTimeout time.Duration) (*Socket, error) {
	s := &Socket{connection: connection, writeTimeout: writeTimeout}
	if encrypted, hasTLS := connection.(*tls.Conn); hasTLS {
		s.hasTLS, connection = true, encrypted.NetConn()
	}
	if prefixed, isPrefixed := connection.(*prefixedConnection); isPrefixed {
		connection = prefixed.Conn
	}
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	s.raw, s.writeUnwritten = raw, s.tryWrite
	return s, connection.SetDeadline(time.Time{})
}

// ReadLoop fills reader and calls process after each read and each Wake, until either fails.
//
// process returns isPeerWaiting if the input ends where the peer waits for a message. The loop then waits for the
// poller without reading again. It can miss an end of file that came with that input, but the next Write reveals it.
func (s *Socket) ReadLoop(reader *Reader, process func() (isPeerWaiting bool, err error)) error {
	defer reader.ReleaseBuffer()
	for {
		if err := s.readUntilDeadline(reader, process); err != nil {
			return err
		}
		// In this order, a concurrent StopReading either is seen or sets the deadline again.
		if s.connection.SetReadDeadline(time.Time{}) != nil || s.isReadingStopped.Load() {
			return os.ErrDeadlineExceeded
		}
		if _, err := process(); err != nil {
			return err
		}
	}
}

// readUntilDeadline returns nil at the read deadline.
func (s *Socket) readUntilDeadline(reader *Reader, process func() (bool, error)) error {
	if s.hasTLS {
		return s.readEncrypted(reader, process)
	}
	var loopErr error
	// The whole loop is one call of Read, because each call discards the poller's notification.
	err := s.raw.Read(func(descriptor uintptr) bool {
		loopErr = readAvailable(descriptor, reader, process)
		return loopErr != nil
	})
	if loopErr != nil {
		return loopErr
	}
	return ignoreDeadline(err)
}

func ignoreDeadline(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

func readAvailable(descriptor uintptr, reader *Reader, process func() (bool, error)) error {
	for {
		space, err := reader.GetSpace()
		if err != nil {
			return err
		}
		byteCount, err := readDescriptor(descriptor, space)
		switch {
		case err == syscall.EAGAIN: //nolint:errorlint // readDescriptor does not wrap it.
			return nil
		case err == syscall.EINTR: //nolint:errorlint // readDescriptor does not wrap it.
			continue
		case err != nil:
			return err
		case byteCount == 0:
			return io.EOF
		}
		reader.Fill(byteCount)
		isPeerWaiting, err := process()
		if err != nil {
			return err
		}
		if isPeerWaiting && byteCount < len(space) && !reader.IsInMessage() {
			// This releases a long buffer before the wait.
			_, err := reader.GetSpace()
			return err
		}
	}
}

func (s *Socket) readEncrypted(reader *Reader, process func() (bool, error)) error {
	for {
		space, err := reader.GetSpace()
		if err != nil {
			return err
		}
		byteCount, err := s.connection.Read(space)
		if byteCount == 0 && err != nil {
			return ignoreDeadline(err)
		}
		reader.Fill(byteCount)
		if _, err := process(); err != nil {
			return err
		}
	}
}

// Write sends all of data.
func (s *Socket) Write(data []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.hasTLS {
		s.unwritten = data
		err := s.raw.Write(s.writeUnwritten)
		data, s.unwritten = s.unwritten, nil
		if err != nil || len(data) == 0 {
			return err
		}
	}
	if s.writeTimeout > 0 {
		// These fail only on a closed connection, which Write reports.
		_ = s.connection.SetWriteDeadline(time.Now().Add(s.writeTimeout))
		defer func() { _ = s.connection.SetWriteDeadline(time.Time{}) }()
	}
	_, err := s.connection.Write(data)
	return err
}

// tryWrite leaves a full socket buffer and any error to net.Conn.
func (s *Socket) tryWrite(descriptor uintptr) bool {
	if byteCount, err := writeDescriptor(descriptor, s.unwritten); err == nil {
		s.unwritten = s.unwritten[byteCount:]
	}
	return true
}

// Wake makes ReadLoop call process when it next waits for input.
func (s *Socket) Wake() {
	// The deadline fails only on a closed connection.
	_ = s.connection.SetReadDeadline(time.Unix(1, 0))
}

// StopReading ends ReadLoop when it next waits for input.
func (s *Socket) StopReading() {
	s.isReadingStopped.Store(true)
	s.Wake()
}

// StopWriting sends an end of file. ReadLoop continues until the peer closes its side.
func (s *Socket) StopWriting() { s.shutDown(syscall.SHUT_WR) }

// Interrupt ends ReadLoop and any Write. Unlike Close it does not wait for ReadLoop.
func (s *Socket) Interrupt() {
	s.StopReading()
	s.shutDown(syscall.SHUT_RDWR)
}

func (s *Socket) shutDown(direction int) {
	// Both calls fail only on a connection that has ended.
	_ = s.raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), direction) })
}

// Close releases the descriptor.
func (s *Socket) Close() { _ = s.connection.Close() }
