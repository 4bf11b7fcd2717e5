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
	// namedCount is the number of fields through the last one that has a name.
	namedCount int
	// rowWidth is the lowest number of fields, at least namedCount, of a row in the sample, or 0.
	rowWidth int
	matcher  columnMatcher
	// isPadded means that the header has spaces after its separators, so spaces around fields are layout.
	isPadded bool
	evidence csvEvidence
}

func (f *csvFormat) parseRecord(p *rowParser, record []byte) (bool, error) {
	isRow, err := f.parseFields(p, record)
	if !isRow {
		return false, nil
	}
	if columns := f.matchSecondHeader(p, err != nil); columns == nil {
		err = f.explainError(p, record, err)
	} else if !f.hasColumns(columns) {
		return true, &fatalError{errReorderedHeader}
	} else {
		p.notes.add(p.line, noteRepeatedHeader, "header")
		return false, nil
	}
	last := p.fields[len(p.fields)-1]
	switch {
	case err != nil && countInnerLines(record) > 0 && (hasSyntaxError(p.fields) || len(p.fields) != max(len(f.names), f.rowWidth)):
		err = &fatalError{err}
	case err == nil && !last.isQuoted && !isLineEnd(record[len(record)-1]):
		p.notes.add(p.line, "the last row has no line end; check that the %s is not truncated", "input")
	}
	return true, err
}

func isLineEnd(character byte) bool { return character == '\n' || character == '\r' }

