package operator

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (s *session) countReplicas(name string) int {
	nodes := s.getStatus().Nodes
	if i := slices.IndexFunc(nodes, func(node admin.NodeStatus) bool { return node.Name == name }); i >= 0 {
		return nodes[i].ReplicaCount
	}
	return -1
}

func (s *session) splitHalf() {
	for _, commandLine := range []string{"start", "wait --until copied", "verify", "cutover --shards 0-3"} {
		s.run(0, "", commandLine)
	}
}

func TestRollingRestartRefusesNoWrite(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 8}})
	stopAndCheck := s.startInserts()
	s.splitHalf()
	for _, node := range s.cluster.ListNodes() {
		if err := s.cluster.SignalNode(node.Name, syscall.SIGTERM); err != nil {
			t.Fatal(err)
		}
		s.waitUntil(node.Name+" has stopped", func() bool { return !s.cluster.IsRunning(node.Name) })
		if err := s.cluster.Start(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	s.run(0, "0 differences", "verify")
	stopAndCheck()
}

func TestDrainedAndDeadNodesAreReplacedUnderWrites(t *testing.T) {
	s := startSession(t, localcluster.Options{
		GenerateOptions: config.GenerateOptions{Shards: 8, Limits: config.Limits{ReplaceAfter: 10 * time.Second}},
		NodeCounts:      map[config.Role]int{config.RoleSource: 4, config.RoleShard: 5, config.RoleSearch: 4, config.RoleController: 4},
	})
	stopAndCheck := s.startInserts()
	s.splitHalf()
	s.run(1, "drain it first", "cluster remove shard-0")
	for _, name := range []string{"shard-0", "source-0", "controller-0"} {
		s.run(0, "is drained", "cluster drain "+name)
		if err := s.cluster.KillNodes(name); err != nil {
			t.Fatal(err)
		}
		s.run(0, "Removed", "cluster remove "+name)
	}
	if err := s.cluster.KillNodes("shard-1", "search-1"); err != nil {
		t.Fatal(err)
	}
	s.waitUntil("the dead nodes' replicas are rebuilt", func() bool { return s.countReplicas("shard-1") == 0 && s.countReplicas("search-1") == 0 })
	if count := s.countReplicas("shard-2"); count != 8 {
		t.Errorf("one of the three remaining shard nodes has %d replicas, expected 8", count)
	}
	s.run(0, "0 differences", "verify")
	s.run(0, "shards 4-7", "cutover")
	stopAndCheck()
}

func TestRemovalKeepsOneSplitterAndIsNotUndoneByADrain(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}, NodeCounts: map[config.Role]int{config.RoleSplitter: 2}})
	s.run(0, "Removed", "cluster remove splitter-0")
	s.run(1, "last one with the role splitter", "cluster remove splitter-1")
	s.run(0, "is drained", "cluster drain splitter-0")
	s.waitUntil("status reports the unused node", func() bool { return strings.Contains(s.run(0, "", "status"), "splitter-0 is removed, and runs unused") })
	if s.countReplicas("splitter-0") >= 0 {
		t.Fatal("the drain admitted the removed node again")
	}
	if err := s.cluster.KillNodes("splitter-0"); err != nil {
		t.Fatal(err)
	}
	s.waitUntil("status has no problem", func() bool { return len(s.getStatus().Problems) == 0 })
	s.run(0, "", "cluster drain splitter-0 --cancel")
	s.waitUntil("the node is listed again", func() bool { return s.countReplicas("splitter-0") == 0 })
}
