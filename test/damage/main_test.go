// Package damage flips bits in, truncates, deletes and rolls back the files of real nodes, and fills their disks.
package damage

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/loopback"
)

const (
	operationTimeout = 2 * time.Minute
	shardCount       = 2
)

var nodeNames = []string{"node-0", "node-1", "node-2"}

// executable is built from this tree, unless TABLESPLIT_EXECUTABLE names another.
var executable = os.Getenv("TABLESPLIT_EXECUTABLE")

func TestMain(m *testing.M) {
	if executable == "" {
		directory := must(os.MkdirTemp("", "tablesplit-damage"))
		defer os.RemoveAll(directory)
		executable = filepath.Join(directory, "tablesplit")
		build := exec.Command("go", "build", "-o", executable, "../../cmd/tablesplit")
		if output, err := build.CombinedOutput(); err != nil {
			panic(fmt.Sprintf("build: %v\n%s", err, output))
		}
	}
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(operationTimeout); !isDone(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// createCluster returns three stopped nodes that each have every kind of storage.
func createCluster(t *testing.T) *localcluster.Cluster {
	var ports loopback.PortAllocator
	t.Cleanup(ports.Release)
	options := config.GenerateOptions{
		Directory: t.TempDir(), Shards: shardCount, SearchPartitions: 1,
		Limits: config.Limits{Memory: 1 << 30, TombstoneAge: 2 * time.Second, ReplaceAfter: time.Hour},
	}
	for _, name := range nodeNames {
		options.Nodes = append(options.Nodes, config.Node{
			Name: name, DataDirectory: filepath.Join("data", name),
			Address: must(ports.AllocateAddress()), HTTPAddress: must(ports.AllocateAddress()),
			Roles: []config.Role{
				config.RoleSource, config.RoleShard, config.RoleSearch, config.RoleController, config.RoleSplitter,
			},
		})
	}
	must(config.Generate(options))
	cluster := must(localcluster.Open(localcluster.Options{
		GenerateOptions: options, Executable: executable, IsTemporary: true,
	}))
	t.Cleanup(func() { _ = cluster.Stop(context.Background()) })
	return cluster
}

// session is a running cluster with its clients and the rows that it must hold.
type session struct {
	*testing.T
	ctx      context.Context
	cluster  *localcluster.Cluster
	admin    *admin.Client
	table    *client.Client
	expected *model
}

func newSession(t *testing.T, cluster *localcluster.Cluster, expected *model) *session {
	ctx, cancel := context.WithTimeout(t.Context(), 2*operationTimeout)
	t.Cleanup(func() {
		cancel()
		_ = cluster.KillNodes(nodeNames...) // It fails for a node that has exited.
		for _, name := range nodeNames {
			if t.Failed() {
				t.Logf("the log of %s ends with:\n%s", name, cluster.ReadLogTail(name))
			}
		}
	})
	return &session{T: t, ctx: ctx, cluster: cluster, expected: expected}
}

// startCluster starts the stopped nodes, and waits until all are ready.
func (s *session) startCluster() {
	s.Helper()
	requireNoError(s.T, s.cluster.Start(s.ctx))
	if s.admin == nil {
		s.admin = must(admin.Connect(s.ctx, s.cluster.Config))
		s.Cleanup(s.admin.Close)
		s.table = must(client.NewWithRouter(s.admin.Router(), operationTimeout))
	}
}

func (s *session) terminateNode(name string) {
	s.Helper()
	requireNoError(s.T, s.cluster.SignalNode(name, syscall.SIGTERM))
	waitUntil(s.T, name+" exits after SIGTERM", func() bool { return !s.cluster.IsRunning(name) })
}

func (s *session) getPath(node, name string) string {
	return filepath.Join(s.cluster.FindNode(node).DataDirectory, name)
}

func (s *session) hasFile(node, pattern string) bool {
	return len(must(filepath.Glob(s.getPath(node, pattern)))) > 0
}

func (s *session) requireVerify() {
	s.Helper()
	if result, err := s.admin.Verify(s.ctx, admin.VerifyRequest{}, nil); err != nil || !result.HasPassed {
		s.Fatalf("verify returned %.500s: %v", fmt.Sprintf("%+v", result), err)
	}
}

func replaceDirectory(t *testing.T, target, source string) {
	requireNoError(t, os.RemoveAll(target))
	requireNoError(t, os.CopyFS(target, os.DirFS(source)))
}
