package transfer

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/text/width"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// rowParser converts the values of one row after another.
type rowParser struct {
	schema  *schema.Schema
	options *ImportOptions
	builder *schema.RowBuilder
	notes   *noteSet
	marks   *markEvidence
	line    int
	fields  []csvField
	text    []byte
	// record is the CSV record that fields are from.
	record []byte
	// openArrayCount is the opening minus the closing brackets between JSON rows.
	openArrayCount int
}

func (p *rowParser) newColumnError(index int, err error) error {
	return &schema.ColumnError{Column: p.schema.Columns()[index].Name, Err: err}
}

// setSpelledValue sets a column from trimmed text, as a person or a spreadsheet spells the value.
func (p *rowParser) setSpelledValue(index int, text []byte) error {
	switch p.schema.Columns()[index].Type {
	case schema.Int64, schema.Float64, schema.Decimal:
		return p.setNumber(index, text, p.options.DecimalMark)
	case schema.Timestamp, schema.Date:
		return p.setTime(index, text)
	default:
		return p.builder.SetText(index, text)
	}
}

var (
	// ambiguousNumber has one mark that can be a decimal mark or a thousands separator.
	ambiguousNumber = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}[.,]\d{3}$`)
	// roundedNumber is how a spreadsheet saves a number of minRoundedDigits or more.
	roundedNumber = regexp.MustCompile(`^-?\d\.\d{1,5}E\+(?:1[1-9]|[2-9]\d)$`)
	// groupedInteger has groups of three digits, or of two as in India.
	groupedInteger   = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(?:[., ']\d{3}|,\d\d)*[., ']\d{3}$`)
	numberCharacters = strings.NewReplacer("\u2212", "-", "\u2019", "'", "\u00a0", " ", "\u2007", " ", "\u2009", " ", "\u202f", " ")
)

// minRoundedDigits is the length from which spreadsheets save an integer rounded, in exponent notation.
const minRoundedDigits = 12

// setNumber sets a numeric column. decimalMark is 0 if it is not known.
func (p *rowParser) setNumber(index int, text []byte, decimalMark byte) error {
	columnType := p.schema.Columns()[index].Type
	mayBeGrouped := (decimalMark == ',' || (decimalMark == 0 && p.options.Separator == ';')) && bytes.IndexByte(text, '.') >= 0
	if !mayBeGrouped && p.builder.SetText(index, text) == nil {
		if columnType == schema.Decimal && bytes.IndexByte(text, 'E') >= 0 && roundedNumber.Match(text) {
			return p.newRoundingError(index, text)
		}
		if decimalMark == 0 && bytes.IndexByte(text, '.') >= 0 {
			if len(text) > 4 && text[len(text)-4] == '.' && ambiguousNumber.Match(text) {
				p.marks.assumedPoint.setIfUnset(text, p.line)
				p.marks.ambiguousFraction.setIfUnset(text, p.line)
			} else {
				p.marks.decimalPoint.setIfUnset(text, p.line)
			}
		}
		return nil
	}
	number := moveSign(numberCharacters.Replace(width.Fold.String(string(text))))
	isInferred, isAmbiguous := decimalMark == 0, ambiguousNumber.MatchString(number)
	if isInferred {
		if decimalMark = p.inferDecimalMark(number, columnType); decimalMark == 0 {
			// If the user then chooses the comma, the numbers that were read with a point are wrong.
			if strings.Contains(number, ",") || !strings.HasSuffix(number, "000") {
				p.marks.decimalComma.setIfUnset(text, p.line)
			}
			return fmt.Errorf("%q can have a thousands separator or a decimal mark in column %q; %s",
				text, p.schema.Columns()[index].Name, decimalMarkAdvice)
		}
	}
	integer, fraction, hasFraction := strings.Cut(number, string(decimalMark))
	if groupedInteger.MatchString(integer) {
		integer = strings.Join(strings.FieldsFunc(integer, func(character rune) bool { return strings.ContainsRune("., '", character) }), "")
	} else if strings.Contains(integer, ".") {
		return p.newColumnError(index, fmt.Errorf("%s is not a number with a decimal comma", schema.QuoteExcerpt(text)))
	}
	if number = integer; hasFraction {
		number += "." + fraction
	}
	if columnType == schema.Int64 {
		if err := p.setInteger(index, text, number); err != nil {
			return err
		}
	} else if p.builder.SetText(index, []byte(number)) != nil {
		return p.newColumnError(index, fmt.Errorf("%s is not a number of type %s", schema.QuoteExcerpt(text), columnType))
	}
	switch {
	case !isInferred:
	case decimalMark == ',':
		if p.marks.decimalComma.setIfUnset(text, p.line); isAmbiguous {
			p.marks.assumedComma.setIfUnset(text, p.line)
		}
	case isAmbiguous:
		if p.marks.assumedPoint.setIfUnset(text, p.line); hasFraction {
			p.marks.ambiguousFraction.setIfUnset(text, p.line)
		}
	case hasFraction:
		p.marks.decimalPoint.setIfUnset(text, p.line)
	}
	return nil
}

func (p *rowParser) newRoundingError(index int, text []byte) error {
	return p.newColumnError(index, fmt.Errorf("%s may have been rounded by a spreadsheet; save the column with all its digits", schema.QuoteExcerpt(text)))
}

// moveSign rewrites the negative numbers of accounting, (12) and 12-.
func moveSign(number string) string {
	if strings.HasPrefix(number, "(") && strings.HasSuffix(number, ")") {
		return "-" + number[1:len(number)-1]
	}
	if magnitude, isNegative := strings.CutSuffix(number, "-"); isNegative {
		return "-" + magnitude
	}
	return number
}

// inferDecimalMark returns the decimal mark that number itself implies, or 0 if it has two readings.
func (p *rowParser) inferDecimalMark(number string, columnType schema.Type) byte {
	last := strings.LastIndexAny(number, ".,")
	if last < 0 {
		return '.'
	}
	mark, otherMark := number[last], byte(',')
	if mark == ',' {
		otherMark = '.'
	}
	switch {
	case strings.Count(number, string(mark)) > 1:
		return otherMark
	case !ambiguousNumber.MatchString(number):
		return mark
	case mark == '.' && p.options.Separator != ';':
		if columnType == schema.Int64 {
			return 0
		}
		return mark // markEvidence checks this against the other numbers
	case columnType == schema.Int64 && (!strings.HasSuffix(number, "000") || p.options.Separator == ','):
		return otherMark
	default:
		return 0
	}
}

// setInteger accepts a whole number with a zero fraction or an exponent, such as 12.0 or 1.2e3.
func (p *rowParser) setInteger(index int, text []byte, number string) error {
	decimal, err := schema.Decimal.ParseText(nil, []byte(number))
	integer, fraction, _ := bytes.Cut(decimal, []byte("."))
	if err != nil || len(bytes.Trim(fraction, "0")) > 0 {
		return p.newColumnError(index, fmt.Errorf("%s is not an integer", schema.QuoteExcerpt(text)))
	}
	if strings.ContainsAny(number, "eE") && len(integer) >= minRoundedDigits {
		return p.newRoundingError(index, text)
	}
	return p.builder.SetText(index, integer)
}
