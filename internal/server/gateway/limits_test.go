package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// sendRaw writes text to a new server and returns the response's status code, or 0 if the server closes the connection.
func sendRaw(t *testing.T, f *fixture, text string) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(f.gateway, maxConnectionCount)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if _, err := io.WriteString(connection, text); err != nil {
		t.Fatal(err)
	}
	_ = connection.SetReadDeadline(time.Now().Add(time.Minute))
	reader := bufio.NewReader(connection)
	if _, err := reader.Peek(1); err == io.EOF {
		return 0
	}
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestIncompleteAndOversizedRequestsAreRefused(t *testing.T) {
	const head = "PUT /v1/rows/1/7 HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer write\r\n"
	for name, test := range map[string]struct {
		text     string
		expected int
	}{
		"headers that never end":       {head, 0},
		"a body that never ends":       {head + "Content-Length: 100\r\n\r\n{", 408},
		"a declared size over a limit": {head + "Content-Length: 10000000000\r\n\r\n", 413},
		"large headers":                {head + "X: " + strings.Repeat("x", 2*maxHeaderBytes) + "\r\n\r\n", 431},
		"headers just over the limit":  {head + "X: " + strings.Repeat("x", maxHeaderBytes-len(head)) + "\r\n\r\n", 431},
		"no token and no body yet":     {"PUT /v1/rows/1/7 HTTP/1.1\r\nHost: gateway\r\nContent-Length: 100\r\n\r\n", 401},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if actual := sendRaw(t, newFixture(t, schema.Default()), test.text); actual != test.expected {
				t.Errorf("the status is %d; expected %d", actual, test.expected)
			}
		})
	}
}

type endlessSpaces struct{ readBytes int }

func (r *endlessSpaces) Read(buffer []byte) (int, error) {
	r.readBytes += copy(buffer, strings.Repeat(" ", len(buffer)))
	return len(buffer), nil
}

func TestBodyOfUnknownLengthIsReadOnlyToTheLimit(t *testing.T) {
	f, body := newFixture(t, schema.Default()), &endlessSpaces{}
	if actual := f.serve(newRequest("PUT"+rowPath, body)); actual.status != 413 || body.readBytes > f.gateway.getMaxRowBodyBytes()+1 {
		t.Fatalf("the response is %+v after %d bytes", actual, body.readBytes)
	}
}

func TestBodyBudgetRefusesLargeBodiesOnly(t *testing.T) {
	f := newFixture(t, schema.Default())
	largeBody := fmt.Sprintf(`{"details":%q}`, strings.Repeat("x", 500_000))
	var writers []*io.PipeWriter
	replies := make(chan reply)
	// Each pending request holds 5 times a 512 KiB buffer, so 12 leave less than one of them in 32 MiB.
	for range 12 {
		reader, writer := io.Pipe()
		writers = append(writers, writer)
		go func() { replies <- f.serve(newRequest("PUT /v1/rows/2/7", reader)) }()
		if _, err := io.WriteString(writer, largeBody); err != nil {
			t.Fatal(err)
		}
	}
	f.expectStatus(503, "PUT"+rowPath, largeBody)
	f.expectStatus(201, "PUT"+rowPath, `{"status":"small"}`)
	for _, writer := range writers {
		_ = writer.Close()
		if actual := <-replies; actual.status >= 300 {
			t.Errorf("a pending request returns %+v", actual)
		}
	}
	f.expectStatus(200, "PUT"+rowPath, largeBody)
	f.expectStatus(200, "GET"+rowPath, "")
	budgetBytes := f.gateway.options.BodyBudgetBytes
	if !f.gateway.bodyBudget.TryAcquire(budgetBytes) || f.gateway.responses.freeBytes != budgetBytes {
		t.Fatal("part of a budget was not released")
	}
	f.gateway.responses.freeBytes = 0
	f.expectStatus(503, "GET"+rowPath, "")
	f.expectStatus(200, "GET"+rowPath+"?from=search", "")
}
