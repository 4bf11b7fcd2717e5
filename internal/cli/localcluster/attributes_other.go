//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes detaches a node from the terminal. Without a parent-death
// signal, a temporary node stays in its parent's process group instead.
func newProcessAttributes(isTemporary bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: !isTemporary}
}
