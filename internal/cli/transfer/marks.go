package transfer

import (
	"cmp"
	"fmt"
)

// markEvidence finds an input in which a number such as 1.234 was read with a decimal point, although another has a decimal comma.
type markEvidence struct{ assumedPoint, decimalComma numberAtLine }

// numberAtLine is the first number of its kind, or zero.
type numberAtLine struct {
	text string
	line int
}

// add keeps the earlier number of each kind.
func (e *markEvidence) add(later markEvidence) {
	e.assumedPoint, e.decimalComma = cmp.Or(e.assumedPoint, later.assumedPoint), cmp.Or(e.decimalComma, later.decimalComma)
}

func (e *markEvidence) checkConflict() error {
	if e.assumedPoint.line == 0 || e.decimalComma.line == 0 {
		return nil
	}
	return fmt.Errorf("line %d: %q can have a thousands separator, because %.64q on line %d implies a decimal comma; pass --decimal-mark point or --decimal-mark comma",
		e.assumedPoint.line, e.assumedPoint.text, e.decimalComma.text, e.decimalComma.line)
}
