package workload

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// searchRecord is what remains of a search, to check after the run that it lacked no row.
type searchRecord struct {
	Query            dashboardQuery
	Called, Returned time.Duration
	HitKeys          []uint32
	// LastSortCell is the sort column of the last hit.
	LastSortCell []byte
	StatusCounts [statusCount]int64
}

func (g *Generator) issueSearch(ctx context.Context, next request) {
	if !g.areSinksOpen.Load() {
		return
	}
	drawn := g.drawQuery(&next.random)
	_, search := g.Log.Append()
	*search = history.Operation{
		Scheduled: next.scheduled, Kind: history.Search, Key: uint32(drawn.Account),
		Client: g.pickClient(&next.random), Copy: history.SearchIndex,
	}
	searcher := g.clients[search.Client]
	body := drawn.formatRequest(searcher.Schema())
	search.Called = g.GetElapsed()
	result, err := searcher.SearchEncoded(ctx, body)
	search.Returned = g.GetElapsed()
	if search.Outcome = g.classifyError(history.Search, err); search.Outcome == history.OK {
		g.recordSearch(search, drawn, result)
	}
}

// recordSearch logs each hit as an observation of the index, and keeps a complete result for CheckSearches.
func (g *Generator) recordSearch(search *history.Operation, drawn dashboardQuery, result *query.Result) {
	record := &searchRecord{Query: drawn, Called: search.Called, Returned: search.Returned}
	problem := g.readResult(record, result, func(row history.StoredRow) {
		_, hit := g.Log.Append()
		*hit = *search
		hit.Kind, hit.Key, hit.Value, hit.Version = history.Hit, row.Key, row.Value, row.Version
	})
	if g.reportSearchProblem(record, problem); problem == "" && result.IsComplete {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.searches = append(g.searches, record)
	}
}

// reportSearchProblem does nothing if problem is empty.
func (g *Generator) reportSearchProblem(record *searchRecord, problem string) {
	if problem != "" {
		body := record.Query.formatRequest(g.checker.Schema())
		g.Anomalies.Add(history.WrongSearch, "%s at %.3fs: %s", body, record.Called.Seconds(), problem)
	}
}

// readResult fills in record, visits each hit, and describes how result contradicts its query, if it does.
func (g *Generator) readResult(
	record *searchRecord, result *query.Result, visit func(history.StoredRow),
) (problem string) {
	codec := g.getCodec()
	defer g.codecs.Put(codec)
	record.HitKeys = make([]uint32, 0, len(result.Hits))
	for index, hit := range result.Hits {
		row := client.EncodedRow{Key: hit.Key, Value: hit.Value}
		stored := cmp.Or(hit.Version, hit.ETag.Version)
		row.Version = client.Version{Epoch: stored.Epoch, Position: stored.Position}
		key, value, err := codec.identifyRow(&row, history.SearchIndex)
		switch {
		case err != nil:
			return err.Error()
		case slices.Contains(record.HitKeys, key) || !record.Query.matchesRow(codec.decoded):
			return fmt.Sprintf("hit %s is repeated or does not match the filter", g.keys.FormatKey(key))
		case index > 0 && bytes.Compare(record.LastSortCell, codec.decoded[record.Query.SortColumn]) < 0:
			return fmt.Sprintf("hit %s is out of order", g.keys.FormatKey(key))
		}
		record.HitKeys = append(record.HitKeys, key)
		record.LastSortCell = append(record.LastSortCell[:0], codec.decoded[record.Query.SortColumn]...)
		visit(history.StoredRow{Key: key, Value: value, Version: g.convertRowVersion(value, row.Version)})
	}
	var facetTotal int64
	for _, facet := range result.Facets {
		for _, entry := range facet.Counts {
			status := slices.Index(statuses, string(entry.Cell))
			if status < 0 {
				return fmt.Sprintf("the facet has the status %q, which no client wrote", entry.Cell)
			}
			record.StatusCounts[status] += entry.Count
			facetTotal += entry.Count
		}
	}
	if facetTotal != result.Total || int64(len(result.Hits)) != min(result.Total, searchLimit) {
		return fmt.Sprintf("total is %d, with %d hits and facets that sum to %d", result.Total, len(result.Hits), facetTotal)
	}
	return ""
}
