package rpc

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn}
	if withDescriptor, ok := conn.(syscall.Conn); ok {
		s.raw, _ = withDescriptor.SyscallConn()
	}
	s.read.attempt = func(descriptor uintptr) bool {
		s.read.call(syscall.SYS_READ, descriptor)
		return s.read.errno != syscall.EAGAIN
	}
	s.written.attempt = func(descriptor uintptr) bool {
		s.written.call(syscall.SYS_WRITE, descriptor)
		return true
	}
	s.poll = func(descriptor uintptr) { s.polledEvents = pollEvents(descriptor) }
	return s
}

func (t *transfer) call(number, descriptor uintptr) {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		var count uintptr
		count, _, t.errno = syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.data))), uintptr(len(t.data)))
		t.count = int(count)
	}
}

// pollState asks the kernel, and does not block.
func (s *socket) pollState() socketState {
	if s.raw == nil {
		return socketIdle
	}
	s.pollMutex.Lock()
	defer s.pollMutex.Unlock()
	err := s.raw.Control(s.poll)
	switch {
	case err != nil || s.polledEvents&^unix.POLLIN != 0:
		return socketEnded
	case s.polledEvents != 0:
		return socketReadable
	default:
		return socketIdle
	}
}

func pollEvents(descriptor uintptr) int16 {
	polled := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN | unix.POLLRDHUP}
	for errno := syscall.EINTR; errno == syscall.EINTR; {
		var timeout unix.Timespec
		_, _, errno = syscall.RawSyscall6(
			unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polled)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	}
	return polled.Revents
}
