package replication_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// forEachLostDisk runs test with a function that gives a node an empty disk, and with one that gives it oldDisk.
func forEachLostDisk(t *testing.T, test func(t *testing.T, loseDisk func(node *testNode, oldDisk vfs.FS))) {
	t.Helper()
	t.Run("empty disk", func(t *testing.T) {
		t.Parallel()
		test(t, func(node *testNode, _ vfs.FS) { node.Wipe() })
	})
	t.Run("old disk", func(t *testing.T) {
		t.Parallel()
		test(t, func(node *testNode, oldDisk vfs.FS) {
			node.Stop()
			node.FS = oldDisk
		})
	})
}

// enterHardCase leaves k=new only on n0, which is down. n1 has lost it, and n2 never had it.
func enterHardCase(t *testing.T, loseDisk func(*testNode, vfs.FS)) testCluster {
	t.Helper()
	c := startCluster(t, replicationtest.Options{})
	c.write(testGroup, "k", "old")
	c.requireConvergence(testGroup, c.Nodes...)
	oldDisk := c.Nodes[1].CopyDisk()
	c.Isolate(c.Nodes[2])
	c.write(testGroup, "k", "new")
	if err := getMachine(c.Nodes[0]).Flush(); err != nil {
		t.Fatal(err)
	}
	c.Nodes[0].Stop()
	loseDisk(c.Nodes[1], oldDisk)
	// The restart drops the entry that the cut has held back.
	c.Nodes[2].Stop()
	c.Heal()
	c.Nodes[2].Start()
	c.Nodes[1].Start()
	return c
}

func TestHardCaseWaitsForTheOnlyCompleteLog(t *testing.T) {
	t.Parallel()
	forEachLostDisk(t, func(t *testing.T, loseDisk func(*testNode, vfs.FS)) {
		c := enterHardCase(t, loseDisk)
		c.requireNoService(c.Nodes[1:]...)
		if status := getStatus(c.Nodes[1]); !status.Recovering || !slices.Equal(status.WaitingFor, []string{"n0"}) {
			t.Fatalf("got %+v, expected a replica that waits for n0", status)
		}
		c.Nodes[0].Start()
		for _, node := range c.Nodes {
			c.requireValue(node, "k", "new")
		}
	})
}

func TestLostDiskDoesNotElectALaggingReplicaThatStayedUp(t *testing.T) {
	t.Parallel()
	forEachLostDisk(t, func(t *testing.T, loseDisk func(*testNode, vfs.FS)) {
		c := startCluster(t, replicationtest.Options{})
		oldDisk := c.Nodes[1].CopyDisk()
		c.Cut(c.Nodes[0], c.Nodes[2])
		c.write(testGroup, "k", "new")
		c.Nodes[0].Stop()
		loseDisk(c.Nodes[1], oldDisk)
		c.Nodes[1].Start()
		c.requireNoService(c.Nodes[1:]...)
		c.Heal()
		c.Nodes[0].Start()
		c.requireValue(c.Nodes[2], "k", "new")
	})
}

func TestLostDiskDoesNotFollowADeposedLeader(t *testing.T) {
	t.Parallel()
	forEachLostDisk(t, func(t *testing.T, loseDisk func(*testNode, vfs.FS)) {
		c := startCluster(t, replicationtest.Options{})
		oldDisk := c.Nodes[2].CopyDisk()
		c.Isolate(c.Nodes[0])
		c.WaitUntil("n0 is deposed", func() bool { return c.Nodes[1].Group(testGroup).IsLeader() || c.Nodes[2].Group(testGroup).IsLeader() })
		c.write(testGroup, "k", "new")
		c.Nodes[1].Stop()
		loseDisk(c.Nodes[2], oldDisk)
		c.Heal()
		c.Nodes[2].Start()
		c.requireNoService(c.Nodes[0], c.Nodes[2])
		c.Nodes[1].Start()
		c.requireValue(c.Nodes[0], "k", "new")
	})
}

