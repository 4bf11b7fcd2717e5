package workload

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/harness/history"
)

const (
	finalQueryCount = 20
	// Each row is compared with searches of its account and with searches of all accounts. Of either kind it gets
	// evaluationBudget divided by the number of keys, and at least minSearchesPerRow.
	evaluationBudget  = 100_000_000
	minSearchesPerRow = 8
	// scanStepKeys is the number of keys of the model that a worker takes at a time.
	scanStepKeys = 4096
)

// SendFinalSearches records some new searches, whose results CheckSearches requires to equal model exactly.
// Call it once the index has caught up.
func (g *Generator) SendFinalSearches(ctx context.Context, model *history.Model) error {
	source, drawn := newRandom(g.spec.Seed, 0, searchStream), dashboardQuery{SortColumn: createdAtColumn}
	for range finalQueryCount {
		body := drawn.formatRequest(g.checker.Schema())
		result, err := g.checker.SearchEncoded(ctx, body)
		if err != nil {
			return fmt.Errorf("search %s: %w", body, err)
		}
		record := &searchRecord{Query: drawn, Called: g.GetElapsed(), Returned: g.GetElapsed()}
		g.reportSearchProblem(record, g.readResult(record, result, func(hit history.StoredRow) {
			if value, exists := model.Get(hit.Key); !exists || value != hit.Value {
				g.reportSearchProblem(record, fmt.Sprintf("hit %s is not the final row", g.keys.FormatKey(hit.Key)))
			}
		}))
		if !result.IsComplete {
			g.reportSearchProblem(record, "the index has caught up, and the result is not complete")
		}
		g.finalSearches = append(g.finalSearches, record)
		drawn = g.drawQuery(&source)
	}
	return nil
}

// sampleSearches returns at most limit searches of each account, spread evenly over records.
func sampleSearches(records []*searchRecord, limit int) (sample []*searchRecord) {
	byAccount := map[int64][]*searchRecord{}
	for _, record := range records {
		byAccount[record.Query.Account] = append(byAccount[record.Query.Account], record)
	}
	for _, all := range byAccount {
		count := min(limit, len(all))
		for index := range count {
			sample = append(sample, all[index*len(all)/count])
		}
	}
	return sample
}

// CheckSearches checks that the searches of the load found the rows that the index had to hold while they ran,
// and that the final ones equal model. It returns the number of the former that it checked. It sends no request.
func (g *Generator) CheckSearches(table history.Table, model *history.Model) (checkedCount int) {
	workerCount := runtime.GOMAXPROCS(0)
	sample := sampleSearches(g.searches, max(minSearchesPerRow, evaluationBudget/max(1, int(table.KeyCount))))
	duringLoad := newSearchExpectations(sample, g.spec.Accounts.Count, workerCount)
	final := newSearchExpectations(g.finalSearches, g.spec.Accounts.Count, workerCount)
	visitors := make([]func(history.IndexSpan), workerCount)
	var nextKey atomic.Int64
	var workers sync.WaitGroup
	for worker := range workerCount {
		row := &expectedRow{codec: g.getCodec()}
		visitors[worker] = func(span history.IndexSpan) {
			row.loadSpan(span)
			duringLoad.addRow(worker, row)
		}
		workers.Go(func() {
			for keyCount := int64(model.CountKeys()); nextKey.Load() < keyCount; {
				end := nextKey.Add(scanStepKeys)
				for index := end - scanStepKeys; index < min(end, keyCount); index++ {
					key := uint32(index)
					value, exists := model.Get(key)
					if !exists {
						continue
					}
					row.loadSpan(history.IndexSpan{Key: key, Value: value, From: math.MinInt64, Until: math.MaxInt64})
					if final.addRow(worker, row); !model.HasOperations(key) {
						duringLoad.addRow(worker, row)
					}
				}
			}
		})
	}
	workers.Wait()
	history.VisitIndexSpans(g.Log, table, visitors)
	duringLoad.reportProblems(g, false)
	final.reportProblems(g, true)
	return len(sample)
}
