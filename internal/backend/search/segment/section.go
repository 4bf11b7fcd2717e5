package segment

import (
	"bytes"
	"math"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// maxResidentBytes is the size up to which an array stays on the heap, such as the terms of a column with few values.
// It is part of FormatV2.
const maxResidentBytes = 512

// section is one array of a segment.
type section struct {
	// window is the bytes from windowStart on that are in memory. It is not nil, since an empty string is not NULL.
	window []byte
	// offset is from the start of the segment.
	offset, size, windowStart int32
	// isResident means that window is the whole array for as long as the segment exists.
	isResident bool
}

func newResidentSection(contents []byte) section {
	if contents == nil {
		contents = []byte{}
	}
	return section{window: contents, size: int32(len(contents)), isResident: true}
}

func (s *section) read(r *Reader, start, size int) []byte {
	if i := start - int(s.windowStart); i >= 0 && i+size <= len(s.window) {
		return s.window[i : i+size]
	}
	return r.readSection(s, start, size)
}

func (s *section) readAll(r *Reader) []byte { return s.read(r, 0, int(s.size)) }

// preload moves the window, which is valid as long as r's other results. s must be a copy that only r uses.
func (s *section) preload(r *Reader, start, size int) {
	if !s.isResident {
		s.window, s.windowStart = r.readSection(s, start, size), int32(start)
	}
}

// sectionWriter writes sizes and other scalars to the embedded Writer, and large arrays to arrays.
// In FormatV1 both are the same Writer.
type sectionWriter struct {
	*wire.Writer
	arrays *wire.Writer
}

// allocateSection appends an array with arbitrary contents. The result is valid until the next write.
func (w sectionWriter) allocateSection(size int) []byte {
	out := w.arrays
	if size <= maxResidentBytes {
		out = w.Writer
	}
	start := len(out.Buffer)
	out.Buffer = slices.Grow(out.Buffer, size)[:start+size]
	return out.Buffer[start:]
}

// sectionParser reads what a sectionWriter wrote.
type sectionParser struct {
	*wire.Reader
	// isInline means that the Reader has the large arrays too, and ends at arraysEnd.
	isInline bool
	// data is the whole segment if that stays in memory, and otherwise nil.
	data                  []byte
	nextOffset, arraysEnd int
}

// newResidentParser returns a parser for what a sectionWriter wrote to one Writer. Its sections alias in.
func newResidentParser(in *wire.Reader) *sectionParser {
	return &sectionParser{Reader: in, isInline: true, data: []byte{}}
}

func (p *sectionParser) parseSection(size int) section {
	offset := p.nextOffset
	switch {
	case size > math.MaxInt32:
		p.Fail()
	case p.isInline && p.data != nil, !p.isInline && size <= maxResidentBytes:
		return newResidentSection(p.Raw(size))
	case size <= maxResidentBytes:
		return newResidentSection(bytes.Clone(p.Raw(size)))
	case p.isInline:
		offset = p.arraysEnd - p.Len()
		p.Raw(size)
	case size > p.arraysEnd-offset:
		p.Fail()
	default:
		if p.nextOffset += size; p.data != nil {
			return newResidentSection(p.data[offset:p.nextOffset])
		}
	}
	return section{window: []byte{}, offset: int32(offset), size: int32(size)}
}
