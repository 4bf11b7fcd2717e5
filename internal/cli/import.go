package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/transfer"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// transferTimeout is how long an import or export waits for a store that does not answer.
const transferTimeout = time.Minute

// withClient returns a cobra RunE that connects a row client first.
func (a *application) withClient(run func(ctx context.Context, rows *client.Client, args []string) error) func(*cobra.Command, []string) error {
	return a.withAdmin(func(ctx context.Context, operator *admin.Client, args []string) error {
		rows, err := client.NewWithRouter(operator.Router(), transferTimeout)
		if err != nil {
			return err
		}
		return run(ctx, rows, args)
	})
}

// checkedFlag is a string flag whose value is checked and stored while the command line is parsed, so that a mistake is a usage error.
type checkedFlag struct {
	text  string
	store func(text string) error
}

func (f *checkedFlag) String() string { return f.text }
func (f *checkedFlag) Type() string   { return "string" }

func (f *checkedFlag) Set(text string) error {
	f.text = text
	return f.store(text)
}

// addChoiceFlag adds a flag that stores one of choices in target, and completes them in the shell.
func addChoiceFlag[T ~string](command *cobra.Command, target *T, name, usage string, choices ...string) {
	command.Flags().Var(&checkedFlag{text: string(*target), store: func(text string) error {
		if *target = T(text); !slices.Contains(choices, text) {
			return fmt.Errorf("expected one of %v", choices)
		}
		return nil
	}}, name, usage)
	_ = command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)) // the flag exists
}

func (a *application) newImportCommand() *cobra.Command {
	var options transfer.ImportOptions
	var decimalMark string
	var skipBadRows bool
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Load CSV or JSON Lines into the table",
		Long: "Import inserts or replaces the rows of FILE, or of standard input if FILE is -. It detects the format and the separator.\n" +
			"It stops at the first bad row, after saving the rows before it. --from-line continues there.",
		Args: cobra.ExactArgs(1),
		RunE: a.withAdmin(func(ctx context.Context, operator *admin.Client, args []string) error {
			rows, err := client.NewWithRouter(operator.Router(), transferTimeout)
			if err != nil {
				return err
			}
			options.HasConstraints = operator.Router().Routes().AppliesDefaults
			if options.HasConstraints {
				description, err := fetchTableDescription(ctx, operator.Router())
				if err != nil {
					return err
				}
				options.DescribeTable = func() change.TableDescription { return description }
				options.HasRow = func(ctx context.Context, key []byte) (bool, error) {
					_, err := rows.GetEncoded(ctx, key)
					if errors.Is(err, client.ErrNotFound) {
						return false, nil
					}
					return err == nil, err
				}
			}
			if options.DryRun && options.HasConstraints {
				a.logf("note: a dry run does not reach PostgreSQL, which can still reject a row for a constraint or a column's size")
			}
			sinks := sinkProgress{}
			options.GetLag = func(ctx context.Context) (time.Duration, error) {
				return sinks.fetchPacingLag(ctx, operator.GetStatus)
			}
			options.DecimalMark = map[string]byte{"point": '.', "comma": ','}[decimalMark]
			return a.runImport(ctx, rows, args[0], options, skipBadRows)
		}),
	}
	addChoiceFlag(command, &options.Format, "format", "csv or jsonl (default: detected)", "csv", "jsonl")
	addChoiceFlag(command, &options.DateOrder, "date-order", "how to read 01/02/2024: dmy or mdy", "dmy", "mdy")
	addChoiceFlag(command, &decimalMark, "decimal-mark", "how to read 1,234 and 1.234: point or comma", "point", "comma")
	addChoiceFlag(command, &options.Escapes, "escapes",
		"backslash for the text output of PostgreSQL or MySQL, none if a backslash is text", "backslash", "none")
	addChoiceFlag(command, &options.Bytes, "bytes", "how to read bytes columns: base64, hex or raw", "base64", "hex", "raw")
	flags := command.Flags()
	flags.Var(&checkedFlag{store: func(text string) error {
		if text == "tab" || text == `\t` {
			text = "\t"
		}
		if len(text) != 1 || text == `"` || text == " " || text == "\n" || text == "\r" {
			return errors.New(`expected "tab", or one ASCII character other than a quote, space or line end`)
		}
		options.Separator = text[0]
		return nil
	}}, "separator", "the CSV separator (default: detected among , ; tab |)")
	flags.Var(&checkedFlag{store: func(text string) (err error) {
		options.Location, err = time.LoadLocation(text)
		return err
	}}, "time-zone", "the zone of timestamps without an offset, such as Europe/Berlin (default UTC)")
	flags.StringVar(&options.Encoding, "encoding", "", "the text encoding, such as windows-1252 (default UTF-8, or UTF-16 with a byte order mark)")
	flags.StringVar(&options.NullText, "null", "", "unquoted CSV `text` that means NULL, such as NULL or \\N")
	flags.IntVar(&options.FromLine, "from-line", 0, "skip the rows before this `line`, to continue a failed import")
	flags.BoolVar(&options.TrimSpaces, "trim-spaces", false, "remove the spaces around unquoted CSV text")
	flags.BoolVar(&options.RawText, "raw-text", false, "keep the apostrophe of CSV text such as '=1+1")
	flags.BoolVar(&options.IgnoreUnknownColumns, "ignore-unknown-columns", false, "ignore unknown columns even if a table column is absent")
	flags.BoolVar(&skipBadRows, "skip-bad-rows", false, "report every bad row and import the others; the exit status is still 1")
	flags.BoolVar(&options.DryRun, "dry-run", false, "validate the input and write nothing")
	return command
}

