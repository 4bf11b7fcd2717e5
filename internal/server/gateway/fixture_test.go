package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tablesplit/tablesplit/internal/harness/clienttest"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// fixedStatus reports a status with an element in every list.
type fixedStatus struct{ err error }

func (s *fixedStatus) GetStatus(ctx context.Context) (admin.Status, error) {
	events, err := s.ListEvents(ctx)
	return admin.Status{
		Phase: admin.PhaseReady, Shards: []admin.ShardStatus{{WriteSide: admin.WriteSideTotal}}, Sinks: []admin.SinkStatus{{}}, Logs: []admin.LogStatus{{}},
		Nodes: []admin.NodeStatus{{}}, HotShardKeys: []change.HotShardKey{{}}, LastVerify: &admin.VerifySummary{}, Events: events,
	}, err
}

func (s *fixedStatus) ListEvents(context.Context) ([]admin.Event, error) {
	return []admin.Event{{Principal: "admin", Action: "start"}}, s.err
}

type fixture struct {
	t       testing.TB
	cluster *clienttest.Cluster
	status  *fixedStatus
	gateway *Gateway
	// observe, if set, sees every exchange.
	observe func(request *http.Request, response *http.Response, body string)
}

func newFixture(t testing.TB, table *schema.Schema) *fixture {
	f := &fixture{t: t, cluster: clienttest.Start(t, table, 4), status: &fixedStatus{}}
	registry := prometheus.NewRegistry()
	f.gateway = New(Options{
		Client: f.cluster.Connect(t, time.Minute), Admin: f.status, Authenticate: clienttest.Authenticate,
		Metrics: registry, MetricsHandler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		CheckReady: func() error { return f.status.err }, BodyBudgetBytes: 32 << 20,
	})
	return f
}

// reply is a response with its body read.
type reply struct {
	status int
	etag   string
	body   string
}

// newRequest has the write token. line is "METHOD PATH", and each header "Name: value".
func newRequest(line string, body io.Reader, headers ...string) *http.Request {
	method, path, _ := strings.Cut(line, " ")
	request := httptest.NewRequest(method, path, body)
	request.Header.Set("Authorization", "Bearer write")
	request.Header.Set("Content-Type", "application/json")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	return request
}

func (f *fixture) serve(request *http.Request) reply {
	recorder := httptest.NewRecorder()
	f.gateway.ServeHTTP(recorder, request)
	if f.observe != nil {
		response := recorder.Result()
		defer response.Body.Close()
		f.observe(request, response, recorder.Body.String())
	}
	return reply{recorder.Code, recorder.Header().Get("ETag"), strings.TrimSpace(recorder.Body.String())}
}

// expectStatus sends a request and checks the status code of its response.
func (f *fixture) expectStatus(expected int, line, body string, headers ...string) reply {
	f.t.Helper()
	actual := f.serve(newRequest(line, strings.NewReader(body), headers...))
	if actual.status != expected {
		f.t.Errorf("%.200s %q returns %d %.300s; expected %d", line, headers, actual.status, actual.body, expected)
	}
	return actual
}
