package admission

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// minRunBytes is the consecutive reads that tell a scan from lookups. Pebble also calls Prefetch for a sorted batch
	// of lookups, whose blocks must enter the page cache, and which would use a small part of each window.
	minRunBytes = 24 << 10
	// An entry of readaheadFile.runs is an offset above runLengthBits of length.
	runLengthBits = 16
)

// readaheadFile is an immutable file of a readaheadFS.
type readaheadFile struct {
	vfs.File
	fs      *readaheadFS
	windows []*window
	// hasWindows spares a lookup the mutex while nothing scans the file.
	hasWindows atomic.Bool
	reads      sync.WaitGroup
	// runs is a hash table of the offsets at which recent reads ended, each with the consecutive bytes read before it.
	runs [31]atomic.Int64

	// mapping, which is nil if mmap has failed, serves only mincore. No page of it is touched.
	mapOnce sync.Once
	mapping []byte
}

// Prefetch also starts the following window once length has grown to windowBytes, so that a long scan never waits.
func (f *readaheadFile) Prefetch(offset, length int64) error {
	if existing := f.fs.acquireWindow(f, offset); existing != nil {
		f.fs.releaseWindow(existing, false)
	} else if f.getRunBytes(offset) < minRunBytes {
		return nil
	}
	f.mapOnce.Do(f.createMapping)
	if f.mapping == nil || f.fs.isUnsupported.Load() {
		return f.File.Prefetch(offset, length)
	}
	end := min(offset+length+length/windowBytes*windowBytes, int64(len(f.mapping)))
	for start := offset &^ (directAlignment - 1); start < end; {
		if existing := f.fs.acquireWindow(f, start); existing != nil {
			start = existing.end
			f.fs.releaseWindow(existing, false)
			continue
		}
		windowEnd := min(start+windowBytes, (end+directAlignment-1)&^(directAlignment-1))
		if !f.isCached(start, min(windowEnd, end)) {
			f.fs.addWindow(f, start, windowEnd)
		}
		start = windowEnd
	}
	return nil
}

func (f *readaheadFile) createMapping() {
	if info, err := f.Stat(); err == nil {
		f.mapping, _ = unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_NONE, unix.MAP_SHARED)
	}
}

// isCached reports whether the page cache has all of [start, end), which is at most a window.
func (f *readaheadFile) isCached(start, end int64) bool {
	pageBytes := int64(os.Getpagesize())
	start -= start % pageBytes
	var states [windowBytes/directAlignment + 1]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&f.mapping[start])), uintptr(end-start), uintptr(unsafe.Pointer(&states[0])))
	pageCount := (end - start + pageBytes - 1) / pageBytes
	return errno == 0 && !slices.ContainsFunc(states[:pageCount], func(state byte) bool { return state&1 == 0 })
}

// getRunBytes returns how many consecutive bytes before end were just read, up to minRunBytes.
func (f *readaheadFile) getRunBytes(end int64) int64 {
	if run := f.runs[uint64(end)%uint64(len(f.runs))].Load(); run>>runLengthBits == end {
		return run % (1 << runLengthBits)
	}
	return 0
}

func (f *readaheadFile) ReadAt(data []byte, offset int64) (int, error) {
	end, runBytes := offset+int64(len(data)), f.getRunBytes(offset)+int64(len(data))
	f.runs[uint64(end)%uint64(len(f.runs))].Store(end<<runLengthBits | min(runBytes, minRunBytes))
	copiedCount := 0
	for copiedCount < len(data) {
		count := f.copyFromWindow(data[copiedCount:], offset+int64(copiedCount))
		if count == 0 {
			count, err := f.File.ReadAt(data[copiedCount:], offset+int64(copiedCount))
			return copiedCount + count, err
		}
		copiedCount += count
	}
	return copiedCount, nil
}

func (f *readaheadFile) copyFromWindow(data []byte, offset int64) int {
	found := f.fs.acquireWindow(f, offset)
	if found == nil {
		return 0
	}
	<-found.filled
	remaining := found.buffer[min(offset-found.start, found.validBytes):found.validBytes]
	count := copy(data, remaining)
	f.fs.releaseWindow(found, count == len(remaining))
	return count
}

func (f *readaheadFile) Close() error {
	// A read that opened the descriptor after this could get another file.
	f.reads.Wait()
	f.fs.mutex.Lock()
	for len(f.windows) > 0 {
		f.fs.evictLocked(f.windows[0])
	}
	f.fs.mutex.Unlock()
	if f.mapping != nil {
		_ = unix.Munmap(f.mapping) // It fails only for an invalid address.
		f.mapping = nil
	}
	return f.File.Close()
}
