// Package pgwire frames PostgreSQL's wire protocol without decoding it, and reads and writes its sockets.
//
// pgproto3 encodes and decodes the messages of a login. It does not fit the data path, because it buffers each message
// whole, up to 1 GB, and does not expose a client's messages undecoded.
package pgwire

import (
	"encoding/binary"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// HeaderLength covers a message's type and length.
	HeaderLength = 5
	// maxMessageLength is PostgreSQL's own limit.
	maxMessageLength = 1 << 30
	bulkBufferLength = 64 << 10
)

var bulkBuffers = sync.Pool{New: func() any { return new([bulkBufferLength]byte) }}

// Frame is a message, or a part of a long one. Its bytes are valid until the next call of Reader.GetSpace.
type Frame struct {
	Type byte
	// Bytes includes the header, unless IsContinuation.
	Bytes          []byte
	IsContinuation bool
	// IsPartial means that a continuation follows.
	IsPartial bool
}

// GetBody returns the bytes after the header.
func (f Frame) GetBody() []byte { return f.Bytes[HeaderLength:] }

// ReaderOptions bounds the memory of a Reader.
type ReaderOptions struct {
	// BufferLength is what an idle Reader holds. The first frame of a partial message has at least half as many bytes.
	BufferLength int
	// WholeTypes lists the message types that are never divided, and MaxWholeLength limits those messages.
	WholeTypes     string
	MaxWholeLength int
	// Budget, unless nil, is shared by Readers, and limits the bytes of their whole messages of over 64 KiB.
	Budget *semaphore.Weighted
}

// Reader divides a byte stream into frames. It does no I/O: the caller fills GetSpace, and then calls Next.
type Reader struct {
	options ReaderOptions
	// buffer is idleBuffer, one of bulkBuffers, or a longer one that is charged to the budget.
	buffer, idleBuffer []byte
	start, end         int
	// requiredLength is the length of the frame that Next waits for.
	requiredLength int
	wasFilled      bool
	chargedLength  int64

	// remainingLength is the number of bytes of the partial message that Next has not returned.
	remainingLength int
	partialType     byte
}

// NewReader returns a Reader at the start of a message.
func NewReader(options ReaderOptions) *Reader {
	buffer := make([]byte, options.BufferLength)
	return &Reader{options: options, buffer: buffer, idleBuffer: buffer}
}

// Next returns the next frame. isComplete is false if that needs more input.
func (r *Reader) Next() (frame Frame, isComplete bool, err error) {
	available := r.buffer[r.start:r.end]
	r.requiredLength = 0
	if r.remainingLength > 0 && len(available) > 0 {
		return r.takeFrame(Frame{Type: r.partialType, IsContinuation: true}, r.remainingLength), true, nil
	}
	if len(available) < HeaderLength {
		return Frame{}, false, nil
	}
	messageType, length := available[0], int(binary.BigEndian.Uint32(available[1:]))+1
	if length < HeaderLength || length > maxMessageLength {
		return Frame{}, false, NewError(ProtocolViolation, "invalid length %d of message %q", length-1, messageType)
	}
	requiredLength := min(length, len(r.idleBuffer)/2)
	if length > requiredLength && strings.IndexByte(r.options.WholeTypes, messageType) >= 0 {
		if length > r.options.MaxWholeLength {
			return Frame{}, false, NewError(ProgramLimitExceeded,
				"a message of type %q has %d bytes, and the proxy's limit is %d",
				messageType, length, r.options.MaxWholeLength)
		}
		requiredLength = length
	}
	if len(available) < requiredLength {
		r.requiredLength = requiredLength
		return Frame{}, false, nil
	}
	return r.takeFrame(Frame{Type: messageType}, length), true, nil
}

func (r *Reader) takeFrame(frame Frame, length int) Frame {
	takenLength := min(length, r.end-r.start)
	frame.Bytes, frame.IsPartial = r.buffer[r.start:r.start+takenLength], takenLength < length
	r.start += takenLength
	r.remainingLength, r.partialType = length-takenLength, frame.Type
	return frame
}

// IsSyncNext reports whether the input so far continues with a Sync, or with a Describe and a Sync.
func (r *Reader) IsSyncNext() bool {
	fields := Fields{Rest: r.buffer[r.start:r.end]}
	header := fields.ReadBytes(HeaderLength)
	if header != nil && header[0] == Describe {
		fields.ReadBytes(int(binary.BigEndian.Uint32(header[1:])) - 4)
		header = fields.ReadBytes(HeaderLength)
	}
	return r.remainingLength == 0 && header != nil && header[0] == Sync
}

// IsNext reports whether the input so far continues with a message of a type.
func (r *Reader) IsNext(messageType byte) bool {
	return r.remainingLength == 0 && r.start < r.end && r.buffer[r.start] == messageType
}

// HasMessage reports whether the input so far has the header of a message of messageType that Next has not returned.
func (r *Reader) HasMessage(messageType byte) bool {
	for start := r.start + r.remainingLength; start+HeaderLength <= r.end; {
		if r.buffer[start] == messageType {
			return true
		}
		start += int(binary.BigEndian.Uint32(r.buffer[start+1:])) + 1
	}
	return false
}

// IsInMessage reports whether the input so far ends within a message.
func (r *Reader) IsInMessage() bool { return r.remainingLength > 0 || r.start < r.end }

// GetSpace returns where the next input goes. Next must have returned every complete frame.
func (r *Reader) GetSpace() ([]byte, error) {
	unread := r.buffer[r.start:r.end]
	length := len(r.idleBuffer)
	if r.wasFilled || r.remainingLength > 0 || r.requiredLength > length {
		length = max(bulkBufferLength, r.requiredLength)
	}
	if length == len(r.buffer) {
		if r.start > 0 {
			r.start, r.end = 0, copy(r.buffer, unread)
		}
		return r.buffer[r.end:], nil
	}
	buffer, chargedLength := r.idleBuffer, int64(0)
	switch {
	case length == bulkBufferLength:
		buffer = bulkBuffers.Get().(*[bulkBufferLength]byte)[:]
	case length > bulkBufferLength:
		chargedLength = int64(length)
		if r.options.Budget != nil && !r.options.Budget.TryAcquire(chargedLength) {
			return nil, NewError(OutOfMemory, "the proxy has no memory left for a message of %d bytes", length)
		}
		buffer = make([]byte, length)
	}
	r.start, r.end = 0, copy(buffer, unread)
	r.ReleaseBuffer()
	r.buffer, r.chargedLength = buffer, chargedLength
	return r.buffer[r.end:], nil
}

// Fill records that the first byteCount bytes of GetSpace's result now hold input.
func (r *Reader) Fill(byteCount int) {
	r.end += byteCount
	r.wasFilled = r.end == len(r.buffer)
}

// ReleaseBuffer returns the buffer to its pool or budget. The Reader's last user calls it.
func (r *Reader) ReleaseBuffer() {
	if len(r.buffer) == bulkBufferLength {
		bulkBuffers.Put((*[bulkBufferLength]byte)(r.buffer))
	}
	if r.chargedLength > 0 && r.options.Budget != nil {
		r.options.Budget.Release(r.chargedLength)
	}
	r.buffer, r.chargedLength = nil, 0
}
