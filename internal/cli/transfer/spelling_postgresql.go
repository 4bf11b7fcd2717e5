package transfer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

var (
	// isoTime is a date in ISO order and what follows it. export writes 44 BC as the year -0043.
	isoTime = regexp.MustCompile(`^(-?\d{4}|[1-9]\d{4,6})(-\d\d-\d\d(?:[T ]\d.*?)?)( BC)?$`)
	// arrayLiteralStart has the bounds of an array that does not start at index 1.
	arrayLiteralStart = regexp.MustCompile(`^(?:(?:\[-?\d+:-?\d+\])+=)?\{`)
	infinitySigns     = map[string]int{"infinity": 1, "+infinity": 1, "-infinity": -1}
)

// isPostgreSQL reports whether the destination is a PostgreSQL table.
func (o *ImportOptions) isPostgreSQL() bool { return o.DescribeTable != nil }

// shiftYear replaces a year outside 2 to 9998 with one that has the same calendar, and returns the number of years to
// add to the parsed time. An offset can move a time of the years 1 and 9999 out of the parser's range.
func shiftYear(text []byte) (shifted []byte, yearCount int) {
	const calendarPeriod, baseYear = 400, 2400
	parts := isoTime.FindSubmatch(text)
	if parts == nil {
		return text, 0
	}
	year, _ := strconv.Atoi(string(parts[1]))
	if isBC := parts[3] != nil; isBC && year > 0 {
		year = 1 - year
	} else if isBC || 1 < year && year < 9999 {
		return text, 0
	}
	shiftedYear := baseYear + year%calendarPeriod
	return fmt.Appendf(nil, "%d%s", shiftedYear, parts[2]), year - shiftedYear
}

// setPostgreSQLTime sets a date or timestamp column to any value that PostgreSQL can hold.
func (p *rowParser) setPostgreSQLTime(index int, value time.Time) error {
	columnType, cell := p.schema.Columns()[index].Type, schema.AppendTimestamp(nil, value)
	if columnType == schema.Date {
		cell = schema.AppendDate(nil, value)
	}
	if !columnType.IsPostgreSQLTime(cell) {
		return p.newColumnError(index, fmt.Errorf("the year %d is outside the range of PostgreSQL", value.Year()))
	}
	p.builder.SetCell(index, cell)
	return nil
}

// setText sets a string or json column from a CSV field. The row API takes an array literal as a JSON string.
func (p *rowParser) setText(index int, text []byte) error {
	column := &p.schema.Columns()[index]
	if column.Type == schema.JSON && p.options.isPostgreSQL() {
		literal := bytes.TrimSpace(text)
		mayBeLiteral := string(literal) == "{}" || arrayLiteralStart.Match(literal) && !json.Valid(literal)
		if mayBeLiteral && utf8.Valid(literal) && slices.Contains(p.options.DescribeTable().ArrayColumns, column.Name) {
			text = schema.QuoteJSON(nil, literal)
		}
	}
	return cmp.Or(p.acceptDeepJSON(index, p.builder.SetText(index, text)), p.checkParsedScalars(index))
}

// acceptDeepJSON sets a json column of a PostgreSQL table to the value that err refuses for its depth. It returns any other err.
func (p *rowParser) acceptDeepJSON(index int, err error) error {
	tooDeep, isTooDeep := errors.AsType[*schema.JSONDepthError](err)
	if !isTooDeep || !p.options.isPostgreSQL() {
		return err
	}
	if err := schema.ValidateJSON(tooDeep.Text, schema.MaxExtendedJSONDepth); err != nil {
		return p.newColumnError(index, err)
	}
	p.builder.SetCell(index, tooDeep.Text)
	return nil
}
