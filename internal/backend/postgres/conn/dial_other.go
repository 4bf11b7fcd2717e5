//go:build !linux

package conn

import "syscall"

func setUserTimeout(string, string, syscall.RawConn) error { return nil }
