package replication_test

import (
	"errors"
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

// deferringPolicy sets the key "forced" only in a forced restart, whose command it withholds from the leader at first.
type deferringPolicy struct {
	stampingPolicy
	forcedCallCount atomic.Int64
}

func (p *deferringPolicy) BuildCommand(group uint32, isForced bool) ([]byte, error) {
	if !isForced {
		return p.stampingPolicy.BuildCommand(group, isForced)
	}
	// The first call only checks that the command exists.
	if count := p.forcedCallCount.Add(1); count > 1 && count < 10 {
		return nil, errors.New("the command is deferred")
	}
	return []byte("forced=true"), nil
}

func TestForcedRecoveryOutlivesAnImmediateRestart(t *testing.T) {
	t.Parallel()
	c := startClusterWithPolicy(t, &deferringPolicy{})
	c.write(testGroup, "k", "v")
	for _, node := range c.Nodes {
		node.Stop()
	}
	survivor := c.Nodes[0]
	survivor.Start()
	plan := replication.RecoveryPlan{Survivor: getStatus(survivor), Address: survivor.Address}
	if err := c.waitForAnswer(func() error { return replication.ForceRecovery(t.Context(), c.Pool, plan) }); err != nil {
		t.Fatal(err)
	}
	survivor.Stop()
	for _, node := range c.Nodes {
		node.Start()
	}
	c.requireValue(survivor, "forced", "true")
}
