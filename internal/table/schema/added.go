package schema

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// The columns that migrations add follow a value's original fields as entries: uvarint(column index) and a field, in
// ascending order. A column that has its default has no entry. So a migration changes no stored row, and a process
// that has not seen it yet can still read, patch and forward every row.
//
// In a patch, the entry uvarint(defaultMarker + column index), without a field, sets the column to its default.
const defaultMarker = MaxColumnCount

// ErrUnknownColumn is the error for a column that a migration may have added, which this process has yet to receive.
var ErrUnknownColumn = errors.New("the row has a column that the schema of this node lacks")

// entry is one added column of a value or a patch.
type entry struct {
	index     int
	cell      []byte
	isDefault bool
}

// entryReader iterates over entries. Its current index is MaxColumnCount at the end, and after a malformed entry.
type entryReader struct {
	entry
	rest        []byte
	isPatch     bool
	isMalformed bool
}

func (s *Schema) readEntries(encoded []byte, isPatch bool) entryReader {
	reader := entryReader{entry: entry{index: s.originalCount - 1}, rest: encoded, isPatch: isPatch}
	reader.advance()
	return reader
}

func (r *entryReader) hasEntry() bool { return r.index < MaxColumnCount }

func (r *entryReader) advance() {
	previous := r.index
	if r.entry = (entry{index: MaxColumnCount}); len(r.rest) == 0 {
		return
	}
	header, size := binary.Uvarint(r.rest)
	next := entry{index: int(header % defaultMarker), isDefault: header >= defaultMarker}
	ok := size > 0 && r.rest[size-1] != 0 && header < 2*defaultMarker && next.index > previous &&
		(r.isPatch || !next.isDefault)
	if ok {
		if r.rest = r.rest[size:]; !next.isDefault {
			next.cell, r.rest, ok = cutField(r.rest)
		}
	}
	if r.isMalformed = !ok; ok {
		r.entry = next
	}
}

func appendEntry(dst []byte, index int, cell []byte) []byte {
	return appendField(binary.AppendUvarint(dst, uint64(index)), cell)
}

// GetDefault returns the cell of the column at index in a row that does not set it.
func (s *Schema) GetDefault(index int) []byte { return s.defaults[index] }

func (s *Schema) isDefault(index int, cell []byte) bool {
	return (cell == nil) == (s.defaults[index] == nil) && bytes.Equal(cell, s.defaults[index])
}

// decodeEntries sets the cells of the added columns. It skips the columns of later migrations.
func (s *Schema) decodeEntries(cells [][]byte, encoded []byte) error {
	copy(cells[s.originalCount:], s.defaults[s.originalCount:])
	reader := s.readEntries(encoded, false)
	for ; reader.hasEntry(); reader.advance() {
		if reader.index >= len(cells) {
			continue
		}
		if width := s.widths[reader.index]; reader.cell != nil && width != 0 && len(reader.cell) != width {
			return errMalformedValue
		}
		cells[reader.index] = reader.cell
	}
	if reader.isMalformed {
		return errMalformedValue
	}
	return nil
}

// HasUnknownColumn reports whether value has a column that a later revision than s has added.
func (s *Schema) HasUnknownColumn(value []byte) bool {
	if len(s.layout) > 0 && len(value) > 0 {
		value, _ = s.cutLayout(value) // DecodeCells reports a malformed value.
	}
	for range s.fieldColumns {
		_, value, _ = cutField(value)
	}
	reader := s.readEntries(value, false)
	for reader.hasEntry() && reader.index < len(s.widths) {
		reader.advance()
	}
	return reader.hasEntry()
}

// validateEntries checks entries against the latest schema, because the writer may have a later one than s.
func (s *Schema) validateEntries(encoded []byte, isPatch bool) error {
	reader := s.readEntries(encoded, isPatch)
	for ; reader.hasEntry(); reader.advance() {
		switch latest := s.GetLatest(); {
		case reader.index >= len(latest.widths):
			return ErrUnknownColumn
		case reader.isDefault:
		case latest.isDefault(reader.index, reader.cell):
			return errMalformedValue
		case reader.cell != nil:
			if err := latest.definition.Columns[reader.index].Type.ValidateCell(reader.cell); err != nil {
				return latest.newColumnError(reader.index, err)
			}
		}
	}
	if reader.isMalformed {
		return errMalformedValue
	}
	return nil
}

// mergeEntries appends the entries of value, replaced by those of patch. The result is the same in every revision.
func (s *Schema) mergeEntries(dst, value, patch []byte) ([]byte, error) {
	stored, changed := s.readEntries(value, false), s.readEntries(patch, true)
	for stored.hasEntry() || changed.hasEntry() {
		next := &changed
		if stored.index < changed.index {
			next = &stored
		} else if stored.index == changed.index {
			stored.advance()
		}
		if !next.isDefault {
			dst = appendEntry(dst, next.index, next.cell)
		}
		next.advance()
	}
	switch {
	case stored.isMalformed:
		return dst, errMalformedValue
	case changed.isMalformed:
		return dst, errMalformedPatch
	}
	return dst, nil
}
