package opensearch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// probeTimeout is the last part of attemptTimeout, in which a node shows that it is only busy.
const probeTimeout = 5 * time.Second

// isLongWrite reports whether the request for path is much work that OpenSearch completes even if its client has left.
// Repeating it after a timeout would add load to a node that is already too slow.
func isLongWrite(path string) bool {
	path, _, _ = strings.Cut(path, "?")
	return strings.HasSuffix(path, "/_bulk") || strings.HasSuffix(path, "/_delete_by_query")
}

// attemptTransport ends an attempt after attemptTimeout, so that the library avoids the node and tries the next.
// A long write gets another attemptTimeout each time that its node proves to be in a cluster.
type attemptTransport struct{ http.RoundTripper }

func (t attemptTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	request = request.Clone(ctx)
	go func() {
		t.waitForTimeout(request)
		cancel(context.DeadlineExceeded)
	}()
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		var body []byte
		body, err = io.ReadAll(response.Body)
		err = errors.Join(err, response.Body.Close())
		response.Body = io.NopCloser(bytes.NewReader(body))
	}
	if err != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if err != nil {
		return nil, err
	}
	return response, nil
}

// waitForTimeout also returns when the context of request ends.
func (t attemptTransport) waitForTimeout(request *http.Request) {
	for isBusy := true; isBusy && wait.Sleep(request.Context(), attemptTimeout-probeTimeout); {
		ctx, cancel := context.WithTimeout(request.Context(), probeTimeout)
		isBusy = isLongWrite(request.URL.Path) && t.isInCluster(request.WithContext(ctx))
		<-ctx.Done()
		cancel()
	}
}

func (t attemptTransport) isInCluster(request *http.Request) bool {
	response, err := t.RoundTripper.RoundTrip(newHealthRequest(request))
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// CloseIdleConnections is called by the library's Close.
func (t attemptTransport) CloseIdleConnections() {
	(&http.Client{Transport: t.RoundTripper}).CloseIdleConnections()
}
