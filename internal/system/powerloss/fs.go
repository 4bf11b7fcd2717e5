// Package powerloss lets a test take away what a killed process wrote but did not sync.
//
// A node of the test build writes through Wrap, which journals how to undo each write
// until its file is synced. After SIGKILL, DropUnsyncedWrites applies that journal.
// Only file contents are lost: creating, renaming and removing a file are durable at once.
package powerloss

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// For each file, the journal has a hard link named by its inode number, which follows
// renames, and records of offset (8) | old file size (8) | length (8) | old bytes.
const (
	journalName       = "unsynced"
	undoSuffix        = ".undo"
	recordHeaderBytes = 24
)

type journalingFS struct {
	vfs.FS
	journal string
	// locks order the writes and syncs of each inode.
	locks [256]sync.Mutex
}

// Wrap returns a file system that keeps its journal in dataDirectory.
func Wrap(inner vfs.FS, dataDirectory string) (vfs.FS, error) {
	journal := filepath.Join(dataDirectory, journalName)
	return &journalingFS{FS: inner, journal: journal}, os.MkdirAll(journal, 0o700)
}

func (j *journalingFS) Unwrap() vfs.FS { return j.FS }

func (j *journalingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return j.wrapFile(name, true)(j.FS.Create(name, category))
}

func (j *journalingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return j.wrapFile(name, true)(j.FS.OpenReadWrite(name, category, options...))
}

func (j *journalingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return j.wrapFile(newName, true)(j.FS.ReuseForWrite(oldName, newName, category))
}

// Open wraps its file too, because a read-only descriptor can sync it.
func (j *journalingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return j.wrapFile(name, false)(j.FS.Open(name, options...))
}

func (j *journalingFS) wrapFile(name string, isWritable bool) func(vfs.File, error) (vfs.File, error) {
	return func(inner vfs.File, err error) (vfs.File, error) {
		if err != nil {
			return nil, err
		}
		var stat syscall.Stat_t
		if err := syscall.Fstat(int(inner.Fd()), &stat); err != nil {
			return nil, errors.Join(err, inner.Close())
		}
		file := &journalingFile{
			File: inner, isWritable: isWritable,
			link: filepath.Join(j.journal, strconv.FormatUint(stat.Ino, 10)), mutex: &j.locks[stat.Ino%uint64(len(j.locks))],
		}
		if isWritable {
			if err := os.Link(name, file.link); err != nil && !errors.Is(err, fs.ErrExist) {
				return nil, errors.Join(err, inner.Close())
			}
		}
		return file, nil
	}
}

type journalingFile struct {
	vfs.File
	link       string
	isWritable bool
	mutex      *sync.Mutex
}

func (f *journalingFile) Write(data []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	offset, err := syscall.Seek(int(f.Fd()), 0, io.SeekCurrent)
	if err == nil {
		err = f.recordUndo(offset, len(data))
	}
	if err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f *journalingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.recordUndo(offset, len(data)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *journalingFile) recordUndo(offset int64, length int) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	overlap := max(0, min(int64(length), info.Size()-offset))
	record := make([]byte, recordHeaderBytes+overlap)
	for index, field := range []int64{offset, info.Size(), overlap} {
		binary.LittleEndian.PutUint64(record[8*index:], uint64(field))
	}
	if _, err := f.ReadAt(record[recordHeaderBytes:], offset); err != nil {
		return err
	}
	undo, err := os.OpenFile(f.link+undoSuffix, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = undo.Write(record)
	return errors.Join(err, undo.Close())
}

// Sync only discards the undo records, because the kernel's cache survives a simulated power loss.
func (f *journalingFile) Sync() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := os.Remove(f.link + undoSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f *journalingFile) SyncData() error { return f.Sync() }

// SyncTo promises nothing, as on Linux.
func (f *journalingFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *journalingFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, err := os.Stat(f.link + undoSuffix); f.isWritable && err != nil {
		_ = os.Remove(f.link)
	}
	return f.File.Close()
}
