// Package bench runs a workload against a cluster, and judges the run by what its clients saw.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/nemesis"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/process/priority"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// warmUpDuration lets the clients open their connections before the baseline. Only its latency is not judged.
	warmUpDuration = 2 * time.Second
	// tailDuration is the load after the last step, which shows that step's effects and any backlog.
	tailDuration = time.Second
)

// Options configures Run.
type Options struct {
	Spec *workload.Spec
	// ConfigPath names a running cluster with an empty table. Without it, Run creates a local cluster and removes it afterwards.
	ConfigPath string
	// ClientMachines are the addresses of ServeClients processes that share the load with this one. They need ConfigPath.
	ClientMachines []string
	// CheckerPort, unless 0, is the port of a ServeClients process on each host of the cluster.
	// It reads that host's replicas in the final comparison, so that the rows need not cross the network.
	CheckerPort uint16
	// Local has the Executable and Environment of a fresh cluster's nodes.
	Local localcluster.Options
	// IgnoresTimeBounds judges only correctness, for a machine that is too small or too busy for the offered load.
	IgnoresTimeBounds bool
	// Logf receives a line per step and fault, and OnProgress a sample about twice a second. Both may be nil.
	Logf       func(format string, arguments ...any)
	OnProgress func(Progress)
}

// Progress is the state of a run for display.
type Progress struct {
	Stage string
	// Fraction is the part of the stage that is done, or negative if that is not known.
	Fraction          float64
	AcknowledgedCount int64
	Status            admin.Status
}

// run is the state of one Run.
type run struct {
	Options
	*testbed
	generator *clients
	// machines are the other client machines.
	machines []*machineClient
	monitor  *monitor
	operator *operator
	// nemesis is nil for a cluster whose processes are not local.
	nemesis *nemesis.Nemesis

	steps    []stepRecord
	handoffs []history.Handoff
	// suspensions are the intervals in which the operator stopped or emptied a sink.
	suspensions []suspension
	isStarted   bool
	loadEnd     time.Duration
	report      *Report
	// abort ends the run without checking its history.
	abort context.CancelCauseFunc
	// hasVerifiedAfterUpgrade is set by the first verify that follows the rise of the cluster version.
	hasVerifiedAfterUpgrade bool
}

// Run executes the workload. It returns an error if the load could not start, and
// otherwise a Report, in which every later failure is a violation.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	if options.Logf == nil {
		options.Logf = func(string, ...any) {}
	}
	r := &run{Options: options, testbed: &testbed{}, report: &Report{Violations: []string{}, AreTimeBoundsJudged: !options.IgnoresTimeBounds}}
	defer func() {
		if logDirectory := r.close(ctx.Err() == nil && (report == nil || !report.IsValid)); logDirectory != "" && err != nil {
			err = fmt.Errorf("%w (node logs are in %s)", err, logDirectory)
		} else if report != nil {
			report.LogDirectory = logDirectory
		}
	}()
	started := time.Now()
	if err := r.open(ctx, options); err != nil {
		return nil, err
	}
	r.report.ClusterStartSeconds = time.Since(started).Seconds()
	partition := workload.Partition{Count: 1 + len(r.ClientMachines)}
	if r.generator, err = connectClients(ctx, r.config, r.Spec, partition); err != nil {
		return nil, err
	}
	defer r.generator.close()
	defer r.closeMachines(ctx)
	if err := r.joinMachines(ctx); err != nil {
		return nil, err
	}

	runContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.abort = cancel
	r.monitor, r.operator = newMonitor(r), &operator{admin: r.admin, anomalies: r.generator.Anomalies}
	if r.local != nil {
		r.nemesis = nemesis.New(nemesis.Options{
			Spec: r.Spec, Cluster: r.local, Network: r.network, GetStatus: r.monitor.refreshStatus,
			Operator: r.operator, AbandonCommand: r.operator.abandonCommand, GetElapsed: r.generator.GetElapsed, Logf: r.Logf,
		})
	}
	defer r.monitor.start(runContext)()
	if err := r.preload(runContext); err != nil {
		return nil, errors.Join(err, context.Cause(runContext))
	}
	restoreRuntime := func() {}
	if !r.IgnoresTimeBounds {
		restoreRuntime = configureRuntime(runContext, r.Spec, 1+len(r.ClientMachines))
	}
	isComplete := r.runLoad(runContext)
	restoreRuntime()
	if runContext.Err() == nil {
		r.checkResults(runContext, isComplete)
	}
	if ctx.Err() != nil {
		return nil, fmt.Errorf("the run was interrupted: %w", ctx.Err())
	}
	if runContext.Err() != nil {
		r.report.addViolation("the run was not checked to the end: %v", context.Cause(runContext))
	}
	r.judge()
	return r.report, nil
}

