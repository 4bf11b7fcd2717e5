package opensearch

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// sendToMock writes the items a, b and c to a server that answers request i with statuses[i]:
// one status for the whole request, or after 200 one per item and one for the marker. It returns the items of each request.
func sendToMock(t *testing.T, statuses ...[]int) (bodies []string, err error) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/_bulk") {
			return
		}
		body, _ := io.ReadAll(request.Body)
		answer := statuses[len(bodies)]
		var ids string
		for line := range strings.Lines(string(body)) {
			ids += strings.Trim(line[:1], "{")
		}
		bodies = append(bodies, ids)
		var items []string
		for i, status := range answer[1:] {
			items = append(items, fmt.Sprintf(`{"index":{"_id":"%c","status":%d,"error":{"type":"injected","reason":"reason %d"}}}`, (ids + "m")[i], status, status))
		}
		writer.WriteHeader(answer[0])
		_, _ = fmt.Fprintf(writer, `{"items":[%s]}`, strings.Join(items, ","))
	}))
	defer server.Close()
	client := newClient(t, Options{Addresses: []string{server.URL}, IndexPrefix: "mock", Schema: schema.Default()})
	_, err = client.writeBulk(t.Context(), &record{}, []bulkItem{{lines: []byte("a")}, {lines: []byte("b")}, {lines: []byte("c")}})
	return bodies, err
}

func TestBulkResendsOnlyRejectedItems(t *testing.T) {
	bodies, err := sendToMock(t, []int{429}, []int{200, 429, 409, 503, 200}, []int{200, 201, 429, 200}, []int{200, 200, 429}, []int{200, 200})
	if expected := []string{"abc", "abc", "ac", "c", ""}; err != nil || !slices.Equal(bodies, expected) {
		t.Fatalf("sent %q with error %v, expected %q", bodies, err, expected)
	}
}

func TestBulkHaltsOnPermanentItemError(t *testing.T) {
	_, err := sendToMock(t, []int{200, 429, 400, 201, 200})
	if !failure.Is(err, failure.Halted) || !strings.Contains(err.Error(), "document b") || !strings.Contains(err.Error(), "reason 400") {
		t.Fatalf("got error %v, expected a Halted error that names document b and its reason", err)
	}
}
