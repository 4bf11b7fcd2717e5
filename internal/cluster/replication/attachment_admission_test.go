package replication_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func (c testCluster) proposeMebibyte() error {
	_, leader := c.WaitForLeader(testGroup)
	_, err := leader.ProposeAttachment(c.t.Context(), []byte("bulk"), make([]byte, 1<<20))
	return err
}

func TestAttachmentsWaitForARestore(t *testing.T) {
	t.Parallel()
	c, isStalled := startStalledRestores(t, 1)
	c.write(testGroup, "k", "before")
	// The restore has fetched far less than 1 MiB, so the first attachment takes all of its credit.
	if err := c.waitForAnswer(c.proposeMebibyte); err != nil {
		t.Fatal(err)
	}
	err := c.proposeMebibyte()
	if !failure.Is(err, failure.Overloaded) || !strings.Contains(err.Error(), "restore of its replica on node n2") {
		t.Fatalf("the second attachment returned %v, expected Overloaded for the restore on n2", err)
	}
	c.write(testGroup, "k", "during")
	isStalled.Store(false)
	if err := c.waitForAnswer(c.proposeMebibyte); err != nil {
		t.Fatal(err)
	}
	c.requireConvergence(testGroup, c.Nodes...)
}

func TestNearlyFullDiskRefusesAttachmentsAndAcceptsWrites(t *testing.T) {
	t.Parallel()
	for nodeIndex, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Options{})
			node := c.Nodes[nodeIndex]
			disk := node.FS.(*vfs.MemFS)
			disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 30})
			err := c.waitForAnswer(c.proposeMebibyte)
			if !failure.Is(err, failure.Refused) || !strings.Contains(err.Error(), node.Name+" has 1024 MiB") {
				t.Fatalf("the attachment returned %v, expected Refused with the free space of %s", err, node.Name)
			}
			c.write(testGroup, "k", "accepted")
			c.requireValue(node, "bulk", "")
			disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 3 << 30})
			if err := c.waitForAnswer(c.proposeMebibyte); err != nil {
				t.Fatal(err)
			}
			c.requireConvergence(testGroup, c.Nodes...)
		})
	}
}

// observedRestoreMachine fills disk during its second round, and sets isRefused once a round has returned Refused.
type observedRestoreMachine struct {
	*replicationtest.MapMachine
	disk      *vfs.MemFS
	isRefused *atomic.Bool
}

func (m observedRestoreMachine) RunRestoreRound(ctx context.Context, donor replication.Donor) error {
	if m.IsPartial() && !m.isRefused.Load() {
		m.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 30})
	}
	err := m.MapMachine.RunRestoreRound(ctx, donor)
	if failure.Is(err, failure.Refused) {
		m.isRefused.Store(true)
	}
	return err
}

func TestRestoreWaitsAtTheDiskReserve(t *testing.T) {
	t.Parallel()
	var isWiped, isRefused atomic.Bool
	c := startCluster(t, replicationtest.Options{
		Configure: useSmallLog,
		OpenStateMachine: func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
			machine, err := replicationtest.OpenMapMachine(node, group)
			if !isWiped.Load() {
				return machine, err
			}
			return observedRestoreMachine{machine.(*replicationtest.MapMachine), node.FS.(*vfs.MemFS), &isRefused}, err
		},
	})
	c.compactAllLogs()
	c.WaitUntilHealthy()
	node := c.Nodes[2]
	node.Wipe()
	disk := node.FS.(*vfs.MemFS)
	isWiped.Store(true)
	node.Start()
	c.WaitUntil("the restore is refused", isRefused.Load)
	c.write(testGroup, "k", "accepted")
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 3 << 30})
	c.requireValue(node, "k", "accepted")
}
