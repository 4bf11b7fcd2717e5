package segment

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// MaxCellBytes ends a segment of wide rows early, which bounds a Builder's memory.
const MaxCellBytes = 16 << 20

// Builder collects rows and encodes them as a segment, one column at a time. It reuses its storage.
type Builder struct {
	layout                    *Layout
	keys                      stringList
	shards, epochs, positions []uint64
	tombstones                Bitset
	columns                   []columnBuffer // in the order of Layout.indexed
	byteCount                 int

	format                     Format
	metadata                   wire.Writer
	groups                     groupsBuilder
	dictionary                 dictionaryBuilder
	postings                   postingsBuilder
	tokenizer                  query.Tokenizer
	cells                      [][]byte
	codes, zoneLows, zoneHighs []uint64
	lastRows                   []int32
}

type columnBuffer struct {
	cells stringList
	nulls Bitset
}

// NewBuilder returns an empty Builder.
func (l *Layout) NewBuilder() *Builder {
	builder := &Builder{layout: l, columns: make([]columnBuffer, len(l.indexed))}
	builder.Reset()
	return builder
}

// ReuseBuilder returns builder, which is empty or nil, if it has this layout, and otherwise a new one.
func (l *Layout) ReuseBuilder(builder *Builder) *Builder {
	if builder != nil && builder.layout == l {
		return builder
	}
	return l.NewBuilder()
}

// Reset discards the rows.
func (b *Builder) Reset() {
	b.keys.reset()
	b.shards, b.epochs, b.positions, b.byteCount = b.shards[:0], b.epochs[:0], b.positions[:0], 0
	b.tombstones = b.tombstones.reset(MaxRowCount)
	for i := range b.columns {
		b.columns[i].cells.reset()
		b.columns[i].nulls = b.columns[i].nulls.reset(MaxRowCount)
	}
}

// GetLastKey returns the key of the last row added.
func (b *Builder) GetLastKey() []byte { return b.keys.get(len(b.shards) - 1) }

// GetRowCount returns the number of rows added.
func (b *Builder) GetRowCount() int { return len(b.shards) }

// GetCellBytes returns what the rows count toward MaxCellBytes.
func (b *Builder) GetCellBytes() int { return b.byteCount }

// IsFull reports whether the segment must be finished before another row is added.
func (b *Builder) IsFull() bool { return len(b.shards) == MaxRowCount || b.byteCount >= MaxCellBytes }

// Add appends a row, which may be whole or projected, or a tombstone. Keys must ascend. It does not retain the row.
func (b *Builder) Add(row *change.Row) (err error) {
	value := row.Value
	if row.Deleted {
		value = nil
	}
	if b.cells, err = b.layout.table.DecodeCells(b.cells, row.Key, value); err != nil {
		return failure.New(failure.Invalid, "row %s: %v", b.layout.table.FormatKey(row.Key), err)
	}
	return b.AddCells(row, b.cells)
}

// AddCells is Add for a row whose cells are already decoded. It ignores row.Value.
func (b *Builder) AddCells(row *change.Row, cells [][]byte) error {
	number := len(b.shards)
	if number > 0 && bytes.Compare(b.GetLastKey(), row.Key) >= 0 {
		return failure.New(failure.Invalid, "key %s is not above the previous key", b.layout.table.FormatKey(row.Key))
	}
	b.keys.add(row.Key)
	b.shards = append(b.shards, uint64(row.Shard))
	b.epochs, b.positions = append(b.epochs, uint64(row.Version.Epoch)), append(b.positions, row.Version.Position)
	if row.Deleted {
		b.tombstones.Add(number)
	}
	b.byteCount += len(row.Key) + 4*len(b.columns)
	for i, index := range b.layout.indexed {
		column, cell := &b.columns[i], cells[index]
		if cell == nil {
			column.nulls.Add(number)
		}
		column.cells.add(cell)
		b.byteCount += len(cell)
	}
	return nil
}

// Finish appends the segment, which must have a row, to dst and resets the Builder.
func (b *Builder) Finish(dst []byte, format Format) []byte {
	arrays := &wire.Writer{Buffer: append(dst, format...)}
	arrays.Uint64(0) // the size
	out := sectionWriter{arrays, arrays}
	if b.format, b.metadata.Buffer = format, b.metadata.Buffer[:0]; format == FormatV2 {
		out.Writer = &b.metadata
		b.groups.reset(len(b.shards), b.layout.recordBytes)
	}
	out.Uint64(b.layout.fingerprint)
	out.Int(len(b.shards))
	out.Int(b.byteCount)
	b.keys.write(out)
	writeKeyTable(out, &b.keys)
	writeIntegers(out, b.shards)
	writeIntegers(out, b.epochs)
	writeIntegers(out, b.positions)
	b.tombstones.Encode(out.Writer)
	for i, index := range b.layout.indexed {
		b.writeColumn(out, &b.columns[i], index)
	}
	if format == FormatV2 {
		out.Bytes(b.keys.get(0))
		out.Bytes(b.GetLastKey())
		b.groups.write(out, b.layout.recordBytes)
	}
	b.Reset()
	// Every offset within a segment has 31 bits. IsFull keeps a segment far below that.
	if size := len(arrays.Buffer) - len(dst) + len(b.metadata.Buffer); size > math.MaxInt32 {
		panic(fmt.Sprintf("the segment has %d bytes; the limit is %d", size, math.MaxInt32))
	}
	return finishEncoding(arrays.Buffer, len(dst), format, b.metadata.Buffer)
}

