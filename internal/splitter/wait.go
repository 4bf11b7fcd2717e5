package splitter

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/admin"
	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/controller"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/wait"
)

func (s *Service) serveWait(ctx context.Context, _ string, until admin.Condition) (admin.Empty, error) {
	if until != admin.UntilCopied && until != admin.UntilCaughtUp {
		return admin.Empty{}, failure.New(failure.Invalid, "the condition is %q, and must be copied or caught-up", until)
	}
	if err := s.waitUntilNoOperation(ctx); err != nil {
		return admin.Empty{}, err
	}
	if _, err := s.requireStarted(ctx); err != nil {
		return admin.Empty{}, err
	}
	return admin.Empty{}, s.runWhileValid(ctx, refuseAborted, func(ctx context.Context) error {
		if until == admin.UntilCaughtUp {
			if err := s.waitUntilCaughtUp(ctx); err != nil {
				return err
			}
		}
		return s.waitUntilCopied(ctx)
	})
}

func refuseAborted(state *controller.State) error {
	if !state.IsStarted {
		return failure.New(failure.Refused, "the split was aborted")
	}
	return nil
}

// waitUntilCopied returns after one pass finds every sink complete.
func (s *Service) waitUntilCopied(ctx context.Context) error {
	for {
		var incomplete atomic.Pointer[change.Target]
		if err := forEachTarget(s.Topology.Targets, func(target change.Target) error {
			state, err := target.Sink.GetState(ctx)
			if err == nil && !state.IsComplete() {
				incomplete.Store(&target)
			}
			return err
		}); err != nil || incomplete.Load() == nil {
			return err
		}
		// Polling one sink until it is complete keeps the cost independent of the shard count.
		for isComplete := false; !isComplete; {
			if !wait.Sleep(ctx, pollInterval) {
				return ctx.Err()
			}
			state, err := incomplete.Load().Sink.GetState(ctx)
			if err != nil {
				return err
			}
			isComplete = state.IsComplete()
		}
	}
}

// waitUntilCaughtUp returns once every sink has passed what either side of each shard had at the call.
func (s *Service) waitUntilCaughtUp(ctx context.Context) error {
	heads := make([]change.Version, s.Cluster.Shards)
	var mutex sync.Mutex
	stores := slices.DeleteFunc(slices.Clone(s.Topology.Targets), func(target change.Target) bool { return target.Log == change.NoLog })
	if err := forEachTarget(stores, func(target change.Target) error {
		state, err := target.Sink.GetState(ctx)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for i := range state.Shards {
			if checkpoint := state.GetCheckpoint(&state.Shards[i]); heads[state.Shards[i].Shard].Less(checkpoint) {
				heads[state.Shards[i].Shard] = checkpoint
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return forEachTarget(s.Topology.Targets, func(target change.Target) error {
		versions := make([]change.ShardVersion, len(target.Shards))
		for i, shard := range target.Shards {
			versions[i] = change.ShardVersion{Shard: shard, Version: heads[shard]}
		}
		if _, err := target.Sink.WaitState(ctx, versions); err != nil {
			return err
		}
		return change.WaitUntilStored(ctx, target.Sink, math.MaxInt64, versions...)
	})
}
