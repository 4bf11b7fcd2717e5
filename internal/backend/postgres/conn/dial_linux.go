package conn

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// setUserTimeout sets TCP_USER_TIMEOUT to LostHostTimeout. Keepalives cover only a connection without unacknowledged data.
func setUserTimeout(network, _ string, socket syscall.RawConn) (err error) {
	if network == "unix" {
		return nil
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(LostHostTimeout.Milliseconds()))
	})
	return cmp.Or(controlErr, err)
}
