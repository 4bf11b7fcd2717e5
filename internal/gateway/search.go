package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/tablesplit/tablesplit/internal/query"
)

const (
	// maxConcurrentSearches bounds the memory of partial results. Further searches queue for searchQueueTimeout.
	maxConcurrentSearches = 64
	searchQueueTimeout    = 5 * time.Second
)

func (g *Gateway) serveSearch(e *exchange) error {
	body, err := e.readBody(query.MaxRequestBytes)
	if err != nil {
		return err
	}
	response, err := g.runSearch(e.request.Context(), body)
	if err != nil {
		return err
	}
	return e.writeRows(response)
}

func (g *Gateway) runSearch(ctx context.Context, body []byte) ([]byte, error) {
	queueCtx, cancel := context.WithTimeout(ctx, searchQueueTimeout)
	defer cancel()
	if g.searches.Acquire(queueCtx, 1) != nil {
		return nil, newAPIError(http.StatusServiceUnavailable, "overloaded", "the gateway is running %d searches; retry later", maxConcurrentSearches)
	}
	defer g.searches.Release(1)
	return g.getClient().SearchJSON(ctx, body)
}
