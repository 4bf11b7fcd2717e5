package apply

import (
	"io"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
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
			r.err = meta.DescribeRow(r.codec, r.rows[0].Key, r.err)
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
