package opensearch

import (
	"net/http"
	"path"
	"strings"
)

// healthCheckHeader marks the library's own requests, which decide whether a failed node is used again.
const healthCheckHeader = "X-Tablesplit-Health-Check"

// healthCheckTransport fails the health checks of a node without a cluster manager. The library asks only for
// what a node knows by itself, and so would keep returning to one that is cut off and holds every write.
type healthCheckTransport struct{ *http.Transport }

func (t healthCheckTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get(healthCheckHeader) != "" {
		response, err := t.Transport.RoundTrip(newHealthRequest(request))
		if err != nil || response.StatusCode == http.StatusServiceUnavailable {
			return response, err
		}
		_ = response.Body.Close()
	}
	return t.Transport.RoundTrip(request)
}

// newHealthRequest asks the node of request, a health check or a long write, for the health of its cluster.
func newHealthRequest(request *http.Request) *http.Request {
	probe := request.Clone(request.Context())
	probe.Method, probe.Body, probe.GetBody, probe.ContentLength = http.MethodGet, nil, nil, 0
	prefix, _, _ := strings.Cut(request.URL.Path, "/_") // An address may have a path.
	if isLongWrite(request.URL.Path) {
		prefix = path.Dir(prefix) // The last element is the index.
	}
	probe.URL.Path, probe.URL.RawQuery = strings.TrimSuffix(prefix, "/")+"/_cluster/health", "cluster_manager_timeout=1s"
	return probe
}
