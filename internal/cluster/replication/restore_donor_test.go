package replication_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

// interruptedMachine is partial after a restart although it has installed a donor's state, as a search partition is
// after a crash between those two steps.
type interruptedMachine struct{ *replicationtest.MapMachine }

func (m interruptedMachine) IsPartial() bool { return m.RestoreCount.Load() == 0 }

func (m interruptedMachine) RunRestoreRound(ctx context.Context, donor replication.Donor) error {
	return donor.Fetch(ctx, nil, func(item []byte) error { return m.Restore(bytes.NewReader(item), donor.Index()) })
}

// laggingDonorMachine answers one OpenExport with the export that the test has stored in outdated.
type laggingDonorMachine struct {
	*replicationtest.MapMachine
	outdated *atomic.Pointer[replication.Export]
}

func (m laggingDonorMachine) OpenExport() (replication.Export, error) {
	if export := m.outdated.Swap(nil); export != nil {
		return *export, nil
	}
	return m.MapMachine.OpenExport()
}

func TestRestoreTakesNoStateFromBeforeTheAppliedIndex(t *testing.T) {
	t.Parallel()
	var isInterrupted atomic.Bool
	var outdated atomic.Pointer[replication.Export]
	c := startCluster(t, replicationtest.Options{
		OpenStateMachine: func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
			machine, err := replicationtest.OpenMapMachine(node, group)
			if isInterrupted.Load() {
				return interruptedMachine{machine.(*replicationtest.MapMachine)}, err
			}
			return laggingDonorMachine{machine.(*replicationtest.MapMachine), &outdated}, err
		},
	})
	node := c.Nodes[2]
	machine := node.Group(testGroup).StateMachine().(laggingDonorMachine)
	c.write(testGroup, "k", "old")
	c.requireValue(node, "k", "old")
	export, err := machine.OpenExport()
	if err != nil {
		t.Fatal(err)
	}
	// The entries that n1 lacks stay in the log of n2.
	c.Isolate(c.Nodes[1])
	c.write(testGroup, "k", "new")
	c.requireValue(node, "k", "new")
	if err := machine.Flush(); err != nil {
		t.Fatal(err)
	}
	node.Stop()
	c.Heal()
	outdated.Store(&export)
	isInterrupted.Store(true)
	node.Start()
	c.requireValue(node, "k", "new")
	if outdated.Load() != nil {
		t.Fatal("no donor has offered the outdated export")
	}
}
