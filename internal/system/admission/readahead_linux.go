package admission

import (
	"container/list"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// windowBytes is Pebble's largest readahead. A disk reads it in a fraction of a millisecond.
	windowBytes = 256 << 10
	// directAlignment is a multiple of the logical block size of any common disk.
	directAlignment = 4096
	// maxDirectReadCount bounds the windows in the disk's queue, behind which a lookup's read would wait.
	maxDirectReadCount = 4
)

// readaheadFS keeps sequential reads out of the page cache, where they would evict what the application reads.
// Pebble calls Prefetch in a scan or a compaction. Unless the page cache has those bytes, they are read with
// O_DIRECT into a window, from which ReadAt copies them. Whatever no window has, or fails to get, is read as usual.
type readaheadFS struct {
	vfs.FS
	readSlots chan struct{}
	// isUnsupported is set once the file system has refused O_DIRECT.
	isUnsupported atomic.Bool

	// mutex guards the rest, and each file's windows.
	mutex       sync.Mutex
	freeBuffers [][]byte
	// windows has the least recently used one first.
	windows list.List
}

// window is a part of an immutable file.
type window struct {
	file       *readaheadFile
	start, end int64
	buffer     []byte
	// filled is closed when the read has ended, after which buffer has validBytes from start.
	filled     chan struct{}
	validBytes int64
	// referenceCount counts the read, each copy in progress, and element unless that is nil.
	referenceCount int
	element        *list.Element
}

// NewReadaheadFS returns an FS that reads ahead into up to memoryBytes of its own memory instead of the page cache.
// That applies to files opened with vfs.RandomReadsOption, which must not change. fs must be the operating system's.
func NewReadaheadFS(fs vfs.FS, memoryBytes int) vfs.FS {
	// The mapping is aligned, and costs nothing until it is used. It lasts as long as the process.
	memory, err := unix.Mmap(-1, 0, memoryBytes/windowBytes*windowBytes,
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return fs
	}
	return &readaheadFS{
		FS: fs, readSlots: make(chan struct{}, maxDirectReadCount),
		freeBuffers: slices.Collect(slices.Chunk(memory, windowBytes)),
	}
}

func (fs *readaheadFS) Unwrap() vfs.FS { return fs.FS }

func (fs *readaheadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !slices.Contains(options, vfs.RandomReadsOption) {
		return file, err
	}
	return &readaheadFile{File: file, fs: fs}, nil
}

// addWindow starts to read [start, end) of file, unless every buffer is in use.
func (fs *readaheadFS) addWindow(file *readaheadFile, start, end int64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if len(fs.freeBuffers) == 0 && fs.windows.Len() > 0 {
		fs.evictLocked(fs.windows.Front().Value.(*window))
	}
	last := len(fs.freeBuffers) - 1
	if last < 0 {
		return
	}
	added := &window{
		file: file, start: start, end: end, buffer: fs.freeBuffers[last],
		filled: make(chan struct{}), referenceCount: 2,
	}
	fs.freeBuffers, added.element = fs.freeBuffers[:last], fs.windows.PushBack(added)
	file.windows = append(file.windows, added)
	file.hasWindows.Store(true)
	file.reads.Go(func() {
		fs.readSlots <- struct{}{}
		count, err := readDirect(file.Fd(), added.buffer[:end-start], start)
		<-fs.readSlots
		if errors.Is(err, unix.EINVAL) || errors.Is(err, os.ErrNotExist) {
			fs.isUnsupported.Store(true)
		}
		added.validBytes = int64(max(count, 0))
		close(added.filled)
		fs.releaseWindow(added, false)
	})
}

// readDirect opens the file again, because O_DIRECT on descriptor would apply to the lookups too.
func readDirect(descriptor uintptr, buffer []byte, offset int64) (int, error) {
	path := "/proc/self/fd/" + strconv.Itoa(int(descriptor))
	direct, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(direct)
	return unix.Pread(direct, buffer, offset)
}

// acquireWindow returns the window of file that has offset, or nil.
func (fs *readaheadFS) acquireWindow(file *readaheadFile, offset int64) *window {
	if !file.hasWindows.Load() {
		return nil
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, found := range file.windows {
		if found.start <= offset && offset < found.end {
			found.referenceCount++
			fs.windows.MoveToBack(found.element)
			return found
		}
	}
	return nil
}

func (fs *readaheadFS) releaseWindow(released *window, isConsumed bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if isConsumed && released.element != nil {
		fs.evictLocked(released)
	}
	fs.dereferenceLocked(released)
}

func (fs *readaheadFS) evictLocked(evicted *window) {
	file := evicted.file
	fs.windows.Remove(evicted.element)
	file.windows = slices.DeleteFunc(file.windows, func(other *window) bool { return other == evicted })
	file.hasWindows.Store(len(file.windows) > 0)
	evicted.element = nil
	fs.dereferenceLocked(evicted)
}

func (fs *readaheadFS) dereferenceLocked(released *window) {
	if released.referenceCount--; released.referenceCount == 0 {
		fs.freeBuffers = append(fs.freeBuffers, released.buffer)
	}
}
