package lifecycle

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// maxPrepareCount limits the attempts of a start, each of which may lock the user's table.
	maxPrepareCount = 3
	// sinkStartTimeout is how long a start waits for the sinks. A reader starts one that it misses.
	sinkStartTimeout = 2 * time.Second
)

// Driver performs the steps of Operations.
type Driver struct {
	Topology *change.Topology
	// Prepare installs what the stores need before a start. It may be nil.
	Prepare func(ctx context.Context) error
	// CleanUp removes that from one store, unless the store's mode is not change.ModeStopped. It may be nil.
	CleanUp func(ctx context.Context, target change.Target) error
	// SaveLostWrites precedes each Reset that empties a sink. It may be nil.
	SaveLostWrites func(ctx context.Context, target change.Target) error
	// AlterTables runs the Script of a migration once, gives every table its columns, and returns Report.Migrations.
	// It returns Refused only if no table has changed.
	AlterTables func(ctx context.Context, operation *Operation) (migrations []byte, err error)
	// CompleteTables then builds the script's indexes, while the streams run again. Refused ends the migration.
	CompleteTables func(ctx context.Context, operation *Operation) error
	// Submit passes a Report to Split.Advance.
	Submit func(ctx context.Context, report Report) error
}

// RunStep performs the current step of operation and submits its Report. It retries every failure until ctx ends.
func (d *Driver) RunStep(ctx context.Context, operation Operation) {
	s := &step{Driver: d, operation: operation, errors: map[string]string{}}
	var report Report
	switch {
	case operation.Kind == KindStart:
		report = s.startSplit(ctx)
	case operation.Kind == KindRebuild:
		report = s.refillSinks(ctx)
	case operation.Kind == KindMigrate && !operation.IsDecided:
		report = s.alterTables(ctx)
	case operation.Kind == KindMigrate:
		report = s.completeMigration(ctx)
	case !operation.IsDecided:
		report = s.decideAtTotal(ctx)
	case operation.Kind == KindAbort:
		report = s.retryOnEach(ctx, d.Topology.Targets, s.stopStore)
	default:
		report = s.retryOnEach(ctx, d.Topology.Targets[1:1+len(d.Topology.Shards)], s.finishShard)
	}
	for ctx.Err() == nil {
		if err := s.submit(ctx, report); err == nil || failure.Is(err, failure.Superseded) {
			return
		}
		wait.Sleep(ctx, retryDelay)
	}
}

func (s *step) startSplit(ctx context.Context) Report {
	for attemptCount := 1; s.Prepare != nil; attemptCount++ {
		err := s.Prepare(ctx)
		if err == nil {
			break
		}
		if !failure.IsTransient(err) || attemptCount == maxPrepareCount || !wait.Sleep(ctx, retryDelay) {
			return Report{Outcome: OutcomeFailed, Error: err.Error()}
		}
	}
	return s.startStores(ctx)
}

func (s *step) startStores(ctx context.Context) Report {
	start := func(ctx context.Context, target change.Target) (Report, error) {
		return s.resetStore(ctx, target, change.Reset{Action: change.ActionStart, Migrations: s.Topology.Migrations})
	}
	if report := s.retryOnEach(ctx, s.Topology.Targets[:1], start); report.Outcome != OutcomeCompleted {
		return report
	}
	ctx, cancel := context.WithTimeout(ctx, sinkStartTimeout)
	defer cancel()
	return s.retryOnEach(ctx, s.Topology.Targets[1:], start)
}

// refillSinks empties the sinks. The total table is the rollback path and may own shards, so it is corrected instead.
func (s *step) refillSinks(ctx context.Context) Report {
	targets := slices.DeleteFunc(slices.Clone(s.Topology.Targets), func(target change.Target) bool {
		return !slices.Contains(s.operation.Targets, target.Name)
	})
	return s.retryOnEach(ctx, targets, func(ctx context.Context, target change.Target) (Report, error) {
		return s.resetOrCancel(ctx, target, change.Reset{Discard: target.Log != change.TotalLog})
	})
}

func (s *step) decideAtTotal(ctx context.Context) Report {
	reset := change.Reset{Action: change.ActionStop}
	if s.operation.Kind == KindFinish {
		reset.Action = change.ActionFinish
	}
	return s.retryOnEach(ctx, s.Topology.Targets[:1], func(ctx context.Context, total change.Target) (Report, error) {
		if report, err := s.resetOrCancel(ctx, total, reset); err != nil || report.Outcome != OutcomeCompleted {
			return report, err
		}
		state, err := total.Sink.GetState(ctx)
		if err != nil {
			return Report{}, err
		}
		return Report{Outcome: OutcomeDecided, Owners: state.ListOwners()}, nil
	})
}

