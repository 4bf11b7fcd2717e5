//go:build long

package knownbugs

import (
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// failedRuns are arguments of `tablesplit bench --workload` with which a run has stalled or broken a time bound.
// Most need a saturated machine, so they are not in CI.
var failedRuns = map[string]string{
	"OpenSearch lags or times out":     "check/postgresql-opensearch.yaml --seed 93003 --store postgresql --search opensearch",
	"slow writes on PostgreSQL":        "postgresql-sql.yaml --store postgresql",
	"slow row API writes at a cutover": "postgresql.yaml --store postgresql",
	"restarts at the peak rate":        "check/peak-faults.yaml",
	"backlog after a power loss":       "faults/random-power-loss.yaml --seed 4059",
	"slow writes after a rollback":     "check/rollback-after-restarts.yaml",
	"copy starves on a busy host":      "shapes/random-keys.yaml",
	"copy never overtakes a short log": "check/delta-restores.yaml --seed 51015",
}

func TestOverloadedRunsFailAsExpected(t *testing.T) {
	executable := buildExecutable(t, "-tags", "mutation")
	for name, commandLine := range failedRuns {
		t.Run(name, func(t *testing.T) {
			arguments := strings.Fields("bench --workload ../../workloads/" + commandLine)
			arguments = append(arguments, "--report", filepath.Join(t.TempDir(), "report.json"))
			switch exitCode, output := runProgram(t, time.Hour, executable, arguments...); exitCode {
			case bugExitCode:
				t.Logf("expected failure:\n%s", output)
			case 0:
				t.Errorf("the run is valid, expected it to show the bug:\n%s", output)
			default:
				t.Errorf("bench exited with %d:\n%s", exitCode, output)
			}
		})
	}
}
