package schema

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// A value holds, for each original column outside the key, uvarint(length+1) and the
// cell, or a zero byte for NULL. A patch holds uvarint(column index) and the
// same field encoding for each changed column, in ascending order.
// added.go describes the columns that migrations add.

// ErrTooLarge is wrapped by the errors for a key or row above its size limit.
var ErrTooLarge = errors.New("too large")

var (
	errMalformedValue = errors.New("the value encoding is malformed")
	errMalformedPatch = errors.New("the patch encoding is malformed")
)

func appendField(dst, cell []byte) []byte {
	if cell == nil {
		return append(dst, 0)
	}
	return append(binary.AppendUvarint(dst, uint64(len(cell))+1), cell...)
}

// cutField returns the first cell of encoded and the remainder.
func cutField(encoded []byte) (cell, rest []byte, ok bool) {
	header, size := binary.Uvarint(encoded)
	// A redundant trailing zero would give one row two encodings, and two digests.
	if size <= 0 || (size > 1 && encoded[size-1] == 0) {
		return nil, nil, false
	}
	if header == 0 {
		return nil, encoded[size:], true
	}
	if header-1 > uint64(len(encoded)-size) {
		return nil, nil, false
	}
	end := size + int(header-1)
	return encoded[size:end:end], encoded[end:], true
}

// AppendValue appends the value encoding of the cells outside the key.
func (s *Schema) AppendValue(dst []byte, cells [][]byte) []byte {
	return s.appendCells(append(dst, s.layout...), cells, false)
}

// AppendProjectedCells appends the projection of a row whose cells are nil unless IsProjected holds.
func (s *Schema) AppendProjectedCells(dst []byte, cells [][]byte) []byte {
	return s.appendCells(dst, cells, true)
}

func (s *Schema) appendCells(dst []byte, cells [][]byte, isProjection bool) []byte {
	for _, index := range s.fieldColumns {
		dst = appendField(dst, cells[index])
	}
	for index := s.originalCount; index < len(s.widths); index++ {
		if !s.isDefault(index, cells[index]) && (!isProjection || s.IsProjected(index)) {
			dst = appendEntry(dst, index, cells[index])
		}
	}
	return dst
}

// DecodeCells returns one cell per column, reusing the storage of cells. The
// cells alias key and value. It checks the framing and the fixed widths; Validate
// checks the contents. An empty value decodes as all NULL.
func (s *Schema) DecodeCells(cells [][]byte, key, value []byte) ([][]byte, error) {
	cells = slices.Grow(cells[:0], len(s.widths))[:len(s.widths)]
	key = s.cutKeyPrefix(key)
	for _, index := range s.keyColumns {
		if cells[index], key = cutKeyCell(key, s.widths[index]); cells[index] == nil {
			return cells, errMalformedKey
		}
	}
	if len(key) > 0 {
		return cells, errMalformedKey
	}
	if len(value) == 0 && len(s.fieldColumns) > 0 {
		for _, index := range s.valueColumns {
			cells[index] = nil
		}
		return cells, nil
	}
	if len(s.layout) > 0 && len(value) > 0 {
		var err error
		if value, err = s.cutLayout(value); err != nil {
			return cells, err
		}
	}
	for _, index := range s.fieldColumns {
		cell, rest, ok := cutField(value)
		if width := s.widths[index]; !ok || (cell != nil && width != 0 && len(cell) != width) {
			return cells, errMalformedValue
		}
		cells[index], value = cell, rest
	}
	if len(value) == 0 && len(cells) == s.originalCount {
		return cells, nil
	}
	return cells, s.decodeEntries(cells, value)
}

// ValidateSize checks the encoded size of a row against MaxRowBytes.
func (s *Schema) ValidateSize(byteCount int) error {
	if byteCount > s.definition.MaxRowBytes {
		return fmt.Errorf("%w: the row has %d bytes; max_row_bytes is %d", ErrTooLarge, byteCount, s.definition.MaxRowBytes)
	}
	return nil
}

