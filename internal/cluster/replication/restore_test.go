package replication_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// stalledRestoreMachine stays partial while isStalled is set.
type stalledRestoreMachine struct {
	*replicationtest.MapMachine
	isStalled *atomic.Bool
}

func (m stalledRestoreMachine) RunRestoreRound(ctx context.Context, donor replication.Donor) error {
	if m.IsPartial() && m.isStalled.Load() {
		return failure.New(failure.Unavailable, "the test stalls the restore")
	}
	return m.MapMachine.RunRestoreRound(ctx, donor)
}

// compactAllLogs writes until no replica has the first entries. Any donor that had them would replay them to a wiped
// node, which would then restore no state.
func (c testCluster) compactAllLogs() {
	c.t.Helper()
	c.WaitUntil("every replica compacts its log", func() bool {
		c.fillLog(testGroup, 20)
		return !slices.ContainsFunc(c.Nodes, func(node *testNode) bool { return getStatus(node).FirstIndex <= 10 })
	})
}

// startStalledRestores wipes the last wipedCount nodes, and returns once they are partial.
func startStalledRestores(t *testing.T, wipedCount int) (testCluster, *atomic.Bool) {
	isStalled := new(atomic.Bool)
	c := startCluster(t, replicationtest.Options{
		Configure: useSmallLog,
		OpenStateMachine: func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
			machine, err := replicationtest.OpenMapMachine(node, group)
			return stalledRestoreMachine{machine.(*replicationtest.MapMachine), isStalled}, err
		},
	})
	c.compactAllLogs()
	c.WaitUntilHealthy()
	isStalled.Store(true)
	for _, node := range c.Nodes[len(c.Nodes)-wipedCount:] {
		node.Wipe()
		node.Start()
		c.WaitUntil(node.Name+" is partial", func() bool { return getStatus(node).Partial })
	}
	return c, isStalled
}

func (c testCluster) listAddresses() (addresses []string) {
	for _, node := range c.Nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

func TestWritesAcknowledgedByARestoringReplicaSurviveTheLeadersDisk(t *testing.T) {
	t.Parallel()
	c, isStalled := startStalledRestores(t, 1)
	c.Isolate(c.Nodes[1])
	c.write(testGroup, "k", "acknowledged")
	// This is more than the log that a replica keeps for another.
	for i := 0; i < 1000; i++ {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err := c.Nodes[0].Group(testGroup).Propose(ctx, []byte("fill="+strings.Repeat("x", 1024)))
		if cancel(); err != nil {
			break
		}
		time.Sleep(time.Millisecond)
	}
	if err := c.Nodes[2].Group(testGroup).ConfirmRead(t.Context()); err == nil {
		t.Fatal("the partial replica confirmed a read")
	}
	c.Nodes[0].Wipe()
	c.Heal()
	c.WaitUntil("n1 applies the write", func() bool {
		return c.Nodes[1].Group(testGroup).StateMachine().(mapMachine).Get("k") == "acknowledged"
	})
	isStalled.Store(false)
	c.requireValue(c.Nodes[2], "k", "acknowledged")
	c.Nodes[0].Start()
	c.requireConvergence(testGroup, c.Nodes...)
}

func TestGroupServesThroughRestartsDuringARestore(t *testing.T) {
	t.Parallel()
	c, isStalled := startStalledRestores(t, 1)
	c.CutPower(nil, c.Nodes[0])
	c.write(testGroup, "k", "without the leader")
	c.CutPower(nil, c.Nodes[1:]...)
	for _, node := range c.Nodes {
		node.Start()
	}
	c.requireValue(c.Nodes[0], "k", "without the leader")
	if status := getStatus(c.Nodes[2]); !status.Restoring || !status.Recovering || !status.Rebuilding {
		t.Fatalf("the partial replica has status %+v after its restart", status)
	}
	isStalled.Store(false)
	c.requireConvergence(testGroup, c.Nodes...)
}

func (c testCluster) waitForRefusal() {
	c.t.Helper()
	c.WaitUntil("the leader refuses writes", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		_, err := c.Nodes[0].Group(testGroup).Propose(ctx, []byte("k=early"))
		return err != nil && strings.Contains(err.Error(), "until a second replica is restored")
	})
}

func TestOnlyCompleteReplicaAcceptsNoWrite(t *testing.T) {
	t.Parallel()
	c, isStalled := startStalledRestores(t, 2)
	c.waitForRefusal()
	isStalled.Store(false)
	c.write(testGroup, "k", "late")
	c.requireConvergence(testGroup, c.Nodes...)
}

func TestOutdatedReplicaKeepsItsStateWhileAnotherIsRestored(t *testing.T) {
	t.Parallel()
	c, isStalled := startStalledRestores(t, 1)
	if err := c.Nodes[1].Group(testGroup).StateMachine().(stalledRestoreMachine).Flush(); err != nil {
		t.Fatal(err)
	}
	oldDisk, oldIndex := c.Nodes[1].CopyDisk(), getStatus(c.Nodes[0]).LastIndex
	c.WaitUntil("the leader compacts past the old disk", func() bool {
		c.fillLog(testGroup, 20)
		return getStatus(c.Nodes[0]).FirstIndex > oldIndex+1
	})
	c.Nodes[1].Stop()
	c.Nodes[1].FS = oldDisk
	c.Nodes[1].Start()
	c.waitForRefusal()
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if getStatus(c.Nodes[1]).Restoring {
			t.Fatal("n1 started a restore while n2 is partial")
		}
	}
	isStalled.Store(false)
	c.write(testGroup, "k", "late")
	c.requireConvergence(testGroup, c.Nodes...)
}

