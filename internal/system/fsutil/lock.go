package fsutil

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const lockPollInterval = 10 * time.Millisecond

// RunLocked runs action while no other caller, in any process, runs one for directory. It is not reentrant.
func RunLocked(ctx context.Context, directory string, action func() error) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return action()
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			return fmt.Errorf("lock %s: %w", directory, err)
		}
		if !wait.Sleep(ctx, lockPollInterval) {
			return fmt.Errorf("another command holds the lock on %s: %w", directory, ctx.Err())
		}
	}
}

// FindLockOwner returns the id of the process that holds a vfs.FS.Lock on path. The id is 0 if the process is in another PID namespace.
// The owner itself must not call it, because closing the file would release its lock.
func FindLockOwner(path string) (pid int, isLocked bool) {
	file, err := os.Open(path)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK, Whence: io.SeekStart}
	if syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) != nil || lock.Type == syscall.F_UNLCK {
		return 0, false
	}
	return int(lock.Pid), true
}
