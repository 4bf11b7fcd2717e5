package workload

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/history"
)

const (
	finalQueryCount = 20
	// Each row is compared with searches of its account and with searches of all accounts. Of either kind it gets
	// evaluationBudget divided by the number of keys, and at least minSearchesPerRow.
	evaluationBudget  = 100_000_000
	minSearchesPerRow = 8
)

// searchExpectation accumulates what the rows that a search had to find require of its result.
type searchExpectation struct {
	*searchRecord
	statusCounts [statusCount]atomic.Int64
	// missingKey is a row that belongs on the page and is not there.
	missingKey atomic.Pointer[uint32]
}

// searchExpectations groups searches by their Account, so that a row meets only those that can match it.
type searchExpectations map[int64][]*searchExpectation

func (e searchExpectations) addSearch(record *searchRecord) {
	e[record.Query.Account] = append(e[record.Query.Account], &searchExpectation{searchRecord: record})
}

// keepSample keeps at most limit searches of each account, spread evenly over the run, and returns how many remain.
func (e searchExpectations) keepSample(limit int) (keptCount int) {
	for account, all := range e {
		kept := make([]*searchExpectation, min(limit, len(all)))
		for index := range kept {
			kept[index] = all[index*len(all)/len(kept)]
		}
		e[account], keptCount = kept, keptCount+len(kept)
	}
	return keptCount
}

// addSpan is safe for concurrent use with different codecs.
func (e searchExpectations) addSpan(codec *rowCodec, span history.IndexSpan) {
	codec.fillCells(span.Key, span.Value, true)
	status := slices.Index(statuses, codec.getStatus(span.Key, span.Value.Last))
	for _, account := range [...]int64{AllAccounts, codec.keys.GetAccountID(span.Key)} {
		for _, search := range e[account] {
			if !span.Covers(search.Called, search.Returned) || !search.Query.matchesCells(codec.cells) {
				continue
			}
			search.statusCounts[status].Add(1)
			isOnPage := len(search.HitKeys) < searchLimit ||
				bytes.Compare(codec.cells[search.Query.SortColumn], search.LastSortCell) > 0
			if isOnPage && !slices.Contains(search.HitKeys, span.Key) {
				search.missingKey.Store(new(span.Key))
			}
		}
	}
}

// describeProblem returns "" if the result has every expected row and, with isExact, counts no other.
func (s *searchExpectation) describeProblem(keys *KeySpace, isExact bool) string {
	if key := s.missingKey.Load(); key != nil {
		return fmt.Sprintf("its %d hits lack row %s", len(s.HitKeys), keys.FormatKey(*key))
	}
	for index, actual := range s.StatusCounts {
		if expected := s.statusCounts[index].Load(); actual < expected || isExact && actual > expected {
			return fmt.Sprintf("it counts %d rows with status %s, and %d must match", actual, statuses[index], expected)
		}
	}
	return ""
}

func (g *Generator) reportSearchProblems(expectations searchExpectations, isExact bool) {
	for _, searches := range expectations {
		for _, search := range searches {
			g.reportSearchProblem(search.searchRecord, search.describeProblem(g.keys, isExact))
		}
	}
}

// CheckSearches checks that the searches of the load found the rows that the index had to hold while they ran.
// It returns the number of searches that it checked. Call it after Stop.
func (g *Generator) CheckSearches(table history.Table) (checkedCount int) {
	expectations := searchExpectations{}
	for _, record := range g.searches {
		expectations.addSearch(record)
	}
	checkedCount = expectations.keepSample(max(minSearchesPerRow, evaluationBudget/max(1, int(table.KeyCount))))
	visitors := make([]func(history.IndexSpan), runtime.GOMAXPROCS(0))
	for index := range visitors {
		codec := g.getCodec()
		visitors[index] = func(span history.IndexSpan) { expectations.addSpan(codec, span) }
	}
	history.VisitIndexSpans(g.Log, table, visitors)
	g.reportSearchProblems(expectations, false)
	return checkedCount
}

// CompareFinalSearches checks the hits and counts of some new searches against a scan of model.
// Call it once the index has caught up.
func (g *Generator) CompareFinalSearches(ctx context.Context, model *history.Model) error {
	source, expectations := newRandom(g.spec.Seed, 0, searchStream), searchExpectations{}
	drawn := dashboardQuery{SortColumn: createdAtColumn}
	for range finalQueryCount {
		body := drawn.formatRequest(g.checker.Schema())
		result, err := g.checker.SearchEncoded(ctx, body)
		if err != nil {
			return fmt.Errorf("search %s: %w", body, err)
		}
		record := &searchRecord{Query: drawn, Called: g.GetElapsed(), Returned: g.GetElapsed()}
		g.reportSearchProblem(record, g.readResult(record, result, func(hit StoredRow) {
			if value, exists := model.Get(hit.Key); !exists || value != hit.Value {
				g.reportSearchProblem(record, fmt.Sprintf("hit %s is not the final row", g.keys.FormatKey(hit.Key)))
			}
		}))
		if !result.IsComplete {
			g.reportSearchProblem(record, "the index has caught up, and the result is not complete")
		}
		expectations.addSearch(record)
		drawn = g.drawQuery(&source)
	}
	var workers sync.WaitGroup
	workerCount := uint32(runtime.GOMAXPROCS(0))
	for first := range workerCount {
		workers.Go(func() {
			codec := g.getCodec()
			for key := first; key < model.CountKeys(); key += workerCount {
				if value, exists := model.Get(key); exists {
					expectations.addSpan(codec, history.IndexSpan{Key: key, Value: value, Until: math.MaxInt64})
				}
			}
		})
	}
	workers.Wait()
	g.reportSearchProblems(expectations, true)
	return nil
}
