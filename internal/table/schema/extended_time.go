package schema

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"
)

// An extended time is a date or timestamp outside the years 1 to 9999 that PostgreSQL can hold.
var (
	minExtendedTime        = time.Date(-4713, time.November, 24, 0, 0, 0, 0, time.UTC)
	endOfExtendedTimestamp = time.Date(294277, time.January, 1, 0, 0, 0, 0, time.UTC)
	endOfExtendedDate      = time.Date(5874898, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// IsPostgreSQLTime reports whether a non-NULL cell is a date or timestamp in PostgreSQL's range, or infinite.
func (t Type) IsPostgreSQLTime(cell []byte) bool {
	switch {
	case t != Date && t != Timestamp || len(cell) != t.Width():
		return false
	case t.GetInfinitySign(cell) != 0:
		return true
	case t == Date:
		day := DecodeInt64(cell)
		return minExtendedTime.Unix()/secondsPerDay <= day && day < endOfExtendedDate.Unix()/secondsPerDay
	default:
		second := DecodeInt64(cell)
		return minExtendedTime.Unix() <= second && second < endOfExtendedTimestamp.Unix() && binary.BigEndian.Uint32(cell[8:]) < 1e9
	}
}

// ValidateWithExtendedTimes is Validate for a row that may have extended times, and JSON of up to MaxExtendedJSONDepth.
func (s *Schema) ValidateWithExtendedTimes(key, value []byte) error {
	if err := s.Validate(key, value); err == nil || !errors.Is(err, errYearRange) && !errors.As(err, new(*JSONDepthError)) {
		return err
	}
	latest := s.GetLatest()
	cells, err := latest.DecodeCells(nil, key, value)
	if err != nil {
		return err
	} else if !bytes.Equal(latest.AppendKey(nil, cells), key) {
		return errMalformedKey
	}
	// The entries of later columns follow the known ones.
	laterEntries, isCanonical := bytes.CutPrefix(value, latest.AppendValue(nil, cells))
	if !isCanonical {
		return errMalformedValue
	}
	for index, column := range latest.Columns() {
		if column.Type.IsPostgreSQLTime(cells[index]) || column.Type == JSON && ValidateJSON(cells[index], MaxExtendedJSONDepth) == nil {
			cells[index] = column.Type.NewZeroCell()
		}
	}
	return latest.Validate(latest.AppendKey(nil, cells), append(latest.AppendValue(nil, cells), laterEntries...))
}
