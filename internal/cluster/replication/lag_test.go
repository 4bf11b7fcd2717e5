package replication_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

// waitForBulkDelay waits until bulk writes are delayed or not, as expected. An ordinary write precedes each attempt.
func (c testCluster) waitForBulkDelay(description string, expected bool) {
	c.t.Helper()
	c.WaitUntil(description, func() bool {
		c.write(testGroup, "k", description)
		_, leader := c.WaitForLeader(testGroup)
		ctx, cancel := context.WithTimeout(c.t.Context(), 200*time.Millisecond)
		defer cancel()
		leader.WaitForFollowers(ctx, 1<<20)
		return (ctx.Err() != nil) == expected
	})
}

// startClusterWithGatedFollower returns a cluster whose node n2 applies nothing while the flag is set.
func startClusterWithGatedFollower(t *testing.T) (testCluster, *atomic.Bool) {
	var isBlocked atomic.Bool
	c := startCluster(t, replicationtest.Options{OpenStateMachine: func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
		machine, err := replicationtest.OpenMapMachine(node, group)
		if err == nil && node.Name == "n2" {
			machine = gatedMachine{machine.(*replicationtest.MapMachine), &isBlocked}
		}
		return machine, err
	}})
	return c, &isBlocked
}

func TestBulkWritesWaitOnlyForAFollowerThatMakesProgress(t *testing.T) {
	t.Parallel()
	c, isBlocked := startClusterWithGatedFollower(t)
	runWithBlockedFollower := func(run func()) {
		isBlocked.Store(true)
		defer isBlocked.Store(false)
		c.waitForBulkDelay("the follower's lag delays bulk writes", true)
		run()
	}

	runWithBlockedFollower(func() {})
	c.waitForBulkDelay("the follower has caught up", false)
	runWithBlockedFollower(func() { c.waitForBulkDelay("the blocked follower is ignored", false) })
	c.WaitUntilHealthy()
	runWithBlockedFollower(func() {
		c.Isolate(c.Nodes[2])
		c.waitForBulkDelay("the unreachable follower is ignored", false)
	})
	c.Heal()
	c.requireConvergence(testGroup, c.Nodes...)
}

// proposeBurst sends commandCount writes to the node that leads, and does not wait for them.
func (c testCluster) proposeBurst(commandCount int) {
	for _, node := range c.Nodes {
		if group := node.Group(testGroup); group != nil && group.IsLeader() {
			for range commandCount {
				group.ProposeAsync([]byte("k=v"), func([]byte, error) {})
			}
		}
	}
}

func TestLeaderWithASlowDiskHandsOver(t *testing.T) {
	t.Parallel()
	var isSlow atomic.Bool
	c, _ := startFailingCluster(t, func(op errorfs.Op) error {
		if isSlow.Load() && op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, "wal") {
			time.Sleep(300 * time.Millisecond)
		}
		return nil
	})
	isSlow.Store(true)
	c.WaitUntil("n0 hands over", func() bool {
		c.proposeBurst(1)
		return !c.Nodes[0].Group(testGroup).IsLeader()
	})
	isSlow.Store(false)
	c.WaitUntilHealthy()
	c.requireConvergence(testGroup, c.Nodes...)
}
