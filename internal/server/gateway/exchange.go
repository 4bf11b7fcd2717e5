package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	defaultBodyBudgetBytes = 256 << 20
	// smallBodyBytes is the size up to which a body is outside the budget, and its buffers are reused.
	smallBodyBytes = 16 << 10
	// smallResponseBytes is the size up to which a response is outside the budget. It holds a usual page of search results.
	smallResponseBytes = 32 << 10
	// bodyCopyCount is how often a body exists in memory: as JSON, cells, row value, request and frame.
	bodyCopyCount = 5
)

// exchange is one request, its response, and the buffers that serve them.
type exchange struct {
	gateway       *Gateway
	client        *client.Client
	writer        http.ResponseWriter
	request       *http.Request
	pathParameter string
	query         url.Values
	status        int
	hasReadBody   bool
	reservedBytes int64

	builder                    *schema.RowBuilder
	body, key, value, response []byte
}

type exchangePool struct{ pool sync.Pool }

func (p *exchangePool) acquire(g *Gateway, writer http.ResponseWriter, request *http.Request) *exchange {
	e, isReused := p.pool.Get().(*exchange)
	if !isReused {
		e = &exchange{gateway: g}
	}
	e.useLatestSchema()
	e.writer, e.request, e.status, e.hasReadBody = writer, request, http.StatusOK, false
	return e
}

func (e *exchange) useLatestSchema() {
	if current := e.gateway.getClient(); current != e.client {
		e.client, e.builder = current, current.Schema().NewRowBuilder()
	}
}

func (p *exchangePool) release(e *exchange) {
	if e.reservedBytes > 0 {
		e.gateway.bodyBudget.Release(e.reservedBytes)
	} else if cap(e.response) <= smallBodyBytes {
		e.writer, e.request, e.query = nil, nil, nil
		p.pool.Put(e)
	}
}

// checkQuery refuses an unknown parameter, which would otherwise change the meaning of a request silently.
func (e *exchange) checkQuery(accepted []string) (err error) {
	if e.request.URL.RawQuery == "" {
		return nil
	}
	if e.query, err = url.ParseQuery(e.request.URL.RawQuery); err != nil {
		return newInvalidError("the query string is malformed: %v", err)
	}
	for name, values := range e.query {
		if !slices.Contains(accepted, name) || len(values) > 1 {
			return newInvalidError("query parameter %.100q is unknown or repeated; this route accepts %q", name, accepted)
		}
	}
	return nil
}

// readBody returns the request body without a byte order mark. Memory is reserved
// as bytes arrive, so a request cannot hold budget for bytes that it only declares.
func (e *exchange) readBody(limit int) ([]byte, error) {
	if e.request.ContentLength > int64(limit) {
		return nil, newBodyTooLargeError(limit)
	}
	for e.body = e.body[:0]; ; {
		if len(e.body) == cap(e.body) {
			if err := e.growBody(limit); err != nil {
				return nil, err
			}
		}
		count, err := e.request.Body.Read(e.body[len(e.body):cap(e.body)])
		e.body = e.body[:len(e.body)+count]
		switch {
		case len(e.body) > limit:
			return nil, newBodyTooLargeError(limit)
		case err == io.EOF:
			e.hasReadBody = true
			return bytes.TrimPrefix(e.body, []byte("\ufeff")), nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, newAPIError(http.StatusRequestTimeout, "timeout", "the request body did not arrive in time")
		case err != nil:
			return nil, newInvalidError("read the request body: %v", err)
		}
	}
}

func newBodyTooLargeError(limit int) error {
	return newAPIError(http.StatusRequestEntityTooLarge, "too_large", "the request body exceeds the limit of %d bytes", limit)
}

func (e *exchange) growBody(limit int) error {
	capacity := min(max(2*cap(e.body), 2048), limit+1)
	if declared := int(e.request.ContentLength); declared >= len(e.body) && capacity > smallBodyBytes {
		capacity = min(capacity, declared+1)
	}
	if capacity > smallBodyBytes {
		if err := e.reserveBytes(int64(capacity)*bodyCopyCount - e.reservedBytes); err != nil {
			return err
		}
	}
	e.body = append(make([]byte, 0, capacity), e.body...)
	return nil
}

func newBudgetError() error {
	return newAPIError(http.StatusServiceUnavailable, "overloaded",
		"the gateway's memory for large bodies is in use; retry later")
}

// reserveBytes takes byteCount from the body budget until the exchange ends.
func (e *exchange) reserveBytes(byteCount int64) error {
	if !e.gateway.bodyBudget.TryAcquire(byteCount) {
		return newBudgetError()
	}
	e.reservedBytes += byteCount
	return nil
}

// writeRows sends the result of a read. A large one counts against the budget, because a client can receive it slowly.
func (e *exchange) writeRows(body []byte) error {
	if size := int64(cap(body)); size > e.gateway.options.BodyBudgetBytes {
		return newAPIError(http.StatusRequestEntityTooLarge, "too_large", "the response has %d bytes; ask for fewer rows", len(body))
	} else if size > smallResponseBytes {
		// A writer without deadlines does not block either.
		abort := func() { _ = http.NewResponseController(e.writer).SetWriteDeadline(time.Now()) }
		reserved := e.gateway.responses.reserveBytes(size, abort)
		if reserved == nil {
			return newBudgetError()
		}
		defer e.gateway.responses.releaseBytes(reserved)
	}
	e.writeBody(http.StatusOK, body)
	return nil
}

var (
	jsonContentType = []string{"application/json"}
	noSniff         = []string{"nosniff"}
	noStore         = []string{"no-store"}
)

// writeBody sends a JSON response, adding a newline to body.
func (e *exchange) writeBody(status int, body []byte) {
	e.status, e.response = status, append(body, '\n')
	header := e.writer.Header()
	header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = jsonContentType, noSniff, noStore
	header["Content-Length"] = []string{strconv.Itoa(len(e.response))}
	if !e.hasReadBody && e.request.ContentLength != 0 {
		// Otherwise the server would wait for the rest of the body before it answers.
		header.Set("Connection", "close")
	}
	e.writer.WriteHeader(status)
	_, _ = e.writer.Write(e.response) // a client that has disconnected needs no answer
}

func (e *exchange) writeJSON(status int, value any) error {
	body, err := json.Marshal(value)
	if err == nil {
		e.writeBody(status, body)
	}
	return err
}
