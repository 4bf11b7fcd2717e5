// Package cli implements the tablesplit command.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/server/node"
)

const configVariable = "TABLESPLIT_CONFIG"

// The command groups in the help text.
const (
	groupTry     = "try"
	groupCluster = "cluster"
	groupSplit   = "split"
	groupData    = "data"
)

// version is set by the linker in a release build.
var version string

// application is what every command shares.
type application struct {
	stdin          io.Reader
	stdout, stderr io.Writer
	configPath     string
	isJSON         bool
	// hasStarted is set once the arguments are accepted, and hasPrinted once stdout has its result.
	hasStarted, hasPrinted bool
}

// usageError is a mistake in the arguments that a command finds itself. It gives exit status 2.
type usageError struct{ error }

func newUsageError(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// StatusRestart is the result of Run for a node whose process must replace itself with the same command line.
const StatusRestart = -1

// Run executes one command line, and returns its exit status: 0 for success, 1 for failure and 2 for a usage error.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	app := &application{stdin: stdin, stdout: stdout, stderr: stderr}
	root := app.newRootCommand()
	root.SetArgs(args)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	app.logf("tablesplit: %v", err)
	if errors.Is(err, node.ErrRestart) {
		return StatusRestart
	}
	if app.isJSON && !app.hasPrinted {
		_ = app.printResult(map[string]string{"error": err.Error()}, "")
	}
	if _, isUsage := errors.AsType[usageError](err); isUsage || !app.hasStarted {
		app.logf("Run `%s --help` for usage.", command.CommandPath())
		return 2
	}
	return 1
}

func (a *application) newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "tablesplit",
		Short:   "Split a busy table into hash shards while it keeps serving",
		Version: getVersion(), SilenceErrors: true, SilenceUsage: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups(), refuseEmptyFlags(command))
			a.hasStarted = err == nil
			return err
		},
	}
	root.SetIn(a.stdin)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	root.PersistentFlags().StringVar(&a.configPath, "config", "", "the cluster's configuration `file` (default $"+configVariable+")")
	root.PersistentFlags().BoolVar(&a.isJSON, "json", false, "print the result as one JSON document")
	addGroup := func(id, title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: id, Title: title})
		for _, command := range commands {
			command.GroupID = id
			root.AddCommand(command)
		}
	}
	addGroup(groupTry, "Try it:", a.newDemoCommand(), a.newBenchCommand())
	addGroup(groupCluster, "Run a cluster:",
		a.newClusterCommand(), a.newNodeCommand(), a.newTokenCommand(),
	)
	addGroup(groupSplit, "Split the table:",
		a.newCheckCommand(), a.newPrepareCommand(),
		a.newStartCommand(), a.newStatusCommand(), a.newWaitCommand(), a.newPauseCommand(true), a.newPauseCommand(false),
		a.newThrottleCommand(), a.newVerifyCommand(), a.newHandoffCommand(true), a.newHandoffCommand(false), a.newRebuildCommand(),
		a.newAbortCommand(), a.newQueriesCommand(),
		a.newMigrateCommand(), a.newFinishCommand(), a.newRetireCommand(), a.newAuditCommand(),
	)
	addGroup(groupData, "Move rows:", a.newImportCommand(), a.newExportCommand())
	return root
}

// refuseEmptyFlags reports a flag with an empty value, which is most likely an unset shell variable.
// The default would select something else: all shards, the cluster of the environment, or the default schema.
func refuseEmptyFlags(command *cobra.Command) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" && flag.Name != "null" {
			err = fmt.Errorf("--%s has an empty value", flag.Name)
		}
	})
	return err
}

// newParentCommand returns a command that only has subcommands, and reports an unknown one as a usage error.
func newParentCommand(use, short string, children ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(*cobra.Command, []string) error {
		return newUsageError("%s needs a subcommand", use)
	}}
	parent.AddCommand(children...)
	return parent
}

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" && info.Main.Version != "(devel)" {
		return cmp.Or(info.Main.Version, "development")
	}
	return cmp.Or(version, "development")
}

// getConfigPath returns --config or its environment variable, or "".
func (a *application) getConfigPath() string { return cmp.Or(a.configPath, os.Getenv(configVariable)) }

func (a *application) loadConfig() (*config.Config, error) {
	if a.getConfigPath() == "" {
		return nil, newUsageError("no cluster is given: pass --config FILE or set %s", configVariable)
	}
	return config.Load(a.getConfigPath())
}

// withAdmin returns a cobra RunE that connects to the cluster first.
func (a *application) withAdmin(run func(ctx context.Context, client *admin.Client, args []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		cluster, err := a.loadConfig()
		if err != nil {
			return err
		}
		client, err := admin.Connect(command.Context(), cluster)
		if err != nil {
			return fmt.Errorf("connect to the cluster of %s: %w", cluster.Path, err)
		}
		defer client.Close()
		return run(command.Context(), client, args)
	}
}

// printResult writes value to stdout with --json, and otherwise text and a newline.
func (a *application) printResult(value any, text string) error {
	a.hasPrinted = true
	if a.isJSON {
		encoder := json.NewEncoder(a.stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	_, err := fmt.Fprintln(a.stdout, text)
	return err
}

// printDone returns err, or else prints the result of a command that has only a message.
func (a *application) printDone(err error, format string, args ...any) error {
	if err != nil {
		return err
	}
	message := fmt.Sprintf(format, args...)
	return a.printResult(map[string]any{"ok": true, "message": message}, message)
}

// logf writes a line to stderr.
func (a *application) logf(format string, args ...any) {
	_, _ = fmt.Fprintf(a.stderr, format+"\n", args...)
}
