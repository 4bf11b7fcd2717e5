package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tablesplit/tablesplit/internal/wire"
)

// packedIntegers is an array of offsets from a base, each in the fewest bytes that the largest needs.
// Eight bytes of padding let every element be read with one load.
type packedIntegers struct {
	base, mask uint64
	width      int
	data       []byte
}

func writeIntegers[T uint32 | uint64](out *wire.Writer, values []T) {
	var low, high uint64
	if len(values) > 0 {
		low, high = uint64(slices.Min(values)), uint64(slices.Max(values))
	}
	width := (bits.Len64(high-low) + 7) / 8
	out.Uvarint(low)
	out.Int(width)
	data := extend(out, len(values)*width+8)
	if width > 0 {
		for i, value := range values {
			binary.LittleEndian.PutUint64(data[i*width:], uint64(value)-low)
		}
	}
	clear(data[len(values)*width:])
}

// extend appends size bytes with arbitrary contents and returns them.
func extend(out *wire.Writer, size int) []byte {
	start := len(out.Buffer)
	out.Buffer = slices.Grow(out.Buffer, size)[:start+size]
	return out.Buffer[start:]
}

func readIntegers(in *wire.Reader, count int) packedIntegers {
	base, width := in.Uvarint(), int(in.Bounded(8))
	return packedIntegers{base: base, mask: 1<<(8*width) - 1, width: width, data: in.Raw(count*width + 8)}
}

func (p *packedIntegers) get(i int) uint64 {
	return p.base + binary.LittleEndian.Uint64(p.data[i*p.width:])&p.mask
}

// selectRange returns a word whose bit i says whether element start+i is within [low, low+span], for i below count.
func (p *packedIntegers) selectRange(start, count int, low, span uint64) (word uint64) {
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
		l.data = slices.Grow(l.data, len(l.data)+len(value)) // append would grow a large slice by a quarter, and copy it more often
	}
	l.data = append(l.data, value...)
	l.offsets = append(l.offsets, uint32(len(l.data)))
}

func (l *stringList) get(i int) []byte { return l.data[l.offsets[i]:l.offsets[i+1]] }

// write leaves the offsets out if all strings have one length.
func (l *stringList) write(out *wire.Writer) {
	width := len(l.data) / max(1, l.getCount())
	isFixed := true
	for i := 0; i < len(l.offsets) && isFixed; i++ {
		isFixed = int(l.offsets[i]) == i*width
	}
	out.Int(l.getCount())
	out.Bool(isFixed)
	if !isFixed {
		writeIntegers(out, l.offsets)
	}
	out.Bytes(l.data)
}

// storedStrings is a written stringList.
type storedStrings struct {
	count   int
	width   int // -1 if the lengths differ
	offsets packedIntegers
	data    []byte
}

func readStrings(in *wire.Reader) storedStrings {
	strings := storedStrings{count: in.Int()}
	if !in.Bool() {
		strings.width, strings.offsets = -1, readIntegers(in, strings.count+1)
	}
	if strings.data = in.Bytes(); strings.data == nil {
		strings.data = []byte{} // an empty string is not NULL
	}
	if strings.width == 0 {
		strings.width = len(strings.data) / max(1, strings.count)
	}
	return strings
}

func (s *storedStrings) get(i int) []byte {
	if s.width >= 0 {
		return s.data[i*s.width : (i+1)*s.width]
	}
	return s.data[s.offsets.get(i):s.offsets.get(i+1)]
}

// search returns the index of the first of the sorted strings that is not below target, and whether it equals target.
func (s *storedStrings) search(target []byte) (int, bool) {
	low, high := 0, s.count
	for low < high {
		middle := (low + high) / 2
		switch bytes.Compare(s.get(middle), target) {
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
