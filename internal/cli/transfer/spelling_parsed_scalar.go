package transfer

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

var (
	// numericDateStart is a day and a month in either order.
	numericDateStart = regexp.MustCompile(`^\d\d?[./ -]+\d`)
	// ambiguousAmount has one separator, which can be a decimal mark or a group separator.
	ambiguousAmount = regexp.MustCompile(`^\D*[1-9]\d{0,2}[.,]\d{3}\D*$`)
)

// checkParsedScalars refuses a value with a time or an amount that the server could read otherwise than Import would.
// The server knows none of DateOrder, Location and DecimalMark.
func (p *rowParser) checkParsedScalars(index int) error {
	column, cell := &p.schema.Columns()[index], p.builder.Cells()[index]
	if !p.options.isPostgreSQL() || len(cell) == 0 || column.Type == schema.Bytes {
		return nil
	}
	for _, scalar := range p.options.DescribeTable().ParsedScalars {
		if scalar.Column != column.Name {
			continue
		}
		texts, err := pgtable.ListScalarTexts(column.Type, cell, scalar.Path)
		for ; err == nil && len(texts) > 0; texts = texts[1:] {
			if text := strings.TrimSpace(texts[0]); scalar.IsMoney {
				err = p.checkAmount(text)
			} else if err = p.checkNestedTime(text, scalar.IsDate); err != nil {
				err = fmt.Errorf("within an array, range or composite: %w", err)
			}
		}
		if err != nil {
			return p.newColumnError(index, err)
		}
	}
	return nil
}

// checkAmount takes text with a currency symbol for the server's own output, unless DecimalMark says otherwise.
// The store itself refuses a decimal mark that cannot be a group separator.
func (p *rowParser) checkAmount(text string) error {
	serverMark, hasSymbol := p.options.DescribeTable().MoneyDecimalMark, strings.Trim(text, "0123456789.,+-() ") != ""
	switch mark := p.options.DecimalMark; {
	case !ambiguousAmount.MatchString(text), mark == 0 && hasSymbol, string(mark) == serverMark:
		return nil
	case mark == 0:
		return fmt.Errorf("the separator in %.100q can be a decimal mark; pass --decimal-mark point or --decimal-mark comma", text)
	default:
		return fmt.Errorf("--decimal-mark does not apply to the type money; write %.100q with the decimal mark %q", text, serverMark)
	}
}

func (p *rowParser) checkNestedTime(text string, isDate bool) error {
	if word := strings.ToLower(text); word == "" || word == "null" || word == "empty" || infinitySigns[word] != 0 {
		return nil
	}
	shifted, _ := shiftYear([]byte(text))
	if parts := spelledTime.FindStringSubmatch(strings.ToUpper(string(shifted))); parts != nil {
		if date := parts[1]; numericDateStart.MatchString(date) {
			return fmt.Errorf("--date-order does not apply to %.100q; write each date as 2024-03-31", text)
		}
		if zoneName, offset := parts[6], parts[7]; zoneName != "" && offset != "" {
			return fmt.Errorf("PostgreSQL reverses the sign of the offset in %.100q; remove %s", text, zoneName)
		}
	}
	if !isDate && mayBeTimeWindow(shifted) {
		return newTimeWindowError([]byte(text))
	}
	value, isZoned, err := p.parseSpelledTime(shifted, isDate)
	if err != nil || isDate || isZoned || p.options.Location == nil {
		return err
	}
	// The store accepts a time without an offset only as UTC.
	if instant, err := resolveLocalTime(value, p.options.Location); err != nil || !instant.Equal(value) {
		return fmt.Errorf("--time-zone does not apply to %.100q; write each time in UTC, as 2024-03-31T14:05:00Z", text)
	}
	return nil
}
