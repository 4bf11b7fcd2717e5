package schema

import (
	"bytes"
	"math"
	"time"
)

// A PostgreSQL table can hold the times infinity and -infinity, as the extreme values of a count from 2000-01-01.
// Such a cell is copied, sorted and shown, and is valid as input only in a batch for such a table.
const postgresEpochSecond = 946684800

// EncodeInfinity returns the infinite cell with a sign of 1 or -1, or nil if the type has none.
func (t Type) EncodeInfinity(sign int) []byte {
	days, microseconds := int64(math.MaxInt32), int64(math.MaxInt64)
	if sign < 0 {
		days, microseconds = math.MinInt32, math.MinInt64
	}
	switch t {
	case Date:
		return AppendInt64(nil, days+postgresEpochSecond/secondsPerDay)
	case Timestamp:
		return AppendTimestamp(nil, time.Unix(microseconds/1e6+postgresEpochSecond, microseconds%1e6*1000))
	default:
		return nil
	}
}

// GetInfinitySign returns 1 or -1 for an infinite date or timestamp, and 0 for any other non-NULL cell.
func (t Type) GetInfinitySign(cell []byte) int {
	for _, infinity := range infinities {
		if t == infinity.cellType && bytes.Equal(cell, infinity.cell) {
			return infinity.sign
		}
	}
	return 0
}

var infinities = []struct {
	cellType Type
	sign     int
	cell     []byte
}{{Date, 1, Date.EncodeInfinity(1)}, {Date, -1, Date.EncodeInfinity(-1)}, {Timestamp, 1, Timestamp.EncodeInfinity(1)}, {Timestamp, -1, Timestamp.EncodeInfinity(-1)}}
