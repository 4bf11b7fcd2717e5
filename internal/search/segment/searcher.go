package segment

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/query"
)

// Searcher evaluates one query over segments and single rows, whose keys must be distinct.
type Searcher struct {
	layout   *Layout
	query    *query.Query
	filters  []*filter
	counters []query.FacetCounter
	// shardKey is the only value that the shard key can have, or nil. It rejects a single row before that is decoded.
	shardKey []byte
	total    int64
	// hits is the best rows so far in order, at most one more than the query's limit.
	hits []candidate

	matched, scratch Bitset
	counts           []int32
	ranked           []rankedRow
	cells            [][]byte
	tokenizer        query.Tokenizer
	buffer           [numericCellBytes]byte
}

// NewSearcher returns a Searcher for q, which must have passed Validate.
func (l *Layout) NewSearcher(q *query.Query) *Searcher {
	searcher := &Searcher{layout: l, query: q, counters: q.NewFacetCounters(l.table)}
	for i := range q.Conditions {
		condition := &q.Conditions[i]
		searcher.filters = append(searcher.filters, newFilter(l.table, condition))
		if condition.Column == l.table.ShardKeyColumn() && condition.Operator == query.OperatorIn && len(condition.Values) == 1 {
			searcher.shardKey = condition.Values[0]
		}
	}
	return searcher
}

// AddRow searches a live, projected row, which must stay unchanged until Finish.
func (s *Searcher) AddRow(row *change.Row) (err error) {
	if s.shardKey != nil && !bytes.Equal(s.layout.table.ExtractShardKey(row.Key), s.shardKey) {
		return nil
	}
	if s.cells, err = s.layout.table.DecodeCells(s.cells, row.Key, row.Value); err != nil {
		return err
	}
	for _, f := range s.filters {
		if !f.matchesCell(s.cells[f.column], &s.tokenizer) {
			return nil
		}
	}
	s.addMatch(candidate{Position: query.Position{Key: row.Key}, single: row}, func(column int) []byte { return s.cells[column] })
	return nil
}

// addMatch counts and offers one matching row, whose Term it sets.
func (s *Searcher) addMatch(hit candidate, getCell func(column int) []byte) {
	s.total++
	for i, column := range s.query.Facets {
		s.counters[i].Add(getCell(column), 1)
	}
	if column := s.query.SortColumn; column != query.KeyOrder {
		hit.Term = query.NewTerm(s.layout.table.Columns()[column].Type, getCell(column))
	}
	if s.query.After == nil || s.query.ComparePositions(*s.query.After, hit.Position) < 0 {
		s.offerHit(hit)
	}
}

// addSparseRows checks the few rows of the first filter one by one, which costs less than a pass over a Bitset.
func (s *Searcher) addSparseRows(segment *Segment, excluded Bitset) {
	first := s.filters[0]
	for _, codes := range first.codes {
		for ordinal := codes.low; ordinal <= codes.high; ordinal++ {
			for row := range segment.columns[first.column].termPostings.iterateList(int(ordinal)) {
				if excluded.Contains(row) || segment.IsTombstone(row) ||
					slices.ContainsFunc(s.filters[1:], func(f *filter) bool { return !f.matchesRow(segment, row) }) {
					continue
				}
				hit := candidate{Position: query.Position{Key: segment.GetKey(row)}, segment: segment, row: row}
				s.addMatch(hit, func(column int) []byte { return segment.columns[column].getCell(row, s.buffer[:]) })
			}
		}
	}
}

// AddSegment searches the rows of segment that are not in excluded. The segment must stay readable until Finish.
func (s *Searcher) AddSegment(segment *Segment, excluded Bitset) {
	for i := range s.filters {
		if !s.filters[i].prepare(segment) {
			return
		}
	}
	slices.SortFunc(s.filters, func(a, b *filter) int { return cmp.Compare(a.cost, b.cost) })
	if len(s.filters) > 0 && s.filters[0].isSparse(segment) {
		s.addSparseRows(segment, excluded)
		return
	}
	matchedCount := s.matchRows(segment, excluded)
	if matchedCount == 0 {
		return
	}
	s.total += int64(matchedCount)
	for i, column := range s.query.Facets {
		s.countFacet(&s.counters[i], &segment.columns[column], matchedCount)
	}
	s.collectHits(segment)
}

// matchRows sets s.matched to the rows that pass the prepared filters, and returns their number.
func (s *Searcher) matchRows(segment *Segment, excluded Bitset) int {
	rowCount := segment.GetRowCount()
	s.matched, s.scratch = resize(s.matched, countWords(rowCount)), resize(s.scratch, countWords(rowCount))
	for i := range s.matched {
		s.matched[i] = ^uint64(0)
	}
	s.matched[len(s.matched)-1] >>= 64*len(s.matched) - rowCount
	s.matched.subtract(excluded)
	segment.tombstones.removeFrom(s.matched)
	matchedCount := s.matched.Count()
	for i := 0; i < len(s.filters) && matchedCount > 0; i++ {
		s.filters[i].apply(segment, s.matched, s.scratch, matchedCount)
		matchedCount = s.matched.Count()
	}
	return matchedCount
}

func (s *Searcher) countFacet(counter *query.FacetCounter, c *column, matchedCount int) {
	// Reading a row's code and counting it costs about twice a row of a scan.
	const rowCost = 2
	if c.parts&hasCells != 0 || matchedCount < c.terms.count/8 {
		for row := range s.matched.IterateRows {
			counter.Add(c.getCell(row, nil), 1)
		}
		return
	}
	s.counts = resize(s.counts, c.terms.count)
	if !c.bounds.isEmpty() && c.termPostings.estimateCost(c.bounds) < rowCost*matchedCount {
		for ordinal := range s.counts {
			s.counts[ordinal] = int32(c.termPostings.countIn(s.matched, ordinal))
		}
	} else {
		clear(s.counts)
		copy(s.scratch, s.matched)
		c.nulls.removeFrom(s.scratch)
		counts, codes := s.counts, c.codes
		for row := range s.scratch.IterateRows {
			counts[codes.get(row)]++
		}
	}
	nullCount := matchedCount
	for ordinal, count := range s.counts {
		if count > 0 {
			counter.Add(c.terms.get(ordinal), int64(count))
			nullCount -= int(count)
		}
	}
	counter.Add(nil, int64(nullCount))
}

// Finish returns the result, which aliases nothing that was added. The caller sets IsComplete.
func (s *Searcher) Finish() (result *query.Result, err error) {
	result = &query.Result{Total: s.total, HasMore: len(s.hits) > s.query.Limit}
	var reader RowReader
	for _, hit := range s.hits[:min(len(s.hits), s.query.Limit)] {
		var row change.Row
		if hit.single != nil {
			row = *hit.single
		} else {
			row = hit.segment.GetHeader(hit.row)
			row.Value = reader.ReadValue(hit.segment, hit.row)
		}
		position := query.Position{Term: hit.Term, Key: bytes.Clone(row.Key)}
		result.Hits = append(result.Hits, query.Hit{Position: position, Value: bytes.Clone(row.Value), Version: row.Version})
	}
	result.Facets, err = query.ListFacets(s.counters)
	return result, err
}
