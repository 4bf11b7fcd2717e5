package transfer

import (
	"bytes"
	"io"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// csvEncoder writes RFC 4180 with LF line ends. NULL is an empty field, and the empty string is "".
type csvEncoder struct {
	lineBuffer
	schema       *schema.Schema
	matcher      columnMatcher
	columns      []int
	isRawText    bool
	guardedCount int64
}

func newCSVEncoder(table *schema.Schema, columns []int, output io.Writer, isRawText bool) *csvEncoder {
	encoder := &csvEncoder{lineBuffer: lineBuffer{output: output}, schema: table, columns: columns, isRawText: isRawText}
	encoder.matcher = newColumnMatcher(table)
	for _, index := range columns {
		encoder.data = append(appendCSVField(encoder.data, []byte(table.Columns()[index].Name)), ',')
	}
	encoder.data[len(encoder.data)-1] = '\n'
	return encoder
}

func (e *csvEncoder) writeRow(cells [][]byte) error {
	for position, index := range e.columns {
		if position > 0 {
			e.data = append(e.data, ',')
		}
		columnType, cell := e.schema.Columns()[index].Type, cells[index]
		if !e.isRawText && (columnType == schema.String || columnType == schema.JSON) {
			cell = addFormulaGuards(columnType, cell)
		}
		if len(cell) != len(cells[index]) {
			e.guardedCount++
		}
		switch {
		case cell == nil:
		case position == 0 && columnType == schema.String && e.isColumnName(cell):
			e.data = appendQuotedField(e.data, cell) // otherwise the row could read as a second header
		case columnType == schema.String || columnType == schema.JSON || len(cell) == 0:
			e.data = appendCSVField(e.data, cell)
		case columnType == schema.Bytes:
			// Unlike base64, this form cannot start with "+", and PostgreSQL's COPY reads it.
			e.data = schema.AppendHexText(e.data, cell)
		default:
			e.data = columnType.AppendText(e.data, cell)
		}
	}
	return e.endLine()
}

func (e *csvEncoder) isColumnName(text []byte) bool { return e.matcher.findColumn(text) >= 0 }

func (e *csvEncoder) finish(result *ExportResult) error {
	result.GuardedFormulaCount = e.guardedCount
	return e.flush()
}

// needsQuotes also covers the other separators, with which a spreadsheet would start a new cell inside the text.
// A backslash is quoted so that import cannot take it for an escape.
func needsQuotes(text []byte) bool {
	for _, special := range []byte(",\"\n\r;\t\\") {
		if bytes.IndexByte(text, special) >= 0 {
			return true
		}
	}
	return len(text) == 0 || len(bytes.TrimSpace(text)) != len(text) || string(text) == wordNull
}

func appendCSVField(dst, text []byte) []byte {
	if !needsQuotes(text) {
		return append(dst, text...)
	}
	return appendQuotedField(dst, text)
}

func appendQuotedField(dst, text []byte) []byte {
	for dst = append(dst, '"'); ; {
		quote := bytes.IndexByte(text, '"')
		if quote < 0 {
			return append(append(dst, text...), '"')
		}
		dst, text = append(append(dst, text[:quote+1]...), '"'), text[quote+1:]
	}
}
