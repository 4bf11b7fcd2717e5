package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"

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
	// hasDoubledQuote is set by "" inside a quoted field, which a text format can contain but seldom does.
	hasDoubledQuote bool
	// hasEnclosedText and hasPlainText are set by a string whose text has, or lacks, a quote at each end.
	hasEnclosedText, hasPlainText bool
}

func (e *csvEvidence) hasMarker() bool { return e.hasBackslashNull || e.hasBackslashNullText }

const escapesAdvice = "pass --escapes " + string(EscapesBackslash) + " for the text output of PostgreSQL or MySQL, or --escapes " +
	string(EscapesNone) + " for CSV"

// collectEvidence reads the whole records of sample, which follows the header.
func (f *csvFormat) collectEvidence(table *schema.Schema, sample []byte, isFinal bool) {
	var fields []csvField
	for len(sample) > 0 {
		length := f.measureRecord(sample, isFinal)
		if length == 0 {
			break
		}
		record := sample[:length]
		fields, sample = f.splitRecord(fields[:0], record), sample[length:]
		if f.observeRowWidth(fields); len(fields) != len(f.columns) {
			continue
		}
		if !f.isHeaderQuoted && slices.ContainsFunc(fields, func(field csvField) bool { return field.isQuoted }) {
			if !f.isValidAsText(record) && !hasSyntaxError(fields) {
				f.evidence.isRFC4180 = !f.isEscaped
			} else if countInnerLines(record) > 0 {
				continue // A quote that is text would have joined several rows.
			}
		}
		for position, index := range f.columns {
			if index >= 0 && fields[position].err == nil {
				f.addEvidence(table.Columns()[index].Type, fields[position])
			}
		}
	}
	f.evidence.isRFC4180 = f.evidence.isRFC4180 || f.evidence.hasDoubledQuote && !f.evidence.hasMarker()
}

func hasSyntaxError(fields []csvField) bool {
	return slices.ContainsFunc(fields, func(field csvField) bool { return field.err != nil })
}

// isValidAsText reports whether each line of record has the header's fields if its quotes are text.
func (f *csvFormat) isValidAsText(record []byte) bool {
	syntax := csvSyntax{separator: f.separator, isEscaped: true}
	for len(record) > 0 {
		length := syntax.measureRecord(record, true)
		if len(syntax.splitRecord(nil, record[:length])) != len(f.columns) {
			return false
		}
		record = record[length:]
	}
	return true
}