func TestIdleLeaderResendsWhatAFollowerHasLost(t *testing.T) {
	t.Parallel()
	forEachLostDisk(t, func(t *testing.T, loseDisk func(*testNode, vfs.FS)) {
		c := startCluster(t, replicationtest.Options{})
		oldDisk := c.Nodes[1].CopyDisk()
		c.fillLog(testGroup, 20)
		c.requireConvergence(testGroup, c.Nodes...)
		loseDisk(c.Nodes[1], oldDisk)
		c.Nodes[1].Start()
		c.WaitUntilHealthy()
		c.requireConvergence(testGroup, c.Nodes...)
	})
}

func TestOldDiskDoesNotCommitItsDivergentEntries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{})
	c.Isolate(c.Nodes[0])
	for range 2 {
		c.Nodes[0].Group(testGroup).ProposeAsync([]byte("k="+strings.Repeat("uncommitted", 30_000)), func([]byte, error) {})
	}
	c.WaitUntil("n0 steps down", func() bool { return !c.Nodes[0].Group(testGroup).IsLeader() })
	divergentDisk := c.Nodes[0].CopyDisk()
	c.write(testGroup, "other", "1")
	c.changeMembers(replication.PreferMember, c.Nodes[1])
	c.Heal()
	c.WaitUntilHealthy()
	c.Nodes[0].Stop()
	c.Nodes[0].FS = divergentDisk
	c.Nodes[0].Start()
	c.requireConvergence(testGroup, c.Nodes...)
	c.requireValue(c.Nodes[0], "k", "")
}

func TestTwoWipedNodesDoNotBootstrapASecondHistory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{})
	c.write(testGroup, "k", "v")
	c.requireConvergence(testGroup, c.Nodes...)
	c.Nodes[2].Stop()
	for _, node := range c.Nodes[:2] {
		node.Wipe()
		node.Start()
	}
	c.requireNoService(c.Nodes[:2]...)
	c.Nodes[2].Start()
	c.requireValue(c.Nodes[0], "k", "v")
}

func TestFiveReplicasRecoverOneWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{NodeCount: 5, ReplicaCount: 5})
	c.write(testGroup, "k", "v")
	c.Nodes[4].Stop()
	c.Nodes[3].Wipe()
	c.Nodes[3].Start()
	c.requireValue(c.Nodes[3], "k", "v")
}

func TestForcedRecoveryContinuesAndRebuildsTheReturningReplica(t *testing.T) {
	t.Parallel()
	c := enterHardCase(t, func(node *testNode, _ vfs.FS) { node.Wipe() })
	addresses := []string{c.Nodes[0].Address, c.Nodes[1].Address, c.Nodes[2].Address}
	plan, err := replication.PlanRecovery(t.Context(), c.Pool, testGroup, addresses)
	if err != nil || plan.Survivor.Node != "n2" || !slices.Equal(plan.Unreachable, []string{"n0"}) ||
		!strings.Contains(plan.String(), fmt.Sprint("index ", getStatus(c.Nodes[2]).LastIndex)) {
		t.Fatalf("got plan %q and error %v", plan, err)
	}
	if err := replication.ForceRecovery(t.Context(), c.Pool, plan); err != nil {
		t.Fatal(err)
	}
	c.requireValue(c.Nodes[2], "k", "old")
	c.write(testGroup, "after", "1")
	c.Nodes[0].Start()
	c.WaitUntil("all members vote again", func() bool {
		return !slices.ContainsFunc(getStatus(c.Nodes[2]).Members, func(member replication.Member) bool { return member.Learner })
	})
	c.requireConvergence(testGroup, c.Nodes...)
	c.requireValue(c.Nodes[0], "k", "old")
	if _, err := replication.PlanRecovery(t.Context(), c.Pool, testGroup, addresses); !failure.Is(err, failure.Refused) {
		t.Fatalf("got %v for a group with a leader, expected Refused", err)
	}
}
