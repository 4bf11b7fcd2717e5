package transfer

import (
	"bytes"
	"fmt"
	"regexp"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// BytesEncoding is how an input spells the values of bytes columns.
type BytesEncoding string

// The values of ImportOptions.Bytes. Without one, a value is hexadecimal after \x and otherwise base64,
// and one that can also be hexadecimal is an error.
const (
	BytesBase64 BytesEncoding = "base64"
	// BytesHex may have the prefix \x or 0x.
	BytesHex BytesEncoding = "hex"
	// BytesRaw is the bytes themselves, as MySQL writes a BLOB.
	BytesRaw BytesEncoding = "raw"
)

var hexText = regexp.MustCompile(`^(?:0[xX])?(?:(?:[0-9a-f]{2})+|(?:[0-9A-F]{2})+)$`)

// minJSONHexLength is the length from which base64 is unlikely to have only hexadecimal digits, except for
// its runs of zero bytes. Below it, a JSON string is base64, which the HTTP API and export write.
const minJSONHexLength = 16

// isBase64InJSON reports whether a JSON value, with its quotes and escapes, is read as base64 without an option.
func isBase64InJSON(value []byte) bool {
	text := bytes.Trim(value, `" `)
	return len(text) < minJSONHexLength || bytes.Contains(text, []byte("AAA")) || !hexText.Match(text)
}

// escapeHexLikeBase64 writes the first character of each of the row's other bytes values as an escape. The JSON value
// stays the same.
func escapeHexLikeBase64(table *schema.Schema, row []byte) (escaped []byte, err error) {
	rest := row
	err = schema.VisitJSONMembers(row, func(name, value []byte) error {
		var before []byte
		before, rest, _ = bytes.Cut(rest, value)
		if index, _ := table.ColumnIndex(string(name)); table.Columns()[index].Type == schema.Bytes && !isBase64InJSON(value) {
			value = fmt.Appendf(nil, `"\u%04x%s`, value[1], value[2:])
		}
		escaped = append(append(escaped, before...), value...)
		return nil
	})
	return append(escaped, rest...), err
}

// setBytes sets a bytes column from a CSV field or a JSON string. isExported is the result of isBase64InJSON.
func (p *rowParser) setBytes(index int, text []byte, isExported bool) error {
	if p.options.Bytes == BytesRaw {
		return p.builder.SetText(index, schema.AppendHexText(nil, text))
	}
	text = bytes.TrimSpace(text)
	switch {
	case bytes.HasPrefix(text, []byte(`\x`)):
	case p.options.Bytes == BytesHex:
		text = append([]byte(`\x`), bytes.TrimPrefix(bytes.ToLower(text), []byte("0x"))...)
	case p.options.Bytes == "" && !isExported && hexText.Match(text):
		return p.newColumnError(index, fmt.Errorf("%s can be hexadecimal or base64; pass --bytes %s or --bytes %s",
			schema.QuoteExcerpt(text), BytesHex, BytesBase64))
	case p.options.Bytes == "" && p.options.Escapes == EscapesBackslash && len(text) > 0:
		return p.newColumnError(index, fmt.Errorf("%s can be raw bytes or base64; pass --bytes %s or --bytes %s",
			schema.QuoteExcerpt(text), BytesRaw, BytesBase64))
	}
	return p.builder.SetText(index, text)
}