func (a *application) runImport(ctx context.Context, rows *client.Client, path string, options transfer.ImportOptions, skipBadRows bool) error {
	input, name := a.stdin, "standard input"
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		input, name = file, path
	}
	progress, started, size := a.newProgressLine(), time.Now(), getInputSize(input)
	progress.lastPrint = started
	options.OnProgress = func(rowCount, byteCount int64) {
		text := formatRowRate(rowCount, started)
		if size > 0 {
			text = formatBar(float64(byteCount)/float64(size)) + " " + text
		}
		progress.update(text)
	}
	if skipBadRows {
		options.OnBadRow = func(badRow *transfer.RowError) {
			progress.clear()
			a.logf("%s: %v", name, badRow)
		}
	}
	result, err := transfer.Import(ctx, rows, input, options)
	progress.clear()
	for _, note := range result.Notes {
		a.logf("note: %s", note)
	}
	verb := "Imported"
	if options.DryRun {
		verb = "Validated"
	}
	if err != nil && (result.RowCount > 0 || result.SentLine > result.ResumeLine) && !options.DryRun {
		return fmt.Errorf("%s: %w (saved rows: %d; %s)", name, err, result.RowCount, formatResumeAdvice(result))
	} else if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if err := a.printResult(result, verb+" "+formatRowRate(result.RowCount, started)+"."); err != nil || result.BadRowCount == 0 {
		return err
	}
	return fmt.Errorf("%s: bad rows skipped: %d", name, result.BadRowCount)
}

// formatResumeAdvice says how to continue a failed import, and which rows that would write a second time.
func formatResumeAdvice(result transfer.ImportResult) string {
	advice := fmt.Sprintf("continue with --from-line %d", result.ResumeLine)
	if result.SentLine > result.ResumeLine {
		advice += fmt.Sprintf("; rows from there through line %d may be saved already, "+
			"and continuing overwrites any newer write to them", result.SentLine-1)
	}
	return advice
}

// getInputSize returns the size of a regular file, and otherwise 0.
func getInputSize(input io.Reader) int64 {
	if file, isFile := input.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return info.Size()
		}
	}
	return 0
}

func formatRowRate(rowCount int64, started time.Time) string {
	seconds := time.Since(started).Seconds()
	if rowCount == 1 {
		return "1 row in " + formatSeconds(seconds)
	}
	return sprintf("%d rows in %s (%.0f rows/s)", rowCount, formatSeconds(seconds), float64(rowCount)/seconds)
}
