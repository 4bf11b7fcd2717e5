package workload

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"sync"

	"github.com/tablesplit/tablesplit/internal/history"
)

const finalQueryCount = 20

// CompareSearchCounts checks the facet counts of some searches against a scan of model. Call it once the index has caught up.
func (g *Generator) CompareSearchCounts(ctx context.Context, model *history.Model) error {
	source := newRandom(g.spec.Seed, 0, searchStream)
	queries := []dashboardQuery{{matches: matchAll, sortColumn: createdAtColumn}}
	for len(queries) < finalQueryCount {
		queries = append(queries, g.drawQuery(&source))
	}
	for index, expected := range g.countMatches(model, queries) {
		body := queries[index].formatRequest(g.checker.Schema())
		result, err := g.checker.SearchEncoded(ctx, body)
		if err != nil {
			return fmt.Errorf("search %s: %w", body, err)
		}
		if actual := countStatuses(result); !result.IsComplete || !maps.Equal(actual, expected) {
			g.Anomalies.Add(history.WrongSearch, "%s ends with complete=%t and the counts %v: expected %v", body, result.IsComplete, actual, expected)
		}
	}
	return nil
}

// countMatches returns, for each query, the number of matching rows of each status.
func (g *Generator) countMatches(model *history.Model, queries []dashboardQuery) []map[string]int64 {
	newCounts := func() []map[string]int64 {
		counts := make([]map[string]int64, len(queries))
		for index := range counts {
			counts[index] = map[string]int64{}
		}
		return counts
	}
	totals, workerCount := newCounts(), uint32(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for first := range workerCount {
		workers.Go(func() {
			codec, counts := g.getCodec(), newCounts()
			for key := first; key < model.CountKeys(); key += workerCount {
				value, exists := model.Get(key)
				if !exists {
					continue
				}
				account, status := g.keys.GetAccountID(key), codec.getStatus(key, value.Last)
				codec.fillCells(key, value, true)
				for index := range queries {
					if drawn := &queries[index]; (drawn.account == AllAccounts || drawn.account == account) && drawn.matches(codec.cells) {
						counts[index][status]++
					}
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index := range counts {
				for status, count := range counts[index] {
					totals[index][status] += count
				}
			}
		})
	}
	workers.Wait()
	return totals
}
