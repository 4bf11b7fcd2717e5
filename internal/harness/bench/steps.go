package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// stepBaseline is the load before the workload's first step.
	stepBaseline workload.StepName = "baseline"

	commandRetryDelay = 200 * time.Millisecond
	// commandRetryWindow is how long a command is retried beyond its first failure and every fault's end.
	commandRetryWindow = 90 * time.Second
	statusPollInterval = 50 * time.Millisecond
)

var errCopiesDiffer = errors.New("the copies differ")

// stepRecord is a step that ran.
type stepRecord struct {
	step workload.Step
	interval
	usageBefore, usageAfter usageSample
	hasFailed               bool
	// failures are the attempts of its commands that were refused or failed, and then retried.
	failures []commandFailure
}

type commandFailure struct {
	interval
	err error
}

func (r *run) recordStep(ctx context.Context, step workload.Step) error {
	ctx, cancel := context.WithTimeout(ctx, r.Spec.StepTimeout+step.Duration)
	defer cancel()
	r.monitor.setStage(step.String())
	r.steps = append(r.steps, stepRecord{step: step, usageBefore: r.monitor.sampleProcesses()})
	record := &r.steps[len(r.steps)-1]
	record.start = r.generator.GetElapsed()
	err := r.runStep(ctx, step)
	record.end, record.usageAfter = r.generator.GetElapsed(), r.monitor.sampleProcesses()
	if err != nil {
		record.hasFailed = true
		return fmt.Errorf("step %d (%v) failed after %.1fs: %w", len(r.steps)-1, step, record.getSeconds(), err)
	}
	r.Logf("%v: %.2fs", step, record.getSeconds())
	return nil
}

func (r *run) runStep(ctx context.Context, step workload.Step) error {
	switch step.Name {
	case workload.StepStart:
		return r.startSplit(ctx)
	case workload.StepCopy:
		if err := r.startSplit(ctx); err != nil {
			return err
		}
		return r.waitUntil(ctx, admin.UntilCopied)
	case workload.StepCatchUp:
		return r.waitUntil(ctx, admin.UntilCaughtUp)
	case workload.StepVerify, workload.StepRepair:
		r.recordVerifyAfterUpgrade(ctx)
		if step.Name == workload.StepVerify && isFirstVerifyAfterCopy(r.steps) {
			return r.waitUntilReady(ctx)
		}
		return r.verifyCopies(ctx, step.Name == workload.StepRepair)
	case workload.StepCutover, workload.StepRollback:
		return r.moveWriteSide(ctx, step)
	case workload.StepPause:
		r.beginSuspension(step.Target)
		return r.retryCommand(ctx, func() error { return r.admin.Pause(ctx, step.Target) })
	case workload.StepResume:
		defer r.endSuspension(step.Target, minRecovery)
		return r.retryCommand(ctx, func() error { return r.admin.Resume(ctx, step.Target) })
	case workload.StepThrottle:
		return r.retryCommand(ctx, func() error { return r.admin.Throttle(ctx, int64(step.RowsPerSecond)) })
	case workload.StepRebuild:
		r.beginSuspension(step.Target)
		defer r.endSuspension(step.Target, 0)
		rebuild := func(ctx context.Context) error { return r.admin.Rebuild(ctx, step.Target) }
		if err := r.retryDurableCommand(ctx, rebuild); err != nil {
			return err
		}
		return r.waitUntil(ctx, admin.UntilCaughtUp)
	case workload.StepAbort:
		return r.abortSplit(ctx)
	default:
		return wait.SleepOrFail(ctx, step.Duration)
	}
}

// retryCommand repeats a command as an operator would. Each failure is recorded, and is a violation outside a fault and its recovery.
func (r *run) retryCommand(ctx context.Context, command func() error) error {
	var firstFailure time.Duration
	for {
		start := r.generator.GetElapsed()
		err := command()
		if err == nil || ctx.Err() != nil || failure.Is(err, failure.Invalid) {
			return err
		}
		now, record := r.generator.GetElapsed(), &r.steps[len(r.steps)-1]
		record.failures = append(record.failures, commandFailure{interval{start, now}, err})
		if firstFailure == 0 {
			firstFailure = now
			r.Logf("%v is retried after: %v", record.step, err)
		}
		lastDisturbance := max(firstFailure, r.Spec.ExternalFaults)
		for _, event := range r.listFaults() {
			if lastDisturbance = max(lastDisturbance, event.End); event.End == 0 {
				lastDisturbance = now
			}
		}
		if now > lastDisturbance+commandRetryWindow || wait.SleepOrFail(ctx, commandRetryDelay) != nil {
			return err
		}
	}
}

func (r *run) retryDurableCommand(ctx context.Context, command func(context.Context) error) error {
	return r.retryCommand(ctx, func() error { return r.operator.runDurableCommand(ctx, command) })
}

func (r *run) waitUntil(ctx context.Context, condition admin.Condition) error {
	return r.retryCommand(ctx, func() error { return r.admin.Wait(ctx, condition) })
}

