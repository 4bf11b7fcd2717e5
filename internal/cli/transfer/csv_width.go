package transfer

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// An empty field after the header's last name is either a trailing separator, or an empty last column that an unquoted
// separator has moved there, together with the values before it.

func isBlankField(field csvField) bool { return len(bytes.TrimSpace(field.text)) == 0 }

// observeRowWidth lowers rowWidth to that of a row of the sample.
func (f *csvFormat) observeRowWidth(fields []csvField) {
	// A repeated header has only names.
	hasValue := slices.ContainsFunc(fields, func(field csvField) bool { return !isBlankField(field) && !f.isName(field) })
	if hasValue && len(fields) >= f.namedCount && (f.rowWidth == 0 || len(fields) < f.rowWidth) {
		f.rowWidth = len(fields)
	}
}

// checkRowWidth refuses a row with surplus empty fields whose values may be in the wrong columns.
func (f *csvFormat) checkRowWidth(p *rowParser) error {
	expectedCount := max(len(f.names), f.rowWidth)
	switch {
	case len(p.fields) > expectedCount && f.mayBeShifted(p, len(p.fields)-f.namedCount):
	case len(p.fields) <= len(f.names):
		return nil
	case f.hasSplitValue(p):
		expectedCount = len(f.names)
	default:
		p.notes.add(p.line, "ignored the empty fields after the last one of the %s", "header")
		return nil
	}
	return fmt.Errorf("the row has %d fields instead of %d; quote any field that contains the separator, "+
		"or remove the separator at the end", len(p.fields), expectedCount)
}

// mayBeShifted reports whether the row's last value also fits one of the maxDistance columns before its own.
func (f *csvFormat) mayBeShifted(p *rowParser, maxDistance int) bool {
	last := min(len(p.fields), len(f.columns)) - 1
	for last > 0 && isBlankField(p.fields[last]) {
		last--
	}
	trial := &rowParser{schema: p.schema, options: p.options, builder: p.schema.NewRowBuilder(), notes: &noteSet{}, marks: &markEvidence{}}
	return slices.ContainsFunc(f.columns[max(0, last-maxDistance):last], func(index int) bool {
		return index < 0 || p.schema.Columns()[index].Type == schema.String || f.setField(trial, index, p.fields[last]) == nil
	})
}

// splitNumber is two adjacent fields that are one number with a thousands separator or a decimal comma.
var splitNumber = regexp.MustCompile(`^-?(?:[1-9]\d{0,2},\d{3}(?:\.\d+)?|\d+,\d\d?)$`)

// hasSplitValue reports whether a text field looks like the rest of the field before it, as in 1,234.50 or Smith, John.
// If every row has one, the other rows do not show the surplus.
func (f *csvFormat) hasSplitValue(p *rowParser) bool {
	hasType := func(position int, types ...schema.Type) bool {
		index := f.columns[position]
		return index >= 0 && !p.fields[position].isQuoted && slices.Contains(types, p.schema.Columns()[index].Type)
	}
	for position := 1; position < len(f.columns); position++ {
		previous, text := p.fields[position-1].text, p.fields[position].text
		if !hasType(position, schema.String) || isBlankField(p.fields[position]) {
			continue
		}
		isNumber := hasType(position-1, schema.Int64, schema.Float64, schema.Decimal) && !p.schema.IsKeyColumn(f.columns[position-1])
		if isNumber && splitNumber.Match(slices.Concat(previous, []byte{f.separator}, text)) ||
			hasType(position-1, schema.String) && text[0] == ' ' && !f.isPadded && !p.options.TrimSpaces {
			return true
		}
	}
	return false
}
