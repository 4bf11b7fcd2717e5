package admission

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// diskLockTimeout is how long a write-back waits for the lock, whose holder may be paused. It then goes ahead without
// it.
const diskLockTimeout = 100 * time.Millisecond

// DiskLock makes the processes of one machine write back in turn. It guards no data, so any failure only disables it.
// One goroutine at a time uses it.
type DiskLock struct {
	file *os.File
	slot int
	// abandoned, unless nil, is closed once the request that timed out has got the lock and released it.
	abandoned chan struct{}
}

// OpenDiskLock returns the lock on one slot of the file at path, or nil if that cannot be created.
func OpenDiskLock(path string, slot int) *DiskLock {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil
	}
	return &DiskLock{file: file, slot: slot}
}

func (l *DiskLock) lock() (unlock func()) {
	if l == nil || l.isStuck() {
		return func() {}
	}
	unlock = func() { _ = l.callFcntl(unix.F_OFD_SETLK, unix.F_UNLCK) }
	if !errors.Is(l.callFcntl(unix.F_OFD_SETLK, unix.F_WRLCK), unix.EAGAIN) {
		return unlock
	}
	locked := make(chan struct{})
	go func() {
		_ = l.callFcntl(unix.F_OFD_SETLKW, unix.F_WRLCK)
		close(locked)
	}()
	select {
	case <-locked:
		return unlock
	case <-time.After(diskLockTimeout):
	}
	abandoned := make(chan struct{})
	l.abandoned = abandoned
	go func(unlock func()) {
		<-locked
		unlock()
		close(abandoned)
	}(unlock)
	return func() {}
}

// isStuck reports whether an earlier request still waits.
func (l *DiskLock) isStuck() bool {
	select {
	case <-l.abandoned:
		return false
	default:
		return l.abandoned != nil
	}
}

func (l *DiskLock) callFcntl(command int, kind int16) error {
	return lockByte(l.file, l.slot, command, kind)
}
