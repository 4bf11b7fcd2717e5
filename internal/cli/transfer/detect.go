package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	// sampleBytes is how much of the input is searched for the header or the first object.
	sampleBytes = 256 << 10
	// maxPreambleLines is how many lines may precede the header.
	maxPreambleLines = 100
)

var unsupportedSignatures = []struct{ signature, advice string }{
	{"\x1f\x8b", "the input is gzip-compressed; pipe it through zcat"},
	{"\x28\xb5\x2f\xfd", "the input is zstd-compressed; pipe it through zstdcat"},
	{"PK\x03\x04", "the input is a ZIP archive or an Excel workbook; save it as CSV"},
	{"PAR1\x15", "the input is Parquet; import reads CSV and JSON Lines"},
}

// detectFormat finds the syntax of the input, and discards what precedes its first row.
func detectFormat(reader *blockReader, table *schema.Schema, options *ImportOptions, notes *noteSet) (recordFormat, error) {
	sample := reader.pending
	for _, unsupported := range unsupportedSignatures {
		if bytes.HasPrefix(sample, []byte(unsupported.signature)) {
			return nil, errors.New(unsupported.advice)
		}
	}
	for length := measureLine(sample); length > 0 && isDecoration(bytes.TrimSpace(sample[:length])); length = measureLine(sample) {
		sample = sample[length:]
	}
	sample = bytes.TrimSpace(sample)
	if len(sample) == 0 && reader.isFinal && options.Format != FormatJSONLines {
		return nil, errors.New("the input is empty")
	}
	afterBracket, isArray := bytes.CutPrefix(sample, []byte("["))
	afterBracket = bytes.TrimSpace(afterBracket)
	isJSON := bytes.HasPrefix(afterBracket, []byte("{")) || (isArray && bytes.HasPrefix(afterBracket, []byte("]")))
	switch {
	case options.Format == FormatJSONLines || (options.Format == "" && isJSON):
		return newJSONFormat(table, sample), nil
	case options.Format == FormatCSV || options.Format == "":
		return findCSVHeader(reader, table, options, notes)
	default:
		return nil, fmt.Errorf("format %q cannot be imported; expected csv or jsonl", options.Format)
	}
}

// isDecoration reports whether a trimmed line is empty, a Markdown code fence or a // comment.
func isDecoration(line []byte) bool {
	return len(line) == 0 || isCodeFence(line) || bytes.HasPrefix(line, []byte("//"))
}

func isCodeFence(line []byte) bool {
	language, hasFence := bytes.CutPrefix(line, []byte("```"))
	return hasFence && len(bytes.TrimFunc(language, unicode.IsLetter)) == 0
}

// measureLine returns the length of the first line of data with its line end.
func measureLine(data []byte) int {
	end := bytes.IndexAny(data, "\r\n")
	switch {
	case end < 0:
		return len(data)
	case bytes.HasPrefix(data[end:], []byte("\r\n")):
		return end + 2
	default:
		return end + 1
	}
}

// columnMatcher finds the table column for a name in a file, which may differ in case, spaces and punctuation.
type columnMatcher struct {
	schema *schema.Schema
	// indexByFolded has -1 for a folded name that several columns share.
	indexByFolded map[string]int
}

func newColumnMatcher(table *schema.Schema) columnMatcher {
	matcher := columnMatcher{schema: table, indexByFolded: map[string]int{"": -1}}
	for index, column := range table.Columns() {
		if table.IsDropped(index) {
			continue
		}
		folded := foldName(column.Name)
		if _, isShared := matcher.indexByFolded[folded]; isShared {
			index = -1
		}
		matcher.indexByFolded[folded] = index
	}
	return matcher
}

func foldName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// findColumn returns the index of the column for name, or -1.
func (m columnMatcher) findColumn(name []byte) int {
	if index, exists := m.schema.ColumnIndex(string(name)); exists {
		return index
	}
	if index, exists := m.indexByFolded[foldName(string(name))]; exists {
		return index
	}
	return -1
}

// checkUnknownColumn decides about a name that matches no column. If a table column is absent too, the
// name may be a misspelling of it, and ignoring it would store NULL in place of its values.
func checkUnknownColumn(table *schema.Schema, options *ImportOptions, name string, isPresent func(index int) bool) error {
	for index, column := range table.Columns() {
		if !isPresent(index) && !table.IsDropped(index) && !options.IgnoreUnknownColumns {
			return fmt.Errorf("table %q has no column %.100q, and its column %q is absent; rename it, or pass --ignore-unknown-columns", table.Definition().Table, name, column.Name)
		}
	}
	return nil
}

const noteUnknownColumn = "ignored column %.100q, which the table does not have"
