package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/transfer"
)

func (a *application) newExportCommand() *cobra.Command {
	options := transfer.ExportOptions{ParquetTimestamps: transfer.TimestampNanos}
	var outputPath string
	formats := []string{"jsonl", "csv", "parquet"}
	command := &cobra.Command{
		Use:   "export --from total|shards|search",
		Short: "Stream one copy's live rows",
		Long: "Export writes the rows to standard output, and the position that they reflect to standard error.\n" +
			"With --output, the rows go to that file and the position to standard output.",
		Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, rows *client.Client, _ []string) error {
			if extension := strings.ToLower(strings.TrimPrefix(filepath.Ext(outputPath), ".")); options.Format == "" && slices.Contains(formats, extension) {
				options.Format = transfer.Format(extension)
			} else if options.Format == "" {
				options.Format = transfer.FormatJSONLines
			}
			return a.runExport(ctx, rows, outputPath, options)
		}),
	}
	addChoiceFlag(command, &options.From, "from", "the copy: total, shards or search", "total", "shards", "search")
	addChoiceFlag(command, &options.Format, "format", "jsonl, csv or parquet (default: the extension of --output, or jsonl)", formats...)
	addChoiceFlag(command, &options.ParquetTimestamps, "parquet-timestamps", "nanos (years 1678 to 2261), micros (any year) or text", "nanos", "micros", "text")
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write to this `file`, which appears only once it is complete")
	command.Flags().BoolVar(&options.RawText, "raw-text", false, "do not guard CSV text that a spreadsheet would run as a formula")
	_ = command.MarkFlagRequired("from") // the flag exists
	return command
}

func (a *application) runExport(ctx context.Context, rows *client.Client, outputPath string, options transfer.ExportOptions) error {
	progress, started := a.newProgressLine(), time.Now()
	progress.lastPrint = started
	toStdout := outputPath == "" || outputPath == "-"
	if !toStdout || !isTerminal(a.stdout) {
		options.OnProgress = func(rowCount int64) { progress.update(formatRowRate(rowCount, started)) }
	} else if options.Format == transfer.FormatParquet {
		return newUsageError("Parquet is binary: redirect standard output or pass --output FILE")
	}
	var result transfer.ExportResult
	writeRows := func(output io.Writer) (err error) {
		defer progress.clear()
		result, err = transfer.Export(ctx, rows, output, options)
		return err
	}
	var err error
	if toStdout {
		a.hasPrinted = true // stdout holds rows, so no error document may follow
		err = writeRows(a.stdout)
	} else {
		err = writeFileAtomically(outputPath, writeRows)
	}
	if err != nil {
		return err
	}
	if result.GuardedFormulaCount > 0 {
		a.logf("note: text fields that got a leading apostrophe so that a spreadsheet does not run them: %d; import removes it, and --raw-text omits it", result.GuardedFormulaCount)
	}
	if result.LagSeconds > 0 {
		a.logf("note: %s lagged by %s, so the export may lack newer changes; see `tablesplit status`", options.From, formatSeconds(result.LagSeconds))
	}
	summary := fmt.Sprintf("Exported %s from %s, %s.", formatRowRate(result.RowCount, started), options.From, formatPositions(result.Positions))
	switch {
	case !toStdout:
		return a.printResult(result, summary)
	case a.isJSON:
		return json.NewEncoder(a.stderr).Encode(result)
	default:
		a.logf("%s", summary)
		return nil
	}
}

// formatPositions summarizes the versions that an export reflects.
func formatPositions(positions []client.Position) string {
	if len(positions) == 0 {
		return "at no position"
	}
	low, high := positions[0].Low, positions[0].High
	for _, position := range positions {
		if position.Low.Less(low) {
			low = position.Low
		}
		if high.Less(position.High) {
			high = position.High
		}
	}
	if low == high {
		return "at position " + low.String()
	}
	return fmt.Sprintf("at positions %s to %s (--json lists each shard's)", low, high)
}

// writeFileAtomically leaves any previous file at path in place unless write succeeds. A device or pipe is written directly.
func writeFileAtomically(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // the first error is the one to report
	}
	return err
}
