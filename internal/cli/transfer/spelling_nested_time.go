package transfer

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// numericDateStart is a day and a month in either order.
var numericDateStart = regexp.MustCompile(`^\d\d?[./ -]+\d`)

// checkNestedTimes refuses an array, range or composite with a time that the server could read otherwise than Import
// reads it in a column of its own. The server knows neither DateOrder nor Location.
func (p *rowParser) checkNestedTimes(index int) error {
	column, cell := &p.schema.Columns()[index], p.builder.Cells()[index]
	if !p.options.isPostgreSQL() || len(cell) == 0 || column.Type == schema.Bytes {
		return nil
	}
	for _, nested := range p.options.DescribeTable().NestedTimes {
		if nested.Column != column.Name {
			continue
		}
		texts, err := pgtable.ListNestedTimeTexts(column.Type, cell, nested.Path)
		for ; err == nil && len(texts) > 0; texts = texts[1:] {
			err = p.checkNestedTime(strings.TrimSpace(texts[0]), nested.IsDate)
		}
		if err != nil {
			return p.newColumnError(index, fmt.Errorf("within an array, range or composite: %w", err))
		}
	}
	return nil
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
