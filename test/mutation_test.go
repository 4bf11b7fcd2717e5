//go:build long

package test

import (
	"os"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
)

// TestMutationsAreReported breaks one mechanism at a time in the nodes. The clients'
// own record must show it: the verdict of the system's verify does not count.
func TestMutationsAreReported(t *testing.T) {
	for _, test := range []struct {
		name     mutation.Name
		workload string
		expected []history.AnomalyKind
	}{
		{mutation.Guard, "late-chunk", []history.AnomalyKind{history.BackwardRead, history.LostWrite, history.Resurrection}},
		{mutation.Tombstones, "late-chunk", []history.AnomalyKind{history.Resurrection}},
		{mutation.Floor, "late-chunk", []history.AnomalyKind{history.Resurrection}},
		{mutation.Fence, "hundred-handoffs", []history.AnomalyKind{history.LostWrite, history.NotLinearizable}},
		{mutation.Fsync, "power-loss-before-split", []history.AnomalyKind{history.LostWrite, history.NotLinearizable}},
		{mutation.ReadConfirmation, "deposed-leaders", []history.AnomalyKind{history.NotLinearizable, history.BackwardRead}},
	} {
		t.Run(string(test.name), func(t *testing.T) {
			runInParallel(t)
			report := runWorkload(t, loadWorkload(t, test.workload), localcluster.Options{
				Executable: requireBinary(t, buildMutation), Environment: []string{"TABLESPLIT_MUTATION=" + string(test.name)},
			})
			count := 0
			for _, kind := range test.expected {
				count += report.AnomalyCounts[kind]
			}
			t.Logf("anomalies: %v", report.AnomalyCounts)
			if report.IsValid || count == 0 {
				t.Fatalf("expected one of %v, and the violations are %q", test.expected, report.Violations)
			}
			if test.workload == "late-chunk" && report.AnomalyCounts[history.VerifyMismatch] == 0 {
				t.Fatal("the verification behind the copy passed, although late chunks took effect")
			}
			if err := os.RemoveAll(report.LogDirectory); err != nil {
				t.Error(err)
			}
		})
	}
}
