package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/backend/search/block"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Format is the magic with which a segment starts. Its size (8) follows, and it ends with a checksum (8).
type Format string

const (
	// FormatV1 has the contents in order, under one checksum. Opening it takes a read of all its bytes.
	FormatV1 Format = "TSSEG001"
	// FormatV2's checksum covers what follows the large arrays, which is all that Open reads:
	//
	//	magic | size | large arrays | checksums of the blocks so far | other contents | end of the arrays (8) | checksum
	FormatV2 Format = "TSSEG002"
)

const (
	magicBytes    = len(FormatV1)
	headerBytes   = magicBytes + 8
	checksumBytes = 8
	trailerBytes  = 8 + checksumBytes
)

var errMalformed = failure.New(failure.Corrupt, "the sections of the segment are malformed")

// encoding locates and identifies the bytes of a segment.
type encoding struct {
	format Format
	// file is nil for a segment in memory.
	file     block.File
	start    int64
	size     int
	checksum uint64
}

// finishEncoding completes the segment that begins at out[start]. metadata is empty in FormatV1.
func finishEncoding(out []byte, start int, format Format, metadata []byte) []byte {
	checkedStart := start
	if format == FormatV2 {
		checkedStart = len(out)
		arraysEnd := len(out) - start
		size := arraysEnd + block.ComputeChecksumsSize(arraysEnd) + len(metadata) + trailerBytes
		binary.LittleEndian.PutUint64(out[start+magicBytes:], uint64(size))
		out = append(block.AppendChecksums(out, out[start:]), metadata...)
		out = binary.LittleEndian.AppendUint64(out, uint64(arraysEnd))
	} else {
		binary.LittleEndian.PutUint64(out[start+magicBytes:], uint64(len(out)-start+checksumBytes))
	}
	return binary.LittleEndian.AppendUint64(out, xxh3.Hash(out[checkedStart:]))
}

// parseHeader returns the format and size of the segment that starts with header, and has at most availableBytes.
func parseHeader(header []byte, availableBytes int64) (encoding, error) {
	format := Format(header[:min(magicBytes, len(header))])
	if len(header) < headerBytes || format != FormatV1 && format != FormatV2 {
		return encoding{}, failure.New(failure.Corrupt, "the segment starts with %q; expected format %q or %q",
			format, FormatV1, FormatV2)
	}
	size := binary.LittleEndian.Uint64(header[magicBytes:])
	if size < uint64(headerBytes+trailerBytes) || size > uint64(min(availableBytes, math.MaxInt32)) {
		return encoding{}, failure.New(failure.Corrupt, "the segment declares %d bytes, and %d are present",
			size, availableBytes)
	}
	return encoding{format: format, size: int(size)}, nil
}

// findCheckedStart returns the offset from which the segment's own checksum covers it. tail is its last bytes.
func (e *encoding) findCheckedStart(tail []byte) (int, error) {
	if e.format == FormatV1 {
		return 0, nil
	}
	arraysEnd := binary.LittleEndian.Uint64(tail[len(tail)-trailerBytes:])
	if arraysEnd < uint64(headerBytes) || arraysEnd > uint64(e.size-trailerBytes) {
		return 0, errMalformed
	}
	return int(arraysEnd), nil
}

// Parse verifies and returns the consecutive segments that fill data, which they alias. Its errors are Corrupt.
func (l *Layout) Parse(data []byte) (segments []*Segment, err error) {
	for len(data) > 0 {
		encoded, err := parseHeader(data, int64(len(data)))
		if err != nil {
			return nil, err
		}
		contents := data[:encoded.size:encoded.size]
		checkedStart, err := encoded.findCheckedStart(contents)
		if err != nil {
			return nil, err
		}
		segment, checksums, err := l.parseSegment(encoded, contents[checkedStart:], contents)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(checksums, block.AppendChecksums(nil, contents[:checkedStart])) {
			return nil, failure.New(failure.Corrupt, "a block of the segment does not match its checksum")
		}
		segments, data = append(segments, segment), data[encoded.size:]
	}
	return segments, nil
}

// Open returns the consecutive segments that fill the size bytes of file. Its errors are Corrupt.
func (l *Layout) Open(file block.File, size int64, cache *block.Cache) (segments []*Segment, err error) {
	for start := int64(0); start < size; {
		header := make([]byte, min(int64(headerBytes), size-start))
		if err := block.ReadUnverified(file, header, start); err != nil {
			return nil, err
		}
		encoded, err := parseHeader(header, size-start)
		if err != nil {
			return nil, err
		}
		encoded.file, encoded.start = file, start
		segment, err := l.openSegment(encoded, cache)
		if err != nil {
			return nil, err
		}
		segments, start = append(segments, segment), start+int64(encoded.size)
	}
	return segments, nil
}

