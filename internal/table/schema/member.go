package schema

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// A member's Schema is derived from the catalog of each store, and has no migrations. Two stores can disagree on it
// while a column is added or dropped. So a value starts with a hash of the columns' names and types, and one that was
// encoded for other columns is an error instead of a shifted row.

// ErrOtherLayout is the error for a value of a member that was encoded when its table had other columns.
var ErrOtherLayout = errors.New("the row was read from a table with other columns")

// NewMemberSchema returns the schema of the table with the given number, which is not 0. The order of the columns in
// definition does not matter. A reference table takes any column of its key as definition.ShardKey.
func (g *Group) NewMemberSchema(number int, definition Definition) (*Schema, error) {
	definition.Columns = slices.SortedFunc(slices.Values(definition.Columns), func(a, b Column) int {
		return cmp.Compare(a.Name, b.Name)
	})
	definition.MaxRowBytes = MaxRowBytesLimit
	s, err := New(definition)
	if err != nil {
		return nil, fmt.Errorf("table %q: %w", definition.Table, err)
	}
	layout := crc32.NewIEEE()
	for _, index := range slices.Concat(s.keyColumns, s.valueColumns) {
		fmt.Fprintf(layout, "%q %s,", definition.Columns[index].Name, definition.Columns[index].Type)
	}
	s.keyPrefix, s.layout = g.buildKeyPrefix(number), binary.BigEndian.AppendUint32(nil, layout.Sum32())
	return s, nil
}

// GetKeyPrefix returns the bytes that precede the key cells. It is empty for the main table.
func (s *Schema) GetKeyPrefix() []byte { return s.keyPrefix }

// cutKeyPrefix returns the encoded cells of key, or nil if key belongs to another table.
func (s *Schema) cutKeyPrefix(key []byte) []byte {
	if cells, hasPrefix := bytes.CutPrefix(key, s.keyPrefix); hasPrefix {
		return cells
	}
	return nil
}

// cutLayout returns the fields of a value that is not empty.
func (s *Schema) cutLayout(value []byte) ([]byte, error) {
	fields, hasLayout := bytes.CutPrefix(value, s.layout)
	if !hasLayout {
		return nil, ErrOtherLayout
	}
	return fields, nil
}
