package splitter

import (
	"context"
	"crypto/rand"
	"math"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	reissueInterval = 3 * time.Second
	reissueDetail   = "repeated after a recovery"
)

// reissueLostCommands repeats a command that a recovery of the controller or of a store has lost (R13).
// Otherwise the streams could stay stopped while shards take writes, or while copies answer.
func (s *Service) reissueLostCommands(ctx context.Context) {
	for wait.Sleep(ctx, reissueInterval) {
		intent := s.getState()
		if !intent.IsStarted {
			s.confirmEmptyTables(ctx)
			intent = s.getState()
		}
		// Without a split, no lease is assigned.
		hasOtherCoordinator := intent.IsStarted && intent.Leases[controller.CoordinatorLease].Node != s.NodeName
		if intent.Revision == 0 || hasOtherCoordinator || intent.GetOperation() != nil {
			continue
		}
		if err := s.reissueLostCommand(ctx, intent); err != nil && ctx.Err() == nil {
			s.Logger.Info("a command was not repeated", "error", err)
		}
	}
}

func (s *Service) reissueLostCommand(ctx context.Context, intent *controller.State) error {
	// The migrations come first, because a start would let the streams project rows with the older schema.
	operation := s.findLostMigrations(ctx, intent)
	if operation == nil {
		states := s.pollStates(ctx)
		operation = &lifecycle.Operation{Kind: intent.FindLostCommand(states, s.Cluster.Shards)}
		if operation.Kind == "" {
			if operation = s.findLostShardMigration(ctx, intent); operation == nil {
				return nil
			}
		}
		if operation.Kind == lifecycle.KindAbort {
			if err := s.checkSourceIsNotErased(ctx, intent, states); err != nil {
				return err
			}
		}
		// Without metadata on the source, nothing proves that the shards belong to it.
		isFirstStart := operation.Kind == lifecycle.KindStart && !intent.IsStarted && states[0].GetLifecycle().SplitGeneration == 0
		if isFirstStart && s.Hooks.CheckStart != nil {
			if err := s.Hooks.CheckStart(ctx); err != nil {
				return err
			}
		}
	}
	if err := s.checkClaim(ctx, intent, math.MaxInt64); err != nil {
		return err
	}
	if intent.IsStarted && s.Hooks.CheckClaim != nil {
		if err := s.checkClaimWithTimeout(ctx, claimTimeout); failure.Is(err, failure.Refused) {
			return err
		}
	}
	if operation.Kind != lifecycle.KindMigrate && s.Schema.GetLatest().GetRevision() > intent.SchemaRevision {
		return nil // The claim had migrations, which the next call repeats first.
	}
	// The controller refuses this generation if a command has begun since intent.
	operation.ID, operation.Generation = rand.Text(), intent.LastGeneration
	return s.submit(ctx, controller.Command{BeginOperation: operation}, s.NodeName, string(operation.Kind), reissueDetail)
}

// checkSourceIsNotErased precedes a start or an abort, which would erase the sinks of a split that only they remember.
// states is a result of pollStates.
func (s *Service) checkSourceIsNotErased(ctx context.Context, intent *controller.State, states []*change.State) error {
	// The erased tables of the built-in store stay unconfirmed.
	if s.Hooks.CheckStart == nil || intent.SplitGeneration != 0 || states[0] == nil || states[0].GetLifecycle().SplitGeneration != 0 {
		return nil
	}
	var sinks []orphanedSink
	for index, state := range states {
		target := &s.Topology.Targets[index]
		if state != nil && target.Log == change.NoLog && state.GetLifecycle().SplitGeneration != 0 {
			sinks = append(sinks, orphanedSink{target, state})
		}
	}
	for index, target := range s.Topology.Targets {
		// A new cluster's combined copy need not exist yet, and Hooks.CheckStart names that cause.
		if states[index] == nil && target.Log == change.NoLog && (target.IsProjected || len(sinks) > 0) {
			return failure.New(failure.Unavailable, "%s does not answer, and may have rows that the source lacks", target.Name)
		}
	}
	return s.protectOrphanedSinks(ctx, sinks)
}

// pollStates returns the state of each target, or nil for one that does not answer.
func (s *Service) pollStates(ctx context.Context) []*change.State {
	ctx, cancel := context.WithTimeout(ctx, reissueInterval)
	defer cancel()
	return mapParallel(s.Topology.Targets, func(target change.Target) *change.State {
		state, err := change.PollState(ctx, target.Sink)
		if err != nil {
			return nil
		}
		return state
	})
}

// findLostMigrations returns the operation that gives the controller the migrations which only nodes have, or nil.
func (s *Service) findLostMigrations(ctx context.Context, intent *controller.State) *lifecycle.Operation {
	ctx, cancel := context.WithTimeout(ctx, reissueInterval)
	defer cancel()
	_ = s.Schema.AdoptMigrations(intent.Migrations) // The node stops at the same error.
	mapParallel(intent.ListNodes(s.Cluster), func(node controller.NodeRecord) error {
		migrations, err := s.fetchMigrations(ctx, node)
		if err != nil {
			return err
		}
		return s.Schema.AdoptMigrations(migrations) // A node whose history diverges from the controller's stops.
	})
	latest := s.Schema.GetLatest()
	if latest.GetRevision() <= intent.SchemaRevision {
		return nil
	}
	return &lifecycle.Operation{
		Kind: lifecycle.KindMigrate, Migrations: latest.EncodeMigrations(), SchemaRevision: latest.GetRevision(),
	}
}

// findLostShardMigration returns the operation that gives the shards the source's definition, or nil.
// One that has failed is not repeated for the same loss.
func (s *Service) findLostShardMigration(ctx context.Context, intent *controller.State) *lifecycle.Operation {
	if !intent.IsStarted || s.Hooks.Migrator == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reissueInterval)
	defer cancel()
	switch {
	case s.Hooks.Migrator.HasDueRequest(ctx):
	case !s.Hooks.Migrator.HasOutdatedShard(ctx):
		s.shardMigration = nil
		return nil
	case s.shardMigration != nil && intent.FindFailure(s.shardMigration.ID) != nil:
		return nil
	}
	s.shardMigration = &lifecycle.Operation{Kind: lifecycle.KindMigrate, Script: new(""), SchemaRevision: intent.SchemaRevision + 1}
	return s.shardMigration
}

// repeatLostMigrations returns the controller's state once that has an active command, or every node's migrations.
func (s *Service) repeatLostMigrations(ctx context.Context) (*controller.State, error) {
	if s.Hooks.CheckClaim != nil {
		// The claim may have migrations that every node has lost. The command itself reports a source that does not answer.
		_ = s.checkClaimWithTimeout(ctx, 0)
	}
	for {
		description, err := s.Controller.Describe(ctx, 0)
		if err != nil {
			return nil, err
		}
		intent := description.State
		operation := s.findLostMigrations(ctx, intent)
		if operation == nil || intent.GetOperation() != nil {
			return intent, nil
		}
		if err := s.runOperation(ctx, *operation, s.NodeName, reissueDetail); err != nil {
			return nil, err
		}
	}
}
