package search

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// openFiles bounds the descriptors of a node's segment files, which can outnumber the process's limit.
// It closes a random file: queries visit the files in a cycle, so the least recently used one is needed next.
type openFiles struct {
	limit int
	mutex sync.Mutex
	files []*lazyFile
}

// lazyFile is an immutable file that is opened when it is read. It implements block.File.
type lazyFile struct {
	fs   vfs.FS
	path string
	set  *openFiles
	// mutex is held for reading during a read of handle, which is nil while the file is closed.
	mutex  sync.RWMutex
	handle vfs.File
}

func (f *lazyFile) GetPath() string { return f.path }

func (f *lazyFile) ReadAt(target []byte, offset int64) (int, error) {
	f.mutex.RLock()
	if f.handle != nil {
		defer f.mutex.RUnlock()
		return f.handle.ReadAt(target, offset)
	}
	f.mutex.RUnlock()
	// Read-ahead would fill the page cache with columns that no query reads.
	handle, err := f.fs.Open(f.path, vfs.RandomReadsOption)
	if err != nil {
		return 0, err
	}
	defer f.set.addHandle(f, handle)
	return handle.ReadAt(target, offset)
}

// replaceHandle reports whether the file was open.
func (f *lazyFile) replaceHandle(handle vfs.File) bool {
	f.mutex.Lock()
	previous := f.handle
	f.handle = handle
	f.mutex.Unlock()
	if previous != nil {
		_ = previous.Close() // It was only read.
	}
	return previous != nil
}

func (s *openFiles) addHandle(file *lazyFile, handle vfs.File) {
	if file.replaceHandle(handle) {
		return
	}
	s.mutex.Lock()
	if len(s.files) < s.limit {
		s.files = append(s.files, file)
		s.mutex.Unlock()
		return
	}
	slot := &s.files[rand.IntN(len(s.files))]
	evicted := *slot
	*slot = file
	s.mutex.Unlock()
	evicted.replaceHandle(nil)
}

// close must follow the last read.
func (f *lazyFile) close() {
	f.set.mutex.Lock()
	f.set.files = slices.DeleteFunc(f.set.files, func(open *lazyFile) bool { return open == f })
	f.set.mutex.Unlock()
	f.replaceHandle(nil)
}
