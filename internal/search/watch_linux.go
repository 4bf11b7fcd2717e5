package search

import (
	"encoding/binary"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tablesplit/tablesplit/internal/failure"
)

// modificationWatch notices when another program writes to or truncates a segment file. A query reads the mapping in
// place, and cannot afford the checksums of all its segments. One system call after the query covers them all.
// If the kernel's limits refuse a watch, the scrubber still finds the damage, later.
type modificationWatch struct {
	mutex sync.Mutex
	// descriptor is the inotify instance, which is open while paths has an entry.
	descriptor int
	// paths is by watch descriptor.
	paths map[int]string
	err   error
}

// watchFile returns the function that ends the watch.
func (w *modificationWatch) watchFile(path string) (stop func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.paths) == 0 {
		descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			return func() {}
		}
		w.descriptor, w.paths = descriptor, map[int]string{}
	}
	// A refused watch has the number -1, which gets no events.
	number, _ := unix.InotifyAddWatch(w.descriptor, path, unix.IN_MODIFY)
	w.paths[number] = path
	return func() { w.removeWatch(number, path) }
}

func (w *modificationWatch) removeWatch(number int, path string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Hard links share a number, which belongs to the last of them.
	if w.paths[number] != path {
		return
	}
	w.readEvents()
	_, _ = unix.InotifyRmWatch(w.descriptor, uint32(number))
	if delete(w.paths, number); len(w.paths) == 0 {
		_ = unix.Close(w.descriptor)
	}
}

// checkFiles returns Corrupt if a watched file was modified before the call.
func (w *modificationWatch) checkFiles() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.readEvents()
	return w.err
}

func (w *modificationWatch) readEvents() {
	// The event of a watched file has no name, and starts with the watch descriptor and the mask.
	var event [unix.SizeofInotifyEvent]byte
	for len(w.paths) > 0 && w.err == nil {
		if _, err := unix.Read(w.descriptor, event[:]); err != nil {
			return
		}
		if binary.NativeEndian.Uint32(event[4:])&unix.IN_MODIFY != 0 {
			path := w.paths[int(binary.NativeEndian.Uint32(event[:]))]
			w.err = failure.New(failure.Corrupt, "the segment file %s was modified while in use", path)
		}
	}
}
