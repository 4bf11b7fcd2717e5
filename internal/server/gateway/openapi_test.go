package gateway

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/tablesplit/tablesplit/internal/harness/clienttest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// loadOperations returns the specification's operations by operationId.
func loadOperations(t *testing.T) map[string]*routers.Route {
	document, err := openapi3.NewLoader().LoadFromFile("../../../api/openapi.yaml")
	if err == nil {
		err = document.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	operations := map[string]*routers.Route{}
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			operations[operation.OperationID] = &routers.Route{Spec: document, Path: path, PathItem: item, Method: method, Operation: operation}
		}
	}
	return operations
}

func TestRoutesMatchOpenAPI(t *testing.T) {
	describe := func(name, method, path string, right any, query []string) string {
		prefix, _, hasParameter := strings.Cut(path, "{")
		return fmt.Sprintln(name, method, prefix, hasParameter, right, query)
	}
	var specified, served []string
	for name, route := range loadOperations(t) {
		var query []string
		for _, parameter := range route.Operation.Parameters {
			if parameter.Value.In == openapi3.ParameterInQuery {
				query = append(query, parameter.Value.Name)
			}
		}
		specified = append(specified, describe(name, route.Method, route.Path, route.Operation.Extensions["x-right"], query))
	}
	for _, route := range newFixture(t, schema.Default()).gateway.ListRoutes() {
		served = append(served, describe(route.Name, route.Method, route.Path, route.Right, route.Query))
	}
	slices.Sort(specified)
	if slices.Sort(served); !slices.Equal(specified, served) {
		t.Fatalf("the specification has\n%v\nand the server has\n%v", specified, served)
	}
}

// TestResponsesMatchOpenAPI provokes every specified response, and validates every response against the specification.
func TestResponsesMatchOpenAPI(t *testing.T) {
	f, operations, unseen := newFixture(t, schema.Default()), loadOperations(t), map[string]bool{}
	for name, route := range operations {
		for status := range route.Operation.Responses.Map() {
			unseen[name+" "+status] = true
		}
	}
	f.observe = func(request *http.Request, response *http.Response, body string) {
		route, err := f.gateway.findRoute(&exchange{request: request})
		if err != nil {
			t.Fatal(err)
		}
		delete(unseen, fmt.Sprint(route.Name, " ", response.StatusCode))
		if err := openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: operations[route.Name]},
			Status:                 response.StatusCode, Header: response.Header, Body: io.NopCloser(strings.NewReader(body)),
			Options: &openapi3filter.Options{IncludeResponseStatus: true},
		}); err != nil {
			t.Errorf("%s %s returns %d %s: %v", request.Method, request.URL, response.StatusCode, body, err)
		}
	}
	provokeSuccesses(f)
	provokeRequestErrors(f)
	provokeStoreErrors(f)
	if len(unseen) > 0 {
		t.Errorf("the server never returned %q", slices.Sorted(maps.Keys(unseen)))
	}
}

const rowPath = " /v1/rows/1/7"

var writeLines = []string{"PUT" + rowPath, "PATCH" + rowPath, "DELETE" + rowPath}

func provokeSuccesses(f *fixture) {
	f.expectStatus(201, "PUT /v1/rows/2/7", "{}")
	f.expectStatus(201, "PUT"+rowPath, "{}")
	f.expectStatus(200, "PUT"+rowPath, `{"status":"held","weight_grams":5,"created_at":"2024-01-01T00:00:00Z","details":"d"}`)
	f.expectStatus(200, "PATCH"+rowPath, `{"carrier":"c"}`)
	f.expectStatus(200, "POST /v1/search", `{"facets":["status"],"limit":1}`)
	f.expectStatus(200, "POST /v1/search", "")
	for _, path := range strings.Fields(rowPath + rowPath + "?from=search /v1/route/7 /v1/schema /v1/status /v1/audit / /metrics /healthz /readyz") {
		f.expectStatus(200, "GET "+path, "")
	}
	for _, line := range writeLines {
		f.expectStatus(412, line, "{}", `If-Match: "1.1"`)
	}
	f.expectStatus(200, "DELETE"+rowPath, "")
	for _, method := range []string{"GET", "PATCH", "DELETE"} {
		f.expectStatus(404, method+rowPath, "{}")
	}
}

func provokeRequestErrors(f *fixture) {
	for _, route := range f.gateway.ListRoutes() {
		path, _, hasParameter := strings.Cut(route.Path, "{")
		line := route.Method + " " + path
		for _, credentials := range []string{"", "Bearer", "Bearer unknown", "Basic write", "write"} {
			f.expectStatus(401, line, "{}", "Authorization: "+credentials)
		}
		if hasParameter || route.Method == http.MethodPost {
			f.expectStatus(400, line, "[]")
		}
	}
	for _, line := range writeLines {
		f.expectStatus(403, line, "{}", "Authorization: Bearer read")
	}
	for _, line := range []string{"PUT" + rowPath, "PATCH" + rowPath, "POST /v1/search"} {
		f.serve(newRequest(line, iotest.ErrReader(os.ErrDeadlineExceeded)))
	}
}

func provokeStoreErrors(f *fixture) {
	expectFor := func(code failure.Code, status int, lines ...string) {
		f.cluster.SetHook(func(*clienttest.Call) ([]byte, error) { return nil, failure.New(code, "injected") })
		for _, line := range lines {
			f.expectStatus(status, line, "{}")
		}
	}
	storeLines := append([]string{"GET" + rowPath, "POST /v1/search", "GET /v1/route/7"}, writeLines...)
	expectFor(failure.NotReady, 503, storeLines...)
	expectFor(failure.TooLarge, 413, storeLines...)
	expectFor(failure.Internal, 504, writeLines...)
	f.status.err = errors.New("injected")
	for _, path := range []string{"/v1/status", "/v1/audit", "/readyz"} {
		f.expectStatus(503, "GET "+path, "")
	}
}
