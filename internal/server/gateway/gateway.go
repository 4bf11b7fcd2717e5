// Package gateway serves the HTTP API on top of the Go client. It holds no state
// that outlives a request. api/openapi.yaml specifies the API.
package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// StatusSource is the part of admin.Client that the gateway uses.
type StatusSource interface {
	GetStatus(ctx context.Context) (admin.Status, error)
	ListEvents(ctx context.Context) ([]admin.Event, error)
}

// Options configures New.
type Options struct {
	// Client and Admin are nil on a node without the gateway role, which serves only the metrics and the probes.
	Client       *client.Client
	Admin        StatusSource
	Authenticate func(token string) (rpc.Identity, bool)
	// Schema, unless nil, is a schema whose latest revision each request uses instead of that of Client.
	Schema *client.Schema
	// RefreshSchema, unless nil, returns once Schema has every migration that was complete before the call.
	RefreshSchema func(ctx context.Context) error
	// MetricsHandler serves /metrics.
	MetricsHandler http.Handler
	// CheckReady decides /readyz.
	CheckReady func() error
	// BodyBudgetBytes limits the memory of all large request bodies, and that of all large responses.
	// The default is 256 MiB.
	BodyBudgetBytes int64
	Metrics         prometheus.Registerer
	Logger          *slog.Logger
}

// Route is one operation of the API.
type Route struct {
	// Name is the OpenAPI operationId, and the "operation" label of the metrics.
	Name   string
	Method string
	// Path is exact, unless it ends with a {parameter}, which matches the rest of the request's path.
	Path  string
	Right rpc.Right
	// Query lists the accepted query parameters.
	Query []string

	serve func(*exchange) error
}

// Gateway is the http.Handler of the API.
type Gateway struct {
	options    Options
	routes     []Route
	bodyBudget *semaphore.Weighted
	responses  responseBudget
	searches   searchLimiter
	metrics    *metrics
	exchanges  exchangePool
	// client is Options.Client with the last revision of the schema that a request has used.
	client atomic.Pointer[client.Client]
}

func (g *Gateway) getClient() *client.Client {
	if g.options.Schema == nil {
		return g.options.Client
	}
	current, latest := g.client.Load(), g.options.Schema.GetLatest()
	if current == nil || current.Schema() != latest {
		current = g.options.Client.WithSchema(latest)
		g.client.Store(current)
	}
	return current
}

// New returns the handler. Serve it with NewServer, which sets the timeouts.
func New(options Options) *Gateway {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	if options.BodyBudgetBytes == 0 {
		options.BodyBudgetBytes = defaultBodyBudgetBytes
	}
	g := &Gateway{options: options, bodyBudget: semaphore.NewWeighted(options.BodyBudgetBytes), metrics: newMetrics(options.Metrics)}
	g.searches, g.responses.freeBytes = newSearchLimiter(), options.BodyBudgetBytes
	if options.Client != nil {
		g.routes = []Route{
			{"getRow", http.MethodGet, "/v1/rows/{key}", rpc.RightRead, []string{"from"}, g.serveGetRow},
			{"putRow", http.MethodPut, "/v1/rows/{key}", rpc.RightWrite, nil, g.servePutRow},
			{"updateRow", http.MethodPatch, "/v1/rows/{key}", rpc.RightWrite, nil, g.serveUpdateRow},
			{"deleteRow", http.MethodDelete, "/v1/rows/{key}", rpc.RightWrite, nil, g.serveDeleteRow},
			{"search", http.MethodPost, "/v1/search", rpc.RightRead, nil, g.serveSearch},
			{"getRoute", http.MethodGet, "/v1/route/{shard_key}", rpc.RightRead, nil, g.serveRoute},
			{"getSchema", http.MethodGet, "/v1/schema", rpc.RightRead, nil, g.serveSchema},
			{"getStatus", http.MethodGet, "/v1/status", rpc.RightRead, nil, g.serveStatus},
			{"getStatusPage", http.MethodGet, statusPagePath, rpc.RightRead, nil, serveStatusPage},
			{"listAuditEvents", http.MethodGet, "/v1/audit", rpc.RightRead, nil, g.serveAudit},
		}
	}
	g.routes = append(g.routes,
		Route{"getMetrics", http.MethodGet, "/metrics", rpc.RightRead, nil, g.serveMetrics},
		Route{"getHealth", http.MethodGet, "/healthz", rpc.RightRead, nil, g.serveHealth},
		Route{"getReadiness", http.MethodGet, "/readyz", rpc.RightRead, nil, g.serveReadiness},
	)
	return g
}

