package capture

import (
	"net"
	"syscall"
)

// setCork sets TCP_CORK to value. It does nothing to a connection that is closed, or is not TCP.
func setCork(connection net.Conn, value int) {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CORK, value)
		})
	}
}
