package transfer

import (
	"bytes"
	"fmt"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// The ways in which databases write NULL. Either can also be a value of a text column.
const (
	backslashNull = `\N`
	wordNull      = "NULL"
)

// csvEvidence is what the start of an input shows about the program that wrote it. A database's text format looks
// like CSV, but gives another meaning to backslashes, quotes and empty fields. Escapes are never decoded on this
// evidence: it decides whether a field has two readings, and so needs an option.
type csvEvidence struct {
	// isRFC4180 is set by a field that no text format can contain.
	isRFC4180 bool
	// hasBackslashNull and hasWordNull are set by that marker in a column that cannot hold it as text.
	hasBackslashNull, hasWordNull bool
	// hasBackslashNullText is set by \N in a text column.
	hasBackslashNullText bool
}

// collectEvidence reads the whole records of sample, which follows the header.
func (f *csvFormat) collectEvidence(table *schema.Schema, sample []byte, isFinal bool) {
	var fields []csvField
	for len(sample) > 0 {
		length := f.measureRecord(sample, isFinal)
		if length == 0 {
			return
		}
		fields, sample = f.splitRecord(fields[:0], sample[:length]), sample[length:]
		if len(fields) != len(f.columns) {
			continue
		}
		for position, index := range f.columns {
			if index >= 0 && fields[position].err == nil {
				f.addEvidence(table.Columns()[index].Type, fields[position])
			}
		}
	}
}

func (f *csvFormat) addEvidence(columnType schema.Type, field csvField) {
	evidence, isText := &f.evidence, isTextual(columnType) || columnType == schema.JSON
	switch text := string(field.text); {
	case !field.isQuoted && text == backslashNull && columnType == schema.String:
		evidence.hasBackslashNullText = true
	case !field.isQuoted && text == backslashNull:
		evidence.hasBackslashNull = true
	case !field.isQuoted && text == wordNull && !isTextual(columnType):
		evidence.hasWordNull = true
	case text == "" && !isTextual(columnType),
		field.isQuoted && !isText && !f.isHeaderQuoted,
		field.isQuoted && bytes.IndexByte(field.text, '"') >= 0 && !bytes.Contains(field.text, []byte(`\"`)),
		!hasOnlyEscapes(field.text, f.listEscapes()):
		evidence.isRFC4180 = !f.isEscaped
	}
}

// listEscapes returns the bytes that a text format with this header can write after a backslash.
// Only INTO OUTFILE quotes fields, and it has no letter escapes.
func (f *csvFormat) listEscapes() string {
	if f.isHeaderQuoted {
		return `\"0` + "\n"
	}
	return `\` + escapeLetters
}

// resemblesTextFormat reports whether the input has the usual separator or the NULL marker of a database's text format.
func (f *csvFormat) resemblesTextFormat() bool {
	hasMarker := f.evidence.hasBackslashNull || f.evidence.hasBackslashNullText
	return !f.evidence.isRFC4180 && (f.separator == '\t' || f.separator == '|' || hasMarker)
}

// usesBackslashNull reports whether the writer is known to spell NULL as \N, so that an empty field is empty text.
func (f *csvFormat) usesBackslashNull(options *ImportOptions) bool {
	isTabSeparated := f.separator == '\t' && !f.evidence.isRFC4180 && options.Escapes != EscapesNone
	return options.NullText == backslashNull || f.evidence.hasBackslashNull ||
		f.evidence.hasBackslashNullText && (f.isEscaped || isTabSeparated)
}

// isNull classifies the text of an unquoted field, before its escapes are decoded.
func (f *csvFormat) isNull(options *ImportOptions, columnType schema.Type, text []byte) (bool, error) {
	switch {
	case len(text) == 0:
		return !isTextual(columnType) || !f.isEscaped && (f.evidence.isRFC4180 || !f.usesBackslashNull(options)), nil
	case string(text) == options.NullText:
		return true, nil
	case string(text) == backslashNull:
		if columnType != schema.String || f.isEscaped || f.usesBackslashNull(options) {
			return true, nil
		}
		if options.Escapes == "" && options.NullText == "" {
			return false, fmt.Errorf(`\N can be NULL or text; pass --null '\N' for NULL, or --escapes %s for text`, EscapesNone)
		}
	case string(text) == wordNull && columnType == schema.String:
		isMarker := f.evidence.hasWordNull || f.separator == '\t' && f.resemblesTextFormat()
		if isMarker && options.NullText == "" && !f.usesBackslashNull(options) {
			return false, fmt.Errorf(`NULL can be no value or text; pass --null NULL, or --null '%s' for text`, backslashNull)
		}
	case string(text) == wordNull && columnType == schema.JSON:
		return true, nil
	case columnType != schema.String && columnType != schema.JSON:
		isBytesText := columnType == schema.Bytes && (options.Bytes == BytesBase64 || options.Bytes == BytesRaw)
		return !isBytesText && bytes.EqualFold(bytes.TrimSpace(text), []byte(wordNull)), nil
	}
	return false, nil
}

// checkOneReading refuses a field of a text or JSON column that RFC 4180 and a text format read differently.
func (f *csvFormat) checkOneReading(field csvField) error {
	var isAmbiguous bool
	switch hasBackslash := bytes.IndexByte(field.text, '\\') >= 0; {
	case f.evidence.isRFC4180:
	case field.isQuoted && !f.isHeaderQuoted:
		// A CSV writer that leaves the header unquoted quotes only the fields that need it.
		isAmbiguous = f.separator == '\t' && !needsQuotes(bytes.ReplaceAll(field.text, []byte(`\`), []byte("/")))
	case hasBackslash && hasOnlyEscapes(field.text, f.listEscapes()):
		isAmbiguous = f.resemblesTextFormat() || bytes.Contains(field.text, []byte(`\\`)) ||
			bytes.Contains(field.text, []byte("\\\n"))
	}
	if !isAmbiguous {
		return nil
	}
	return fmt.Errorf("the backslashes or quotes of %s have two readings; pass --escapes %s for the text output of "+
		"PostgreSQL or MySQL, or --escapes %s for CSV", schema.QuoteExcerpt(field.text), EscapesBackslash, EscapesNone)
}
