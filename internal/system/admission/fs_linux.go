package admission

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// minPacedBytes is the size below which a sync does not wait its turn, so that a manifest's is not delayed.
const minPacedBytes = 32 << 10

// classesByCategory lacks flushes and logs, which the application's writes wait for.
var classesByCategory = map[vfs.DiskWriteCategory]Class{
	BulkCategory: Bulk, UrgentCategory: Urgent, CompactionCategory: Compaction, "pebble-blob-file-rewrite": Compaction,
}

// pacedFS writes new files back to the disk as they grow, one piece at a time.
type pacedFS struct {
	vfs.FS
	pieceBytes int64
	// diskLock is nil if no other process takes part.
	diskLock *DiskLock

	// queueSlot is full while a piece is being written back.
	queueSlot chan struct{}
	// shrinkMutex is held while a removed file is truncated. removedCount is the files that wait for it.
	shrinkMutex  sync.Mutex
	removedCount atomic.Int32
}

// NewPacedFS returns an FS whose created files together have at most pieceBytes in the disk's queue. Otherwise a flush
// or a chunk queues megabytes at its sync, and every commit on that disk waits behind them. Files must be written in
// order. Files that are opened instead of created, as the write-ahead log's are, are not paced. fs must be the
// operating system's. Unless diskLock is nil, each piece is written under it.
func NewPacedFS(fs vfs.FS, pieceBytes int, diskLock *DiskLock) vfs.FS {
	return &pacedFS{FS: fs, pieceBytes: int64(pieceBytes), diskLock: diskLock, queueSlot: make(chan struct{}, 1)}
}

func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &pacedFile{File: file, fs: fs, category: category}, nil
}

func (fs *pacedFS) Unwrap() vfs.FS { return fs.FS }

type pacedFile struct {
	vfs.File
	fs       *pacedFS
	category vfs.DiskWriteCategory
	// The disk has been sent sentBytes of the file's size.
	size, sentBytes int64
	// written, unless nil, delivers the result of the last piece.
	written chan error
	// err is the first failed write-back. The kernel reports it only once, so a later sync would succeed.
	err error
}

func (f *pacedFile) Write(data []byte) (int, error) {
	return f.writePieces(data, f.size, func(piece []byte, _ int64) (int, error) { return f.File.Write(piece) })
}

func (f *pacedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writePieces(data, offset, f.File.WriteAt)
}

// writePieces makes no write that crosses the end of a piece. The kernel would cache it in one large page, and write
// that back whole.
func (f *pacedFile) writePieces(
	data []byte, offset int64, write func([]byte, int64) (int, error),
) (writtenCount int, err error) {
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
	if err := f.finishWriteBack(); err != nil {
		return err
	}
	if class, isBackground := classesByCategory[f.category]; isBackground {
		_ = admitBytes(context.Background(), resourceDiskWrite, class, int(end-f.sentBytes)) // The context never ends.
	}
	f.fs.queueSlot <- struct{}{}
	start, written := f.sentBytes, make(chan error, 1)
	f.sentBytes, f.written = end, written
	go func() {
		unlock := f.fs.diskLock.lock()
		err := unix.SyncFileRange(int(f.Fd()), start, end-start,
			unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
		unlock()
		<-f.fs.queueSlot
		written <- err
	}()
	return nil
}

// finishWriteBack waits for the file's last piece, and returns the file's error.
func (f *pacedFile) finishWriteBack() error {
	if f.written != nil {
		// A kernel or a sandbox may lack the system call.
		err := <-f.written
		if !errors.Is(err, unix.ENOSYS) && !errors.Is(err, unix.EPERM) && !errors.Is(err, unix.EINVAL) {
			f.err = os.NewSyscallError("sync_file_range", err)
		}
		f.written = nil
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
