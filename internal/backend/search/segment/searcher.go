package segment

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// Searcher evaluates one query over segments and single rows, whose keys must be distinct.
// Like a Reader, it panics with a block.ReadError.
type Searcher struct {
	layout  *Layout
	query   *query.Query
	reader  *Reader
	filters []*filter
	// groupFilter is the one of filters that lists values of the shard key, or nil.
	groupFilter *filter
	// shardKey is the only value that the shard key can have, or nil. It rejects a single row before that is decoded.
	shardKey []byte

	counters []query.FacetCounter
	total    int64
	// hits is the best rows so far in order, at most one more than the query's limit.
	hits []candidate
	// termBytes is the size of the terms in hits. Without the last hit it is at most query.MaxResultBytes.
	termBytes int
	// inheritedWorstHit is getWorstHit of the Searcher that this one was forked from.
	inheritedWorstHit *query.Position

	matched, scratch Bitset
	secondScratch    Bitset
	list             rowList
	groups           [][]byte
	counts           []int32
	ranked           []rankedRow
	cells            [][]byte
	tokenizer        query.Tokenizer
	buffer           [numericCellBytes]byte
}

// NewSearcher returns a Searcher for q, which must have passed Validate.
func (l *Layout) NewSearcher(q *query.Query) *Searcher {
	s := &Searcher{layout: l, query: q, reader: AcquireReader(), counters: q.NewFacetCounters(l.table)}
	for i := range q.Conditions {
		condition := &q.Conditions[i]
		s.filters = append(s.filters, newFilter(l.table, condition))
		if condition.Column != l.table.ShardKeyColumn() || condition.Operator != query.OperatorIn {
			continue
		}
		if len(condition.Values) <= maxGroupCount {
			s.groupFilter = s.filters[i]
		}
		if len(condition.Values) == 1 {
			s.shardKey = condition.Values[0]
		}
	}
	return s
}

// Fork returns a Searcher with which another goroutine can search other segments. Merge adds its matches.
func (s *Searcher) Fork() *Searcher {
	forked := s.layout.NewSearcher(s.query)
	if worst := s.getWorstHit(); worst != nil {
		forked.inheritedWorstHit = new(*worst)
	}
	return forked
}

// Merge adds the matches of a Searcher that Fork returned, and ends it.
func (s *Searcher) Merge(forked *Searcher) {
	s.total += forked.total
	for i := range s.counters {
		s.counters[i].Merge(&forked.counters[i])
	}
	for i := 0; i < len(forked.hits) && s.offerHit(forked.hits[i]); {
		i++
	}
	forked.reader.Release()
}

// TakeDiskWaitTime returns how long the Searcher has waited for the disk since the last call.
func (s *Searcher) TakeDiskWaitTime() time.Duration { return s.reader.TakeDiskUsage().WaitTime }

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
	s.total++
	for i, column := range s.query.Facets {
		s.counters[i].Add(s.cells[column], 1)
	}
	hit := candidate{Position: query.Position{Key: row.Key}, single: row}
	if column := s.query.SortColumn; column != query.KeyOrder {
		hit.Term = query.NewTerm(s.layout.table.Columns()[column].Type, s.cells[column])
	}
	if s.query.After == nil || s.query.ComparePositions(*s.query.After, hit.Position) < 0 {
		s.offerHit(hit)
	}
	return nil
}

// AddSegment searches the rows of segment that are not in excluded. The segment must stay readable until Finish.
func (s *Searcher) AddSegment(segment *Segment, excluded Bitset) {
	r := s.reader
	if r.Select(segment); s.addGroups(excluded) {
		return
	}
	for _, f := range s.filters {
		if !f.prepare(r) {
			return
		}
	}
	for _, f := range s.filters {
		f.estimateCost(r)
	}
	slices.SortFunc(s.filters, func(a, b *filter) int { return cmp.Compare(a.cost, b.cost) })
	if len(s.filters) > 0 && s.filters[0].isSparse(segment) {
		s.addSparseRows(excluded)
		return
	}
	matchedCount := s.matchRows(excluded)
	if matchedCount == 0 {
		return
	}
	s.total += int64(matchedCount)
	for i, column := range s.query.Facets {
		s.countFacet(&s.counters[i], &segment.columns[column], matchedCount)
	}
	s.collectHits(nil)
}

// matchRows sets s.matched to the rows that pass the prepared filters, and returns their number.
func (s *Searcher) matchRows(excluded Bitset) int {
	rowCount := s.reader.segment.GetRowCount()
	s.matched, s.scratch = resize(s.matched, countWords(rowCount)), resize(s.scratch, countWords(rowCount))
	for i := range s.matched {
		s.matched[i] = ^uint64(0)
	}
	s.matched[len(s.matched)-1] >>= 64*len(s.matched) - rowCount
	s.matched.subtract(excluded)
	s.matched.subtract(s.reader.segment.tombstones)
	matchedCount := s.matched.Count()
	for i := 0; i < len(s.filters) && matchedCount > 0; i++ {
		s.filters[i].apply(s.reader, s.matched, s.scratch, matchedCount)
		matchedCount = s.matched.Count()
	}
	return matchedCount
}

// Finish ends the Searcher and returns the result, which aliases nothing that was added. The caller sets IsComplete.
func (s *Searcher) Finish() (result *query.Result, err error) {
	defer s.reader.Release()
	result = &query.Result{Total: s.total, HasMore: len(s.hits) > s.query.Limit}
	hitBytes := 0
	for _, best := range s.hits[:min(len(s.hits), s.query.Limit)] {
		hit := query.Hit{Position: best.Position}
		if best.single != nil {
			hit.Value, hit.Version = bytes.Clone(best.single.Value), best.single.Version
		} else {
			s.reader.Select(best.segment)
			hit.Value, hit.Version = bytes.Clone(s.reader.ReadValue(best.row)), s.reader.GetVersion(best.row)
		}
		hitBytes += hit.GetByteCount()
		if err := query.CheckHitBytes(hitBytes); err != nil {
			return nil, err
		}
		result.Hits = append(result.Hits, hit)
	}
	result.Facets, err = query.ListUnsortedFacets(s.counters)
	return result, err
}
