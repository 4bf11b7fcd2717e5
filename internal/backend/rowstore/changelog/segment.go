package changelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minlz"
	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// A segment file is named after the position before its first record. It has segmentMagic and then one frame per block:
//
//	checksum of the rest of the frame (8) | after (8) | record count (4) | payload length (4) | is compressed (1) | payload
//
// A segment ends where the next one starts. It may have later frames, or a torn one, from before a crash.
const (
	// segmentMagic ends with the format version.
	segmentMagic     = "TSCLOG\x00\x01"
	segmentSuffix    = ".segment"
	frameHeaderBytes = 25
	maxSegmentBytes  = 64 << 20
	// segmentsPerLimit is how many segments cover Options.ByteLimit or Options.Retention, and so how precisely they hold.
	segmentsPerLimit = 8
)

type segment struct {
	after, through uint64
	byteCount      int64
	writtenAt      time.Time
}

type segmentWriter struct {
	// file is the last segment, or nil if the next block starts a new one.
	file      vfs.File
	createdAt time.Time
	isDirty   bool
	// err is the first error, after which nothing is written.
	err error
}

var framePool = sync.Pool{New: func() any { return new([]byte) }}

func (o *Options) getSegmentPath(after uint64) string {
	return o.FS.PathJoin(o.Directory, fmt.Sprintf("%020d%s", after, segmentSuffix))
}

func (o *Options) getSegmentBytes() int64 { return min(maxSegmentBytes, o.ByteLimit/segmentsPerLimit) }

// loadSegments returns the segments with records through head, and deletes the others.
func loadSegments(options Options, head uint64) ([]segment, error) {
	if err := fsutil.CreateDirectory(options.FS, options.Directory); err != nil {
		return nil, err
	}
	names, err := options.FS.List(options.Directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var segments []segment
	for _, name := range names {
		after, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
		if err != nil {
			continue
		}
		if after >= head {
			if err := fsutil.Remove(options.FS, options.getSegmentPath(after)); err != nil {
				return nil, err
			}
			continue
		}
		info, err := options.FS.Stat(options.getSegmentPath(after))
		if err == nil {
			err = checkFormatVersion(options.FS, options.getSegmentPath(after))
		}
		if err != nil {
			return nil, err
		}
		if len(segments) > 0 {
			segments[len(segments)-1].through = after
		}
		segments = append(segments, segment{after: after, through: head, byteCount: info.Size(), writtenAt: info.ModTime()})
	}
	return segments, nil
}

// checkFormatVersion refuses a segment of another release. A Reader reports any other damage when it reaches the segment.
func checkFormatVersion(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	const last = len(segmentMagic) - 1
	magic := make([]byte, len(segmentMagic))
	if _, readErr := io.ReadFull(file, magic); readErr == nil && string(magic[:last]) == segmentMagic[:last] && magic[last] != segmentMagic[last] {
		err = failure.New(failure.Corrupt, "%s has format version %d, and this release reads version %d",
			path, magic[last], segmentMagic[last])
	}
	return errors.Join(err, file.Close())
}

func appendFrame(frame []byte, sealed *block) []byte {
	start := len(frame)
	frame = slices.Grow(frame, frameHeaderBytes+len(sealed.data)+16)[:start+frameHeaderBytes]
	header := frame[start:]
	// Encode fails only for a block above minlz.MaxBlockSize, which is stored as it is.
	payload, err := minlz.Encode(frame[len(frame):cap(frame)], sealed.data, minlz.LevelFastest)
	if header[24] = 1; err != nil {
		payload, header[24] = sealed.data, 0
	}
	binary.LittleEndian.PutUint64(header[8:], sealed.after)
	binary.LittleEndian.PutUint32(header[16:], uint32(len(sealed.ends)))
	binary.LittleEndian.PutUint32(header[20:], wire.ToUint32(len(payload)))
	frame = append(frame, payload...)
	binary.LittleEndian.PutUint64(frame[start:], xxh3.Hash(frame[start+8:]))
	return frame
}

// writeBlock appends a frame to the last segment. The caller holds fileMutex.
func (l *Log) writeBlock(sealed *block) error {
	buffer := framePool.Get().(*[]byte)
	defer framePool.Put(buffer)
	*buffer = (*buffer)[:0]
	if l.writer.file == nil {
		if err := l.createSegment(sealed.getPreviousPosition()); err != nil {
			return err
		}
		*buffer = append(*buffer, segmentMagic...)
	}
	*buffer = appendFrame(*buffer, sealed)
	l.writer.isDirty = true
	if _, err := l.writer.file.Write(*buffer); err != nil {
		return fmt.Errorf("write the change log in %s: %w", l.options.Directory, err)
	}
	l.mutex.Lock()
	last := &l.segments[len(l.segments)-1]
	last.through, last.writtenAt = sealed.getLastPosition(), time.Now()
	last.byteCount += int64(len(*buffer))
	isFull := last.byteCount >= l.options.getSegmentBytes()
	l.mutex.Unlock()
	if !isFull {
		return nil
	}
	if err := l.writer.closeSegment(); err != nil {
		return err
	}
	return l.options.Budget.enforceLimits()
}

func (l *Log) createSegment(after uint64) error {
	file, err := l.options.FS.Create(l.options.getSegmentPath(after), "change-log")
	if err != nil {
		return fmt.Errorf("create a change log segment: %w", err)
	}
	l.writer.file, l.writer.createdAt = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20}), time.Now()
	l.mutex.Lock()
	l.segments = append(l.segments, segment{after: after, through: after})
	l.mutex.Unlock()
	return fsutil.SyncDirectory(l.options.FS, l.options.Directory)
}

