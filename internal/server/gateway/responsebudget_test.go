package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestUnreadResponsesFailNoWriteAndYieldToLaterReads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, schema.Default())
	largeBody := fmt.Sprintf(`{"details":%q}`, strings.Repeat("x", 500_000))
	f.expectStatus(201, "PUT"+rowPath, largeBody)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(f.gateway, maxConnectionCount)
	// The kernel would otherwise take a whole response.
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		_ = connection.(*net.TCPConn).SetWriteBuffer(4096)
		return ctx
	}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	// These responses are twice the budget. Each client reads one byte.
	for range 130 {
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err == nil {
			defer connection.Close()
			_, err = io.WriteString(connection,
				"GET"+rowPath+" HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer write\r\n\r\n")
		}
		if err == nil {
			_, err = connection.Read(make([]byte, 1))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	f.expectStatus(200, "PUT"+rowPath, largeBody)
	time.Sleep(slowResponseAge)
	f.expectStatus(200, "GET"+rowPath, "")
}
