package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/harness/bench"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (a *application) newBenchCommand() *cobra.Command {
	var workloadPath, reportPath, listenAddress string
	var seed uint64
	var backends backendFlags
	var options bench.Options
	command := &cobra.Command{
		Use: "bench --workload FILE --report FILE", Short: "Run a workload, check every answer and measure the split", Args: cobra.NoArgs,
		Long: "Runs a workload on a fresh local cluster under $TMPDIR, or on the empty cluster in --config.\nThe exit status is 0 only if the run is valid.\n" +
			"To spread the clients, first run `bench --client-listen` on each further machine, and name those in --client-machines.",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if listenAddress != "" {
				return a.serveBenchClients(command.Context(), listenAddress)
			}
			if options.Spec, err = workload.Load(workloadPath); err != nil {
				return usageError{err}
			}
			if command.Flags().Changed("seed") {
				options.Spec.Seed = seed
			}
			// Creating the file first reports a bad path before the run, and leaves no report of an earlier run.
			if err := writeReport(reportPath, &bench.Report{Violations: []string{"the run did not finish"}}); err != nil {
				return err
			}
			options.ConfigPath = a.getConfigPath()
			stop, err := backends.start(command.Context(), &options.Local)
			if err != nil {
				return err
			}
			defer stop()
			report, err := a.runBench(command.Context(), options)
			if err != nil {
				return errors.Join(err, writeReport(reportPath, &bench.Report{Violations: []string{err.Error()}}))
			}
			return errors.Join(writeReport(reportPath, report), a.printReport(report))
		},
	}
	command.Flags().StringVar(&workloadPath, "workload", "", "the workload `file`")
	command.Flags().StringVar(&reportPath, "report", "", "write the JSON report to this `file`")
	command.Flags().Uint64Var(&seed, "seed", 0, "replace the workload's seed")
	command.Flags().BoolVar(&options.IgnoresTimeBounds, "ignore-time-bounds", false, "judge correctness only, on a machine that is too small or too busy for the load")
	command.Flags().StringVar(&options.Local.OldExecutable, "old-binary", "",
		"start the nodes from this `file`, an older release, until a fault upgrades them")
	backends.register(command)
	addShardDatabasesFlag(command, &options.Local)
	command.Flags().StringSliceVar(&options.ClientMachines, "client-machines", nil, "share the load with the --client-listen processes at these `addresses`")
	command.Flags().StringVar(&listenAddress, "client-listen", "", "run a share of the clients of one other bench process, which connects to this `address`")
	command.Flags().Uint16Var(&options.CheckerPort, "checker-port", 0,
		"read each replica's final contents through a --client-listen process on this `port` of its own host")
	command.MarkFlagsOneRequired("workload", "client-listen")
	for _, name := range []string{
		"workload", "report", "seed", "ignore-time-bounds", "client-machines", "checker-port", "old-binary",
	} {
		command.MarkFlagsMutuallyExclusive("client-listen", name)
	}
	return command
}

func (a *application) serveBenchClients(ctx context.Context, address string) error {
	cluster, err := a.loadConfig()
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	a.logf("waiting for a bench run on %s", listener.Addr())
	return a.printDone(bench.ServeClients(ctx, cluster, listener), "The run has ended. Its coordinator has the report.")
}

func writeReport(path string, report *bench.Report) error {
	data, err := json.MarshalIndent(report, "", "  ")
	if err != nil || path == "" {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// runBench is bench.Run with its progress on stderr.
func (a *application) runBench(ctx context.Context, options bench.Options) (*bench.Report, error) {
	var mutex sync.Mutex
	line := a.newProgressLine()
	defer line.clear()
	options.Logf = func(format string, args ...any) {
		mutex.Lock()
		defer mutex.Unlock()
		line.clear()
		a.logf("%s", sprintf(format, args...))
	}
	options.OnProgress = func(progress bench.Progress) {
		mutex.Lock()
		defer mutex.Unlock()
		line.update(formatBenchProgress(progress))
	}
	return bench.Run(ctx, options)
}

func formatBenchProgress(progress bench.Progress) string {
	text := "  " + progress.Stage
	if progress.Fraction >= 0 {
		text += " " + formatBar(progress.Fraction)
	}
	if progress.AcknowledgedCount > 0 {
		text += sprintf("  %d writes", progress.AcknowledgedCount)
	}
	if status := progress.Status; status.Phase != "" && status.Phase != admin.PhaseIdle {
		text += fmt.Sprintf("  lag %s  %s", formatSeconds(status.MaxLagSeconds), status.Phase)
	}
	return text
}

// printReport prints the main figures, and returns an error if the run is not valid.
func (a *application) printReport(report *bench.Report) error {
	lines := []string{
		sprintf("Start to ready   %.0f rows/s (copy %.1fs, verify %.1fs)", report.ReadyRowsPerSecond, report.CopySeconds, report.VerifySeconds),
		sprintf("Writes           %.0f/s, p99 %.1f ms before the split and %.1f ms until ready", report.AchievedWritesPerSecond, report.BaselineWriteP99, report.CopyWriteP99),
		sprintf("Longest stall    %s, and %s in a cutover or rollback; write p99.9 %.1f ms", formatSeconds(report.MaxWriteStallSeconds), formatSeconds(report.MaxHandoffStallSeconds), report.Writes.P999),
		sprintf("Sink lag         p99 %s, maximum %s", formatSeconds(report.Lag.P99/1000), formatSeconds(report.MaxLagSeconds)),
		sprintf("Searches         p99 %.1f ms for one account, %.1f ms for all", report.AccountSearches.P99, report.GlobalSearches.P99),
		sprintf("Largest node     %s", config.ByteSize(report.MaxNodeRSSBytes).Approximate()),
		sprintf("Checked          %d operations, %d stored rows, %d faults: %d anomalies", report.OperationCount, report.ComparedRowCount, len(report.Faults), report.AnomalyCount),
	}
	for _, violation := range report.Violations {
		lines = append(lines, "Violation: "+violation)
	}
	var verdict error
	switch {
	case !report.IsValid && report.LogDirectory != "":
		verdict = fmt.Errorf("the run is not valid; node logs are in %s", report.LogDirectory)
	case !report.IsValid:
		verdict = errors.New("the run is not valid")
	case report.AreTimeBoundsJudged:
		lines = append(lines, "The run is valid.")
	default:
		lines = append(lines, "No write was lost, stale, duplicated or resurrected in any copy. Time bounds were not judged.")
	}
	return errors.Join(a.printResult(report, strings.Join(lines, "\n")), verdict)
}