// explainError adds the advice about escapes to an error that they can cause.
func (f *csvFormat) explainError(p *rowParser, record []byte, err error) error {
	if err == nil || p.options.Escapes != "" || f.evidence.isRFC4180 {
		return err
	}
	if hasSyntaxError(p.fields) && f.resemblesTextFormat() {
		rowError := newRowError(p.line, err)
		rowError.Err = fmt.Errorf("%w; if a database wrote the file as text, pass --escapes %s", rowError.Err, EscapesBackslash)
		return rowError
	}
	// An escaped separator, quote or line end makes a record malformed, or moves its values to other columns.
	_, isColumnError := errors.AsType[*schema.ColumnError](err)
	endsInBackslash := func(field csvField) bool { return bytes.HasSuffix(field.text, []byte(`\`)) }
	if slices.ContainsFunc(p.fields, endsInBackslash) || !isColumnError && bytes.IndexByte(record, '\\') >= 0 {
		rowError := newRowError(p.line, err)
		rowError.Err = fmt.Errorf("%w; if backslashes are escapes, pass --escapes %s", rowError.Err, EscapesBackslash)
		return rowError
	}
	return err
}

func (f *csvFormat) parseFields(p *rowParser, record []byte) (bool, error) {
	p.fields, p.record = f.splitRecord(p.fields[:0], record), record
	if f.holdsNoRow(p, record) {
		return false, nil
	}
	for position, field := range p.fields {
		if err := f.checkField(p, position, field); err != nil {
			return true, &RowError{Column: strconv.Itoa(position + 1), Err: err}
		}
	}
	if len(p.fields) < f.requiredCount {
		return true, &RowError{Column: f.names[len(p.fields)], Err: fmt.Errorf("the row ends after %d fields, and the header has %d", len(p.fields), len(f.names))}
	}
	if err := f.checkRowWidth(p); err != nil {
		return true, err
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
	return hasFixedWidthColumn && f.quotesEveryValue(p)
}

// holdsNoRow recognizes an empty row, a closing code fence, and the repeated header of concatenated files.
func (f *csvFormat) holdsNoRow(p *rowParser, record []byte) bool {
	hasTextKey := hasOnlyTextKeys(p.schema)
	hasValue := slices.ContainsFunc(p.fields, func(field csvField) bool {
		return field.err != nil || (field.isQuoted && hasTextKey) || len(bytes.TrimSpace(field.text)) > 0
	})
	if !hasValue || len(f.names) == 1 {
		return !hasValue
	}
	trimmed := bytes.TrimSpace(record)
	if bytes.Equal(bytes.TrimPrefix(trimmed, []byte("\ufeff")), f.header) {
		p.notes.add(p.line, noteRepeatedHeader, "header")
		return true
	}
	return isCodeFence(trimmed)
}

const noteRepeatedHeader = "skipped a repetition of the %s"

var errReorderedHeader = errors.New("the row is a second header with other columns or another order; import each file by itself")

func hasOnlyTextKeys(table *schema.Schema) bool {
	return !slices.ContainsFunc(table.KeyColumns(), func(index int) bool { return !isTextual(table.Columns()[index].Type) })
}

// matchSecondHeader returns the column index of each field if the record is the header of a concatenated file, and
// otherwise nil. A record that is also a valid row needs more evidence.
func (f *csvFormat) matchSecondHeader(p *rowParser, isBadRow bool) (columns []int) {
	if !isBadRow {
		// export quotes only the first field of a row that would read as a header.
		isExportedRow := p.fields[0].isQuoted && !f.isHeaderQuoted && !f.quotesEveryValue(p)
		first := slices.IndexFunc(p.fields, func(field csvField) bool { return !isBlankField(field) })
		if !hasOnlyTextKeys(p.schema) || isExportedRow || first < 0 || !f.isName(p.fields[first]) {
			return nil
		}
	}
	matchCount, nameCount := 0, 0
	for _, field := range p.fields {
		index := f.matcher.findColumn(getHeaderName(field))
		if index >= 0 && !slices.Contains(columns, index) {
			matchCount++
		}
		if columns = append(columns, index); f.isName(field) {
			nameCount++
		}
	}
	isKeyMissing := slices.ContainsFunc(p.schema.KeyColumns(), func(index int) bool { return !slices.Contains(columns, index) })
	hasMostlyNames := 2*nameCount > len(p.fields)
	if matchCount >= 2 && (!isKeyMissing && hasMostlyNames || isBadRow && (!isKeyMissing || hasMostlyNames)) {
		return columns
	}
	return nil
}

func (f *csvFormat) quotesEveryValue(p *rowParser) bool {
	return !slices.ContainsFunc(p.fields, func(field csvField) bool { return !field.isQuoted })
}

func getHeaderName(field csvField) []byte {
	return bytes.TrimSpace(bytes.TrimPrefix(field.text, []byte("\ufeff")))
}

// isName reports whether field names a column of the table or of the first header.
func (f *csvFormat) isName(field csvField) bool {
	name := getHeaderName(field)
	return f.matcher.findColumn(name) >= 0 || slices.Contains(f.names, string(name))
}

// hasColumns reports whether a header with the given columns maps every field as the first one does.
func (f *csvFormat) hasColumns(columns []int) bool {
	return len(columns) >= f.requiredCount && slices.Equal(columns[:f.requiredCount], f.columns[:f.requiredCount]) &&
		!slices.ContainsFunc(columns[f.requiredCount:], func(index int) bool { return index >= 0 })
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
	// The value of an ignored field does not matter, but its quotes can enclose other fields and rows.
	if position < len(f.columns) && f.columns[position] < 0 && p.options.Escapes == "" &&
		bytes.IndexByte(field.text, f.separator) >= 0 && f.mayHaveTextQuotes(field, p.record) {
		return newTwoReadingsError(field)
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
		if string(text) == backslashNull {
			p.marks.nullMarker.setIfUnset(text, p.line)
		}
		if isNull, err := f.isNull(p.options, column.Type, text); err != nil {
			return p.newColumnError(index, err)
		} else if isNull {
			if len(text) == 0 && isTextual(column.Type) && f.isAssumedCSV(p.options) {
				p.marks.assumedCSV.setIfUnset(text, p.line)
			}
			p.builder.SetCell(index, nil)
			return nil
		}
	}
	if p.options.Escapes == "" && (isTextual(column.Type) || column.Type == schema.JSON) {
		if err := f.checkOneReading(p, column, field); err != nil {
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
	case column.Type == schema.Bytes:
		return p.setBytes(index, text, false)
	case column.Type != schema.String && column.Type != schema.JSON:
		return p.setSpelledValue(index, trimmed)
	case f.isEscaped: // a database writes text as it is, with no formula guard
		return p.setText(index, text)
	case column.Type == schema.JSON:
	case !field.isQuoted && len(trimmed) != len(text):
		p.notes.add(p.line, "kept the spaces around text in column %q; --trim-spaces removes them", column.Name)
	case !field.isQuoted && string(text) == wordNull:
		p.notes.add(p.line, "kept NULL as text in column %q; pass --null NULL if it means no value", column.Name)
	}
	if !p.options.RawText && hasFormulaGuard(column.Type, text) {
		p.notes.add(p.line, "removed the apostrophe that guards a formula in column %q; --raw-text keeps it", column.Name)
		text = removeFormulaGuards(column.Type, text)
	}
	return p.setText(index, text)
}
