package rpc

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"
)

// The clients are enough to make the poller busy, and the large bodies exceed the sockets' buffers in both directions.
func TestManyClientsGetEveryAnswer(t *testing.T) {
	server := startServer(t)
	server.Handle("reflect", RightRead, func(_ context.Context, request Request) ([]byte, error) { return request.Body, nil })
	var clients errgroup.Group
	for client := range 128 {
		pool := NewPool(PoolOptions{Token: "admin"})
		t.Cleanup(pool.Close)
		clients.Go(func() error {
			for call := range 128 {
				body := []byte{byte(client), byte(call)}
				if call == client && client%16 == 0 {
					body = bytes.Repeat(body, 4<<20)
				}
				if answer, err := pool.Call(t.Context(), server.address, 0, "reflect", body); err != nil || !bytes.Equal(answer, body) {
					return fmt.Errorf("call %d of client %d got %d of %d bytes: %w", call, client, len(answer), len(body), err)
				}
			}
			return nil
		})
	}
	if err := clients.Wait(); err != nil {
		t.Fatal(err)
	}
}
