package schema

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"
)

// ParseText appends the cell for text, the form used in URLs and CSV. It accepts
// what AppendText writes and the forms that PostgreSQL prints. On success the
// result is never nil.
func (t Type) ParseText(dst, text []byte) ([]byte, error) {
	switch t {
	case Int64:
		value, err := strconv.ParseInt(string(text), 10, 64)
		if errors.Is(err, strconv.ErrRange) {
			return dst, fmt.Errorf("%s is outside the range of int64", QuoteExcerpt(text))
		} else if err != nil {
			return dst, fmt.Errorf("%s is not an integer", QuoteExcerpt(text))
		}
		return AppendInt64(dst, value), nil
	case Float64:
		value, err := strconv.ParseFloat(string(text), 64)
		if err != nil || bytes.ContainsAny(text, "_xX") || value == 0 && hasNonzeroMantissa(text) {
			return dst, fmt.Errorf("%s is not a number in the range of float64", QuoteExcerpt(text))
		}
		return AppendFloat64(dst, value), nil
	case Decimal:
		return parseDecimal(dst, text)
	case Bool:
		isTrue := matchesAny(text, "true", "t", "1", "yes", "y", "on")
		if !isTrue && !matchesAny(text, "false", "f", "0", "no", "n", "off") {
			return dst, fmt.Errorf("%s is not true or false", QuoteExcerpt(text))
		}
		return AppendBool(dst, isTrue), nil
	case UUID:
		return parseUUID(dst, text)
	case Timestamp:
		value, err := parseTimestamp(text)
		if err != nil {
			return dst, err
		}
		return t.validateSuffix(AppendTimestamp(dst, value), len(dst))
	case Date:
		value, err := time.Parse(time.DateOnly, string(text))
		if err != nil {
			return dst, fmt.Errorf("%s is not a date such as 2024-03-31", QuoteExcerpt(text))
		}
		return t.validateSuffix(AppendDate(dst, value), len(dst))
	case Bytes:
		return parseBytes(dst, text)
	default:
		return t.validateSuffix(append(dst, text...), len(dst))
	}
}

// hasNonzeroMantissa detects an underflow, which strconv.ParseFloat returns as 0 without an error.
func hasNonzeroMantissa(text []byte) bool {
	rest := bytes.TrimLeft(text, "+-0.")
	return countDigits(rest) > 0
}

// validateSuffix validates the cell that was appended to dst at start.
func (t Type) validateSuffix(dst []byte, start int) ([]byte, error) {
	if err := t.ValidateCell(dst[start:]); err != nil {
		return dst[:start], err
	}
	return ensureNonNil(dst), nil
}

func matchesAny(text []byte, words ...string) bool {
	for _, word := range words {
		if len(text) == len(word) && bytes.EqualFold(text, []byte(word)) {
			return true
		}
	}
	return false
}

func parseUUID(dst, text []byte) ([]byte, error) {
	digits := text
	if len(digits) == 38 && digits[0] == '{' && digits[37] == '}' {
		digits = digits[1:37]
	}
	if len(digits) == 36 && digits[8] == '-' && digits[13] == '-' && digits[18] == '-' && digits[23] == '-' {
		joined := append(make([]byte, 0, 32), digits[:8]...)
		joined = append(append(joined, digits[9:13]...), digits[14:18]...)
		digits = append(append(joined, digits[19:23]...), digits[24:]...)
	}
	if len(digits) == 32 {
		if result, err := hex.AppendDecode(dst, digits); err == nil {
			return result, nil
		}
	}
	return dst, fmt.Errorf("%s is not a UUID of 32 hexadecimal digits", QuoteExcerpt(text))
}

// parseBytes accepts base64, or hexadecimal after `\x`.
func parseBytes(dst, text []byte) (result []byte, err error) {
	if digits, isHex := bytes.CutPrefix(text, []byte(`\x`)); isHex {
		result, err = hex.AppendDecode(dst, digits)
	} else {
		result, err = base64.StdEncoding.AppendDecode(dst, text)
	}
	if err != nil {
		return dst, fmt.Errorf(`%s is neither padded base64 nor \x followed by hexadecimal digits`, QuoteExcerpt(text))
	}
	return ensureNonNil(result), nil
}

