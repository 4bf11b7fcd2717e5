package splitter

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// verificationRunner runs the verification behind the copy on the coordinator, whenever the controller's State
// asks for it, and keeps its progress there.
type verificationRunner struct {
	service *Service
	// current is nil between runs.
	current atomic.Pointer[verify.Incremental]
	// commandCount is the running `verify` commands. Their result replaces this verification's, so it waits for them.
	commandCount atomic.Int64
}

// run returns when ctx ends.
func (r *verificationRunner) run(ctx context.Context, topology *change.Topology, copier *backfill.Coordinator) {
	s := r.service
	for ctx.Err() == nil {
		state, changed := s.Controller.GetState()
		run, isFound := state.FindVerificationRun()
		isCoordinator := state.Leases[controller.CoordinatorLease].Node == s.NodeName
		if !isFound || !isCoordinator || state.SplitGeneration != topology.Generation {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		incremental := verify.NewIncremental(verify.IncrementalOptions{
			Options:    verify.Options{Topology: topology, Execute: s.tasks.executeVerify, Pacer: copier.GetPacer()},
			Checkpoint: *state.Verification, IsCopyIdle: copier.IsIdle,
			IsPaused:        func() bool { return len(s.getState().Paused) > 0 || r.commandCount.Load() > 0 },
			MaySkipReplicas: func() bool { return s.Controller.Version().IsActive(clusterversion.V4) },
			SaveCheckpoint: func(ctx context.Context, checkpoint verify.Checkpoint) error {
				record := &controller.VerificationRecord{Run: run, Checkpoint: checkpoint}
				return s.Controller.Submit(ctx, controller.Command{RecordVerification: record})
			},
		})
		r.current.Store(incremental)
		checkRun := func(current *controller.State) error { return current.CheckVerificationRun(run) }
		// An error means that the run has ended, and the next iteration finds its successor.
		_ = s.runWhileValid(ctx, checkRun, func(ctx context.Context) error {
			checkpoint, err := incremental.Run(ctx)
			if err != nil {
				return err
			}
			return r.recordResult(ctx, run, checkpoint)
		})
		r.current.Store(nil)
	}
}

// recordResult retries until ctx ends.
func (r *verificationRunner) recordResult(
	ctx context.Context, run controller.VerificationRun, checkpoint verify.Checkpoint,
) error {
	s := r.service
	// A recovery that the stores know of must void this verification before it counts (R13).
	s.supervisor.Settle(ctx)
	summary := s.summarizeReport(verify.Report{Findings: checkpoint.Findings, Duration: time.Since(checkpoint.StartTime)})
	record := &controller.VerificationRecord{Run: run, Checkpoint: checkpoint, Summary: &summary}
	blocksRollback := checkpoint.Findings.MayHaveTotalDifference() && !showsLostCopiedRows(s.getState(), &checkpoint.Findings)
	command := controller.Command{RecordVerification: record, SetTotalDifference: &blocksRollback}
	for {
		err := s.submit(ctx, command, s.NodeName, "verify", describeSummary(summary))
		if err == nil || !wait.Sleep(ctx, 10*pollInterval) {
			return err
		}
	}
}

func (r *verificationRunner) addCopiedRange(ctx context.Context, keyRange change.KeyRange) {
	if incremental := r.current.Load(); incremental != nil {
		incremental.AddCopiedRange(ctx, keyRange)
	}
}

// dependsOnRange reports whether the last verify, or the verification in progress, has read a part of keyRange.
func (r *verificationRunner) dependsOnRange(keyRange change.KeyRange) bool {
	// A run ends only after the State has all its progress, so the State is read second.
	if incremental := r.current.Load(); incremental != nil && incremental.HasAttempted(keyRange) {
		return true
	}
	state := r.service.getState()
	return state.LastVerify != nil || state.Verification != nil && state.Verification.Verified.Overlaps(keyRange)
}

func (r *verificationRunner) getLastError() string {
	if incremental := r.current.Load(); incremental != nil {
		if err := incremental.GetLastError(); err != nil {
			return err.Error()
		}
	}
	return ""
}
