package segment

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Bitset is a set of a segment's rows, one bit for each. Rows beyond its length are not in it.
type Bitset []uint64

func countWords(rowCount int) int { return (rowCount + 63) / 64 }

// NewBitset returns an empty set with room for rowCount rows.
func NewBitset(rowCount int) Bitset { return make(Bitset, countWords(rowCount)) }

// Contains reports whether row is in the set.
func (b Bitset) Contains(row int) bool { return row>>6 < len(b) && b[row>>6]>>(row&63)&1 != 0 }

// Add puts row in the set.
func (b Bitset) Add(row int) { b[row>>6] |= 1 << (row & 63) }

// GetWordAt returns the bits of the 64 rows from start on.
func (b Bitset) GetWordAt(start int) (word uint64) {
	if i := start >> 6; i < len(b) {
		if word = b[i] >> (start & 63); i+1 < len(b) {
			word |= b[i+1] << (64 - start&63)
		}
	}
	return word
}

// Count returns the number of rows in the set.
func (b Bitset) Count() (count int) {
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}

// IterateRows yields the rows in ascending order.
func (b Bitset) IterateRows(yield func(row int) bool) {
	for i, word := range b {
		for ; word != 0; word &= word - 1 {
			if !yield(i<<6 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// FindAbsent returns the first row at or after start that is not in the set.
func (b Bitset) FindAbsent(start int) int {
	for ; start>>6 < len(b); start = start&^63 + 64 {
		if absent := ^b[start>>6] >> (start & 63); absent != 0 {
			return start + bits.TrailingZeros64(absent)
		}
	}
	return start
}

// reset returns an empty set for rowCount rows that reuses the storage of b.
func (b Bitset) reset(rowCount int) Bitset {
	b = slices.Grow(b[:0], countWords(rowCount))[:countWords(rowCount)]
	clear(b)
	return b
}

func (b Bitset) intersect(other Bitset) {
	for i := range b {
		b[i] &= other[i]
	}
}

func (b Bitset) subtract(other Bitset) {
	for i, word := range other {
		b[i] &^= word
	}
}

func (b Bitset) trimEmptyWords() Bitset {
	for len(b) > 0 && b[len(b)-1] == 0 {
		b = b[:len(b)-1]
	}
	return b
}

// Encode implements wire.Message. An empty set takes one byte.
func (b *Bitset) Encode(out *wire.Writer) {
	words := b.trimEmptyWords()
	out.Int(len(words))
	for _, word := range words {
		out.Uint64(word)
	}
}

// Decode implements wire.Message.
func (b *Bitset) Decode(in *wire.Reader) {
	*b = make(Bitset, in.Count(8))
	for i := range *b {
		(*b)[i] = in.Uint64()
	}
}

// EncodeCompact writes the distances between the rows instead of the words, if the set is sparse.
func (b Bitset) EncodeCompact(out *wire.Writer) {
	// A distance then takes about one byte.
	const maxRowsPerWord = 6
	count := b.Count()
	isSparse := count <= maxRowsPerWord*len(b)
	if out.Bool(isSparse); !isSparse {
		b.Encode(out)
		return
	}
	out.Int(count)
	previous := 0
	for row := range b.IterateRows {
		out.Int(row - previous)
		previous = row
	}
}

// DecodeCompact reads what EncodeCompact wrote.
func (b *Bitset) DecodeCompact(in *wire.Reader) {
	if isSparse := in.Bool(); !isSparse {
		b.Decode(in)
		return
	}
	row := 0
	*b = nil
	for range in.Count(1) {
		row += int(in.Bounded(uint64(MaxRowCount - 1 - row)))
		*b = append(*b, make(Bitset, countWords(row+1)-len(*b))...)
		b.Add(row)
	}
}

func (b Bitset) writeSection(out sectionWriter) {
	words := b.trimEmptyWords()
	out.Int(len(words))
	data := out.allocateSection(8 * len(words))
	for i, word := range words {
		binary.LittleEndian.PutUint64(data[8*i:], word)
	}
}

func parseBitset(in *sectionParser) section {
	return in.parseSection(8 * int(in.Bounded(MaxRowCount/64)))
}

// storedBitset is the words of a Bitset as bytes.
type storedBitset []byte

func (s storedBitset) contains(row int) bool { return row>>3 < len(s) && s[row>>3]>>(row&7)&1 != 0 }

func (s storedBitset) getWord(i int) uint64 {
	if 8*i >= len(s) {
		return 0
	}
	return binary.LittleEndian.Uint64(s[8*i:])
}

func (s storedBitset) addTo(target Bitset) {
	for i := range len(s) / 8 {
		target[i] |= binary.LittleEndian.Uint64(s[8*i:])
	}
}

func (s storedBitset) removeFrom(target Bitset) {
	for i := range len(s) / 8 {
		target[i] &^= binary.LittleEndian.Uint64(s[8*i:])
	}
}
