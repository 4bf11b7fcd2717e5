package cli

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"
	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/tablesplit/tablesplit/internal/server/node"
)

// The limits of --log-file.
const (
	maxLogFileMebibytes = 16
	maxRotatedLogCount  = 3
)

func openLogFile(path string) (io.WriteCloser, error) {
	file := &lumberjack.Logger{Filename: path, MaxSize: maxLogFileMebibytes, MaxBackups: maxRotatedLogCount}
	// slog discards write errors, so an empty write opens the file now.
	if _, err := file.Write(nil); err != nil {
		return nil, fmt.Errorf("open --log-file %s: %w", path, err)
	}
	return file, nil
}

func (a *application) newNodeCommand() *cobra.Command {
	var name, logPath string
	var level slog.Level
	command := &cobra.Command{
		Use: "node --config FILE --name NAME", Short: "Run one node in the foreground", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := a.loadConfig()
			if err != nil {
				return err
			}
			output := a.stderr
			if logPath != "" {
				file, err := openLogFile(logPath)
				if err != nil {
					return err
				}
				defer file.Close()
				output = file
			}
			logger := slog.New(slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level}))
			slog.SetDefault(logger)
			return node.Run(command.Context(), cluster, name, logger)
		},
	}
	command.Flags().StringVar(&name, "name", "", "the node's name in the configuration")
	command.Flags().TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")
	command.Flags().StringVar(&logPath, "log-file", "", "log to this `file` instead of stderr, and rotate it")
	_ = command.MarkFlagRequired("name")
	return command
}