// startSplit returns once the streams run. Earlier writes reach the sinks by the copy, so lag counts from then.
func (r *run) startSplit(ctx context.Context) error {
	if r.isStarted {
		return nil
	}
	r.operator.hasSentStart.Store(true)
	if err := r.retryDurableCommand(ctx, r.admin.Start); err != nil {
		return err
	}
	r.isStarted = true
	if err := r.waitForStatus(ctx, func(status admin.Status) bool { return status.IsStreaming }); err != nil {
		return fmt.Errorf("the streams did not start: %w", err)
	}
	return r.setSinksOpen(ctx, true)
}

// abortSplit returns once the cluster is idle, and fails if a sink still answers then.
func (r *run) abortSplit(ctx context.Context) error {
	if err := r.setSinksOpen(ctx, false); err != nil {
		return err
	}
	r.isStarted = false
	if err := r.retryDurableCommand(ctx, r.admin.Abort); err != nil {
		return err
	}
	if err := r.waitForStatus(ctx, func(status admin.Status) bool { return status.Phase == admin.PhaseIdle }); err != nil {
		return fmt.Errorf("the abort did not complete: %w", err)
	}
	return r.generator.RequireClosedSinks(ctx)
}

func (r *run) waitForStatus(ctx context.Context, isExpected func(admin.Status) bool) error {
	for {
		if status, err := r.admin.GetStatus(ctx); err == nil && isExpected(status) {
			return nil
		}
		if err := wait.SleepOrFail(ctx, statusPollInterval); err != nil {
			return err
		}
	}
}

// isFirstVerifyAfterCopy reports whether a copy step precedes the last of steps, with no verify step between them.
func isFirstVerifyAfterCopy(steps []stepRecord) bool {
	for _, record := range slices.Backward(steps[:len(steps)-1]) {
		if name := record.step.Name; name == workload.StepCopy || name == workload.StepVerify {
			return name == workload.StepCopy
		}
	}
	return false
}

// waitUntilReady waits for the verification behind the copy.
func (r *run) waitUntilReady(ctx context.Context) error {
	var hasPassed bool
	err := r.retryCommand(ctx, func() error {
		waitErr := r.admin.Wait(ctx, admin.UntilReady)
		if hasPassed = waitErr == nil; hasPassed {
			return nil
		}
		status, err := r.admin.GetStatus(ctx)
		if err == nil && status.LastVerify != nil && !status.LastVerify.HasPassed {
			r.operator.anomalies.Add(history.VerifyMismatch, "%v", waitErr)
			return nil
		}
		return waitErr
	})
	if err == nil && !hasPassed {
		return errCopiesDiffer
	}
	return err
}

func (r *run) verifyCopies(ctx context.Context, repair bool) error {
	var hasPassed bool
	onProgress := func(progress admin.VerifyProgress) { r.monitor.setFraction(progress.Fraction) }
	err := r.retryCommand(ctx, func() (err error) {
		hasPassed, err = r.operator.verifyCopies(ctx, admin.VerifyRequest{Repair: repair}, onProgress)
		return err
	})
	if err == nil && !hasPassed {
		return errCopiesDiffer
	}
	return err
}

// recordVerifyAfterUpgrade precedes a verify step. If the cluster version has already risen, it cannot void that verify.
func (r *run) recordVerifyAfterUpgrade(ctx context.Context) {
	if !r.Spec.UsesAction(workload.ActionUpgrade) {
		return
	}
	status, err := r.admin.GetStatus(ctx)
	if err == nil && status.ClusterVersion == clusterversion.Newest {
		r.hasVerifiedAfterUpgrade = true
	}
}

// needsVerifyAfterUpgrade reports whether refusal asks for the one verify that the rise of the cluster version has voided.
// That rise follows the last node's upgrade, at no particular step.
func (r *run) needsVerifyAfterUpgrade(refusal error) bool {
	return r.Spec.UsesAction(workload.ActionUpgrade) && !r.hasVerifiedAfterUpgrade &&
		failure.Is(refusal, failure.Refused) && strings.Contains(refusal.Error(), "needs a passed `tablesplit verify`")
}

func (r *run) moveWriteSide(ctx context.Context, step workload.Step) error {
	request := admin.HandoffRequest{Shards: step.Shards}
	if step.RandomShards {
		source := rand.New(rand.NewPCG(r.Spec.Seed, uint64(len(r.steps))))
		request.Shards = source.Perm(r.Spec.Shards)[:1+source.IntN(r.Spec.Shards)]
	}
	handoff, command := history.Handoff{Shards: request.Shards, To: history.Shards, Called: r.generator.GetElapsed(), Returned: forever}, r.admin.Cutover
	if step.Name == workload.StepRollback {
		handoff.To, command = history.Total, r.admin.Rollback
	}
	for shard := 0; len(request.Shards) == 0 && shard < r.Spec.Shards; shard++ {
		handoff.Shards = append(handoff.Shards, shard)
	}
	err := r.retryCommand(ctx, func() error {
		_, err := command(ctx, request)
		if !r.needsVerifyAfterUpgrade(err) {
			return err
		}
		r.Logf("%v runs a verify, because the upgrade has voided the last one", step)
		if err := r.verifyCopies(ctx, false); err != nil {
			return failure.New(failure.Invalid, "the verify after the upgrade: %v", err)
		}
		r.hasVerifiedAfterUpgrade = true
		_, err = command(ctx, request)
		return err
	})
	if err == nil {
		handoff.Returned = r.generator.GetElapsed()
	}
	r.handoffs = append(r.handoffs, handoff)
	return err
}
