// Package wal is a checksummed write-ahead log in recycled segment files. All
// records appended during one sync share the next one.
package wal

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const maxReusedBufferBytes = 8 << 20

// Options configures a Log. All fields are required.
type Options struct {
	FS              vfs.FS
	Directory       string
	SegmentBytes    int
	MaxFreeSegments int
	// OnSync reports each write and sync.
	OnSync func(byteCount int, duration time.Duration)
	// OnError reports an I/O error. After a failed write no AfterSync callback runs.
	OnError func(error)
}

type frame struct {
	segment uint32
	wire.Writer
}

// Log is an open write-ahead log. Its methods are safe for concurrent use.
type Log struct {
	options   Options
	lock      io.Closer
	directory vfs.File
	wake      wait.Signal
	stop      chan struct{}
	workers   sync.WaitGroup

	mutex         sync.Mutex
	frames        []*frame
	spareFrames   []*frame
	callbacks     []func()
	appendSegment uint32
	appendOffset  int
	releaseLimit  uint32

	filesMutex sync.RWMutex
	files      map[uint32]vfs.File

	// The remaining fields belong to the writer goroutine.
	file          vfs.File
	header        segmentHeader
	writtenEnd    uint32
	frameCount    int
	oldestSegment uint32
	freePaths     []string
	// zeroed delivers the file that prepareSegment started during segment zeroedFor.
	zeroed    chan string
	zeroedFor uint32
}

// Open locks the existing options.Directory, replays its records and starts a new segment.
func Open(options Options, visit Visitor) (*Log, error) {
	l := &Log{
		options: options, files: map[uint32]vfs.File{}, oldestSegment: 1,
		wake: wait.NewSignal(), stop: make(chan struct{}),
	}
	var err error
	if l.lock, err = options.FS.Lock(options.FS.PathJoin(options.Directory, "LOCK")); err != nil {
		return nil, fmt.Errorf("lock %s: %w", options.Directory, err)
	}
	if l.directory, err = options.FS.OpenDir(options.Directory); err != nil {
		return nil, errors.Join(err, l.lock.Close())
	}
	if err = l.replay(visit); err == nil {
		err = l.startSegment(l.header.sequence + 1)
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	l.appendSegment, l.appendOffset = l.header.sequence, segmentHeaderBytes
	l.workers.Go(l.runWriter)
	return l, nil
}

// Append buffers one record, which is atomic across a crash. encode appends the
// record, which must not be empty, to w; w.Buffer[i] gets position origin+i.
func (l *Log) Append(encode func(w *wire.Writer, origin Position)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.appendOffset >= l.options.SegmentBytes {
		l.appendSegment, l.appendOffset = l.appendSegment+1, segmentHeaderBytes
	}
	if len(l.frames) == 0 || l.frames[len(l.frames)-1].segment != l.appendSegment {
		l.startFrame()
	}
	last := l.frames[len(l.frames)-1]
	start := l.appendOffset - len(last.Buffer)
	encode(&last.Writer, newPosition(l.appendSegment, start))
	l.appendOffset = start + len(last.Buffer)
}

func (l *Log) startFrame() {
	var next *frame
	if count := len(l.spareFrames); count > 0 {
		next, l.spareFrames = l.spareFrames[count-1], l.spareFrames[:count-1]
	} else {
		next = &frame{}
	}
	next.segment = l.appendSegment
	next.Buffer = append(next.Buffer[:0], make([]byte, frameHeaderBytes)...)
	l.frames = append(l.frames, next)
	l.appendOffset += frameHeaderBytes
}

// AfterSync starts to write the buffered records and calls callback once they
// are durable. Callbacks run in order on the writer goroutine and must not block.
func (l *Log) AfterSync(callback func()) {
	l.mutex.Lock()
	l.callbacks = append(l.callbacks, callback)
	l.mutex.Unlock()
	l.wake.Notify()
}

// Release frees the segments below limit once the buffered records are durable.
func (l *Log) Release(limit uint32) {
	l.mutex.Lock()
	l.releaseLimit = max(l.releaseLimit, limit)
	l.mutex.Unlock()
	l.wake.Notify()
}

// CurrentSegment returns the sequence number of the newest segment.
func (l *Log) CurrentSegment() uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.appendSegment
}

// ReadAt fills data from a position that is durable and not released.
func (l *Log) ReadAt(data []byte, position Position) error {
	l.filesMutex.RLock()
	defer l.filesMutex.RUnlock()
	file := l.files[position.Segment()]
	if file == nil {
		return fmt.Errorf("read %s: segment is not open", l.FormatPosition(position))
	}
	if _, err := file.ReadAt(data, position.offset()); err != nil {
		return fmt.Errorf("read %s: %w", l.FormatPosition(position), err)
	}
	return nil
}

// FormatPosition names the file and offset of position.
func (l *Log) FormatPosition(position Position) string {
	return fmt.Sprintf("%s at offset %d", l.formatPath(position.Segment(), segmentSuffix), position.offset())
}

// Close stops the writer. Records whose callback has not run may be lost.
func (l *Log) Close() error {
	close(l.stop)
	l.workers.Wait()
	err := l.directory.Close()
	for _, file := range l.files {
		err = errors.Join(err, file.Close())
	}
	return errors.Join(err, l.lock.Close())
}

func (l *Log) runWriter() {
	var frames []*frame
	var callbacks []func()
	for {
		select {
		case <-l.stop:
			return
		case <-l.wake:
		}
		l.mutex.Lock()
		for _, written := range frames {
			if len(l.spareFrames) < 2 && cap(written.Buffer) <= maxReusedBufferBytes {
				l.spareFrames = append(l.spareFrames, written)
			}
		}
		clear(frames)
		clear(callbacks)
		frames, l.frames = l.frames, frames[:0]
		callbacks, l.callbacks = l.callbacks, callbacks[:0]
		releaseLimit := l.releaseLimit
		l.mutex.Unlock()

		if err := l.writeFrames(frames); err != nil {
			l.options.OnError(fmt.Errorf("write to the log in %s: %w", l.options.Directory, err))
			return
		}
		for _, callback := range callbacks {
			callback()
		}
		l.prepareSegment()
		// One segment at a time, so that a long backlog does not delay new frames.
		if err := l.releaseSegments(min(releaseLimit, l.oldestSegment+1)); err != nil {
			l.options.OnError(fmt.Errorf("release a segment in %s: %w", l.options.Directory, err))
			return
		}
		if l.oldestSegment < min(releaseLimit, l.header.sequence) {
			l.wake.Notify()
		}
	}
}

func (l *Log) writeFrames(frames []*frame) error {
	for _, next := range frames {
		start := time.Now()
		if next.segment != l.header.sequence {
			if err := l.startSegment(next.segment); err != nil {
				return err
			}
		}
		sealFrame(next.Buffer, l.header.salt)
		if _, err := l.file.WriteAt(next.Buffer, int64(l.writtenEnd)); err != nil {
			return err
		}
		if !mutation.Enabled(mutation.Fsync) {
			if err := l.file.SyncData(); err != nil {
				return err
			}
		}
		l.writtenEnd += uint32(len(next.Buffer))
		l.frameCount++
		l.options.OnSync(len(next.Buffer), time.Since(start))
	}
	return nil
}
