package replication_test

import (
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func (c testCluster) addVoter(node *testNode) {
	c.t.Helper()
	c.changeMembers(replication.AddMember, node)
	c.WaitUntil("the learner is promoted", func() bool {
		leader, _ := c.WaitForLeader(testGroup)
		return slices.Contains(getStatus(leader).Members, replication.Member{Node: node.Name})
	})
}

func TestRemovedLeaderDestroysItsReplicaAndCanRejoin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{NodeCount: 4})
	c.write(testGroup, "k", "1")
	if err := getMachine(c.Nodes[0]).Flush(); err != nil {
		t.Fatal(err)
	}
	c.addVoter(c.Nodes[3])
	c.changeMembers(replication.RemoveMember, c.Nodes[0])
	c.WaitUntil("n0 deletes its state", func() bool {
		names, err := c.Nodes[0].FS.List("/")
		return err == nil && !slices.Contains(names, "map-7")
	})
	c.write(testGroup, "k", "2")
	c.CutPower(nil, c.Nodes...)
	for _, node := range c.Nodes {
		node.Start()
	}
	if c.Nodes[0].Group(testGroup) != nil {
		t.Fatal("InitialGroups re-created a removed replica")
	}
	c.requireValue(c.Nodes[3], "k", "2")
	c.addVoter(c.Nodes[0])
	c.requireConvergence(testGroup, c.Nodes...)
}

func TestDeadMemberIsReplacedAndCleansUpWhenItReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{NodeCount: 4})
	c.write(testGroup, "k", "v")
	c.Nodes[2].Wipe()
	c.addVoter(c.Nodes[3])
	c.changeMembers(replication.RemoveMember, c.Nodes[2])
	c.Nodes[2].Start()
	c.WaitUntil("n2 destroys its replica", func() bool { return c.Nodes[2].Group(testGroup) == nil })
	c.Nodes[0].Stop()
	c.requireValue(c.Nodes[3], "k", "v")
}

func TestAddedMemberRecoversFromAnEmptyDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{NodeCount: 4})
	c.addVoter(c.Nodes[3])
	c.changeMembers(replication.RemoveMember, c.Nodes[2])
	c.write(testGroup, "k", "v")
	c.Nodes[3].Wipe()
	c.Nodes[3].Start()
	c.requireValue(c.Nodes[3], "k", "v")

	c.CutPower(nil, c.Nodes...)
	c.Nodes[3].Wipe()
	for _, node := range c.Nodes {
		node.Start()
	}
	c.requireValue(c.Nodes[3], "k", "v")
}

func TestUnsafeMembershipRequestsAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{})
	c.Nodes[2].Stop()
	c.WaitUntil("n2 is lagging", func() bool { return slices.Equal(getStatus(c.Nodes[0]).Lagging, []string{"n2"}) })
	for change, expected := range map[replication.MemberChange]failure.Code{
		{Action: replication.RemoveMember, Node: "n1"}:      failure.Refused,
		{Action: replication.AddMember, Node: "unknown"}:    failure.Refused,
		{Action: replication.PreferMember, Node: "unknown"}: failure.Refused,
		{Action: "rename", Node: "n1"}:                      failure.Invalid,
	} {
		err := c.waitForAnswer(func() error {
			return replication.ChangeMembers(t.Context(), c.Pool, c.Nodes[0].Address, testGroup, change)
		})
		if !failure.Is(err, expected) {
			t.Errorf("%+v returned %v, expected code %d", change, err, expected)
		}
	}
	err := c.waitForAnswer(func() error {
		return replication.DestroyReplica(t.Context(), c.Pool, c.Nodes[1].Address, getStatus(c.Nodes[0]))
	})
	if !failure.Is(err, failure.Refused) {
		t.Errorf("destroying a member returned %v, expected Refused", err)
	}
}
