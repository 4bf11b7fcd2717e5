package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (a *application) newHandoffCommand(isCutover bool) *cobra.Command {
	var request admin.HandoffRequest
	var shards string
	name, side, run := "rollback", "the total table", (*admin.Client).Rollback
	if isCutover {
		name, side, run = "cutover", "the shards", (*admin.Client).Cutover
	}
	command := &cobra.Command{
		Use: name, Short: "Move the write side to " + side, Args: cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) (err error) {
			if command.Flags().Changed("shards") {
				if request.Shards, err = admin.ParseShards(shards); err != nil {
					return newUsageError("--shards: %v", err)
				}
			}
			return nil
		},
		RunE: a.withAdmin(func(ctx context.Context, client *admin.Client, _ []string) error {
			result, err := run(client, ctx, request)
			if err != nil {
				return err
			}
			text := fmt.Sprintf("Moved the write side of %s to %s. The longest write stall was %s.",
				admin.DescribeShards(result.Moved), side, formatSeconds(result.MaxStallSeconds))
			if len(result.Moved) == 0 {
				text = fmt.Sprintf("Nothing to move: the write side is on %s already.", side)
			} else if result.DryRun {
				text = fmt.Sprintf("A %s of %s is safe now. Nothing was changed.", name, admin.DescribeShards(result.Moved))
			}
			return a.printResult(result, text)
		}),
	}
	command.Flags().StringVar(&shards, "shards", "", "the shards to move, such as 0,5-9 (default: all)")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "only check that it is safe now")
	if isCutover {
		command.Flags().BoolVar(&request.RelaxConstraints, "relax-constraints", false,
			"drop the foreign keys that cannot hold across shards, keeping their definitions, and accept uniqueness, triggers and policies per shard")
		command.Flags().BoolVar(&request.AcceptUnsupportedQueries, "accept-unsupported-queries", false,
			"cut over although the proxies have seen SQL that they will then refuse")
	}
	return command
}
