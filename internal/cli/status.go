package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	statusInterval    = 500 * time.Millisecond
	watchInterval     = time.Second
	maxListedProblems = 8
	maxListedHotKeys  = 3
)

func (a *application) newStatusCommand() *cobra.Command {
	var isWatching bool
	command := &cobra.Command{
		Use: "status", Short: "Show the phase, progress, lag, write sides, and what is safe to do", Args: cobra.NoArgs,
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, _ []string) error {
			for {
				status, err := client.GetStatus(ctx)
				if isWatching && ctx.Err() != nil {
					return nil
				}
				if isWatching && isTerminal(a.stdout) {
					_, _ = fmt.Fprint(a.stdout, "\x1b[H\x1b[2J")
				}
				if err == nil {
					err = a.printResult(status, formatStatus(&status))
				}
				if !isWatching {
					return err
				}
				if err != nil {
					a.logf("tablesplit: %v", err)
				}
				wait.Sleep(ctx, watchInterval)
			}
		}),
	}
	command.Flags().BoolVar(&isWatching, "watch", false, "refresh every second until interrupted")
	return command
}

func formatStatus(status *admin.Status) string {
	var lines []string
	add := func(label, text string) { lines = append(lines, fmt.Sprintf("%-11s %s", label, text)) }
	add("Table", sprintf("%s, %d shards, %.0f writes/s", status.Table, len(status.Shards), status.WritesPerSecond))
	if len(status.ColocatedTables) > 0 {
		add("Co-located", strings.Join(status.ColocatedTables, ", "))
	}
	if len(status.ReferenceTables) > 0 {
		add("Reference", strings.Join(status.ReferenceTables, ", "))
	}
	add("Phase", string(status.Phase))
	add("Write side", formatWriteSides(status.Shards))
	if status.Phase != admin.PhaseIdle {
		copyText, lagText := formatCopy(&status.Copy), formatLags(status.Sinks)
		// A node that does not answer reports neither progress nor lag.
		if status.Phase == admin.PhaseUnknown && !status.Copy.IsComplete {
			copyText = "unknown"
		}
		if status.Phase == admin.PhaseUnknown && status.MaxLagSeconds == 0 {
			lagText = "unknown"
		}
		add("Copy", copyText)
		add("Lag", lagText)
		add("Retention", formatRetention(status))
	}
	if len(status.HotShardKeys) > 0 {
		var parts []string
		for _, key := range status.HotShardKeys[:min(len(status.HotShardKeys), maxListedHotKeys)] {
			parts = append(parts, fmt.Sprintf("%q %.0f%%", key.Value, 100*key.Share))
		}
		add("Hot keys", strings.Join(parts, ", "))
	}
	switch progress := status.Verification; {
	case progress != nil:
		add("Verify", sprintf("%s %d rows", formatBar(progress.Fraction), progress.RowCount))
	case status.LastVerify == nil:
		add("Verify", "not run")
	default:
		add("Verify", formatVerifySummary(status.LastVerify)+", "+formatSeconds(status.Time.Sub(status.LastVerify.Time).Seconds())+" ago")
		if difference := status.LastVerify.FirstDifference; difference != "" {
			add("Difference", difference)
		}
	}
	add("Cutover", formatSafety(status.Cutover))
	add("Rollback", formatSafety(status.Rollback))
	add("Nodes", formatNodes(status.Nodes))
	add("Version", formatClusterVersion(status))
	if len(status.SavedWrites) > 0 {
		add("Saved", "writes that a repair discarded are in "+strings.Join(status.SavedWrites, ", "))
	}
	for _, problem := range status.Problems[:min(len(status.Problems), maxListedProblems)] {
		add("Problem", problem)
	}
	if omitted := len(status.Problems) - maxListedProblems; omitted > 0 {
		add("Problem", fmt.Sprintf("... and %d more, listed by --json", omitted))
	}
	add("Next", status.NextStep)
	return strings.Join(lines, "\n")
}

