package segment

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// filter is a condition reduced to either words or intervals of terms.
type filter struct {
	column     int
	columnType schema.Type
	words      [][]byte
	// intervals is sorted and disjoint.
	intervals   []interval
	matchesNull bool

	// The remaining fields describe the current segment.
	codes []codeRange
	// cost is that of evaluating the filter through postings.
	cost int
	// verdicts is by sketch.
	verdicts [nullSketch + 1]verdict
}

func newFilter(table *schema.Schema, condition *query.Condition) *filter {
	f := &filter{column: condition.Column, columnType: table.Columns()[condition.Column].Type}
	switch condition.Operator {
	case query.OperatorMatch:
		f.words = condition.Values
	case query.OperatorPrefix:
		f.intervals = []interval{{query.Bound{Cell: condition.Values[0]}, query.Bound{Cell: findPrefixEnd(condition.Values[0]), IsExclusive: true}}}
	case query.OperatorRange:
		lower, upper := condition.Lower, condition.Upper
		lower.Cell, upper.Cell = query.NewTerm(f.columnType, lower.Cell), query.NewTerm(f.columnType, upper.Cell)
		f.intervals = []interval{{lower, upper}}
	case query.OperatorIn:
		var terms [][]byte
		for _, cell := range condition.Values {
			if f.matchesNull = f.matchesNull || cell == nil; cell != nil {
				terms = append(terms, query.NewTerm(f.columnType, cell))
			}
		}
		slices.SortFunc(terms, bytes.Compare)
		for _, term := range slices.CompactFunc(terms, bytes.Equal) {
			f.intervals = append(f.intervals, interval{query.Bound{Cell: term}, query.Bound{Cell: term}})
		}
	}
	return f
}

// findPrefixEnd returns the lowest string above all that start with prefix, or nil if prefix is empty. UTF-8 has no byte 0xff.
func findPrefixEnd(prefix []byte) []byte {
	if len(prefix) == 0 {
		return nil
	}
	end := bytes.Clone(prefix)
	end[len(end)-1]++
	return end
}

// matchesCell evaluates the filter on a row outside any segment.
func (f *filter) matchesCell(cell []byte, tokenizer *query.Tokenizer) bool {
	if cell == nil {
		return f.matchesNull
	}
	if f.words != nil {
		var found uint64 // query.MaxWordCount bits
		tokenizer.Reset(cell)
		for word := tokenizer.NextWord(); word != nil; word = tokenizer.NextWord() {
			for i, expected := range f.words {
				if bytes.Equal(word, expected) {
					found |= 1 << i
				}
			}
		}
		return bits.OnesCount64(found) == len(f.words)
	}
	term := query.NewTerm(f.columnType, cell)
	i := sort.Search(len(f.intervals), func(i int) bool {
		upper := f.intervals[i].upper
		return upper.Cell == nil || isOrdered(term, upper.Cell, upper.IsExclusive)
	})
	if i == len(f.intervals) {
		return false
	}
	lower := f.intervals[i].lower
	return lower.Cell == nil || isOrdered(lower.Cell, term, lower.IsExclusive)
}

func isOrdered(a, b []byte, isStrict bool) bool {
	order := bytes.Compare(a, b)
	return order < 0 || order == 0 && !isStrict
}

// prepare translates the filter into the codes of r's segment, and reports whether any row can match.
func (f *filter) prepare(r *Reader) bool {
	c := &r.segment.columns[f.column]
	f.codes = f.codes[:0]
	for _, word := range f.words {
		ordinal, isFound := c.words.findTerm(r, word)
		if !isFound {
			return false
		}
		f.codes = append(f.codes, codeRange{uint64(ordinal), uint64(ordinal)})
	}
	for _, terms := range f.intervals {
		if codes := c.findCodes(r, terms); !codes.isEmpty() {
			f.codes = append(f.codes, codes)
		}
	}
	return len(f.codes) > 0 || f.matchesNull && c.nulls.size > 0
}

// estimateCost sets the cost of the prepared filter.
func (f *filter) estimateCost(r *Reader) {
	c := &r.segment.columns[f.column]
	f.cost = 0
	for _, codes := range f.codes {
		switch {
		case f.words != nil:
			f.cost += c.wordPostings.estimateCost(r, codes)
		case c.parts&hasDictionary != 0:
			f.cost += c.termPostings.estimateCost(r, codes)
		default:
			f.cost = math.MaxInt
		}
	}
}

