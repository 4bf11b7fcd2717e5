package splitter

import (
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

func countCutOver(status *admin.Status) int {
	count := 0
	for _, shard := range status.Shards {
		if shard.WriteSide == admin.WriteSideShard {
			count++
		}
	}
	return count
}

func isOnTotal(shard admin.ShardStatus) bool { return shard.WriteSide == admin.WriteSideTotal }

func hasUnknownWriteSide(status *admin.Status) bool {
	return slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.WriteSide == admin.WriteSideUnknown })
}

func derivePhase(status *admin.Status, state *controller.State) admin.Phase {
	active := state.GetOperation()
	switch cutOverCount := countCutOver(status); {
	case state.IsFinished && active == nil && !slices.ContainsFunc(status.Shards, isOnTotal):
		return admin.PhaseFinished
	case active != nil && active.Kind == lifecycle.KindAbort:
		return admin.PhaseAborting
	case active != nil && active.Kind == lifecycle.KindStart:
		return admin.PhaseStarting
	case cutOverCount == len(status.Shards):
		return admin.PhaseCutOver
	case state.Revision == 0, state.IsStarted && hasUnknownWriteSide(status):
		return admin.PhaseUnknown
	case cutOverCount > 0:
		return admin.PhasePartlyCutOver
	case !state.IsStarted:
		return admin.PhaseIdle
	case !status.Copy.IsComplete:
		return admin.PhaseCopying
	case !state.IsVerified():
		return admin.PhaseCopied
	case !status.IsStreaming || status.MaxLagSeconds > lagLimit.Seconds():
		return admin.PhaseLagging
	default:
		return admin.PhaseReady
	}
}

const (
	fixProblemsAdvice   = "Fix the problems first: the runbook has a section for each."
	readerProblemPrefix = "the reader of "
)

func isReaderProblem(problem string) bool { return strings.HasPrefix(problem, readerProblemPrefix) }

func suggestNextStep(status *admin.Status, state *controller.State) string {
	isUnreachable := slices.ContainsFunc(status.Sinks, func(sink admin.SinkStatus) bool { return sink.Error != "" })
	var deadNodes []string
	for _, node := range status.Nodes {
		if !node.IsAlive && !node.IsDraining {
			deadNodes = append(deadNodes, node.Name)
		}
	}
	switch {
	case len(deadNodes) > 0:
		return "Start " + strings.Join(deadNodes, ", ") + " again. If a node is gone for good, move its replicas with " +
			"`tablesplit cluster drain " + deadNodes[0] + "`."
	case len(status.Nodes) == 0:
		return "Start a majority of the controller nodes again."
	case isUnreachable:
		return fixProblemsAdvice
	case state.GetOperation() != nil:
		return "Wait: " + describeOperation(state.GetOperation()) + "."
	case status.Phase == admin.PhaseIdle:
		return "Run `tablesplit check`, then `tablesplit start`."
	case !state.IsStarted:
		return "Run `tablesplit start`: shards take writes, and no stream carries them to the total table."
	case slices.ContainsFunc(status.Problems, isReaderProblem):
		return fixProblemsAdvice
	case len(state.Paused) > 0:
		return "Run `tablesplit resume " + strings.Join(state.Paused, "` and `tablesplit resume ") + "`."
	case hasConflicts(status):
		return "Change or delete one row of each conflict on its write side. The held rows then follow by themselves."
	case state.IsVerifying():
		return "Wait for the copy and its verification: `tablesplit wait --until ready`."
	case !status.Copy.IsComplete:
		return "Wait for the copy: `tablesplit wait --until copied`."
	case status.Phase == admin.PhaseFinished:
		return "The split is finished. On PostgreSQL, the runbook says how to retire the source and tablesplit."
	case state.LastVerify == nil:
		return "Run `tablesplit verify`."
	case !state.IsVerified():
		return "Run `tablesplit verify --repair`."
	case status.Phase == admin.PhaseCutOver:
		return "The shards take the writes. `tablesplit rollback` moves them back."
	case strings.Contains(status.Cutover.Reason, "--relax-constraints"), strings.Contains(status.Cutover.Reason, "; fix: "):
		return "Resolve what `tablesplit cutover --dry-run` lists."
	case strings.Contains(status.Cutover.Reason, acceptQueriesFlag):
		return "Resolve what `tablesplit queries` lists as refused."
	case !status.Cutover.IsSafe:
		return "Wait until a cutover is safe: " + status.Cutover.Reason
	case status.Phase == admin.PhasePartlyCutOver:
		return "Run `tablesplit cutover` for the remaining shards, or `tablesplit rollback`."
	default:
		return "Run `tablesplit cutover --shards 0` as a canary, or `tablesplit cutover` for all."
	}
}

// maxEstimatedFraction keeps a fraction that is based on the table's statistics below 100%.
const maxEstimatedFraction = 0.99

func addVerification(status *admin.Status, o *observation) {
	if !o.State.IsVerifying() {
		return
	}
	rowCount, tableRowCount := o.State.Verification.Findings.RowCount, int64(1)
	for _, store := range o.stores {
		tableRowCount = max(tableRowCount, store.statistics.RowCount)
	}
	fraction := min(float64(rowCount)/float64(tableRowCount), maxEstimatedFraction)
	status.Verification = &admin.VerifyProgress{Fraction: fraction, RowCount: rowCount}
	for _, result := range o.reports {
		if result.VerificationError != "" {
			addProblem(status, "the verification: %s", result.VerificationError)
		}
	}
}

// countCopiedRows counts each row once. If the rows that were read do not give that, it scales the table's rows.
func countCopiedRows(progress *backfill.Progress, stores []storeObservation, shardCount int) int64 {
	if !progress.IsRowCountInexact {
		return progress.RowCount - progress.CompletedRowCount
	}
	var totalRowCount, shardRowCount int64
	for _, store := range stores {
		if store.target.Log == change.TotalLog {
			totalRowCount = store.statistics.RowCount
		} else if store.target.Log != change.NoLog {
			shardRowCount += store.statistics.RowCount
		}
	}
	share := progress.Fraction * float64(progress.ShardCount) / float64(shardCount)
	return int64(share * float64(max(totalRowCount, shardRowCount)))
}

func addCopy(status *admin.Status, o *observation) {
	progress := &status.Copy
	progress.Node, progress.IsPaused, progress.RowsPerSecondLimit = o.State.Leases[controller.CoordinatorLease].Node, o.State.IsPaused("copy"), o.State.RowsPerSecondLimit
	for _, result := range o.reports {
		if result.Copy != nil && result.Node == progress.Node {
			progress.Fraction, progress.RowsPerSecond, progress.ETASeconds = result.Copy.Fraction, result.Copy.RowsPerSecond, result.Copy.ETA.Seconds()
			progress.CopiedRowCount = countCopiedRows(result.Copy, o.stores, len(status.Shards))
			progress.RecopiedRowCount = result.Copy.RecopiedRowCount
			if result.Copy.LastError != "" {
				addProblem(status, "the copy: %s", result.Copy.LastError)
			}
		}
	}
	// A store that does not answer counts as complete only if the coordinator last saw it so.
	progress.IsComplete = !slices.ContainsFunc(o.stores, func(store storeObservation) bool {
		return store.state == nil && progress.Fraction < 1 || store.state != nil && !store.state.IsComplete()
	})
	if progress.IsComplete {
		progress.Fraction, progress.ETASeconds = 1, 0
	}
}
