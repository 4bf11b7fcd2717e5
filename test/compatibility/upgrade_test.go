package compatibility

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

var seedCount = flag.Uint64("seeds", 1, "the number of node orders in which a cluster is upgraded")

func TestClusterUpgradesOneNodeAtATimeUnderLoad(t *testing.T) {
	for version := clusterversion.Oldest; version < clusterversion.Newest; version++ {
		for seed := range *seedCount {
			t.Run(fmt.Sprint("version ", version, " seed ", seed), func(t *testing.T) { testRollingUpgrade(t, version, seed) })
		}
	}
}

func testRollingUpgrade(t *testing.T, version clusterversion.Version, seed uint64) {
	s := startRelease(t, version, false)
	s.splitTable()
	s.runReleased("cutover", "--shards", "0-1")
	s.runReleased("pause", "copy")
	clients := s.startLoad()
	s.upgradeNodes(rand.New(rand.NewPCG(seed, 0)), clients)
	s.waitForReplicaChecks()
	s.requireNoDiscardedReplica()
	s.requireReceipts()
	s.completeCycle()
	clients.stop()
	s.requireAllCopies()
	s.requireNoRecopy()
	s.requireRunningNodes()
	s.requireReleasedClientWorks()
	t.Logf("%d writes, and 4 checked reads for each", clients.writeCount.Load())
}

// requireReleasedClientWorks runs a command that is an application on the earlier release's client package.
func (s *releasedSession) requireReleasedClientWorks() {
	exportedCount := bytes.Count(s.runReleased("export", "--from", "shards", "--format", "jsonl"), []byte("\n"))
	if exportedCount != len(s.expected.Rows) {
		s.Errorf("the earlier release's client exports %d rows, expected %d", exportedCount, len(s.expected.Rows))
	}
}

// upgradeNodes restarts the nodes in a random order, and hands shard 2 over in each mix of versions.
func (s *releasedSession) upgradeNodes(random *rand.Rand, clients *load) {
	nodes := s.cluster.Config.Nodes
	oldSplitterCount := len(s.cluster.Config.ListNodes(config.RoleSplitter))
	for upgradedCount, index := range random.Perm(len(nodes)) {
		clients.waitForWrites(50)
		s.handOver([]int{2}, upgradedCount%2 == 0)
		if s.hasRaisedVersion() {
			s.Fatalf("the cluster version rose with %d of %d nodes upgraded", upgradedCount, len(nodes))
		}
		// A splitter of the previous release lists no node, because the cluster is at its newest version.
		status := must(s.admin.GetStatus(s.ctx))
		isReported := oldSplitterCount == 0 || len(status.OutdatedNodes) > 0
		if isReported && !slices.Contains(status.OutdatedNodes, nodes[index].Name) {
			s.Fatalf("status has the outdated nodes %v, expected %s among them", status.OutdatedNodes, nodes[index].Name)
		}
		binaries := []string{executable}
		if upgradedCount < len(nodes)-1 && random.IntN(4) == 0 {
			// Until the version rises, a node can return to the earlier release.
			binaries = append(binaries, s.released, executable)
		}
		for _, binary := range binaries {
			s.Logf("restart %s with %s", nodes[index].Name, binary)
			s.installBinary(binary)
			s.restartNode(nodes[index].Name)
		}
		if nodes[index].HasRole(config.RoleSplitter) {
			oldSplitterCount--
		}
	}
	waitUntil(s.T, "the cluster version rises", operationTimeout, s.hasRaisedVersion)
	clients.waitForWrites(200)
}

func (s *session) handOver(shards []int, isCutover bool) {
	run := s.admin.Rollback
	if isCutover {
		run = s.admin.Cutover
	}
	requireNoError(s.admin.Wait(s.ctx, admin.UntilCaughtUp))
	must(run(s.ctx, admin.HandoffRequest{Shards: shards}))
}

// completeCycle verifies, cuts over and rolls back, with changes on each write side.
func (s *session) completeCycle() {
	s.changeRows(150, 180, 3)
	s.requireVerify()
	s.handOver(nil, true)
	s.changeRows(180, 210, 4)
	s.handOver(nil, false)
	s.changeRows(210, 240, 5)
	s.requireVerify()
}

// requireNoRecopy finds a sink that could not continue from its cursor, and has the right rows only through a repair.
func (s *session) requireNoRecopy() {
	s.Helper()
	status := must(s.admin.GetStatus(s.ctx))
	wasRefilled := func(sink admin.SinkStatus) bool { return sink.RejoinCount > 0 || !sink.IsComplete }
	if status.Copy.RecopiedRowCount > 0 || slices.ContainsFunc(status.Sinks, wasRefilled) {
		s.Errorf("a sink was copied or repaired: %+v, %+v", status.Copy, status.Sinks)
	}
}
