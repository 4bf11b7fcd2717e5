// Package rpc is the framed TCP protocol that clients and nodes use. It multiplexes small calls on one
// connection per peer, and gives streams and large calls connections of their own.
//
// A connection starts with a clear-text preamble, then TLS if configured, then a hello frame with the token
// and a greeting. The answer has the server's greeting.
//
//	preamble: "TSP1" | caller length (1) | caller
//	frame:    body length (4) | kind (1) | call id (4) | group (4) | method length (1) | method | body
package rpc

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	preambleMagic = "TSP1"
	headerBytes   = 14
	// MaxClientBodyBytes limits a request from a caller without RightNode.
	MaxClientBodyBytes = 32 << 20
	// MaxBodyBytes limits every frame.
	MaxBodyBytes = 320 << 20
	// maxTokenBytes limits the only frame that is read before authentication.
	maxTokenBytes = 1024
	// largeBodyBytes is the size from which a body is not copied into a shared buffer.
	largeBodyBytes = 256 << 10
	// smallTransferBytes is the size up to which a transfer is copied, and made without the scheduler's knowledge.
	smallTransferBytes = 32 << 10
	// readBufferBytes is small because a node has a connection from every client. A larger body bypasses the buffer.
	readBufferBytes = 4 << 10
)

type frameKind uint8

const (
	kindHello frameKind = iota + 1
	kindCall
	kindOneWay
	kindCancel
	kindPing
	kindItem
	kindResult
	kindError
	// kindVersion has the sender's cluster version in its group field.
	kindVersion
)

type header struct {
	bodyBytes    int
	kind         frameKind
	isCompressed bool
	callID       uint32
	group        uint32
	// method aliases the read buffer until the body is read.
	method []byte
}

func appendHeader(buffer []byte, kind frameKind, callID, group uint32, method string, bodyBytes int) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(bodyBytes))
	buffer = append(buffer, byte(kind))
	buffer = binary.LittleEndian.AppendUint32(buffer, callID)
	buffer = binary.LittleEndian.AppendUint32(buffer, group)
	return append(append(buffer, byte(len(method))), method...)
}

func readHeader(reader *bufio.Reader) (header, error) {
	data, err := reader.Peek(headerBytes)
	if err != nil {
		return header{}, err
	}
	if data, err = reader.Peek(headerBytes + int(data[headerBytes-1])); err != nil {
		return header{}, err
	}
	_, err = reader.Discard(len(data))
	return header{
		bodyBytes:    int(binary.LittleEndian.Uint32(data)),
		kind:         frameKind(data[4]) &^ flagCompressed,
		isCompressed: frameKind(data[4])&flagCompressed != 0,
		callID:       binary.LittleEndian.Uint32(data[5:]),
		group:        binary.LittleEndian.Uint32(data[9:]),
		method:       data[headerBytes:],
	}, err
}

// readBody reads the frame's body into buffer, or into a new slice if buffer is too small.
func readBody(reader io.Reader, codec Codec, frame header, buffer []byte) ([]byte, error) {
	if frame.isCompressed {
		return readCompressedBody(reader, codec, frame, buffer)
	}
	return readPlainBody(reader, frame, MaxBodyBytes, buffer)
}

func readPlainBody(reader io.Reader, frame header, limit int, buffer []byte) ([]byte, error) {
	if frame.bodyBytes > limit {
		return nil, newTooLargeError(frame.bodyBytes, limit)
	}
	if cap(buffer) < frame.bodyBytes {
		buffer = make([]byte, frame.bodyBytes)
	}
	_, err := io.ReadFull(reader, buffer[:frame.bodyBytes])
	return buffer[:frame.bodyBytes], err
}

func newTooLargeError(size, limit int) error {
	return failure.New(failure.TooLarge, "the message has %d bytes, and the limit is %d", size, limit)
}

func appendPreamble(buffer []byte, caller string) []byte {
	caller = caller[:min(len(caller), math.MaxUint8)]
	return append(append(append(buffer, preambleMagic...), byte(len(caller))), caller...)
}

// ReadPreamble reads the start of a connection, and returns the caller's unauthenticated name and the bytes that it read.
func ReadPreamble(reader io.Reader) (caller string, raw []byte, err error) {
	raw = make([]byte, len(preambleMagic)+1)
	if _, err := io.ReadFull(reader, raw); err != nil {
		return "", nil, err
	}
	if string(raw[:len(preambleMagic)]) != preambleMagic {
		return "", nil, failure.New(failure.Invalid, "the connection does not start with %q", preambleMagic)
	}
	name := make([]byte, raw[len(preambleMagic)])
	if _, err := io.ReadFull(reader, name); err != nil {
		return "", nil, err
	}
	return string(name), append(raw, name...), nil
}

func encodeError(err error) []byte {
	coded := failure.From(err)
	var w wire.Writer
	w.Byte(byte(coded.Code))
	w.String(coded.Message)
	w.String(coded.Leader)
	w.Uvarint(uint64(coded.Epoch))
	return w.Buffer
}

func decodeError(body []byte) error {
	r := wire.NewReader(body)
	coded := &failure.Error{Code: failure.Code(r.Byte()), Message: r.String(), Leader: r.String(), Epoch: uint32(r.Bounded(math.MaxUint32))}
	if r.Finish() != nil || coded.Code == 0 {
		return failure.New(failure.OutcomeUnknown, "the peer sent a malformed error")
	}
	return coded
}
