package transfer

import (
	"bytes"
	"errors"
)

// encoding/csv does not fit here: it cannot tell "" from an empty field, which
// is the difference between the empty string and NULL, and it rewrites CRLF
// inside quotes.

// csvField is a field without its surrounding quotes. Inner quotes are still doubled.
type csvField struct {
	text     []byte
	isQuoted bool
	err      error
}

// csvSyntax is how records are cut into fields.
type csvSyntax struct {
	separator byte
	// isEscaped is EscapesBackslash.
	isEscaped bool
	// isHeaderQuoted means that every name in the header is quoted.
	isHeaderQuoted bool
	// hasCRLF means that the header ends in CRLF.
	hasCRLF bool
}

func (s csvSyntax) cutField(data []byte) (field csvField, end int) {
	if s.isEscaped {
		return cutEscapedField(data, s)
	}
	return cutCSVField(data, s.separator)
}

var (
	errUnclosedQuote  = errors.New("the quoted field has no closing quote")
	errTextAfterQuote = errors.New(`text follows the closing quote; write a quote inside a quoted field as ""`)
)

// cutCSVField returns the first field of data, and the offset of the separator or line end after it, or len(data).
func cutCSVField(data []byte, separator byte) (field csvField, end int) {
	start := 0
	for start < len(data) && data[start] == ' ' {
		start++
	}
	if start == len(data) || data[start] != '"' {
		end = findFieldEnd(data, start, separator)
		return csvField{text: data[:end]}, end
	}
	for end = start + 1; ; end++ {
		distance := bytes.IndexByte(data[end:], '"')
		if distance < 0 {
			return csvField{isQuoted: true, err: errUnclosedQuote}, len(data)
		}
		if end += distance + 1; end == len(data) || data[end] != '"' {
			break
		}
	}
	return closeQuotedField(data, start, end, separator)
}

// closeQuotedField returns the field data[start:closed], which includes its quotes, and the offset of its end.
func closeQuotedField(data []byte, start, closed int, separator byte) (field csvField, end int) {
	field = csvField{text: data[start+1 : closed-1], isQuoted: true}
	if end = findFieldEnd(data, closed, separator); end > closed && len(bytes.TrimSpace(data[closed:end])) > 0 {
		field.err = errTextAfterQuote
	}
	return field, end
}

func findFieldEnd(data []byte, start int, separator byte) int {
	for index, character := range data[start:] {
		if character == separator || character == '\n' || character == '\r' {
			return start + index
		}
	}
	return len(data)
}

// splitRecord appends the fields of the first record of data, at most maxFieldCount of them.
func (s csvSyntax) splitRecord(fields []csvField, data []byte) []csvField {
	for range maxFieldCount {
		field, end := s.cutField(data)
		if fields = append(fields, field); end == len(data) || data[end] != s.separator {
			break
		}
		data = data[end+1:]
	}
	return fields
}

// measureRecord implements recordFormat.measureRecord.
func (s csvSyntax) measureRecord(data []byte, isFinal bool) int {
	for offset := 0; ; offset++ {
		_, end := s.cutField(data[offset:])
		switch offset += end; {
		case offset < len(data) && data[offset] == s.separator:
		case offset < len(data) && (data[offset] == '\n' || offset+1 < len(data)):
			return offset + measureLine(data[offset:])
		case isFinal:
			return len(data)
		default:
			return 0
		}
	}
}

// appendText appends the field's text with each doubled quote undone.
func (f csvField) appendText(dst []byte) []byte {
	text := f.text
	for f.isQuoted {
		quote := bytes.IndexByte(text, '"')
		if quote < 0 {
			break
		}
		dst, text = append(dst, text[:quote+1]...), text[quote+2:]
	}
	return append(dst, text...)
}
