package cli

import (
	"context"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (a *application) newQueriesCommand() *cobra.Command {
	var clears bool
	var idleTime time.Duration
	command := &cobra.Command{
		Use: "queries", Short: "List the SQL that the proxies have seen, and how it runs after a cutover",
		Args: cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("idle-for") && !clears || idleTime < 0 {
				return newUsageError("--idle-for needs --clear, and a duration that is not negative")
			}
			return nil
		},
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, _ []string) error {
			if clears {
				return a.printDone(client.ClearQueries(ctx, idleTime), "The record of queries is cleared.")
			}
			report, err := client.ListQueries(ctx)
			if err != nil {
				return err
			}
			refusedCount := len(report.ListRefused())
			if err := a.printResult(report, formatQueries(report)); err != nil || refusedCount == 0 {
				return err
			}
			return fmt.Errorf("%d of the shapes would be refused after a cutover, with SQLSTATE TS005", refusedCount)
		}),
	}
	command.Flags().BoolVar(&clears, "clear", false, "forget what has been seen, as after a fix of the application")
	command.Flags().DurationVar(&idleTime, "idle-for", 0, "with --clear, forget only what is this long unused")
	return command
}

func formatQueries(report admin.QueryReport) string {
	lines := formatQueryList("Statements", report.Statements)
	lines = append(append(lines, ""), formatQueryList("Transactions of several statements", report.Transactions)...)
	if len(report.UnreachableProxies) > 0 {
		lines = append(lines, "", "Missing, because they do not answer: "+strings.Join(report.UnreachableProxies, ", "))
	}
	return strings.Join(lines, "\n")
}

func formatQueryList(title string, list admin.QueryList) []string {
	lines := []string{fmt.Sprintf("%s: %d", title, list.Count)}
	unlistedCount := list.Count
	for _, shape := range list.Shapes {
		unlistedCount -= shape.Count
		lines = append(lines, fmt.Sprintf("%6.2f%%  %s  (count %d, last %s)", 100*shape.Share, shape.Route, shape.Count,
			shape.LastSeen.Local().Format(time.DateTime)))
		details := shape.Statements
		if shape.IsRefused {
			details = append(details[:len(details):len(details)], "Reason: "+shape.Reason, "Fix: "+shape.Fix)
		}
		for _, detail := range details {
			// A client's quoted identifier can have a terminal's control characters.
			lines = append(lines, "         "+strings.Join(strings.FieldsFunc(detail, unicode.IsControl), "?"))
		}
	}
	if unlistedCount > 0 {
		lines = append(lines, fmt.Sprintf("%d are not listed, because there are too many shapes.", unlistedCount))
	}
	return lines
}