// timestampLayouts are the ISO 8601 forms. One without an offset is UTC.
var timestampLayouts = []string{
	time.RFC3339, "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05", "2006-01-02T15:04:05Z0700",
	"2006-01-02T15:04:05Z07:00:00", "2006-01-02T15:04Z07:00", "2006-01-02T15:04", time.DateOnly,
}

func parseTimestamp(text []byte) (time.Time, error) {
	// time.Parse would drop digits past the ninth silently.
	if point := bytes.IndexAny(text, ".,"); point >= 0 {
		fraction := text[point+1:]
		if count := countDigits(fraction); count > 9 && !isAllZeros(fraction[9:count]) {
			return time.Time{}, fmt.Errorf("%s is more precise than a nanosecond", QuoteExcerpt(text))
		}
	}
	var value time.Time
	if value.UnmarshalText(text) == nil {
		return value, nil
	}
	normalized := bytes.ToUpper(text)
	if len(normalized) > len(time.DateOnly) && normalized[len(time.DateOnly)] == ' ' {
		normalized[len(time.DateOnly)] = 'T'
	}
	for _, layout := range timestampLayouts {
		if value, err := time.Parse(layout, string(normalized)); err == nil {
			return value, nil
		}
	}
	return time.Time{}, fmt.Errorf("%s is not a timestamp such as 2024-03-31T14:05:00Z", QuoteExcerpt(text))
}

// AppendText appends the text form of a non-NULL cell.
func (t Type) AppendText(dst, cell []byte) []byte {
	switch t {
	case Int64:
		return strconv.AppendInt(dst, DecodeInt64(cell), 10)
	case Float64:
		return appendFloatText(dst, DecodeFloat64(cell))
	case Bool:
		return strconv.AppendBool(dst, cell[0] != 0)
	case UUID:
		dst = append(hex.AppendEncode(dst, cell[:4]), '-')
		dst = append(hex.AppendEncode(dst, cell[4:6]), '-')
		dst = append(hex.AppendEncode(dst, cell[6:8]), '-')
		dst = append(hex.AppendEncode(dst, cell[8:10]), '-')
		return hex.AppendEncode(dst, cell[10:])
	case Timestamp, Date:
		return t.appendTimeText(dst, cell)
	case Bytes:
		return base64.StdEncoding.AppendEncode(dst, cell)
	default:
		return append(dst, cell...)
	}
}

func (t Type) appendTimeText(dst, cell []byte) []byte {
	switch sign := t.GetInfinitySign(cell); {
	case sign > 0:
		return append(dst, "infinity"...)
	case sign < 0:
		return append(dst, "-infinity"...)
	case t == Date:
		return DecodeDate(cell).AppendFormat(dst, time.DateOnly)
	default:
		return DecodeTimestamp(cell).AppendFormat(dst, time.RFC3339Nano)
	}
}

func appendFloatText(dst []byte, value float64) []byte {
	magnitude := math.Abs(value)
	switch {
	case math.IsInf(value, 1):
		return append(dst, "Infinity"...)
	case math.IsInf(value, -1):
		return append(dst, "-Infinity"...)
	case value == 0 && math.Signbit(value):
		return append(dst, "-0.0"...) // many JSON parsers read -0 as the integer 0
	case value == 0 || (magnitude >= 1e-6 && magnitude < 1e15):
		return strconv.AppendFloat(dst, value, 'f', -1, 64)
	default:
		return strconv.AppendFloat(dst, value, 'e', -1, 64)
	}
}

// AppendHexText appends the alternative text form of a bytes cell: `\x` and hexadecimal digits.
func AppendHexText(dst, cell []byte) []byte { return hex.AppendEncode(append(dst, `\x`...), cell) }
