// Package minlzcodec is the rpc.Codec of the nodes.
package minlzcodec

import (
	"fmt"

	"github.com/minio/minlz"
)

// Codec implements rpc.Codec with MinLZ blocks.
type Codec struct{}

// Compress implements rpc.Codec.
func (Codec) Compress(buffer, data []byte) ([]byte, error) {
	return minlz.Encode(buffer[:cap(buffer)], data, minlz.LevelFastest)
}

// Decompress implements rpc.Codec.
func (Codec) Decompress(buffer, data []byte, maxBytes int) ([]byte, error) {
	size, err := minlz.DecodedLen(data)
	if err != nil {
		return nil, err
	}
	if size > maxBytes {
		return nil, fmt.Errorf("the compressed frame expands to %d bytes, and the limit is %d", size, maxBytes)
	}
	return minlz.Decode(buffer[:cap(buffer)], data)
}
