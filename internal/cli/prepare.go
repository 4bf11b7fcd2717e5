package cli

import (
	"errors"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/prepare"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const defaultPrepareRate = 20000

func (a *application) newPrepareCommand() *cobra.Command {
	var options prepare.Options
	command := &cobra.Command{
		Use: "prepare", Short: "Add and fill the shard key of each co-located PostgreSQL table that lacks it", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.RowsPerSecond < 0 {
				return newUsageError("--rows-per-second is %d, and must not be negative", options.RowsPerSecond)
			}
			settings, err := a.loadConfig()
			if err != nil {
				return err
			}
			if settings.PostgreSQL == nil {
				return errors.New("the built-in store has one table, so there is nothing to prepare")
			}
			table, err := schema.New(settings.Schema)
			if err != nil {
				return err
			}
			stores, err := postgres.OpenCluster(settings, table, nil, slog.New(slog.DiscardHandler))
			if err != nil {
				return err
			}
			defer stores.Close()
			line := a.newProgressLine()
			options.ReportProgress = func(progress prepare.Progress) {
				line.update(sprintf("%s %s, %d rows filled", progress.Table, formatBar(progress.Fraction), progress.RowCount))
			}
			result, err := stores.AddShardKeys(command.Context(), options)
			if line.clear(); err != nil {
				return err
			}
			text := "Every co-located table has its shard key."
			if len(result.Tables) > 0 {
				text = sprintf("Filled %d rows of %s. %s", result.RowCount, strings.Join(result.Tables, ", "), text)
			}
			return a.printResult(result, text)
		},
	}
	command.Flags().Int64Var(&options.RowsPerSecond, "rows-per-second", defaultPrepareRate, "the limit of the backfill, or 0 for none")
	return command
}
