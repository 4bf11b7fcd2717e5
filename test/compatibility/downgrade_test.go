package compatibility

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/admin"
	"github.com/tablesplit/tablesplit/internal/clusterversion"
)

func TestVersionWaitsForEveryNodeAndThenRefusesTheFirstRelease(t *testing.T) {
	const last = "shard-2"
	s := startReleased(t, false)
	s.splitTable()
	requireNoError(s.cluster.Stop(s.ctx))
	s.installBinary(executable)
	for _, node := range s.cluster.Config.Nodes {
		if node.Name != last {
			requireNoError(s.cluster.StartNode(node.Name))
		}
	}
	var status admin.Status
	waitUntil(t, "only "+last+" is down", operationTimeout, func() bool {
		status, _ = s.admin.GetStatus(s.ctx) // It fails until a splitter runs.
		return slices.Equal(status.OutdatedNodes, []string{last}) &&
			slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Name == last && !node.IsAlive })
	})
	if status.ClusterVersion != clusterversion.V1 {
		t.Fatalf("the cluster is at version %d while %s is down, expected 1", status.ClusterVersion, last)
	}
	requireNoError(s.cluster.Start(s.ctx))
	waitUntil(t, "status has the new version", operationTimeout, func() bool {
		return must(s.admin.GetStatus(s.ctx)).ClusterVersion == clusterversion.Newest
	})
	s.changeRows(60, 90, 1)
	s.requireAllCopies()

	s.stopNode(last)
	s.installBinary(s.released)
	for _, message := range []string{"identity.json has format version 2", "the cluster is at version 2"} {
		requireNoError(s.cluster.StartNode(last))
		waitUntil(t, "the first release logs "+message, operationTimeout, func() bool {
			return strings.Contains(s.cluster.ReadLogTail(last), message)
		})
		_ = s.cluster.KillNodes(last) // With its data directory, it exits by itself.
		requireNoError(os.RemoveAll(s.cluster.FindNode(last).DataDirectory))
	}
	s.installBinary(executable)
	requireNoError(s.cluster.Start(s.ctx))
	s.requireAllCopies()
}
