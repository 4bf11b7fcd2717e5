package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	// rowNumberBytes is the size of a row in a list of postings, and at the start of a record.
	rowNumberBytes = 2
	// nullSketch is above the sketch of every code.
	nullSketch = 255
	// maxSpanBytes bounds the groups that share an entry of the index, and so the bytes that a lookup reads in vain.
	maxSpanBytes = 2048
)

// storedGroups is a covering index by shard key. In key order the rows of one shard key value are spread over every
// block of every column, so a query for that value would read nearly as much as one for all. Its group is one read.
//
// A group is a term, a count and that many records in row order. A record is a row number and the sketch of each other
// column that has codes. A term whose postings are a bitmap has no records, because passes over the columns are faster.
type storedGroups struct {
	// firstTerms and offsets are resident. They have the start of each span of groups, and offsets also the end of all.
	firstTerms storedStrings
	offsets    packedIntegers
	data       section
}

// sketchScale reduces the codes of one column of one segment to sketches: single bytes in the same order.
// A sketch decides a comparison unless it equals that of the operand. With a shift of 0 it always does.
type sketchScale struct {
	low   uint64
	shift int
}

func newSketchScale(bounds codeRange) sketchScale {
	if bounds.isEmpty() {
		return sketchScale{}
	}
	span := bounds.high - bounds.low
	shift := max(0, bits.Len64(span)-8)
	if span>>shift == nullSketch {
		shift++
	}
	return sketchScale{bounds.low, shift}
}

func (s sketchScale) computeSketch(code uint64) byte { return byte((code - s.low) >> (s.shift & 63)) }

func parseGroups(in *sectionParser) storedGroups {
	index := newResidentParser(in.Reader)
	firstTerms := parseStrings(index)
	return storedGroups{firstTerms, parseIntegers(index, firstTerms.count+1), in.parseSection(in.Int())}
}

func (g *storedGroups) exists() bool { return g.firstTerms.count > 0 }

func (g *storedGroups) readSpan(r *Reader, span int) []byte {
	start, end := g.offsets.getPair(r, span)
	return g.data.read(r, start, end-start)
}

// cutGroup splits off the first group of span.
func cutGroup(span []byte, recordBytes int) (term, records, rest []byte) {
	length, size := binary.Uvarint(span)
	term, rest = span[size:][:length], span[size:][length:]
	count, size := binary.Uvarint(rest)
	return term, rest[size:][:int(count)*recordBytes], rest[size:][int(count)*recordBytes:]
}

// findRecords returns the records of term, and whether a row has it.
func (g *storedGroups) findRecords(r *Reader, term []byte) ([]byte, bool) {
	span, isFirst := g.firstTerms.search(r, term, 0, g.firstTerms.count)
	if !isFirst {
		if span--; span < 0 {
			return nil, false
		}
	}
	for data, recordBytes := g.readSpan(r, span), r.segment.layout.recordBytes; len(data) > 0; {
		stored, records, rest := cutGroup(data, recordBytes)
		if order := bytes.Compare(stored, term); order >= 0 {
			return records, order == 0
		}
		data = rest
	}
	return nil, false
}

// groupsBuilder collects each column's codes while a Builder writes it.
type groupsBuilder struct {
	// records is in row order.
	records []byte
	// terms and ordinals are the shard key's dictionary and codes.
	terms            stringList
	ordinals         []uint64
	firstTerms       stringList
	offsets, cursors []uint32
	groups           wire.Writer
}

func (b *groupsBuilder) reset(rowCount, recordBytes int) {
	b.records, b.ordinals = resize(b.records, rowCount*recordBytes), b.ordinals[:0]
	b.terms.reset()
}

func (b *groupsBuilder) setShardKeys(terms *stringList, ordinals []uint64) {
	b.terms.data, b.terms.offsets = append(b.terms.data, terms.data...), append(b.terms.offsets[:0], terms.offsets...)
	b.ordinals = append(b.ordinals, ordinals...)
}

func (b *groupsBuilder) setSketches(offset int, codes []uint64, nulls Bitset, bounds codeRange) {
	scale, recordBytes, sketches := newSketchScale(bounds), len(b.records)/len(codes), b.records[offset:]
	for row, code := range codes {
		sketches[row*recordBytes] = scale.computeSketch(code)
	}
	for row := range nulls.IterateRows {
		sketches[row*recordBytes] = nullSketch
	}
}

// write orders the records by term with a counting sort. Without setShardKeys it writes no group.
func (b *groupsBuilder) write(out sectionWriter, recordBytes int) {
	b.cursors, b.offsets, b.groups.Buffer = resize(b.cursors, b.terms.getCount()), b.offsets[:0], b.groups.Buffer[:0]
	clear(b.cursors)
	b.firstTerms.reset()
	for _, ordinal := range b.ordinals {
		b.cursors[ordinal]++
	}
	groups := sectionWriter{&b.groups, &b.groups}
	for ordinal, count := range b.cursors {
		if rowNumberBytes*int(count) >= computeBitmapSize(len(b.ordinals)) {
			count = 0
		}
		start := len(groups.Buffer)
		groups.Bytes(b.terms.get(ordinal))
		groups.Int(int(count))
		// A cursor of 0 marks a term without records.
		b.cursors[ordinal] = uint32(len(groups.Buffer)) * min(count, 1)
		groups.allocateSection(int(count) * recordBytes)
		if ordinal == 0 || len(groups.Buffer)-int(b.offsets[len(b.offsets)-1]) > maxSpanBytes {
			b.firstTerms.add(b.terms.get(ordinal))
			b.offsets = append(b.offsets, uint32(start))
		}
	}
	for row, ordinal := range b.ordinals {
		if cursor := &b.cursors[ordinal]; *cursor != 0 {
			record := groups.Buffer[*cursor:][:recordBytes]
			copy(record, b.records[row*recordBytes:])
			binary.LittleEndian.PutUint16(record, uint16(row))
			*cursor += uint32(recordBytes)
		}
	}
	b.offsets = append(b.offsets, uint32(len(groups.Buffer)))
	index := sectionWriter{out.Writer, out.Writer}
	b.firstTerms.write(index)
	writeIntegers(index, b.offsets)
	out.Int(len(groups.Buffer))
	copy(out.allocateSection(len(groups.Buffer)), groups.Buffer)
}
