//go:build !linux

package rpc

import "net"

// newSocket leaves every transfer to the net package.
func newSocket(conn net.Conn) *socket { return &socket{Conn: conn} }

// pollState reports nothing, so the end of a connection is noticed only by the read that reaches it.
func (*socket) pollState() socketState { return socketIdle }
