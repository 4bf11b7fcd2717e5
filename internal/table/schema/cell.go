package schema

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"
)

// Type is a column type.
type Type string

// The column types and their cell encodings. Integers are big-endian with the
// sign bit inverted, so that byte order is value order.
const (
	Int64     Type = "int64"     // 8 bytes
	String    Type = "string"    // UTF-8
	UUID      Type = "uuid"      // 16 bytes
	Decimal   Type = "decimal"   // canonical text, such as "-12.50"
	Float64   Type = "float64"   // 8 bytes; -Inf < -0 < 0 < +Inf < NaN
	Bool      Type = "bool"      // 1 byte
	Timestamp Type = "timestamp" // 8 bytes of Unix seconds, 4 bytes of nanoseconds
	Date      Type = "date"      // 8 bytes of days since 1970-01-01
	Bytes     Type = "bytes"     // as given
	JSON      Type = "json"      // the text as given
)

// Types lists every column type.
var Types = []Type{Int64, String, UUID, Decimal, Float64, Bool, Timestamp, Date, Bytes, JSON}

const (
	signBit       = 1 << 63
	canonicalNaN  = 0x7ff8000000000000
	minUnixSecond = -62135596800 // 0001-01-01T00:00:00Z
	maxUnixSecond = 253402300799 // 9999-12-31T23:59:59Z
	secondsPerDay = 86400
)

var (
	// ErrInvalidUTF8 is the error for a string or json cell that is not UTF-8.
	ErrInvalidUTF8 = errors.New("the text is not valid UTF-8")
	errYearRange   = errors.New("the year is outside 1 to 9999")
)

// Width returns the size of the type's cells in bytes, or 0 if it varies.
func (t Type) Width() int {
	switch t {
	case Int64, Float64, Date:
		return 8
	case Timestamp:
		return 12
	case UUID:
		return 16
	case Bool:
		return 1
	default:
		return 0
	}
}

func (t Type) searchModes() []SearchMode {
	switch t {
	case String:
		return []SearchMode{SearchEquality, SearchFacet, SearchPrefix, SearchMatch, SearchRange, SearchSort}
	case JSON:
		return []SearchMode{SearchEquality}
	default:
		return []SearchMode{SearchEquality, SearchFacet, SearchRange, SearchSort}
	}
}

// AppendInt64 appends the cell of an int64 value.
func AppendInt64(dst []byte, value int64) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(value)^signBit)
}

// DecodeInt64 returns the value of an int64 cell, or the day number of a date cell.
func DecodeInt64(cell []byte) int64 { return int64(binary.BigEndian.Uint64(cell) ^ signBit) }

// AppendFloat64 appends the cell of a float64 value. All NaNs share one cell.
func AppendFloat64(dst []byte, value float64) []byte {
	bits := math.Float64bits(value)
	if math.IsNaN(value) {
		bits = canonicalNaN
	}
	if bits&signBit != 0 {
		return binary.BigEndian.AppendUint64(dst, ^bits)
	}
	return binary.BigEndian.AppendUint64(dst, bits|signBit)
}

// DecodeFloat64 returns the value of a float64 cell.
func DecodeFloat64(cell []byte) float64 {
	bits := binary.BigEndian.Uint64(cell)
	if bits&signBit != 0 {
		return math.Float64frombits(bits &^ signBit)
	}
	return math.Float64frombits(^bits)
}

// AppendBool appends the cell of a bool value.
func AppendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendTimestamp appends the cell of a timestamp. ValidateCell checks the year.
func AppendTimestamp(dst []byte, value time.Time) []byte {
	return binary.BigEndian.AppendUint32(AppendInt64(dst, value.Unix()), uint32(value.Nanosecond()))
}

// DecodeTimestamp returns the value of a timestamp cell, in UTC.
func DecodeTimestamp(cell []byte) time.Time {
	return time.Unix(DecodeInt64(cell), int64(binary.BigEndian.Uint32(cell[8:]))).UTC()
}

