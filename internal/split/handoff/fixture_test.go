package handoff

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	shardCount = 64
	// commitLatency is the virtual time of one Handoff or DeliverRelease.
	commitLatency = 2 * time.Millisecond
)

// probe is a store as the driver and the resolver reach it.
type probe struct {
	*memorystore.Store
	fixture          *fixture
	isDown, isPaused atomic.Bool
	callCount        atomic.Int64
}

func (p *probe) waitUntilUp(ctx context.Context, latency time.Duration) {
	p.callCount.Add(1)
	if latency > 0 {
		wait.Sleep(ctx, latency)
	}
	for p.isDown.Load() && wait.Sleep(ctx, 10*time.Millisecond) {
	}
}

func (p *probe) GetState(ctx context.Context) (*change.State, error) {
	p.waitUntilUp(ctx, 0)
	return p.Store.GetState(ctx)
}

func (p *probe) Handoff(ctx context.Context, steps []change.Handoff) ([]change.Ownership, error) {
	p.waitUntilUp(ctx, commitLatency+time.Duration(len(steps))*p.fixture.stepLatency)
	p.fixture.beforeStep(steps[0])
	return p.Store.Handoff(context.WithoutCancel(ctx), steps)
}

func (p *probe) DeliverRelease(ctx context.Context, released []change.Ownership) error {
	p.waitUntilUp(ctx, commitLatency)
	return p.Store.DeliverRelease(ctx, released)
}

// fixture is a running split in virtual time. A key is one byte, which is its shard.
type fixture struct {
	*testing.T
	cluster *memorystore.Cluster
	// topology has the probes.
	topology    *change.Topology
	probes      map[string]*probe
	goroutines  sync.WaitGroup
	stopReaders context.CancelFunc
	// beforeStep runs just before the old owner commits a call's steps.
	beforeStep func(first change.Handoff)
	// stepLatency is the virtual time that each step adds to its call.
	stepLatency time.Duration
}

func runWithFixture(t *testing.T, test func(f *fixture)) { runWithShards(t, shardCount, test) }

func runWithShards(t *testing.T, shardCount int, test func(f *fixture)) {
	bubble.Test(t, func(t *testing.T) {
		f := &fixture{T: t, probes: map[string]*probe{}, beforeStep: func(change.Handoff) {}}
		t.Cleanup(f.goroutines.Wait)
		f.cluster = memorystore.NewCluster(shardCount, 1, memorystore.Options{ComputeShard: func(key []byte) int { return int(key[0]) }})
		var stores []change.Store
		for i, store := range f.cluster.ListStores() {
			probe := &probe{Store: store, fixture: f}
			f.probes[f.cluster.Topology.Targets[i].Name], stores = probe, append(stores, probe)
		}
		f.topology = change.NewTopology(stores[0], stores[1:shardCount+1], nil)
		test(f)
	})
}

// startReaders starts the readers of the total table's log and of the first shardLogCount shards' logs.
func (f *fixture) startReaders(shardLogCount int) {
	var ctx context.Context
	ctx, f.stopReaders = context.WithCancel(f.Context())
	for log := change.TotalLog; int(log) < shardLogCount; log++ {
		reader := stream.NewReader(stream.Options{Topology: f.cluster.Topology, Log: log, IsPaused: func(name string) bool { return f.probes[name].isPaused.Load() }})
		f.goroutines.Go(func() { _ = reader.Run(ctx) })
	}
	synctest.Wait()
}

func (f *fixture) copyRows() {
	ctx, cancel := context.WithTimeout(f.Context(), time.Second)
	defer cancel()
	_ = backfill.NewCoordinator(backfill.Options{Topology: f.cluster.Topology, Logger: slog.New(slog.DiscardHandler)}).Run(ctx)
}

func (f *fixture) startSplit() {
	f.startReaders(len(f.topology.Shards))
	f.copyRows()
}

func (f *fixture) require(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// write fails unless the shard's write side accepts a write within timeout, and returns its epoch.
func (f *fixture) write(shard int, timeout time.Duration) uint32 {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	defer cancel()
	result, err := f.cluster.Write(ctx, &change.Write{Operation: change.OperationPut, Key: []byte{byte(shard)}})
	f.require(err)
	return result.Version.Epoch
}

func (f *fixture) run(request Request) Result {
	f.Helper()
	result, err := Run(f.Context(), f.topology, request)
	f.require(err)
	return result
}

func (f *fixture) getHead(log change.LogID) uint64 {
	state, err := f.cluster.GetStore(log).GetState(f.Context())
	f.require(err)
	return state.Head
}