func TestForcedRecoveryRefusesAPartialReplica(t *testing.T) {
	t.Parallel()
	c, _ := startStalledRestores(t, 1)
	c.CutPower(nil, c.Nodes[:2]...)
	c.WaitUntil("n2 loses the leader", func() bool { return getStatus(c.Nodes[2]).Leader == "" })
	_, planErr := replication.PlanRecovery(t.Context(), c.Pool, testGroup, c.listAddresses())
	plan := replication.RecoveryPlan{Survivor: getStatus(c.Nodes[2]), Address: c.Nodes[2].Address}
	for _, err := range []error{planErr, replication.ForceRecovery(t.Context(), c.Pool, plan)} {
		if !failure.Is(err, failure.Refused) || !strings.Contains(err.Error(), "partly restored") {
			t.Fatalf("got %v, expected a refusal that names the partial state", err)
		}
	}
}

// failOverWithBacklog stops the leader while n2 has a backlog that it cannot store until isBlocked is cleared.
// It returns once the new leader has acknowledged a write.
func failOverWithBacklog(t *testing.T) (c testCluster, isBlocked *atomic.Bool) {
	isBlocked = new(atomic.Bool)
	c = startCluster(t, replicationtest.Options{Configure: func(node *testNode, options *replication.Options) {
		options.MaxLagBytes = 1 << 20
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			for node.Name == "n2" && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "attachments") && isBlocked.Load() {
				time.Sleep(time.Millisecond)
			}
			return nil
		}))
	}})
	t.Cleanup(func() { isBlocked.Store(false) })
	c.write(testGroup, "k", "old")
	c.requireConvergence(testGroup, c.Nodes...)
	isBlocked.Store(true)
	for i := range 4 {
		leader := c.Nodes[0].Group(testGroup)
		if _, err := leader.ProposeAttachment(t.Context(), fmt.Append(nil, i), make([]byte, 1<<20)); err != nil {
			t.Fatal(err)
		}
	}
	c.requireConvergence(testGroup, c.Nodes[:2]...)
	if getStatus(c.Nodes[2]).Restoring {
		t.Fatal("n2 skipped its backlog although no commit waited for it")
	}
	c.Nodes[0].Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	c.WaitUntil("n1 acknowledges a write", func() bool {
		_, err := c.Nodes[1].Group(testGroup).Propose(ctx, []byte("k=new"))
		return err == nil
	})
	return c, isBlocked
}

func TestFailoverDoesNotWaitForAFollowersBacklog(t *testing.T) {
	t.Parallel()
	c, isBlocked := failOverWithBacklog(t)
	isBlocked.Store(false)
	c.requireConvergence(testGroup, c.Nodes[1:]...)
	if count := getMachine(c.Nodes[2]).RestoreCount.Load(); count != 0 {
		t.Fatalf("n2 copied the state %d times, although n1 had the entries that it skipped", count)
	}
}

func TestForcedRecoveryContinuesFromTheStateBeforeAGap(t *testing.T) {
	t.Parallel()
	c, isBlocked := failOverWithBacklog(t)
	c.Nodes[1].Stop()
	isBlocked.Store(false)
	c.WaitUntil("n2 loses the leader", func() bool { return getStatus(c.Nodes[2]).Leader == "" })
	plan, err := replication.PlanRecovery(t.Context(), c.Pool, testGroup, c.listAddresses())
	if err != nil || !strings.Contains(plan.String(), fmt.Sprint("index ", getStatus(c.Nodes[2]).AppliedIndex, " ")) {
		t.Fatalf("got plan %q and error %v, expected a plan that ends at the applied index", plan, err)
	}
	if err := replication.ForceRecovery(t.Context(), c.Pool, plan); err != nil {
		t.Fatal(err)
	}
	c.requireValue(c.Nodes[2], "k", "old")
	c.Nodes[0].Start()
	c.Nodes[1].Start()
	c.write(testGroup, "after", "1")
	c.requireConvergence(testGroup, c.Nodes...)
}

func TestReplicaIsCatchingUpUntilItHasAppliedItsLog(t *testing.T) {
	t.Parallel()
	var isBlocked atomic.Bool
	c := startCluster(t, replicationtest.Options{
		OpenStateMachine: func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
			machine, err := replicationtest.OpenMapMachine(node, group)
			if err == nil && node.Name == "n1" {
				machine = gatedMachine{machine.(*replicationtest.MapMachine), &isBlocked}
			}
			return machine, err
		},
	})
	c.WaitUntil("n1 is current", func() bool { return !getStatus(c.Nodes[1]).CatchingUp })
	isBlocked.Store(true)
	defer isBlocked.Store(false)
	c.write(testGroup, "k", "1")
	c.WaitUntil("n1 is catching up", func() bool { return getStatus(c.Nodes[1]).CatchingUp })

	// n1 has the longer log, so it wins the election, and must hand over without applying anything.
	c.Isolate(c.Nodes[2])
	c.write(testGroup, "k", "2")
	c.Nodes[0].Stop()
	c.Heal()
	c.Cut(c.Nodes[0], c.Nodes[2])
	c.WaitUntil("n2 leads", func() bool { return c.Nodes[2].Group(testGroup).IsLeader() })
	c.write(testGroup, "k", "3")
	isBlocked.Store(false)
	c.WaitUntil("n1 is current again", func() bool { return !getStatus(c.Nodes[1]).CatchingUp })
}