func formatClusterVersion(status *admin.Status) string {
	text := fmt.Sprint("cluster version ", status.ClusterVersion)
	if len(status.OutdatedNodes) > 0 {
		text += "; it rises once these nodes run the new release: " + strings.Join(status.OutdatedNodes, ", ")
	}
	return text
}

func formatCopy(progress *admin.CopyStatus) string {
	if progress.IsComplete {
		return formatBar(1) + " complete"
	}
	text := sprintf("%s %d rows, %.0f rows/s", formatBar(progress.Fraction), progress.CopiedRowCount, progress.RowsPerSecond)
	if progress.IsPaused {
		return text + ", paused"
	}
	if progress.ETASeconds > 0 {
		text += ", ETA " + formatSeconds(progress.ETASeconds)
	}
	if progress.RowsPerSecondLimit > 0 {
		text += sprintf(", capped at %d rows/s", progress.RowsPerSecondLimit)
	}
	return text
}

func formatWriteSides(shards []admin.ShardStatus) string {
	var parts []string
	for _, side := range [][2]string{{admin.WriteSideTotal, "on the total table"}, {admin.WriteSideShard, "cut over"}, {admin.WriteSideUnknown, "unknown"}} {
		var numbers []int
		for _, shard := range shards {
			if shard.WriteSide == side[0] {
				numbers = append(numbers, shard.Shard)
			}
		}
		if len(numbers) > 0 {
			parts = append(parts, admin.DescribeShards(numbers)+" "+side[1])
		}
	}
	return strings.Join(parts, "; ")
}

// formatLags shows the slowest sink of each kind.
func formatLags(sinks []admin.SinkStatus) string {
	var kinds []string
	slowest := map[string]admin.SinkStatus{}
	for _, sink := range sinks {
		kind, _, _ := strings.Cut(sink.Name, "/")
		current, isKnown := slowest[kind]
		if !isKnown {
			kinds = append(kinds, kind)
		}
		if !isKnown || sink.LagSeconds > current.LagSeconds || sink.IsPaused && !current.IsPaused {
			slowest[kind] = sink
		}
	}
	for i, kind := range kinds {
		sink := slowest[kind]
		kinds[i] = kind + " " + formatSeconds(sink.LagSeconds)
		if sink.IsPaused {
			kinds[i] += " (" + sink.Name + " is paused)"
		} else if sink.LagSeconds >= 1 && sink.Name != kind {
			kinds[i] += " (" + sink.Name + ")"
		}
	}
	return strings.Join(kinds, ", ")
}

func formatRetention(status *admin.Status) string {
	var tightest *admin.LogStatus
	var spoolBytes int64
	for i, log := range status.Logs {
		spoolBytes += log.SpoolBytes
		if log.RetentionMarginSeconds != nil && (tightest == nil || *log.RetentionMarginSeconds < *tightest.RetentionMarginSeconds) {
			tightest = &status.Logs[i]
		}
	}
	spool := "spool " + config.ByteSize(spoolBytes).Approximate()
	if tightest == nil {
		return "no writes, " + spool
	}
	return fmt.Sprintf("margin %s in the log of %s, %s", formatSeconds(*tightest.RetentionMarginSeconds), tightest.Name, spool)
}

func formatNodes(nodes []admin.NodeStatus) string {
	if len(nodes) == 0 {
		return "unknown while the controller does not answer"
	}
	alive := slices.DeleteFunc(slices.Clone(nodes), func(node admin.NodeStatus) bool { return !node.IsAlive })
	text := fmt.Sprintf("%d of %d up", len(alive), len(nodes))
	for _, node := range nodes {
		if node.IsDraining {
			text += fmt.Sprintf("; %s is draining, %d replicas left", node.Name, node.ReplicaCount)
		}
	}
	return text
}

func formatSafety(safety admin.Safety) string {
	if safety.IsSafe {
		return "safe now"
	}
	return "not now: " + safety.Reason
}
