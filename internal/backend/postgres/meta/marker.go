package meta

import (
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// EncodeMarkerRecords returns the payload of append_marker. The records take consecutive positions.
// A record with a key stands for the transaction's change to that row, whose value is in the WAL already.
func EncodeMarkerRecords(records []change.Record) []byte {
	out := wire.Writer{Buffer: []byte{}}
	for _, record := range records {
		record.Value = nil
		record.Encode(&out)
	}
	return out.Buffer
}

// PlainStride is the distance between the positions of plain SQL changes.
const PlainStride = 2

// Jump is a range that has no position strictly between its bounds.
type Jump struct{ Start, End uint64 }

// The first byte of a logical message says what it is.
const (
	// MessageReplicated starts a transaction whose changes originated elsewhere (R6).
	MessageReplicated = 'R'
	// MessageRequests starts a transaction of the row API. Its marker lists its records.
	MessageRequests = 'A'
	// MessageMarker is written by append_marker.
	MessageMarker = 'M'
	// MessageProbe is written by emit_probe.
	MessageProbe = 'P'
)
