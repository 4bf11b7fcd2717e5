// Package wire has the primitives of the binary formats used on sockets and on disk.
package wire

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// ToUint32 converts a length or an offset. It panics instead of wrapping, which would store other bytes than were meant.
func ToUint32(value int) uint32 {
	if uint64(value) > math.MaxUint32 {
		panic(fmt.Sprintf("the length or offset %d does not fit in 32 bits", value))
	}
	return uint32(value)
}

// Writer appends fields to Buffer. The zero value is ready to use.
type Writer struct{ Buffer []byte }

// Uvarint appends a variable-length integer.
func (w *Writer) Uvarint(value uint64) { w.Buffer = binary.AppendUvarint(w.Buffer, value) }

// Int appends a non-negative int.
func (w *Writer) Int(value int) { w.Uvarint(uint64(value)) }

// Uint64 appends 8 little-endian bytes.
func (w *Writer) Uint64(value uint64) { w.Buffer = binary.LittleEndian.AppendUint64(w.Buffer, value) }

// Byte appends one byte.
func (w *Writer) Byte(value byte) { w.Buffer = append(w.Buffer, value) }

// Bool appends one byte, 0 or 1.
func (w *Writer) Bool(value bool) {
	if value {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// Raw appends value without a length.
func (w *Writer) Raw(value []byte) { w.Buffer = append(w.Buffer, value...) }

// Bytes appends value after its length.
func (w *Writer) Bytes(value []byte) {
	w.Int(len(value))
	w.Raw(value)
}

// String appends value after its length.
func (w *Writer) String(value string) {
	w.Int(len(value))
	w.Buffer = append(w.Buffer, value...)
}

// Reader consumes fields. After the first malformed field every method returns a zero value and Err is set.
type Reader struct {
	remaining []byte
	failed    bool
}

// NewReader returns a Reader over data.
func NewReader(data []byte) *Reader { return &Reader{remaining: data} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.remaining, r.failed = nil, true }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.remaining) }

// Uvarint reads a variable-length integer.
func (r *Reader) Uvarint() uint64 {
	value, size := binary.Uvarint(r.remaining)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}

// Bounded reads a variable-length integer that must not exceed limit.
func (r *Reader) Bounded(limit uint64) uint64 {
	value := r.Uvarint()
	if value > limit {
		r.Fail()
		return 0
	}
	return value
}

// Int reads an int between 0 and math.MaxInt32.
func (r *Reader) Int() int { return int(r.Bounded(math.MaxInt32)) }

// Count reads the length of a list whose elements take at least minElementBytes (1 or more) each.
// It fails if the input is too short for them, so the result is safe to allocate.
func (r *Reader) Count(minElementBytes int) int {
	count := r.Int()
	if count > len(r.remaining)/minElementBytes {
		r.Fail()
		return 0
	}
	return count
}

// Uint64 reads 8 little-endian bytes.
func (r *Reader) Uint64() uint64 {
	if data := r.Raw(8); data != nil {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if data := r.Raw(1); data != nil {
		return data[0]
	}
	return 0
}

// Bool reads one byte as a boolean.
func (r *Reader) Bool() bool { return r.Enum(1) != 0 }

// Enum reads one byte that must not exceed last, since a newer release may give a higher one a meaning.
func (r *Reader) Enum(last byte) byte {
	value := r.Byte()
	if value > last {
		r.Fail()
		return 0
	}
	return value
}

// Raw reads size bytes. The result aliases the input, and is nil for size 0.
func (r *Reader) Raw(size int) []byte {
	if size > len(r.remaining) {
		r.Fail()
		return nil
	}
	if size == 0 {
		return nil
	}
	data := r.remaining[:size:size]
	r.remaining = r.remaining[size:]
	return data
}

// Bytes reads a length and that many bytes. The result aliases the input, and is nil if empty.
func (r *Reader) Bytes() []byte { return r.Raw(r.Int()) }

// String reads a length and that many bytes.
func (r *Reader) String() string { return string(r.Bytes()) }

// Rest reads all remaining bytes.
func (r *Reader) Rest() []byte { return r.Raw(len(r.remaining)) }

// ErrMalformed is in the chain of each decoding error. Its code is Invalid.
var ErrMalformed error = failure.New(failure.Invalid, "malformed message")

// NewMalformedError returns an ErrMalformed with a formatted cause.
func NewMalformedError(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

// Err returns an Invalid error if a field was malformed.
func (r *Reader) Err() error {
	if r.failed {
		return NewMalformedError("a field is truncated or out of range")
	}
	return nil
}

// Finish is Err, and also fails if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.remaining) != 0 {
		return NewMalformedError("%d trailing bytes", len(r.remaining))
	}
	return r.Err()
}

// Message is a value with a binary encoding. Decode reports errors through the Reader.
type Message interface {
	Encode(w *Writer)
	Decode(r *Reader)
}

// Marshal returns the encoding of message.
func Marshal(message Message) []byte {
	var w Writer
	message.Encode(&w)
	return w.Buffer
}

// Unmarshal decodes all of data into message, whose byte slices then alias data.
func Unmarshal(data []byte, message Message) error {
	r := NewReader(data)
	message.Decode(r)
	return r.Finish()
}

type messagePointer[T any] interface {
	*T
	Message
}

// EncodeList appends a count and each element.
func EncodeList[T any, P messagePointer[T]](w *Writer, list []T) {
	w.Int(len(list))
	for i := range list {
		P(&list[i]).Encode(w)
	}
}

// DecodeList reads what EncodeList wrote, reusing the capacity of list.
func DecodeList[T any, P messagePointer[T]](r *Reader, list []T) []T {
	count := r.Count(1)
	list = list[:0]
	// An element is larger in memory than its shortest encoding, so an unverified count is capped.
	if initial := min(count, 4096); cap(list) < initial {
		list = make([]T, 0, initial)
	}
	for i := 0; i < count && !r.failed; i++ {
		var zero T
		list = append(list, zero)
		P(&list[i]).Decode(r)
	}
	return list
}
