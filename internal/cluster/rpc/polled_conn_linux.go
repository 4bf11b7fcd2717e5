package rpc

import (
	"io"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// polledConn is a connection whose readiness comes from a poller. It takes one reader and one writer at a time.
type polledConn struct {
	// Conn is closed. It provides the addresses, and refuses deadlines.
	net.Conn
	poller             *poller
	readable, writable wait.Signal

	// mutex is held for reading during each system call. descriptor is -1 after Close.
	mutex      sync.RWMutex
	descriptor int
}

func (c *polledConn) notify(events uint32) {
	if events&^unix.EPOLLOUT != 0 {
		c.readable.Notify()
	}
	if events&^unix.EPOLLIN != 0 {
		c.writable.Notify()
	}
}

// retry calls attempt, and again after each notification of ready, until it returns true.
func (c *polledConn) retry(ready wait.Signal, attempt func(descriptor uintptr) (isFinished bool)) error {
	for ; ; <-ready {
		c.mutex.RLock()
		isClosed := c.descriptor < 0
		isFinished := !isClosed && attempt(uintptr(c.descriptor))
		c.mutex.RUnlock()
		if isClosed {
			return net.ErrClosed
		} else if isFinished {
			return nil
		}
	}
}

// transfer makes one successful call, which does not block and so is never interrupted.
func (c *polledConn) transfer(ready wait.Signal, call func(int, []byte) (int, error), data []byte) (count int, err error) {
	if closedErr := c.retry(ready, func(descriptor uintptr) bool {
		count, err = call(int(descriptor), data)
		return err != unix.EAGAIN //nolint:errorlint // A system call returns a bare Errno.
	}); closedErr != nil {
		return 0, closedErr
	}
	return max(count, 0), os.NewSyscallError("transfer", err)
}

func (c *polledConn) Read(buffer []byte) (int, error) {
	count, err := c.transfer(c.readable, unix.Read, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return count, err
}

func (c *polledConn) Write(data []byte) (writtenCount int, err error) {
	for err == nil && writtenCount < len(data) {
		var count int
		count, err = c.transfer(c.writable, unix.Write, data[writtenCount:])
		writtenCount += count
	}
	return writtenCount, err
}

func (c *polledConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	descriptor := c.descriptor
	if descriptor < 0 {
		return net.ErrClosed
	}
	c.descriptor = -1
	c.poller.remove(descriptor)
	c.notify(unix.EPOLLHUP)
	return unix.Close(descriptor)
}

// polledDescriptor is the syscall.RawConn of a polledConn.
type polledDescriptor struct{ conn *polledConn }

func (d polledDescriptor) Read(attempt func(uintptr) bool) error {
	return d.conn.retry(d.conn.readable, attempt)
}

func (d polledDescriptor) Write(attempt func(uintptr) bool) error {
	return d.conn.retry(d.conn.writable, attempt)
}

func (d polledDescriptor) Control(call func(uintptr)) error {
	return d.conn.retry(nil, func(descriptor uintptr) bool {
		call(descriptor)
		return true
	})
}
