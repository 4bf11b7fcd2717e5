package workload

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// buildResult returns the self-consistent result of an unfiltered search of an index that holds rows, in sort order.
func buildResult(codec *rowCodec, rows []history.StoredRow) *query.Result {
	result := &query.Result{IsComplete: true, Total: int64(len(rows)), Facets: []query.Facet{{Column: statusColumn}}}
	for _, row := range rows {
		key := bytes.Clone(codec.encodeKey(row.Key))
		codec.fillCells(row.Key, row.Value, true)
		if len(result.Hits) < searchLimit {
			var hit query.Hit
			hit.Key, hit.Value = key, codec.schema.AppendValue(nil, codec.cells)
			result.Hits = append(result.Hits, hit)
		}
		count := query.FacetCount{Cell: bytes.Clone(codec.cells[statusColumn]), Count: 1}
		result.Facets[0].Counts = append(result.Facets[0].Counts, count)
	}
	return result
}

func TestSearchThatLacksARowIsReported(t *testing.T) {
	const newestKey, insertedKey, searchTime = testRowCount - 1, testRowCount, 10 * time.Second
	inserted := history.Value{Base: 1, Last: 1}
	insert := history.Operation{Kind: history.Insert, Key: insertedKey, Value: inserted, Outcome: history.OK, Version: 5}
	shown := history.Operation{
		Kind: history.Probe, Copy: history.SearchIndex, Key: insertedKey, Value: inserted, Outcome: history.OK,
	}
	newDelete := func(key uint32, called time.Duration, outcome history.Outcome) history.Operation {
		return history.Operation{Kind: history.Delete, Key: key, Called: called, Outcome: outcome, Version: 6}
	}
	type operations = []history.Operation
	for _, test := range []struct {
		name, expected string
		omittedKey     uint32
		operations     operations
	}{
		{"no row", "", insertedKey, nil},
		{"a row of the page", "lack row", newestKey, nil},
		{"a row beyond the page", "must match", 0, nil},
		{"a row that is deleted later", "lack row", newestKey, operations{newDelete(newestKey, 2*searchTime, history.OK)}},
		{"a row whose delete was refused", "lack row", newestKey, operations{newDelete(newestKey, 0, history.NotApplied)}},
		{"a row that may be deleted", "", newestKey, operations{newDelete(newestKey, 0, history.Unknown)}},
		{"a new row that the index has not shown", "", insertedKey, operations{insert}},
		{"a new row that the index has shown", "lack row", insertedKey, operations{insert, shown}},
		{"a new row that was deleted", "", insertedKey, operations{insert, shown, newDelete(insertedKey, 1, history.OK)}},
	} {
		t.Run("without "+test.name, func(t *testing.T) {
			generator, _ := startGenerator(t)
			for _, operation := range test.operations {
				_, record := generator.Log.Append()
				*record = operation
			}
			var rows []history.StoredRow
			for key := range uint32(testRowCount) {
				if key != test.omittedKey {
					rows = slices.Insert(rows, 0, history.StoredRow{Key: key})
				}
			}
			search := &history.Operation{
				Copy: history.SearchIndex, Outcome: history.OK, Called: searchTime, Returned: searchTime,
			}
			generator.recordSearch(search, dashboardQuery{SortColumn: createdAtColumn}, buildResult(generator.getCodec(), rows))
			table := generator.DescribeTable()
			table.KeyCount = insertedKey + 1
			model, _ := history.Check(generator.Log, table, nil, new(history.Anomalies))
			checkedCount := generator.CheckSearches(table, model)
			examples := generator.Anomalies.ListExamples()
			isExpected := len(examples) == min(len(test.expected), 1) &&
				strings.Contains(strings.Join(examples, ""), test.expected)
			if checkedCount != 1 || !isExpected {
				t.Fatalf("%d searches were checked, with the anomalies %q: expected %q", checkedCount, examples, test.expected)
			}
		})
	}
}

func TestFinalSearchMustEqualTheModel(t *testing.T) {
	for surplusCount, expectedAnomalyCount := range map[int]int{-1: 1, 0: 0, 1: 1} {
		generator, _ := startGenerator(t)
		rows := make([]history.StoredRow, testRowCount+surplusCount)
		for index := range rows {
			rows[index].Key = uint32(max(testRowCount-1-index, 0))
		}
		record := &searchRecord{Query: dashboardQuery{SortColumn: createdAtColumn}}
		problem := generator.readResult(record, buildResult(generator.getCodec(), rows), func(history.StoredRow) {})
		generator.finalSearches = []*searchRecord{record}
		table := generator.DescribeTable()
		model, _ := history.Check(generator.Log, table, nil, generator.Anomalies)
		if generator.CheckSearches(table, model); problem != "" || generator.Anomalies.Count() != expectedAnomalyCount {
			t.Errorf("a result with %d rows too many has the problem %q and the anomalies %q: expected %d anomalies",
				surplusCount, problem, generator.Anomalies.ListExamples(), expectedAnomalyCount)
		}
	}
}
