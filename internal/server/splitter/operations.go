package splitter

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
)

const (
	// blockedTimeout is how long the operator's command waits for an operation that keeps failing at some store.
	blockedTimeout = 20 * time.Second
	// versionTimeout covers the moment that a new cluster needs to reach the newest version.
	versionTimeout = 3 * time.Second
)

const lostCommandMessage = "the stores have seen a later command, which the controller has lost: check `tablesplit status`"

// hasLostLaterCommand reports whether the command of generation is from a backup that lacks the one of seenGeneration.
func hasLostLaterCommand(state *controller.State, generation, seenGeneration uint64) bool {
	return generation < state.RevisionJump.To && seenGeneration > state.LastGeneration
}

// cleanUpStore implements lifecycle.Driver.CleanUp.
func (s *Service) cleanUpStore(ctx context.Context, target change.Target) error {
	if s.Hooks.CleanUp != nil {
		if err := s.Hooks.CleanUp(ctx, target); err != nil {
			return err
		}
	}
	if !s.Controller.Version().IsActive(clusterversion.V5) {
		return nil
	}
	return recovery.RecordAbortEpoch(ctx, &target)
}

// newOperationJob returns the coordinator's job for the current step of operation.
func (s *Service) newOperationJob(topology *change.Topology, operation lifecycle.Operation) job {
	driver := &lifecycle.Driver{
		Topology: topology, Prepare: s.Hooks.Prepare, CleanUp: s.cleanUpStore, SaveLostWrites: s.saveBeforeReset,
		AlterTables: s.alterTables, CompleteTables: s.completeTables,
	}
	driver.Submit = func(ctx context.Context, report lifecycle.Report) error {
		if report.Outcome == lifecycle.OutcomeSuperseded {
			description, err := s.Controller.Describe(ctx, 0)
			if err != nil {
				return err
			}
			// A command from before the controller lost commands must not be renewed to act on a later split (R14).
			if hasLostLaterCommand(description.State, report.Generation, report.SeenGeneration) {
				report.Outcome, report.Error = lifecycle.OutcomeFailed, lostCommandMessage
			}
		}
		report.AdoptsColumns = operation.Kind == lifecycle.KindAbort
		command := controller.Command{AdvanceOperation: &report}
		if report.Outcome == lifecycle.OutcomeFailed {
			command.Event = controller.NewEvent(s.NodeName, string(operation.Kind)+" failed", report.Error)
		}
		return s.Controller.Submit(ctx, command)
	}
	stepNumber := 2 * operation.Generation
	if operation.IsDecided {
		stepNumber++
	}
	return job{term: stepNumber, run: func(ctx context.Context) { driver.RunStep(ctx, operation) }}
}

// runOperation records a command in the controller, unless it is already there, and waits for its end.
// The coordinator performs it, so it completes whatever happens to the caller or to this node.
func (s *Service) runOperation(ctx context.Context, operation lifecycle.Operation, principal, detail string) error {
	versionContext, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	_ = s.Controller.Version().WaitUntilActive(versionContext, clusterversion.Newest) // An upgrade may be unfinished.
	description, err := s.Controller.Describe(ctx, 0)
	if err == nil {
		err = s.checkClaim(ctx, description.State, claimTimeout)
	}
	if err != nil {
		return err
	}
	active := description.State.GetOperation()
	isSameKind := active != nil && active.Kind == operation.Kind
	if isSameKind && slices.Equal(active.Targets, operation.Targets) && operation.Kind != lifecycle.KindMigrate {
		return s.waitForOperation(ctx, active.ID, description.State.FindFailure(active.ID) == nil)
	}
	if !operation.IsRequestID {
		operation.ID = rand.Text()
	} else if slices.Contains(description.State.RequestIDs, operation.ID) {
		return s.waitForOperation(ctx, operation.ID, true)
	}
	if isSameKind && operation.Kind == lifecycle.KindMigrate {
		// The client repeats its request, which then waits for that migration and is planned on its result.
		return failure.New(failure.Unavailable, "another migration was first")
	}
	operation.Generation = description.State.LastGeneration
	begin := controller.Command{BeginOperation: &operation}
	if err := s.submit(ctx, begin, principal, string(operation.Kind), detail); err != nil {
		return err
	}
	return s.waitForOperation(ctx, operation.ID, true)
}

// waitForOperation returns when the operation with id has ended, or has been blocked for blockedTimeout.
// reportsFailure is false for an abort that joins the undoing of a failed start.
func (s *Service) waitForOperation(ctx context.Context, id string, reportsFailure bool) error {
	var blocked <-chan time.Time
	for {
		state, changed := s.Controller.GetState()
		var err error
		if reportsFailure {
			err = state.FindFailure(id)
		}
		operation := state.FindOperation(id)
		switch {
		case operation == nil:
			return err
		case operation.LastError == "":
			blocked = nil
		case blocked == nil:
			blocked = time.After(blockedTimeout)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-blocked:
			return errors.Join(err, failure.New(failure.Halted, "%s", describeOperation(operation)))
		case <-time.After(storeTimeout):
			// Without the controller, no step can end.
			if _, err := s.Controller.Describe(ctx, 0); err != nil {
				return err
			}
		}
	}
}

// waitUntilNoOperation returns once every command that the controller has recorded has ended.
func (s *Service) waitUntilNoOperation(ctx context.Context) error {
	if _, err := s.Controller.Describe(ctx, 0); err != nil {
		return err
	}
	for {
		state, changed := s.Controller.GetState()
		if state.GetOperation() == nil {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func describeOperation(operation *lifecycle.Operation) string {
	text := "`tablesplit " + string(operation.Kind) + "` is not complete, and continues by itself"
	if operation.LastError != "" {
		text += "; it waits for " + operation.LastError
	}
	return text
}
