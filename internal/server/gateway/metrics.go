package gateway

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tablesplit_http_requests_total", Help: "HTTP requests by operation and status code.",
		}, []string{"operation", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tablesplit_http_request_duration_seconds", Help: "Time from the request headers to the response.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
		}, []string{"operation"}),
	}
}

// observeRequest counts a request. route is nil if none matched.
func (m *metrics) observeRequest(route *Route, status int, duration time.Duration) {
	operation := "unknown"
	if route != nil {
		operation = route.Name
	}
	m.requests.WithLabelValues(operation, strconv.Itoa(status)).Inc()
	m.durations.WithLabelValues(operation).Observe(duration.Seconds())
}
