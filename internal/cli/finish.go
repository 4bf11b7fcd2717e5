package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (a *application) newFinishCommand() *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use: "finish --yes", Short: "Give up the rollback after a full cutover", Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			if !isConfirmed {
				return newUsageError("no rollback is possible after finish: confirm it with --yes")
			}
			return nil
		},
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, _ []string) error {
			return a.printDone(client.Finish(ctx), "The split is finished. The shards stay the write side, and no longer "+
				"need the source. The total table and the index stay current while tablesplit runs.")
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm that no rollback will be needed")
	return command
}
