package transfer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	defaultBlockBytes = 1 << 20
	// maxBlockRecordCount bounds the memory of a block of very short records.
	maxBlockRecordCount = 8192
)

// recordFormat is the syntax of an input.
type recordFormat interface {
	// measureRecord returns the length of the first record of data with its
	// terminator, or 0 if that depends on the bytes after data.
	measureRecord(data []byte, isFinal bool) int
	// parseRecord sets the row's columns, or returns false for a record that holds no row.
	parseRecord(parser *rowParser, record []byte) (isRow bool, err error)
}

// block is a run of whole records, and the result of parsing them. It is reused once every writer has released it.
type block struct {
	data []byte
	ends []int // the offset after each record
	// firstLine is where the block starts, and endLine where the first record that was not parsed starts.
	firstLine, endLine int
	readErr            error

	parsed        chan struct{}
	encoded       []byte
	rowsByWriter  [writerCount][]client.EncodedRow
	linesByWriter [writerCount][]int
	badRows       []*RowError
	// fatalErr ends the import even with OnBadRow.
	fatalErr       error
	notes          *noteSet
	marks          markEvidence
	openArrayCount int
	references     atomic.Int32
}

var blockPool = sync.Pool{New: func() any { return new(block) }}

func (b *block) release() {
	if b.references.Add(-1) == 0 {
		blockPool.Put(b)
	}
}

// blockReader cuts UTF-8 text into blocks.
type blockReader struct {
	input          io.Reader
	maxRecordBytes int
	// pending has been read but not returned, and starts on line.
	pending []byte
	line    int
	isFinal bool
	// decodedFrom names the input's encoding unless that is UTF-8. Its decoder replaces invalid bytes with U+FFFD.
	decodedFrom string
}

