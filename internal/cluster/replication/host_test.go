package replication_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestConcurrentProposalsGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	groups := []uint32{1, 2, 3, 4, 5, 6}
	c := testCluster{replicationtest.Start(t, replicationtest.Options{Groups: groups, OpenStateMachine: replicationtest.OpenMapMachine}), t}
	c.WaitUntilHealthy()
	var writers sync.WaitGroup
	for writer := range 48 {
		_, leader := c.WaitForLeader(groups[writer%len(groups)])
		writers.Go(func() {
			previous := ""
			for i := range 50 {
				value := fmt.Sprint(writer, "/", i)
				result, err := leader.Propose(t.Context(), fmt.Appendf(nil, "k%d=%s", writer, value))
				if err != nil || string(result) != previous {
					t.Errorf("write of %s returned %q, %v; expected %q", value, result, err, previous)
					return
				}
				previous = value
			}
		})
	}
	writers.Wait()
	for _, group := range groups {
		c.requireConvergence(group, c.Nodes...)
	}
}

func TestFollowerRedirectsWritesAndServesCurrentReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{})
	_, err := c.Nodes[1].Group(testGroup).Propose(t.Context(), []byte("k=v"))
	if !failure.Is(err, failure.NotLeader) || failure.From(err).Leader != c.Nodes[0].Address {
		t.Fatalf("got %+v, expected NotLeader with address %s", err, c.Nodes[0].Address)
	}
	for i := range 100 {
		c.write(testGroup, "k", fmt.Sprint(i))
		c.requireValue(c.Nodes[1+i%2], "k", fmt.Sprint(i))
	}
}

func TestSingleReplicaRestartsWithItsWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{NodeCount: 1})
	c.write(testGroup, "k", "v")
	c.CutPower(nil, c.Nodes[0])
	c.Nodes[0].Start()
	c.requireValue(c.Nodes[0], "k", "v")
}

func TestLeadershipFailsOverAndReturnsWithoutSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{})
	c.write(testGroup, "k", "1")
	c.Nodes[0].Stop()
	c.write(testGroup, "k", "2")
	for _, node := range c.Nodes[1:] {
		if err := getMachine(node).Flush(); err != nil {
			t.Fatal(err)
		}
	}
	c.fillLog(testGroup, 300)
	c.Nodes[0].Start()
	c.WaitUntilHealthy()
	c.requireValue(c.Nodes[0], "k", "2")
	if count := getMachine(c.Nodes[0]).RestoreCount.Load(); count != 0 {
		t.Fatalf("an ordinary restart restored %d snapshots", count)
	}
}

func TestTransferLeadershipLeavesNoProposalUnresolved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{})
	leader := c.Nodes[0].Group(testGroup)
	acknowledged := make(chan string)
	go func() {
		last := ""
		for i := 0; ; i++ {
			if _, err := leader.Propose(t.Context(), fmt.Append(nil, "k=", i)); err != nil {
				if !failure.Is(err, failure.NotLeader) {
					t.Errorf("got %v, expected NotLeader", err)
				}
				acknowledged <- last
				return
			}
			last = fmt.Sprint(i)
		}
	}()
	c.WaitUntil("a write is applied", func() bool { return getMachine(c.Nodes[0]).Get("k") != "" })
	if err := c.Nodes[0].Host().TransferLeadership(t.Context()); err != nil || leader.IsLeader() {
		t.Fatalf("got error %v and IsLeader %v", err, leader.IsLeader())
	}
	c.requireValue(c.Nodes[1], "k", <-acknowledged)
}

func TestAttachmentsReachLaggingReplicasAndAreDeleted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{})
	c.Nodes[2].Stop()
	data := bytes.Repeat([]byte("attachment"), 100_000)
	for i := range 4 {
		if _, err := c.Nodes[0].Group(testGroup).ProposeAttachment(t.Context(), fmt.Append(nil, "a", i), data[:i*300_000]); err != nil {
			t.Fatal(err)
		}
		c.write(testGroup, "k", fmt.Sprint(i))
	}
	c.CutPower(nil, c.Nodes[:2]...)
	for _, node := range c.Nodes {
		node.Start()
	}
	c.requireConvergence(testGroup, c.Nodes...)
	for _, node := range c.Nodes {
		c.requireValue(node, "a3", replicationtest.FormatAttachment(data[:900_000]))
		if err := getMachine(node).Flush(); err != nil {
			t.Fatal(err)
		}
	}
	for _, node := range c.Nodes {
		c.WaitUntil("the attachments are deleted", func() bool {
			names, err := node.FS.List("/raft/attachments")
			return err == nil && len(names) == 0
		})
	}
}

func TestOversizedProposalsAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{NodeCount: 1})
	if _, err := c.Nodes[0].Group(testGroup).Propose(t.Context(), make([]byte, replication.MaxCommandBytes+1)); !failure.Is(err, failure.TooLarge) {
		t.Fatalf("got %v, expected TooLarge", err)
	}
}

func TestWipedReplicaIsRebuiltFromSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{Configure: useSmallLog})
	c.fillLog(testGroup, 200)
	c.compactAllLogs()
	c.Nodes[2].Wipe()
	c.Nodes[2].Start()
	c.requireConvergence(testGroup, c.Nodes...)
	if getMachine(c.Nodes[2]).RestoreCount.Load() == 0 {
		t.Fatal("the replica restored no snapshot")
	}
}
