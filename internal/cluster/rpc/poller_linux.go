package rpc

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// While busyClientCount connections have input within each busyWindow, the poller looks once per pollInterval.
	// It counts connections and not requests, because a few clients that wait for each answer would only be slowed.
	busyClientCount = 64
	busyWindow      = 32 * time.Millisecond
	pollInterval    = time.Millisecond
)

// poller waits for the input of all client connections, in place of the Go runtime.
//
// The runtime wakes a thread for each packet, which costs more than serving a small request. The poller has its own
// epoll instance, on which no thread waits while many clients are active: one wake-up then serves the requests of a
// whole pollInterval. See journal/client-poller.md.
type poller struct {
	// sockets is the epoll instance of the connections. trigger is a second one, which the runtime polls.
	// It holds sockets, and reports their events only during waitForInput.
	sockets int
	trigger *os.File

	mutex       sync.Mutex
	connections map[int32]*polledConn
}

// newPoller returns nil if the kernel refuses an epoll instance. The runtime then keeps every connection.
func newPoller() *poller {
	sockets, socketsErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	trigger, triggerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	addErr := unix.EpollCtl(trigger, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{})
	if errors.Join(socketsErr, triggerErr, addErr, unix.SetNonblock(trigger, true)) != nil {
		_, _ = unix.Close(sockets), unix.Close(trigger)
		return nil
	}
	return &poller{sockets: sockets, trigger: os.NewFile(uintptr(trigger), "epoll"), connections: map[int32]*polledConn{}}
}

// close follows the end of run and of every connection.
func (p *poller) close() {
	if p != nil {
		_ = p.trigger.Close()
		_ = unix.Close(p.sockets)
		p.sockets = -1
	}
}

func (p *poller) run(ctx context.Context) {
	if p == nil {
		return
	}
	trigger, _ := p.trigger.SyscallConn() // It fails only for a nil file.
	context.AfterFunc(ctx, func() { _ = p.trigger.Close() })
	events := make([]unix.EpollEvent, 1024)
	active, windowStart, isBusy := map[int32]bool{}, time.Now(), false
	for ctx.Err() == nil {
		count, _ := unix.EpollWait(p.sockets, events, 0)
		p.mutex.Lock()
		for _, event := range events[:max(count, 0)] {
			if connection := p.connections[event.Fd]; connection != nil {
				connection.notify(event.Events)
				active[event.Fd] = true
			}
		}
		p.mutex.Unlock()
		if elapsed := time.Since(windowStart); elapsed >= busyWindow {
			isBusy, windowStart = len(active) >= busyClientCount, windowStart.Add(elapsed)
			clear(active)
		}
		switch {
		case count == len(events):
		case isBusy:
			time.Sleep(pollInterval)
		default:
			p.waitForInput(trigger)
		}
	}
}

// waitForInput returns when a connection has an event, or trigger is closed.
func (p *poller) waitForInput(trigger syscall.RawConn) {
	isArmed := false
	_ = trigger.Read(func(descriptor uintptr) (isDone bool) {
		var event unix.EpollEvent
		if isArmed = !isArmed; isArmed {
			event.Events = unix.EPOLLIN
		}
		return unix.EpollCtl(int(descriptor), unix.EPOLL_CTL_MOD, p.sockets, &event) != nil || !isArmed
	})
}

// adopt moves s, which no other goroutine uses, from the runtime to the poller. After a failure it stays as it was.
func (p *poller) adopt(s *socket) {
	if p == nil || s.raw == nil {
		return
	}
	// The runtime keeps a descriptor registered until it is closed, so the connection continues on a duplicate.
	descriptor := -1
	_ = s.raw.Control(func(original uintptr) { descriptor, _ = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if descriptor < 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	event := unix.EpollEvent{Fd: int32(descriptor), Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET}
	if unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, descriptor, &event) != nil {
		_ = unix.Close(descriptor)
		return
	}
	connection := &polledConn{
		Conn: s.Conn, poller: p, descriptor: descriptor, readable: wait.NewSignal(), writable: wait.NewSignal(),
	}
	_ = s.Close()
	p.connections[event.Fd], s.Conn, s.raw = connection, connection, polledDescriptor{connection}
}

// remove precedes the closing of descriptor, after which another connection can get its number.
func (p *poller) remove(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, int32(descriptor))
}
