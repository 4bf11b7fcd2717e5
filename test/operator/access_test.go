package operator

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// getExpectedRight states the policy independently of the servers. A method that it does not list is for nodes only.
func getExpectedRight(method string) rpc.Right {
	switch method {
	case "routing.routes", "routing.lags", "row.read", "row.export", "row.describe_table", "search.query",
		"admin.status", "admin.wait", "admin.audit", "admin.queries":
		return rpc.RightRead
	case "row.write", "row.write_batch":
		return rpc.RightWrite
	case "raft.status", "raft.force_recovery":
		return rpc.RightAdmin
	}
	if strings.HasPrefix(method, "admin.") {
		return rpc.RightAdmin
	}
	return rpc.RightNode
}

// listMethods finds the RPC method constants in the source, so that a new method is covered without an edit here.
func listMethods() []string {
	var methods []string
	pattern := regexp.MustCompile(`(?m)^\s*(?:const )?[mM]ethod\w* += "(\w+\.\w+)"`)
	for _, path := range must(filepath.Glob("../../internal/*/*/*.go")) {
		for _, match := range pattern.FindAllSubmatch(must(os.ReadFile(path)), -1) {
			methods = append(methods, string(match[1]))
		}
	}
	return methods
}

func TestEveryPortChecksTokenAndRight(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 1}})
	tokens := map[rpc.Right]string{
		rpc.RightRead: s.createToken("reader --right read"), rpc.RightWrite: s.createToken("writer --right write"), rpc.RightAdmin: s.createToken("operator --right admin"),
	}
	s.checkHTTPAccess(tokens[rpc.RightRead])
	for _, token := range []string{"", "unknown"} {
		pool := rpc.NewPool(rpc.PoolOptions{Token: token})
		defer pool.Close()
		for _, node := range s.cluster.Config.Nodes {
			if _, err := pool.Call(t.Context(), node.Address, 0, routing.MethodRoutes, nil); !failure.Is(err, failure.Unauthenticated) {
				t.Errorf("%s answers token %q with %v", node.Name, token, err)
			}
		}
	}
	for right, token := range tokens {
		if refusedCount := s.checkRPCRights(right, token); refusedCount < 20 {
			t.Errorf("only %d methods refused the %s right; listMethods misses some", refusedCount, right)
		}
	}
	if status := s.getStatus(); len(status.Problems) > 0 || s.run(0, "", "export --from total") != "" {
		t.Errorf("the refused requests changed the cluster: %v", status.Problems)
	}
}

// checkHTTPAccess tries every operation of the specification on every node.
func (s *session) checkHTTPAccess(readToken string) {
	parameter := regexp.MustCompile(`\{\w+\}`)
	for path, item := range must(openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")).Paths.Map() {
		for method, operation := range item.Operations() {
			for _, node := range s.cluster.Config.Nodes {
				url := s.cluster.Config.GetHTTPURL(&node) + parameter.ReplaceAllString(path, "1")
				for _, token := range []string{"", "unknown"} {
					if status, _ := s.sendRequest(token, method, url, "{}"); status != http.StatusUnauthorized {
						s.Errorf("%s %s on %s returns %d for token %q", method, path, node.Name, status, token)
					}
				}
				status, _ := s.sendRequest(readToken, method, url, "{}")
				needsMore := operation.Extensions["x-right"] != "read" && node.HasRole(config.RoleGateway)
				if status == http.StatusUnauthorized || (status == http.StatusForbidden) != needsMore {
					s.Errorf("%s %s on %s returns %d for a read token", method, path, node.Name, status)
				}
			}
		}
	}
}

// checkRPCRights calls every method that needs more than right on every node, and returns how many methods some node refused.
func (s *session) checkRPCRights(right rpc.Right, token string) int {
	pool := rpc.NewPool(rpc.PoolOptions{Token: token})
	defer pool.Close()
	refused := map[string]bool{}
	for _, method := range listMethods() {
		if getExpectedRight(method) <= right {
			continue
		}
		for _, node := range s.cluster.Config.Nodes {
			for _, group := range []uint32{0, routing.ControllerGroup, routing.TotalGroup, routing.ShardGroup(0), routing.SearchGroup(0)} {
				_, err := pool.Call(s.Context(), node.Address, group, method, nil)
				if failure.Is(err, failure.Forbidden) {
					refused[method] = true
				} else if err == nil || !strings.Contains(err.Error(), "does not serve method") {
					s.Errorf("%s answers %s of group %d for the %s right with %v", node.Name, method, group, right, err)
				}
			}
		}
	}
	return len(refused)
}