func (f *csvFormat) addEvidence(columnType schema.Type, field csvField) {
	evidence, isText := &f.evidence, isTextual(columnType) || columnType == schema.JSON
	text := string(field.text)
	if columnType == schema.String && text != backslashNull {
		isEnclosed := len(text) > 1 && text[0] == '"' && text[len(text)-1] == '"'
		evidence.hasEnclosedText = evidence.hasEnclosedText || isEnclosed
		evidence.hasPlainText = evidence.hasPlainText || !isEnclosed
	}
	switch {
	case !field.isQuoted && text == backslashNull && columnType == schema.String:
		evidence.hasBackslashNullText = true
	case !field.isQuoted && text == backslashNull:
		evidence.hasBackslashNull = true
	case !field.isQuoted && text == wordNull && !isTextual(columnType):
		evidence.hasWordNull = true
	case text == "" && !isTextual(columnType) && (!field.isQuoted || f.isHeaderQuoted),
		field.isQuoted && !isText && !f.isHeaderQuoted,
		!hasOnlyEscapes(field.text, f.listEscapes()):
		evidence.isRFC4180 = !f.isEscaped
	case field.isQuoted && bytes.IndexByte(field.text, '"') >= 0 && !bytes.Contains(field.text, []byte(`\"`)):
		evidence.hasDoubledQuote = !f.isEscaped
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
	return !f.evidence.isRFC4180 && (f.separator == '\t' || f.separator == '|' || f.evidence.hasMarker())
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

func hasFormulaGuard(columnType schema.Type, text []byte) bool {
	return columnType != schema.Bytes && len(removeFormulaGuards(columnType, text)) != len(text)
}

// checkOneReading refuses a field of a text or JSON column that RFC 4180 and a text format read differently.
func (f *csvFormat) checkOneReading(p *rowParser, column *schema.Column, field csvField) error {
	if !p.options.RawText && f.resemblesTextFormat() && hasFormulaGuard(column.Type, field.text) {
		return fmt.Errorf("the apostrophe of %s can be text or guard a formula; pass --raw-text to keep it, "+
			"or --escapes %s to remove it", schema.QuoteExcerpt(field.text), EscapesNone)
	}
	var isAmbiguous bool
	switch hasBackslash := bytes.IndexByte(field.text, '\\') >= 0; {
	case f.evidence.isRFC4180:
		return nil
	case field.isQuoted && !f.isHeaderQuoted:
		isAmbiguous = f.mayHaveTextQuotes(field, p.record)
	case hasBackslash && hasOnlyEscapes(field.text, f.listEscapes()):
		isAmbiguous = f.resemblesTextFormat() || bytes.Contains(field.text, []byte(`\\`)) ||
			bytes.Contains(field.text, []byte("\\\n")) || f.mayHaveLetterEscape(field.text)
	default:
		return nil
	}
	if isAmbiguous {
		return newTwoReadingsError(field)
	}
	if f.isAssumedCSV(p.options) {
		p.marks.assumedCSV.setIfUnset(field.text, p.line)
	}
	return nil
}

func newTwoReadingsError(field csvField) error {
	return fmt.Errorf("the backslashes or quotes of %s have two readings; %s", schema.QuoteExcerpt(field.text), escapesAdvice)
}

// mayHaveTextQuotes reports whether the quotes around field can be text.
func (f *csvFormat) mayHaveTextQuotes(field csvField, record []byte) bool {
	return field.isQuoted && !f.isHeaderQuoted && f.resemblesTextFormat() && !f.isQuotedBySpreadsheet(field) &&
		f.isValidAsText(record)
}

var drivePath = regexp.MustCompile(`\b[A-Za-z]:\\`)

// mayHaveLetterEscape reports whether text, which hasOnlyEscapes, has one such as \n. A path such as C:\new and a file
// with CRLF are from Windows, and not from a database.
func (f *csvFormat) mayHaveLetterEscape(text []byte) bool {
	return bytes.IndexByte(text[:len(text)-1], '\\') >= 0 && !f.hasCRLF && !drivePath.Match(text)
}

// checkEnclosure refuses the output of INTO OUTFILE ... ENCLOSED BY below a header that was added without quotes.
// All its text would keep its quotes. Tab-separated text is COPY's, which encloses nothing.
func (f *csvFormat) checkEnclosure() error {
	if f.isEscaped && !f.isHeaderQuoted && f.separator != '\t' && f.evidence.hasEnclosedText && !f.evidence.hasPlainText {
		return errors.New("every text field is in quotes, and the header is not; quote each name of the header, " +
			"or if the quotes are text, write the file with tabs")
	}
	return nil
}

// isQuotedBySpreadsheet recognizes the tab-separated files of Excel, which have CRLF and quote a field with a comma too.
func (f *csvFormat) isQuotedBySpreadsheet(field csvField) bool {
	return f.hasCRLF && f.separator == '\t' && !f.evidence.hasMarker() &&
		bytes.ContainsAny(field.text, ",;") && !bytes.ContainsAny(field.text, "\r\n")
}

// isAssumedCSV reports whether neither an option nor the sample says which kind of program wrote the input.
func (f *csvFormat) isAssumedCSV(options *ImportOptions) bool {
	return options.Escapes == "" && options.NullText == "" && !f.evidence.isRFC4180 && !f.evidence.hasMarker()
}