// AppendDate appends the cell of the calendar date of value in its own location.
func AppendDate(dst []byte, value time.Time) []byte {
	year, month, day := value.Date()
	return AppendInt64(dst, time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix()/secondsPerDay)
}

// DecodeDate returns the value of a date cell as midnight UTC.
func DecodeDate(cell []byte) time.Time { return time.Unix(DecodeInt64(cell)*secondsPerDay, 0).UTC() }

// ValidateCell checks that a non-NULL cell is in canonical form. The functions
// that decode or format a cell require a valid one.
func (t Type) ValidateCell(cell []byte) error {
	if width := t.Width(); width != 0 && len(cell) != width {
		return fmt.Errorf("a %s cell has %d bytes; expected %d", t, len(cell), width)
	}
	switch t {
	case String:
		if !utf8.Valid(cell) {
			return ErrInvalidUTF8
		}
	case Timestamp:
		if second := DecodeInt64(cell); second < minUnixSecond || second > maxUnixSecond {
			return errYearRange
		}
		if binary.BigEndian.Uint32(cell[8:]) >= 1e9 {
			return errors.New("the nanosecond field is 1e9 or more")
		}
	case Date:
		if day := DecodeInt64(cell); day < minUnixSecond/secondsPerDay || day > maxUnixSecond/secondsPerDay {
			return errYearRange
		}
	case Bool:
		if cell[0] > 1 {
			return fmt.Errorf("a bool cell is %d; expected 0 or 1", cell[0])
		}
	case Float64:
		if value := DecodeFloat64(cell); math.IsNaN(value) && math.Float64bits(value) != canonicalNaN {
			return errors.New("the NaN is not canonical")
		}
	case Decimal:
		if !isCanonicalDecimal(cell) {
			return fmt.Errorf("%s is not a canonical decimal", QuoteExcerpt(cell))
		}
	case JSON:
		return ValidateJSON(cell, MaxJSONDepth)
	}
	return nil
}

// CompareCells orders two cells by value, with NULL first. Decimals that differ
// only in scale are equal. JSON is ordered as text.
func (t Type) CompareCells(a, b []byte) int {
	switch {
	case a == nil && b == nil:
		return 0
	case a == nil:
		return -1
	case b == nil:
		return 1
	case t == Decimal:
		var bufferA, bufferB [64]byte
		return bytes.Compare(appendOrderedDecimal(bufferA[:0], a), appendOrderedDecimal(bufferB[:0], b))
	default:
		return bytes.Compare(a, b)
	}
}

// AppendOrdered appends bytes whose order and equality are those of
// CompareCells: the non-NULL cell itself for every type but decimal.
func (t Type) AppendOrdered(dst, cell []byte) []byte {
	if t == Decimal {
		return appendOrderedDecimal(dst, cell)
	}
	return append(dst, cell...)
}

// ensureNonNil keeps an empty cell distinct from NULL when dst is nil.
func ensureNonNil(dst []byte) []byte {
	if dst == nil {
		return []byte{}
	}
	return dst
}

// QuoteExcerpt quotes the start of user input for an error message.
func QuoteExcerpt(text []byte) string {
	const maxExcerptBytes = 64
	if len(text) > maxExcerptBytes {
		return fmt.Sprintf("%q...", string(text[:maxExcerptBytes]))
	}
	return fmt.Sprintf("%q", string(text))
}

// NewZeroCell returns the cell of the type's zero value: 0, false, empty, or the Unix epoch.
func (t Type) NewZeroCell() []byte {
	switch t {
	case Decimal, JSON:
		return []byte("0")
	case Int64, Float64, Date:
		return AppendInt64(nil, 0)
	case Timestamp:
		return AppendTimestamp(nil, time.Unix(0, 0))
	default:
		return make([]byte, t.Width())
	}
}
