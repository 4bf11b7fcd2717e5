package changelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minlz"
	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Reader reads a log in order. It is not safe for concurrent use.
type Reader struct {
	log      *Log
	position uint64
	page     wire.Writer

	// file is the open segment that starts after fileAfter, and offset is that of its next frame.
	file      vfs.File
	fileAfter uint64
	offset    int64
	frame     []byte
	loaded    block
}

// NewReader returns a Reader of the records after position.
func (l *Log) NewReader(position uint64) *Reader { return &Reader{log: l, position: position} }

// Position returns the position of the last record read.
func (r *Reader) Position() uint64 { return r.position }

// Close releases the reader's file.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close() // The file was only read.
		r.file = nil
	}
}

// ReadPage returns the encoding of the next change.Page, with no position above limit, or nil if there is no record yet.
// The result is valid until the next call. The error is Truncated if the log no longer has the next record.
func (r *Reader) ReadPage(limit uint64) ([]byte, error) {
	page, stored, err := r.readMemory(limit)
	if stored == nil {
		return page, err
	}
	if err := r.loadBlock(stored); err != nil {
		if start, _ := r.log.GetExtent(); r.position < start {
			return nil, r.newTruncatedError(start)
		}
		path := r.log.options.getSegmentPath(stored.after)
		return nil, fmt.Errorf("%w: %w", failure.New(failure.Corrupt, "read position %d from %s", r.position+1, path), err)
	}
	return r.encodePage(&r.loaded, min(limit, stored.through))
}

// readMemory returns the next page if it is in memory, and otherwise the segment that has it.
func (r *Reader) readMemory(limit uint64) ([]byte, *segment, error) {
	l := r.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit = min(limit, l.head)
	switch {
	case r.position < l.start:
		return nil, nil, r.newTruncatedError(l.start)
	case r.position >= limit:
		return nil, nil, nil
	// The first block may start with a jump.
	case r.position >= l.blocks[0].after, len(l.segments) == 0, r.position >= l.segments[len(l.segments)-1].through:
		r.Close()
		i := sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].getLastPosition() > r.position })
		page, err := r.encodePage(l.blocks[i], limit)
		return page, nil, err
	default:
		stored := l.segments[sort.Search(len(l.segments), func(i int) bool { return l.segments[i].through > r.position })]
		stored.through = min(stored.through, limit)
		return nil, &stored, nil
	}
}

func (r *Reader) newTruncatedError(start uint64) error {
	return failure.New(failure.Truncated, "the change log starts after position %d, so it no longer has position %d", start, r.position+1)
}

// encodePage returns the records of source from the reader's position through limit, and advances past them.
func (r *Reader) encodePage(source *block, limit uint64) ([]byte, error) {
	if r.position <= source.after && r.position != source.getPreviousPosition() {
		return nil, failure.New(failure.Truncated, "the change log has jumped over position %d", r.position)
	}
	through := min(limit, source.getLastPosition())
	var start uint32
	if r.position > source.after {
		start = source.ends[r.position-source.after-1]
	}
	r.page.Buffer = r.page.Buffer[:0]
	r.page.Uvarint(r.position)
	r.page.Uvarint(through)
	r.page.Uvarint(through - max(r.position, source.after))
	r.page.Raw(source.data[start:source.ends[through-source.after-1]])
	r.position = through
	return r.page.Buffer, nil
}

// loadBlock sets loaded to the block of stored that has the next record.
func (r *Reader) loadBlock(stored *segment) error {
	if r.file == nil || r.fileAfter != stored.after {
		if err := r.openSegment(stored.after); err != nil {
			return err
		}
	}
	for r.loaded.getLastPosition() <= r.position {
		if err := r.readAt(frameHeaderBytes, r.offset); err != nil {
			return err
		}
		through := binary.LittleEndian.Uint64(r.frame[8:]) + uint64(binary.LittleEndian.Uint32(r.frame[16:]))
		offset, size := r.offset, frameHeaderBytes+int64(binary.LittleEndian.Uint32(r.frame[20:]))
		if r.offset += size; r.offset > stored.byteCount {
			return fmt.Errorf("the frame at offset %d ends after the file", offset)
		}
		if through <= r.position {
			continue
		}
		if err := r.readAt(int(size), offset); err != nil {
			return err
		}
		if err := r.loaded.decodeFrame(r.frame); err != nil {
			return fmt.Errorf("the frame at offset %d: %w", offset, err)
		}
	}
	if previous := r.loaded.getPreviousPosition(); previous > r.position {
		return fmt.Errorf("the next frame starts after position %d", previous)
	}
	return nil
}

func (r *Reader) openSegment(after uint64) (err error) {
	r.Close()
	if r.file, err = r.log.options.FS.Open(r.log.options.getSegmentPath(after)); err != nil {
		r.file = nil
		return err
	}
	r.fileAfter, r.offset = after, int64(len(segmentMagic))
	r.loaded.after, r.loaded.ends = 0, r.loaded.ends[:0]
	if err = r.readAt(len(segmentMagic), 0); err == nil && string(r.frame) != segmentMagic {
		err = fmt.Errorf("the format is %q, expected %q", r.frame, segmentMagic)
	}
	return err
}

func (r *Reader) readAt(size int, offset int64) error {
	r.frame = slices.Grow(r.frame[:0], size)[:size]
	_, err := io.ReadFull(io.NewSectionReader(r.file, offset, int64(size)), r.frame)
	return err
}

// decodeFrame sets b to the contents of a frame of at least frameHeaderBytes.
func (b *block) decodeFrame(frame []byte) (err error) {
	if xxh3.Hash(frame[8:]) != binary.LittleEndian.Uint64(frame) {
		return errors.New("the checksum does not match")
	}
	b.after, b.ends = binary.LittleEndian.Uint64(frame[8:]), b.ends[:0]
	if frame[24] == 0 {
		b.data = append(b.data[:0], frame[frameHeaderBytes:]...)
	} else if b.data, err = minlz.Decode(b.data[:cap(b.data)], frame[frameHeaderBytes:]); err != nil {
		return err
	}
	in := wire.NewReader(b.data)
	for in.Len() > 0 {
		var record change.Record
		if record.Decode(in); record.Position != b.getLastPosition()+1 {
			return fmt.Errorf("a record has position %d, expected %d", record.Position, b.getLastPosition()+1)
		}
		b.ends = append(b.ends, uint32(len(b.data)-in.Len()))
	}
	return in.Err()
}
