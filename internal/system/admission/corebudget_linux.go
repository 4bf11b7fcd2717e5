package admission

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// OpenCoreBudget returns a budget for all processes that open path, or nil if that cannot be created.
// It has servingCount cores while one of them serves the application, and otherwise all.
func OpenCoreBudget(path string, servingCount int) *CoreBudget {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil
	}
	return newCoreBudget(byteLocks{file}, coreCount, servingCount)
}

// byteLocks has one lock per byte of a file. They guard no data, so one that the file system refuses counts as taken.
type byteLocks struct{ file *os.File }

func (l byteLocks) tryLock(index int) bool {
	return !errors.Is(lockByte(l.file, index, unix.F_OFD_SETLK, unix.F_WRLCK), unix.EAGAIN)
}

func (l byteLocks) unlock(index int) { _ = lockByte(l.file, index, unix.F_OFD_SETLK, unix.F_UNLCK) }

func lockByte(file *os.File, index, command int, kind int16) error {
	return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: kind, Start: int64(index), Len: 1})
}
