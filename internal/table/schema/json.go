package schema

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
)

// jsonTextPrefix starts the wrapper {"$json":"TEXT"}, which carries a json cell
// that embedding would change: the value null, and text with line breaks or
// surrounding spaces.
const jsonTextPrefix = `{"$json":`

// IsJSONNull reports whether a raw JSON value is null, which stands for NULL.
func IsJSONNull(value []byte) bool { return string(value) == "null" }

// ParseJSON appends the cell for one raw JSON value other than null (see
// IsJSONNull). Every type but json also accepts its text form as a JSON string.
func (t Type) ParseJSON(dst, value []byte) ([]byte, error) {
	if len(value) == 0 || IsJSONNull(value) {
		return dst, fmt.Errorf("expected a %s value, not null", t)
	}
	if t == JSON {
		literal, isWrapped := findWrappedJSON(value)
		if !isWrapped {
			return t.ParseText(dst, value)
		}
		value = literal
	}
	switch first := value[0]; {
	case first == '"' && (t == String || t == JSON):
		result, err := UnquoteJSON(dst, value)
		if err != nil {
			return dst, err
		}
		return t.validateSuffix(result, len(dst))
	case first == '"':
		var buffer [64]byte
		text, err := UnquoteJSON(buffer[:0], value)
		if err != nil {
			return dst, err
		}
		return t.ParseText(dst, text)
	case first == 't' || first == 'f':
		if t == Bool {
			return t.ParseText(dst, value)
		}
	case first != '{' && first != '[':
		if t == Int64 || t == Float64 || t == Decimal {
			return t.ParseText(dst, value)
		}
	}
	return dst, fmt.Errorf("JSON value %s does not fit type %s", QuoteExcerpt(value), t)
}

// findWrappedJSON returns the string literal of {"$json":"TEXT"}.
func findWrappedJSON(value []byte) (literal []byte, isWrapped bool) {
	offset := 0
	for _, token := range []string{"{", `"$json"`, ":"} {
		if !bytes.HasPrefix(value[offset:], []byte(token)) {
			return nil, false
		}
		offset = skipJSONSpace(value, offset+len(token))
	}
	if offset == len(value) || value[offset] != '"' {
		return nil, false
	}
	end := skipJSONString(value, offset)
	return value[offset:end], string(value[skipJSONSpace(value, end):]) == "}"
}

// AppendWrappedJSON appends a json cell as {"$json":"TEXT"}.
func AppendWrappedJSON(dst, cell []byte) []byte {
	return append(QuoteJSON(append(dst, jsonTextPrefix...), cell), '}')
}

// AppendJSON appends a cell as a JSON value on one line. Decimals and non-finite
// floats are strings, so that no parser rounds or refuses them.
func (t Type) AppendJSON(dst, cell []byte) []byte {
	if cell == nil {
		return append(dst, "null"...)
	}
	switch t {
	case Int64, Bool:
		return t.AppendText(dst, cell)
	case String:
		return QuoteJSON(dst, cell)
	case Float64:
		if value := DecodeFloat64(cell); !math.IsNaN(value) && !math.IsInf(value, 0) {
			return t.AppendText(dst, cell)
		}
	case JSON:
		_, isWrapped := findWrappedJSON(cell)
		if isWrapped || IsJSONNull(cell) || bytes.ContainsAny(cell, "\r\n") || len(bytes.Trim(cell, " \t")) != len(cell) {
			return AppendWrappedJSON(dst, cell)
		}
		return append(dst, cell...)
	}
	return append(t.AppendText(append(dst, '"'), cell), '"')
}

// AppendRowJSON appends cells as a JSON object on one line. With isProjection it
// leaves out the columns that the search index does not hold.
// It always leaves out absentColumns.
func (s *Schema) AppendRowJSON(dst []byte, cells [][]byte, isProjection bool, absentColumns ...int) []byte {
	separator := byte('{')
	for index, column := range s.definition.Columns {
		if isProjection && !s.IsProjected(index) || s.IsDropped(index) || slices.Contains(absentColumns, index) {
			continue
		}
		dst = append(QuoteJSON(append(dst, separator), []byte(column.Name)), ':')
		dst = column.Type.AppendJSON(dst, cells[index])
		separator = ','
	}
	return append(dst, '}')
}

// ErrNoColumn is the error for a JSON member that names no column of this revision.
var ErrNoColumn = errors.New("no column")

var errDuplicateColumn = errors.New("given twice")

// SetJSONObject sets the columns named by the members of a JSON object.
func (b *RowBuilder) SetJSONObject(object []byte) error {
	if err := ValidateJSON(object, MaxJSONDepth+1); err != nil {
		return err
	}
	return VisitJSONMembers(object, func(name, value []byte) error {
		index, exists := b.schema.indexByName[string(name)]
		if !exists && b.schema.isDroppedName(string(name)) {
			b.ignored = append(b.ignored, b.schema.findAnyColumn(string(name)))
			return nil
		} else if !exists {
			return fmt.Errorf("table %q has %w %s", b.schema.definition.Table, ErrNoColumn, QuoteExcerpt(name))
		}
		if b.isSet[index] {
			return b.schema.newColumnError(index, errDuplicateColumn)
		}
		return b.SetJSON(index, value)
	})
}
