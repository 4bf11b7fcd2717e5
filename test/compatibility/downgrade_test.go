package compatibility

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func TestVersionWaitsForEveryNodeAndThenRefusesTheFirstRelease(t *testing.T) {
	forEachRelease(t, testVersionWaitsForEveryNode)
}

func testVersionWaitsForEveryNode(t *testing.T, version clusterversion.Version) {
	const last = "shard-2"
	s := startRelease(t, version, false)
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
		return slices.Equal(status.OutdatedNodes, []string{last}) && isDown(status, last)
	})
	if status.ClusterVersion != version {
		t.Fatalf("the cluster is at version %d while %s is down, expected %d", status.ClusterVersion, last, version)
	}
	requireNoError(s.cluster.Start(s.ctx))
	waitUntil(t, "status has the new version", operationTimeout, func() bool {
		return must(s.admin.GetStatus(s.ctx)).ClusterVersion == clusterversion.Newest
	})
	s.changeRows(60, 90, 1)
	s.requireAllCopies()

	s.stopNode(last)
	s.installBinary(s.released)
	s.requireReleasedNodeIsRefused(s.cluster.FindNode(last), version)
	s.installBinary(executable)
	requireNoError(s.cluster.Start(s.ctx))
	s.requireAllCopies()
}

func (s *releasedSession) requireReleasedNodeIsRefused(node localcluster.Node, version clusterversion.Version) {
	requireNoError(s.cluster.StartNode(node.Name))
	waitUntil(s.T, "the first release exits", operationTimeout, func() bool { return !s.cluster.IsRunning(node.Name) })
	if log := s.cluster.ReadLogTail(node.Name); !strings.Contains(log, "identity.json has format version 3") {
		s.Fatalf("the first release's log ends with %s", log)
	}

	requireNoError(errors.Join(os.RemoveAll(node.DataDirectory), os.Truncate(node.LogFile, 0)))
	requireNoError(s.cluster.StartNode(node.Name))
	warning := map[clusterversion.Version]string{
		clusterversion.V1: "the controller does not answer", clusterversion.V2: "serves nothing until another one confirms",
	}[version]
	waitUntil(s.T, "the heartbeats of the first release are refused", operationTimeout, func() bool {
		return bytes.Contains(must(os.ReadFile(node.LogFile)), []byte(warning)) &&
			isDown(must(s.admin.GetStatus(s.ctx)), node.Name)
	})
	requireNoError(s.cluster.KillNodes(node.Name))
	// The node logs only its last attempt's error, which may be a timeout. This command has the same handshake.
	command := exec.CommandContext(s.ctx, s.released, "status", "--config", s.cluster.Config.Path)
	command.Env = []string{"TABLESPLIT_TOKEN=" + must(s.cluster.Config.ReadNodeToken())}
	if output, _ := command.CombinedOutput(); !bytes.Contains(output, []byte("the cluster is at version 3")) {
		s.Errorf("with the node token, the first release prints %s", output)
	}
}

func isDown(status admin.Status, name string) bool {
	return slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Name == name && !node.IsAlive })
}
