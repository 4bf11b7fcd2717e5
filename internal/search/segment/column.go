package segment

import (
	"encoding/binary"
	"math"

	"github.com/tablesplit/tablesplit/internal/query"
	"github.com/tablesplit/tablesplit/internal/schema"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// columnParts says which structures a stored column has.
type columnParts byte

const (
	// hasCodes is an integer per row whose order is that of the terms, with the lowest and highest of each zone.
	hasCodes columnParts = 1 << iota
	// hasDictionary means that a code is an ordinal among sorted terms with postings. Otherwise it is the value itself.
	hasDictionary
	// hasCells is each row's cell, for a column whose codes do not determine it.
	hasCells
	// hasWords is the sorted words of the cells, with postings.
	hasWords
)

const zoneRows = 256

// column is the stored form of one indexed column.
type column struct {
	parts      columnParts
	columnType schema.Type
	nulls      storedBitset

	codes, zoneLows, zoneHighs packedIntegers
	// bounds covers the codes of all rows that are not NULL. It is empty if there are none.
	bounds codeRange

	terms, cells, words        storedStrings
	termPostings, wordPostings postings
}

// codeRange is the codes from low through high. It is empty if low is above high.
type codeRange struct{ low, high uint64 }

var noCodes = codeRange{low: math.MaxUint64}

func (r codeRange) isEmpty() bool { return r.low > r.high }

func (r codeRange) intersect(other codeRange) codeRange {
	return codeRange{max(r.low, other.low), min(r.high, other.high)}
}

func countZones(rowCount int) int { return (rowCount + zoneRows - 1) / zoneRows }

func readColumn(in *wire.Reader, columnType schema.Type, rowCount int) column {
	c := column{parts: columnParts(in.Byte()), columnType: columnType, nulls: readBitset(in)}
	if c.parts&hasDictionary != 0 {
		c.terms = readStrings(in)
		c.termPostings = readPostings(in, c.terms.count, rowCount)
	}
	if c.parts&hasCodes != 0 {
		c.bounds = codeRange{in.Uvarint(), in.Uvarint()}
		c.codes = readIntegers(in, rowCount)
		c.zoneLows, c.zoneHighs = readIntegers(in, countZones(rowCount)), readIntegers(in, countZones(rowCount))
	}
	if c.parts&hasCells != 0 {
		c.cells = readStrings(in)
	}
	if c.parts&hasWords != 0 {
		c.words = readStrings(in)
		c.wordPostings = readPostings(in, c.words.count, rowCount)
	}
	return c
}

const (
	numericCellBytes     = 12
	signBit              = 1 << 63
	nanosecondsPerSecond = 1_000_000_000
	// maxCodedSecond limits the timestamps that have a numeric code to the years 1678 through 2261.
	maxCodedSecond = math.MaxInt64/nanosecondsPerSecond - 1
)

// encodeNumber returns the code of an 8-byte or timestamp cell. For a timestamp that has none,
// it returns false and a code below or above those of all others.
func encodeNumber(cell []byte) (uint64, bool) {
	if len(cell) == 8 {
		return binary.BigEndian.Uint64(cell), true
	}
	switch second := schema.DecodeInt64(cell); {
	case second < -maxCodedSecond:
		return 0, false
	case second > maxCodedSecond:
		return math.MaxUint64, false
	default:
		return uint64(second*nanosecondsPerSecond+int64(binary.BigEndian.Uint32(cell[8:]))) ^ signBit, true
	}
}

// decodeTerm returns the term of code, for which it may use buffer, of numericCellBytes.
func (c *column) decodeTerm(code uint64, buffer []byte) []byte {
	if c.parts&hasDictionary != 0 {
		return c.terms.get(int(code))
	}
	if c.columnType != schema.Timestamp {
		return binary.BigEndian.AppendUint64(buffer[:0], code)
	}
	second, nanosecond := int64(code^signBit)/nanosecondsPerSecond, int64(code^signBit)%nanosecondsPerSecond
	if nanosecond < 0 {
		second, nanosecond = second-1, nanosecond+nanosecondsPerSecond
	}
	return binary.BigEndian.AppendUint32(schema.AppendInt64(buffer[:0], second), uint32(nanosecond))
}

// getCell returns the row's cell, for which it may use buffer, of numericCellBytes.
func (c *column) getCell(row int, buffer []byte) []byte {
	switch {
	case c.nulls.contains(row):
		return nil
	case c.parts&hasCells != 0:
		return c.cells.get(row)
	default:
		return c.decodeTerm(c.codes.get(row), buffer)
	}
}

// searchCode returns the lowest code whose term is not below term, and whether that term equals it.
func (c *column) searchCode(term []byte) (uint64, bool) {
	if c.parts&hasDictionary == 0 {
		return encodeNumber(term)
	}
	ordinal, isFound := c.terms.search(term)
	return uint64(ordinal), isFound
}

// findCodes returns the codes of the terms in the interval.
func (c *column) findCodes(terms interval) codeRange {
	codes := c.bounds
	if terms.lower.Cell != nil {
		code, isFound := c.searchCode(terms.lower.Cell)
		if isFound && terms.lower.IsExclusive {
			if code++; code == 0 {
				return noCodes
			}
		}
		codes.low = max(codes.low, code)
	}
	if terms.upper.Cell != nil && !codes.isEmpty() {
		code, isFound := c.searchCode(terms.upper.Cell)
		if !isFound || terms.upper.IsExclusive {
			if code == 0 {
				return noCodes
			}
			code--
		}
		codes.high = min(codes.high, code)
	}
	return codes
}

func (c *column) getZone(zone int) codeRange {
	return codeRange{c.zoneLows.get(zone), c.zoneHighs.get(zone)}
}

// interval is a range whose bounds hold terms.
type interval struct{ lower, upper query.Bound }