func (l *Layout) openSegment(encoded encoding, cache *block.Cache) (*Segment, error) {
	trailer, err := encoded.readTail(nil, trailerBytes)
	if err != nil {
		return nil, err
	}
	arraysEnd, err := encoded.findCheckedStart(trailer)
	if err != nil {
		return nil, err
	}
	checked, err := encoded.readTail(nil, encoded.size-arraysEnd)
	if err != nil {
		return nil, err
	}
	segment, checksums, err := l.parseSegment(encoded, checked, nil)
	if err != nil {
		return nil, err
	}
	if encoded.format == FormatV1 {
		arraysEnd, checksums = encoded.size, block.AppendChecksums(nil, checked)
	}
	segment.source = cache.NewSource(encoded.file, encoded.start, arraysEnd, checksums)
	return segment, nil
}

// readTail returns the last size bytes of the segment, unverified, in the storage of buffer.
func (e *encoding) readTail(buffer []byte, size int) ([]byte, error) {
	buffer = resize(buffer, size)
	return buffer, block.ReadUnverified(e.file, buffer, e.start+int64(e.size-size))
}

// Load reads a segment that Open returned into *buffer, verifies every byte, and returns a segment that aliases it.
func (s *Segment) Load(buffer *[]byte) (*Segment, error) {
	data, err := s.encoding.readTail(*buffer, s.encoding.size)
	var segments []*Segment
	if *buffer = data; err == nil {
		segments, err = s.layout.Parse(data)
	}
	if err == nil && segments[0].encoding.checksum != s.encoding.checksum {
		err = failure.New(failure.Corrupt, "the segment at offset %d was replaced by another", s.encoding.start)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.encoding.file.GetPath(), err)
	}
	return segments[0], nil
}

// parseSegment verifies and parses checked, the bytes from findCheckedStart on. data is as in sectionParser.
// It also returns the stored checksums of the blocks.
func (l *Layout) parseSegment(encoded encoding, checked, data []byte) (*Segment, []byte, error) {
	end := len(checked) - checksumBytes
	encoded.checksum = binary.LittleEndian.Uint64(checked[end:])
	if actual := xxh3.Hash(checked[:end]); actual != encoded.checksum {
		return nil, nil, failure.New(failure.Corrupt, "the segment has checksum %016x; expected %016x",
			actual, encoded.checksum)
	}
	in := &sectionParser{isInline: encoded.format == FormatV1, data: data, nextOffset: headerBytes}
	var checksums []byte
	if in.isInline {
		in.Reader, in.arraysEnd = wire.NewReader(checked[headerBytes:end]), end
	} else {
		in.Reader, in.arraysEnd = wire.NewReader(checked[:len(checked)-trailerBytes]), encoded.size-len(checked)
		checksums = in.Raw(block.ComputeChecksumsSize(in.arraysEnd))
	}
	if in.Uint64() != l.fingerprint {
		return nil, nil, failure.New(failure.Corrupt, "the segment was built for a different schema")
	}
	s := &Segment{layout: l, encoding: encoded}
	if !s.parseContents(in) {
		return nil, nil, errMalformed
	}
	return s, checksums, nil
}

func (s *Segment) parseContents(in *sectionParser) (isValid bool) {
	rowCount, format := int(in.Bounded(MaxRowCount)), s.encoding.format
	s.cellBytes = in.Int()
	keysReader := *in.Reader
	s.keys, s.keyTable = parseStrings(in), in.parseSection(computeTableSize(rowCount))
	s.shards, s.epochs, s.positions = parseIntegers(in, rowCount), parseIntegers(in, rowCount), parseIntegers(in, rowCount)
	s.tombstones.Decode(in.Reader)
	s.columns = make([]column, len(s.layout.parts))
	for _, index := range s.layout.indexed {
		s.columns[index] = parseColumn(in, format, s.layout.table.Columns()[index].Type, rowCount)
	}
	if format == FormatV2 {
		s.firstKey, s.lastKey, s.groups = in.Bytes(), in.Bytes(), parseGroups(in)
	}
	if in.Finish() != nil || rowCount == 0 || s.keys.count != rowCount || len(s.tombstones) > countWords(rowCount) {
		return false
	}
	return format == FormatV2 || s.copyOuterKeys(parseStrings(newResidentParser(&keysReader)))
}

// copyOuterKeys sets firstKey and lastKey from keys, which are resident, and reports whether their offsets are valid.
func (s *Segment) copyOuterKeys(keys storedStrings) bool {
	for _, row := range []int{0, keys.count - 1} {
		if keys.width < 0 {
			if start, end := keys.offsets.getPair(nil, row); start < 0 || start > end || end > int(keys.data.size) {
				return false
			}
		}
	}
	s.firstKey, s.lastKey = bytes.Clone(keys.get(nil, 0)), bytes.Clone(keys.get(nil, keys.count-1))
	return true
}
