package replication_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

func startClusterWithPolicy(t *testing.T, policy replication.RestartPolicy) testCluster {
	t.Helper()
	return startCluster(t, replicationtest.Options{
		Configure: func(_ *testNode, options *replication.Options) { options.RestartPolicy = policy },
	})
}

// restartAll stops every node, calls edit for each, and starts them.
func (c testCluster) restartAll(edit func(index int, node *testNode)) {
	c.t.Helper()
	for _, node := range c.Nodes {
		node.Stop()
	}
	for index, node := range c.Nodes {
		edit(index, node)
	}
	for _, node := range c.Nodes {
		node.Start()
	}
	c.WaitUntilHealthy()
}

func (c testCluster) backUpDisks() []vfs.FS {
	c.t.Helper()
	c.requireConvergence(testGroup, c.Nodes...)
	disks := make([]vfs.FS, len(c.Nodes))
	c.restartAll(func(index int, node *testNode) { disks[index] = node.CopyDisk() })
	return disks
}

func (c testCluster) writeKeys(prefix string, count int) {
	c.t.Helper()
	for i := range count {
		c.write(testGroup, fmt.Sprint(prefix, i), prefix)
	}
}

func TestDiskOfAnAbandonedHistoryIsReplaced(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		abandonedCount, abandonedRestartCount int
		restartsAll                           bool
	}{
		"shorter log":       {abandonedCount: 5},
		"longer log":        {abandonedCount: 40},
		"higher term":       {abandonedCount: 5, abandonedRestartCount: 2},
		"all nodes restart": {abandonedCount: 40, abandonedRestartCount: 1, restartsAll: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithPolicy(t, &stampingPolicy{})
			earlier := c.backUpDisks()
			c.writeKeys("abandoned", test.abandonedCount)
			for range test.abandonedRestartCount {
				c.backUpDisks()
			}
			later := c.backUpDisks()
			c.restartAll(func(index int, node *testNode) { node.FS = earlier[index] })
			c.writeKeys("kept", 20)

			if test.restartsAll {
				c.restartAll(func(index int, node *testNode) {
					if index == 0 {
						node.FS = later[0]
					}
				})
			} else {
				c.Nodes[0].Stop()
				c.Nodes[0].FS = later[0]
				c.Nodes[0].Start()
			}
			for _, node := range c.Nodes {
				c.requireValue(node, "kept0", "kept")
				c.requireValue(node, "abandoned0", "")
			}
			c.requireConvergence(testGroup, c.Nodes...)
		})
	}
}

func TestDiskOfAnAbandonedForcedRecoveryIsReplacedAfterAnOutage(t *testing.T) {
	t.Parallel()
	c := startClusterWithPolicy(t, &stampingPolicy{})
	earlier := c.backUpDisks()
	for _, node := range c.Nodes {
		node.Stop()
	}
	c.Nodes[0].Start()
	plan := replication.RecoveryPlan{Survivor: getStatus(c.Nodes[0]), Address: c.Nodes[0].Address}
	if err := c.waitForAnswer(func() error { return replication.ForceRecovery(t.Context(), c.Pool, plan) }); err != nil {
		t.Fatal(err)
	}
	c.Nodes[1].Start()
	c.Nodes[2].Start()
	c.writeKeys("abandoned", 1)
	c.WaitUntil("all members vote again", func() bool {
		return !slices.ContainsFunc(getStatus(c.Nodes[0]).Members, func(member replication.Member) bool { return member.Learner })
	})
	later := c.backUpDisks()
	c.restartAll(func(index int, node *testNode) { node.FS = earlier[index] })
	c.writeKeys("kept", 2)
	c.requireConvergence(testGroup, c.Nodes...)
	c.restartAll(func(index int, node *testNode) {
		if index == 0 {
			node.FS = later[0]
		}
	})
	c.requireValue(c.Nodes[0], "kept0", "kept")
	c.requireValue(c.Nodes[0], "abandoned0", "")
}

func TestReplicaThatMissedARestartKeepsItsState(t *testing.T) {
	t.Parallel()
	c := startClusterWithPolicy(t, &stampingPolicy{})
	c.write(testGroup, "k", "v")
	old := c.backUpDisks()
	c.writeKeys("later", 5)
	c.backUpDisks()
	c.Nodes[2].Stop()
	c.Nodes[2].FS = old[2]
	c.Nodes[2].Start()
	group := c.Nodes[2].Group(testGroup)
	c.requireConvergence(testGroup, c.Nodes...)
	if c.Nodes[2].Group(testGroup) != group {
		t.Fatal("the replica was discarded, although its log is a prefix of the group's")
	}
}

// copyStateFile gives disk the state machine of node, as a backup does that copies the log first.
func copyStateFile(t *testing.T, node *testNode, disk vfs.FS) {
	t.Helper()
	path := fmt.Sprintf("/map-%d", testGroup)
	if err := errors.Join(getMachine(node).Flush(), vfs.CopyAcrossFS(node.FS, path, disk, path)); err != nil {
		t.Fatal(err)
	}
}

func TestStatesAheadOfEveryLogSkipNoNewEntry(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// aheadCount nodes get a state that is newer than their log, each newer than the one before.
		aheadCount int
		hasNoLog   bool
		expected   string
	}{
		"one state":    {aheadCount: 1},
		"two states":   {aheadCount: 2, expected: "1"},
		"three states": {aheadCount: 3, expected: "2"},
		"no logs":      {aheadCount: 3, hasNoLog: true, expected: "2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			policy := &stampingPolicy{}
			c := startClusterWithPolicy(t, policy)
			disks := c.backUpDisks()
			for index, node := range c.Nodes[:test.aheadCount] {
				c.writeKeys("filler", 10)
				c.write(testGroup, "k", fmt.Sprint(index))
				c.requireConvergence(testGroup, c.Nodes...)
				if test.hasNoLog {
					disks[index] = vfs.NewCrashableMem()
				}
				copyStateFile(t, node, disks[index])
			}
			policy.phase.Store(1)
			c.restartAll(func(index int, node *testNode) { node.FS = disks[index] })
			c.write(testGroup, "after", "1")
			for _, node := range c.Nodes {
				c.requireValue(node, "restart", "1")
				c.requireValue(node, "after", "1")
				c.requireValue(node, "k", test.expected)
			}
			c.requireConvergence(testGroup, c.Nodes...)
		})
	}
}

// gatedPolicy has no command until isActive.
type gatedPolicy struct {
	stampingPolicy
	isActive atomic.Bool
}

func (p *gatedPolicy) BuildCommand(group uint32, isForced bool) ([]byte, error) {
	if !p.isActive.Load() {
		return nil, errors.New("the cluster version has no restart command")
	}
	return p.stampingPolicy.BuildCommand(group, isForced)
}

func TestRestartCommandIsCommittedOnceTheClusterVersionHasIt(t *testing.T) {
	t.Parallel()
	policy := &gatedPolicy{}
	c := startClusterWithPolicy(t, policy)
	c.write(testGroup, "k", "v")
	c.changeMembers(replication.PreferMember, c.Nodes[1])
	c.WaitUntilHealthy()
	policy.isActive.Store(true)
	c.WaitUntil("the restart command is applied", func() bool { return getMachine(c.Nodes[2]).Get("restart") == "0" })
}
