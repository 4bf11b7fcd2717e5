package rowstore

import (
	"bufio"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// flushCategory is the category of the files that a memtable flush creates.
const flushCategory = "pebble-memtable-flush"

// layerFS is the file system as one layer's Pebble sees it.
type layerFS struct {
	vfs.FS
	directory   string
	beforeFlush func() error
	engine      *Engine
}

func (fs *layerFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.engine.getFatalError(); err != nil {
		// Pebble retries a failed flush or compaction at once and without end. A retry must not succeed:
		// a second sync of a change log can report success for pages that the kernel has dropped.
		time.Sleep(time.Second)
		return nil, err
	}
	var err error
	if category == flushCategory {
		err = fs.beforeFlush()
	} else if strings.HasPrefix(fs.PathBase(name), "marker.") {
		// Pebble syncs the directory only after it has created both a manifest and the marker that names it,
		// so a power loss could keep the marker alone.
		err = fsutil.SyncDirectory(fs.FS, fs.directory)
	}
	if err != nil {
		return nil, err
	}
	file, err := fs.FS.Create(name, category)
	if err != nil || !isDataFile(name) {
		return file, err
	}
	writer := fileWriterPool.Get().(*bufio.Writer)
	writer.Reset(file)
	return &bufferedFile{File: file, writer: writer, engine: fs.engine}, nil
}

// Remove spares the files outside the layer. Pebble removes an ingested file after linking it, but a replay needs it again.
func (fs *layerFS) Remove(name string) error {
	if !strings.HasPrefix(name, fs.directory) {
		return nil
	}
	return fs.FS.Remove(name)
}

func (fs *layerFS) Unwrap() vfs.FS { return fs.FS }

var fileWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// bufferedFile is a file that is written once, in order. Pebble's own buffer of 4 KiB costs a system call per block.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
	engine *Engine
}

// checkWrite returns only if err is nil. Otherwise it blocks while OnFatal stops the node, because Pebble 2.1
// dereferences nil when it cannot finish a blob file.
func (f *bufferedFile) checkWrite(err error) error {
	if f.engine.fail(err) != nil {
		select {}
	}
	return nil
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	count, err := f.writer.Write(data)
	return count, f.checkWrite(err)
}

func (f *bufferedFile) Sync() error {
	return f.checkWrite(errors.Join(f.writer.Flush(), f.File.Sync()))
}

func (f *bufferedFile) SyncData() error {
	return f.checkWrite(errors.Join(f.writer.Flush(), f.File.SyncData()))
}

// SyncTo only starts the writeback of what has left the buffer, so it never reports a full sync.
func (f *bufferedFile) SyncTo(length int64) (bool, error) {
	_, err := f.File.SyncTo(length)
	return false, f.checkWrite(err)
}

func (f *bufferedFile) Close() error {
	if f.writer == nil {
		return nil
	}
	err := errors.Join(f.writer.Flush(), f.File.Close())
	fileWriterPool.Put(f.writer)
	f.writer = nil
	return f.checkWrite(err)
}
