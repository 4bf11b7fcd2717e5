package rowstore

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/conformance"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const testShardCount = conformance.ShardCount

var testSchema = schema.Default()

// testCluster is three nodes that each host the total table and every shard.
type testCluster struct {
	*replicationtest.Cluster
	t        *testing.T
	ctx      context.Context
	router   *routing.Router
	topology *change.Topology

	mutex   sync.Mutex
	engines map[*rpc.Server]*Engine
}

func newTestOptions(t testing.TB) Options {
	return Options{
		Directory: "/rows", Schema: testSchema, ShardCount: testShardCount, MemoryBytes: 16 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFatal: func(err error) { t.Errorf("unexpected fatal error: %v", err) },
	}
}

func startCluster(t *testing.T, configure func(*Options), configureHost func(*replicationtest.Node, *replication.Options)) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx, engines: map[*rpc.Server]*Engine{}}
	t.Cleanup(func() {
		for _, engine := range c.engines {
			requireNoError(t, engine.Close())
		}
	})
	groups := []uint32{routing.TotalGroup}
	for shard := range testShardCount {
		groups = append(groups, routing.ShardGroup(shard))
	}
	c.Cluster = replicationtest.Start(t, replicationtest.Options{
		Groups: groups, InMemory: true,
		Configure: func(node *replicationtest.Node, hostOptions *replication.Options) {
			options := newTestOptions(t)
			options.FS, options.Directory = node.FS, filepath.Join(node.Directory, "rows")
			if configure != nil {
				configure(&options)
			}
			if configureHost != nil {
				configureHost(node, hostOptions)
			}
			engine, err := Open(options)
			requireNoError(t, err)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.engines[node.Server] = engine
		},
		OpenStateMachine: func(node *replicationtest.Node, group *replication.Group) (replication.StateMachine, error) {
			return c.getEngine(node).OpenStateMachine(group)
		},
		OnStart: func(node *replicationtest.Node) { c.getEngine(node).Register(node.Server, node.Host()) },
	})
	routes := routing.Routes{ShardCount: testShardCount, Groups: map[uint32][]routing.Replica{}}
	for i, group := range groups {
		for j := range c.Nodes {
			node := c.Nodes[(i+j)%len(c.Nodes)]
			routes.Groups[group] = append(routes.Groups[group], routing.Replica{Name: node.Name, Address: node.Address})
		}
	}
	c.router = routing.NewRouter(c.Pool, routes)
	var shards []change.Store
	for shard := range testShardCount {
		shards = append(shards, NewRemote(c.router, change.LogID(shard), testSchema))
	}
	c.topology = change.NewTopology(NewRemote(c.router, change.TotalLog, testSchema), shards, nil)
	c.WaitUntilHealthy()
	return c
}

func (c *testCluster) getEngine(node *replicationtest.Node) *Engine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.engines[node.Server]
}

func (c *testCluster) getTable(node *replicationtest.Node, log change.LogID) *table {
	return node.Group(routing.LogGroup(log)).StateMachine().(*table)
}

// stopNode stops a node and closes its engine, so that it can start again on the same disk.
func (c *testCluster) stopNode(node *replicationtest.Node) {
	engine, server := c.getEngine(node), node.Server
	node.Stop()
	requireNoError(c.t, engine.Close())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.engines, server)
}

func (c *testCluster) call(ctx context.Context, log change.LogID, method string, request, result wire.Message) error {
	body, err := c.router.Call(ctx, routing.LogGroup(log), method, wire.Marshal(request))
	if err != nil || result == nil {
		return err
	}
	return wire.Unmarshal(body, result)
}

func (c *testCluster) write(ctx context.Context, log change.LogID, write *change.Write) (result change.WriteResult, err error) {
	err = c.call(ctx, log, change.MethodWrite, write, &result)
	return result, err
}

func (c *testCluster) read(ctx context.Context, log change.LogID, read *change.Read) (result change.ReadResult, err error) {
	err = c.call(ctx, log, change.MethodRead, read, &result)
	return result, err
}

// collectTombstones raises the store's floors to its checkpoints, and waits until no replica has a tombstone.
func (c *testCluster) collectTombstones(log change.LogID) {
	store := c.topology.GetStore(log).(*remote)
	state, err := store.GetState(c.ctx)
	requireNoError(c.t, err)
	snapshots, err := state.ListSnapshots(nil, false)
	requireNoError(c.t, err)
	limits := versionList(change.ListTargets(snapshots))
	requireNoError(c.t, store.propose(c.ctx, commandRaiseFloors, &limits, nil))
	for _, node := range c.Nodes {
		replica := c.getTable(node, log)
		c.WaitUntil("the tombstones are collected on "+node.Name, func() bool {
			current, err := replica.confirmView(c.ctx)
			return err == nil && current.tombstoneCount == 0
		})
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
