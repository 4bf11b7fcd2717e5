package conn

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// isClosedByPeer reports, without a round trip, whether the server has closed its end of connection.
func isClosedByPeer(connection net.Conn) bool {
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		connection = encrypted.NetConn()
	}
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return false
	}
	polled := []unix.PollFd{{Events: unix.POLLRDHUP}}
	if raw, err := socket.SyscallConn(); err == nil {
		// After an error here, the connection's next statement finds out.
		_ = raw.Control(func(descriptor uintptr) {
			polled[0].Fd = int32(descriptor)
			_, _ = unix.Poll(polled, 0)
		})
	}
	return polled[0].Revents != 0
}
