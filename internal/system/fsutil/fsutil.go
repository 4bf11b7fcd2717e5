// Package fsutil has file and directory operations that are durable when they return.
package fsutil

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Exists reports whether path exists.
func Exists(fs vfs.FS, path string) bool {
	_, err := fs.Stat(path)
	return err == nil
}

// CreateDirectory creates directory and its missing parents.
func CreateDirectory(fs vfs.FS, directory string) error {
	parent := fs.PathDir(directory)
	if parent == directory {
		return nil
	}
	if !Exists(fs, parent) {
		if err := CreateDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}

// Remove deletes a file or a directory tree, if it exists.
func Remove(fs vfs.FS, path string) error {
	// Remove comes first, because a file system may free a large file in steps there.
	if fs.Remove(path) == nil {
		return SyncDirectory(fs, fs.PathDir(path))
	}
	if err := fs.RemoveAll(path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// ReplaceFile creates or replaces a file of the operating system atomically.
func ReplaceFile(path string, data []byte, mode os.FileMode) error {
	return replaceFile(path, data, mode, nil)
}

// RewriteFile is ReplaceFile for a file that an operator manages. If path exists, its symbolic links, owner and mode
// are kept, so that the processes that could read the old contents can read the new.
func RewriteFile(path string, data []byte, defaultMode os.FileMode) error {
	previous, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return ReplaceFile(path, data, defaultMode)
	}
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return err
	}
	return replaceFile(path, data, 0o600, func(file *os.File) error { return copyPermissions(file, previous) })
}

func replaceFile(path string, data []byte, mode os.FileMode, prepare func(*os.File) error) error {
	temporary := path + ".new"
	file, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, mode)
	if err != nil {
		return err
	}
	if prepare != nil {
		err = prepare(file)
	}
	if err == nil {
		_, err = file.Write(data)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporary, path); err != nil {
		return err
	}
	return SyncDirectory(vfs.Default, filepath.Dir(path))
}

func copyPermissions(file *os.File, from os.FileInfo) error {
	owner := from.Sys().(*syscall.Stat_t)
	return errors.Join(file.Chown(int(owner.Uid), int(owner.Gid)), file.Chmod(from.Mode().Perm()))
}
