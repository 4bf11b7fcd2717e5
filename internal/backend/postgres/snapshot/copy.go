package snapshot

import (
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// copyWriter decodes the data of a binary COPY TO, however it is divided into writes.
type copyWriter struct {
	codec *pgtable.Codec
	// receive must not retain its arguments.
	receive func(key, value []byte) error
	// pending is the start of a row, or the trailer.
	pending         []byte
	row             []byte
	headerByteCount int
	// receivePrefix, unless nil, first gets the prefixBytes bytes that precede each row.
	receivePrefix func([]byte)
	prefixBytes   int
}

func (w *copyWriter) Write(data []byte) (int, error) {
	byteCount := len(data)
	skipped := min(len(pgtable.CopyHeader)-w.headerByteCount, len(data))
	data, w.headerByteCount = data[skipped:], w.headerByteCount+skipped
	if len(w.pending) > 0 {
		data = append(w.pending, data...)
	}
	for {
		fields, rest, isComplete := w.codec.SplitCopyRow(data[min(w.prefixBytes, len(data)):])
		if !isComplete {
			w.pending = append(w.pending[:0], data...)
			return byteCount, nil
		}
		if w.receivePrefix != nil {
			w.receivePrefix(data[:w.prefixBytes])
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
