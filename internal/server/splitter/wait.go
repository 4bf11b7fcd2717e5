package splitter

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

func (s *Service) serveWait(ctx context.Context, principal string, until admin.Condition) (admin.Empty, error) {
	if !until.IsValid() {
		return admin.Empty{}, failure.New(failure.Invalid, "the condition is %q, and must be %s", until, admin.ConditionNames)
	}
	if err := s.waitUntilNoOperation(ctx); err != nil {
		return admin.Empty{}, err
	}
	if _, err := s.requireStarted(ctx); err != nil {
		return admin.Empty{}, err
	}
	return admin.Empty{}, s.runWhileValid(ctx, refuseAborted, func(ctx context.Context) error {
		switch until {
		case admin.UntilReady:
			return s.waitUntilReady(ctx, principal)
		case admin.UntilCaughtUp:
			return s.waitUntilCaughtUp(ctx)
		default:
			return s.waitUntilCopied(ctx)
		}
	})
}

// waitUntilReady returns once a passed verify still counts after every sink has caught up.
func (s *Service) waitUntilReady(ctx context.Context, principal string) error {
	// A recovery that is over must void the last verify first.
	s.supervisor.Settle(ctx)
	for {
		verified, err := s.waitUntilVerified(ctx, principal)
		if err == nil {
			err = s.waitUntilCopied(ctx)
		}
		if err == nil {
			err = s.waitUntilCaughtUp(ctx)
		}
		if err == nil {
			err = s.waitUntilShardLogsAreRead(ctx)
		}
		if err != nil {
			return err
		}
		current, err := s.requireStarted(ctx)
		if err != nil || current.IsVerified() && current.Generation == verified.Generation {
			return err
		}
	}
}

// waitUntilVerified returns the first State with a passed verify. It starts a verification if the last one is void.
func (s *Service) waitUntilVerified(ctx context.Context, principal string) (*controller.State, error) {
	for {
		state, changed := s.Controller.GetState()
		switch {
		case state.IsVerified():
			return state, nil
		case state.LastVerify != nil:
			return nil, s.newDifferenceError(state)
		case !state.IsVerifying():
			err := refuseAborted(state)
			if err == nil {
				err = s.submit(ctx, controller.Command{BeginVerification: true}, principal, "begin verify", "")
			}
			if err != nil {
				return nil, err
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *Service) newDifferenceError(state *controller.State) error {
	var list strings.Builder
	if state.Verification != nil {
		for _, difference := range s.convertDifferences(state.Verification.Findings.Differences) {
			list.WriteString("\n" + difference.String())
		}
	}
	return failure.New(failure.Refused, "the last verify found %d differences: run `tablesplit verify --repair`%s",
		state.LastVerify.DifferenceCount, &list)
}

func refuseAborted(state *controller.State) error {
	if !state.IsStarted {
		return failure.New(failure.Refused, "the split was aborted")
	}
	return nil
}

// waitUntilCopied returns after one pass finds every sink complete.
func (s *Service) waitUntilCopied(ctx context.Context) error {
	return s.waitForSinks(ctx, func(state *change.State, _ []int) bool { return state.IsComplete() })
}

// waitForSinks returns after one pass finds that isDone holds for the state and the shards of every sink.
func (s *Service) waitForSinks(ctx context.Context, isDone func(state *change.State, shards []int) bool) error {
	for {
		var incomplete atomic.Pointer[change.Target]
		if err := forEachTarget(s.Topology.Targets, func(target change.Target) error {
			state, err := target.Sink.GetState(ctx)
			if err == nil && !isDone(state, target.Shards) {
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
			isComplete = isDone(state, incomplete.Load().Shards)
		}
	}
}

func (s *Service) waitUntilCaughtUp(ctx context.Context) error {
	if err := s.waitUntilHeadsPassed(ctx); err != nil {
		return err
	}
	// A restarted sink refuses reads until it is confirmed, although it may have every row.
	if err := s.waitForSinks(ctx, func(state *change.State, shards []int) bool {
		return state.IsComplete() && state.CheckCaughtUp(shards...) == nil
	}); err != nil {
		return err
	}
	// A chunk or a patch can complete its range with rows that are still held.
	return s.waitUntilHeadsPassed(ctx)
}

// waitUntilHeadsPassed returns once every sink has passed what either side of each shard had at the call.
func (s *Service) waitUntilHeadsPassed(ctx context.Context) error {
	heads := make([]change.Version, s.Cluster.Shards)
	var totalHead uint64
	var mutex sync.Mutex
	stores := slices.DeleteFunc(slices.Clone(s.Topology.Targets), func(target change.Target) bool { return target.Log == change.NoLog })
	if err := forEachTarget(stores, func(target change.Target) error {
		state, err := target.Sink.GetState(ctx)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if target.Log == change.TotalLog {
			totalHead = state.Head
		}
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
		if references := s.Topology.FindReferenceSink(&target); references != nil {
			if err := references.WaitUntilCurrent(ctx, totalHead); err != nil {
				return err
			}
		}
		return change.WaitUntilStored(ctx, target.Sink, math.MaxInt64, versions...)
	})
}