// newBlockReader reads the start of input into pending.
func newBlockReader(ctx context.Context, input io.Reader, encodingName string, maxRecordBytes int) (*blockReader, error) {
	var decoder transform.Transformer = transform.Nop
	reader := &blockReader{maxRecordBytes: maxRecordBytes, line: 1}
	if encodingName != "" {
		encoding, err := htmlindex.Get(encodingName)
		if err != nil {
			return nil, fmt.Errorf("encoding %q is unknown; expected a name such as windows-1252 or shift_jis", encodingName)
		}
		if encoding != unicode.UTF8 { // its decoder would replace invalid bytes silently
			decoder, reader.decodedFrom = encoding.NewDecoder(), "--encoding "+encodingName
		}
	}
	buffered := bufio.NewReaderSize(input, 256<<10)
	reader.input = transform.NewReader(buffered, unicode.BOMOverride(decoder))
	// A read from a terminal or an idle pipe cannot be interrupted, so it runs beside the wait for ctx.
	filled := make(chan error, 1)
	go func() {
		mark, err := buffered.Peek(2)
		if string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff" {
			reader.decodedFrom = "UTF-16"
		}
		if err == nil || errors.Is(err, io.EOF) {
			reader.pending, err = reader.fill(nil, sampleBytes)
		} else {
			err = fmt.Errorf("read the input: %w", err)
		}
		filled <- err
	}()
	select {
	case err := <-filled:
		return reader, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// fill reads until buffer has size bytes or the input ends.
func (r *blockReader) fill(buffer []byte, size int) ([]byte, error) {
	buffer = slices.Grow(buffer, max(0, size-len(buffer)))
	for !r.isFinal && len(buffer) < size {
		count, err := r.input.Read(buffer[len(buffer):size])
		buffer = buffer[:len(buffer)+count]
		if r.isFinal = err == io.EOF; err != nil && !r.isFinal {
			return buffer, fmt.Errorf("read the input: %w", err)
		}
	}
	return buffer, nil
}

// discard drops the first length pending bytes.
func (r *blockReader) discard(length int) {
	r.line += countLines(r.pending[:length])
	r.pending = r.pending[length:]
}

// readBlock returns the next block of about blockBytes, or io.EOF. With another error the block is empty.
func (r *blockReader) readBlock(format recordFormat, blockBytes int) (*block, error) {
	b := blockPool.Get().(*block)
	b.data, b.ends, b.firstLine, b.parsed = append(b.data[:0], r.pending...), b.ends[:0], r.line, make(chan struct{})
	end := 0
	for size := blockBytes; end == 0; size *= 2 {
		var err error
		if b.data, err = r.fill(b.data, size); err != nil {
			return b, err
		}
		if len(b.data) == 0 {
			return nil, io.EOF
		}
		for end < len(b.data) && end < blockBytes && len(b.ends) < maxBlockRecordCount {
			length := format.measureRecord(b.data[end:], r.isFinal)
			if length == 0 {
				break
			}
			end += length
			b.ends = append(b.ends, end)
		}
		if end == 0 && len(b.data) > r.maxRecordBytes {
			return b, &RowError{Line: r.line, Err: fmt.Errorf("the record is longer than %d bytes; check for a missing closing quote, or raise max_row_bytes", r.maxRecordBytes)}
		}
	}
	r.pending, b.data = append(r.pending[:0], b.data[end:]...), b.data[:end]
	r.line += countLines(b.data)
	return b, nil
}

// countLines counts LF, CRLF and CR line ends.
func countLines(data []byte) int {
	count := bytes.Count(data, []byte("\n"))
	if returnCount := bytes.Count(data, []byte("\r")); returnCount > 0 {
		count += returnCount - bytes.Count(data, []byte("\r\n"))
	}
	return count
}

// countInnerLines counts the line ends inside a record.
func countInnerLines(record []byte) int { return countLines(bytes.TrimRight(record, "\r\n")) }

// fatalError is a bad record that leaves open where the next row starts, or what the fields of later rows mean.
type fatalError struct{ error }

func (e *fatalError) Unwrap() error { return e.error }

// parseBlock encodes the rows of b. Without OnBadRow it stops at the first bad row.
func (m *importer) parseBlock(b *block) {
	defer close(b.parsed)
	b.encoded, b.badRows, b.notes, b.marks = slices.Grow(b.encoded[:0], len(b.data)), nil, &noteSet{}, markEvidence{}
	b.fatalErr = nil
	for writer := range b.rowsByWriter {
		b.rowsByWriter[writer], b.linesByWriter[writer] = b.rowsByWriter[writer][:0], b.linesByWriter[writer][:0]
	}
	parser := &rowParser{schema: m.schema, options: &m.options, builder: m.schema.NewRowBuilder(), notes: b.notes, marks: &b.marks, line: b.firstLine}
	defer func() { b.openArrayCount, b.endLine = parser.openArrayCount, parser.line }()
	start := 0
	for _, end := range b.ends {
		record := b.data[start:end]
		parser.builder.Reset()
		isRow, err := m.format.parseRecord(parser, record)
		if _, isFatal := errors.AsType[*fatalError](err); isFatal &&
			(errors.Is(err, errReorderedHeader) || parser.line+countInnerLines(record) >= m.options.FromLine) {
			b.fatalErr = newRecordError(parser.line, record, err)
			return
		}
		if parser.line < m.options.FromLine {
			err = nil
		} else if isRow && m.decodedFrom != "" && bytes.Contains(record, []byte("\ufffd")) {
			err = fmt.Errorf("the row has bytes that are invalid in %s, or U+FFFD, which is read only from UTF-8", m.decodedFrom)
		} else if isRow && err == nil {
			err = m.appendRow(b, parser.builder, parser.line)
		}
		if err != nil {
			if b.badRows = append(b.badRows, newRecordError(parser.line, record, err)); m.options.OnBadRow == nil {
				return
			}
		}
		parser.line += countLines(record)
		start = end
	}
}

func (m *importer) appendRow(b *block, builder *schema.RowBuilder, line int) error {
	start := len(b.encoded)
	encoded, err := builder.AppendKey(b.encoded)
	if err != nil {
		return err
	}
	keyEnd := len(encoded)
	encoded = builder.AppendValue(encoded)
	if err := m.schema.ValidateSize(len(encoded) - start); err != nil {
		return err
	}
	row := client.EncodedRow{Key: encoded[start:keyEnd], Value: encoded[keyEnd:], OmittedColumns: builder.ListOmitted()}
	writer := m.writers.selectWriter(row.Key)
	b.encoded, b.rowsByWriter[writer] = encoded, append(b.rowsByWriter[writer], row)
	b.linesByWriter[writer] = append(b.linesByWriter[writer], line)
	return nil
}

// newRecordError is newRowError that also names the last line of a record with several.
func newRecordError(line int, record []byte, err error) *RowError {
	rowError := newRowError(line, err)
	if count := countInnerLines(record); count > 0 {
		rowError.Err = fmt.Errorf("%w; the record continues through line %d", rowError.Err, line+count)
	}
	return rowError
}

func newRowError(line int, err error) *RowError {
	rowError := &RowError{Err: err}
	if columnError, isColumnError := errors.AsType[*schema.ColumnError](err); isColumnError {
		rowError.Column, rowError.Err = columnError.Column, columnError.Err
	} else if fieldError, isFieldError := errors.AsType[*RowError](err); isFieldError {
		rowError = fieldError
	}
	if errors.Is(err, schema.ErrInvalidUTF8) && rowError.Line == 0 {
		rowError.Err = fmt.Errorf("%w; name the file's encoding with --encoding, such as windows-1252", rowError.Err)
	}
	rowError.Line = line
	return rowError
}
