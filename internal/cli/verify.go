package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (a *application) newVerifyCommand() *cobra.Command {
	var request admin.VerifyRequest
	command := &cobra.Command{
		Use: "verify", Short: "Compare every replica of every copy with the write side, under load", Args: cobra.NoArgs,
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, _ []string) error {
			line := a.newProgressLine()
			result, err := client.Verify(ctx, request, func(progress admin.VerifyProgress) {
				line.update(sprintf("%s %d rows verified", formatBar(progress.Fraction), progress.RowCount))
			})
			line.clear()
			if err != nil {
				return err
			}
			if err := a.printResult(result, formatVerifyResult(&result)); err != nil || result.HasPassed {
				return err
			}
			if request.Repair {
				return errors.New("the copies still differ: run `tablesplit rebuild` on the sink, or replace the replica's node")
			}
			return errors.New("the copies differ: run `tablesplit verify --repair`")
		}),
	}
	command.Flags().BoolVar(&request.Repair, "repair", false, "correct the rows that differ")
	return command
}

func formatVerifyResult(result *admin.VerifyResult) string {
	var lines []string
	for _, difference := range result.Differences {
		lines = append(lines, difference.String())
	}
	if omitted := result.DifferenceCount - int64(len(result.Differences)); omitted > 0 {
		lines = append(lines, sprintf("... and %d more", omitted))
	}
	if result.SavedRowCount > 0 {
		lines = append(lines, sprintf("Saved %d rows that the write side lacks, before the repair discarded them, "+
			"in %s. Import those that you need: see docs/recovery.md.",
			result.SavedRowCount, strings.Join(result.SavedWrites, ", ")))
	}
	return strings.Join(append(lines, "Verify "+formatVerifySummary(&result.VerifySummary)+"."), "\n")
}

func formatVerifySummary(summary *admin.VerifySummary) string {
	outcome := "failed"
	if summary.HasPassed {
		outcome = "passed"
	}
	text := sprintf("%s: %d rows in %s, %d differences", outcome, summary.RowCount, formatSeconds(summary.Seconds), summary.DifferenceCount)
	if summary.RepairedCount > 0 {
		text += sprintf(", %d repaired", summary.RepairedCount)
	}
	return text
}
