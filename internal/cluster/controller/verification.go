package controller

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

// VerifyRecord is the result of a verify that began in Generation.
type VerifyRecord struct {
	Generation uint64              `json:"generation"`
	Summary    admin.VerifySummary `json:"summary"`
}

// VerificationRun identifies one coordinator's run of the verification behind the copy. Only that coordinator knows
// whether a range was copied again since it was read, so the progress of an earlier run is refused.
type VerificationRun struct {
	Generation        uint64 `json:"generation"`
	CommandGeneration uint64 `json:"command_generation"`
	CoordinatorTerm   uint64 `json:"coordinator_term"`
}

// VerificationRecord is the progress of the verification behind the copy. A Summary ends it.
type VerificationRecord struct {
	Run        VerificationRun      `json:"run"`
	Checkpoint verify.Checkpoint    `json:"checkpoint"`
	Summary    *admin.VerifySummary `json:"summary,omitempty"`
}

// IsVerifying reports whether the verification behind the copy has begun, and has no result yet.
func (i *Intent) IsVerifying() bool { return i.Verification != nil && i.LastVerify == nil }

// MayTotalDiffer reports whether the last verify left differences that are, or can be, in the total table's copy of a
// cut-over shard.
func (i *Intent) MayTotalDiffer() bool {
	if i.HasTotalDifference != nil {
		return *i.HasTotalDifference
	}
	return i.LastVerify != nil && !i.LastVerify.HasPassed
}

// clearRebuiltDifference clears HasTotalDifference if report completes a rebuild of the total table, which then stays
// incomplete until it has the shards' rows. A verify would need every other sink to answer.
func (i *Intent) clearRebuiltDifference(report *lifecycle.Report) {
	active := i.GetOperation()
	if i.HasTotalDifference != nil && active != nil && active.Kind == lifecycle.KindRebuild &&
		report.Outcome == lifecycle.OutcomeCompleted && slices.Contains(active.Targets, change.TotalLog.String()) {
		i.HasTotalDifference = new(false)
	}
}

// FindVerificationRun returns the run whose progress counts now. None does during an operation.
func (s *State) FindVerificationRun() (run VerificationRun, isFound bool) {
	run = VerificationRun{s.Generation, s.LastGeneration, s.Leases[CoordinatorLease].Term}
	return run, s.IsVerifying() && s.GetOperation() == nil
}

// CheckVerificationRun returns Superseded unless the progress of run counts now.
func (s *State) CheckVerificationRun(run VerificationRun) error {
	if current, isFound := s.FindVerificationRun(); !isFound || current != run {
		return failure.New(failure.Superseded, "the verification run %+v has ended", run)
	}
	return nil
}

// applyVerifyRecords stores the command's verify result or progress.
func (c *Command) applyVerifyRecords(state *State) error {
	if record := c.RecordVerify; record != nil {
		if err := state.CheckGeneration(record.Generation); err != nil {
			return err
		}
		state.LastVerify, state.Verification = &record.Summary, nil
	}
	if record := c.RecordVerification; record != nil {
		if err := state.CheckVerificationRun(record.Run); err != nil {
			return err
		}
		state.LastVerify, state.Verification = record.Summary, &record.Checkpoint
	}
	state.MayLackCopiedRows = state.MayLackCopiedRows && !state.IsVerified()
	if c.SetTotalDifference != nil {
		state.HasTotalDifference = c.SetTotalDifference
	}
	return nil
}

// voidVerify discards the last result. A verification that has no result yet starts again from the first key.
func (s *State) voidVerify() {
	isVerifying := s.IsVerifying()
	if s.Generation, s.LastVerify, s.Verification = s.Generation+1, nil, nil; isVerifying {
		s.beginVerification()
	}
}

func (s *State) beginVerification() {
	if s.IsStarted && s.LastVerify == nil && s.Verification == nil {
		s.Verification = &verify.Checkpoint{}
	}
}
