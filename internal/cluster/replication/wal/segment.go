package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// A segment file is a header and then frames, all little-endian:
//
//	header: magic[4] version[4] sequence[4] previousEnd[4] salt[8] crc[4]
//	frame:  salt[8] length[4] crc[4] payload[length]
//
// The salt is random per use of the file, so frames left in a recycled file are
// never valid. Each frame is synced before the next is written, so only the last
// frame of the last segment can be torn. previousEnd seals the previous segment.
const (
	magic              = "TSWL"
	formatVersion      = 1
	segmentHeaderBytes = 28
	frameHeaderBytes   = 16

	segmentSuffix = ".wal"
	freeSuffix    = ".free"
	// maxZeroedFrameBytes is the mean frame size above which zeroing a segment costs the disk more than it saves the commits.
	maxZeroedFrameBytes = 64 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Position addresses one byte of the log.
type Position uint64

func newPosition(segment uint32, offset int) Position {
	return Position(segment)<<32 + Position(wire.ToUint32(offset))
}

// Segment returns the sequence number of the segment that holds p.
func (p Position) Segment() uint32 { return uint32(p >> 32) }

func (p Position) offset() int64 { return int64(uint32(p)) }

type segmentHeader struct {
	sequence    uint32
	previousEnd uint32
	salt        uint64
}

func (h segmentHeader) encode() []byte {
	data := binary.LittleEndian.AppendUint32([]byte(magic), formatVersion)
	data = binary.LittleEndian.AppendUint32(data, h.sequence)
	data = binary.LittleEndian.AppendUint32(data, h.previousEnd)
	data = binary.LittleEndian.AppendUint64(data, h.salt)
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

func decodeSegmentHeader(path string, data []byte) (segmentHeader, error) {
	if len(data) < segmentHeaderBytes || string(data[:4]) != magic {
		return segmentHeader{}, failure.New(failure.Corrupt, "%s is not a write-ahead log segment", path)
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != formatVersion {
		return segmentHeader{}, failure.New(failure.Corrupt, "%s has format version %d, and this release reads version %d", path, version, formatVersion)
	}
	if crc32.Checksum(data[:24], castagnoli) != binary.LittleEndian.Uint32(data[24:]) {
		return segmentHeader{}, failure.New(failure.Corrupt, "%s: header checksum mismatch", path)
	}
	return segmentHeader{
		sequence:    binary.LittleEndian.Uint32(data[8:]),
		previousEnd: binary.LittleEndian.Uint32(data[12:]),
		salt:        binary.LittleEndian.Uint64(data[16:]),
	}, nil
}

// sealFrame fills in the header at the start of frame.
func sealFrame(frame []byte, salt uint64) {
	binary.LittleEndian.PutUint64(frame, salt)
	binary.LittleEndian.PutUint32(frame[8:], wire.ToUint32(len(frame)-frameHeaderBytes))
	binary.LittleEndian.PutUint32(frame[12:], crc32.Checksum(frame[frameHeaderBytes:], castagnoli))
}

// decodeFrame returns the payload of the frame at the start of data, or nil if there is no valid frame.
func decodeFrame(data []byte, salt uint64) []byte {
	if len(data) < frameHeaderBytes || binary.LittleEndian.Uint64(data) != salt {
		return nil
	}
	length := int(binary.LittleEndian.Uint32(data[8:]))
	if length == 0 || length > len(data)-frameHeaderBytes {
		return nil
	}
	payload := data[frameHeaderBytes : frameHeaderBytes+length]
	if crc32.Checksum(payload, castagnoli) != binary.LittleEndian.Uint32(data[12:]) {
		return nil
	}
	return payload
}

func (l *Log) formatPath(sequence uint32, suffix string) string {
	return l.options.FS.PathJoin(l.options.Directory, fmt.Sprintf("%010d%s", sequence, suffix))
}

// startSegment makes sequence the segment being written. It recycles a free
// file if there is one, because a sync of overwritten blocks needs no file
// system journal commit. The file gets its name only after its header is durable.
func (l *Log) startSegment(sequence uint32) error {
	fs := l.options.FS
	path := l.formatPath(sequence, freeSuffix)
	l.collectZeroedFile()
	if count := len(l.freePaths); count > 0 {
		path, l.freePaths = l.freePaths[count-1], l.freePaths[:count-1]
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	header := segmentHeader{sequence: sequence, previousEnd: l.writtenEnd, salt: rand.Uint64() | 1}
	if _, err = file.WriteAt(header.encode(), 0); err == nil {
		err = file.SyncData()
	}
	if err == nil {
		err = fs.Rename(path, l.formatPath(sequence, segmentSuffix))
	}
	if err == nil {
		err = l.directory.Sync()
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.header, l.writtenEnd = file, header, segmentHeaderBytes
	l.frameCount = 0
	l.filesMutex.Lock()
	l.files[sequence] = file
	l.filesMutex.Unlock()
	return nil
}

// releaseSegments frees the segments below limit, oldest first, so that the
// remaining sequence numbers are contiguous after a crash at any point.
func (l *Log) releaseSegments(limit uint32) error {
	for ; l.oldestSegment < min(limit, l.header.sequence); l.oldestSegment++ {
		l.filesMutex.Lock()
		file := l.files[l.oldestSegment]
		delete(l.files, l.oldestSegment)
		l.filesMutex.Unlock()
		if err := file.Close(); err != nil {
			return err
		}
		path, freePath := l.formatPath(l.oldestSegment, segmentSuffix), l.formatPath(l.oldestSegment, freeSuffix)
		if err := l.options.FS.Rename(path, freePath); err != nil {
			return err
		}
		if err := l.directory.Sync(); err != nil {
			return err
		}
		// The rename may have replaced a file that a crash in startSegment left under this name.
		l.freePaths = slices.DeleteFunc(l.freePaths, func(path string) bool { return path == freePath })
		if len(l.freePaths) < l.options.MaxFreeSegments {
			l.freePaths = append(l.freePaths, freePath)
			continue
		}
		// Unlinking takes milliseconds, which must not delay the next frame.
		l.workers.Go(func() {
			if err := l.options.FS.Remove(freePath); err != nil {
				l.options.OnError(err)
			}
		})
	}
	return nil
}

// prepareSegment zeroes a file in the background if the log is growing and has
// none to recycle, so that no commit pays for allocating blocks or page cache.
func (l *Log) prepareSegment() {
	l.collectZeroedFile()
	isDue := int(l.writtenEnd) > l.options.SegmentBytes/4 && l.zeroedFor < l.header.sequence &&
		int(l.writtenEnd) < l.frameCount*maxZeroedFrameBytes
	if !isDue || len(l.freePaths) > 0 || l.zeroed != nil {
		return
	}
	zeroed := make(chan string, 1)
	l.zeroed, l.zeroedFor = zeroed, l.header.sequence
	path := l.formatPath(l.header.sequence, ".zeroed"+freeSuffix)
	l.workers.Go(func() {
		defer close(zeroed)
		// After an error the next segment is appended to, which reports a full disk by itself.
		if l.writeZeros(path) == nil {
			zeroed <- path
		} else {
			_ = l.options.FS.Remove(path)
		}
	})
}

func (l *Log) collectZeroedFile() {
	select {
	case path, isZeroed := <-l.zeroed:
		if l.zeroed = nil; isZeroed {
			l.freePaths = append(l.freePaths, path)
		}
	default:
	}
}

// writeZeros syncs in steps, so that the disk never has a whole segment queued ahead of a commit.
func (l *Log) writeZeros(path string) error {
	file, err := l.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	zeros := make([]byte, l.options.SegmentBytes/8+1)
	for offset := 0; offset < l.options.SegmentBytes && err == nil; offset += len(zeros) {
		if _, err = file.WriteAt(zeros, int64(offset)); err == nil {
			err = file.SyncData()
		}
	}
	return errors.Join(err, file.Close())
}
