package replication_test

import (
	"context"
	"flag"
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const testGroup = 7

// TestMain runs at least four tests at a time, because they mostly wait for timeouts.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(max(4, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}

type testNode = replicationtest.Node

type testCluster struct {
	*replicationtest.Cluster
	t *testing.T
}

// startCluster starts in-memory nodes with map machines, by default with only testGroup, which n0 leads.
func startCluster(t *testing.T, options replicationtest.Options) testCluster {
	t.Helper()
	options.InMemory = true
	if options.Groups == nil {
		options.Groups = []uint32{testGroup}
	}
	if options.OpenStateMachine == nil {
		options.OpenStateMachine = replicationtest.OpenMapMachine
	}
	c := testCluster{replicationtest.Start(t, options), t}
	c.WaitUntilHealthy()
	return c
}

func useSmallLog(_ *testNode, options *replication.Options) {
	options.SegmentBytes, options.FlushLogBytes, options.RetainLogBytes, options.CacheBytes = 16<<10, 32<<10, 128<<10, 8<<10
}

// mapMachine is a MapMachine or a wrapper of one.
type mapMachine interface {
	Get(key string) string
	CopyState() replicationtest.MapState
}

func getMachine(node *testNode) *replicationtest.MapMachine {
	return node.Group(testGroup).StateMachine().(*replicationtest.MapMachine)
}

func getStatus(node *testNode) replication.GroupStatus {
	for _, status := range node.Host().Status() {
		if status.Group == testGroup {
			return status
		}
	}
	return replication.GroupStatus{}
}

// write sets a key through the current leader of group.
func (c testCluster) write(group uint32, key, value string) {
	c.t.Helper()
	c.WaitUntil("a write succeeds", func() bool {
		_, leader := c.WaitForLeader(group)
		_, err := leader.Propose(c.t.Context(), []byte(key+"="+value))
		if err != nil && !failure.IsTransient(err) {
			c.t.Fatal(err)
		}
		return err == nil
	})
}

// fillLog writes count kilobytes to 16 keys.
func (c testCluster) fillLog(group uint32, count int) {
	c.t.Helper()
	for i := range count {
		c.write(group, fmt.Sprint("fill", i%16), fmt.Sprint(i, strings.Repeat("x", 1024)))
	}
}

func (c testCluster) requireValue(node *testNode, key, expected string) {
	c.t.Helper()
	var group *replication.Group
	c.WaitUntil("node "+node.Name+" confirms a read", func() bool {
		group = node.Group(testGroup)
		return group != nil && group.ConfirmRead(c.t.Context()) == nil
	})
	if value := group.StateMachine().(mapMachine).Get(key); value != expected {
		c.t.Fatalf("node %s has %s=%q, expected %q", node.Name, key, value, expected)
	}
}

// requireConvergence waits until nodes have applied the same history of group.
func (c testCluster) requireConvergence(group uint32, nodes ...*testNode) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("the replicas of group %d are equal", group), func() bool {
		var states []replicationtest.MapState
		for _, node := range nodes {
			replica := node.Group(group)
			if replica == nil || replica.ConfirmRead(c.t.Context()) != nil {
				return false
			}
			states = append(states, replica.StateMachine().(mapMachine).CopyState())
			if !reflect.DeepEqual(states[0], states[len(states)-1]) {
				return false
			}
		}
		return true
	})
}

// requireNoService checks, for several election timeouts, that nodes neither confirm a read nor acknowledge a write.
func (c testCluster) requireNoService(nodes ...*testNode) {
	c.t.Helper()
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		for _, node := range nodes {
			ctx, cancel := context.WithTimeout(c.t.Context(), 200*time.Millisecond)
			readErr := node.Group(testGroup).ConfirmRead(ctx)
			_, writeErr := node.Group(testGroup).Propose(ctx, []byte("unexpected=1"))
			cancel()
			if readErr == nil || writeErr == nil {
				c.t.Fatalf("node %s served (read error %v, write error %v): %+v", node.Name, readErr, writeErr, getStatus(node))
			}
		}
	}
}

// waitForAnswer repeats call while it fails with a transient error, and returns its last error.
func (c testCluster) waitForAnswer(call func() error) (err error) {
	c.t.Helper()
	c.WaitUntil("the call has a definite result", func() bool {
		err = call()
		return !failure.IsTransient(err)
	})
	return err
}

func (c testCluster) changeMembers(action replication.MemberAction, node *testNode) {
	c.t.Helper()
	if err := c.waitForAnswer(func() error {
		leader, _ := c.WaitForLeader(testGroup)
		return replication.ChangeMembers(c.t.Context(), c.Pool, leader.Address, testGroup, replication.MemberChange{Action: action, Node: node.Name})
	}); err != nil {
		c.t.Fatal(err)
	}
}
