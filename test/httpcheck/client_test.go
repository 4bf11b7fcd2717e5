package httpcheck

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"
)

const (
	schemaText = `table: ledger
primary_key: [tenant, id]
shard_key: tenant
columns:
  - {name: tenant, type: int64, search: [equality]}
  - {name: id, type: int64, search: [equality]}
  - {name: author, type: int64, search: [equality]}
  - {name: editor, type: int64, search: [range]}
  - {name: padding, type: string}
`
	tenantCount = 37
	// retryTimeout is below the 5 minutes for which an idempotency key holds.
	retryTimeout = 3 * time.Minute
)

var copyNames = []string{"total", "shards", "search"}

// apiClient sends requests to any of the gateways.
type apiClient struct {
	t           *testing.T
	http        *http.Client
	gatewayURLs []string
	token       string
	origin      time.Time
}

func formatPadding(author int64) string { return strings.Repeat(fmt.Sprintf("%08x", author), 500) }

func (c *apiClient) buildRequest(o *operation) (*http.Request, error) {
	url := fmt.Sprintf("%s/v1/rows/%d/%d", c.gatewayURLs[rand.IntN(len(c.gatewayURLs))], o.key%tenantCount, o.key)
	if o.copyName != "" {
		url += "?from=" + o.copyName
	}
	var body []byte
	switch o.method {
	case http.MethodPut:
		body = fmt.Appendf(nil, `{"author": %d, "editor": %d, "padding": %q}`, o.writeID, o.writeID, formatPadding(o.writeID))
	case http.MethodPatch:
		body = fmt.Appendf(nil, `{"editor": %d}`, o.writeID)
	}
	request, err := http.NewRequest(o.method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	if o.method != http.MethodGet {
		request.Header.Set("Idempotency-Key", fmt.Sprint("write-", o.writeID))
	}
	if o.ifMatch != (version{}) {
		request.Header.Set("If-Match", o.ifMatchHeader)
	} else if o.isInsertOnly {
		request.Header.Set("If-None-Match", "*")
	}
	return request, nil
}

// sendAttempt sets o's status and result. An error means that there was no complete response.
func (c *apiClient) sendAttempt(o *operation) error {
	request, err := c.buildRequest(o)
	if err != nil {
		return err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var row struct {
		Author, Editor int64
		Padding        string
	}
	if err := json.NewDecoder(response.Body).Decode(&row); err != nil {
		return err
	}
	o.status, o.result = response.StatusCode, rowState{author: row.Author, editor: row.Editor}
	if o.status >= http.StatusMultipleChoices {
		return nil
	}
	o.etag = response.Header.Get("ETag")
	o.result.version, err = parseETag(o.etag, *store == "postgresql", o.copyName)
	if err != nil {
		c.t.Errorf("the response to %+v has ETag %q: %v", *o, o.etag, err)
	}
	if o.method == http.MethodGet && o.copyName != "search" && row.Padding != formatPadding(row.Author) {
		c.t.Errorf("read %+v returned padding %.40q, which its author did not write", *o, row.Padding)
	}
	return nil
}

// send repeats a write until its outcome is definite, and reports whether o has a result to check.
// It gives up on a read, and on a write whose first attempt returns 503, which must then never take effect.
func (c *apiClient) send(o *operation) bool {
	o.start = time.Since(c.origin)
	for attemptCount := 1; ; attemptCount++ {
		err := c.sendAttempt(o)
		o.end = time.Since(c.origin)
		switch {
		case err == nil && o.status < http.StatusInternalServerError:
			return true
		case o.method == http.MethodGet, err == nil && o.status == http.StatusServiceUnavailable && attemptCount == 1:
			return false
		case o.end-o.start > retryTimeout:
			c.t.Errorf("write %+v has no definite outcome after %s: %v", *o, retryTimeout, err)
			return false
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// runWorker returns the operations that it completes until stop is closed.
func (c *apiClient) runWorker(worker int, random *rand.Rand, keyCount int, stop <-chan struct{}) (record []*operation) {
	lastAnswers := map[int]operation{}
	for sequence := int64(1); ; sequence++ {
		select {
		case <-stop:
			return record
		case <-time.After(5 * time.Millisecond):
		}
		if len(record) > 0 && random.IntN(20) == 0 {
			c.checkRepeat(record[max(len(record)-1-random.IntN(300), 0)])
		}
		o := &operation{method: http.MethodGet, key: random.IntN([]int{8, 200, keyCount}[random.IntN(3)]), writeID: int64(worker)<<24 + sequence}
		switch choice := random.IntN(100); {
		case choice < 25:
			o.method, o.isInsertOnly = http.MethodPut, choice < 10
		case choice < 45:
			o.method = http.MethodPatch
		case choice < 55:
			o.method = http.MethodDelete
		case choice < 85:
			o.copyName = copyNames[choice%len(copyNames)]
		}
		if o.method != http.MethodGet && !o.isInsertOnly && random.IntN(3) == 0 {
			o.ifMatch, o.ifMatchHeader = lastAnswers[o.key].result.version, lastAnswers[o.key].etag
		}
		if c.send(o) {
			record, lastAnswers[o.key] = append(record, o), *o
		}
	}
}

// checkRepeat sends a recent write again, which must return its first result.
func (c *apiClient) checkRepeat(first *operation) {
	if first.method == http.MethodGet || time.Since(c.origin)-first.start > time.Minute {
		return
	}
	if repeat := *first; c.send(&repeat) && (repeat.status != first.status || repeat.result != first.result) {
		c.t.Errorf("the repeat of %+v returned status %d and %+v", *first, repeat.status, repeat.result)
	}
}
