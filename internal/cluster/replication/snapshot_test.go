package replication_test

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

// wholeSnapshotMachine hides the methods of an IncrementalStateMachine.
type wholeSnapshotMachine struct{ mapStateMachine }

type mapStateMachine interface {
	replication.SnapshotStateMachine
	mapMachine
}

// truncatingMachine fails its first snapshot in the middle.
type truncatingMachine struct {
	*replicationtest.MapMachine
	snapshotCount *atomic.Int64
}

type truncatedSnapshot struct{ replication.Snapshot }

func (truncatedSnapshot) WriteTo(writer io.Writer) (int64, error) {
	count, err := writer.Write(append([]byte{0xfd, 0x7f, 0xff, 0xff}, make([]byte, 1<<20)...))
	return int64(count), errors.Join(err, io.ErrClosedPipe)
}

func (m truncatingMachine) OpenSnapshot() (replication.Snapshot, error) {
	snapshot, err := m.MapMachine.OpenSnapshot()
	if m.snapshotCount.Add(1) == 1 {
		snapshot = truncatedSnapshot{snapshot}
	}
	return snapshot, err
}

func TestInterruptedSnapshotIsRetriedUnderLoad(t *testing.T) {
	t.Parallel()
	var snapshotCount atomic.Int64
	c := startCluster(t, replicationtest.Options{
		NodeCount: 4,
		OpenStateMachine: func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
			machine, err := replicationtest.OpenMapMachine(node, group)
			return wholeSnapshotMachine{truncatingMachine{machine.(*replicationtest.MapMachine), &snapshotCount}}, err
		},
	})
	c.changeMembers(replication.AddMember, c.Nodes[3])
	c.WaitUntil("the learner is promoted", func() bool {
		c.fillLog(testGroup, 5)
		return slices.Contains(getStatus(c.Nodes[0]).Members, replication.Member{Node: "n3"})
	})
	c.requireConvergence(testGroup, c.Nodes...)
	if snapshotCount.Load() != 2 {
		t.Fatalf("the leader opened %d snapshots, expected 2", snapshotCount.Load())
	}
}

// slowRestoreMachine counts its restores, and blocks in them while isBlocked is set.
type slowRestoreMachine struct {
	*replicationtest.MapMachine
	isBlocked    *atomic.Bool
	restoreCount *atomic.Int64
}

func (m slowRestoreMachine) Restore(reader io.Reader, index uint64) error {
	for m.restoreCount.Add(1); m.isBlocked.Load(); {
		time.Sleep(time.Millisecond)
	}
	return m.MapMachine.Restore(reader, index)
}

func TestChangeOfLeaderDoesNotRepeatASnapshot(t *testing.T) {
	t.Parallel()
	var isBlocked atomic.Bool
	var restoreCount atomic.Int64
	c := startCluster(t, replicationtest.Options{
		NodeCount: 4,
		OpenStateMachine: func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
			machine, err := replicationtest.OpenMapMachine(node, group)
			return wholeSnapshotMachine{slowRestoreMachine{machine.(*replicationtest.MapMachine), &isBlocked, &restoreCount}}, err
		},
	})
	isBlocked.Store(true)
	defer isBlocked.Store(false)
	c.changeMembers(replication.AddMember, c.Nodes[3])
	c.WaitUntil("the restore starts", func() bool { return restoreCount.Load() == 1 })
	c.changeMembers(replication.PreferMember, c.Nodes[1])
	c.WaitUntil("the learner follows n1", func() bool { return getStatus(c.Nodes[3]).Leader == "n1" })
	c.fillLog(testGroup, 5)
	isBlocked.Store(false)
	c.WaitUntilHealthy()
	c.requireConvergence(testGroup, c.Nodes...)
	if restoreCount.Load() != 1 {
		t.Fatalf("the learner restored %d snapshots, expected 1", restoreCount.Load())
	}
}
