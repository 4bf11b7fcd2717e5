package workload

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/harness/history"
)

// expectedRow is a row that the index had to hold during a span. Its columns are the cells of codec.
type expectedRow struct {
	history.IndexSpan
	codec   *rowCodec
	account int64
	status  int
}

func (r *expectedRow) loadSpan(span history.IndexSpan) {
	r.codec.fillCells(span.Key, span.Value, true)
	r.IndexSpan, r.account = span, r.codec.keys.GetAccountID(span.Key)
	r.status = r.codec.getStatusIndex(span.Key, span.Value.Last)
}

// searchExpectation accumulates what the rows that a search had to find require of its result.
type searchExpectation struct {
	searchRecord
	expectedCounts [statusCount]atomic.Int64
	// missingKey is a row that belongs on the page and is not there.
	missingKey atomic.Pointer[uint32]
}

func (s *searchExpectation) addRow(row *expectedRow) {
	cells := row.codec.cells
	if !row.Covers(s.Called, s.Returned) || !s.Query.matchesCells(cells) {
		return
	}
	s.expectedCounts[row.status].Add(1)
	isOnPage := len(s.HitKeys) < searchLimit || bytes.Compare(cells[s.Query.SortColumn], s.LastSortCell) > 0
	if isOnPage && !slices.Contains(s.HitKeys, row.Key) {
		s.missingKey.Store(new(row.Key))
	}
}

func (s *searchExpectation) mergeCopy(other *searchExpectation) {
	s.missingKey.CompareAndSwap(nil, other.missingKey.Load())
	for status := range s.expectedCounts {
		s.expectedCounts[status].Add(other.expectedCounts[status].Load())
	}
}

// describeProblem returns "" if the result has every expected row and, with isExact, counts no other.
func (s *searchExpectation) describeProblem(keys *KeySpace, isExact bool) string {
	if key := s.missingKey.Load(); key != nil {
		return fmt.Sprintf("its %d hits lack row %s", len(s.HitKeys), keys.FormatKey(*key))
	}
	for index, actual := range s.StatusCounts {
		if expected := s.expectedCounts[index].Load(); actual < expected || isExact && actual > expected {
			return fmt.Sprintf("it counts %d rows with status %s, and %d must match", actual, statuses[index], expected)
		}
	}
	return ""
}

// searchExpectations groups searches by their Account, so that a row meets only those that can match it.
type searchExpectations struct {
	// searches is sorted by account, and offsets has the index of each account's first one.
	searches []searchExpectation
	offsets  []int32
	// Every row meets the searches of AllAccounts, so each worker has its own copy of them.
	globalByWorker [][]searchExpectation
}

func newSearchExpectations(records []*searchRecord, accountCount, workerCount int) *searchExpectations {
	e := &searchExpectations{searches: make([]searchExpectation, len(records)), offsets: make([]int32, accountCount+2)}
	compareAccounts := func(a, b *searchRecord) int { return cmp.Compare(a.Query.Account, b.Query.Account) }
	for index, record := range slices.SortedFunc(slices.Values(records), compareAccounts) {
		e.searches[index].searchRecord = *record
		e.offsets[record.Query.Account+1]++
	}
	for account := range accountCount + 1 {
		e.offsets[account+1] += e.offsets[account]
	}
	for range workerCount {
		global := make([]searchExpectation, e.offsets[AllAccounts+1])
		for index := range global {
			global[index].searchRecord = e.searches[index].searchRecord
		}
		e.globalByWorker = append(e.globalByWorker, global)
	}
	return e
}

// addRow is safe for concurrent use.
func (e *searchExpectations) addRow(worker int, row *expectedRow) {
	ofAccount := e.searches[e.offsets[row.account]:e.offsets[row.account+1]]
	for _, searches := range [...][]searchExpectation{e.globalByWorker[worker], ofAccount} {
		for index := range searches {
			searches[index].addRow(row)
		}
	}
}

// reportProblems follows the last addRow.
func (e *searchExpectations) reportProblems(g *Generator, isExact bool) {
	for _, global := range e.globalByWorker {
		for index := range global {
			e.searches[index].mergeCopy(&global[index])
		}
	}
	for index := range e.searches {
		search := &e.searches[index]
		g.reportSearchProblem(&search.searchRecord, search.describeProblem(g.keys, isExact))
	}
}
