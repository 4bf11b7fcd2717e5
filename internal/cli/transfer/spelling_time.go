package transfer

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

var (
	// spelledTime is a date, and optionally a time of day with AM or PM and an offset. It matches upper case.
	spelledTime = regexp.MustCompile(`^(.+?)(?:(?:T|,? +)(\d{1,2})(:\d\d)(:\d\d(?:[.,]\d+)?)? *([AP]M)? *(Z|UTC|GMT)? *([-+]\d\d(?::?\d\d){0,2})?(?: [A-Z]{3,5})?)?$`)
	numericDate = regexp.MustCompile(`^(\d{1,2})([./-]) ?(\d{1,2})[./-] ?(\d{4})$`)
	// timeWindow has two times of day of equal precision, of which the second can also be a negative offset.
	timeWindow = regexp.MustCompile(` (\d\d?):\d\d(?:-(\d\d):\d\d|:\d\d-(\d\d):\d\d:00)$`)
	// dateLayouts are the spellings that have one reading.
	dateLayouts = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006", "Jan 2 2006",
		"Mon, 2 Jan 2006", "Monday, January 2, 2006",
	}
)

// hasOffset reports whether text ends like an RFC 3339 or PostgreSQL timestamp with a zone.
func hasOffset(text []byte) bool {
	length := len(text)
	isSign := func(character byte) bool { return character == '+' || character == '-' }
	return length > len("2006-01-02T15:04") && (text[length-1] == 'Z' || isSign(text[length-6]) || isSign(text[length-3]))
}

// mayBeTimeWindow recognizes 2024-03-31 09:00-11:00.
func mayBeTimeWindow(text []byte) bool {
	if !bytes.ContainsRune(text[bytes.LastIndexByte(text, ' ')+1:], '-') || !bytes.ContainsRune(text, ' ') {
		return false
	}
	hours := timeWindow.FindSubmatch(text)
	return hours != nil && fmt.Sprintf("%02s", hours[1]) <= string(hours[2])+string(hours[3])
}

func newTimeWindowError(text []byte) error {
	return fmt.Errorf("%s can be a time window or have an offset; write an offset as in 2024-03-31T09:00:00-11:00", schema.QuoteExcerpt(text))
}

// setTime sets a timestamp or date column.
func (p *rowParser) setTime(index int, text []byte) error {
	column := &p.schema.Columns()[index]
	if column.Type == schema.Timestamp && mayBeTimeWindow(text) {
		return p.newColumnError(index, newTimeWindowError(text))
	}
	if (column.Type == schema.Date || hasOffset(text)) && p.builder.SetText(index, text) == nil {
		return nil
	}
	value, isZoned, err := p.parseSpelledTime(text, column.Type == schema.Date)
	if err != nil && p.options.isPostgreSQL() {
		if sign := infinitySigns[strings.ToLower(string(text))]; sign != 0 {
			p.builder.SetCell(index, column.Type.EncodeInfinity(sign))
			return nil
		}
		shifted, yearCount := shiftYear(text)
		if parsed, hasZone, parseErr := p.parseSpelledTime(shifted, column.Type == schema.Date); parseErr == nil {
			value, isZoned, err = parsed.AddDate(yearCount, 0, 0), hasZone, nil
		}
	}
	switch {
	case err != nil:
	case column.Type == schema.Date && !value.Equal(value.Truncate(24*time.Hour)):
		err = fmt.Errorf("%s has a time of day, which a date column cannot hold", schema.QuoteExcerpt(text))
	case column.Type == schema.Date || isZoned:
	case p.options.Location == nil:
		p.notes.add(p.line, "read timestamps without an offset in column %q as UTC; --time-zone changes that", column.Name)
	default:
		value, err = resolveLocalTime(value, p.options.Location)
	}
	if err != nil {
		return p.newColumnError(index, err)
	}
	if err := p.builder.SetValue(index, value); err == nil || !p.options.isPostgreSQL() {
		return err
	}
	return p.setPostgreSQLTime(index, value)
}

