package splitter

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

// The checks in this file only give an early and clear refusal. The stores decide when the command reaches them.

func (s *Service) serveStart(ctx context.Context, principal string, _ admin.Empty) (admin.Empty, error) {
	intent, err := s.repeatLostMigrations(ctx)
	if err != nil {
		return admin.Empty{}, err
	}
	if intent.IsStarted {
		// A new generation is needed only if the controller has lost a start or an abort that the stores have seen.
		states := s.pollStates(ctx)
		if total := states[0]; total == nil || total.CheckGeneration(intent.SplitGeneration) == nil &&
			intent.FindLostCommand(states, s.Cluster.Shards) != lifecycle.KindStart {
			return admin.Empty{}, s.repeatPreparation(ctx)
		}
	} else if intent.GetOperation() == nil && s.Hooks.CheckStart != nil {
		if err := s.checkSourceIsNotErased(ctx, intent, s.pollStates(ctx)); err != nil {
			return admin.Empty{}, err
		}
		if err := s.Hooks.CheckStart(ctx); err != nil {
			return admin.Empty{}, err
		}
	}
	return admin.Empty{}, s.runOperation(ctx, lifecycle.Operation{Kind: lifecycle.KindStart}, principal, "")
}

// repeatPreparation gives the stores of a running split what the source has gained since the start.
func (s *Service) repeatPreparation(ctx context.Context) error {
	if s.Hooks.Prepare == nil {
		return nil
	}
	return s.Hooks.Prepare(ctx)
}

func (s *Service) serveRebuild(ctx context.Context, principal, name string) (admin.Empty, error) {
	targets, err := s.findTargets(name)
	if err != nil {
		return admin.Empty{}, err
	}
	if s.isWaitingForEmptySinks(ctx) {
		return admin.Empty{}, s.discardSinks(ctx, principal, name, targets)
	}
	_, coordinator, err := s.requireCoordinator(ctx)
	if err != nil {
		return admin.Empty{}, err
	}
	defer coordinator.Refresh(ctx)
	checkContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := forEachTarget(targets, func(target change.Target) error {
		state, err := target.Sink.GetState(checkContext)
		if err == nil &&
			!slices.ContainsFunc(state.Shards, func(shard change.ShardState) bool { return !state.Owns(&shard) }) {
			return failure.New(failure.Refused, "it is the write side, so there is nothing to refill it from")
		}
		return err
	}); err != nil {
		return admin.Empty{}, err
	}
	if err := requireSavedWrites(ctx, targets, repairWaitTimeout); err != nil {
		return admin.Empty{}, err
	}
	if err := s.saveBeforeRebuild(ctx, targets, coordinator.GetPacer()); err != nil {
		return admin.Empty{}, err
	}
	operation := lifecycle.Operation{Kind: lifecycle.KindRebuild}
	for _, target := range targets {
		operation.Targets = append(operation.Targets, target.Name)
	}
	return admin.Empty{}, s.runOperation(ctx, operation, principal, name)
}

func (s *Service) serveAbort(ctx context.Context, principal string, _ admin.Empty) (admin.Empty, error) {
	if active := s.getState().GetOperation(); active == nil || active.Kind != lifecycle.KindAbort {
		if err := s.requireTotalOwnsAll(ctx); err != nil {
			return admin.Empty{}, err
		}
		// Without a split, no repair would run.
		if s.getState().IsStarted {
			if err := requireSavedWrites(ctx, s.Topology.Targets, repairWaitTimeout); err != nil {
				return admin.Empty{}, err
			}
		}
	}
	return admin.Empty{}, s.runOperation(ctx, lifecycle.Operation{Kind: lifecycle.KindAbort}, principal, "")
}

func (s *Service) serveFinish(ctx context.Context, principal string, _ admin.Empty) (admin.Empty, error) {
	intent, err := s.requireStarted(ctx)
	if err != nil {
		return admin.Empty{}, err
	}
	if intent.MayLackCopiedRows && !intent.IsFinished && intent.GetOperation() == nil {
		return admin.Empty{}, failure.New(failure.Refused,
			"the shards were filled by an earlier release, which could lose copied rows: run `tablesplit verify` first")
	}
	state, err := s.readTotalState(ctx)
	if err != nil {
		return admin.Empty{}, err
	}
	var remaining []int
	for i := range state.Shards {
		if shard := &state.Shards[i]; state.Owns(shard) {
			remaining = append(remaining, shard.Shard)
		}
	}
	if len(remaining) > 0 {
		return admin.Empty{}, failure.New(failure.Refused,
			"the total table is still the write side of %s: run `tablesplit cutover` first", admin.DescribeShards(remaining))
	}
	return admin.Empty{}, s.runOperation(ctx, lifecycle.Operation{Kind: lifecycle.KindFinish}, principal, "")
}

func (s *Service) readTotalState(ctx context.Context) (*change.State, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return s.Topology.Total.GetState(ctx)
}

func (s *Service) requireTotalOwnsAll(ctx context.Context) error {
	state, err := s.readTotalState(ctx)
	if err != nil {
		return err
	}
	var moved []int
	for i := range state.Shards {
		if shard := &state.Shards[i]; !state.Owns(shard) || shard.Fence != 0 {
			moved = append(moved, shard.Shard)
		}
	}
	if len(moved) > 0 && state.GetLifecycle().Mode == change.ModeFinished {
		return state.CheckHandoff(0, false)
	} else if len(moved) > 0 {
		return failure.New(failure.Refused, "the total table is not the write side of %s: run `tablesplit rollback` first",
			admin.DescribeShards(moved))
	}
	return nil
}