// isSparse reports whether the prepared filter's rows are few, and all in lists of term postings.
func (f *filter) isSparse(s *Segment) bool {
	// Checking one row costs about as much as passing over eight words of a Bitset does.
	return f.words == nil && !f.matchesNull && f.cost <= countWords(s.GetRowCount())/8
}

// apply removes from matched, which has matchedCount rows, those that fail the prepared filter.
func (f *filter) apply(r *Reader, matched, scratch Bitset, matchedCount int) {
	c, mark := &r.segment.columns[f.column], r.blocks.GetMark()
	defer r.blocks.Rewind(mark)
	if f.words != nil {
		for _, codes := range f.codes {
			clear(scratch)
			c.wordPostings.get(r, int(codes.low)).addTo(scratch)
			matched.intersect(scratch)
		}
		return
	}
	clear(scratch)
	usesPostings := f.cost < matchedCount*len(f.codes)
	for _, codes := range f.codes {
		switch r.blocks.Rewind(mark); {
		case codes == c.bounds:
			copy(scratch, matched)
		case usesPostings:
			for _, rows := range c.termPostings.iterateRange(r, codes) {
				rows.addTo(scratch)
			}
		default:
			c.scanCodes(r, scratch, matched, codes)
		}
	}
	if f.matchesNull {
		c.loadNulls(r).addTo(scratch)
	} else {
		c.loadNulls(r).removeFrom(scratch)
	}
	matched.intersect(scratch)
}

// getZoneWords returns the part of b that has the rows of zone.
func (b Bitset) getZoneWords(zone int) Bitset {
	return b[zone*wordsPerZone : min((zone+1)*wordsPerZone, len(b))]
}

// scanCodes adds to target at least those candidates whose code is in codes, and no row whose code is not.
// It reads only the zones that have a candidate and are partly within codes.
func (c *column) scanCodes(r *Reader, target, candidates Bitset, codes codeRange) {
	// The codes of one read stay in the processor's cache.
	const maxZonesPerRead = 64
	zones, zoneCount, firstUnread := c.loadZones(r), countZones(r.segment.GetRowCount()), 0
	for zone := range zoneCount {
		bounds, words := zones.get(zone), candidates.getZoneWords(zone)
		overlap := bounds.intersect(codes)
		if overlap == bounds {
			copy(target.getZoneWords(zone), words)
		}
		if overlap == bounds || overlap.isEmpty() || len(words.trimEmptyWords()) == 0 {
			c.scanZones(r, target, candidates, codes, firstUnread, zone)
			firstUnread = zone + 1
		} else if zone-firstUnread == maxZonesPerRead {
			c.scanZones(r, target, candidates, codes, firstUnread, zone)
			firstUnread = zone
		}
	}
	c.scanZones(r, target, candidates, codes, firstUnread, zoneCount)
}

// scanZones is scanCodes for all zones from start up to end.
func (c *column) scanZones(r *Reader, target, candidates Bitset, codes codeRange, start, end int) {
	const denseWordRows = 32
	if start == end {
		return
	}
	defer r.blocks.Rewind(r.blocks.GetMark())
	rowCount := min(end*zoneRows, r.segment.GetRowCount()) - start*zoneRows
	loaded, span := c.codes.load(r, start*zoneRows, start*zoneRows+rowCount), codes.high-codes.low
	target = target[start*wordsPerZone:]
	for i, word := range candidates[start*wordsPerZone:][:countWords(rowCount)] {
		if bits.OnesCount64(word) >= denseWordRows {
			target[i] |= loaded.selectRange(i<<6, min(64, rowCount-i<<6), codes.low, span)
			continue
		}
		var selected uint64
		for ; word != 0; word &= word - 1 {
			bit := bits.TrailingZeros64(word)
			_, isOutside := bits.Sub64(span, loaded.get(i<<6+bit)-codes.low, 0)
			selected |= (isOutside ^ 1) << (bit & 63)
		}
		target[i] |= selected
	}
}
