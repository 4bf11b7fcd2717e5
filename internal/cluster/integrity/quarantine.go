package integrity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

const (
	markerName     = "DAMAGED"
	quarantineName = "quarantine"
	// maxCopyCount ends the rebuilds on a disk that damages each new copy before it is complete.
	maxCopyCount = 3
)

// Quarantine keeps a node's damaged storage until its replacement is complete. Each step survives a crash:
//
//  1. MarkDamaged creates a marker file. While it exists, the node opens no store.
//  2. MoveStores moves the stores, and last the marker, to quarantine/N. The node then starts as with an empty disk.
//  3. DeleteCopies removes them.
type Quarantine struct {
	// DataDirectory is the node's. StoreNames are its subdirectories with replicated state.
	DataDirectory string
	StoreNames    []string
}

func (q Quarantine) getPath(elements ...string) string {
	return filepath.Join(q.DataDirectory, filepath.Join(elements...))
}

// GetDirectory returns the directory of the damaged copies.
func (q Quarantine) GetDirectory() string { return q.getPath(quarantineName) }

// MarkDamaged records cause, which a restart might not meet again.
func (q Quarantine) MarkDamaged(cause error) error {
	return fsutil.ReplaceFile(q.getPath(markerName), []byte(cause.Error()+"\n"), 0o600)
}

// IsMarked reports whether the stores are damaged and not yet moved.
func (q Quarantine) IsMarked() bool { return fsutil.Exists(vfs.Default, q.getPath(markerName)) }

// HasCopies reports whether a rebuild is in progress.
func (q Quarantine) HasCopies() bool { return fsutil.Exists(vfs.Default, q.GetDirectory()) }

// MoveStores leaves the node without replicated state.
func (q Quarantine) MoveStores() error {
	for number := 1; number <= maxCopyCount; number++ {
		// A copy without the marker is new, or its move was interrupted.
		target := q.getPath(quarantineName, strconv.Itoa(number))
		if fsutil.Exists(vfs.Default, filepath.Join(target, markerName)) {
			continue
		}
		if err := q.moveEntries(target, q.StoreNames...); err != nil {
			return err
		}
		return q.moveEntries(target, markerName)
	}
	return fmt.Errorf("the storage was damaged again during %d consecutive rebuilds: replace the disk, or delete %s",
		maxCopyCount, q.GetDirectory())
}

func (q Quarantine) moveEntries(target string, names ...string) error {
	if err := fsutil.CreateDirectory(vfs.Default, target); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Rename(q.getPath(name), filepath.Join(target, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(fsutil.SyncDirectory(vfs.Default, target), fsutil.SyncDirectory(vfs.Default, q.DataDirectory))
}

// DeleteCopies removes the damaged copies.
func (q Quarantine) DeleteCopies() error { return fsutil.Remove(vfs.Default, q.GetDirectory()) }
