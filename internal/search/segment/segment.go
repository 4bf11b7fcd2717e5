// Package segment builds, reads and searches the immutable units of the search index. It performs no I/O.
//
// A segment holds up to 65,536 rows and tombstones in key order, so a row number has 16 bits and a set of rows is at most 8 KiB.
// It is read in place:
//
//	magic | size (8) | schema fingerprint (8) | row count | cell bytes | keys | key table |
//	shards | epochs | positions | tombstones | columns | checksum (8)
package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/schema"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// MaxRowCount is the most rows that a segment holds.
const MaxRowCount = 1 << 16

const (
	// magic ends with the format version.
	magic         = "TSSEG001"
	headerBytes   = len(magic) + 16
	checksumBytes = 8
)

// Layout is the stored form of a schema's columns.
type Layout struct {
	table       *schema.Schema
	indexed     []int
	parts       []columnParts // by column
	fingerprint uint64
}

// NewLayout chooses the structures that each column's search modes need.
func NewLayout(table *schema.Schema) *Layout {
	layout := &Layout{table: table, parts: make([]columnParts, len(table.Columns()))}
	var description wire.Writer
	for index, column := range table.Columns() {
		if layout.parts[index] = chooseParts(column, index == table.KeyColumns()[0]); layout.parts[index] != 0 {
			layout.indexed = append(layout.indexed, index)
		}
		if table.IsAdded(index) && layout.parts[index] == 0 {
			continue // The segments of the previous revision stay readable.
		} else if table.IsAdded(index) {
			description.Int(index)
		}
		description.String(string(column.Type))
		description.Byte(byte(layout.parts[index]))
	}
	for _, index := range table.KeyColumns() {
		description.Int(index)
	}
	layout.fingerprint = xxh3.Hash(description.Buffer)
	return layout
}

func chooseParts(column schema.Column, isSorted bool) (parts columnParts) {
	for _, mode := range column.Search {
		isNumeric := column.Type.Width() == 8 || column.Type == schema.Timestamp
		switch {
		case mode == schema.SearchMatch:
			parts |= hasWords
		// Zones find a value in a sorted column as fast as postings do.
		case isNumeric && (mode == schema.SearchRange || mode == schema.SearchSort || mode == schema.SearchEquality && isSorted):
			parts |= hasCodes
		default:
			parts |= hasCodes | hasDictionary
		}
	}
	if parts == hasWords || parts != 0 && column.Type == schema.Decimal {
		parts |= hasCells
	}
	return parts
}

// GetSchema returns the schema that the layout is for.
func (l *Layout) GetSchema() *schema.Schema { return l.table }

// GetFingerprint identifies the layout. Segments of one layout are unreadable with another.
func (l *Layout) GetFingerprint() uint64 { return l.fingerprint }

// Segment is a parsed segment. It aliases its data, and is safe for concurrent use.
type Segment struct {
	layout                    *Layout
	data                      []byte
	cellBytes                 int
	firstKey, lastKey         []byte
	keyTable                  keyTable
	keys                      storedStrings
	shards, epochs, positions packedIntegers
	tombstones                storedBitset
	columns                   []column // by column
}

// Parse verifies and returns the consecutive segments that fill data. Its errors are Corrupt.
func (l *Layout) Parse(data []byte) (segments []*Segment, err error) {
	for len(data) > 0 {
		if len(data) < headerBytes+checksumBytes || string(data[:len(magic)]) != magic {
			return nil, failure.New(failure.Corrupt, "the segment starts with %.8q; expected format %q", data, magic)
		}
		size := binary.LittleEndian.Uint64(data[len(magic):])
		if size < uint64(headerBytes+checksumBytes) || size > uint64(len(data)) {
			return nil, failure.New(failure.Corrupt, "the segment declares %d bytes, and %d are present", size, len(data))
		}
		segment := &Segment{layout: l, data: data[:size:size]}
		if err := segment.VerifyChecksum(); err != nil {
			return nil, err
		}
		if err := segment.readSections(); err != nil {
			return nil, err
		}
		segments, data = append(segments, segment), data[size:]
	}
	return segments, nil
}

// VerifyChecksum reads the whole segment, and returns Corrupt if it has changed.
func (s *Segment) VerifyChecksum() error {
	end := len(s.data) - checksumBytes
	if actual, expected := xxh3.Hash(s.data[:end]), binary.LittleEndian.Uint64(s.data[end:]); actual != expected {
		return failure.New(failure.Corrupt, "the segment has checksum %016x; expected %016x", actual, expected)
	}
	return nil
}

