package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// maxFieldCount is the widest spreadsheet.
const maxFieldCount = 16384

// findCSVHeader takes the first line that names every key column as the header, with the separator that matches the most columns.
func findCSVHeader(reader *blockReader, table *schema.Schema, options *ImportOptions, notes *noteSet) (*csvFormat, error) {
	separators := []byte(",;\t|")
	if options.Separator != 0 {
		separators = []byte{options.Separator}
	}
	matcher := newColumnMatcher(table)
	var closest *csvFormat
	closestLine := 0
	for range maxPreambleLines + 1 {
		if len(reader.pending) == 0 {
			break
		}
		var best *csvFormat
		for _, separator := range separators {
			if candidate := matchHeader(reader, matcher, separator); best == nil || candidate.matchCount > best.matchCount {
				best = candidate
			}
		}
		if best.findMissingKeyColumn(table) == "" {
			if err := best.checkHeader(table, options, reader.line, notes); err != nil {
				return nil, newRowError(reader.line, err)
			}
			options.Separator = best.separator
			reader.discard(best.measureRecord(reader.pending, true))
			best.isEscaped = options.Escapes == EscapesBackslash
			best.collectEvidence(table, reader.pending, reader.isFinal)
			return best, best.checkEnclosure()
		}
		length := measureLine(reader.pending)
		if len(bytes.Trim(reader.pending[:length], ",;\t| \r\n")) > 0 {
			notes.add(reader.line, "skipped the text above the %s", "header")
			if closest == nil || best.matchCount > closest.matchCount {
				closest, closestLine = best, reader.line
			}
		}
		reader.discard(length)
	}
	if closest == nil {
		return nil, errors.New("the input has no header and no rows")
	}
	return nil, newRowError(closestLine, closest.explainMissingHeader(table))
}

func matchHeader(reader *blockReader, matcher columnMatcher, separator byte) *csvFormat {
	format := &csvFormat{csvSyntax: csvSyntax{separator: separator, isHeaderQuoted: true}, matcher: matcher}
	length := format.measureRecord(reader.pending, reader.isFinal)
	format.hasCRLF = bytes.HasSuffix(reader.pending[:length], []byte("\r\n"))
	format.header = bytes.Clone(bytes.TrimSpace(reader.pending[:length]))
	for position, field := range format.splitRecord(nil, reader.pending[:length]) {
		name := bytes.TrimSpace(field.appendText(nil))
		index := matcher.findColumn(name)
		if index >= 0 {
			format.matchCount++
			format.requiredCount = position + 1
		}
		if len(name) > 0 {
			format.namedCount = position + 1
		}
		format.isPadded = format.isPadded || (position > 0 && len(name) > 0 && !field.isQuoted && field.text[0] == ' ')
		format.isHeaderQuoted = format.isHeaderQuoted && field.isQuoted
		format.names, format.columns = append(format.names, string(name)), append(format.columns, index)
	}
	return format
}

func (f *csvFormat) findMissingKeyColumn(table *schema.Schema) string {
	for _, index := range table.KeyColumns() {
		if !slices.Contains(f.columns, index) {
			return table.Columns()[index].Name
		}
	}
	return ""
}

func (f *csvFormat) explainMissingHeader(table *schema.Schema) error {
	if !utf8.Valid(f.header) || bytes.IndexByte(f.header, 0) >= 0 {
		return schema.ErrInvalidUTF8
	}
	return fmt.Errorf("found no CSV header: it must name the key columns %q, and %s lacks %q",
		table.Definition().PrimaryKey, schema.QuoteExcerpt(f.header), f.findMissingKeyColumn(table))
}

func (f *csvFormat) checkHeader(table *schema.Schema, options *ImportOptions, line int, notes *noteSet) error {
	isPresent := func(index int) bool { return slices.Contains(f.columns, index) }
	for position, index := range f.columns {
		name := f.names[position]
		if first := slices.Index(f.columns, index); index >= 0 && first != position {
			return fmt.Errorf("fields %d and %d of the header both name column %q", first+1, position+1, table.Columns()[index].Name)
		}
		if index < 0 && name != "" {
			if err := checkUnknownColumn(table, options, name, isPresent); err != nil {
				return &RowError{Column: strconv.Itoa(position + 1), Err: err}
			}
			notes.add(line, noteUnknownColumn, name)
		}
	}
	for index, column := range table.Columns() {
		switch {
		case isPresent(index), table.IsDropped(index):
		case column.Default != nil:
			notes.add(line, "the header lacks column %q, so it has its default in every imported row", column.Name)
		default:
			notes.add(line, "the header lacks column %q, so it is NULL in every imported row, unless a PostgreSQL table has a default", column.Name)
		}
	}
	return nil
}
