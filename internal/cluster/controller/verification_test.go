package controller

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

func TestVerificationOfAnEndedRunIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		command       Command
		keepsProgress bool
	}{
		"void":           {Command{StartGeneration: true}, false},
		"rebuild":        {Command{BeginOperation: &lifecycle.Operation{Kind: lifecycle.KindRebuild}}, false},
		"verify command": {Command{RecordVerify: &VerifyRecord{}}, false},
		"failover":       {Command{AssignLeases: map[string]string{CoordinatorLease: "splitter-2"}}, true},
		"migration":      {Command{BeginOperation: &lifecycle.Operation{Kind: lifecycle.KindMigrate, SchemaRevision: 1}}, true},
	} {
		checkpoint := verify.Checkpoint{Verified: change.RangeSet{{End: []byte("m")}}}
		before := &State{Intent: Intent{Split: lifecycle.Split{IsStarted: true}, Verification: &checkpoint}}
		run, _ := before.FindVerificationRun()
		result := Command{RecordVerification: &VerificationRecord{Run: run, Summary: &admin.VerifySummary{HasPassed: true}}}
		if state, err := result.apply(before); err != nil || !state.IsVerified() {
			t.Fatalf("the result of the current run was not recorded: %v", err)
		}
		after, err := test.command.apply(before)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := result.apply(after); !failure.Is(err, failure.Superseded) {
			t.Errorf("after a %s, the earlier run's result got error %v, expected Superseded", name, err)
		}
		if hasProgress := after.IsVerifying() && len(after.Verification.Verified) > 0; hasProgress != test.keepsProgress {
			t.Errorf("after a %s, the progress is %+v", name, after.Verification)
		}
	}
}
