package rowstore

import (
	"bytes"
	"testing"
)

func TestChunkBufferDoesNotInheritALargerCapacity(t *testing.T) {
	for _, byteCount := range []int{4 << 20, 100_000, 1 << 20, 20_000} {
		var buffer chunkBuffer
		var expected []byte
		for len(expected) < byteCount {
			block := bytes.Repeat([]byte{byte(len(expected) / 1000)}, 1000)
			if expected = append(expected, block...); buffer.Write(block) != nil {
				t.Fatal("the write failed")
			}
		}
		if !bytes.Equal(buffer.data, expected) || cap(buffer.data) >= 2*len(expected) {
			t.Errorf("after %d written bytes, the buffer has length %d and capacity %d, or other contents", len(expected), len(buffer.data), cap(buffer.data))
		}
		buffer.release()
	}
}
