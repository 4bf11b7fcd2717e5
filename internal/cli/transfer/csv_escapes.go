package transfer

import "bytes"

// Escapes says what a backslash means in CSV input.
type Escapes string

// The values of ImportOptions.Escapes. Without one, a field that has both readings is an error.
const (
	// EscapesNone is RFC 4180, as spreadsheets and PostgreSQL's COPY ... CSV write it: a backslash is text.
	EscapesNone Escapes = "none"
	// EscapesBackslash is the text format of PostgreSQL's COPY, mysql --batch and SELECT ... INTO OUTFILE.
	EscapesBackslash Escapes = "backslash"
)

// escapeLetters[i] after a backslash stands for escapedBytes[i]. Any other byte after one stands for itself.
const (
	escapeLetters = "0bfnrtv"
	escapedBytes  = "\x00\b\f\n\r\t\v"
)

// cutEscapedField is cutCSVField for EscapesBackslash. The field's text keeps its escapes.
func cutEscapedField(data []byte, syntax csvSyntax) (field csvField, end int) {
	if syntax.isHeaderQuoted && len(data) > 0 && data[0] == '"' {
		closing := findUnescaped(data, 1, '"', '"')
		if closing == len(data) {
			return csvField{isQuoted: true, err: errUnclosedQuote}, len(data)
		}
		return closeQuotedField(data, 0, closing+1, syntax.separator)
	}
	// MySQL does not escape a carriage return, so it is text unless the header ends in CRLF too.
	end = findUnescaped(data, 0, syntax.separator, '\n')
	if syntax.hasCRLF && end < len(data) && data[end] == '\n' {
		return csvField{text: bytes.TrimSuffix(data[:end], []byte("\r"))}, end
	}
	return csvField{text: data[:end]}, end
}

// findUnescaped returns the offset of the next first or second that no backslash escapes, or len(data).
func findUnescaped(data []byte, offset int, first, second byte) int {
	for ; offset < len(data); offset++ {
		switch data[offset] {
		case '\\':
			offset++
		case first, second:
			return offset
		}
	}
	return len(data)
}

// appendUnescaped appends text with its escapes decoded.
func appendUnescaped(dst, text []byte) []byte {
	for {
		before, after, _ := bytes.Cut(text, []byte(`\`))
		if len(after) == 0 {
			return append(dst, text...)
		}
		character := after[0]
		if index := bytes.IndexByte([]byte(escapeLetters), character); index >= 0 {
			character = escapedBytes[index]
		}
		dst, text = append(append(dst, before...), character), after[1:]
	}
}

// hasOnlyEscapes reports whether every backslash of text precedes one of allowed. A final backslash
// counts, because it can be the escape of the separator, quote or line end at which the field was cut.
func hasOnlyEscapes(text []byte, allowed string) bool {
	for {
		_, after, _ := bytes.Cut(text, []byte(`\`))
		if len(after) == 0 {
			return true
		}
		if bytes.IndexByte([]byte(allowed), after[0]) < 0 {
			return false
		}
		text = after[1:]
	}
}
