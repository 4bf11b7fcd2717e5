package segment

import (
	"iter"

	"github.com/tablesplit/tablesplit/internal/table/query"
)

// countFacet adds the rows of s.matched, which number matchedCount, to counter.
func (s *Searcher) countFacet(counter *query.FacetCounter, c *column, matchedCount int) {
	// Reading a row's code and counting it costs about twice a row of a scan.
	const rowCost = 2
	if c.parts&hasCells != 0 || matchedCount < c.terms.count/8 {
		s.countFacetByRow(counter, c, s.matched.IterateRows, matchedCount)
		return
	}
	r := s.reader
	defer r.blocks.Rewind(r.blocks.GetMark())
	s.counts = resize(s.counts, c.terms.count)
	copy(s.scratch, s.matched)
	c.loadNulls(r).removeFrom(s.scratch)
	switch {
	case c.slices.size > 0:
		s.secondScratch = resize(s.secondScratch, len(s.matched))
		countBySlices(s.counts, c.slices.readAll(r), s.scratch, s.secondScratch)
	case !c.bounds.isEmpty() && c.termPostings.estimateCost(r, c.bounds) < rowCost*matchedCount:
		for ordinal, rows := range c.termPostings.iterateRange(r, c.bounds) {
			s.counts[ordinal] = int32(rows.countIn(s.matched))
		}
	default:
		clear(s.counts)
		counts, codes := s.counts, c.codes.load(r, 0, r.segment.GetRowCount())
		for row := range s.scratch.IterateRows {
			counts[codes.get(row)]++
		}
	}
	s.addCounts(counter, c, matchedCount)
}

// countListedFacet adds the rows of s.list to counter.
func (s *Searcher) countListedFacet(counter *query.FacetCounter, index int) {
	c, sketches := &s.reader.segment.columns[index], s.list.getSketches(s.layout, index)
	if sketches == nil || c.parts&hasCells != 0 || c.terms.count > nullSketch {
		s.countFacetByRow(counter, c, s.list.iterateRows, len(s.list.offsets))
		return
	}
	// With so few terms, a sketch is the ordinal.
	counts := resize(s.counts, nullSketch+1)
	s.counts = counts[:c.terms.count]
	clear(s.counts)
	for _, offset := range s.list.offsets {
		counts[sketches[offset]]++
	}
	s.addCounts(counter, c, len(s.list.offsets))
}

// addCounts adds s.counts, which is by ordinal, to counter. The rest of rowCount rows are NULL.
func (s *Searcher) addCounts(counter *query.FacetCounter, c *column, rowCount int) {
	terms := c.terms.storedStrings
	terms.preload(s.reader, 0, terms.count)
	counter.ReserveValues(min(rowCount, terms.count))
	for ordinal, count := range s.counts {
		if count > 0 {
			counter.Add(terms.get(s.reader, ordinal), int64(count))
			rowCount -= int(count)
		}
	}
	counter.Add(nil, int64(rowCount))
}

func (s *Searcher) countFacetByRow(counter *query.FacetCounter, c *column, rows iter.Seq[int], rowCount int) {
	// From this many rows on, most blocks of the column are read anyway.
	const minPreloadedRows = 256
	r := s.reader
	defer r.blocks.Rewind(r.blocks.GetMark())
	if rowCount >= minPreloadedRows {
		c = new(*c)
		c.preloadTerms(r, rowCount)
		c.preloadRows(r, 0, r.segment.GetRowCount())
	}
	mark := r.blocks.GetMark()
	for row := range rows {
		counter.Add(c.getCell(r, row, nil), 1)
		r.blocks.Rewind(mark)
	}
}
