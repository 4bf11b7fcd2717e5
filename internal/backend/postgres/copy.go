package postgres

import (
	"io"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// copyReader encodes rows as the data of a COPY FROM.
type copyReader struct {
	codec *pgtable.Codec
	rows  []change.Row
	// pending is encoded and not yet read.
	pending []byte
	trailer string
	err     error
}

func newCopyReader(codec *pgtable.Codec, rows []change.Row) *copyReader {
	if codec.IsText {
		return &copyReader{codec: codec, rows: rows}
	}
	return &copyReader{codec: codec, rows: rows, pending: []byte(pgtable.CopyHeader), trailer: pgtable.CopyTrailer}
}

func (r *copyReader) Read(buffer []byte) (int, error) {
	for ; len(r.pending) < len(buffer) && len(r.rows) > 0; r.rows = r.rows[1:] {
		if r.pending, r.err = r.codec.AppendCopyRow(r.pending, r.rows[0].Key, r.rows[0].Value); r.err != nil {
			r.err = describeRow(r.codec, r.rows[0].Key, r.err)
			return 0, r.err
		}
	}
	if len(r.rows) == 0 {
		r.pending, r.trailer = append(r.pending, r.trailer...), ""
	}
	if len(r.pending) == 0 {
		return 0, io.EOF
	}
	count := copy(buffer, r.pending)
	r.pending = append(r.pending[:0], r.pending[count:]...)
	return count, nil
}

// copyWriter decodes the data of a binary COPY TO, however it is divided into writes.
type copyWriter struct {
	codec *pgtable.Codec
	// receive must not retain its arguments.
	receive func(key, value []byte) error
	// pending is the start of a row, or the trailer.
	pending         []byte
	row             []byte
	headerByteCount int
}

func (w *copyWriter) Write(data []byte) (int, error) {
	byteCount := len(data)
	skipped := min(len(pgtable.CopyHeader)-w.headerByteCount, len(data))
	data, w.headerByteCount = data[skipped:], w.headerByteCount+skipped
	if len(w.pending) > 0 {
		data = append(w.pending, data...)
	}
	for {
		fields, rest, isComplete := w.codec.SplitCopyRow(data)
		if !isComplete {
			w.pending = append(w.pending[:0], data...)
			return byteCount, nil
		}
		row, key, value, err := w.codec.AppendRow(w.row[:0], fields)
		if err == nil {
			err = w.receive(key, value)
		}
		if err != nil {
			return 0, err
		}
		w.row, data = row, rest
	}
}

func (w *copyWriter) isComplete() bool { return string(w.pending) == pgtable.CopyTrailer }
