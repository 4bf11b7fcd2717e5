package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// packedIntegers is an array of offsets from a base, each in the fewest bytes that the largest needs.
// Eight bytes of padding let every element be read with one load.
type packedIntegers struct {
	base, mask uint64
	width      int
	data       section
}

func writeIntegers[T uint32 | uint64](out sectionWriter, values []T) {
	var low, high uint64
	if len(values) > 0 {
		low, high = findBounds(values)
	}
	writeBoundedIntegers(out, values, low, high)
}

func findBounds[T uint32 | uint64](values []T) (uint64, uint64) {
	low, high := values[0], values[0]
	for _, value := range values {
		low, high = min(low, value), max(high, value)
	}
	return uint64(low), uint64(high)
}

// writeBoundedIntegers is writeIntegers for values whose lowest and highest are known.
func writeBoundedIntegers[T uint32 | uint64](out sectionWriter, values []T, low, high uint64) {
	width := (bits.Len64(high-low) + 7) / 8
	out.Uvarint(low)
	out.Int(width)
	data := out.allocateSection(len(values)*width + 8)
	if width > 0 {
		for i, value := range values {
			binary.LittleEndian.PutUint64(data[i*width:], uint64(value)-low)
		}
	}
	clear(data[len(values)*width:])
}

func parseIntegers(in *sectionParser, count int) packedIntegers {
	base, width := in.Uvarint(), int(in.Bounded(8))
	return packedIntegers{base: base, mask: 1<<(8*width) - 1, width: width, data: in.parseSection(count*width + 8)}
}

func (p *packedIntegers) get(r *Reader, i int) uint64 {
	return p.base + binary.LittleEndian.Uint64(p.data.read(r, i*p.width, 8))&p.mask
}

// getPair returns elements i and i+1 with one read.
func (p *packedIntegers) getPair(r *Reader, i int) (int, int) {
	data := p.data.read(r, i*p.width, p.width+8)
	first, second := binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[p.width:])
	return int(p.base + first&p.mask), int(p.base + second&p.mask)
}

// load returns the elements from start up to end, numbered from 0.
func (p *packedIntegers) load(r *Reader, start, end int) integerSlice {
	return integerSlice{p.base, p.mask, p.width, p.data.read(r, start*p.width, (end-start)*p.width+8)}
}

func (p *packedIntegers) preload(r *Reader, start, end int) {
	p.data.preload(r, start*p.width, (end-start)*p.width+8)
}

// integerSlice is packedIntegers in memory, for inner loops.
type integerSlice struct {
	base, mask uint64
	width      int
	data       []byte
}

func (p *integerSlice) get(i int) uint64 {
	return p.base + binary.LittleEndian.Uint64(p.data[i*p.width:])&p.mask
}

// selectRange returns a word whose bit i says whether element start+i is within [low, low+span], for i below count.
func (p *integerSlice) selectRange(start, count int, low, span uint64) (word uint64) {
	data, width, mask, shift := p.data[start*p.width:], p.width, p.mask, low-p.base
	for i := count - 1; i >= 0; i-- {
		_, isOutside := bits.Sub64(span, binary.LittleEndian.Uint64(data[i*width:])&mask-shift, 0)
		word = word<<1 | (isOutside ^ 1)
	}
	return word
}

// stringList collects byte strings.
type stringList struct {
	data []byte
	// offsets has the start of each string, and then the end of the last.
	offsets []uint32
}

func (l *stringList) reset() { l.data, l.offsets = l.data[:0], append(l.offsets[:0], 0) }

func (l *stringList) getCount() int { return len(l.offsets) - 1 }

func (l *stringList) add(value []byte) {
	if len(value) > cap(l.data)-len(l.data) {
		// append would grow a large slice by a quarter, and copy it more often.
		l.data = slices.Grow(l.data, len(l.data)+len(value))
	}
	l.data = append(l.data, value...)
	l.offsets = append(l.offsets, uint32(len(l.data)))
}

func (l *stringList) get(i int) []byte { return l.data[l.offsets[i]:l.offsets[i+1]] }

// write leaves the offsets out if all strings have one length.
func (l *stringList) write(out sectionWriter) {
	width := len(l.data) / max(1, l.getCount())
	isFixed := true
	for i := 0; i < len(l.offsets) && isFixed; i++ {
		isFixed = int(l.offsets[i]) == i*width
	}
	out.Int(l.getCount())
	out.Bool(isFixed)
	if !isFixed {
		writeBoundedIntegers(out, l.offsets, 0, uint64(len(l.data)))
	}
	out.Int(len(l.data))
	copy(out.allocateSection(len(l.data)), l.data)
}

// storedStrings is a written stringList.
type storedStrings struct {
	count   int
	width   int // -1 if the lengths differ
	offsets packedIntegers
	data    section
}

func parseStrings(in *sectionParser) storedStrings {
	strings := storedStrings{count: in.Int()}
	if !in.Bool() {
		strings.width, strings.offsets = -1, parseIntegers(in, strings.count+1)
	}
	if strings.data = in.parseSection(in.Int()); strings.width == 0 {
		strings.width = int(strings.data.size) / max(1, strings.count)
	}
	return strings
}

func (s *storedStrings) get(r *Reader, i int) []byte {
	if s.width >= 0 {
		return s.data.read(r, i*s.width, s.width)
	}
	start, end := s.offsets.getPair(r, i)
	return s.data.read(r, start, end-start)
}

func (s *storedStrings) preload(r *Reader, start, end int) {
	startOffset, endOffset := start*s.width, end*s.width
	if s.width < 0 {
		s.offsets.preload(r, start, end+1)
		startOffset, endOffset = int(s.offsets.get(r, start)), int(s.offsets.get(r, end))
	}
	s.data.preload(r, startOffset, endOffset-startOffset)
}

// search returns the first index from low up to high whose string is not below target, and whether it equals target.
// The strings must be sorted.
func (s *storedStrings) search(r *Reader, target []byte, low, high int) (int, bool) {
	defer r.blocks.Rewind(r.blocks.GetMark())
	for low < high {
		middle := (low + high) / 2
		switch bytes.Compare(s.get(r, middle), target) {
		case 0:
			return middle, true
		case -1:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}
