package operator

import (
	"context"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/opensearch/localserver"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const openSearchPassword = "pass: word#1"

// startSecuredOpenSearch returns a proxy that ends TLS and checks the password, as the security plugin would.
// The conda-forge package lacks that plugin.
func startSecuredOpenSearch(t *testing.T) *httptest.Server {
	directory := t.TempDir()
	if err := os.Chmod(filepath.Dir(directory), 0o711); err != nil {
		t.Fatal(err)
	}
	server, err := localserver.Start(t.Context(), directory)
	if errors.Is(err, localserver.ErrNotInstalled) && os.Getenv("CI") == "" {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Kill)
	forwarder := httputil.NewSingleHostReverseProxy(must(url.Parse(server.URL)))
	var firstStatistics sync.Once
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if name, password, _ := request.BasicAuth(); name != "splitter" || password != openSearchPassword {
			t.Errorf("%s %s lacks the credentials", request.Method, request.URL)
			http.Error(writer, "Unauthorized", http.StatusUnauthorized)
			return
		}
		// A server that has just started is slower than the timeout of `status`, and must pass `check`.
		if strings.Contains(request.URL.Path, "/_stats/docs") {
			firstStatistics.Do(func() { time.Sleep(2 * time.Second) })
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	return proxy
}

func startSessionOnOpenSearch(t *testing.T) *session {
	proxy, directory := startSecuredOpenSearch(t), t.TempDir()
	cluster := must(localcluster.Prepare(localcluster.Options{
		GenerateOptions: config.GenerateOptions{Directory: directory, Shards: 2, OpenSearchAddresses: []string{proxy.URL}},
		NodeCounts:      map[config.Role]int{config.RoleShard: 3, config.RoleSplitter: 2},
		Executable:      executable, IsTemporary: true,
	}))
	s := &session{T: t, cluster: cluster, environment: []string{"TABLESPLIT_CONFIG=" + cluster.Config.Path}}
	const credentials = "\nopensearch:\n  username: splitter\n  password_file: password\n  ca_file: ca.pem\n"
	for name, text := range map[string]string{
		"cluster.yaml": strings.Replace(string(must(os.ReadFile(cluster.Config.Path))), "\nopensearch:\n", credentials, 1),
		"password":     openSearchPassword + "\n",
		"ca.pem":       string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})),
	} {
		s.requireNoError(os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	t.Cleanup(func() { _ = cluster.Stop(context.Background()) })
	s.requireNoError(cluster.Start(t.Context()))
	return s
}

func TestSplitAndMigrationsOnOpenSearchWithTLSAndAPassword(t *testing.T) {
	s, definition := startSessionOnOpenSearch(t), schema.DefaultDefinition()
	stopAndCheck := s.startInserts()
	s.runCommands("check", "start", "wait --until ready", "cutover --shards 0")
	s.callGateway(http.MethodPatch, "/v1/rows/1/1", `{"details": "two pallets"}`)
	migrate := func() { s.runCommands("migrate "+s.writeSchema(definition), "wait --until caught-up", "verify") }
	assertOneHit := func(filter string) {
		t.Helper()
		s.assertResponse(http.MethodPost, "/v1/search", `{"filter": `+filter+`}`, `"total":1,`)
	}

	definition.Columns[len(definition.Columns)-1].Search = []schema.SearchMode{schema.SearchMatch}
	migrate()
	assertOneHit(`{"details": {"match": "pallets"}}`)

	s.runCommands("cutover")
	definition.Columns = append(definition.Columns, schema.Column{
		Name: "priority", Type: schema.Int64, Default: new("3"), Search: []schema.SearchMode{schema.SearchEquality},
	})
	migrate()
	s.callGateway(http.MethodPatch, "/v1/rows/2/2", `{"priority": 9}`)
	s.runCommands("rollback")
	stopAndCheck()
	assertOneHit(`{"priority": 9}`)
	assertOneHit(`{"priority": 3, "details": {"match": "pallets"}}`)
}

func TestEmptyClusterDoesNotEraseOpenSearch(t *testing.T) {
	s := &recoverySession{session: startSessionOnOpenSearch(t)}
	s.insertRound("first", 50)
	s.runCommands("start", "wait --until ready")
	var names []string
	for _, node := range s.cluster.Config.Nodes {
		names = append(names, node.Name)
	}
	s.eraseNodes(names...)
	s.startNamedNodes(names...)
	// Between two of its refusals, a splitter looks for commands to repeat.
	s.waitUntil("a splitter has twice refused to confirm the tables", func() bool {
		return len(s.cluster.FindLogLines("both tables have lost the rows")) > len(s.listNodeNames(config.RoleSplitter))
	})
	if audit := s.run(0, "", "audit"); strings.Contains(audit, "abort") {
		t.Fatalf("a splitter has begun an abort:\n%s", audit)
	}
	if count := strings.Count(s.run(0, "", "export --from search"), "\n"); count != s.rowCount {
		t.Fatalf("the index has %d rows, expected %d", count, s.rowCount)
	}

	// Another index_prefix gives the rows up.
	s.require(s.cluster.KillNodes(names...))
	text := string(must(os.ReadFile(s.cluster.Config.Path)))
	s.require(os.WriteFile(s.cluster.Config.Path, []byte(strings.Replace(text, "index_prefix: ", "index_prefix: new-", 1)), 0o600))
	s.require(s.cluster.Start(t.Context()))
	s.insertRound("second", 30)
}
