package segment

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// candidate is a matching row: either single, or a row of segment.
type candidate struct {
	query.Position
	single  *change.Row
	segment *Segment
	row     int
}

// rankedRow orders the rows of one segment as the query does. rank is the code, inverted for a descending sort.
type rankedRow struct {
	rank uint64
	row  int
}

func compareRanks(a, b rankedRow) int {
	if a.rank != b.rank {
		return cmp.Compare(a.rank, b.rank)
	}
	return a.row - b.row
}

// getWorstHit returns the position that a row must precede to be a hit, or nil while there is room.
func (s *Searcher) getWorstHit() *query.Position {
	if len(s.hits) <= s.query.Limit && s.termBytes <= query.MaxResultBytes {
		return s.inheritedWorstHit
	}
	return &s.hits[len(s.hits)-1].Position
}

// offerHit inserts hit, with a copy of its position, unless enough rows precede it. It reports whether it did.
func (s *Searcher) offerHit(hit candidate) bool {
	if worst := s.getWorstHit(); worst != nil && s.query.ComparePositions(*worst, hit.Position) < 0 {
		return false
	}
	i, _ := slices.BinarySearchFunc(s.hits, hit.Position, func(c candidate, position query.Position) int {
		return s.query.ComparePositions(c.Position, position)
	})
	hit.Term, hit.Key = bytes.Clone(hit.Term), bytes.Clone(hit.Key)
	s.hits, s.termBytes = slices.Insert(s.hits, i, hit), s.termBytes+len(hit.Term)
	// The hit that exceeds the byte limit stays, so that Finish fails if it is on the page.
	for last := len(s.hits) - 1; last > s.query.Limit || s.termBytes-len(s.hits[last].Term) > query.MaxResultBytes; last-- {
		s.termBytes -= len(s.hits[last].Term)
		s.hits = slices.Delete(s.hits, last, last+1)
	}
	return true
}

// offerRow is offerHit for a row of the current segment.
func (s *Searcher) offerRow(row int, term []byte) bool {
	r := s.reader
	return s.offerHit(candidate{Position: query.Position{Term: term, Key: r.GetKey(row)}, segment: r.segment, row: row})
}

// findFirstTiedRow returns the first row that follows the cursor, among those that share the cursor's term.
func (s *Searcher) findFirstTiedRow() int {
	row, isFound := s.reader.SearchKey(s.query.After.Key)
	if isFound {
		row++
	}
	return row
}

// collectHits offers the best of list or, if that is nil, of s.matched.
func (s *Searcher) collectHits(list *rowList) {
	r, after := s.reader, s.query.After
	var nulls storedBitset
	if s.query.SortColumn != query.KeyOrder {
		c := &r.segment.columns[s.query.SortColumn]
		if after == nil || after.Term != nil {
			s.collectSortedHits(c, list)
		}
		if worst := s.getWorstHit(); c.nulls.size == 0 || worst != nil && worst.Term != nil {
			return
		}
		nulls = c.loadNulls(r)
	}
	// The remaining rows have no term, so they are in key order.
	if worst := s.getWorstHit(); worst != nil && bytes.Compare(worst.Key, r.segment.firstKey) < 0 {
		return
	}
	firstRow := 0
	if after != nil && after.Term == nil {
		firstRow = s.findFirstTiedRow()
	}
	offer := func(row int) bool {
		return row < firstRow || nulls != nil && !nulls.contains(row) || s.offerRow(row, nil)
	}
	if list != nil {
		list.iterateRows(offer)
	} else {
		s.matched.IterateRows(offer)
	}
}

