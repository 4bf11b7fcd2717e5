//go:build !linux

package conn

import "net"

func isClosedByPeer(net.Conn) bool { return false }
