package priority

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// minPacedBytes is the size below which a sync does not wait its turn, so that a manifest's is not delayed.
const minPacedBytes = 32 << 10

// pacedFS writes new files back to the disk as they grow, one piece at a time.
type pacedFS struct {
	vfs.FS
	pieceBytes int64

	// mutex guards queued, the file whose piece may still be in the disk's queue, and each file's err.
	mutex  sync.Mutex
	queued *pacedFile
	// shrinkMutex is held while a removed file is truncated. removedCount is the files that wait for it.
	shrinkMutex  sync.Mutex
	removedCount atomic.Int32
}

// NewPacedFS returns an FS whose created files together have at most pieceBytes in the disk's queue. Otherwise a flush or
// a chunk queues megabytes at its sync, and every commit on that disk waits behind them. Files must be written in order.
// Files that are opened instead of created, as the write-ahead log's are, are not paced. fs must be the operating system's.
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
	// The disk has been sent sentBytes of the file's size, the last piece from queuedOffset on.
	size, sentBytes, queuedOffset int64
	isPaced                       bool
	// err is the first failed write-back. The kernel reports it only once, so a later sync would succeed.
	err error
}

func (f *pacedFile) Write(data []byte) (int, error) {
	return f.writePieces(data, f.size, func(piece []byte, _ int64) (int, error) { return f.File.Write(piece) })
}

func (f *pacedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writePieces(data, offset, f.File.WriteAt)
}

// writePieces makes no write that crosses the end of a piece. The kernel would cache it in one large page, and write that back whole.
func (f *pacedFile) writePieces(data []byte, offset int64, write func([]byte, int64) (int, error)) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var count int
		rest := data[writtenCount:]
		count, err = write(rest[:min(int64(len(rest)), f.fs.pieceBytes-offset%f.fs.pieceBytes)], offset)
		writtenCount, offset = writtenCount+count, offset+int64(count)
		if f.size = max(f.size, offset); err == nil && offset%f.fs.pieceBytes == 0 && offset > f.sentBytes {
			err = f.writeBack(offset)
		}
	}
	return writtenCount, err
}

// writeBack starts to write the file through end, once the previous piece of any file is written.
func (f *pacedFile) writeBack(end int64) error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.fs.waitForQueuedPiece()
	f.recordError(unix.SyncFileRange(int(f.Fd()), f.sentBytes, end-f.sentBytes, unix.SYNC_FILE_RANGE_WRITE))
	f.fs.queued, f.queuedOffset, f.sentBytes, f.isPaced = f, f.sentBytes, end, true
	return f.err
}

func (fs *pacedFS) waitForQueuedPiece() {
	if f := fs.queued; f != nil {
		f.recordError(unix.SyncFileRange(int(f.Fd()), f.queuedOffset, f.sentBytes-f.queuedOffset, unix.SYNC_FILE_RANGE_WAIT_BEFORE))
		fs.queued = nil
	}
}

// recordError ignores the errors of a kernel or a sandbox that lacks the system call.
func (f *pacedFile) recordError(err error) {
	if f.err == nil && !errors.Is(err, unix.ENOSYS) && !errors.Is(err, unix.EPERM) && !errors.Is(err, unix.EINVAL) {
		f.err = os.NewSyscallError("sync_file_range", err)
	}
}

// finishWriteBack returns the file's error, after which no other goroutine uses the file.
func (f *pacedFile) finishWriteBack() error {
	if !f.isPaced {
		return nil
	}
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.fs.queued == f {
		f.fs.waitForQueuedPiece()
	}
	return f.err
}

// SyncTo has nothing left to start.
func (f *pacedFile) SyncTo(int64) (bool, error) { return false, nil }

func (f *pacedFile) Sync() error { return f.finishAndSync(f.File.Sync) }

func (f *pacedFile) SyncData() error { return f.finishAndSync(f.File.SyncData) }

func (f *pacedFile) finishAndSync(sync func() error) error {
	if f.size-f.sentBytes >= minPacedBytes {
		_ = f.writeBack(f.size) // finishWriteBack returns the error.
	}
	if err := f.finishWriteBack(); err != nil {
		return err
	}
	f.sentBytes = f.size
	return sync()
}

func (f *pacedFile) Close() error { return errors.Join(f.finishWriteBack(), f.File.Close()) }
