package rpc

import (
	"io"
	"net"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Between nodes on different machines, large frames are compressed: a log's replication, a tail and a scan are each one
// TCP flow, whose bandwidth is the limit long before the CPU is. The hello frame asks for it in its group field, and the answer grants it.
const (
	// flagCompressed is added to the kind of a frame whose body is compressed.
	flagCompressed     frameKind = 0x80
	minCompressedBytes           = 4 << 10
	// maxCompressedBytes is above the size of a page or a batch. Larger bodies are chunks, which are compressed already.
	maxCompressedBytes = 4 << 20
)

// Codec compresses frames. It is an interface so that the client package depends on no compression library.
type Codec interface {
	// Both methods return buffer, resliced, if it has the capacity.
	Compress(buffer, data []byte) ([]byte, error)
	// Decompress fails for data that expands to more than maxBytes.
	Decompress(buffer, data []byte, maxBytes int) ([]byte, error)
}

var compressionBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// isRemote is a variable for the tests.
var isRemote = func(conn net.Conn) bool {
	peer, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	return isTCP && !peer.IP.IsLoopback() && !peer.IP.Equal(conn.LocalAddr().(*net.TCPAddr).IP)
}

// compressParts reports whether it has set output to a compression of parts that is worth sending.
func compressParts(codec Codec, output *[]byte, parts [][]byte, byteCount int) bool {
	if byteCount < minCompressedBytes || byteCount > maxCompressedBytes {
		return false
	}
	input := parts[0]
	if len(parts) > 1 {
		joined := compressionBufferPool.Get().(*[]byte)
		defer compressionBufferPool.Put(joined)
		*joined = (*joined)[:0]
		for _, part := range parts {
			*joined = append(*joined, part...)
		}
		input = *joined
	}
	var err error
	*output, err = codec.Compress(*output, input)
	return err == nil && len(*output) < byteCount-byteCount/8
}

// readCompressedBody is readBody for a frame with flagCompressed.
func readCompressedBody(reader io.Reader, codec Codec, frame header, buffer []byte) ([]byte, error) {
	if codec == nil {
		return nil, failure.New(failure.Invalid, "the frame is compressed, and the connection is not")
	}
	compressed := compressionBufferPool.Get().(*[]byte)
	defer compressionBufferPool.Put(compressed)
	var err error
	if *compressed, err = readPlainBody(reader, frame, maxCompressedBytes, *compressed); err != nil {
		return nil, err
	}
	return codec.Decompress(buffer, *compressed, maxCompressedBytes)
}
