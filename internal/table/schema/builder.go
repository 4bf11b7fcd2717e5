package schema

import (
	"errors"
	"fmt"
	"slices"
)

var errNullKey = errors.New("a key column needs a value")

// RowBuilder collects the cells of one row from text, JSON or Go values, and
// encodes them. After Reset it reuses its storage. Its errors for one column are
// of type *ColumnError.
type RowBuilder struct {
	schema *Schema
	cells  [][]byte
	isSet  []bool
	arena  []byte
	// omitted is the last result of ListOmitted.
	omitted []int
	// ignored has the dropped columns that the row names.
	ignored []int
}

// NewRowBuilder returns a builder with no column set.
func (s *Schema) NewRowBuilder() *RowBuilder {
	return &RowBuilder{schema: s, cells: slices.Clone(s.defaults), isSet: make([]bool, len(s.widths)), arena: make([]byte, 0, 1024)}
}

// Reset unsets every column and invalidates the cells returned so far.
func (b *RowBuilder) Reset() {
	copy(b.cells, b.schema.defaults)
	clear(b.isSet)
	b.arena, b.ignored = b.arena[:0], b.ignored[:0]
}

// Cells returns the cells; a column that is not set has its default.
func (b *RowBuilder) Cells() [][]byte { return b.cells }

// IsSet reports whether the column at index has been set, possibly to NULL.
func (b *RowBuilder) IsSet(index int) bool { return b.isSet[index] }

// ListOmitted returns the indexes of the columns outside the key that the row does not name. The caller may retain the result,
// and must not modify it: consecutive rows with the same columns share it.
func (b *RowBuilder) ListOmitted() []int {
	omitted := make([]int, 0, 32)
	for _, index := range b.schema.valueColumns {
		if !b.isSet[index] && !slices.Contains(b.ignored, index) {
			omitted = append(omitted, index)
		}
	}
	if !slices.Equal(omitted, b.omitted) {
		b.omitted = append([]int(nil), omitted...)
	}
	return b.omitted
}

// SetCell sets the column at index to a valid cell or nil, without copying it.
func (b *RowBuilder) SetCell(index int, cell []byte) { b.cells[index], b.isSet[index] = cell, true }

// SetText sets the column at index from its text form.
func (b *RowBuilder) SetText(index int, text []byte) error {
	arena, err := b.schema.definition.Columns[index].Type.ParseText(b.arena, text)
	return b.storeCell(index, arena, err)
}

// SetJSON sets the column at index from a raw JSON value; null is NULL.
func (b *RowBuilder) SetJSON(index int, value []byte) error {
	if IsJSONNull(value) {
		b.SetCell(index, nil)
		return nil
	}
	arena, err := b.schema.definition.Columns[index].Type.ParseJSON(b.arena, value)
	return b.storeCell(index, arena, err)
}

// SetValue sets the column at index from a Go value; nil is NULL.
func (b *RowBuilder) SetValue(index int, value any) error {
	if IsNilValue(value) {
		b.SetCell(index, nil)
		return nil
	}
	arena, err := b.schema.definition.Columns[index].Type.EncodeValue(b.arena, value)
	return b.storeCell(index, arena, err)
}

// SetValues sets the columns named in values. It ignores dropped ones, which an older application may still send.
func (b *RowBuilder) SetValues(values map[string]any) error {
	for name, value := range values {
		index, exists := b.schema.indexByName[name]
		if !exists && b.schema.isDroppedName(name) {
			b.ignored = append(b.ignored, b.schema.findAnyColumn(name))
			continue
		} else if !exists {
			return fmt.Errorf("table %q has no column %q", b.schema.definition.Table, name)
		}
		if err := b.SetValue(index, value); err != nil {
			return err
		}
	}
	return nil
}

func (b *RowBuilder) storeCell(index int, arena []byte, err error) error {
	if err != nil {
		return b.schema.newColumnError(index, err)
	}
	b.SetCell(index, arena[len(b.arena):len(arena):len(arena)])
	b.arena = arena
	return nil
}

// AppendKey appends the key. It fails if a key column is NULL or the key is too large.
func (b *RowBuilder) AppendKey(dst []byte) ([]byte, error) {
	for _, index := range b.schema.keyColumns {
		if b.cells[index] == nil {
			return dst, b.schema.newColumnError(index, errNullKey)
		}
	}
	result := b.schema.AppendKey(dst, b.cells)
	return result, validateKeySize(len(result) - len(dst))
}

// AppendValue appends the value, with the defaults of the columns that are not set.
func (b *RowBuilder) AppendValue(dst []byte) []byte { return b.schema.AppendValue(dst, b.cells) }

// AppendPatch appends a patch of the columns that are set.
func (b *RowBuilder) AppendPatch(dst []byte) []byte {
	return b.schema.AppendPatch(dst, b.cells, b.isSet)
}