// ListRoutes returns every operation that the handler serves.
func (g *Gateway) ListRoutes() []Route { return slices.Clone(g.routes) }

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	started := time.Now()
	e := g.exchanges.acquire(g, writer, request)
	defer g.exchanges.release(e)
	route, err := g.findRoute(e)
	// An unknown path needs a token too, so that nothing is revealed without one.
	if authErr := g.authorize(e, route); authErr != nil {
		err = authErr
	}
	if err == nil {
		err = e.checkQuery(route.Query)
	}
	if err == nil {
		err = route.serve(e)
	}
	if err != nil && route != nil && route.Path == statusPagePath && classifyError(err).status == http.StatusUnauthorized {
		e.status = http.StatusUnauthorized
		err = serveStatusPage(e) // it holds no data, and asks for the token
	}
	if err != nil {
		e.writeError(err)
	}
	g.metrics.observeRequest(route, e.status, time.Since(started))
}

// findRoute matches the escaped path. http.ServeMux would redirect the paths of
// keys that are empty, "." or "..".
func (g *Gateway) findRoute(e *exchange) (*Route, error) {
	// EscapedPath alone would turn %2F into a separator if the path also has a character such as | that is not escaped.
	path, method := cmp.Or(e.request.URL.RawPath, e.request.URL.EscapedPath()), e.request.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	var allowed []string
	for index := range g.routes {
		route := &g.routes[index]
		prefix, _, hasParameter := strings.Cut(route.Path, "{")
		rest, hasPrefix := strings.CutPrefix(path, prefix)
		if !hasPrefix || (rest != "" && !hasParameter) {
			continue
		}
		if route.Method == method {
			e.pathParameter = rest
			return route, nil
		}
		allowed = append(allowed, route.Method)
	}
	if len(allowed) == 0 {
		return nil, newAPIError(http.StatusNotFound, "unknown_route", "there is no route %.200q on this node", path)
	}
	e.writer.Header().Set("Allow", strings.Join(allowed, ", "))
	return nil, newAPIError(http.StatusMethodNotAllowed, "method_not_allowed", "the route accepts %s", strings.Join(allowed, ", "))
}

// authorize checks the bearer token, and its right if route is not nil.
func (g *Gateway) authorize(e *exchange, route *Route) error {
	scheme, token, _ := strings.Cut(e.request.Header.Get("Authorization"), " ")
	token = strings.TrimSpace(token)
	var identity rpc.Identity
	isKnown := false
	if strings.EqualFold(scheme, "Bearer") && token != "" {
		identity, isKnown = g.options.Authenticate(token)
	}
	if !isKnown {
		e.writer.Header().Set("WWW-Authenticate", `Bearer realm="tablesplit"`)
		return newAPIError(http.StatusUnauthorized, "unauthenticated", "the request needs the header \"Authorization: Bearer TOKEN\" with a valid token")
	}
	// The listener requests no client certificate, and no node uses this API.
	if identity.Right == rpc.RightNode && e.request.TLS != nil {
		e.writer.Header().Set("WWW-Authenticate", `Bearer realm="tablesplit"`)
		return newAPIError(http.StatusUnauthorized, "unauthenticated", "a node token is not accepted over HTTPS; use a read, write or admin token")
	}
	if route != nil && identity.Right < route.Right {
		return newAPIError(http.StatusForbidden, "forbidden", "token %q has the %s right; %s needs %s", identity.Name, identity.Right, route.Name, route.Right)
	}
	return nil
}