func (w *segmentWriter) sync() error {
	if w.isDirty && w.err == nil {
		w.isDirty, w.err = false, w.file.SyncData()
	}
	return w.err
}

func (w *segmentWriter) closeSegment() error {
	if w.file != nil {
		w.err, w.file = errors.Join(w.sync(), w.file.Close()), nil
	}
	return w.err
}

// Truncate deletes the records that are older than Options.Retention and have positions through hold. Call it periodically.
func (l *Log) Truncate(hold uint64) error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	maxAge := l.options.Retention / segmentsPerLimit
	l.mutex.Lock()
	l.hold = hold
	isOld := len(l.blocks[len(l.blocks)-1].ends) > 0 && time.Since(l.openedAt) >= maxAge
	l.mutex.Unlock()
	if isOld || l.writer.file != nil && time.Since(l.writer.createdAt) >= maxAge {
		if err := errors.Join(l.writeAllBlocks(), l.writer.closeSegment()); err != nil {
			return err
		}
	}
	if err := l.deleteExpiredSegments(); err != nil {
		return err
	}
	// enforceLimits measures every log, and deletes nothing unless one exceeds its ByteLimit. That log's Truncate calls it.
	if usage := l.measureUsage(); !usage.canShrink || usage.byteCount <= l.options.ByteLimit {
		return nil
	}
	return l.options.Budget.enforceLimits()
}

// deleteExpiredSegments deletes the oldest closed segments while they are expired and not held. The caller holds fileMutex.
func (l *Log) deleteExpiredSegments() error {
	l.options.Budget.mutex.Lock()
	defer l.options.Budget.mutex.Unlock()
	for {
		l.mutex.Lock()
		hasClosedSegment := len(l.segments) > 1 || len(l.segments) == 1 && l.writer.file == nil
		isExpired := hasClosedSegment && l.segments[0].through <= l.hold && time.Since(l.segments[0].writtenAt) >= l.options.Retention
		l.mutex.Unlock()
		if !isExpired {
			return nil
		}
		if err := l.deleteOldestSegment(); err != nil {
			return err
		}
	}
}
