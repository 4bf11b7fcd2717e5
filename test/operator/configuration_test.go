package operator

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/system/loopback"
)

func (s *session) requireNoError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// copyConfiguration copies the cluster's configuration and credentials to a new directory, and returns the copy.
func (s *session) copyConfiguration() *config.Config {
	directory := s.TempDir()
	for _, name := range []string{config.FileName, "tokens.yaml", "admin.token", "node.token"} {
		s.requireNoError(os.WriteFile(filepath.Join(directory, name), must(os.ReadFile(s.cluster.Config.ResolvePath(name))), 0o600))
	}
	return must(config.Load(filepath.Join(directory, config.FileName)))
}

// Such a gateway would store each value of status as the carrier.
func TestNewNodeWithAnotherSchemaStops(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	copied := s.copyConfiguration()
	copied.Schema.Columns[2], copied.Schema.Columns[3] = copied.Schema.Columns[3], copied.Schema.Columns[2]
	s.requireNoError(copied.Save())
	s.requireNoError(s.cluster.KillNodes("gateway-0"))
	s.run(1, "has another schema", "node --name gateway-0 --config "+copied.Path)

	// The node waits while no peer answers, and stops once one does.
	s.requireNoError(s.cluster.Stop(t.Context()))
	isolated := must(localcluster.Open(localcluster.Options{
		GenerateOptions: config.GenerateOptions{Directory: filepath.Dir(copied.Path)}, Executable: executable, IsTemporary: true,
	}))
	t.Cleanup(func() { _ = isolated.Stop(context.Background()) })
	s.requireNoError(isolated.StartNode("gateway-0"))
	s.waitUntil("the node waits", func() bool { return strings.Contains(isolated.ReadLogTail("gateway-0"), "serves nothing until") })
	s.requireNoError(s.cluster.StartNode("controller-0"))
	s.waitUntil("the node stops", func() bool { return !isolated.IsRunning("gateway-0") })
	if log := isolated.ReadLogTail("gateway-0"); !strings.Contains(log, "has another schema") {
		t.Fatalf("the log ends with %s", log)
	}
}

func TestUpAndDownActOnTheProcessesOfTheirDirectory(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	directory := filepath.Dir(s.cluster.Config.Path)
	s.run(1, "another process listens", "cluster up --dir "+filepath.Dir(s.copyConfiguration().Path))
	s.run(1, "built-in index", "cluster up --dir "+directory+" --opensearch "+s.cluster.FindNode("gateway-0").HTTPURL)

	s.requireNoError(os.RemoveAll(s.cluster.GetLogDirectory()))
	s.requireNoError(os.Remove(filepath.Join(directory, localcluster.NodesFileName)))
	s.run(0, "is stopped", "cluster down --dir "+directory)
	for _, node := range s.cluster.ListNodes() {
		s.waitUntil(node.Name+" has stopped", func() bool { return !s.cluster.IsRunning(node.Name) })
	}
}

// restartEdited stops the cluster, edits its configuration, starts it again, and checks that the split is intact.
func (s *session) restartEdited(edit func(*config.Config)) {
	s.requireNoError(s.cluster.Stop(s.Context()))
	edit(s.cluster.Config)
	s.requireNoError(s.cluster.Config.Save())
	s.cluster = must(localcluster.Open(localcluster.Options{
		GenerateOptions: config.GenerateOptions{Directory: filepath.Dir(s.cluster.Config.Path)}, Executable: executable, IsTemporary: true,
	}))
	s.Cleanup(func() { _ = s.cluster.Stop(context.Background()) })
	s.requireNoError(s.cluster.Start(s.Context()))
	stopAndCheck := s.startInserts()
	s.run(0, "", "wait --until caught-up")
	s.waitUntil("a row is inserted", func() bool { return s.run(0, "", "export --from total") != "" })
	stopAndCheck()
}

func TestStoppedClusterRestartsAtOtherAddresses(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	s.run(0, "", "start")
	var ports loopback.PortAllocator
	defer ports.Release()
	s.restartEdited(func(cluster *config.Config) {
		for i := range cluster.Nodes {
			cluster.Nodes[i].Address = must(ports.AllocateAddress())
		}
	})
}

func TestClusterRestartsWithoutItsInitialControllerNodes(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}, NodeCounts: map[config.Role]int{config.RoleController: 6}})
	s.run(0, "", "start")
	initial := s.cluster.Config.InitialGroups["controller"]
	for _, name := range initial {
		s.run(0, "is drained", "cluster drain "+name)
		s.run(0, "Removed", "cluster remove "+name)
	}
	s.restartEdited(func(cluster *config.Config) {
		cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(node config.Node) bool { return slices.Contains(initial, node.Name) })
	})
}
