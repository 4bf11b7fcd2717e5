package transfer

import (
	"context"
	"fmt"
	"io"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Source is the part of client.Client that Export uses.
type Source interface {
	Schema() *schema.Schema
	Export(ctx context.Context, options client.ExportOptions, visit func([]client.EncodedRow) error) (client.ExportResult, error)
}

// ExportOptions configures Export.
type ExportOptions struct {
	client.ExportOptions
	Format Format
	// RawText writes CSV text that a spreadsheet would run as a formula without a guarding apostrophe.
	RawText bool
	// ParquetTimestamps is TimestampNanos if empty.
	ParquetTimestamps TimestampFormat
	// OnProgress may be nil.
	OnProgress func(rowCount int64)
}

// ExportResult describes a finished export.
type ExportResult struct {
	client.ExportResult
	// GuardedFormulaCount is the number of CSV fields that got an apostrophe.
	GuardedFormulaCount int64 `json:"guarded_formula_count"`
}

// rowEncoder writes one file format.
type rowEncoder interface {
	writeRow(cells [][]byte) error
	// finish writes what is buffered, and adds what the format has to report to result.
	finish(result *ExportResult) error
}

// Export writes the live rows of a copy to output. The search index has only the key and the indexed columns.
func Export(ctx context.Context, source Source, output io.Writer, options ExportOptions) (result ExportResult, err error) {
	table := source.Schema()
	encoder, err := newRowEncoder(table, output, options)
	if err != nil {
		return result, err
	}
	var cells [][]byte
	var rowCount int64
	result.ExportResult, err = source.Export(ctx, options.ExportOptions, func(page []client.EncodedRow) (err error) {
		for _, row := range page {
			if cells, err = table.DecodeCells(cells, row.Key, row.Value); err == nil {
				err = encoder.writeRow(cells)
			}
			if err != nil {
				return fmt.Errorf("export row %s: %w", table.FormatKey(row.Key), err)
			}
		}
		if rowCount += int64(len(page)); options.OnProgress != nil {
			options.OnProgress(rowCount)
		}
		return nil
	})
	if err == nil {
		err = encoder.finish(&result)
	}
	return result, err
}

func newRowEncoder(table *schema.Schema, output io.Writer, options ExportOptions) (rowEncoder, error) {
	isProjection := options.From == client.Search
	columns := table.ListShownColumns(isProjection)
	switch options.Format {
	case FormatJSONLines:
		return &jsonEncoder{lineBuffer: lineBuffer{output: output}, schema: table, isProjection: isProjection}, nil
	case FormatCSV:
		return newCSVEncoder(table, columns, output, options.RawText), nil
	case FormatParquet:
		return newParquetEncoder(table, columns, output, options.ParquetTimestamps)
	default:
		return nil, fmt.Errorf("format %q is not one of jsonl, csv and parquet", options.Format)
	}
}

const outputBufferBytes = 256 << 10

// lineBuffer writes whole lines, so that an export that fails never ends in half a row.
type lineBuffer struct {
	output io.Writer
	data   []byte
}

func (b *lineBuffer) endLine() error {
	if b.data = append(b.data, '\n'); len(b.data) < outputBufferBytes {
		return nil
	}
	return b.flush()
}

func (b *lineBuffer) flush() error {
	_, err := b.output.Write(b.data)
	b.data = b.data[:0]
	return err
}

type jsonEncoder struct {
	lineBuffer
	schema       *schema.Schema
	isProjection bool
	text         []byte
}

func (e *jsonEncoder) hasHexLikeBase64(cells [][]byte) bool {
	for index, cell := range cells {
		if e.schema.Columns()[index].Type == schema.Bytes {
			if e.text = schema.Bytes.AppendJSON(e.text[:0], cell); !isBase64InJSON(e.text) {
				return true
			}
		}
	}
	return false
}

func (e *jsonEncoder) writeRow(cells [][]byte) error {
	start := len(e.data)
	if e.data = e.schema.AppendRowJSON(e.data, cells, e.isProjection); e.hasHexLikeBase64(cells) {
		escaped, err := escapeHexLikeBase64(e.schema, e.data[start:])
		if err != nil {
			return err
		}
		e.data = append(e.data[:start], escaped...)
	}
	return e.endLine()
}

func (e *jsonEncoder) finish(*ExportResult) error { return e.flush() }
