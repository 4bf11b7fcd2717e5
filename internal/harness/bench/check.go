package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// quietDuration is how long the logs must stand still. It covers a fence's timeout and many round trips of an echo.
	quietDuration = 1500 * time.Millisecond
	// failedRunTimeout bounds the wait for the sinks after a step has failed.
	failedRunTimeout = 30 * time.Second
	// damageMessage is logged by a node that finds a damaged file. No fault damages one, so the node itself did.
	damageMessage = "rebuilding the storage from the other replicas"
)

// checkResults checks the history and, if the sinks catch up, the final contents of every replica.
func (r *run) checkResults(ctx context.Context, isComplete bool) {
	r.monitor.setStage("checking")
	started := time.Now()
	timeout := r.Spec.StepTimeout
	if !isComplete {
		timeout = min(timeout, failedRunTimeout)
	}
	err := r.settleCluster(ctx, timeout)
	isSettled := err == nil
	// The final reads must follow every machine's last write on the merged clock as well.
	_ = wait.SleepOrFail(ctx, r.getClockError())
	table := r.generator.DescribeTable()
	if table.ClockError = r.getClockError(); r.nemesis != nil {
		table.Losses = r.nemesis.ListLosses()
	}
	if err := r.generator.ReadUnknownKeys(ctx, table); err != nil {
		r.report.addViolation("%v", err)
	}
	var model *history.Model
	model, r.report.Statistics = history.Check(r.generator.Log, table, r.handoffs, r.generator.Anomalies)
	r.Logf("checked the history in %.1fs, with %d anomalies", time.Since(started).Seconds(), r.generator.Anomalies.Count())
	if err == nil && r.isStarted {
		err = r.generator.SendFinalSearches(ctx, model)
	}
	var searchCheck sync.WaitGroup
	searchCheck.Go(func() { r.report.CheckedSearchCount = r.generator.CheckSearches(table, model) })
	if isSettled {
		var comparisonErr error
		r.report.ComparedRowCount, comparisonErr = r.compareReplicas(ctx, model)
		err = errors.Join(err, comparisonErr)
		r.Logf("read the replicas after %.1fs", time.Since(started).Seconds())
	}
	if isSettled && r.isStarted && r.Spec.HasGroup() {
		var groupErr error
		r.report.CheckedSinkSnapshotCount, groupErr = r.generator.CheckFinalGroup(ctx)
		err = errors.Join(err, groupErr)
	}
	if err := r.mergeAnomalies(ctx); err != nil {
		r.report.addViolation("%v", err)
	}
	searchCheck.Wait()
	if err != nil {
		r.report.addViolation("the final contents were not checked: %v", err)
	}
	if r.directory != "" {
		for _, line := range r.local.FindLogLines(damageMessage) {
			r.report.addViolation("a node found its storage damaged: %s", line)
		}
	}
	r.report.CheckSeconds = time.Since(started).Seconds()
	r.Logf("checked %d operations and %d stored rows in %.1fs", r.generator.Log.Len(), r.report.ComparedRowCount, r.report.CheckSeconds)
}

// settleCluster lets every sink catch up, and checks that the logs are quiet afterwards.
func (r *run) settleCluster(ctx context.Context, timeout time.Duration) error {
	if !r.isStarted {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, open := range r.suspensions {
		if open.resumed != 0 {
			continue
		}
		if err := r.retryCommand(ctx, func() error { return r.admin.Resume(ctx, open.target) }); err != nil {
			return fmt.Errorf("resume %s: %w", open.target, err)
		}
	}
	if err := r.waitUntil(ctx, admin.UntilCaughtUp); err != nil {
		return fmt.Errorf("the sinks did not catch up: %w; problems: %q", err, r.monitor.getProgress().Status.Problems)
	}
	before, err := r.readLogHeads(ctx)
	if err == nil {
		err = wait.SleepOrFail(ctx, quietDuration)
	}
	if err != nil {
		return err
	}
	after, err := r.readLogHeads(ctx)
	if err != nil {
		return err
	}
	for index, log := range after {
		// On PostgreSQL a status request itself can move the head, without a record, if the reader is slow to answer.
		earlier := before[index]
		if log.Head != earlier.Head && (r.config.PostgreSQL == nil || log.TailedCount > earlier.TailedCount) {
			r.generator.Anomalies.Add(history.LogNotQuiet, "the log of %s went from position %d to %d without any client",
				log.Name, earlier.Head, log.Head)
		}
	}
	return nil
}

// readLogHeads waits for a status in which every store and reader answered, and no shard is fenced.
func (r *run) readLogHeads(ctx context.Context) (logs []admin.LogStatus, err error) {
	err = r.retryCommand(ctx, func() error {
		status, err := r.monitor.fetchStatus(ctx, r.Spec.StepTimeout)
		for _, sink := range status.Sinks {
			if sink.Error != "" {
				err = fmt.Errorf("%s: %s", sink.Name, sink.Error)
			}
		}
		for _, shard := range status.Shards {
			if shard.IsFenced {
				err = fmt.Errorf("shard %d is still fenced", shard.Shard)
			}
		}
		if logs = status.Logs; err == nil && !status.IsStreaming {
			err = fmt.Errorf("in the status check after the last step, not every stream runs: %q", status.Problems)
		}
		return err
	})
	return logs, err
}
