package bench

import (
	"math"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// appendRowPage encodes each row by its difference from the previous one. The coordinator receives nine copies
// of every row, and nearly all of them then take one to three bytes.
func appendRowPage(dst []byte, rows []history.StoredRow) []byte {
	out := wire.Writer{Buffer: dst}
	var previous history.StoredRow
	for _, row := range rows {
		header := uint64(row.Key-previous.Key) << rowFlagBits
		if row.Value != previous.Value {
			header |= hasNewValue
		}
		if row.Version != previous.Version {
			header |= hasNewVersion
		}
		if out.Uvarint(header); header&hasNewValue != 0 {
			out.Uvarint(uint64(row.Value.Base))
			out.Uvarint(uint64(row.Value.Last))
		}
		if header&hasNewVersion != 0 {
			out.Uvarint(uint64(row.Version ^ previous.Version))
		}
		previous = row
	}
	return out.Buffer
}

// The flags in the header of an encoded row.
const (
	hasNewValue, hasNewVersion = 1, 2
	rowFlagBits                = 2
)

// decodeRowPage appends the rows of a page from appendRowPage to dst.
func decodeRowPage(dst []history.StoredRow, page []byte) ([]history.StoredRow, error) {
	in := wire.NewReader(page)
	var row history.StoredRow
	for in.Len() > 0 {
		header := in.Uvarint()
		if row.Key += uint32(header >> rowFlagBits); header&hasNewValue != 0 {
			row.Value = history.Value{Base: uint32(in.Bounded(math.MaxUint32)), Last: uint32(in.Bounded(math.MaxUint32))}
		}
		if header&hasNewVersion != 0 {
			row.Version ^= history.Version(in.Uvarint())
		}
		dst = append(dst, row)
	}
	return dst, in.Finish()
}
