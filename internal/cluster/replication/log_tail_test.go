package replication_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

func TestForcedRecoveryKeepsTheWritesOfAReachablePartialReplica(t *testing.T) {
	t.Parallel()
	c, isStalled := startStalledRestores(t, 1)
	c.requireConvergence(testGroup, c.Nodes[:2]...)
	c.Nodes[1].Stop()
	attachment := []byte("attachment")
	if err := c.waitForAnswer(func() error {
		_, err := c.Nodes[0].Group(testGroup).ProposeAttachment(t.Context(), []byte("file"), attachment)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	c.write(testGroup, "k", "acknowledged")
	c.Nodes[0].Stop()
	c.Nodes[1].Start()
	c.WaitUntil("n1 waits only for n0", func() bool {
		return getStatus(c.Nodes[2]).Leader == "" && len(getStatus(c.Nodes[1]).WaitingFor) == 1
	})
	plan, err := replication.PlanRecovery(t.Context(), c.Pool, testGroup, c.listAddresses())
	if err == nil {
		err = replication.ForceRecovery(t.Context(), c.Pool, plan)
	}
	if err != nil {
		t.Fatal(err)
	}
	c.requireValue(c.Nodes[1], "k", "acknowledged")
	c.requireValue(c.Nodes[1], "file", replicationtest.FormatAttachment(attachment))
	isStalled.Store(false)
	c.requireConvergence(testGroup, c.Nodes[1:]...)
}
