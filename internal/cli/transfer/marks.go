package transfer

import (
	"cmp"
	"fmt"
	"strings"
)

// markEvidence finds an input that contradicts how one of its values with two readings was read.
type markEvidence struct {
	// assumedPoint is a number such as 1.234 that was read as if the decimal mark were a point.
	assumedPoint, decimalComma numberAtLine
	// ambiguousFraction is such a number in a column that can hold both readings.
	ambiguousFraction numberAtLine
	// assumedComma is an integer such as 1.234 that was read as if it were a comma.
	assumedComma, decimalPoint numberAtLine
	// assumedCSV is a field that a database's text format reads differently, and nullMarker is a \N.
	assumedCSV, nullMarker numberAtLine
}

// numberAtLine is the first value of its kind, or zero.
type numberAtLine struct {
	text string
	line int
}

func (n *numberAtLine) setIfUnset(text []byte, line int) {
	if n.line == 0 {
		*n = numberAtLine{string(text), line}
	}
}

// add keeps the earlier value of each kind.
func (e *markEvidence) add(later markEvidence) {
	e.assumedPoint, e.decimalComma = cmp.Or(e.assumedPoint, later.assumedPoint), cmp.Or(e.decimalComma, later.decimalComma)
	e.ambiguousFraction = cmp.Or(e.ambiguousFraction, later.ambiguousFraction)
	e.assumedComma, e.decimalPoint = cmp.Or(e.assumedComma, later.assumedComma), cmp.Or(e.decimalPoint, later.decimalPoint)
	e.assumedCSV, e.nullMarker = cmp.Or(e.assumedCSV, later.assumedCSV), cmp.Or(e.nullMarker, later.nullMarker)
}

func (e *markEvidence) hasAssumption() bool {
	return e.assumedPoint.line+e.assumedComma.line+e.assumedCSV.line > 0
}

// conflictError is a contradicted assumption. The rows from line on may have been read wrongly.
type conflictError struct {
	line    int
	message string
}

func (e *conflictError) Error() string { return fmt.Sprintf("line %d: %s", e.line, e.message) }

const decimalMarkAdvice = "pass --decimal-mark point or --decimal-mark comma"

func (e *markEvidence) checkConflict() error {
	switch {
	case e.assumedPoint.line > 0 && e.decimalComma.line > 0:
		return newMarkConflict(e.assumedPoint, e.decimalComma, ",", "comma")
	case e.assumedComma.line > 0 && e.decimalPoint.line > 0:
		return newMarkConflict(e.assumedComma, e.decimalPoint, ".", "point")
	case e.assumedCSV.line > 0 && e.nullMarker.line > 0:
		return &conflictError{e.assumedCSV.line, fmt.Sprintf("the field %.64q has two readings, because line %d has %s; %s",
			e.assumedCSV.text, e.nullMarker.line, backslashNull, escapesAdvice)}
	}
	return nil
}

// checkPointEvidence refuses 1.234 if nothing shows that the decimal mark is a point. Commas as separators show it, and
// so does the output of a database. Tabs are the same in every locale.
func (e *markEvidence) checkPointEvidence(options *ImportOptions) error {
	isFromDatabase := options.Escapes != "" || e.nullMarker.line > 0
	if e.ambiguousFraction.line == 0 || e.decimalPoint.line > 0 || isFromDatabase ||
		options.Separator == ',' || options.Separator == 0 {
		return nil
	}
	return &conflictError{e.ambiguousFraction.line, fmt.Sprintf("%q can have a thousands separator or a decimal mark; %s",
		e.ambiguousFraction.text, decimalMarkAdvice)}
}

func newMarkConflict(assumed, evidence numberAtLine, mark, markName string) error {
	otherReading := "a thousands separator"
	if strings.Contains(assumed.text, mark) {
		otherReading = "a decimal mark"
	}
	return &conflictError{assumed.line, fmt.Sprintf("%q can have %s, because %.64q on line %d suggests a decimal %s; %s",
		assumed.text, otherReading, evidence.text, evidence.line, markName, decimalMarkAdvice)}
}
