package integrity

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	probeFileName = "space.probe"
	probeBytes    = 1 << 20
	// A node starts with minFreeBytes, or 1% of a small disk. With less, it would fail again at its first flush.
	minFreeBytes = 64 << 20
	pollInterval = 250 * time.Millisecond
)

// WaitForSpace returns once directory has room for the stores to open.
// If there is none at first, it calls reclaim, which deletes the files that the stores no longer need.
func WaitForSpace(ctx context.Context, fs vfs.FS, directory string, reclaim func() error, logger *slog.Logger) error {
	for isFirst := true; ; isFirst = false {
		err := checkSpace(fs, directory)
		if !IsDiskFull(err) {
			return err
		}
		if isFirst {
			logger.Error("the disk is full; the node continues once space is freed", "error", err)
			if err := reclaim(); err != nil {
				logger.Warn("could not delete the node's unused files", "error", err)
			}
		}
		if err := wait.SleepOrFail(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// checkSpace also writes a file, because the disk's usage says nothing of quotas.
func checkSpace(fs vfs.FS, directory string) error {
	usage, err := fs.GetDiskUsage(directory)
	if needed := min(minFreeBytes, usage.TotalBytes/100); err == nil && usage.AvailBytes < needed {
		return fmt.Errorf("%s has %d bytes free, and needs %d: %w", directory, usage.AvailBytes, needed, syscall.ENOSPC)
	}
	path := fs.PathJoin(directory, probeFileName)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A file system that compresses needs no space for zeros.
	data := make([]byte, probeBytes)
	_, _ = rand.Read(data)
	_, err = file.Write(data)
	return errors.Join(err, file.Close(), fs.Remove(path))
}
