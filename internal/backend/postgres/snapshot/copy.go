package snapshot

import (
	"fmt"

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
	// receivePrefix, unless nil, first gets the prefix of each row. See prependField.
	receivePrefix func([]byte) error
}

// fieldCountBytes is the length of the field count with which a row of a binary COPY starts.
const fieldCountBytes = 2

// prependField returns selectList after a field with the bytea expression prefix, which receive gets for each row.
// That field ends with the count of the others, so the data after the prefix is an ordinary row of w's codec.
func (w *copyWriter) prependField(prefix, selectList string, receive func([]byte) error) string {
	w.receivePrefix = receive
	return fmt.Sprintf("%s || int2send(%d::int2), %s", prefix, len(w.codec.ColumnNames), selectList)
}

// splitRow returns the prefix and the fields of the row at the start of data, or false if data has no complete row.
func (w *copyWriter) splitRow(data []byte) (prefix []byte, fields [][]byte, rest []byte, isComplete bool) {
	if w.receivePrefix != nil {
		field, rest, _ := pgtable.CutField(data[min(fieldCountBytes, len(data)):])
		if len(field) < fieldCountBytes {
			return nil, nil, nil, false
		}
		prefix, data = field[:len(field)-fieldCountBytes], data[len(data)-len(rest)-fieldCountBytes:]
	}
	fields, rest, isComplete = w.codec.SplitCopyRow(data)
	return prefix, fields, rest, isComplete
}

func (w *copyWriter) Write(data []byte) (int, error) {
	byteCount := len(data)
	skipped := min(len(pgtable.CopyHeader)-w.headerByteCount, len(data))
	data, w.headerByteCount = data[skipped:], w.headerByteCount+skipped
	if len(w.pending) > 0 {
		data = append(w.pending, data...)
	}
	for {
		prefix, fields, rest, isComplete := w.splitRow(data)
		if !isComplete {
			w.pending = append(w.pending[:0], data...)
			return byteCount, nil
		}
		if w.receivePrefix != nil {
			if err := w.receivePrefix(prefix); err != nil {
				return 0, err
			}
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
