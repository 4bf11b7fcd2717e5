//go:build linux

package main

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// api sends HTTP requests to one node.
type api struct {
	http                      *http.Client
	url, token                string
	responseCount, savedCount atomic.Int64
}

type request struct {
	method, path string
	headers      map[string]string
	body         []byte
}

// response has the status 504 also if none arrived, since both leave the outcome unknown.
type response struct {
	status  int
	version string
	body    []byte
}

func newAPI(url, token string) *api {
	transport := &http.Transport{MaxIdleConnsPerHost: clientCount}
	return &api{url: url, token: token, http: &http.Client{Timeout: 15 * time.Second, Transport: transport}}
}

func (a *api) sendRequest(r request) response {
	outgoing := must(http.NewRequest(r.method, a.url+r.path, bytes.NewReader(r.body)))
	outgoing.Header.Set("Authorization", "Bearer "+a.token)
	for name, value := range r.headers {
		// net/http repeats a request with the canonical spelling of Idempotency-Key, which would hide an attempt.
		outgoing.Header[strings.ToLower(name)] = []string{value}
	}
	incoming, err := a.http.Do(outgoing)
	if err != nil {
		return response{status: http.StatusGatewayTimeout, body: []byte(err.Error())}
	}
	defer incoming.Body.Close()
	body, err := io.ReadAll(incoming.Body)
	if err != nil {
		return response{status: http.StatusGatewayTimeout, body: []byte(err.Error())}
	}
	if incoming.StatusCode < http.StatusInternalServerError {
		a.responseCount.Add(1)
	}
	return response{status: incoming.StatusCode, version: strings.Trim(incoming.Header.Get("ETag"), `"`), body: body}
}

func (r response) isRetryable() bool {
	return r.status == http.StatusServiceUnavailable || r.status == http.StatusGatewayTimeout
}
