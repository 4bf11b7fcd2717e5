package replication_test

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/placement"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

func TestFollowerThatStaysSlowIsReplaced(t *testing.T) {
	t.Parallel()
	var isBlocked atomic.Bool
	defer isBlocked.Store(false)
	openMachine := func(node *testNode, group *replication.Group) (replication.StateMachine, error) {
		machine, err := replicationtest.OpenMapMachine(node, group)
		if err == nil && node.Name == "n2" {
			machine = gatedMachine{machine.(*replicationtest.MapMachine), &isBlocked}
		}
		return machine, err
	}
	c := startCluster(t, replicationtest.Options{NodeCount: 4, OpenStateMachine: openMachine})
	reconciler := placement.Reconciler{
		Pool: c.Pool, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), ReplaceAfter: time.Second,
		Groups: []placement.Group{{ID: testGroup, Role: "shard", ReplicaCount: 3}},
	}
	var nodes []placement.Node
	for _, node := range c.Nodes {
		nodes = append(nodes, placement.Node{
			Name: node.Name, Address: node.Address, Roles: []string{"shard"}, IsAlive: true,
		})
	}
	isBlocked.Store(true)
	c.WaitUntil("n3 has replaced n2", func() bool {
		c.fillLog(testGroup, 4)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		members := reconciler.Reconcile(ctx, nodes)[testGroup]
		return slices.Equal(slices.Sorted(slices.Values(members)), []string{"n0", "n1", "n3"})
	})
	c.requireConvergence(testGroup, c.Nodes[0], c.Nodes[1], c.Nodes[3])
}
