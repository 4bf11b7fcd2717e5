package segment

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"sort"
)

// postings holds the rows of each term of a dictionary, as a sorted list of 16-bit rows or, unless that is smaller, as a bitmap.
type postings struct {
	offsets     packedIntegers
	data        section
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
func (b *postingsBuilder) write(out sectionWriter, ordinals []uint32, rowCount int) {
	const bitmapFlag = 1 << 31
	bitmapBytes := uint32(computeBitmapSize(rowCount))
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
	writeBoundedIntegers(out, b.offsets, 0, uint64(b.offsets[len(ordinals)]))
	out.Int(int(b.offsets[len(ordinals)]))
	data := out.allocateSection(int(b.offsets[len(ordinals)]))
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

func computeBitmapSize(rowCount int) int { return 8 * countWords(rowCount) }

func parsePostings(in *sectionParser, termCount, rowCount int) postings {
	return postings{parseIntegers(in, termCount+1), in.parseSection(in.Int()), computeBitmapSize(rowCount)}
}

func (p *postings) get(r *Reader, ordinal int) postingList {
	start, end := p.offsets.getPair(r, ordinal)
	return postingList{p.data.read(r, start, end-start), end-start == p.bitmapBytes}
}

// iterateRange yields each of ordinals with its rows, which it reads together.
func (p *postings) iterateRange(r *Reader, ordinals codeRange) iter.Seq2[int, postingList] {
	return func(yield func(int, postingList) bool) {
		first, count := int(ordinals.low), int(ordinals.high-ordinals.low)+1
		offsets := p.offsets.load(r, first, first+count+1)
		data := p.data.read(r, int(offsets.get(0)), int(offsets.get(count)-offsets.get(0)))
		for i := range count {
			size := int(offsets.get(i+1) - offsets.get(i))
			if !yield(first+i, postingList{data[:size], size == p.bitmapBytes}) {
				return
			}
			data = data[size:]
		}
	}
}

// estimateCost returns the cost of reading the terms in ordinals, in units of one row of a column scan.
func (p *postings) estimateCost(r *Reader, ordinals codeRange) (cost int) {
	const maxExactTerms = 64
	first, count := int(ordinals.low), int(ordinals.high-ordinals.low)+1
	if count > maxExactTerms {
		return int(p.offsets.get(r, first+count)-p.offsets.get(r, first))/2 + 2*count
	}
	offsets := p.offsets.load(r, first, first+count+1)
	for i := range count {
		if size := int(offsets.get(i+1) - offsets.get(i)); size == p.bitmapBytes {
			cost += size / 8
		} else {
			cost += size/2 + 1
		}
	}
	return cost
}

// postingList is the rows of one term.
type postingList struct {
	data     []byte
	isBitmap bool
}

func (l postingList) addTo(target Bitset) {
	if l.isBitmap {
		storedBitset(l.data).addTo(target)
		return
	}
	for data := l.data; len(data) >= 2; data = data[2:] {
		target.Add(int(binary.LittleEndian.Uint16(data)))
	}
}

func (l postingList) appendRows(rows []uint16) []uint16 {
	if !l.isBitmap {
		for data := l.data; len(data) >= 2; data = data[2:] {
			rows = append(rows, binary.LittleEndian.Uint16(data))
		}
		return rows
	}
	for i := range len(l.data) / 8 {
		for word := storedBitset(l.data).getWord(i); word != 0; word &= word - 1 {
			rows = append(rows, uint16(i<<6+bits.TrailingZeros64(word)))
		}
	}
	return rows
}

func (l postingList) contains(row int) bool {
	if l.isBitmap {
		return storedBitset(l.data).contains(row)
	}
	_, isFound := sort.Find(len(l.data)/2, func(i int) int { return row - int(binary.LittleEndian.Uint16(l.data[2*i:])) })
	return isFound
}

// countIn returns how many of the term's rows are in rows.
func (l postingList) countIn(rows Bitset) (count int) {
	data := l.data
	if l.isBitmap {
		// Four words per step need one bounds check.
		for ; len(rows) >= 4 && len(data) >= 32; rows, data = rows[4:], data[32:] {
			count += bits.OnesCount64(rows[0]&binary.LittleEndian.Uint64(data)) +
				bits.OnesCount64(rows[1]&binary.LittleEndian.Uint64(data[8:])) +
				bits.OnesCount64(rows[2]&binary.LittleEndian.Uint64(data[16:])) +
				bits.OnesCount64(rows[3]&binary.LittleEndian.Uint64(data[24:]))
		}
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
