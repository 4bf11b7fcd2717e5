package compatibility

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func TestStoppedClusterStartsOnTheNewReleaseWithOneNodeDown(t *testing.T) {
	forEachRelease(t, testStartWithOneNodeDown)
}

func testStartWithOneNodeDown(t *testing.T, version clusterversion.Version) {
	const last = "shard-2"
	s := startRelease(t, version, false)
	s.splitTable()
	s.runReleased("cutover", "--shards", "0-1")
	s.runReleased("pause", "copy")
	s.changeRows(60, 90, 1)
	requireNoError(s.cluster.Stop(s.ctx))
	s.startUpgradedNodes(last)
	var status admin.Status
	waitUntil(t, "only "+last+" is down", operationTimeout, func() bool {
		status, _ = s.admin.GetStatus(s.ctx) // It fails until a splitter runs.
		return slices.Equal(status.OutdatedNodes, []string{last}) && isDown(status, last)
	})
	if expected := max(version, clusterversion.Oldest); status.ClusterVersion != expected {
		t.Fatalf("the version is %d while %s is down, expected %d", status.ClusterVersion, last, expected)
	}
	if version < clusterversion.Oldest {
		// That node's directory still has the earlier version, and every other one has left it.
		s.requireReleasedNodeIsRefused(s.cluster.FindNode(last), version)
		s.requireReleasedCommandFails(must(s.cluster.Config.ReadAdminToken()), "stop all nodes")
		s.stopNode("search-0")
		s.requireReleasedNodeExits("search-0", clusterversion.Oldest)
	}
	requireNoError(s.cluster.Start(s.ctx))
	waitUntil(t, "status has the new version", operationTimeout, func() bool {
		return must(s.admin.GetStatus(s.ctx)).ClusterVersion == clusterversion.Newest
	})
	s.requireReceipts()
	s.requireAllCopies()
	s.completeCycle()
	s.requireNoRecopy()

	s.stopNode(last)
	s.requireReleasedNodeExits(last, clusterversion.Newest)
	requireNoError(os.RemoveAll(s.cluster.FindNode(last).DataDirectory))
	s.requireReleasedNodeIsRefused(s.cluster.FindNode(last), version)
	requireNoError(s.cluster.Start(s.ctx))
	s.requireAllCopies()
}

func (s *releasedSession) startReleasedNode(name string) {
	s.installBinary(s.released)
	requireNoError(errors.Join(os.Truncate(s.cluster.FindNode(name).LogFile, 0), s.cluster.StartNode(name)))
}

func (s *releasedSession) requireReleasedNodeExits(name string, storedVersion clusterversion.Version) {
	s.startReleasedNode(name)
	defer s.installBinary(executable)
	waitUntil(s.T, "the earlier release exits", operationTimeout, func() bool { return !s.cluster.IsRunning(name) })
	expected := fmt.Sprint("identity.json has format version ", storedVersion)
	if log := s.cluster.ReadLogTail(name); !strings.Contains(log, expected) {
		s.Fatalf("the earlier release's log ends with %s, expected %q", log, expected)
	}
}

func (s *releasedSession) requireReleasedNodeIsRefused(node localcluster.Node, version clusterversion.Version) {
	s.startReleasedNode(node.Name)
	defer s.installBinary(executable)
	waitUntil(s.T, "the heartbeats of the earlier release are refused", operationTimeout, func() bool {
		log := string(must(os.ReadFile(node.LogFile)))
		hasWarning := strings.Contains(log, "the controller does not answer") ||
			strings.Contains(log, "serves nothing until another one confirms")
		return hasWarning && isDown(must(s.admin.GetStatus(s.ctx)), node.Name)
	})
	requireNoError(s.cluster.KillNodes(node.Name))
	// The node logs only its last attempt's error, which may be a timeout. A command has the same handshake.
	expected := "upgrade that node"
	if version < clusterversion.Oldest {
		expected = "stop all nodes"
	}
	s.requireReleasedCommandFails(must(s.cluster.Config.ReadNodeToken()), expected)
}

func (s *releasedSession) requireReleasedCommandFails(token, expected string) {
	command := exec.CommandContext(s.ctx, s.released, "status", "--config", s.cluster.Config.Path)
	command.Env = []string{"TABLESPLIT_TOKEN=" + token}
	if output, _ := command.CombinedOutput(); !bytes.Contains(output, []byte(expected)) {
		s.Errorf("the earlier release prints %s, expected %q", output, expected)
	}
}

func isDown(status admin.Status, name string) bool {
	return slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Name == name && !node.IsAlive })
}
