package placement_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/placement"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

func TestReplicasLeaveADrainingAndADeadNodeUnderLoad(t *testing.T) {
	groups := []uint32{1, 2, 3, 4, 5, 6}
	c := replicationtest.Start(t, replicationtest.Options{NodeCount: 5, Groups: groups, InMemory: true, OpenStateMachine: replicationtest.OpenMapMachine})
	c.WaitUntilHealthy()
	reconciler := placement.Reconciler{Pool: c.Pool, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	for _, group := range groups {
		reconciler.Groups = append(reconciler.Groups, placement.Group{ID: group, Role: "shard", ReplicaCount: 3})
	}
	var nodes []placement.Node
	for i, node := range c.Nodes {
		nodes = append(nodes, placement.Node{Name: node.Name, Address: node.Address, Roles: []string{"shard"}, IsAlive: i != 1, IsLeaving: i < 2})
	}
	c.Nodes[1].Stop()

	acknowledged := map[uint32][]string{}
	c.WaitUntil("all replicas have moved", func() bool {
		isDone, members := len(c.Nodes[0].Host().Status()) == 0, reconciler.Reconcile(t.Context(), nodes)
		for _, group := range groups {
			_, leader := c.WaitForLeader(group)
			key := fmt.Sprint("k", len(acknowledged[group]))
			if _, err := leader.Propose(t.Context(), []byte(key+"=v")); err == nil {
				acknowledged[group] = append(acknowledged[group], key)
			}
			isDone = isDone && slices.Equal(slices.Sorted(slices.Values(members[group])), []string{"n2", "n3", "n4"})
		}
		return isDone
	})
	for _, group := range groups {
		for _, node := range c.Nodes[2:] {
			c.WaitUntil("the replica confirms a read", func() bool { return node.Group(group).ConfirmRead(t.Context()) == nil })
			for _, key := range acknowledged[group] {
				if node.Group(group).StateMachine().(*replicationtest.MapMachine).Get(key) != "v" {
					t.Fatalf("node %s lacks key %s of group %d", node.Name, key, group)
				}
			}
		}
	}
}
