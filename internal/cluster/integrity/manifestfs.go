package integrity

import (
	"errors"
	"hash/crc32"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// manifestFS reports the synced prefix of one database's current manifest to a Record. Pebble writes and syncs a new
// manifest, and then makes it current by creating a marker file. It serializes all of these calls.
type manifestFS struct {
	vfs.FS
	record *Record
	name   string
	policy SavePolicy
	// newest is the manifest that was created last, and current the one that the marker names.
	newest, current *manifestFile
}

func (fs *manifestFS) Unwrap() vfs.FS { return fs.FS }

func (fs *manifestFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	if number, isManifest := parseManifestName(fs.PathBase(path)); isManifest {
		fs.newest = &manifestFile{File: file, fs: fs, written: manifestPrefix{Number: number}}
		return fs.newest, nil
	}
	if strings.HasPrefix(fs.PathBase(path), "marker.manifest.") {
		if err := fs.switchManifest(fs.PathDir(path)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

// switchManifest syncs the marker first, because the Record must never be ahead of what a power loss leaves.
func (fs *manifestFS) switchManifest(directory string) error {
	if err := fsutil.SyncDirectory(fs.FS, directory); err != nil {
		return err
	}
	fs.current = fs.newest
	fs.record.setPrefix(fs.name, fs.current.synced)
	return fs.record.Save()
}

func (fs *manifestFS) saveByPolicy() error {
	if fs.policy == SaveLazily {
		return nil
	}
	return fs.record.Save()
}

type manifestFile struct {
	vfs.File
	fs              *manifestFS
	written, synced manifestPrefix
}

func (f *manifestFile) Write(data []byte) (int, error) {
	// This edit may depend on the progress of the other databases.
	if err := f.fs.saveByPolicy(); err != nil {
		return 0, err
	}
	// The inner Write may modify data. After it fails, Pebble does not sync the manifest again.
	f.written.Length += len(data)
	f.written.Checksum = crc32.Update(f.written.Checksum, castagnoli, data)
	return f.File.Write(data)
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	if f.synced = f.written; f != f.fs.current {
		return nil
	}
	f.fs.record.setPrefix(f.fs.name, f.synced)
	return f.fs.saveByPolicy()
}