func (b *Builder) hasGroups() bool { return b.format == FormatV2 && b.layout.recordBytes > 0 }

func (b *Builder) writeColumn(out sectionWriter, column *columnBuffer, index int) {
	parts := b.layout.parts[index]
	b.codes = resize(b.codes, len(b.shards))
	if parts&(hasCodes|hasDictionary) == hasCodes && !b.encodeNumbers(column) {
		parts |= hasDictionary
	}
	out.Byte(byte(parts))
	column.nulls.writeSection(out)
	if parts&hasDictionary != 0 {
		b.writeDictionary(out, column, index)
	}
	if parts&hasCodes != 0 {
		bounds := b.writeCodes(out, column.nulls)
		if parts&hasDictionary != 0 {
			writeSlices(out, b.codes, countSlices(b.format, b.dictionary.sorted.getCount()))
		}
		if offset := b.layout.sketchOffsets[index]; b.hasGroups() && offset > 0 {
			b.groups.setSketches(offset, b.codes, column.nulls, bounds)
		} else if b.hasGroups() {
			b.groups.setShardKeys(&b.dictionary.sorted, b.codes)
		}
	}
	if parts&hasCells != 0 {
		column.cells.write(out)
	}
	if parts&hasWords != 0 {
		b.writeWords(out, &column.cells)
	}
}

// encodeNumbers sets b.codes, and reports whether every cell has a numeric code.
func (b *Builder) encodeNumbers(column *columnBuffer) (hasCode bool) {
	for row := range b.codes {
		if cell := column.cells.get(row); len(cell) > 0 {
			if b.codes[row], hasCode = encodeNumber(cell); !hasCode {
				return false
			}
		}
	}
	return true
}

// writeDictionary writes the terms and their postings, and sets b.codes.
func (b *Builder) writeDictionary(out sectionWriter, column *columnBuffer, index int) {
	b.dictionary.reset()
	b.postings.reset()
	columnType, needsTerm := b.layout.table.Columns()[index].Type, b.layout.parts[index]&hasCells != 0
	for row := range b.codes {
		if !column.nulls.Contains(row) {
			term := column.cells.get(row)
			if needsTerm {
				term = query.NewTerm(columnType, term)
			}
			b.postings.add(b.dictionary.add(term), row)
		}
	}
	ordinals := b.dictionary.write(out, b.format)
	b.postings.write(out, ordinals, len(b.codes))
	for i, row := range b.postings.rows {
		b.codes[row] = uint64(ordinals[b.postings.numbers[i]])
	}
}

// writeCodes returns the column's bounds.
func (b *Builder) writeCodes(out sectionWriter, nulls Bitset) codeRange {
	// A NULL repeats a neighbour's code, so that it widens neither the array nor, much, its zone.
	bounds, first := noCodes, nulls.FindAbsent(0)
	if first >= len(b.codes) {
		clear(b.codes)
	} else {
		for row := range nulls.IterateRows {
			b.codes[row] = b.codes[max(first, row-1)]
		}
	}
	b.zoneLows, b.zoneHighs = b.zoneLows[:0], b.zoneHighs[:0]
	for zone := range slices.Chunk(b.codes, zoneRows) {
		low, high := findBounds(zone)
		b.zoneLows, b.zoneHighs = append(b.zoneLows, low), append(b.zoneHighs, high)
	}
	low, high := slices.Min(b.zoneLows), slices.Max(b.zoneHighs)
	if first < len(b.codes) {
		bounds = codeRange{low, high}
	}
	out.Uvarint(bounds.low)
	out.Uvarint(bounds.high)
	writeBoundedIntegers(out, b.codes, low, high)
	writeIntegers(out, b.zoneLows)
	writeIntegers(out, b.zoneHighs)
	return bounds
}

func (b *Builder) writeWords(out sectionWriter, cells *stringList) {
	b.dictionary.reset()
	b.postings.reset()
	b.lastRows = b.lastRows[:0]
	for row := range cells.getCount() {
		b.tokenizer.Reset(cells.get(row))
		for word := b.tokenizer.NextWord(); word != nil; word = b.tokenizer.NextWord() {
			number := b.dictionary.add(word)
			if int(number) == len(b.lastRows) {
				b.lastRows = append(b.lastRows, -1)
			}
			if b.lastRows[number] != int32(row) {
				b.lastRows[number] = int32(row)
				b.postings.add(number, row)
			}
		}
	}
	b.postings.write(out, b.dictionary.write(out, b.format), cells.getCount())
}
