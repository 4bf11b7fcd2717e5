package background

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minPacedBytes is the size below which a sync does not wait its turn, so that a manifest's is not delayed.
const minPacedBytes = 32 << 10

// pacedFS writes new files back to the disk as they grow, one piece at a time.
type pacedFS struct {
	vfs.FS
	pieceBytes int64
	// mutex is held while a piece is in the disk's queue.
	mutex sync.Mutex
}

// NewPacedFS returns an FS whose created files together have at most pieceBytes in the disk's queue. Otherwise a flush or
// a chunk queues megabytes at its sync, and every commit on that disk waits behind them. Files must be written in order.
// Files that are opened instead of created, as the write-ahead log's are, are not paced.
func NewPacedFS(fs vfs.FS, pieceBytes int) vfs.FS {
	return &pacedFS{FS: fs, pieceBytes: int64(pieceBytes)}
}

func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &pacedFile{File: file, fs: fs}, nil
}

func (fs *pacedFS) Unwrap() vfs.FS { return fs.FS }

type pacedFile struct {
	vfs.File
	fs *pacedFS
	// The disk has been sent sentBytes of the file's size.
	size, sentBytes int64
}

func (f *pacedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.grow(f.size+int64(count), err)
}

func (f *pacedFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	return count, f.grow(offset+int64(count), err)
}

// grow sends the whole pieces below end, unless the write failed with err.
func (f *pacedFile) grow(end int64, err error) error {
	for f.size = max(f.size, end); err == nil && f.size-f.sentBytes >= f.fs.pieceBytes; {
		err = f.writeBack(f.sentBytes + f.fs.pieceBytes)
	}
	return err
}

func (f *pacedFile) writeBack(end int64) error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.sentBytes = end
	// SyncTo waits for the writes that earlier calls started, and starts the others.
	isSynced, err := f.File.SyncTo(end)
	if err == nil && !isSynced {
		_, err = f.File.SyncTo(end)
	}
	return err
}

// SyncTo has nothing left to start.
func (f *pacedFile) SyncTo(int64) (bool, error) { return false, nil }

func (f *pacedFile) Sync() error { return f.finishAndSync(f.File.Sync) }

func (f *pacedFile) SyncData() error { return f.finishAndSync(f.File.SyncData) }

func (f *pacedFile) finishAndSync(sync func() error) error {
	if f.size-f.sentBytes >= minPacedBytes {
		if err := f.writeBack(f.size); err != nil {
			return err
		}
	}
	f.sentBytes = f.size
	return sync()
}
