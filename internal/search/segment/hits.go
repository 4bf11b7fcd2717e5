package segment

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/query"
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
	if len(s.hits) <= s.query.Limit {
		return nil
	}
	return &s.hits[s.query.Limit].Position
}

// offerHit inserts hit, with a copy of its term, unless enough rows precede it. It reports whether it did.
func (s *Searcher) offerHit(hit candidate) bool {
	if worst := s.getWorstHit(); worst != nil {
		if s.query.ComparePositions(*worst, hit.Position) < 0 {
			return false
		}
		s.hits = s.hits[:s.query.Limit]
	}
	i, _ := slices.BinarySearchFunc(s.hits, hit.Position, func(c candidate, position query.Position) int {
		return s.query.ComparePositions(c.Position, position)
	})
	hit.Term = bytes.Clone(hit.Term)
	s.hits = slices.Insert(s.hits, i, hit)
	return true
}

// collectHits offers the best of s.matched.
func (s *Searcher) collectHits(segment *Segment) {
	// Among the rows that share the cursor's term, those from firstTiedRow on follow the cursor.
	after, firstTiedRow := s.query.After, 0
	if after != nil {
		row, isFound := segment.SearchKey(after.Key)
		if firstTiedRow = row; isFound {
			firstTiedRow++
		}
	}
	if s.query.SortColumn != query.KeyOrder {
		c := &segment.columns[s.query.SortColumn]
		if after == nil || after.Term != nil {
			s.collectSortedHits(segment, c, firstTiedRow)
			firstTiedRow = 0
		}
		if worst := s.getWorstHit(); len(c.nulls) == 0 || worst != nil && worst.Term != nil {
			return
		}
		for i := range s.matched {
			s.matched[i] &= c.nulls.getWord(i)
		}
	}
	for row := range s.matched.IterateRows {
		if row >= firstTiedRow && !s.offerHit(candidate{Position: query.Position{Key: segment.GetKey(row)}, segment: segment, row: row}) {
			return
		}
	}
}

// collectSortedHits offers the best matched rows whose sort column is not NULL.
func (s *Searcher) collectSortedHits(segment *Segment, c *column, firstTiedRow int) {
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
	codes := c.findCodes(terms)
	if codes.isEmpty() {
		return
	}
	ranks := codes.invert(inversion)
	first := rankedRow{rank: ranks.low}
	if cursorTerm != nil && bytes.Equal(c.decodeTerm(ranks.low^inversion, s.buffer[:]), cursorTerm) {
		first.row = firstTiedRow
	}
	s.selectRanks(c, inversion, first, rankedRow{ranks.high, MaxRowCount})
	for _, best := range s.ranked {
		term := c.decodeTerm(best.rank^inversion, s.buffer[:])
		if !s.offerHit(candidate{Position: query.Position{Term: term, Key: segment.GetKey(best.row)}, segment: segment, row: best.row}) {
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

// selectRanks sets s.ranked to the lowest matched rows from first through last, sorted. It skips the zones that cannot have any.
func (s *Searcher) selectRanks(c *column, inversion uint64, first, last rankedRow) {
	const wordsPerZone = zoneRows / 64
	capacity, zoneCount := s.query.Limit+1, countZones(64*len(s.matched))
	s.ranked = s.ranked[:0]
	// A column that follows the key order, such as a creation time, has its best zones at one end.
	isReversed := c.getZone(zoneCount-1).invert(inversion).low < c.getZone(0).invert(inversion).low
	for step := range zoneCount {
		zone := step
		if isReversed {
			zone = zoneCount - 1 - step
		}
		if c.getZone(zone).invert(inversion).intersect(codeRange{first.rank, last.rank}).isEmpty() {
			continue
		}
		for i := zone * wordsPerZone; i < min((zone+1)*wordsPerZone, len(s.matched)); i++ {
			for word := s.matched[i] &^ c.nulls.getWord(i); word != 0; word &= word - 1 {
				row := i<<6 + bits.TrailingZeros64(word)
				current := rankedRow{c.codes.get(row) ^ inversion, row}
				if current.rank <= last.rank && compareRanks(current, last) <= 0 && compareRanks(first, current) <= 0 {
					s.ranked = append(s.ranked, current)
				}
			}
		}
		if len(s.ranked) >= 2*capacity {
			slices.SortFunc(s.ranked, compareRanks)
			s.ranked, last = s.ranked[:capacity], s.ranked[capacity-1]
		}
	}
	slices.SortFunc(s.ranked, compareRanks)
}
