package opensearch

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// newProxy returns an unstarted server that forwards to address each request that intercept has not handled.
func newProxy(t *testing.T, address string, intercept func(http.ResponseWriter, *http.Request) (isHandled bool)) *httptest.Server {
	target, err := url.Parse(address)
	require(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy
}

// The proxy does what the security plugin does for the client: it ends TLS and checks the password.
func TestTLSAndPassword(t *testing.T) {
	_, options := newCopiedPartition(t, schema.Default())
	proxy := newProxy(t, options.Addresses[0], func(writer http.ResponseWriter, request *http.Request) bool {
		name, password, _ := request.BasicAuth()
		if name != "splitter" || password != "correct:secret" {
			http.Error(writer, "Unauthorized", http.StatusUnauthorized)
			return true
		}
		return false
	})
	proxy.StartTLS()
	options.Addresses, options.Username, options.Password = []string{proxy.URL}, "splitter", "wrong:secret"
	assertRefusal := func(expected string) {
		t.Helper()
		if err := newClient(t, options).CheckReady(t.Context()); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Fatalf("got error %v, expected one with %q and without the password", err, expected)
		}
	}
	assertRefusal("certificate")
	options.CACertificate = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})
	assertRefusal("status 401")

	options.Password = "correct:secret"
	partition, row := newClient(t, options).GetPartition(0), newShipment(t, 2)
	applyRow(t, partition, row)
	if result, err := partition.Read(t.Context(), &change.Read{Key: row.Key}); err != nil || result.Version != row.Version {
		t.Fatalf("read %+v with error %v, expected version %s", result, err, row.Version)
	}
}

func TestStatusOfProxyIsNotAMissingRow(t *testing.T) {
	partition, options := newCopiedPartition(t, schema.Default())
	row := newShipment(t, 2)
	applyRow(t, partition, row)
	proxy := newProxy(t, options.Addresses[0], func(writer http.ResponseWriter, request *http.Request) bool {
		isRowRead := strings.HasSuffix(request.URL.Path, "/_search")
		if isRowRead {
			http.NotFound(writer, request)
		}
		return isRowRead
	})
	proxy.Start()
	options.Addresses = []string{proxy.URL}
	if result, err := newClient(t, options).GetPartition(0).Read(t.Context(), &change.Read{Key: row.Key}); err == nil {
		t.Fatalf("read %+v, expected an error", result)
	}
}

func TestSilentNodeIsAvoided(t *testing.T) {
	_, options := newCopiedPartition(t, schema.Default())
	var heldCount atomic.Int64
	silent := newProxy(t, options.Addresses[0], func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.Contains(request.URL.Path, "-state") {
			heldCount.Add(1)
		}
		_, _ = io.Copy(io.Discard, request.Body) // Until then the server does not notice a closed connection.
		<-request.Context().Done()
		return true
	})
	silent.Start()
	options.Addresses = append(options.Addresses, silent.URL)
	client := newClient(t, options)
	for range 10 {
		require(t, client.CheckReady(t.Context()))
	}
	if count := heldCount.Load(); count > 1 {
		t.Fatalf("the silent node got %d reads, expected at most 1", count)
	}
}
