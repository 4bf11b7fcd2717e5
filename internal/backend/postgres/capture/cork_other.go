//go:build !linux

package capture

import "net"

func setCork(net.Conn, int) {}