// stopStore does not depend on any other store, so the source is released even while a sink is down.
func (s *step) stopStore(ctx context.Context, target change.Target) (Report, error) {
	reset := change.Reset{Action: change.ActionStop, Discard: target.Log != change.TotalLog, Owners: s.operation.Owners}
	report, err := s.applyDecision(ctx, target, reset)
	if err != nil || report.Outcome != OutcomeCompleted {
		return report, err
	}
	if target.Log != change.NoLog {
		err = s.Topology.GetStore(target.Log).ReleaseLog(ctx)
	}
	if err == nil && s.CleanUp != nil {
		err = s.CleanUp(ctx, target)
	}
	return report, err
}

// finishShard is refused only until the shard has its Release, or has aborted a fence that nothing will confirm.
func (s *step) finishShard(ctx context.Context, target change.Target) (Report, error) {
	return s.applyDecision(ctx, target, change.Reset{Action: change.ActionFinish})
}

// applyDecision is resetStore for a decided command. It fails the command if the store refuses it because a recovery
// has moved a write side since the decision, which no retry would undo.
func (s *step) applyDecision(ctx context.Context, target change.Target, reset change.Reset) (Report, error) {
	report, refusal := s.resetStore(ctx, target, reset)
	if _, isRecoverable := target.Sink.(change.Recoverable); !isRecoverable || !failure.Is(refusal, failure.Refused) {
		return report, refusal
	}
	state, err := target.Sink.GetState(ctx)
	if err == nil && slices.ContainsFunc(s.operation.Owners, func(decided change.Ownership) bool {
		shard := state.FindShard(decided.Shard)
		return shard != nil && !shard.Recovery.IsUnconfirmed && shard.Epoch >= decided.Epoch &&
			(change.OwnerLog(shard.Shard, shard.Epoch) == change.TotalLog) == (s.operation.Kind == KindFinish)
	}) {
		return Report{Outcome: OutcomeFailed, Error: target.Name + ": after a recovery, " + refusal.Error()}, nil
	}
	return report, refusal
}

// resetStore commits reset once, however often it is called.
func (s *step) resetStore(ctx context.Context, target change.Target, reset change.Reset) (Report, error) {
	reset.Generation = s.operation.Generation
	if reset.Discard && s.SaveLostWrites != nil {
		if err := s.SaveLostWrites(ctx, target); err != nil {
			return Report{}, fmt.Errorf("save the writes that the write side has lost: %w", err)
		}
	}
	if err := target.Sink.Reset(ctx, &reset); !failure.Is(err, failure.Superseded) {
		return Report{Outcome: OutcomeCompleted}, err
	}
	return s.readOutcome(ctx, target, reset.Action)
}

// resetOrCancel is resetStore for a reset that the store may refuse. Another copy of the reset may still be on its way,
// so the command fails only after the store has promised to reject that too.
func (s *step) resetOrCancel(ctx context.Context, target change.Target, reset change.Reset) (Report, error) {
	report, refusal := s.resetStore(ctx, target, reset)
	if !failure.Is(refusal, failure.Refused) {
		return report, refusal
	}
	err := target.Sink.Reset(
		ctx,
		&change.Reset{Action: change.ActionCancel, Generation: s.operation.getCancelGeneration()},
	)
	if err == nil || failure.Is(err, failure.Superseded) {
		report, err = s.readOutcome(ctx, target, reset.Action)
	}
	if report.Outcome == OutcomeSuperseded {
		report = Report{Outcome: OutcomeFailed, Error: target.Name + ": " + refusal.Error()}
	}
	return report, err
}

// readOutcome tells whether a store that rejects the operation's generation has applied action. If not, an earlier
// Driver has cancelled it, or the controller has lost commands that the store has seen.
func (s *step) readOutcome(ctx context.Context, target change.Target, action change.Action) (Report, error) {
	state, err := target.Sink.GetState(ctx)
	if err != nil {
		return Report{}, err
	}
	seen, generation := state.GetLifecycle(), s.operation.Generation
	var isApplied bool
	switch action {
	case change.ActionStart, change.ActionStop:
		isApplied = seen.SplitGeneration == generation && (seen.Mode == change.ModeStopped) == (action == change.ActionStop)
	case change.ActionFinish:
		isApplied = seen.Mode == change.ModeFinished
	default:
		isApplied = seen.CommandGeneration == generation
	}
	if isApplied {
		return Report{Outcome: OutcomeCompleted}, nil
	}
	return Report{Outcome: OutcomeSuperseded, SeenGeneration: seen.CommandGeneration}, nil
}
