package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (a *application) newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check", Short: "Find before the copy what would fail after it", Args: cobra.NoArgs,
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, _ []string) error {
			result, err := client.Check(ctx)
			if err != nil {
				return err
			}
			var lines []string
			for _, finding := range result.Findings {
				lines = append(lines, fmt.Sprintf("%-8s %-13s %s", finding.Severity, finding.Name, finding.Message))
				if finding.Fix != "" {
					lines = append(lines, fmt.Sprintf("%22s Fix: %s", "", finding.Fix))
				}
			}
			if err := a.printResult(result, strings.Join(lines, "\n")); err != nil || result.HasPassed {
				return err
			}
			return errors.New("the check failed")
		}),
	}
}

func (a *application) newStartCommand() *cobra.Command {
	return &cobra.Command{
		Use: "start", Short: "Start the streams and the copy", Args: cobra.NoArgs,
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, _ []string) error {
			return a.printDone(client.Start(ctx), "The split is started. Follow it with `tablesplit wait --until ready` or `tablesplit status --watch`.")
		}),
	}
}

func (a *application) newWaitCommand() *cobra.Command {
	var until string
	var timeout time.Duration
	command := &cobra.Command{
		Use: "wait --until copied|ready|caught-up", Args: cobra.NoArgs,
		Short: "Block until the copy is complete, or also verified, or the sinks have caught up",
		PreRunE: func(*cobra.Command, []string) error {
			if !admin.Condition(until).IsValid() {
				return newUsageError("--until is %q, and must be %s", until, admin.ConditionNames)
			}
			if timeout < 0 {
				return newUsageError("--timeout is %s, and must not be negative", timeout)
			}
			return nil
		},
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, _ []string) error {
			if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
			}
			err := a.waitWithProgress(ctx, client, admin.Condition(until))
			if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
				return fmt.Errorf("the split is not %s after %s: see `tablesplit status`", until, timeout)
			}
			return a.printDone(err, "The split is %s.", until)
		}),
	}
	command.Flags().StringVar(&until, "until", "", admin.ConditionNames)
	command.Flags().DurationVar(&timeout, "timeout", 0, "fail after this long (default: never)")
	_ = command.MarkFlagRequired("until")
	return command
}

func (a *application) waitWithProgress(ctx context.Context, client *admin.Client, until admin.Condition) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() {
		done <- client.Wait(ctx, until)
		cancel()
	}()
	progress := a.newProgressLine()
	defer progress.clear()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(statusInterval):
		}
		if status, err := client.GetStatus(ctx); err == nil {
			text := formatCopy(&status.Copy) + ", lag " + formatSeconds(status.MaxLagSeconds)
			if status.Verification != nil {
				text += sprintf(", %d rows verified", status.Verification.RowCount)
			}
			if len(status.Problems) > 0 {
				text += "; " + status.Problems[0]
			}
			progress.update(text)
		}
	}
}

func (a *application) newPauseCommand(isPause bool) *cobra.Command {
	command := &cobra.Command{
		Use: "resume copy|search|total|shard/N", Short: "Resume the copy or the stream to a sink",
		Args: cobra.ExactArgs(1), ValidArgs: []string{"copy", "search", "total"},
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, args []string) error {
			if isPause {
				return a.printDone(client.Pause(ctx, args[0]), "Paused %s.", args[0])
			}
			return a.printDone(client.Resume(ctx, args[0]), "Resumed %s.", args[0])
		}),
	}
	if isPause {
		command.Use, command.Short = "pause copy|search|total|shard/N", "Pause the copy or the stream to a sink"
	}
	return command
}

func (a *application) newThrottleCommand() *cobra.Command {
	var limit uint32
	command := &cobra.Command{
		Use: "throttle --rows-per-second N", Short: "Cap the copy's rate", Args: cobra.NoArgs,
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, _ []string) error {
			if limit == 0 {
				return a.printDone(client.Throttle(ctx, 0), "The copy has no cap, and paces itself.")
			}
			return a.printDone(client.Throttle(ctx, int64(limit)), "The copy is capped at %d rows/s.", limit)
		}),
	}
	command.Flags().Uint32Var(&limit, "rows-per-second", 0, "the cap; 0 removes it")
	_ = command.MarkFlagRequired("rows-per-second")
	return command
}

func (a *application) newRebuildCommand() *cobra.Command {
	var isDetached bool
	command := &cobra.Command{
		Use: "rebuild search|total|shard/N", Short: "Refill a sink from the write side, live",
		Args: cobra.ExactArgs(1), ValidArgs: []string{"search", "total"},
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, args []string) error {
			if err := client.Rebuild(ctx, args[0]); err != nil || isDetached {
				return a.printDone(err, "Rebuilding %s. Follow it with `tablesplit wait --until copied`.", args[0])
			}
			if status, err := client.GetStatus(ctx); err == nil && (status.Phase == admin.PhaseIdle || status.Phase == admin.PhaseAborting) {
				return a.printDone(nil, "Emptied %s. No split is running.", args[0])
			}
			if err := a.waitWithProgress(ctx, client, admin.UntilCopied); err != nil {
				return err
			}
			note := ""
			if status, err := client.GetStatus(ctx); err == nil && len(status.SavedWrites) > 0 {
				note = " Rows that the write side lacks are saved in " + strings.Join(status.SavedWrites, ", ") + "."
			}
			return a.printDone(nil, "Rebuilt %s.%s Run `tablesplit verify` before the next cutover.", args[0], note)
		}),
	}
	command.Flags().BoolVar(&isDetached, "detach", false, "return once the rebuild has started")
	return command
}

func (a *application) newAbortCommand() *cobra.Command {
	return &cobra.Command{
		Use: "abort", Short: "End a split in which the source owns every shard, and empty the sinks", Args: cobra.NoArgs,
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, _ []string) error {
			return a.printDone(client.Abort(ctx), "The split is aborted. The table is unchanged, and the shards and the index are empty.")
		}),
	}
}

func (a *application) newAuditCommand() *cobra.Command {
	return &cobra.Command{
		Use: "audit", Short: "Show who did what", Args: cobra.NoArgs,
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, _ []string) error {
			events, err := client.ListEvents(ctx)
			if err != nil {
				return err
			}
			var lines []string
			for _, event := range events {
				lines = append(lines, strings.TrimSpace(fmt.Sprintf("%s  %-12s %-14s %s", event.Time.Format(time.RFC3339), event.Principal, event.Action, event.Detail)))
			}
			return a.printResult(map[string][]admin.Event{"events": events}, strings.Join(lines, "\n"))
		}),
	}
}
