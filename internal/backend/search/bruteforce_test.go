package search

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// The functions here evaluate a query on cells, and share no logic with the index.

func satisfiesCondition(columnType schema.Type, condition query.Condition, cell []byte) bool {
	if condition.Operator == query.OperatorIn {
		return slices.ContainsFunc(condition.Values, func(value []byte) bool { return columnType.CompareCells(value, cell) == 0 })
	}
	switch {
	case cell == nil:
		return false
	case condition.Operator == query.OperatorPrefix:
		return bytes.HasPrefix(cell, condition.Values[0])
	case condition.Operator == query.OperatorMatch:
		words := strings.FieldsFunc(strings.ToLower(string(cell)), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
		return !slices.ContainsFunc(condition.Values, func(word []byte) bool { return !slices.Contains(words, string(word)) })
	}
	for sign, bound := range map[int]query.Bound{1: condition.Lower, -1: condition.Upper} {
		if order := sign * columnType.CompareCells(cell, bound.Cell); bound.Cell != nil && (order < 0 || order == 0 && bound.IsExclusive) {
			return false
		}
	}
	return true
}

type decodedRow struct {
	change.Row
	cells [][]byte
}

// scanMatches returns the matching rows in the query's order. rows is in key order.
func scanMatches(t testing.TB, table *schema.Schema, q *query.Query, rows []change.Row) (matches []decodedRow) {
	for _, row := range rows {
		cells, err := table.DecodeCells(nil, row.Key, row.Value)
		requireNoError(t, err)
		if !slices.ContainsFunc(q.Conditions, func(c query.Condition) bool {
			return !satisfiesCondition(table.Columns()[c.Column].Type, c, cells[c.Column])
		}) {
			matches = append(matches, decodedRow{row, cells})
		}
	}
	if q.SortColumn != query.KeyOrder {
		slices.SortStableFunc(matches, func(a, b decodedRow) int {
			first, second := a.cells[q.SortColumn], b.cells[q.SortColumn]
			if q.Descending || first == nil || second == nil { // CompareCells puts NULL first
				first, second = second, first
			}
			return table.Columns()[q.SortColumn].Type.CompareCells(first, second)
		})
	}
	return matches
}

func countValues(columnType schema.Type, column int, matches []decodedRow) (counts []query.FacetCount) {
	var cells [][]byte
	for _, row := range matches {
		cells = append(cells, row.cells[column])
	}
	slices.SortFunc(cells, func(a, b []byte) int { return cmp.Or(columnType.CompareCells(a, b), len(a)-len(b)) })
	for i, cell := range cells {
		if i == 0 || columnType.CompareCells(cells[i-1], cell) != 0 {
			counts = append(counts, query.FacetCount{Cell: cell})
		}
		counts[len(counts)-1].Count++
	}
	slices.SortStableFunc(counts, func(a, b query.FacetCount) int { return int(b.Count - a.Count) })
	return counts
}

// assertSearch follows the request's cursors for some pages, and compares each with a scan of rows, which are live and projected.
func assertSearch(t testing.TB, table *schema.Schema, request map[string]any, rows []change.Row, search func(*query.Query) (*query.Result, error)) {
	t.Helper()
	const maxPageCount = 6
	var matches []decodedRow
	for page := range maxPageCount {
		body, err := json.Marshal(request)
		requireNoError(t, err)
		q, err := query.Parse(table, body)
		requireNoError(t, err)
		result, err := search(q)
		requireNoError(t, err)
		if page == 0 {
			matches = scanMatches(t, table, q, rows)
		}
		remaining := matches[page*q.Limit:]
		expected := remaining[:min(q.Limit, len(remaining))]
		if result.Total != int64(len(matches)) || len(result.Hits) != len(expected) || result.HasMore != (len(remaining) > q.Limit) {
			t.Fatalf("%s: total %d, %d hits, more %t; expected total %d, %d remaining", body, result.Total, len(result.Hits), result.HasMore, len(matches), len(remaining))
		}
		for i, hit := range result.Hits {
			if row := expected[i]; !bytes.Equal(hit.Key, row.Key) || !bytes.Equal(hit.Value, row.Value) || hit.Version != row.Version {
				t.Fatalf("%s: hit %d is %s at %s; expected %s at %s, with equal values", body, i, table.FormatKey(hit.Key), hit.Version, table.FormatKey(row.Key), row.Version)
			}
		}
		for i, column := range q.Facets {
			actual, expected := result.Facets[i].Counts, countValues(table.Columns()[column].Type, column, matches)
			if len(actual)+len(expected) > 0 && fmt.Sprintf("%#v", actual) != fmt.Sprintf("%#v", expected) {
				t.Fatalf("%s: facet %d is %v; expected %v", body, i, actual, expected)
			}
		}
		if request["cursor"] = q.FormatCursor(result); request["cursor"] == "" {
			return
		}
	}
}
