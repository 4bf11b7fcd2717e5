// Package transfer imports CSV and JSON Lines into the table, and exports a copy
// of it as JSON Lines, CSV or Parquet. Both stream, in bounded memory.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Format is a file format.
type Format string

// The formats. Import reads the first two.
const (
	FormatJSONLines Format = "jsonl"
	FormatCSV       Format = "csv"
	FormatParquet   Format = "parquet"
)

// Destination is the part of client.Client that Import uses.
type Destination interface {
	Schema() *schema.Schema
	ShardCount() int
	PutBatchEncoded(ctx context.Context, rows []client.EncodedRow) error
}

// ImportOptions configures Import. The zero value detects what it can, and refuses what is ambiguous.
type ImportOptions struct {
	// Format is detected from the contents if empty.
	Format Format
	// Encoding is a name such as "windows-1252". The default is UTF-8, or UTF-16 after a byte order mark.
	Encoding string
	// Separator is detected from the CSV header if 0.
	Separator byte
	// NullText is an unquoted CSV field that means NULL.
	NullText string
	Escapes  Escapes
	Bytes    BytesEncoding
	// FromLine skips the rows that start on an earlier line.
	FromLine int
	// DecimalMark is '.', ',' or 0.
	DecimalMark byte
	// DateOrder is "dmy", "mdy" or empty.
	DateOrder string
	// Location applies to timestamps without an offset. The default is UTC.
	Location *time.Location
	// TrimSpaces removes the spaces around unquoted CSV text.
	TrimSpaces bool
	// RawText keeps the apostrophe that guards a formula in CSV text.
	RawText              bool
	IgnoreUnknownColumns bool
	// HasConstraints means that the destination can reject a row because of another row, as a PostgreSQL table can.
	HasConstraints bool
	// DescribeTable is nil unless the destination is a PostgreSQL table. It is called concurrently.
	DescribeTable func() change.TableDescription
	// HasRow, unless nil, reports whether the destination has a row with the encoded key. It is called concurrently.
	HasRow func(ctx context.Context, key []byte) (bool, error)
	// DryRun reads and validates, and writes nothing.
	DryRun bool
	// OnBadRow, if set, receives each bad row, and the import continues if it can tell where the next row starts.
	// Otherwise the first one ends it.
	OnBadRow func(*RowError)
	// OnProgress may be nil. It and OnBadRow are never called concurrently.
	OnProgress func(rowCount, byteCount int64)
	// GetLag, unless nil, returns the highest lag of the sinks that the import must not outrun.
	GetLag func(ctx context.Context) (time.Duration, error)

	// blockBytes lets tests put block boundaries everywhere.
	blockBytes int
}

// ImportResult describes an import, also one that failed.
type ImportResult struct {
	// RowCount is the number of rows saved, or with DryRun, validated.
	RowCount    int64 `json:"row_count"`
	BadRowCount int64 `json:"bad_row_count"`
	// ResumeLine is the FromLine that continues a failed import: every row before it is saved.
	// Rows that start before SentLine may be saved too. Both are 0 after a success.
	ResumeLine int `json:"-"`
	SentLine   int `json:"-"`
	// Notes says what was skipped or assumed, once per kind.
	Notes []string `json:"notes"`
}

// RowError is a row that cannot be imported.
type RowError struct {
	// Line counts from 1, and is where the row starts.
	Line int
	// Column is the table column or the position of the CSV field. It is empty for an error in the whole row.
	Column string
	Err    error
}

func (e *RowError) Error() string {
	if e.Column == "" {
		return fmt.Sprintf("line %d: %v", e.Line, e.Err)
	}
	return fmt.Sprintf("line %d, column %s: %v", e.Line, e.Column, e.Err)
}

func (e *RowError) Unwrap() error { return e.Err }

// maxParserCount limits the parsing goroutines, and with them the blocks in memory.
const maxParserCount = 8

// importer is the pipeline: one goroutine cuts the input into blocks of whole
// records, several parse them, and one passes them on to the writers in input order.
type importer struct {
	options ImportOptions
	schema  *schema.Schema
	format  recordFormat
	writers *writerSet
	notes   *noteSet
	marks   markEvidence
	// decodedFrom is that of the blockReader.
	decodedFrom string
	// reread is a second reader of the whole input, or nil for a pipe. isValidated means that it has been used.
	reread      io.Reader
	isValidated bool

	// reportMutex guards badRowCount and the callbacks in options.
	reportMutex sync.Mutex
	badRowCount int64
}

type seekableInput interface {
	io.ReaderAt
	io.Seeker
}

