// Package test runs the tablesplit binary as real processes, and judges it from what its clients see.
// The default set is short. scripts/fault-suite.sh runs the long set, which has the build tag "long".
package test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/harness/bench"
	"github.com/tablesplit/tablesplit/internal/harness/releases"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

var (
	// isLong is set by the build tag "long".
	isLong bool

	judgesTime      = flag.Bool("time-bounds", false, "judge the time bounds too, which needs an idle machine and -parallel 1")
	reportDirectory = flag.String("reports", "", "write each run's report to this directory")
	binaryDirectory = flag.String("binaries", "", "use tablesplit and tablesplit-mutation from this directory instead of building them")

	buildDirectory       string
	buildDefault         = sync.OnceValues(func() (string, error) { return buildBinary("") })
	buildMutation        = sync.OnceValues(func() (string, error) { return buildBinary("mutation") })
	buildPreviousRelease = sync.OnceValues(func() (string, error) {
		return releases.Build(context.Background(), releases.Previous, buildDirectory)
	})
)

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "tablesplit-test-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

func buildBinary(tags string) (string, error) {
	name := strings.TrimSuffix("tablesplit-"+tags, "-")
	if *binaryDirectory != "" {
		return filepath.Abs(filepath.Join(*binaryDirectory, name))
	}
	path := filepath.Join(buildDirectory, name)
	if output, err := exec.Command("go", "build", "-tags", tags, "-o", path, "../cmd/tablesplit").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}

func requireBinary(t *testing.T, build func() (string, error)) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func loadWorkload(t *testing.T, name string) *workload.Spec {
	t.Helper()
	spec, err := workload.Load(filepath.Join("..", "workloads", "faults", name+".yaml"))
	if err != nil {
		t.Fatal(err)
	}
	return spec
}

func runWorkload(t *testing.T, spec *workload.Spec, local localcluster.Options) *bench.Report {
	t.Helper()
	if err := spec.Validate(); err != nil {
		t.Fatal(err)
	}
	var mutex sync.Mutex
	var lines []string
	report, err := bench.Run(t.Context(), bench.Options{Spec: spec, Local: local, IgnoresTimeBounds: !*judgesTime, Logf: func(format string, arguments ...any) {
		mutex.Lock()
		defer mutex.Unlock()
		lines = append(lines, fmt.Sprintf(format, arguments...))
	}})
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(strings.Join(lines, "\n"))
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if *reportDirectory != "" {
		data, err := json.MarshalIndent(report, "", "  ")
		if err == nil {
			err = os.WriteFile(filepath.Join(*reportDirectory, strings.ReplaceAll(t.Name(), "/", "-")+".json"), data, 0o644)
		}
		if err != nil {
			t.Error(err)
		}
	}
	return report
}

// requireValidRun runs spec on the binaries and the store that it needs. Nothing is broken in the test build.
func requireValidRun(t *testing.T, spec *workload.Spec, local localcluster.Options) *bench.Report {
	t.Helper()
	build := buildDefault
	if spec.UsesAction(workload.ActionPowerLoss) {
		build = buildMutation
	}
	local.Executable, local.StartsPostgreSQL = requireBinary(t, build), spec.SQLClients != nil
	if spec.UsesAction(workload.ActionUpgrade) {
		local.OldExecutable = requireBinary(t, buildPreviousRelease)
	}
	if local.StartsPostgreSQL {
		_, serverErr := pgserver.FindProgram("initdb")
		_, poolerErr := exec.LookPath("pgbouncer")
		if err := errors.Join(serverErr, poolerErr); err != nil {
			t.Skip(err)
		}
	}
	report := runWorkload(t, spec, local)
	if !report.IsValid {
		t.Errorf("the run is not valid (node logs: %s):\n%s", report.LogDirectory, strings.Join(report.Violations, "\n"))
	} else if report.ComparedRowCount == 0 || report.SinkObservationCount == 0 {
		t.Errorf("the run compared %d rows and %d sink reads: expected some of both", report.ComparedRowCount, report.SinkObservationCount)
	}
	t.Logf("%d faults, %d operations, %d anomalies, longest write stall %.3fs, largest lag %.3fs",
		len(report.Faults), report.OperationCount, report.AnomalyCount, report.MaxWriteStallSeconds, report.MaxLagSeconds)
	return report
}
