package opensearch

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// delayedTransport answers a request after the delay for its path.
type delayedTransport map[string]time.Duration

func (d delayedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !wait.Sleep(request.Context(), d[request.URL.Path]) {
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestLongWriteIsAbandonedOnlyOnASilentNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			path                          string
			healthDelay, expectedDuration time.Duration
			expectedErr                   error
		}{
			{"/index/_bulk", time.Second, time.Minute, nil},
			{"/index/_delete_by_query", time.Second, time.Minute, nil},
			{"/index/_bulk", time.Hour, attemptTimeout, context.DeadlineExceeded},
			{"/index/_search", time.Second, attemptTimeout, context.DeadlineExceeded},
		} {
			transport := attemptTransport{delayedTransport{test.path: time.Minute, "/_cluster/health": test.healthDelay}}
			start := time.Now()
			response, err := transport.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodPost, test.path, nil))
			if err == nil {
				err = response.Body.Close()
			}
			if duration := time.Since(start); !errors.Is(err, test.expectedErr) || duration != test.expectedDuration {
				t.Errorf("RoundTrip returned %v after %s, expected %+v", err, duration, test)
			}
		}
	})
}