// Import upserts the rows of input. Of several rows with one key the last wins.
// If a bad row ends it, the rows before that row are saved, and the error is a *RowError.
func Import(ctx context.Context, destination Destination, input io.Reader, options ImportOptions) (ImportResult, error) {
	m := &importer{options: options, schema: destination.Schema(), notes: &noteSet{}}
	if file, isFile := input.(seekableInput); isFile && !options.DryRun {
		if offset, err := file.Seek(0, io.SeekCurrent); err == nil {
			m.reread = io.NewSectionReader(file, offset, math.MaxInt64-offset)
		}
	}
	reader, err := newBlockReader(ctx, input, options.Encoding, getMaxRecordBytes(m.schema))
	if err == nil {
		m.format, err = detectFormat(reader, m.schema, &m.options, m.notes)
	}
	if err != nil {
		return ImportResult{}, err
	}

	m.decodedFrom = reader.decodedFrom
	writing, writeCtx := errgroup.WithContext(ctx)
	readCtx, stopReading := context.WithCancel(writeCtx)
	defer stopReading()
	m.writers = startWriters(writeCtx, writing, destination, &m.options, reader.line, func(badRow *RowError) bool {
		isSkipped := m.reportBadRow(badRow)
		if !isSkipped {
			stopReading()
		}
		return isSkipped
	})
	blocks := make(chan *block, min(runtime.GOMAXPROCS(0), maxParserCount))
	go m.readBlocks(readCtx, reader, blocks)
	err = m.dispatchBlocks(readCtx, blocks)
	m.writers.close()
	writeErr := writing.Wait()
	if writeErr == nil && options.HasConstraints {
		writeErr = m.writers.postponed.finishImport(ctx, err == nil)
	}
	if writeErr != nil {
		err = writeErr
	} else if m.writers.rejectedRow != nil {
		err = m.writers.rejectedRow
	}
	result := ImportResult{RowCount: m.writers.savedRowCount.Load(), BadRowCount: m.badRowCount, Notes: m.notes.list()}
	if err != nil {
		result.ResumeLine, result.SentLine = max(options.FromLine, m.writers.getResumeLine()), m.writers.sentLine
		if conflict, hasConflict := errors.AsType[*conflictError](m.marks.checkConflict()); hasConflict {
			result.ResumeLine = min(result.ResumeLine, conflict.line)
		}
	}
	return result, err
}

// reportBadRow returns false if badRow ends the import.
func (m *importer) reportBadRow(badRow *RowError) (isSkipped bool) {
	m.reportMutex.Lock()
	defer m.reportMutex.Unlock()
	if m.badRowCount++; m.options.OnBadRow != nil {
		m.options.OnBadRow(badRow)
	}
	return m.options.OnBadRow != nil
}

func (m *importer) reportProgress(byteCount int64) {
	m.reportMutex.Lock()
	defer m.reportMutex.Unlock()
	if m.options.OnProgress != nil {
		m.options.OnProgress(m.writers.savedRowCount.Load(), byteCount)
	}
}

// checkAssumptions returns an error if the input contradicts how a value with two readings was read. Before the first
// such value is saved, it validates the whole input if it can read that twice.
func (m *importer) checkAssumptions(ctx context.Context) error {
	if err := m.marks.checkConflict(); err != nil || m.isValidated || m.options.DryRun || !m.marks.hasAssumption() {
		return err
	} else if m.reread == nil {
		return m.marks.checkPointEvidence(&m.options)
	}
	options := m.options
	options.DryRun, options.OnBadRow = true, func(*RowError) {}
	options.OnProgress = func(_, byteCount int64) { m.reportProgress(byteCount) }
	_, err := Import(ctx, m.writers.destination, m.reread, options)
	m.isValidated = true
	if _, isConflict := errors.AsType[*conflictError](err); isConflict {
		return err
	}
	return nil // The import itself reaches any other error.
}

// getMaxRecordBytes leaves room for escapes, hexadecimal digits and column names.
func getMaxRecordBytes(table *schema.Schema) int { return 6*table.Definition().MaxRowBytes + 1<<20 }

// readBlocks sends blocks in input order, each already being parsed. The capacity of blocks limits the parsers.
func (m *importer) readBlocks(ctx context.Context, reader *blockReader, blocks chan<- *block) {
	defer close(blocks)
	for {
		next, err := reader.readBlock(m.format, cmp.Or(m.options.blockBytes, defaultBlockBytes))
		if errors.Is(err, io.EOF) {
			return
		}
		next.readErr = err
		select {
		case blocks <- next:
			go m.parseBlock(next)
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}

func (m *importer) dispatchBlocks(ctx context.Context, blocks <-chan *block) error {
	var byteCount int64
	openArrayCount := 0
	for {
		var next *block
		select {
		case next = <-blocks:
		case <-ctx.Done():
		}
		if next == nil && openArrayCount > 0 {
			return cmp.Or(ctx.Err(), errUnclosedArray)
		} else if next == nil {
			return cmp.Or(ctx.Err(), m.marks.checkPointEvidence(&m.options))
		}
		<-next.parsed
		badRows, endErr := next.badRows, cmp.Or(next.fatalErr, next.readErr)
		byteCount, openArrayCount = byteCount+int64(len(next.data)), openArrayCount+next.openArrayCount
		m.notes.merge(next.notes)
		m.marks.add(next.marks)
		if err := m.checkAssumptions(ctx); err != nil {
			return err
		}
		if err := m.writers.submit(ctx, next); err != nil {
			return err
		}
		for _, badRow := range badRows {
			if !m.reportBadRow(badRow) {
				return badRow
			}
		}
		if endErr != nil {
			return cmp.Or(m.marks.checkPointEvidence(&m.options), endErr)
		}
		m.reportProgress(byteCount)
	}
}
