package opensearch

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// sampleTexts has values at the edges of each type. The columns after the key are in this order.
var sampleTexts = []struct {
	columnType schema.Type
	texts      []string
}{
	{schema.String, []string{"", "a", "ab", "Ab c", "b\x00", "é ß", "\uffff", "😀 c", `"}`, "*"}},
	{schema.Int64, []string{"-9223372036854775808", "-1", "0", "9007199254740993", "9223372036854775807"}},
	{schema.Decimal, []string{"-10.5", "0", "0.00", "1.5", "1.50", "123456789012345678901234567890.1"}},
	{schema.Float64, []string{"-Infinity", "-0", "0", "0.1", "NaN"}},
	{schema.Timestamp, []string{"0001-01-01T00:00:00Z", "1969-12-31T23:59:59.999999999Z", "2026-01-01T00:00:00Z", "9999-01-01T00:00:00Z"}},
	{schema.Bool, []string{"false", "true"}},
}

func newSampleSchema(t *testing.T) *schema.Schema {
	definition := schema.Definition{Table: "samples", PrimaryKey: []string{"id"}, ShardKey: "id", Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}
	for _, sample := range sampleTexts {
		modes := []schema.SearchMode{schema.SearchEquality, schema.SearchFacet, schema.SearchRange, schema.SearchSort}
		if sample.columnType == schema.String {
			modes = append(modes, schema.SearchPrefix, schema.SearchMatch)
		}
		definition.Columns = append(definition.Columns, schema.Column{Name: "a_" + string(sample.columnType), Type: sample.columnType, Search: modes})
	}
	table, err := schema.New(definition)
	require(t, err)
	return table
}

// drawCell returns a sample of the column, or sometimes NULL. A stored cell can be a time that only PostgreSQL accepts.
func drawCell(t *testing.T, random *rand.Rand, column int, isStored bool) []byte {
	sample := sampleTexts[column-1]
	if random.IntN(5) == 0 {
		return nil
	}
	if sample.columnType == schema.Timestamp && isStored && random.IntN(3) == 0 {
		return [][]byte{schema.Timestamp.EncodeInfinity(-1), schema.Timestamp.EncodeInfinity(1), schema.AppendTimestamp(nil, time.Date(20240, 1, 1, 0, 0, 0, 0, time.UTC))}[random.IntN(3)]
	}
	cell, err := sample.columnType.ParseText(nil, []byte(sample.texts[random.IntN(len(sample.texts))]))
	require(t, err)
	return cell
}

func drawQuery(t *testing.T, random *rand.Rand) *query.Query {
	drawColumn := func() int { return 1 + random.IntN(len(sampleTexts)) }
	q := &query.Query{SortColumn: query.KeyOrder, Limit: 10 + random.IntN(40), Facets: []int{drawColumn()}}
	if random.IntN(4) > 0 {
		q.SortColumn, q.Descending = drawColumn(), random.IntN(2) == 0
	}
	for range random.IntN(3) {
		condition := query.Condition{Column: drawColumn(), Operator: query.Operator(1 + random.IntN(4))}
		switch first, second := drawCell(t, random, condition.Column, false), drawCell(t, random, condition.Column, false); condition.Operator {
		case query.OperatorIn:
			condition.Values = [][]byte{first, second}[:random.IntN(3)]
		case query.OperatorRange:
			condition.Lower, condition.Upper = query.Bound{Cell: first, IsExclusive: random.IntN(2) == 0}, query.Bound{Cell: second, IsExclusive: random.IntN(2) == 0}
		case query.OperatorPrefix:
			condition.Column, condition.Values = 1, [][]byte{[]byte([]string{"", "a", "*", "😀"}[random.IntN(4)])}
		default:
			condition.Column, condition.Values = 1, query.SplitWords([]byte([]string{"C", "ab c", "É"}[random.IntN(3)]))
		}
		q.Conditions = append(q.Conditions, condition)
	}
	return q
}

func satisfies(condition *query.Condition, columnType schema.Type, cell []byte) bool {
	isWithin := func(bound query.Bound, sign int) bool {
		order := sign * columnType.CompareCells(cell, bound.Cell)
		return bound.Cell == nil || order > 0 || order == 0 && !bound.IsExclusive
	}
	switch {
	case condition.Operator == query.OperatorIn:
		return slices.ContainsFunc(condition.Values, func(value []byte) bool { return columnType.CompareCells(cell, value) == 0 })
	case cell == nil:
		return false
	case condition.Operator == query.OperatorRange:
		return isWithin(condition.Lower, 1) && isWithin(condition.Upper, -1)
	case condition.Operator == query.OperatorPrefix:
		return bytes.HasPrefix(cell, condition.Values[0])
	default:
		return !slices.ContainsFunc(condition.Values, func(word []byte) bool {
			return !slices.ContainsFunc(query.SplitWords(cell), func(actual []byte) bool { return bytes.Equal(actual, word) })
		})
	}
}

