//go:build !linux

package postgres

import "net"

func isClosedByPeer(net.Conn) bool { return false }