func (s *Segment) readSections() error {
	in := wire.NewReader(s.data[len(magic)+8 : len(s.data)-checksumBytes])
	if in.Uint64() != s.layout.fingerprint {
		return failure.New(failure.Corrupt, "the segment was built for a different schema")
	}
	rowCount := int(in.Bounded(MaxRowCount))
	s.cellBytes = in.Int()
	s.keys, s.keyTable = readStrings(in), in.Raw(computeTableSize(rowCount))
	s.shards, s.epochs, s.positions = readIntegers(in, rowCount), readIntegers(in, rowCount), readIntegers(in, rowCount)
	s.tombstones = readBitset(in)
	s.columns = make([]column, len(s.layout.parts))
	for _, index := range s.layout.indexed {
		s.columns[index] = readColumn(in, s.layout.table.Columns()[index].Type, rowCount)
	}
	isValid := in.Finish() == nil && rowCount > 0 && s.keys.count == rowCount
	if offsets := &s.keys.offsets; isValid && s.keys.width < 0 {
		isValid = offsets.get(0) <= offsets.get(1) && offsets.get(rowCount-1) <= offsets.get(rowCount) &&
			max(offsets.get(1), offsets.get(rowCount)) <= uint64(len(s.keys.data))
	}
	if !isValid {
		return failure.New(failure.Corrupt, "the sections of the segment are malformed")
	}
	s.firstKey, s.lastKey = bytes.Clone(s.keys.get(0)), bytes.Clone(s.keys.get(rowCount-1))
	return nil
}

// GetRowCount returns the number of rows and tombstones.
func (s *Segment) GetRowCount() int { return s.keys.count }

// GetByteCount returns the encoded size.
func (s *Segment) GetByteCount() int { return len(s.data) }

// GetCellBytes returns what the rows count toward MaxCellBytes.
func (s *Segment) GetCellBytes() int { return s.cellBytes }

// GetFirstKey returns the lowest key, which does not alias the data.
func (s *Segment) GetFirstKey() []byte { return s.firstKey }

// GetLastKey returns the highest key, which does not alias the data.
func (s *Segment) GetLastKey() []byte { return s.lastKey }

// GetKey returns the key of row.
func (s *Segment) GetKey(row int) []byte { return s.keys.get(row) }

// FindRow returns the row with key, whose HashKey is hash.
func (s *Segment) FindRow(key []byte, hash uint64) (int, bool) {
	return s.keyTable.findRow(&s.keys, key, hash)
}

// PrefetchKey loads the memory that FindRow reads first, and returns a byte of it.
func (s *Segment) PrefetchKey(hash uint64) byte {
	offset, _ := s.keyTable.locate(hash)
	return s.keyTable[offset]
}

// SearchKey returns the first row whose key is not below key, and whether it equals key.
func (s *Segment) SearchKey(key []byte) (int, bool) { return s.keys.search(key) }

// IsTombstone reports whether row is a tombstone.
func (s *Segment) IsTombstone(row int) bool { return s.tombstones.contains(row) }

// IterateTombstones yields the tombstones in ascending order.
func (s *Segment) IterateTombstones(yield func(row int) bool) {
	for i := range len(s.tombstones) / 8 {
		for word := s.tombstones.getWord(i); word != 0; word &= word - 1 {
			if !yield(i<<6 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// GetHeader returns everything of row but its value.
func (s *Segment) GetHeader(row int) change.Row {
	return change.Row{
		Shard: int(s.shards.get(row)), Key: s.keys.get(row), Deleted: s.tombstones.contains(row),
		Version: change.Version{Epoch: uint32(s.epochs.get(row)), Position: s.positions.get(row)},
	}
}

// RowReader reconstructs rows from the columns that queries read. Each result is valid until the next call.
type RowReader struct {
	layout        *Layout
	cells         [][]byte
	buffer, value []byte
}

// ReadCells returns the cells of row by column, with nil for a column that is not indexed.
func (r *RowReader) ReadCells(s *Segment, row int) [][]byte {
	if r.layout != s.layout {
		r.layout = s.layout
		r.cells, r.buffer = make([][]byte, len(s.columns)), make([]byte, len(s.columns)*numericCellBytes)
	}
	for _, index := range s.layout.indexed {
		r.cells[index] = s.columns[index].getCell(row, r.buffer[index*numericCellBytes:])
	}
	return r.cells
}

// ReadValue returns the search projection of row.
func (r *RowReader) ReadValue(s *Segment, row int) []byte {
	r.value = s.layout.table.AppendProjectedCells(r.value[:0], r.ReadCells(s, row))
	return r.value
}
