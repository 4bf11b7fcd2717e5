package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Visitor receives a run of whole records and the position of its first byte.
// records is reused after the call.
type Visitor func(records []byte, position Position) error

// replay visits every frame and leaves l.header and l.writtenEnd describing the last segment.
func (l *Log) replay(visit Visitor) error {
	fs := l.options.FS
	names, err := fs.List(l.options.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var data []byte
	for _, name := range names {
		path := fs.PathJoin(l.options.Directory, name)
		if strings.HasSuffix(name, freeSuffix) {
			l.freePaths = append(l.freePaths, path)
		}
		number, isSegment := strings.CutSuffix(name, segmentSuffix)
		sequence, err := strconv.ParseUint(number, 10, 32)
		if !isSegment || err != nil {
			continue
		}
		if data, err = l.loadSegment(path, uint32(sequence), data); err != nil {
			return err
		}
		if err := l.replaySegment(path, uint32(sequence), data, visit); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) loadSegment(path string, sequence uint32, buffer []byte) ([]byte, error) {
	file, err := l.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	l.files[sequence] = file
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	buffer = slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	if _, err := io.ReadFull(file, buffer); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	// After a process crash the last frame may be readable but not yet durable.
	return buffer, file.SyncData()
}

func (l *Log) replaySegment(path string, sequence uint32, data []byte, visit Visitor) error {
	header, err := decodeSegmentHeader(path, data)
	if err != nil {
		return err
	}
	previousPath := l.formatPath(sequence-1, segmentSuffix)
	switch {
	case header.sequence != sequence:
		return failure.New(failure.Corrupt, "%s holds segment %d", path, header.sequence)
	case l.header.sequence == 0:
		l.oldestSegment = sequence
	case l.header.sequence != sequence-1:
		return failure.New(failure.Corrupt, "%s is missing", previousPath)
	case l.writtenEnd != header.previousEnd:
		return failure.New(failure.Corrupt, "%s is valid up to offset %d, expected %d", previousPath, l.writtenEnd, header.previousEnd)
	}
	offset := segmentHeaderBytes
	for {
		payload := decodeFrame(data[offset:], header.salt)
		if payload == nil {
			break
		}
		if err := visit(payload, newPosition(sequence, offset+frameHeaderBytes)); err != nil {
			return failure.New(failure.Corrupt, "%s: frame at offset %d: %v", path, offset, err)
		}
		offset += frameHeaderBytes + len(payload)
	}
	// A frame was started after the invalid one, so the invalid one had been synced.
	if offset < len(data) && bytes.Contains(data[offset+1:], binary.LittleEndian.AppendUint64(nil, header.salt)) {
		return failure.New(failure.Corrupt, "%s: checksum mismatch in the frame at offset %d", path, offset)
	}
	l.header, l.writtenEnd = header, uint32(offset)
	return nil
}