// Validate checks that key and value are a canonical row within the size limits.
func (s *Schema) Validate(key, value []byte) error {
	if err := s.ValidateSize(len(key) + len(value)); err != nil {
		return err
	}
	if err := s.ValidateKey(key); err != nil {
		return err
	}
	for _, index := range s.fieldColumns {
		var err error
		if value, err = s.validateField(index, value); err != nil {
			return err
		}
	}
	return s.validateEntries(value, false)
}

// validateField checks the first field of encoded and returns the remainder.
func (s *Schema) validateField(index int, encoded []byte) ([]byte, error) {
	cell, rest, ok := cutField(encoded)
	if !ok {
		return nil, errMalformedValue
	}
	if cell != nil {
		if err := s.definition.Columns[index].Type.ValidateCell(cell); err != nil {
			return nil, s.newColumnError(index, err)
		}
	}
	return rest, nil
}

// AppendPatch appends a patch that sets each column outside the key for which
// isSet is true to its cell.
func (s *Schema) AppendPatch(dst []byte, cells [][]byte, isSet []bool) []byte {
	for _, index := range s.valueColumns {
		switch {
		case !isSet[index]:
		case s.IsAdded(index) && s.isDefault(index, cells[index]):
			dst = binary.AppendUvarint(dst, uint64(defaultMarker+index))
		default:
			dst = appendEntry(dst, index, cells[index])
		}
	}
	return dst
}

// ValidatePatch checks the encoding, cells and size of patch.
func (s *Schema) ValidatePatch(patch []byte) error {
	if err := s.ValidateSize(len(patch)); err != nil {
		return err
	}
	for _, index := range s.fieldColumns {
		if patchedIndex, size := binary.Uvarint(patch); size > 0 && patchedIndex == uint64(index) {
			var err error
			if patch, err = s.validateField(index, patch[size:]); err != nil {
				return err
			}
		}
	}
	return s.validateEntries(patch, true)
}

// ApplyPatch appends value with the columns of patch replaced. The result can
// exceed MaxRowBytes; the caller, which knows the key, calls ValidateSize.
func (s *Schema) ApplyPatch(dst, value, patch []byte) ([]byte, error) {
	for _, index := range s.fieldColumns {
		cell, rest, ok := cutField(value)
		if !ok {
			return dst, errMalformedValue
		}
		if patchedIndex, size := binary.Uvarint(patch); size > 0 && patchedIndex == uint64(index) {
			if cell, patch, ok = cutField(patch[size:]); !ok {
				return dst, errMalformedPatch
			}
		}
		dst, value = appendField(dst, cell), rest
	}
	return s.mergeEntries(dst, value, patch)
}

// IsProjected reports whether the search index holds the column at index.
func (s *Schema) IsProjected(index int) bool {
	return s.isKey[index] || len(s.definition.Columns[index].Search) > 0
}

// SelectUnprojected returns those of indexes, which may come from a later revision, that the search index does not hold.
func (s *Schema) SelectUnprojected(indexes []int) (unprojected []int) {
	for _, index := range indexes {
		if index >= len(s.widths) || !s.isShown(index, true) {
			unprojected = append(unprojected, index)
		}
	}
	return unprojected
}

// AppendProjection appends value with the columns that have no search mode set
// to NULL. This is what the search index stores. It is idempotent.
func (s *Schema) AppendProjection(dst, value []byte) []byte {
	for _, index := range s.fieldColumns {
		var cell []byte
		if cell, value, _ = cutField(value); !s.IsProjected(index) {
			cell = nil
		}
		dst = appendField(dst, cell)
	}
	for reader := s.readEntries(value, false); reader.index < len(s.widths); reader.advance() {
		if s.IsProjected(reader.index) {
			dst = appendEntry(dst, reader.index, reader.cell)
		}
	}
	return dst
}
