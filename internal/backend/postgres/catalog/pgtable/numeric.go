package pgtable

import (
	"bytes"
	"errors"
	"math"
)

// The binary format of numeric is four 16-bit fields (digit count, weight of the first digit, sign, scale)
// followed by digits in base 10000.
const (
	numericHeaderBytes = 8
	numericNegative    = 0x4000
	maxNumericScale    = 0x3fff
)

var nonFiniteNumerics = map[uint16]string{0xc000: "NaN", 0xd000: "Infinity", 0xf000: "-Infinity"}

// appendDecimal appends the canonical text of a numeric in binary format.
func appendDecimal(dst, field []byte) ([]byte, error) {
	if len(field) < numericHeaderBytes || len(field) != numericHeaderBytes+2*int(bigEndian.Uint16(field)) {
		return dst, errMalformedField
	}
	weight, sign, scale := int(int16(bigEndian.Uint16(field[2:]))), bigEndian.Uint16(field[4:]), int(bigEndian.Uint16(field[6:]))
	if sign > numericNegative {
		if name, isKnown := nonFiniteNumerics[sign]; isKnown {
			return append(dst, name...), nil
		}
		return dst, errMalformedField
	}
	digits := field[numericHeaderBytes:]
	appendDigit := func(index int) {
		var digit uint16
		if index >= 0 && 2*index < len(digits) {
			digit = bigEndian.Uint16(digits[2*index:])
		}
		dst = append(dst, '0'+byte(digit/1000%10), '0'+byte(digit/100%10), '0'+byte(digit/10%10), '0'+byte(digit%10))
	}
	if sign == numericNegative {
		dst = append(dst, '-')
	}
	start := len(dst)
	for index := range weight + 1 {
		appendDigit(index)
	}
	if dst = append(dst[:start], bytes.TrimLeft(dst[start:], "0")...); len(dst) == start {
		dst = append(dst, '0')
	}
	if scale == 0 {
		return dst, nil
	}
	dst = append(dst, '.')
	end := len(dst) + scale
	for index := weight + 1; len(dst) < end; index++ {
		appendDigit(index)
	}
	return dst[:end], nil
}

// appendNumeric appends the binary format of a canonical decimal. numeric_recv strips its leading and trailing zero digits.
func appendNumeric(dst, cell []byte) ([]byte, error) {
	for sign, name := range nonFiniteNumerics {
		if string(cell) == name {
			return append(bigEndian.AppendUint16(append(dst, 0, 0, 0, 0), sign), 0, 0), nil
		}
	}
	var sign uint16
	cell, isNegative := bytes.CutPrefix(cell, []byte("-"))
	if isNegative {
		sign = numericNegative
	}
	integer, fraction, _ := bytes.Cut(cell, []byte("."))
	integerCount, fractionCount := (len(integer)+3)/4, (len(fraction)+3)/4
	if integerCount-1 > math.MaxInt16 || len(fraction) > maxNumericScale {
		return dst, errors.New("the decimal has more digits than type numeric holds")
	}
	for _, value := range []uint16{uint16(integerCount + fractionCount), uint16(integerCount - 1), sign, uint16(len(fraction))} {
		dst = bigEndian.AppendUint16(dst, value)
	}
	appendDigits := func(text []byte, start, end int) {
		for ; start < end; start += 4 {
			var digit uint16
			for i := start; i < start+4; i++ {
				if digit *= 10; i >= 0 && i < len(text) {
					digit += uint16(text[i] - '0')
				}
			}
			dst = bigEndian.AppendUint16(dst, digit)
		}
	}
	appendDigits(integer, len(integer)-4*integerCount, len(integer))
	appendDigits(fraction, 0, 4*fractionCount)
	return dst, nil
}
