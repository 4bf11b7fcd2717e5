package localcluster

import "syscall"

// newProcessAttributes detaches a node from the terminal, and kills a temporary node when its parent exits.
func newProcessAttributes(isTemporary bool) *syscall.SysProcAttr {
	if isTemporary {
		return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	}
	return &syscall.SysProcAttr{Setsid: true}
}
