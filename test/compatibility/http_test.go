package compatibility

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"time"

	"github.com/tablesplit/tablesplit/client"
)

// sendHTTP sends a request for one row to a gateway.
func (s *session) sendHTTP(name, method string, row client.Row, header http.Header) (status int, body string) {
	var content []byte
	if method == http.MethodPut || method == http.MethodPatch {
		row = maps.Clone(row)
		if date, isSet := row["due_on"].(time.Time); isSet {
			row["due_on"] = date.Format(time.DateOnly)
		}
		content = must(json.Marshal(row))
	}
	return s.callNode(name, method, fmt.Sprintf("/v1/rows/%d/%d", row["account"], row["id"]), content, header)
}

// callNode returns the status 0 if the node does not answer.
func (s *session) callNode(name, method, path string, content []byte, header http.Header) (status int, body string) {
	url := "http://" + must(s.cluster.Config.FindNode(name)).HTTPAddress + path
	request := must(http.NewRequestWithContext(s.ctx, method, url, bytes.NewReader(content)))
	maps.Copy(request.Header, header)
	request.Header.Set("Authorization", "Bearer "+must(s.cluster.Config.ReadAdminToken()))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// writeOverHTTP repeats a write for as long as the gateway answers that it was not applied and can be retried.
func (s *session) writeOverHTTP(method string, row client.Row, header http.Header) client.Version {
	var status int
	var body string
	waitUntil(s.T, "the gateway takes a write", operationTimeout, func() bool {
		status, body = s.sendHTTP("gateway-0", method, row, header)
		return status != http.StatusServiceUnavailable
	})
	if status != http.StatusOK && status != http.StatusCreated {
		s.Fatalf("%s of row %d returned %d: %s", method, row["id"], status, body)
	}
	var result struct{ Version, ETag client.Version }
	requireNoError(json.Unmarshal([]byte(body), &result))
	return cmp.Or(result.Version, result.ETag)
}

// writeRow writes with the Go client's equivalent of method, unless the session uses HTTP.
func (s *session) writeRow(method string, row client.Row) {
	switch {
	case s.writesOverHTTP:
		s.writeOverHTTP(method, row, nil)
	case method == http.MethodPut:
		must(s.table.Put(s.ctx, row))
	case method == http.MethodPatch:
		must(s.table.Update(s.ctx, row))
	default:
		must(s.table.Delete(s.ctx, row))
	}
}
