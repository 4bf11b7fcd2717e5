//go:build !linux

package postgres

import "net"

func setCork(net.Conn, int) {}
