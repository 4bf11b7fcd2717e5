package compatibility

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/opensearch/localserver"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/harness/releases"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// The cluster versions of the releases whose nodes cannot run beside current ones.
const firstVersion, secondVersion clusterversion.Version = 1, 2

func newReleaseBuilder(commit string) func() (string, error) {
	return sync.OnceValues(func() (string, error) {
		return releases.Build(context.Background(), commit, filepath.Dir(executable))
	})
}

// releaseBuilders builds the binary of each earlier cluster version.
var releaseBuilders = map[clusterversion.Version]func() (string, error){
	firstVersion:      newReleaseBuilder(releases.First),
	secondVersion:     newReleaseBuilder(releases.Second),
	clusterversion.V3: newReleaseBuilder(releases.Third),
	clusterversion.V4: newReleaseBuilder(releases.Fourth),
}

func forEachRelease(t *testing.T, test func(*testing.T, clusterversion.Version)) {
	for version := firstVersion; version < clusterversion.Newest; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { test(t, version) })
	}
}

// releasedSession is a cluster that an earlier release created. Its nodes start through a symbolic link, as installed
// ones do, so that a restart can change their binary.
type releasedSession struct {
	*session
	released, installed string
}

// makeSharedDirectory is t.TempDir for a directory that the servers' user must be able to reach.
func makeSharedDirectory(t *testing.T) string {
	directory := must(os.MkdirTemp("", "tablesplit-upgrade-"))
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

// startRelease starts a cluster on the built-in stores or, with isExternal, on PostgreSQL and OpenSearch.
func startRelease(t *testing.T, version clusterversion.Version, isExternal bool) *releasedSession {
	return startReleaseWithLayout(t, version, isExternal, true)
}

// startReleaseWithLayout is startRelease with a database for each shard, or a schema.
func startReleaseWithLayout(
	t *testing.T, version clusterversion.Version, isExternal, hasShardDatabases bool,
) *releasedSession {
	s := &releasedSession{released: must(releaseBuilders[version]()), installed: filepath.Join(t.TempDir(), "tablesplit")}
	s.installBinary(s.released)
	options := localcluster.Options{
		GenerateOptions: config.GenerateOptions{
			Directory: makeSharedDirectory(t), Shards: 4, SearchPartitions: 2, Limits: config.Limits{Memory: 256 << 20},
		},
		NodeCounts: map[config.Role]int{config.RoleShard: 3, config.RoleSplitter: 2, config.RoleGateway: 2},
		Executable: s.installed, StartsPostgreSQL: isExternal, HasShardDatabases: hasShardDatabases,
	}
	requireNoError(json.Unmarshal([]byte(schemaText), &options.Schema))
	if isExternal {
		if _, err := pgserver.FindProgram("initdb"); err != nil {
			t.Skip(err)
		}
		server, err := localserver.Start(t.Context(), makeSharedDirectory(t))
		if errors.Is(err, localserver.ErrNotInstalled) {
			t.Skip(err)
		}
		t.Cleanup(must(server, err).Kill)
		options.OpenSearchAddresses, options.NodeCounts[config.RoleShard] = []string{server.URL}, 1
	}
	s.session = startNodes(t, options, newModel())
	if s.writesOverHTTP = version < clusterversion.Oldest; !s.writesOverHTTP {
		s.connectClients()
	}
	return s
}

// startUpgradedNodes starts every node but the named ones on the current release, and does not wait until they are ready.
func (s *releasedSession) startUpgradedNodes(omittedNames ...string) {
	s.installBinary(executable)
	for _, node := range s.cluster.Config.Nodes {
		if !slices.Contains(omittedNames, node.Name) {
			requireNoError(s.cluster.StartNode(node.Name))
		}
	}
	s.connectClients()
}

func (s *releasedSession) installBinary(path string) {
	requireNoError(errors.Join(os.RemoveAll(s.installed), os.Symlink(path, s.installed)))
}

// runReleased runs a command of the earlier release, and returns its output.
func (s *releasedSession) runReleased(arguments ...string) []byte {
	s.Helper()
	output, err := exec.CommandContext(s.ctx, s.released, append(arguments, "--config", s.cluster.Config.Path)...).Output()
	if exit, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed {
		s.Fatalf("the earlier release's %q: %v: %s%s", arguments, err, output, exit.Stderr)
	}
	return must(output, err)
}

// splitTable leaves copied rows, changed rows, tombstones and receipts in every copy, and a passed verify.
func (s *releasedSession) splitTable() {
	s.putBatch(0, 400)
	s.insertWithReceipts(1000, 1010)
	s.runReleased("start")
	s.runReleased("wait", "--until", "copied")
	s.changeRows(0, 60, 1)
	s.insertWithReceipts(1010, 1020)
	s.runReleased("verify")
	s.runReleased("wait", "--until", "caught-up")
}

func (s *session) stopNode(name string) {
	requireNoError(s.cluster.SignalNode(name, syscall.SIGTERM))
	waitUntil(s.T, name+" exits", operationTimeout, func() bool { return !s.cluster.IsRunning(name) })
}

// restartNode follows the documented rolling restart.
func (s *session) restartNode(name string) {
	s.requireRunningNodes()
	s.stopNode(name)
	requireNoError(s.cluster.Start(s.ctx))
}

func (s *session) requireRunningNodes() {
	for _, node := range s.cluster.ListNodes() {
		if !s.cluster.IsRunning(node.Name) {
			s.Fatalf("node %s has exited: %s", node.Name, s.cluster.ReadLogTail(node.Name))
		}
	}
}

func (s *session) hasRaisedVersion() bool {
	return slices.ContainsFunc(must(s.admin.ListEvents(s.ctx)), func(event admin.Event) bool {
		return event.Action == "raise cluster version" && event.Detail == fmt.Sprint("version ", clusterversion.Newest)
	})
}
