package schema

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"time"
)

// EncodeValue appends the cell for a non-nil Go value. It accepts the type that
// DecodeValue returns, any Go value that converts without loss, and the text
// form as a string.
func (t Type) EncodeValue(dst []byte, value any) ([]byte, error) {
	switch typed := value.(type) {
	case string:
		if t == String || t == Bytes {
			return t.validateSuffix(append(dst, typed...), len(dst))
		}
		return t.ParseText(dst, []byte(typed))
	case int64:
		return t.encodeInteger(dst, typed)
	case int:
		return t.encodeInteger(dst, int64(typed))
	case float64:
		if t == Float64 {
			return AppendFloat64(dst, typed), nil
		}
	case bool:
		if t == Bool {
			return AppendBool(dst, typed), nil
		}
	case time.Time:
		if t == Timestamp {
			return t.validateSuffix(AppendTimestamp(dst, typed), len(dst))
		}
		if t == Date {
			if hour, minute, second := typed.Clock(); hour+minute+second+typed.Nanosecond() != 0 {
				return dst, fmt.Errorf("%s has a time of day, which type date cannot hold", typed.Format(time.RFC3339Nano))
			}
			return t.validateSuffix(AppendDate(dst, typed), len(dst))
		}
	case []byte:
		if t == Bytes || t == String || t == JSON || t == UUID {
			return t.validateSuffix(append(dst, typed...), len(dst))
		}
	case json.RawMessage:
		if t == JSON {
			return t.ParseText(dst, typed)
		}
	default:
		return t.encodeOtherValue(dst, value)
	}
	if t == JSON {
		return t.encodeOtherValue(dst, value)
	}
	return dst, fmt.Errorf("a Go %T does not fit type %s", value, t)
}

func (t Type) encodeInteger(dst []byte, value int64) ([]byte, error) {
	const maxExactFloat = 1 << 53
	switch {
	case t == Int64:
		return AppendInt64(dst, value), nil
	case t == Decimal || t == JSON:
		return strconv.AppendInt(dst, value, 10), nil
	case t == Float64 && value >= -maxExactFloat && value <= maxExactFloat:
		return AppendFloat64(dst, float64(value)), nil
	}
	return dst, fmt.Errorf("integer %d does not fit type %s", value, t)
}

// encodeOtherValue handles pointers, named types and the remaining numeric kinds.
func (t Type) encodeOtherValue(dst []byte, value any) ([]byte, error) {
	reflected := reflect.ValueOf(value)
	kind := reflected.Kind()
	if IsNilValue(value) {
		return dst, fmt.Errorf("expected a %s value, not nil", t)
	}
	if marshaler, isMarshaler := value.(encoding.TextMarshaler); isMarshaler && (t == String || t == UUID || t == Decimal) {
		text, err := marshaler.MarshalText()
		if err != nil {
			return dst, err
		}
		return t.ParseText(dst, text)
	}
	switch {
	case kind == reflect.Pointer && (t != JSON || reflected.Elem().Kind() != reflect.Struct):
		return t.EncodeValue(dst, reflected.Elem().Interface())
	case t == JSON:
		text, err := json.Marshal(value)
		if err != nil {
			return dst, err
		}
		return t.ParseText(dst, text)
	case reflected.CanInt():
		return t.encodeInteger(dst, reflected.Int())
	case reflected.CanUint() && reflected.Uint() <= math.MaxInt64:
		return t.encodeInteger(dst, int64(reflected.Uint()))
	case reflected.CanFloat():
		return t.EncodeValue(dst, reflected.Float())
	case kind == reflect.String:
		return t.EncodeValue(dst, reflected.String())
	case kind == reflect.Bool:
		return t.EncodeValue(dst, reflected.Bool())
	case t == UUID && kind == reflect.Array && reflected.CanConvert(reflect.TypeFor[[16]byte]()):
		array := reflected.Convert(reflect.TypeFor[[16]byte]()).Interface().([16]byte)
		return append(dst, array[:]...), nil
	}
	return dst, fmt.Errorf("a Go %T does not fit type %s", value, t)
}

// IsNilValue reports whether a Go value stands for NULL: nil, or a nil pointer or slice.
func IsNilValue(value any) bool {
	reflected := reflect.ValueOf(value)
	kind := reflected.Kind()
	return value == nil || ((kind == reflect.Pointer || kind == reflect.Slice) && reflected.IsNil())
}

// DecodeValue returns a cell as a Go value that does not alias it: nil, int64,
// float64, bool, time.Time (timestamp, date), []byte, json.RawMessage, or string
// (string, uuid, decimal).
func (t Type) DecodeValue(cell []byte) any {
	if cell == nil {
		return nil
	}
	switch t {
	case Int64:
		return DecodeInt64(cell)
	case Float64:
		return DecodeFloat64(cell)
	case Bool:
		return cell[0] != 0
	case Timestamp:
		return DecodeTimestamp(cell)
	case Date:
		return DecodeDate(cell)
	case UUID:
		return string(t.AppendText(make([]byte, 0, 36), cell))
	case Bytes:
		return bytes.Clone(cell)
	case JSON:
		return json.RawMessage(bytes.Clone(cell))
	default:
		return string(cell)
	}
}
