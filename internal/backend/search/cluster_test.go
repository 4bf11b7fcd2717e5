package search

import (
	"context"
	"encoding/json"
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

// smallLimits makes a few hundred rows go through flushes and several tiers of merges.
// A query's time slice ends after each segment, so that it starts workers.
var smallLimits = limits{memtableRows: 16, segmentRows: 100, mergeFanIn: 3, checkpointInterval: time.Hour}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func openTestEngine(t testing.TB, options Options, sizes limits) *Engine {
	options.Logger = slog.New(slog.DiscardHandler)
	engine, err := Open(options)
	requireNoError(t, err)
	engine.limits = sizes
	return engine
}

// testCluster is three nodes that each host every partition.
type testCluster struct {
	*replicationtest.Cluster
	t      *testing.T
	ctx    context.Context
	router *routing.Router
	sinks  []change.Sink
}

func startCluster(t *testing.T, options Options) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx}
	var groups []uint32
	for partition := range options.PartitionCount {
		groups = append(groups, routing.SearchGroup(partition))
	}
	var engines sync.Map
	getEngine := func(server *rpc.Server) *Engine {
		engine, _ := engines.Load(server)
		return engine.(*Engine)
	}
	c.Cluster = replicationtest.Start(t, replicationtest.Options{
		Groups: groups, InMemory: true,
		Configure: func(node *replicationtest.Node, _ *replication.Options) {
			options := options
			options.FS, options.Directory = node.FS, filepath.Join(node.Directory, "index")
			engines.Store(node.Server, openTestEngine(t, options, smallLimits))
		},
		OpenStateMachine: func(node *replicationtest.Node, group *replication.Group) (replication.StateMachine, error) {
			return getEngine(node.Server).OpenStateMachine(group)
		},
		OnStart: func(node *replicationtest.Node) { getEngine(node.Server).Register(node.Server, node.Host()) },
	})
	definition, err := json.Marshal(options.Schema.Definition())
	requireNoError(t, err)
	routes := routing.Routes{Schema: definition, ShardCount: options.ShardCount, SearchPartitionCount: options.PartitionCount, Groups: map[uint32][]routing.Replica{}}
	for i, group := range groups {
		for j := range c.Nodes {
			node := c.Nodes[(i+j)%len(c.Nodes)]
			routes.Groups[group] = append(routes.Groups[group], routing.Replica{Name: node.Name, Address: node.Address})
		}
	}
	c.router = routing.NewRouter(c.Pool, routes)
	for partition := range groups {
		c.sinks = append(c.sinks, NewRemote(c.router, partition, options.Schema))
	}
	c.WaitUntilHealthy()
	return c
}

func (c *testCluster) readRow(ctx context.Context, read *change.Read) (result change.ReadResult, err error) {
	err = c.sinks[0].(*remote).callMethod(ctx, change.MethodRead, wire.Marshal(read), &result)
	return result, err
}

// collectTombstones raises each floor of partition 0 to its checkpoint.
func (c *testCluster) collectTombstones() {
	_, leader := c.WaitForLeader(routing.SearchGroup(0))
	checkpoints := versionList(leader.StateMachine().(*partition).copyState().ListCheckpoints())
	requireNoError(c.t, c.sinks[0].(*remote).callMethod(c.ctx, methodCommit, appendCommand(nil, commandCollect, &checkpoints), nil))
}

func (c *testCluster) cutPowerAndRestart() {
	c.CutPower(nil, c.Nodes...)
	for _, node := range c.Nodes {
		node.Start()
	}
	c.WaitUntilHealthy()
}

func TestSinkConformance(t *testing.T) {
	t.Parallel()
	conformance.RunSink(t, func(t *testing.T) conformance.Sink {
		table := schema.Default()
		c := startCluster(t, Options{Schema: table, ShardCount: conformance.ShardCount, PartitionCount: 1})
		sink := conformance.Sink{Sink: c.sinks[0], IsProjected: true, Read: c.readRow, CollectTombstones: c.collectTombstones}
		sink.Schema = table
		sink.Restart = func() conformance.Sink {
			c.cutPowerAndRestart()
			return sink
		}
		return sink
	})
}
