package splitter

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/admin"
	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/controller"
	"github.com/tablesplit/tablesplit/internal/failure"
)

// indexReplacementTimeout is what a busy OpenSearch may take to create one partition's index and delete its previous one.
const indexReplacementTimeout = 4 * time.Second

// resetTargets empties targets. The total table is the rollback path and may own some shards, so it is corrected instead.
func (s *Service) resetTargets(ctx context.Context, targets []change.Target) error {
	return forEachTarget(targets, func(target change.Target) error {
		timeout := storeTimeout
		if target.IsProjected && s.Cluster.OpenSearch != nil {
			// OpenSearch replaces one index at a time, so each partition waits for the others. A repeated command would start over.
			timeout += time.Duration(s.Cluster.SearchPartitions) * indexReplacementTimeout
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return target.Sink.Reset(ctx, &change.Reset{Discard: target.Log != change.TotalLog})
	})
}

func (s *Service) serveRebuild(ctx context.Context, principal, name string) (admin.Empty, error) {
	targets, err := s.findTargets(name)
	if err != nil {
		return admin.Empty{}, err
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
		if err == nil && !slices.ContainsFunc(state.Shards, func(shard change.ShardState) bool { return !state.Owns(&shard) }) {
			return failure.New(failure.Refused, "it is the write side, so there is nothing to refill it from")
		}
		return err
	}); err != nil {
		return admin.Empty{}, err
	}
	if err := s.submit(checkContext, controller.Command{StartGeneration: true}, principal, "rebuild", name); err != nil {
		return admin.Empty{}, err
	}
	return admin.Empty{}, s.resetTargets(ctx, targets)
}

func (s *Service) serveAbort(ctx context.Context, principal string, _ admin.Empty) (admin.Empty, error) {
	if err := s.requireTotalOwnsAll(ctx); err != nil {
		return admin.Empty{}, err
	}
	if err := s.submit(ctx, controller.Command{SetStarted: new(false), StartGeneration: true}, principal, "abort", ""); err != nil {
		return admin.Empty{}, err
	}
	// The streams have stopped, so a sink that kept its rows would serve stale ones: the operator's disconnect must not cancel the reset.
	detached := context.WithoutCancel(ctx)
	s.waitForSplitters(detached, func(report *report) bool { return len(report.Readers) == 0 && report.Copy == nil })
	err := s.resetTargets(detached, slices.DeleteFunc(slices.Clone(s.Topology.Targets), func(target change.Target) bool { return target.Log == change.TotalLog }))
	if failure.Is(err, failure.Refused) {
		// A cutover was already under way, and a shard that it moved needs its reverse stream.
		restart := controller.Command{SetStarted: new(true)}
		return admin.Empty{}, errors.Join(err, s.submit(detached, restart, principal, "start", "a handoff overtook the abort"))
	}
	if err == nil {
		err = s.releaseLogs(ctx)
	}
	if err == nil && s.Hooks.CleanUp != nil {
		err = s.Hooks.CleanUp(ctx)
	}
	return admin.Empty{}, err
}

func (s *Service) requireTotalOwnsAll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	state, err := s.Topology.Total.GetState(ctx)
	if err != nil {
		return err
	}
	var moved []int
	for i := range state.Shards {
		if shard := &state.Shards[i]; !state.Owns(shard) || shard.Fence != 0 {
			moved = append(moved, shard.Shard)
		}
	}
	if len(moved) > 0 {
		return failure.New(failure.Refused, "the total table is not the write side of %s: run `tablesplit rollback` first", admin.DescribeShards(moved))
	}
	return nil
}

func (s *Service) releaseLogs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return forEachTarget(s.Topology.Targets, func(target change.Target) error {
		if target.Log == change.NoLog {
			return nil
		}
		return s.Topology.GetStore(target.Log).ReleaseLog(ctx)
	})
}
