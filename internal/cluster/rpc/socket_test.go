package rpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc/minlzcodec"
)

// A peer that does not read must delay neither the goroutine that queues its frames nor, later, reorder them.
func TestQueuedFramesKeepTheirOrderWhileThePeerDoesNotRead(t *testing.T) {
	listener := listen(t)
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	peer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	socket := newSocket(conn)
	writer := &frameWriter{conn: socket, socket: socket}
	defer writer.close()
	const frameCount = 4000
	for callID := range uint32(frameCount) {
		writer.enqueue(kindResult, callID, 0, "", bytes.Repeat([]byte{byte(callID)}, 7001))
	}
	reader := bufio.NewReader(newSocket(peer))
	for callID := range uint32(frameCount) {
		frame, err := readHeader(reader)
		if err != nil {
			t.Fatal(err)
		}
		if body, err := readBody(reader, nil, frame, nil); err != nil || frame.callID != callID || bytes.Count(body, []byte{byte(callID)}) != 7001 {
			t.Fatalf("frame %d has call id %d or a wrong body: %v", callID, frame.callID, err)
		}
	}
}

type countingCodec struct {
	minlzcodec.Codec
	decompressedCount atomic.Int32
}

func (c *countingCodec) Decompress(buffer, data []byte, maxBytes int) ([]byte, error) {
	c.decompressedCount.Add(1)
	return c.Codec.Decompress(buffer, data, maxBytes)
}

func TestOnlyNodesCompress(t *testing.T) {
	original := isRemote
	isRemote = func(net.Conn) bool { return true }
	t.Cleanup(func() { isRemote = original })
	server := startServer(t)
	server.HandleStream("repeat", RightRead, func(_ context.Context, request Request, send func([]byte) error) ([]byte, error) {
		return nil, send(request.Body)
	})
	random := make([]byte, 100_000)
	_, _ = rand.Read(random)
	for token, expectedCount := range map[string]int32{"node": 1, "admin": 0} {
		codec := &countingCodec{}
		pool := NewPool(PoolOptions{Token: token, Codec: codec})
		t.Cleanup(pool.Close)
		// Only the first body is worth compressing, and within the size limits.
		for _, body := range [][]byte{bytes.Repeat([]byte("row"), 50_000), random, []byte("small"), make([]byte, maxCompressedBytes+1)} {
			var received []byte
			if _, err := pool.Stream(t.Context(), server.address, 0, "repeat", body, func(item []byte) error {
				received = bytes.Clone(item)
				return nil
			}); err != nil || !bytes.Equal(received, body) {
				t.Fatalf("token %s: a body of %d bytes came back with %d: %v", token, len(body), len(received), err)
			}
		}
		if count := codec.decompressedCount.Load(); count != expectedCount {
			t.Errorf("token %s got %d compressed frames, expected %d", token, count, expectedCount)
		}
	}
}
