package opensearch

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
)

// certificateTransport makes the library try the next address if one has an invalid certificate, and logs that once.
type certificateTransport struct {
	attemptTransport
	logger       *slog.Logger
	failingHosts sync.Map
}

func (t *certificateTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.attemptTransport.RoundTrip(request)
	if err == nil {
		t.failingHosts.Delete(request.URL.Host)
	} else if _, isInvalid := errors.AsType[*tls.CertificateVerificationError](err); isInvalid {
		if _, isLogged := t.failingHosts.LoadOrStore(request.URL.Host, true); !isLogged {
			t.logger.Error("an OpenSearch address is unusable because of its certificate", "address", request.URL.Host, "error", err)
		}
		// The library repeats a request after a net.Error.
		err = &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return response, err
}
