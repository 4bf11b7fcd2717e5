package workload

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/history"
	"github.com/tablesplit/tablesplit/internal/query"
	"github.com/tablesplit/tablesplit/internal/schema"
)

const (
	// AllAccounts is the Key of a history.Search operation without an account filter. Otherwise its Key is the account.
	AllAccounts = 0
	// One search in globalSearchDivisor covers all accounts.
	globalSearchDivisor = 10
	searchLimit         = 50
)

// dashboardQuery is a search request together with an independent evaluation of its filter.
type dashboardQuery struct {
	account    int64
	filter     string
	matches    func(cells [][]byte) bool
	sortColumn int // descending
}

func matchAll([][]byte) bool { return true }

// drawQuery returns a filter of one of the forms that a dashboard sends. Large accounts search more often.
func (g *Generator) drawQuery(source *random) dashboardQuery {
	key := g.selection.pickKey(source)
	drawn := dashboardQuery{account: g.keys.GetAccountID(key), matches: matchAll, sortColumn: createdAtColumn}
	if source.nextBelow(globalSearchDivisor) == 0 {
		drawn.account = AllAccounts
	}
	switch source.nextBelow(5) {
	case 0:
		drawn.sortColumn = updatedAtColumn
	case 1:
		first, second := statuses[source.nextBelow(len(statuses))], statuses[source.nextBelow(len(statuses))]
		drawn.filter = fmt.Sprintf(`"status":[%q,%q]`, first, second)
		drawn.matches = func(cells [][]byte) bool {
			return string(cells[statusColumn]) == first || string(cells[statusColumn]) == second
		}
	case 2:
		carrier, weight := pickSkewed(source, carriers), int64(source.nextBelow(maxWeightGrams))
		drawn.filter, drawn.sortColumn = fmt.Sprintf(`"carrier":%q,"weight_grams":{"gte":%d}`, carrier, weight), weightColumn
		drawn.matches = func(cells [][]byte) bool {
			return string(cells[carrierColumn]) == carrier && schema.DecodeInt64(cells[weightColumn]) >= weight
		}
	case 3:
		prefix := appendTrackingNumber(nil, g.spec.Seed, key)[:7]
		drawn.filter = fmt.Sprintf(`"tracking_number":{"prefix":%q}`, prefix)
		drawn.matches = func(cells [][]byte) bool { return bytes.HasPrefix(cells[trackingNumberColumn], prefix) }
	default:
		word := words[source.nextBelow(len(words))]
		drawn.filter = fmt.Sprintf(`"description":{"match":%q}`, word)
		drawn.matches = func(cells [][]byte) bool {
			return slices.Contains(strings.Fields(string(cells[descriptionColumn])), word)
		}
	}
	return drawn
}

func (q *dashboardQuery) formatRequest(table *client.Schema) []byte {
	filter := q.filter
	if q.account != AllAccounts {
		filter = strings.TrimSuffix(fmt.Sprintf(`"account_id":%d,%s`, q.account, filter), ",")
	}
	return fmt.Appendf(nil, `{"filter":{%s},"sort":"-%s","limit":%d,"facets":["status"]}`, filter, table.Columns()[q.sortColumn].Name, searchLimit)
}

func (q *dashboardQuery) matchesRow(cells [][]byte) bool {
	return (q.account == AllAccounts || schema.DecodeInt64(cells[accountIDColumn]) == q.account) && q.matches(cells)
}

func (g *Generator) issueSearch(ctx context.Context, next request) {
	if !g.areSinksOpen.Load() {
		return
	}
	drawn := g.drawQuery(&next.random)
	_, search := g.Log.Append()
	*search = history.Operation{Scheduled: next.scheduled, Kind: history.Search, Key: uint32(drawn.account), Client: g.pickClient(&next.random), Copy: history.SearchIndex}
	searcher := g.clients[search.Client]
	body := drawn.formatRequest(searcher.Schema())
	search.Called = g.GetElapsed()
	result, err := searcher.SearchEncoded(ctx, body)
	search.Returned = g.GetElapsed()
	if search.Outcome = g.classifyError(history.Search, err); search.Outcome != history.OK {
		return
	}
	if problem := g.recordHits(search, &drawn, result); problem != "" {
		g.Anomalies.Add(history.WrongSearch, "%s at %.3fs: %s", body, search.Called.Seconds(), problem)
	}
}

// recordHits logs each hit as an observation of the index, and describes how result contradicts the query, if it does.
func (g *Generator) recordHits(search *history.Operation, drawn *dashboardQuery, result *query.Result) string {
	codec := g.getCodec()
	defer g.codecs.Put(codec)
	var previous []byte
	seen := make(map[uint32]bool, len(result.Hits))
	for _, hit := range result.Hits {
		key, value, err := codec.identifyRow(&client.EncodedRow{Key: hit.Key, Value: hit.Value, Version: hit.Version}, history.SearchIndex)
		switch {
		case err != nil:
			return err.Error()
		case seen[key] || !drawn.matchesRow(codec.decoded):
			return fmt.Sprintf("hit %s is repeated or does not match the filter", g.keys.FormatKey(key))
		case previous != nil && bytes.Compare(previous, codec.decoded[drawn.sortColumn]) < 0:
			return fmt.Sprintf("hit %s is out of order", g.keys.FormatKey(key))
		}
		previous, seen[key] = codec.decoded[drawn.sortColumn], true
		_, observation := g.Log.Append()
		*observation = *search
		observation.Kind, observation.Key, observation.Value, observation.Version = history.Hit, key, value, convertVersion(hit.Version)
	}
	var facetTotal int64
	for _, count := range countStatuses(result) {
		facetTotal += count
	}
	if facetTotal != result.Total || int64(len(result.Hits)) != min(result.Total, searchLimit) {
		return fmt.Sprintf("total is %d, but there are %d hits and the facets sum to %d", result.Total, len(result.Hits), facetTotal)
	}
	return ""
}

func countStatuses(result *query.Result) map[string]int64 {
	counts := map[string]int64{}
	for _, facet := range result.Facets {
		for _, entry := range facet.Counts {
			counts[string(entry.Cell)] += entry.Count
		}
	}
	return counts
}
