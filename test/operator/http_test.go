package operator

import (
	"io"
	"net/http"
	"strings"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func (s *session) getGatewayURL() string {
	return s.cluster.Config.GetHTTPURL(&s.cluster.Config.ListNodes(config.RoleGateway)[0])
}

// sendRequest returns the status code and the body. An empty token sends no Authorization header.
func (s *session) sendRequest(token, method, url, body string) (int, string) {
	request := must(http.NewRequestWithContext(s.Context(), method, url, strings.NewReader(body)))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		s.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, strings.TrimSpace(string(must(io.ReadAll(response.Body))))
}

// callGateway sends a request with the admin token, expects success, and returns the body.
func (s *session) callGateway(method, path, body string) string {
	s.Helper()
	status, response := s.sendRequest(must(s.cluster.Config.ReadAdminToken()), method, s.getGatewayURL()+path, body)
	if status >= http.StatusMultipleChoices {
		s.Fatalf("%s %s returns %d %s", method, path, status, response)
	}
	return response
}
