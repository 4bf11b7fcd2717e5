package opensearch

import (
	"context"
	"crypto/sha256"
	"encoding/hex"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// aggregation is the result of a terms aggregation, or of one that only counts.
type aggregation struct {
	Count   int64 `json:"doc_count"`
	Buckets []struct {
		Key   string
		Count int64 `json:"doc_count"`
	}
}

// Search answers a query over the partition's rows.
func (p *Partition) Search(ctx context.Context, q *query.Query) (*query.Result, error) {
	var response *searchResponse
	shards := q.ListShards(p.codec.schema, p.client.options.ShardCount)
	before, err := shardCopy{p, 0}.read(ctx, shards, func(view view) (needsCommit bool, err error) {
		if err := q.Validate(view.codec.schema); err != nil {
			return false, err
		}
		if coerce := p.client.options.CoerceQuery; coerce != nil {
			if err := coerce(q, view.state); err != nil {
				return false, err
			}
		}
		request, err := view.codec.buildSearch(q)
		if err == nil {
			response, err = view.search(ctx, request)
		}
		return true, err
	})
	if err != nil {
		return nil, err
	}
	hits := response.Hits.Hits
	result := &query.Result{
		Total: response.Hits.Total.Value, HasMore: len(hits) > q.Limit,
		IsComplete: query.IsCompleteIn(before.state, shards), AbsentColumns: before.codec.schema.SelectUnprojected(q.ExpectedColumns),
	}
	hitBytes := 0
	for i := range hits[:min(len(hits), q.Limit)] {
		hit, err := before.codec.decodeHit(q, &hits[i].Source)
		if err != nil {
			return nil, err
		}
		hitBytes += hit.GetByteCount()
		if err := query.CheckHitBytes(hitBytes); err != nil {
			return nil, err
		}
		result.Hits = append(result.Hits, hit)
	}
	result.Facets, err = before.codec.decodeFacets(q, response.Aggregations)
	return result, err
}

func (c *documentCodec) buildSearch(q *query.Query) (object, error) {
	clauses := []any{matchTerm(deletedField, false)}
	for i := range q.Conditions {
		clause, err := c.buildCondition(&q.Conditions[i])
		if err != nil {
			return nil, err
		}
		clauses = append(clauses, clause)
	}
	var order, after []any
	if q.SortColumn != query.KeyOrder {
		direction := "asc"
		if q.Descending {
			direction = "desc"
		}
		order, after = []any{object{getTermField(q.SortColumn): object{"order": direction, "missing": "_last"}}}, []any{nil}
		if q.After != nil && q.After.Term != nil {
			after[0] = formatSortTerm(c.schema.Columns()[q.SortColumn].Type, q.After.Term)
		}
	}
	aggregations := object{}
	for _, index := range q.Facets {
		field := getTermField(index)
		if hasFacetText(c.schema.Columns()[index]) {
			field += facetSuffix
		}
		// An index has one primary shard, so the counts are exact.
		aggregations[getFieldName(index)] = object{"terms": object{"field": field, "size": getMaxBucketCount(c.schema.Columns()[index]) + 1}}
		aggregations[getFieldName(index)+"_null"] = object{"missing": object{"field": field}}
	}
	// One more hit than the limit tells whether there is a next page.
	request := object{"query": matchAll(clauses...), "sort": append(order, keyField), "size": q.Limit + 1, "track_total_hits": true, "aggs": aggregations}
	if q.After != nil {
		request["search_after"] = append(after, hex.EncodeToString(q.After.Key))
	}
	return request, nil
}

func (c *documentCodec) buildCondition(condition *query.Condition) (object, error) {
	column, field := c.schema.Columns()[condition.Column], getTermField(condition.Column)
	exists := object{"exists": object{"field": field}}
	switch condition.Operator {
	case query.OperatorIn:
		terms, clauses := []string{}, []any{}
		for _, cell := range condition.Values {
			if cell == nil {
				clauses = append(clauses, object{"bool": object{"must_not": exists}})
			} else {
				terms = append(terms, formatCell(column.Type, cell))
			}
		}
		return matchAny(append(clauses, object{"terms": object{field: terms}})...), nil
	case query.OperatorRange:
		bounds := object{}
		for name, bound := range map[string]query.Bound{"gt": condition.Lower, "lt": condition.Upper} {
			if !bound.IsExclusive {
				name += "e"
			}
			if bound.Cell != nil {
				bounds[name] = formatCell(column.Type, bound.Cell)
			}
		}
		if len(bounds) == 0 {
			return exists, nil
		}
		return object{"range": object{field: bounds}}, nil
	case query.OperatorPrefix:
		prefix := formatCell(column.Type, condition.Values[0])
		if len(prefix) > maxPrefixBytes {
			return nil, failure.New(failure.TooLarge, "the prefix of column %q is longer than %d bytes", column.Name, maxPrefixBytes)
		}
		return object{"prefix": object{field: prefix}}, nil
	default:
		var words []any
		for _, word := range condition.Values {
			words = append(words, matchTerm(getWordField(condition.Column), shortenTerm(string(word))))
		}
		return matchAll(words...), nil
	}
}

func (c *documentCodec) decodeHit(q *query.Query, stored *document) (query.Hit, error) {
	row, err := c.decodeRow(stored)
	hit := query.Hit{Position: query.Position{Key: row.Key}, Value: row.Value, Version: row.Version}
	if err != nil || q.SortColumn == query.KeyOrder {
		return hit, err
	}
	cells, err := c.schema.DecodeCells(nil, row.Key, row.Value)
	if err != nil {
		return hit, wrapDecodeError(stored, err)
	}
	// Hits are merged and resumed in the order in which OpenSearch has sorted them, which is that of the shortened terms.
	if columnType, cell := c.schema.Columns()[q.SortColumn].Type, cells[q.SortColumn]; cell != nil {
		hit.Term, err = parseTerm(columnType, formatCell(columnType, cell))
	}
	return hit, err
}

// formatSortTerm returns the keyword of a cursor's term. Only a cursor of an earlier release has one that is not shortened.
func formatSortTerm(columnType schema.Type, term []byte) string {
	if keyword := formatWholeTerm(columnType, term); len(keyword) <= maxTermBytes+hex.EncodedLen(sha256.Size) {
		return keyword
	}
	return formatTerm(columnType, term)
}

// getMaxBucketCount returns the buckets that a facet may need. A decimal has one for each scale in which it is stored.
func getMaxBucketCount(column schema.Column) int {
	const defaultMaxBuckets = 65535
	if hasFacetText(column) {
		return defaultMaxBuckets
	}
	return query.MaxFacetValues
}

func (c *documentCodec) decodeFacets(q *query.Query, aggregations map[string]aggregation) ([]query.Facet, error) {
	counters := q.NewFacetCounters(c.schema)
	for i, index := range q.Facets {
		column := c.schema.Columns()[index]
		buckets := aggregations[getFieldName(index)].Buckets
		if len(buckets) > getMaxBucketCount(column) {
			return nil, failure.New(failure.TooLarge, "facet %q has more than %d distinct values among the matching rows; narrow the filter", column.Name, query.MaxFacetValues)
		}
		for _, bucket := range buckets {
			cell, err := parseFacetKey(column, bucket.Key)
			if err != nil {
				return nil, err
			}
			counters[i].Add(cell, bucket.Count)
		}
		counters[i].Add(nil, aggregations[getFieldName(index)+"_null"].Count)
	}
	return query.ListFacets(counters)
}

func parseFacetKey(column schema.Column, key string) ([]byte, error) {
	switch {
	case len(key) > maxTermBytes:
		return nil, failure.New(failure.TooLarge, "facet %q has a value longer than OpenSearch can index", column.Name)
	case hasFacetText(column):
		return []byte(key), nil
	default:
		return parseTerm(column.Type, key)
	}
}
