package client

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Query is a search of the index.
type Query struct {
	// Filter maps a column to a value (nil is NULL), or to an In, Range, Prefix or Match. A row must satisfy every entry.
	Filter map[string]any
	// Sort is a column name, with "-" before it for descending order. The default is key order.
	Sort string
	// Limit is the page size. Zero means 50.
	Limit int
	// Cursor is the SearchResult.Cursor of the previous page.
	Cursor string
	// Facets names the columns whose values are counted over all matching rows.
	Facets []string
}

// In matches any of its values.
type In []any

// Range matches the values within its bounds that are not nil.
type Range struct{ GTE, GT, LTE, LT any }

// Prefix matches the strings that start with it.
type Prefix string

// Match matches the strings that contain all of its words, in any letter case.
type Match string

// FacetCount is the number of matching rows with one value.
type FacetCount struct {
	Value any
	Count int64
}

// SearchResult is one page of a search.
type SearchResult struct {
	// Total counts the matching rows on all pages.
	Total int64
	// Hits hold the key and the indexed columns.
	Hits   []Record
	Facets map[string][]FacetCount
	// Cursor is empty on the last page.
	Cursor string
	// Complete is false until the copy has filled the index.
	Complete bool
	// Lag is the age of the oldest change that the index may lack, or 0 if that is under about 2 s.
	Lag time.Duration
}

// Search runs a query on the search index.
func (c *Client) Search(ctx context.Context, request Query) (SearchResult, error) {
	body, err := c.encodeQuery(request)
	if err != nil {
		return SearchResult{}, newInvalidError(err)
	}
	parsed, found, err := c.runQuery(ctx, body)
	if err != nil {
		return SearchResult{}, err
	}
	result := SearchResult{Total: found.Total, Cursor: parsed.FormatCursor(found), Complete: found.IsComplete, Lag: found.Lag}
	result.Facets = map[string][]FacetCount{}
	for _, hit := range found.Hits {
		row, err := c.decodeRow(EncodedRow{Key: hit.Key, Value: hit.Value, OmittedColumns: found.AbsentColumns}, true)
		if err != nil {
			return SearchResult{}, err
		}
		version := Version{Epoch: hit.Version.Epoch, Position: hit.Version.Position, opaque: hit.ETag}
		result.Hits = append(result.Hits, Record{Row: row, Version: version})
	}
	for _, facet := range found.Facets {
		column := c.schema.Columns()[facet.Column]
		for _, count := range facet.Counts {
			result.Facets[column.Name] = append(result.Facets[column.Name], FacetCount{Value: column.Type.DecodeValue(count.Cell), Count: count.Count})
		}
	}
	return result, nil
}

// SearchJSON is Search with the request and response bodies of POST /v1/search.
func (c *Client) SearchJSON(ctx context.Context, body []byte) ([]byte, error) {
	parsed, found, err := c.runQuery(ctx, body)
	if err != nil {
		return nil, err
	}
	return parsed.AppendResultJSON(make([]byte, 0, 256+512*len(found.Hits)), c.schema, found)
}

// EncodedSearchResult is a search result whose hits and facet values are in the Schema's encoding.
type EncodedSearchResult = query.Result

// SearchEncoded is SearchJSON that leaves the result encoded.
func (c *Client) SearchEncoded(ctx context.Context, body []byte) (*EncodedSearchResult, error) {
	_, found, err := c.runQuery(ctx, body)
	return found, err
}

func (c *Client) runQuery(ctx context.Context, body []byte) (*query.Query, *query.Result, error) {
	parsed, err := query.Parse(c.schema, body)
	if err != nil {
		return nil, nil, classifyReadError(ctx, err)
	}
	ctx, cancel := c.limitDuration(ctx)
	defer cancel()
	// The lag is read first, because the index may catch up right after a partition has answered.
	lag, isMeasured := c.lags.getLag(ctx, c.router, c.lags.getSearchGroup(), string(Search))
	found, err := query.Search(ctx, c.router, c.schema, parsed)
	if err != nil {
		return nil, nil, classifyReadError(ctx, err)
	}
	for index := range found.Hits {
		hit := &found.Hits[index]
		if version := c.convertVersion(Search, change.ETag{Version: hit.Version}); !version.IsOrdered() {
			hit.Version, hit.ETag = change.Version{}, version.opaque
		}
	}
	if found.Lag = lag; !isMeasured {
		found.Lag, _ = c.lags.getLag(ctx, c.router, found.Group, string(Search))
	}
	return parsed, found, nil
}

// encodeQuery returns the JSON form, so that both APIs share one parser.
func (c *Client) encodeQuery(request Query) ([]byte, error) {
	filter := make(map[string]any, len(request.Filter))
	for name, condition := range request.Filter {
		index, exists := c.schema.ColumnIndex(name)
		if !exists {
			return nil, fmt.Errorf("table %q has no column %q", c.schema.Definition().Table, name)
		}
		var err error
		if filter[name], err = encodeCondition(c.schema.Columns()[index].Type, condition); err != nil {
			return nil, &schema.ColumnError{Column: name, Err: err}
		}
	}
	if request.Limit == 0 {
		request.Limit = query.DefaultLimit
	}
	return json.Marshal(map[string]any{"filter": filter, "sort": request.Sort, "limit": request.Limit, "cursor": request.Cursor, "facets": request.Facets})
}

func encodeCondition(columnType schema.Type, condition any) (encoded any, err error) {
	encodeValue := func(valueType schema.Type, value any) json.RawMessage {
		var cell []byte
		if err == nil && !schema.IsNilValue(value) {
			cell, err = valueType.EncodeValue(nil, value)
		}
		if err != nil {
			return nil
		}
		if valueType == schema.JSON && cell != nil {
			return schema.AppendWrappedJSON(nil, cell) // json.Marshal would compact embedded text
		}
		return valueType.AppendJSON(nil, cell)
	}
	operators := map[string]json.RawMessage{}
	switch typed := condition.(type) {
	case Prefix:
		operators["prefix"] = encodeValue(schema.String, string(typed))
	case Match:
		operators["match"] = encodeValue(schema.String, string(typed))
	case Range:
		for name, bound := range map[string]any{"gte": typed.GTE, "gt": typed.GT, "lte": typed.LTE, "lt": typed.LT} {
			if !schema.IsNilValue(bound) {
				operators[name] = encodeValue(columnType, bound)
			}
		}
	case In:
		values := make([]json.RawMessage, len(typed))
		for index, value := range typed {
			values[index] = encodeValue(columnType, value)
		}
		return values, err
	default:
		return encodeCondition(columnType, In{condition})
	}
	return operators, err
}
