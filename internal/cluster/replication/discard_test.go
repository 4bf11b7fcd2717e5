package replication_test

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

func TestDiscardedReplicaIsRestoredFromTheOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{})
	// The first node leads, and the last one follows.
	for _, node := range []*testNode{c.Nodes[0], c.Nodes[2]} {
		key := fmt.Sprint("before-", node.Name)
		c.write(testGroup, key, "v")
		discarded := node.Group(testGroup)
		if err := discarded.Discard(t.Context(), "the test asks for it"); err != nil {
			t.Fatal(err)
		}
		c.write(testGroup, "after", node.Name)
		c.requireValue(node, "after", node.Name)
		c.requireValue(node, key, "v")
		if node.Group(testGroup).StateMachine() == discarded.StateMachine() {
			t.Fatalf("node %s has kept its state machine", node.Name)
		}
		c.WaitUntilHealthy()
	}
	c.requireConvergence(testGroup, c.Nodes...)
}
