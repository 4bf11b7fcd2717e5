package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// csvFormat is a CSV dialect, and the mapping from its fields to the table's columns.
type csvFormat struct {
	csvSyntax
	header []byte
	names  []string
	// columns has the column index of each field, or -1.
	columns    []int
	matchCount int
	// requiredCount is the number of fields through the last one that has a column.
	requiredCount int
	// isPadded means that the header has spaces after its separators, so spaces around fields are layout.
	isPadded bool
	evidence csvEvidence
}

func (f *csvFormat) parseRecord(p *rowParser, record []byte) (bool, error) {
	isRow, err := f.parseFields(p, record)
	if err == nil || p.options.Escapes != "" || f.evidence.isRFC4180 {
		return isRow, err
	}
	// An escaped separator, quote or line end makes a record malformed, or moves its values to other columns.
	_, isColumnError := errors.AsType[*schema.ColumnError](err)
	endsInBackslash := func(field csvField) bool { return bytes.HasSuffix(field.text, []byte(`\`)) }
	if slices.ContainsFunc(p.fields, endsInBackslash) || !isColumnError && bytes.IndexByte(record, '\\') >= 0 {
		rowError := newRowError(p.line, err)
		rowError.Err = fmt.Errorf("%w; if backslashes are escapes, pass --escapes %s", rowError.Err, EscapesBackslash)
		return true, rowError
	}
	return isRow, err
}

func (f *csvFormat) parseFields(p *rowParser, record []byte) (bool, error) {
	p.fields = f.splitRecord(p.fields[:0], record)
	if f.holdsNoRow(p, record) {
		return false, nil
	}
	if f.isReorderedHeader(p) {
		return true, errReorderedHeader
	}
	for position, field := range p.fields {
		if err := f.checkField(p, position, field); err != nil {
			return true, &RowError{Column: strconv.Itoa(position + 1), Err: err}
		}
	}
	if len(p.fields) < f.requiredCount {
		return true, &RowError{Column: f.names[len(p.fields)], Err: fmt.Errorf("the row ends after %d fields, and the header has %d", len(p.fields), len(f.names))}
	}
	isEmptyNull := f.isHeaderQuoted && p.options.NullText == "" && !f.isEscaped && !f.usesBackslashNull(p.options) &&
		f.quotesEveryField(p)
	for position, index := range f.columns[:f.requiredCount] {
		if index < 0 {
			continue
		}
		field := p.fields[position]
		if isEmptyNull && len(field.text) == 0 {
			p.notes.add(p.line, `read "" as NULL because every field is quoted; to keep empty strings, pass --null '%s'`, backslashNull)
			field.isQuoted = false
		}
		if err := f.setField(p, index, field); err != nil {
			return true, err
		}
	}
	return true, nil
}

// quotesEveryField recognizes a writer that quotes even numbers and missing values, so that its quotes carry no meaning.
func (f *csvFormat) quotesEveryField(p *rowParser) bool {
	hasFixedWidthColumn := slices.ContainsFunc(f.columns, func(index int) bool { return index >= 0 && p.schema.Columns()[index].Type.Width() != 0 })
	return hasFixedWidthColumn && !slices.ContainsFunc(p.fields, func(field csvField) bool { return !field.isQuoted })
}

// holdsNoRow recognizes an empty row, a closing code fence, and the repeated header of concatenated files.
func (f *csvFormat) holdsNoRow(p *rowParser, record []byte) bool {
	hasTextKey := !slices.ContainsFunc(p.schema.KeyColumns(), func(index int) bool { return !isTextual(p.schema.Columns()[index].Type) })
	hasValue := slices.ContainsFunc(p.fields, func(field csvField) bool {
		return field.err != nil || (field.isQuoted && hasTextKey) || len(bytes.TrimSpace(field.text)) > 0
	})
	if !hasValue || len(f.names) == 1 {
		return !hasValue
	}
	trimmed := bytes.TrimSpace(record)
	if bytes.Equal(bytes.TrimPrefix(trimmed, []byte("\ufeff")), f.header) {
		p.notes.add(p.line, "skipped a repetition of the %s", "header")
		return true
	}
	return isCodeFence(trimmed)
}

var errReorderedHeader = errors.New("the row is a second header with the columns in another order; import each file by itself")

// isReorderedHeader recognizes the header of a concatenated file whose text values would go to the wrong columns.
func (f *csvFormat) isReorderedHeader(p *rowParser) bool {
	if len(p.fields) != len(f.names) || p.fields[0].isQuoted != f.isHeaderQuoted {
		return false
	}
	var positions []int
	for _, field := range p.fields {
		name := bytes.TrimSpace(bytes.TrimPrefix(field.text, []byte("\ufeff")))
		position := slices.IndexFunc(f.names, func(other string) bool { return other == string(name) })
		if position < 0 || slices.Contains(positions, position) {
			return false
		}
		positions = append(positions, position)
	}
	return !slices.IsSorted(positions)
}

// isTextual reports whether the empty string is a value of the type.
func isTextual(columnType schema.Type) bool {
	return columnType == schema.String || columnType == schema.Bytes
}

// checkField finds a malformed field, and a value that has no header.
func (f *csvFormat) checkField(p *rowParser, position int, field csvField) error {
	if field.err != nil {
		return field.err
	}
	if (position < len(f.names) && f.names[position] != "") || len(bytes.TrimSpace(field.text)) == 0 {
		return nil
	}
	// An unnamed first column is the row index that pandas and R write.
	if position < f.requiredCount || (position < len(f.names) && p.options.IgnoreUnknownColumns) {
		p.notes.add(p.line, "ignored field %s, which has no name in the header", strconv.Itoa(position+1))
		return nil
	}
	return errors.New("the value " + schema.QuoteExcerpt(field.text) + " has no name in the header; quote any field that contains the separator")
}

func (f *csvFormat) setField(p *rowParser, index int, field csvField) error {
	column, text := &p.schema.Columns()[index], field.text
	if !field.isQuoted && (f.isPadded || p.options.TrimSpaces) {
		text = bytes.TrimSpace(text)
	}
	if !field.isQuoted {
		if isNull, err := f.isNull(p.options, column.Type, text); err != nil {
			return p.newColumnError(index, err)
		} else if isNull {
			p.builder.SetCell(index, nil)
			return nil
		}
	}
	if p.options.Escapes == "" && (isTextual(column.Type) || column.Type == schema.JSON) {
		if err := f.checkOneReading(field); err != nil {
			return p.newColumnError(index, err)
		}
	}
	if f.isEscaped && bytes.IndexByte(text, '\\') >= 0 {
		p.text = appendUnescaped(p.text[:0], text)
		text = p.text
	} else if field.isQuoted && bytes.IndexByte(text, '"') >= 0 {
		p.text = field.appendText(p.text[:0])
		text = p.text
	}
	trimmed := bytes.TrimSpace(text)
	switch {
	case len(trimmed) == 0 && !isTextual(column.Type):
		p.builder.SetCell(index, nil)
		return nil
	case column.Type == schema.JSON:
		return p.builder.SetText(index, text)
	case column.Type == schema.Bytes:
		return p.setBytes(index, text, false)
	case column.Type != schema.String:
		return p.setSpelledValue(index, trimmed)
	case f.isEscaped: // a database writes text as it is, with no formula guard
		return p.builder.SetText(index, text)
	case !field.isQuoted && len(trimmed) != len(text):
		p.notes.add(p.line, "kept the spaces around text in column %q; --trim-spaces removes them", column.Name)
	case !field.isQuoted && string(text) == wordNull:
		p.notes.add(p.line, "kept NULL as text in column %q; pass --null NULL if it means no value", column.Name)
	}
	if !p.options.RawText && f.separator != '\t' && len(text) > 0 && text[0] == formulaGuard && needsFormulaGuard(text) {
		p.notes.add(p.line, "removed the apostrophe that guards a formula in column %q; --raw-text keeps it", column.Name)
		text = text[1:]
	}
	return p.builder.SetText(index, text)
}
