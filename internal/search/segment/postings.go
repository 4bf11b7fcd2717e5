package segment

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"sort"

	"github.com/tablesplit/tablesplit/internal/wire"
)

// postings holds the rows of each term of a dictionary, as a sorted list of 16-bit rows or, unless that is smaller, as a bitmap.
type postings struct {
	offsets     packedIntegers
	data        []byte
	bitmapBytes int
}

// postingsBuilder collects the occurrences of terms in row order, each pair at most once.
type postingsBuilder struct {
	numbers          []uint32
	rows             []uint16
	offsets, cursors []uint32
}

func (b *postingsBuilder) reset() { b.numbers, b.rows = b.numbers[:0], b.rows[:0] }

func (b *postingsBuilder) add(number uint32, row int) {
	b.numbers, b.rows = append(b.numbers, number), append(b.rows, uint16(row))
}

// write groups the occurrences by term with a counting sort.
func (b *postingsBuilder) write(out *wire.Writer, ordinals []uint32, rowCount int) {
	const bitmapFlag = 1 << 31
	bitmapBytes := uint32(8 * countWords(rowCount))
	b.offsets, b.cursors = resize(b.offsets, len(ordinals)+1), resize(b.cursors, len(ordinals))
	clear(b.cursors)
	for _, number := range b.numbers {
		b.cursors[number]++
	}
	b.offsets[0] = 0
	for number, ordinal := range ordinals {
		b.offsets[ordinal+1] = min(2*b.cursors[number], bitmapBytes)
	}
	for ordinal := range ordinals {
		b.offsets[ordinal+1] += b.offsets[ordinal]
	}
	for number, ordinal := range ordinals {
		if b.cursors[number] = b.offsets[ordinal]; b.offsets[ordinal+1]-b.offsets[ordinal] == bitmapBytes {
			b.cursors[number] |= bitmapFlag
		}
	}
	writeIntegers(out, b.offsets)
	out.Int(int(b.offsets[len(ordinals)]))
	data := extend(out, int(b.offsets[len(ordinals)]))
	clear(data)
	for i, number := range b.numbers {
		if cursor, row := b.cursors[number], b.rows[i]; cursor&bitmapFlag != 0 {
			data[cursor&^bitmapFlag+uint32(row>>3)] |= 1 << (row & 7)
		} else {
			binary.LittleEndian.PutUint16(data[cursor:], row)
			b.cursors[number] += 2
		}
	}
}

func readPostings(in *wire.Reader, termCount, rowCount int) postings {
	return postings{offsets: readIntegers(in, termCount+1), data: in.Bytes(), bitmapBytes: 8 * countWords(rowCount)}
}

func (p *postings) get(ordinal int) []byte {
	return p.data[p.offsets.get(ordinal):p.offsets.get(ordinal+1)]
}

// estimateCost returns the cost of reading the terms in ordinals, in units of one row of a column scan.
func (p *postings) estimateCost(ordinals codeRange) int {
	const maxExactTerms = 64
	if ordinals.high-ordinals.low < maxExactTerms {
		cost := 0
		for ordinal := ordinals.low; ordinal <= ordinals.high; ordinal++ {
			if size := len(p.get(int(ordinal))); size == p.bitmapBytes {
				cost += size / 8
			} else {
				cost += size/2 + 1
			}
		}
		return cost
	}
	size := p.offsets.get(int(ordinals.high)+1) - p.offsets.get(int(ordinals.low))
	return int(size/2 + 2*(ordinals.high-ordinals.low))
}

func (p *postings) addTo(target Bitset, ordinal int) {
	data := p.get(ordinal)
	if len(data) == p.bitmapBytes {
		storedBitset(data).addTo(target)
		return
	}
	for row := range p.iterateList(ordinal) {
		target.Add(row)
	}
}

// iterateList yields the rows of a term that has no bitmap.
func (p *postings) iterateList(ordinal int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for data := p.get(ordinal); len(data) >= 2 && yield(int(binary.LittleEndian.Uint16(data))); {
			data = data[2:]
		}
	}
}

func (p *postings) contains(ordinal, row int) bool {
	data := p.get(ordinal)
	if len(data) == p.bitmapBytes {
		return storedBitset(data).contains(row)
	}
	_, isFound := sort.Find(len(data)/2, func(i int) int { return row - int(binary.LittleEndian.Uint16(data[2*i:])) })
	return isFound
}

// countIn returns how many of the term's rows are in rows.
func (p *postings) countIn(rows Bitset, ordinal int) (count int) {
	data := p.get(ordinal)
	if len(data) == p.bitmapBytes {
		for i, word := range rows {
			count += bits.OnesCount64(word & binary.LittleEndian.Uint64(data[8*i:]))
		}
		return count
	}
	for ; len(data) >= 2; data = data[2:] {
		row := binary.LittleEndian.Uint16(data)
		count += int(rows[row>>6] >> (row & 63) & 1)
	}
	return count
}
