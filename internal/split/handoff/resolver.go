package handoff

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	resolverInterval = 100 * time.Millisecond
	// resolverTimeout is short, because writes are held while a Release is undelivered, and the next round tries again.
	resolverTimeout = time.Second
)

// shardResolver is what the resolver remembers about one shard.
type shardResolver struct {
	// isBusy is set while a goroutine works on the shard, so an unreachable shard delays no other.
	isBusy atomic.Bool
	// openEpoch is the latest epoch in which the shard's store is known to hold its Release.
	openEpoch atomic.Uint32
}

// RunResolver delivers each committed Release that its new owner lacks, until ctx ends. It covers a driver and a reader
// that both crash just after the Release. Any number of resolvers may run. Outside handoffs, it only polls the total table's State.
func RunResolver(ctx context.Context, topology *change.Topology) {
	resolvers := make([]shardResolver, len(topology.Shards))
	var group sync.WaitGroup
	defer group.Wait()
	for wait.Sleep(ctx, resolverInterval) {
		pollContext, cancel := context.WithTimeout(ctx, callTimeout)
		totalState, err := change.PollState(pollContext, topology.Total)
		cancel()
		if err != nil {
			continue
		}
		for _, view := range totalState.ListOwners() {
			// The total table has either released the shard, or applied the fence that precedes a Release to it.
			resolver := &resolvers[view.Shard]
			isOnShard := change.OwnerLog(view.Shard, view.Epoch) != change.TotalLog
			isUnresolved := isOnShard && (view.Fence != 0 || resolver.openEpoch.Load() != view.Epoch)
			if isUnresolved && resolver.isBusy.CompareAndSwap(false, true) {
				group.Go(func() {
					defer resolver.isBusy.Store(false)
					if resolveShard(ctx, topology, view) == nil {
						resolver.openEpoch.Store(view.Epoch)
					}
				})
			}
		}
	}
}

// resolveShard passes the later epoch, of the total table's view and the shard store's, to the side that lacks it.
func resolveShard(ctx context.Context, topology *change.Topology, totalView change.Ownership) error {
	ctx, cancel := context.WithTimeout(ctx, resolverTimeout)
	defer cancel()
	store := topology.Shards[totalView.Shard]
	state, err := store.GetState(ctx)
	if err != nil {
		return err
	}
	switch shardView := state.FindShard(totalView.Shard).Ownership; {
	case shardView.Epoch < totalView.Epoch:
		return store.DeliverRelease(ctx, []change.Ownership{totalView})
	case shardView.Epoch > totalView.Epoch:
		return topology.Total.DeliverRelease(ctx, []change.Ownership{shardView})
	default:
		return nil
	}
}