// scanRows answers q by brute force.
func scanRows(t *testing.T, table *schema.Schema, rows []change.Row, q *query.Query) *query.Result {
	result, counters := query.Result{IsComplete: true}, q.NewFacetCounters(table)
	for _, row := range rows {
		cells, err := table.DecodeCells(nil, row.Key, row.Value)
		require(t, err)
		if row.Deleted || slices.ContainsFunc(q.Conditions, func(c query.Condition) bool { return !satisfies(&c, table.Columns()[c.Column].Type, cells[c.Column]) }) {
			continue
		}
		result.Total++
		counters[0].Add(cells[q.Facets[0]], 1)
		hit := query.Hit{Position: query.Position{Key: row.Key}, Value: row.Value, Version: row.Version}
		if q.SortColumn != query.KeyOrder {
			hit.Term = query.NewTerm(table.Columns()[q.SortColumn].Type, cells[q.SortColumn])
		}
		if q.After == nil || q.ComparePositions(*q.After, hit.Position) < 0 {
			result.Hits = append(result.Hits, hit)
		}
	}
	var err error
	result.Facets, err = query.ListFacets(counters)
	require(t, err)
	merged, err := q.MergeResults(table, []query.Result{result})
	require(t, err)
	return merged
}

func TestSearchEqualsScan(t *testing.T) {
	table, random := newSampleSchema(t), rand.New(rand.NewPCG(1, 2))
	partition, _ := newCopiedPartition(t, table)
	rows, position := make([]change.Row, 80), uint64(1)
	for range 4 {
		batch := &change.Batch{Log: change.TotalLog, Page: change.Page{After: position}}
		for id := range rows {
			if rows[id].Key != nil && random.IntN(2) == 0 {
				continue
			}
			cells := [][]byte{schema.AppendInt64(nil, int64(id-40))}
			for column := range sampleTexts {
				cells = append(cells, drawCell(t, random, 1+column, true))
			}
			position++
			rows[id] = change.Row{Key: table.AppendKey(nil, cells), Value: table.AppendValue(nil, cells), Version: newVersion(position), Deleted: random.IntN(8) == 0}
			batch.Records, batch.Through = append(batch.Records, newBatch(&rows[id]).Records...), position
		}
		_, err := partition.Apply(t.Context(), batch)
		require(t, err)
		for range 50 {
			for q, hasMore := drawQuery(t, random), true; hasMore; {
				actual, err := partition.Search(t.Context(), q)
				require(t, err)
				if expected := scanRows(t, table, rows, q); !bytes.Equal(wire.Marshal(actual), wire.Marshal(expected)) {
					t.Fatalf("query %+v after %+v\nreturned %+v\nexpected %+v", q, q.After, actual, expected)
				}
				if hasMore = actual.HasMore; hasMore {
					q.After = &actual.Hits[len(actual.Hits)-1].Position
				}
			}
		}
	}
}

func TestValuesAboveTheTermLimit(t *testing.T) {
	table := newSampleSchema(t)
	partition, _ := newCopiedPartition(t, table)
	var texts [][]byte
	for id := range 2 {
		texts = append(texts, []byte("a"+strings.Repeat("é", maxTermBytes)+string(rune('0'+id))))
		cells := make([][]byte, len(table.Columns()))
		cells[0], cells[1] = schema.AppendInt64(nil, int64(id)), texts[id]
		applyRow(t, partition, &change.Row{Key: table.AppendKey(nil, cells), Value: table.AppendValue(nil, cells), Version: newVersion(uint64(2 + id))})
	}
	for _, test := range []struct {
		operator query.Operator
		value    []byte
		expected int64
	}{{query.OperatorIn, texts[0], 1}, {query.OperatorMatch, texts[1], 1}, {query.OperatorPrefix, texts[0][:maxPrefixBytes-1], 2}} {
		q := &query.Query{SortColumn: query.KeyOrder, Conditions: []query.Condition{{Column: 1, Operator: test.operator, Values: [][]byte{test.value}}}}
		if result, err := partition.Search(t.Context(), q); err != nil || result.Total != test.expected {
			t.Errorf("operator %d returned %+v and error %v, expected %d rows", test.operator, result, err, test.expected)
		}
	}
	if _, err := partition.Search(t.Context(), &query.Query{SortColumn: query.KeyOrder, Facets: []int{1}}); !failure.Is(err, failure.TooLarge) {
		t.Errorf("a facet of a shortened value returned %v, expected TooLarge", err)
	}
}

