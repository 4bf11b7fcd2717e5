package rpc

import "encoding/binary"

// maxScannedBodyBytes is the largest body that a FrameScanner buffers.
const maxScannedBodyBytes = 32 << 10

// Frame is a message that a FrameScanner saw. Its slices are valid during the callback.
type Frame struct {
	CallID uint32
	Method []byte
	Body   []byte
	// IsResult marks the successful reply to a call.
	IsResult bool
}

// FrameScanner lets a fault-injecting proxy watch one direction of a clear-text
// connection after its preamble. A frame with a large body is reported at its header, with a nil Body.
type FrameScanner struct {
	visit     func(Frame)
	pending   []byte
	skipCount int
}

// NewFrameScanner returns a scanner that calls visit for each frame.
func NewFrameScanner(visit func(Frame)) *FrameScanner { return &FrameScanner{visit: visit} }

// Scan consumes the next bytes of the connection.
func (s *FrameScanner) Scan(data []byte) {
	skipped := min(s.skipCount, len(data))
	s.skipCount -= skipped
	s.pending = append(s.pending, data[skipped:]...)
	rest := s.pending
	for len(rest) >= headerBytes {
		bodyStart, bodyBytes := headerBytes+int(rest[headerBytes-1]), int(binary.LittleEndian.Uint32(rest))
		end := bodyStart + bodyBytes
		isSmall := bodyBytes <= maxScannedBodyBytes
		if len(rest) < bodyStart || isSmall && len(rest) < end {
			break
		}
		frame := Frame{CallID: binary.LittleEndian.Uint32(rest[5:]), Method: rest[headerBytes:bodyStart], IsResult: frameKind(rest[4]) == kindResult}
		if isSmall {
			frame.Body = rest[bodyStart:end]
		}
		s.visit(frame)
		s.skipCount, rest = max(0, end-len(rest)), rest[min(end, len(rest)):]
	}
	s.pending = append(s.pending[:0], rest...)
}
