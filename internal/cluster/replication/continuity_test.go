package replication_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

// stampingPolicy sets the key "restart" to the test's current phase.
type stampingPolicy struct{ phase atomic.Int64 }

func (*stampingPolicy) IsReady(uint32) bool { return true }

func (p *stampingPolicy) BuildCommand(uint32, bool) ([]byte, error) {
	return fmt.Append(nil, "restart=", p.phase.Load()), nil
}

func TestRestartCommandPrecedesEveryReadAfterAMajorityHasRestarted(t *testing.T) {
	t.Parallel()
	policy := &stampingPolicy{}
	c := startCluster(t, replicationtest.Options{
		Configure: func(_ *testNode, options *replication.Options) { options.RestartPolicy = policy },
	})
	expected := "0"
	for _, restarted := range [][]*testNode{c.Nodes[2:], c.Nodes, c.Nodes[:2]} {
		c.WaitUntilHealthy()
		c.WaitUntil("the first node leads", func() bool { return c.Nodes[0].Group(testGroup).IsLeader() })
		c.write(testGroup, "k", "v")
		if phase := policy.phase.Add(1); len(restarted) > 1 {
			expected = fmt.Sprint(phase)
		}
		for _, node := range restarted {
			node.Stop()
		}
		for _, node := range restarted {
			node.Start()
		}
		for _, node := range c.Nodes {
			c.requireValue(node, "restart", expected)
		}
	}
}

func TestLeaderThatOutlivesTheRestartOfBothFollowersCommitsTheRestartCommand(t *testing.T) {
	t.Parallel()
	policy := &stampingPolicy{}
	c := startCluster(t, replicationtest.Options{Configure: func(_ *testNode, options *replication.Options) {
		// Like a paused leader, this one does not notice the followers' absence.
		options.RestartPolicy, options.IsLinkIntact = policy, func(string) bool { return true }
	}})
	c.write(testGroup, "k", "v")
	policy.phase.Store(1)
	for _, node := range c.Nodes[1:] {
		node.Stop()
	}
	for _, node := range c.Nodes[1:] {
		node.Start()
	}
	c.requireValue(c.Nodes[0], "restart", "1")
}
