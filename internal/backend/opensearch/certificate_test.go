package opensearch

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

func TestAddressWithAnInvalidCertificateIsLoggedAndAvoided(t *testing.T) {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte("{}")) })
	untrusted, healthy := httptest.NewTLSServer(handler), httptest.NewServer(handler)
	defer untrusted.Close()
	defer healthy.Close()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	client, err := NewClient(Options{
		Addresses: []string{untrusted.URL, healthy.URL}, IndexPrefix: "test", Logger: slog.New(slog.NewTextHandler(logFile, nil)),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	const maxCallCount = 10000
	for range maxCallCount {
		if err := client.call(t.Context(), http.MethodGet, "/test", nil, nil); err != nil {
			t.Fatal(err)
		}
		if text, _ := os.ReadFile(logFile.Name()); bytes.Contains(text, []byte(untrusted.Listener.Addr().String())) {
			return
		}
	}
	t.Fatalf("the log does not name %s after %d calls", untrusted.URL, maxCallCount)
}
