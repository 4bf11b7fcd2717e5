package compatibility

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
)

const discardLogMessage = "discarding the replica's state"

// loseWrite does to a stopped source node what a write buffer above 4 GiB did, which needs 10 GiB of memory:
// it stores unrelated bytes in place of one row.
func (s *session) loseWrite(name string) {
	const rowSpace = 7
	directory := filepath.Join(s.cluster.FindNode(name).DataDirectory, "rows", "live")
	live := must(pebble.Open(directory, &pebble.Options{DisableWAL: true}))
	iterator := must(live.NewIter(&pebble.IterOptions{LowerBound: []byte{rowSpace}, UpperBound: []byte{rowSpace + 1}}))
	if !iterator.Last() {
		s.Fatalf("node %s has no row", name)
	}
	key, text := bytes.Clone(iterator.Key()), bytes.Repeat([]byte("fragile "), 8)
	// Both columns of the key have 8 bytes.
	unrelatedKey := slices.Concat(key[:len(key)-16], text[:16])
	requireNoError(errors.Join(
		iterator.Close(), live.Delete(key, pebble.NoSync), live.Set(unrelatedKey, text, pebble.NoSync), live.Flush(), live.Close()))
}

// upgradeDamagedSource returns an upgraded cluster without a split, whose named nodes have lost the same write.
func upgradeDamagedSource(t *testing.T, names ...string) *releasedSession {
	s := startRelease(t, clusterversion.V4, false)
	s.putBatch(0, 100)
	// A replica that is behind would store the lost row again.
	requireNoError(s.cluster.Stop(s.ctx))
	requireNoError(s.cluster.Start(s.ctx))
	requireNoError(s.cluster.Stop(s.ctx))
	for _, name := range names {
		s.loseWrite(name)
	}
	s.startUpgradedNodes()
	waitUntil(t, "status answers", operationTimeout, func() bool {
		status, err := s.admin.GetStatus(s.ctx)
		return err == nil && status.ClusterVersion == clusterversion.Newest
	})
	return s
}

// waitForReplicaChecks returns once every table has passed on every node, and status has no problem.
func (s *session) waitForReplicaChecks() {
	waitUntil(s.T, "the replicas have passed their checks", operationTimeout, func() bool {
		markers := must(filepath.Glob(filepath.Join(s.cluster.Config.ResolvePath("data"), "*", "CHECK_REPLICAS")))
		status, err := s.admin.GetStatus(s.ctx)
		return len(markers) == 0 && err == nil && len(status.Problems) == 0
	})
}

func (s *session) listNodesWithDiscardedReplicas() (names []string) {
	for _, node := range s.cluster.ListNodes() {
		if bytes.Contains(must(os.ReadFile(node.LogFile)), []byte(discardLogMessage)) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (s *session) requireNoDiscardedReplica() {
	if names := s.listNodesWithDiscardedReplicas(); len(names) > 0 {
		s.Fatalf("the nodes %v have discarded a replica", names)
	}
}

func TestUpgradeReplacesAReplicaThatHasLostWrites(t *testing.T) {
	const name = "source-0"
	s := upgradeDamagedSource(t, name)
	s.waitForReplicaChecks()
	if names := s.listNodesWithDiscardedReplicas(); !slices.Equal(names, []string{name}) {
		t.Fatalf("the nodes %v have discarded a replica, expected %s", names, name)
	}
	requireNoError(s.cluster.Start(s.ctx))
	s.requireRows(client.Total)
}

// The damaged replicas are a majority, and agree with each other.
func TestOperatorRecoversFromTheOnlyIntactReplica(t *testing.T) {
	s := upgradeDamagedSource(t, "source-0", "source-1")
	waitUntil(t, "status names the damaged replicas", operationTimeout, func() bool {
		const expected = "source-0 has lost writes, source-1 has lost writes, source-2 shows no loss"
		status, err := s.admin.GetStatus(s.ctx)
		return err == nil && strings.Contains(strings.Join(status.Problems, "\n"), expected)
	})
	s.requireNoDiscardedReplica()
	s.stopNode("source-0")
	requireNoError(s.cluster.WaitUntilReady(s.ctx, "source-2"))
	s.stopNode("source-1")
	arguments := []string{"cluster", "recover", "total", "--accept-data-loss", "--config", s.cluster.Config.Path}
	// The command is refused until the survivor has noticed that it has no quorum.
	waitUntil(t, "the total table is recovered", operationTimeout, func() bool {
		output, err := exec.CommandContext(s.ctx, executable, arguments...).CombinedOutput()
		t.Logf("%s", output)
		return err == nil
	})
	requireNoError(s.cluster.Start(s.ctx))
	s.waitForReplicaChecks()
	s.requireRows(client.Total)
}