// newPartitionWithValues returns a partition whose row with id i has values[i] in column.
func newPartitionWithValues(t *testing.T, table *schema.Schema, column int, values []string) *Partition {
	partition, _ := newCopiedPartition(t, table)
	batch := &change.Batch{Log: change.TotalLog, Page: change.Page{After: 1, Through: uint64(1 + len(values))}}
	for id, value := range values {
		cells := make([][]byte, len(table.Columns()))
		cells[0], cells[column] = schema.AppendInt64(nil, int64(id)), []byte(value)
		row := &change.Row{Key: table.AppendKey(nil, cells), Value: table.AppendValue(nil, cells), Version: newVersion(uint64(2 + id))}
		batch.Records = append(batch.Records, newBatch(row).Records...)
	}
	_, err := partition.Apply(t.Context(), batch)
	require(t, err)
	return partition
}

func TestPagingOverLongValuesReturnsEachRowOnce(t *testing.T) {
	table, values := newSampleSchema(t), make([]string, 10)
	for id := range values {
		values[id] = strings.Repeat("a", maxTermBytes+1000) + strconv.Itoa(id)
	}
	partition, counts := newPartitionWithValues(t, table, 1, values), map[string]int{}
	for q, hasMore := (&query.Query{SortColumn: 1, Limit: 3}), true; hasMore; {
		page, err := partition.Search(t.Context(), q)
		require(t, err)
		page, err = q.MergeResults(table, []query.Result{*page})
		require(t, err)
		for _, hit := range page.Hits {
			if counts[string(hit.Key)]++; counts[string(hit.Key)] > 1 {
				t.Fatalf("key %s is on two pages", table.FormatKey(hit.Key))
			}
		}
		hasMore, q.After = page.HasMore, &page.Hits[len(page.Hits)-1].Position
	}
	if len(counts) != len(values) {
		t.Fatalf("the pages have %d rows, expected %d", len(counts), len(values))
	}
}

func TestFacetLimitCountsEqualDecimalsOnce(t *testing.T) {
	var values []string
	for number := range query.MaxFacetValues/2 + 1 {
		values = append(values, strconv.Itoa(number)+".5", strconv.Itoa(number)+".50")
	}
	const decimalColumn = 3
	partition := newPartitionWithValues(t, newSampleSchema(t), decimalColumn, values)
	result, err := partition.Search(t.Context(), &query.Query{SortColumn: query.KeyOrder, Facets: []int{decimalColumn}})
	if require(t, err); len(result.Facets[0].Counts) != len(values)/2 {
		t.Fatalf("the facet has %d values, expected %d", len(result.Facets[0].Counts), len(values)/2)
	}
}

func newJSONSchema(t *testing.T) *schema.Schema {
	table, err := schema.New(schema.Definition{Table: "samples", PrimaryKey: []string{"id"}, ShardKey: "id", Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "indexed", Type: schema.JSON, Search: []schema.SearchMode{schema.SearchEquality}},
		{Name: "unindexed", Type: schema.JSON},
	}})
	require(t, err)
	return table
}

func TestSearchReturnsJSONThatOnlyPostgreSQLAccepts(t *testing.T) {
	value := strings.Repeat("[", schema.MaxJSONDepth+1) + strings.Repeat("]", schema.MaxJSONDepth+1)
	partition := newPartitionWithValues(t, newJSONSchema(t), 1, []string{value})
	result, err := partition.Search(t.Context(), &query.Query{SortColumn: query.KeyOrder, Limit: 1})
	if require(t, err); !bytes.Contains(result.Hits[0].Value, []byte(value)) {
		t.Fatalf("the hit is %q, expected it to contain %q", result.Hits[0].Value, value)
	}
}

func TestReadsNameTheExpectedColumnsThatTheIndexLacks(t *testing.T) {
	partition, columns := newPartitionWithValues(t, newJSONSchema(t), 1, []string{"1"}), []int{1, 2, 3}
	found, err := partition.Search(t.Context(), &query.Query{SortColumn: query.KeyOrder, Limit: 1, ExpectedColumns: columns})
	require(t, err)
	row, err := partition.Read(t.Context(), &change.Read{Key: found.Hits[0].Key, ExpectedColumns: columns})
	if require(t, err); !slices.Equal(found.AbsentColumns, columns[1:]) || !slices.Equal(row.AbsentColumns, columns[1:]) {
		t.Fatalf("AbsentColumns is %v in the search and %v in the read, expected %v", found.AbsentColumns, row.AbsentColumns, columns[1:])
	}
}

func TestScanOfLargeRowsUsesShortPages(t *testing.T) {
	const rowCount, rowBytes = 200, 40000
	values := slices.Repeat([]string{strconv.Quote(strings.Repeat("a", rowBytes))}, rowCount)
	exportedCount := 0
	_, err := newPartitionWithValues(t, newJSONSchema(t), 1, values).Export(t.Context(), &change.Scan{}, func(rows []change.Row) error {
		if exportedCount += len(rows); len(rows)*rowBytes > 4<<20 {
			t.Errorf("a page has %d rows of %d bytes, expected at most 4 MiB", len(rows), rowBytes)
		}
		return nil
	})
	if require(t, err); exportedCount != rowCount {
		t.Fatalf("the export has %d rows, expected %d", exportedCount, rowCount)
	}
}