// parseSpelledTime returns the instant, in which a time without an offset counts as UTC.
// A date is the one that is written, so for isDate the offset is ignored.
func (p *rowParser) parseSpelledTime(text []byte, isDate bool) (value time.Time, isZoned bool, err error) {
	// This covers what databases and scripts write, without the cost of the regular expression.
	if cell, err := schema.Timestamp.ParseText(nil, text); err == nil && !strings.ContainsAny(string(text[len(time.DateOnly):]), "+-zZ") {
		return schema.DecodeTimestamp(cell), false, nil
	}
	errSpelling := fmt.Errorf("%s is not a date or time with a four-digit year, such as 2024-03-31 or 2024-03-31T14:05:00Z", schema.QuoteExcerpt(text))
	upper := strings.ToUpper(norm.NFKC.String(string(text)))
	parts := spelledTime.FindStringSubmatch(upper)
	if parts == nil {
		return value, false, errSpelling
	}
	date, err := p.parseSpelledDate(parts[1])
	if err != nil || date == "" {
		return value, false, cmp.Or(err, errSpelling)
	}
	hour, _ := strconv.Atoi(parts[2])
	meridiem, zoneName, offset := parts[5], parts[6], parts[7]
	if meridiem != "" && hour > 12 {
		return value, false, errSpelling
	} else if meridiem != "" {
		hour = hour%12 + 12*strings.Count(meridiem, "P")
	}
	isZoned = zoneName != "" || offset != ""
	if last := upper[len(upper)-1]; !isZoned && last >= 'A' && (meridiem == "" || !strings.HasSuffix(upper, meridiem)) {
		return value, false, fmt.Errorf("%s ends with a zone abbreviation, which can mean several offsets; write an offset such as +01:00", schema.QuoteExcerpt(text))
	}
	if isDate {
		offset = ""
	}
	cell, err := schema.Timestamp.ParseText(nil, fmt.Appendf(nil, "%sT%02d%s%s%s", date, hour, cmp.Or(parts[3], ":00"), cmp.Or(parts[4], ":00"), cmp.Or(offset, "Z")))
	if err != nil {
		return value, false, err
	}
	return schema.DecodeTimestamp(cell), isZoned, nil
}

// parseSpelledDate returns the date as YYYY-MM-DD, or "" if the spelling is unknown.
func (p *rowParser) parseSpelledDate(text string) (string, error) {
	if parts := numericDate.FindStringSubmatch(text); parts != nil {
		day, _ := strconv.Atoi(parts[1])
		month, _ := strconv.Atoi(parts[3])
		switch order := p.options.DateOrder; {
		case order == "mdy" || (order == "" && parts[2] != "." && month > 12):
			day, month = month, day
		case order == "" && parts[2] != "." && day <= 12 && day != month:
			return "", fmt.Errorf("%q can be day first or month first; pass --date-order dmy or --date-order mdy", text)
		}
		text = fmt.Sprintf("%s-%d-%d", parts[4], month, day)
	}
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date.Format(time.DateOnly), nil
		}
	}
	return "", nil
}

// resolveLocalTime returns the one instant at which clocks in location show the UTC fields of clock.
func resolveLocalTime(clock time.Time, location *time.Location) (time.Time, error) {
	var instants []time.Time
	for _, nearby := range []time.Time{clock.Add(-24 * time.Hour), clock.Add(24 * time.Hour)} {
		_, offset := nearby.In(location).Zone()
		instant := clock.Add(-time.Duration(offset) * time.Second)
		if _, actual := instant.In(location).Zone(); actual == offset && (len(instants) == 0 || !instants[0].Equal(instant)) {
			instants = append(instants, instant)
		}
	}
	if len(instants) != 1 {
		return clock, fmt.Errorf("%s occurs %d times in %s because the clocks change; write it with an offset", clock.Format(time.DateTime), len(instants), location)
	}
	return instants[0], nil
}
