package segment

import (
	"encoding/binary"
	"math"

	"github.com/tablesplit/tablesplit/internal/backend/search/block"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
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

const (
	zoneRows     = 256
	wordsPerZone = zoneRows / 64
)

// column is the stored form of one indexed column.
type column struct {
	parts      columnParts
	columnType schema.Type
	// nulls is a storedBitset, which is empty if no row is NULL.
	nulls section

	codes, zoneLows, zoneHighs packedIntegers
	// bounds covers the codes of all rows that are not NULL. It is empty if there are none.
	bounds codeRange
	slices section

	terms, words               dictionary
	cells                      storedStrings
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

func parseColumn(in *sectionParser, format Format, columnType schema.Type, rowCount int) column {
	c := column{parts: columnParts(in.Byte()), columnType: columnType, nulls: parseBitset(in)}
	if c.parts&hasDictionary != 0 {
		c.terms = parseDictionary(in, format)
		c.termPostings = parsePostings(in, c.terms.count, rowCount)
	}
	if c.parts&hasCodes != 0 {
		c.bounds = codeRange{in.Uvarint(), in.Uvarint()}
		c.codes = parseIntegers(in, rowCount)
		c.zoneLows, c.zoneHighs = parseIntegers(in, countZones(rowCount)), parseIntegers(in, countZones(rowCount))
		c.slices = in.parseSection(countSlices(format, c.terms.count) * computeBitmapSize(rowCount))
	}
	if c.parts&hasCells != 0 {
		c.cells = parseStrings(in)
	}
	if c.parts&hasWords != 0 {
		c.words = parseDictionary(in, format)
		c.wordPostings = parsePostings(in, c.words.count, rowCount)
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
func (c *column) decodeTerm(r *Reader, code uint64, buffer []byte) []byte {
	if c.parts&hasDictionary != 0 {
		return c.terms.get(r, int(code))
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
func (c *column) getCell(r *Reader, row int, buffer []byte) []byte {
	switch {
	case c.nulls.size > 0 && c.isNull(r, row):
		return nil
	case c.parts&hasCells != 0:
		return c.cells.get(r, row)
	default:
		return c.decodeTerm(r, c.codes.get(r, row), buffer)
	}
}

// searchCode returns the lowest code whose term is not below term, and whether that term equals it.
func (c *column) searchCode(r *Reader, term []byte) (uint64, bool) {
	if c.parts&hasDictionary == 0 {
		return encodeNumber(term)
	}
	ordinal, isFound := c.terms.findTerm(r, term)
	return uint64(ordinal), isFound
}

// findCodes returns the codes of the terms in the interval.
func (c *column) findCodes(r *Reader, terms interval) codeRange {
	codes := c.bounds
	var code uint64
	var isFound bool
	if terms.lower.Cell != nil {
		code, isFound = c.searchCode(r, terms.lower.Cell)
		low := code
		if isFound && terms.lower.IsExclusive {
			if low++; low == 0 {
				return noCodes
			}
		}
		codes.low = max(codes.low, low)
	}
	if terms.upper.Cell != nil && !codes.isEmpty() {
		if terms.lower.Cell != nil && c.parts&hasDictionary != 0 {
			code, isFound = c.terms.findNearbyTerm(r, terms.upper.Cell, int(code))
		} else {
			code, isFound = c.searchCode(r, terms.upper.Cell)
		}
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

func (c *column) isNull(r *Reader, row int) bool {
	return row>>3 < int(c.nulls.size) && c.nulls.read(r, row>>3, 1)[0]>>(row&7)&1 != 0
}

func (c *column) loadNulls(r *Reader) storedBitset { return c.nulls.readAll(r) }

// zoneMap has the lowest and highest code of each zone.
type zoneMap struct{ lows, highs integerSlice }

func (c *column) loadZones(r *Reader) zoneMap {
	zoneCount := countZones(r.segment.GetRowCount())
	return zoneMap{c.zoneLows.load(r, 0, zoneCount), c.zoneHighs.load(r, 0, zoneCount)}
}

func (z *zoneMap) get(zone int) codeRange { return codeRange{z.lows.get(zone), z.highs.get(zone)} }

// preloadTerms reads all terms at once, if that costs less than a block for each of rowCount calls of getCell.
func (c *column) preloadTerms(r *Reader, rowCount int) {
	const maxPreloadedBytes = 4 << 20
	needsTerms := c.parts&(hasDictionary|hasCells) == hasDictionary
	if needsTerms && int(c.terms.data.size) <= min(rowCount*block.Size, maxPreloadedBytes) {
		c.terms.preload(r, 0, c.terms.count)
	}
}

// preloadRows reads what getCell needs of the rows from start up to end, apart from the terms.
func (c *column) preloadRows(r *Reader, start, end int) {
	nullsStart, nullsEnd := min(start/8, int(c.nulls.size)), min((end+7)/8, int(c.nulls.size))
	if c.nulls.preload(r, nullsStart, nullsEnd-nullsStart); c.parts&hasCells != 0 {
		c.cells.preload(r, start, end)
	} else {
		c.codes.preload(r, start, end)
	}
}

// interval is a range whose bounds hold terms.
type interval struct{ lower, upper query.Bound }