const (
	// writesPerProcessor is about the load that one scheduler thread generates.
	writesPerProcessor   = 8_000
	generatorGCPercent   = 300
	generatorUtilization = 0.7
	// sqlWriteCost is the CPU time and the garbage of a SQL client's write, relative to one through the row API.
	sqlWriteCost = 4
	// These keep collections about a minute apart.
	ballastBytesPerWrite, maxBallastBytes = 6 << 10, 512 << 20
)

// configureRuntime keeps the generator's own scheduling and collections out of the latencies that it measures.
func configureRuntime(ctx context.Context, spec *workload.Spec, machineCount int) (restore func()) {
	// The generator stands for clients that have machines of their own.
	priority.FavorProcess()
	gcPercent := debug.SetGCPercent(generatorGCPercent)
	ctx, cancel := context.WithCancel(ctx)
	writeRate := int(spec.WritesPerSecond*max(1, spec.Burst.Factor)) / machineCount
	if spec.SQLClients != nil {
		writeRate *= sqlWriteCost
	}
	go priority.AdjustProcessors(ctx, priority.ProcessorOptions{MinCount: 2 + writeRate/writesPerProcessor, MaxUtilization: generatorUtilization})
	// The collector counts this memory, which is never touched, as live. A collection holds up every client for about 40 ms.
	ballast := make([]byte, min(writeRate*ballastBytesPerWrite, maxBallastBytes))
	// The heap then grows into mapped pages. A first touch can interrupt every thread of the process to flush its TLB.
	for pages := make([]byte, len(ballast)*generatorGCPercent/100); len(pages) > 0; pages = pages[min(os.Getpagesize(), len(pages)):] {
		pages[0] = 1
	}
	return func() {
		cancel()
		debug.SetGCPercent(gcPercent)
		runtime.KeepAlive(ballast)
	}
}

func (r *run) preload(ctx context.Context) error {
	status, err := r.admin.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("read the cluster's status: %w", err)
	}
	if status.Phase != admin.PhaseIdle {
		return fmt.Errorf("the cluster is in phase %s: bench needs one whose split has not started", status.Phase)
	}
	if r.Spec.HasGeneratedRows {
		return r.generator.RequireGeneratedRows(ctx)
	}
	if err := r.generator.RequireEmptyTable(ctx); err != nil {
		return err
	}
	started := time.Now()
	r.monitor.setStage(stagePreload)
	if err := r.preloadPartitions(ctx); err != nil {
		return err
	}
	if err := r.generator.CreateGroup(ctx); err != nil {
		return err
	}
	r.report.PreloadSeconds = time.Since(started).Seconds()
	r.Logf("preloaded %d rows in %.1fs", r.Spec.Rows, r.report.PreloadSeconds)
	return nil
}

// runLoad runs the steps and faults under load, and reports whether every step succeeded.
func (r *run) runLoad(ctx context.Context) bool {
	// The garbage so far would bring the first collection forward.
	runtime.GC()
	r.report.LoadStartTime = time.Now()
	r.monitor.setStage("baseline")
	err := r.startLoad(ctx)
	if err == nil {
		err = wait.SleepOrFail(ctx, warmUpDuration)
	}
	if err == nil {
		err = r.recordStep(ctx, workload.Step{Name: stepBaseline, Duration: r.Spec.Burst.RoundUpToPeriods(r.Spec.Baseline)})
	}
	if r.nemesis != nil {
		r.nemesis.StartRandomFaults(ctx)
	}
	for index, step := range workload.ExpandSteps(r.Spec.Steps) {
		if err != nil {
			break
		}
		endStep := func() {}
		if r.nemesis != nil {
			endStep = r.nemesis.BeginStep(ctx, index)
		}
		err = r.recordStep(ctx, step)
		endStep()
		if err == nil && step.Name == workload.StepRollback && r.Spec.HasGroup() {
			err = r.checkGroupAfterRollback(ctx)
		}
	}
	if err != nil && ctx.Err() == nil {
		r.report.addViolation("%v", err)
	}
	r.monitor.setStage("finishing")
	if r.nemesis != nil {
		if err := r.nemesis.Finish(); err != nil {
			r.report.addViolation("%v", err)
		}
	}
	_ = wait.SleepOrFail(ctx, tailDuration)
	r.loadEnd = r.generator.GetElapsed()
	if err := r.stopLoad(ctx); err != nil {
		r.abort(err)
	}
	return err == nil
}
