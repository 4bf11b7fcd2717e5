// Package opensearch keeps the search index in an OpenSearch cluster, one OpenSearch index per partition.
// It holds no state of its own, so any node can write or query any partition. docs/opensearch.md describes the layout.
package opensearch

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	opensearchgo "github.com/opensearch-project/opensearch-go/v4"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	requestTimeout = 30 * time.Second
	// longWriteTimeout replaces requestTimeout for a request that isLongWrite.
	longWriteTimeout = 2 * time.Minute
	// The library avoids a node after an attempt has timed out, and then tries the next.
	attemptTimeout     = 10 * time.Second
	connectTimeout     = 2 * time.Second
	maxIdleConnections = 256
)

// Options configures a Client.
type Options struct {
	// Addresses are the URLs of the cluster's nodes. No other node is contacted.
	Addresses          []string
	Username, Password string
	// CACertificate is the PEM certificates that sign the nodes'. Empty means the system's.
	CACertificate []byte
	// IndexPrefix starts the name of every index. Two splits must not share one.
	IndexPrefix string
	Schema      *schema.Schema
	// ShardCount and PartitionCount are those of the split.
	ShardCount, PartitionCount int
	// TombstoneAge is the least time for which a tombstone is kept, so that chunks in flight stay above the floor.
	// Zero means 10 minutes.
	TombstoneAge time.Duration
	Logger       *slog.Logger
	// CoerceQuery, if set, precedes each search.
	CoerceQuery query.Coercer
}

// Client is the search index in one OpenSearch cluster.
type Client struct {
	options    Options
	transport  *opensearchgo.Client
	partitions []*Partition
}

// NewClient returns a Client. It sends no request: a partition is created when it is first used.
func NewClient(options Options) (*Client, error) {
	if len(options.Addresses) == 0 || options.IndexPrefix == "" {
		return nil, errors.New("opensearch: Addresses and IndexPrefix are required")
	}
	tlsConfig := &tls.Config{}
	if len(options.CACertificate) > 0 {
		if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(options.CACertificate) {
			return nil, errors.New("opensearch: ca_file has no PEM certificate")
		}
	}
	transport, err := opensearchgo.NewClient(opensearchgo.Config{
		Addresses: options.Addresses, Username: options.Username, Password: options.Password,
		HealthCheckRequestModifier: func(request *http.Request) { request.Header.Set(healthCheckHeader, "true") },
		Transport: &certificateTransport{logger: cmp.Or(options.Logger, slog.Default()), attemptTransport: attemptTransport{healthCheckTransport{&http.Transport{
			DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, TLSClientConfig: tlsConfig, TLSHandshakeTimeout: connectTimeout,
			MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: time.Minute,
		}}}},
		EnableRetryOnTimeout: true,
		DiscoverNodesOnStart: new(false), ResurrectTimeoutInitial: time.Second, ResurrectTimeoutMax: 5 * time.Second,
	})
	if err != nil {
		return nil, fmt.Errorf("opensearch: %w", err)
	}
	client := &Client{options: options, transport: transport}
	for number := range options.PartitionCount {
		client.partitions = append(client.partitions, newPartition(client, number))
	}
	return client, nil
}

// GetPartition returns the sink of a partition.
func (c *Client) GetPartition(number int) *Partition { return c.partitions[number] }

// ListSinks returns every partition.
func (c *Client) ListSinks() []change.Sink {
	sinks := make([]change.Sink, len(c.partitions))
	for i, partition := range c.partitions {
		sinks[i] = partition
	}
	return sinks
}

// CheckReady returns nil if every partition exists and answers. It creates those that are missing.
func (c *Client) CheckReady(ctx context.Context) error {
	for _, partition := range c.partitions {
		if _, err := partition.loadRecord(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Close closes the connections.
func (c *Client) Close() error { return c.transport.Close() }

// object is a JSON object in a request.
type object = map[string]any

// errorBody is the error of a request or of a bulk item.
type errorBody struct {
	Type       string      `json:"type"`
	Reason     string      `json:"reason"`
	CausedBy   *errorBody  `json:"caused_by"`
	RootCauses []errorBody `json:"root_cause"`
}

// responseError is a response with an error status. It wraps the failure.Error that says what callers may do.
type responseError struct {
	status    int
	errorType string
	coded     *failure.Error
}

func (e *responseError) Error() string { return e.coded.Message }

func (e *responseError) Unwrap() error { return e.coded }

func newResponseError(subject string, status int, body errorBody) *responseError {
	code := failure.Halted
	switch {
	case body.CausedBy != nil && body.CausedBy.Type == "too_many_buckets_exception":
		code = failure.TooLarge
	case status == http.StatusTooManyRequests:
		code = failure.Overloaded
	case status >= http.StatusInternalServerError, body.Type == "cluster_block_exception":
		code = failure.Unavailable
	}
	reason := body.Reason
	for cause := body.CausedBy; cause != nil; cause = cause.CausedBy {
		reason += ": " + cause.Reason
	}
	if body.CausedBy == nil && len(body.RootCauses) > 0 && body.RootCauses[0].Reason != reason {
		reason += ": " + body.RootCauses[0].Reason
	}
	return &responseError{status, body.Type, failure.New(code, "opensearch: %s: status %d %s: %.500s", subject, status, body.Type, reason)}
}

func hasStatus(err error, status int) bool {
	response, ok := errors.AsType[*responseError](err)
	return ok && response.status == status
}

func hasErrorType(err error, errorType string) bool {
	response, ok := errors.AsType[*responseError](err)
	return ok && response.errorType == errorType
}

// call sends request as JSON, or as it is if it is a []byte of JSON lines, and decodes into response unless that is nil.
func (c *Client) call(ctx context.Context, method, path string, request, response any) error {
	body, isLines := request.([]byte)
	contentType := "application/x-ndjson"
	if !isLines && request != nil {
		var err error
		if body, err = json.Marshal(request); err != nil {
			return err
		}
		contentType = "application/json"
	}
	timeout := requestTimeout
	if isLongWrite(path) {
		timeout = longWriteTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	httpRequest, err := http.NewRequestWithContext(ctx, method, path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Content-Type", contentType)
	subject, _, _ := strings.Cut(method+" "+path, "?")
	httpResponse, err := c.transport.Stream(httpRequest)
	if err == nil {
		body, err = io.ReadAll(httpResponse.Body)
		err = errors.Join(err, httpResponse.Body.Close())
	}
	if err != nil {
		// Every request is idempotent, so an unknown outcome needs no code of its own.
		return failure.New(failure.Unavailable, "opensearch: %s: %v", subject, err)
	}
	if httpResponse.StatusCode >= http.StatusMultipleChoices {
		var envelope struct{ Error errorBody }
		if json.Unmarshal(body, &envelope) != nil {
			envelope.Error.Reason = string(body)
		}
		return newResponseError(subject, httpResponse.StatusCode, envelope.Error)
	}
	if response == nil {
		return nil
	}
	if err := json.Unmarshal(body, response); err != nil {
		return fmt.Errorf("opensearch: %s: decode the response: %w", subject, err)
	}
	return nil
}
