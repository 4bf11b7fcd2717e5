package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/node"
)

func (a *application) newNodeCommand() *cobra.Command {
	var name string
	var level slog.Level
	command := &cobra.Command{
		Use: "node --config FILE --name NAME", Short: "Run one node in the foreground", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := a.loadConfig()
			if err != nil {
				return err
			}
			logger := slog.New(slog.NewJSONHandler(a.stderr, &slog.HandlerOptions{Level: level}))
			slog.SetDefault(logger)
			return node.Run(command.Context(), cluster, name, logger)
		},
	}
	command.Flags().StringVar(&name, "name", "", "the node's name in the configuration")
	command.Flags().TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")
	_ = command.MarkFlagRequired("name")
	return command
}
