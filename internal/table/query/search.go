package query

import (
	"context"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Search sends the query to each partition that can hold a match, and merges the results. It fails if any of them does.
func Search(ctx context.Context, router *routing.Router, table *schema.Schema, q *Query) (*Result, error) {
	routes := router.Routes()
	if routes.SearchPartitionCount == 0 {
		return nil, failure.New(failure.Refused, "the cluster has no search index")
	}
	partitions := q.ListShards(table, routes.ShardCount)
	for i := range partitions {
		partitions[i] %= routes.SearchPartitionCount
	}
	slices.Sort(partitions)
	partitions = slices.Compact(partitions)

	q.ExpectedColumns = table.ListShownColumns(true)
	body, results := wire.Marshal(q), make([]Result, len(partitions))
	call := router.Call
	if routes.HasBuiltInIndex {
		call = router.CallHedged
	}
	calls, ctx := errgroup.WithContext(ctx)
	for i, partition := range partitions {
		calls.Go(func() error {
			answer, err := call(ctx, routing.SearchGroup(partition), MethodQuery, body)
			if failure.Is(err, failure.OutcomeUnknown) {
				return failure.New(failure.Unavailable, "%v", err) // a search changes nothing
			} else if err != nil {
				return err
			}
			return wire.Unmarshal(answer, &results[i])
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	merged, err := q.MergeResults(table, results)
	if err == nil && len(partitions) > 0 {
		merged.Group = routing.SearchGroup(partitions[0])
	}
	return merged, err
}

// MergeResults returns the result over the union of disjoint sets of rows.
func (q *Query) MergeResults(table *schema.Schema, results []Result) (merged *Result, err error) {
	merged = &Result{IsComplete: true}
	counters := q.NewFacetCounters(table)
	for _, result := range results {
		if len(result.Facets) != len(counters) {
			return nil, failure.New(failure.Internal, "a partition returned %d facets; expected %d", len(result.Facets), len(counters))
		}
		merged.Total += result.Total
		merged.Hits = append(merged.Hits, result.Hits...)
		merged.AbsentColumns = append(merged.AbsentColumns, result.AbsentColumns...)
		merged.HasMore = merged.HasMore || result.HasMore
		merged.IsComplete = merged.IsComplete && result.IsComplete
		for i, facet := range result.Facets {
			counters[i].ReserveValues(len(facet.Counts))
			for _, count := range facet.Counts {
				counters[i].Add(count.Cell, count.Count)
			}
		}
	}
	slices.SortFunc(merged.Hits, func(a, b Hit) int { return q.ComparePositions(a.Position, b.Position) })
	if len(merged.Hits) > q.Limit {
		merged.Hits, merged.HasMore = merged.Hits[:q.Limit], true
	}
	hitBytes := 0
	for i := range merged.Hits {
		hitBytes += merged.Hits[i].GetByteCount()
	}
	if err := CheckHitBytes(hitBytes); err != nil {
		return nil, err
	}
	merged.Facets, err = ListFacets(counters)
	return merged, err
}

// AppendResultJSON appends the response body of POST /v1/search.
func (q *Query) AppendResultJSON(dst []byte, table *schema.Schema, result *Result) ([]byte, error) {
	dst = append(strconv.AppendInt(append(dst, `{"total":`...), result.Total, 10), `,"hits":[`...)
	var cells [][]byte
	for i, hit := range result.Hits {
		var err error
		if cells, err = table.DecodeCells(cells, hit.Key, hit.Value); err != nil {
			return nil, err
		}
		dst = table.AppendRowJSON(append(appendComma(dst, i), `{"row":`...), cells, true, result.AbsentColumns...)
		if hit.ETag.Version.IsZero() {
			dst = append(dst, `,"version":"`+hit.Version.String()+`"}`...)
		} else {
			dst = append(dst, `,"etag":"`+hit.ETag.String()+`"}`...)
		}
	}
	dst = append(dst, `],"facets":{`...)
	for i, facet := range result.Facets {
		column := table.Columns()[facet.Column]
		dst = append(schema.QuoteJSON(appendComma(dst, i), []byte(column.Name)), ":["...)
		for j, count := range facet.Counts {
			dst = column.Type.AppendJSON(append(appendComma(dst, j), `{"value":`...), count.Cell)
			dst = append(strconv.AppendInt(append(dst, `,"count":`...), count.Count, 10), '}')
		}
		dst = append(dst, ']')
	}
	dst = append(dst, `},"cursor":`...)
	if cursor := q.FormatCursor(result); cursor != "" {
		dst = strconv.AppendQuote(dst, cursor)
	} else {
		dst = append(dst, "null"...)
	}
	dst = strconv.AppendFloat(append(dst, `,"lag_seconds":`...), result.Lag.Round(time.Millisecond).Seconds(), 'f', -1, 64)
	return append(strconv.AppendBool(append(dst, `,"complete":`...), result.IsComplete), '}'), nil
}

func appendComma(dst []byte, index int) []byte {
	if index == 0 {
		return dst
	}
	return append(dst, ',')
}
