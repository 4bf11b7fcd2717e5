package admission

import (
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Freeing a file's blocks can hold up the disk for about 0.3 ms per MiB, where the file system discards them.
// So a large file is unlinked at once, and then shrunk in steps.
const (
	shrinkStepBytes = 2 << 20
	shrinkPause     = 4 * time.Millisecond
	// shrinkDelay lets an open call that found the file before its removal finish.
	shrinkDelay = time.Second
	// Further files are freed at once while maxRemovedCount are waiting.
	maxRemovedCount = 256
)

func (fs *pacedFS) Remove(name string) error {
	info, err := os.Lstat(name)
	if err != nil || !info.Mode().IsRegular() || info.Size() <= shrinkStepBytes ||
		fs.removedCount.Load() >= maxRemovedCount {
		return fs.FS.Remove(name)
	}
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return fs.FS.Remove(name)
	}
	if err := fs.FS.Remove(name); err != nil {
		_ = file.Close()
		return err
	}
	fs.removedCount.Add(1)
	time.AfterFunc(shrinkDelay, func() {
		defer fs.removedCount.Add(-1)
		defer file.Close()
		fs.shrinkMutex.Lock()
		defer fs.shrinkMutex.Unlock()
		if isLastReference(file) && syncParent(name) {
			for size := info.Size() - shrinkStepBytes; size > 0 && file.Truncate(size) == nil; size -= shrinkStepBytes {
				time.Sleep(shrinkPause)
			}
		}
	})
	return nil
}

// isLastReference reports whether file has no name, and nothing else has it open or mapped. A write lease requires the
// latter.
func isLastReference(file *os.File) bool {
	info, err := file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink != 0 {
		return false
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return false
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return err == nil
}

// syncParent reports whether the removal of name is durable, so that no power loss can bring back a truncated file.
func syncParent(name string) bool {
	directory, err := os.Open(filepath.Dir(name))
	if err != nil {
		return false
	}
	defer directory.Close()
	return directory.Sync() == nil
}
