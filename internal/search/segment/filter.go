package segment

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/tablesplit/tablesplit/internal/query"
	"github.com/tablesplit/tablesplit/internal/schema"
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

// prepare translates the filter into the codes of s, and reports whether any row can match.
func (f *filter) prepare(s *Segment) bool {
	c := &s.columns[f.column]
	f.codes, f.cost = f.codes[:0], 0
	for _, word := range f.words {
		ordinal, isFound := c.words.search(word)
		if !isFound {
			return false
		}
		f.codes = append(f.codes, codeRange{uint64(ordinal), uint64(ordinal)})
		f.cost += c.wordPostings.estimateCost(f.codes[len(f.codes)-1])
	}
	for _, terms := range f.intervals {
		if codes := c.findCodes(terms); !codes.isEmpty() {
			if f.codes = append(f.codes, codes); c.parts&hasDictionary != 0 {
				f.cost += c.termPostings.estimateCost(codes)
			} else {
				f.cost = math.MaxInt
			}
		}
	}
	return len(f.codes) > 0 || f.matchesNull && len(c.nulls) > 0
}

// isSparse reports whether the prepared filter's rows are few, and all in lists of term postings.
func (f *filter) isSparse(s *Segment) bool {
	// Checking one row costs about as much as passing over eight words of a Bitset does.
	return f.words == nil && !f.matchesNull && f.cost <= countWords(s.GetRowCount())/8
}

// matchesRow evaluates the prepared filter on one row of s.
func (f *filter) matchesRow(s *Segment, row int) bool {
	c := &s.columns[f.column]
	switch {
	case f.words != nil:
		return !slices.ContainsFunc(f.codes, func(word codeRange) bool { return !c.wordPostings.contains(int(word.low), row) })
	case c.nulls.contains(row):
		return f.matchesNull
	default:
		code := c.codes.get(row)
		return slices.ContainsFunc(f.codes, func(codes codeRange) bool { return codes.low <= code && code <= codes.high })
	}
}

// apply removes from matched, which has matchedCount rows, those that fail the prepared filter.
func (f *filter) apply(s *Segment, matched, scratch Bitset, matchedCount int) {
	c := &s.columns[f.column]
	if f.words != nil {
		for _, codes := range f.codes {
			clear(scratch)
			c.wordPostings.addTo(scratch, int(codes.low))
			matched.intersect(scratch)
		}
		return
	}
	clear(scratch)
	usesPostings := f.cost < matchedCount*len(f.codes)
	for _, codes := range f.codes {
		if !usesPostings {
			c.scanCodes(scratch, matched, codes, s.GetRowCount())
			continue
		}
		for ordinal := codes.low; ordinal <= codes.high; ordinal++ {
			c.termPostings.addTo(scratch, int(ordinal))
		}
	}
	if f.matchesNull {
		c.nulls.addTo(scratch)
	} else {
		c.nulls.removeFrom(scratch)
	}
	matched.intersect(scratch)
}

// scanCodes adds to target at least those candidates whose code is in codes, and no row whose code is not.
func (c *column) scanCodes(target, candidates Bitset, codes codeRange, rowCount int) {
	const wordsPerZone, denseWordRows = zoneRows / 64, 32
	span := codes.high - codes.low
	for zone := range countZones(rowCount) {
		bounds := c.getZone(zone)
		overlap := bounds.intersect(codes)
		if overlap.isEmpty() {
			continue
		}
		for i := zone * wordsPerZone; i < min((zone+1)*wordsPerZone, len(candidates)); i++ {
			word := candidates[i]
			switch {
			case overlap == bounds:
				target[i] |= word
			case bits.OnesCount64(word) >= denseWordRows:
				target[i] |= c.codes.selectRange(i<<6, min(64, rowCount-i<<6), codes.low, span)
			default:
				var selected uint64
				for ; word != 0; word &= word - 1 {
					bit := bits.TrailingZeros64(word)
					_, isOutside := bits.Sub64(span, c.codes.get(i<<6+bit)-codes.low, 0)
					selected |= (isOutside ^ 1) << bit
				}
				target[i] |= selected
			}
		}
	}
}