// collectSortedHits is collectHits for the rows whose sort column is not NULL.
func (s *Searcher) collectSortedHits(c *column, list *rowList) {
	var terms interval
	if s.query.After != nil {
		terms.lower.Cell = s.query.After.Term
	}
	if worst := s.getWorstHit(); worst != nil {
		terms.upper.Cell = worst.Term
	}
	var inversion uint64
	cursorTerm := terms.lower.Cell
	if s.query.Descending {
		terms.lower, terms.upper, inversion = terms.upper, terms.lower, math.MaxUint64
	}
	r := s.reader
	codes := c.findCodes(r, terms)
	if codes.isEmpty() {
		return
	}
	ranks := codes.invert(inversion)
	selector := rankSelector{
		inversion: inversion, first: rankedRow{rank: ranks.low}, last: rankedRow{ranks.high, MaxRowCount},
		capacity: s.query.Limit + 1, rows: s.ranked[:0],
	}
	if cursorTerm != nil && bytes.Equal(c.decodeTerm(r, ranks.low^inversion, s.buffer[:]), cursorTerm) {
		selector.first.row = s.findFirstTiedRow()
	}
	if list != nil {
		selector.addList(r, c, list, list.getSketches(s.layout, s.query.SortColumn))
	} else {
		selector.addBitset(r, c, s.matched)
	}
	s.ranked = selector.rows
	slices.SortFunc(s.ranked, compareRanks)
	for _, best := range s.ranked {
		if !s.offerRow(best.row, c.decodeTerm(r, best.rank^inversion, s.buffer[:])) {
			return
		}
	}
}

// invert returns the ranks of the codes. inversion is all ones or 0.
func (r codeRange) invert(inversion uint64) codeRange {
	if inversion == 0 {
		return r
	}
	return codeRange{^r.high, ^r.low}
}

// rankSelector collects at least the lowest capacity rows from first through last.
type rankSelector struct {
	inversion   uint64
	first, last rankedRow
	capacity    int
	rows        []rankedRow
}

// getCodes returns the codes that a further row can have.
func (s *rankSelector) getCodes() codeRange {
	return codeRange{s.first.rank, s.last.rank}.invert(s.inversion)
}

func (s *rankSelector) addRow(current rankedRow) {
	if compareRanks(current, s.last) > 0 || compareRanks(s.first, current) > 0 {
		return
	}
	if s.rows = append(s.rows, current); len(s.rows) >= 2*s.capacity {
		slices.SortFunc(s.rows, compareRanks)
		s.rows, s.last = s.rows[:s.capacity], s.rows[s.capacity-1]
	}
}

// addList reads the codes only of rows whose sketches, unless those are nil, do not rule them out.
func (s *rankSelector) addList(r *Reader, c *column, list *rowList, sketches []byte) {
	scale, codes := newSketchScale(c.bounds), s.getCodes()
	low, high := scale.computeSketch(codes.low), scale.computeSketch(codes.high)
	for i, offset := range list.offsets {
		// A column that follows the key order, such as a creation time, has its best rows at one end.
		if s.inversion != 0 {
			offset = list.offsets[len(list.offsets)-1-i]
		}
		if sketches != nil && sketches[offset]-low > high-low {
			continue
		}
		if row := list.getRow(offset); !c.isNull(r, row) {
			s.addRow(rankedRow{c.codes.get(r, row) ^ s.inversion, row})
			codes = s.getCodes()
			low, high = scale.computeSketch(codes.low), scale.computeSketch(codes.high)
		}
	}
}

// addBitset reads only the zones that can have a further row.
func (s *rankSelector) addBitset(r *Reader, c *column, matched Bitset) {
	zones, zoneCount, nulls := c.loadZones(r), countZones(r.segment.GetRowCount()), c.loadNulls(r)
	mark := r.blocks.GetMark()
	isReversed := zones.get(zoneCount-1).invert(s.inversion).low < zones.get(0).invert(s.inversion).low
	for step := range zoneCount {
		zone := step
		if isReversed {
			zone = zoneCount - 1 - step
		}
		words := matched.getZoneWords(zone)
		if zones.get(zone).intersect(s.getCodes()).isEmpty() || len(words.trimEmptyWords()) == 0 {
			continue
		}
		start := zone * zoneRows
		codes := c.codes.load(r, start, min(start+zoneRows, r.segment.GetRowCount()))
		for i, word := range words {
			for word &^= nulls.getWord(zone*wordsPerZone + i); word != 0; word &= word - 1 {
				index := i<<6 + bits.TrailingZeros64(word)
				if rank := codes.get(index) ^ s.inversion; rank <= s.last.rank {
					s.addRow(rankedRow{rank, start + index})
				}
			}
		}
		r.blocks.Rewind(mark)
	}
}
