package rpc

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// socket is a connection, beneath TLS if there is any, that can also write without blocking.
//
// Its small reads and writes do not notify the Go scheduler, which takes a call of over 20 µs for a blocked one and wakes
// another thread to replace it. A send that wakes its receiver often takes that long in a virtual machine.
type socket struct {
	net.Conn
	// raw is nil for a connection without a file descriptor, and on other systems than Linux.
	raw           syscall.RawConn
	read, written transfer

	// poll sets polledEvents.
	poll         func(descriptor uintptr)
	polledEvents int16
	pollMutex    sync.Mutex

	writeMutex sync.Mutex
	// While isDeferring, Write adds to unsent what the kernel does not take at once.
	isDeferring bool
	unsent      []byte
}

// transfer is the argument and the result of one system call. It exists so that no call allocates a closure.
type transfer struct {
	data    []byte
	count   int
	errno   syscall.Errno
	attempt func(descriptor uintptr) (isFinished bool)
}

// Read must not be called concurrently.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.raw == nil || len(buffer) == 0 || len(buffer) > smallTransferBytes {
		return s.Conn.Read(buffer)
	}
	s.read.data = buffer
	err := s.raw.Read(s.read.attempt)
	switch s.read.data = nil; {
	case err != nil:
		return 0, err
	case s.read.errno != 0:
		return 0, os.NewSyscallError("read", s.read.errno)
	case s.read.count == 0:
		return 0, io.EOF
	}
	return s.read.count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	rest := data
	if s.raw != nil && len(s.unsent) == 0 && len(data) <= smallTransferBytes {
		// An error is left for the blocking write to report.
		if s.written.data = data; s.raw.Write(s.written.attempt) == nil && s.written.errno == 0 {
			rest = data[s.written.count:]
		}
		s.written.data = nil
	}
	if s.isDeferring {
		s.unsent = append(s.unsent, rest...)
		return len(data), nil
	}
	for _, part := range [...][]byte{s.unsent, rest} {
		if len(part) > 0 {
			if _, err := s.Conn.Write(part); err != nil {
				return 0, err
			}
		}
	}
	s.unsent = nil
	return len(data), nil
}

// setDeferring reports whether there are unsent bytes. A blocking Write, even an empty one, sends them.
func (s *socket) setDeferring(isDeferring bool) bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isDeferring = isDeferring
	return len(s.unsent) > 0
}
