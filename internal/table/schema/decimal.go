package schema

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
)

// maxDecimalExponent bounds how many zeros an exponent can add to a decimal.
const maxDecimalExponent = 1000

func countDigits(text []byte) int {
	for index, character := range text {
		if character < '0' || character > '9' {
			return index
		}
	}
	return len(text)
}

// splitDecimal splits [-]integer[.fraction]rest. Either digit run can be empty.
func splitDecimal(text []byte) (isNegative bool, integer, fraction, rest []byte) {
	text, isNegative = bytes.CutPrefix(text, []byte("-"))
	count := countDigits(text)
	integer, rest = text[:count], text[count:]
	if len(rest) > 0 && rest[0] == '.' {
		count = countDigits(rest[1:])
		fraction, rest = rest[1:1+count], rest[1+count:]
	}
	return isNegative, integer, fraction, rest
}

func isAllZeros(digits []byte) bool { return len(bytes.TrimLeft(digits, "0")) == 0 }

// isCanonicalDecimal accepts NaN, Infinity, -Infinity, and plain notation with
// no redundant leading zero and no negative zero.
func isCanonicalDecimal(cell []byte) bool {
	switch string(cell) {
	case "NaN", "Infinity", "-Infinity":
		return true
	}
	isNegative, integer, fraction, rest := splitDecimal(cell)
	if len(rest) > 0 || len(integer) == 0 || (len(integer) > 1 && integer[0] == '0') || cell[len(cell)-1] == '.' {
		return false
	}
	return !isNegative || !isAllZeros(integer) || !isAllZeros(fraction)
}

// parseNonFinite returns the canonical spelling of NaN or an infinity, or "".
func parseNonFinite(text []byte) string {
	switch {
	case matchesAny(text, "nan"):
		return "NaN"
	case matchesAny(text, "infinity", "+infinity", "inf", "+inf"):
		return "Infinity"
	case matchesAny(text, "-infinity", "-inf"):
		return "-Infinity"
	}
	return ""
}

// parseDecimal appends the canonical form of text, keeping its scale.
func parseDecimal(dst, text []byte) ([]byte, error) {
	if isCanonicalDecimal(text) {
		return append(dst, text...), nil
	}
	if name := parseNonFinite(text); name != "" {
		return append(dst, name...), nil
	}
	unsigned, hasPlus := bytes.CutPrefix(text, []byte("+"))
	isNegative, integer, fraction, rest := splitDecimal(unsigned)
	isValid := len(integer)+len(fraction) > 0 && (!hasPlus || !isNegative)
	exponent := 0
	if len(rest) > 0 {
		var err error
		exponent, err = strconv.Atoi(string(rest[1:]))
		isValid = isValid && err == nil && (rest[0] == 'e' || rest[0] == 'E')
	}
	if !isValid {
		return dst, fmt.Errorf("%s is not a decimal such as -12.50", QuoteExcerpt(text))
	}
	if exponent < -maxDecimalExponent || exponent > maxDecimalExponent {
		return dst, fmt.Errorf("the exponent of %s is outside -%d to %[2]d", QuoteExcerpt(text), maxDecimalExponent)
	}

	point := len(integer) + exponent
	digits := bytes.Repeat([]byte("0"), max(0, -point))
	digits = append(append(digits, integer...), fraction...)
	point = max(0, point)
	for len(digits) < point {
		digits = append(digits, '0')
	}
	if isNegative && !isAllZeros(digits) {
		dst = append(dst, '-')
	}
	if isAllZeros(digits[:point]) {
		dst = append(dst, '0')
	} else {
		dst = append(dst, bytes.TrimLeft(digits[:point], "0")...)
	}
	if point < len(digits) {
		dst = append(append(dst, '.'), digits[point:]...)
	}
	return dst, nil
}

// appendOrderedDecimal appends a class byte, the count of integer digits, and
// the digits without trailing zeros. For a negative value these are inverted.
func appendOrderedDecimal(dst, cell []byte) []byte {
	const negativeInfinity, negative, nonNegative, positiveInfinity, notANumber = 0, 1, 2, 3, 4
	switch string(cell) {
	case "-Infinity":
		return append(dst, negativeInfinity)
	case "Infinity":
		return append(dst, positiveInfinity)
	case "NaN":
		return append(dst, notANumber)
	}
	isNegative, integer, fraction, _ := splitDecimal(cell)
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(append(dst, nonNegative), uint32(len(integer)))
	dst = append(append(append(dst, integer...), bytes.TrimRight(fraction, "0")...), 0)
	if isNegative {
		dst[start] = negative
		for index := start + 1; index < len(dst); index++ {
			dst[index] = ^dst[index]
		}
	}
	return dst
}
