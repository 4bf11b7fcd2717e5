package segment

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestSearchOfLargeRowsIsAnsweredOrRefusedAsTooLarge(t *testing.T) {
	table, err := schema.New(schema.Definition{Table: "documents", PrimaryKey: []string{"id"}, ShardKey: "id", Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "body", Type: schema.String, Search: []schema.SearchMode{schema.SearchSort, schema.SearchFacet}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	// The rows with an even id are short, and sort before the others.
	rows := make([]change.Row, 160)
	for id := range rows {
		cells := [][]byte{schema.AppendInt64(nil, int64(id)), fmt.Appendf(bytes.Repeat([]byte("x"), id%2*1_000_000), "%03d", id)}
		rows[id] = change.Row{Key: table.AppendKey(nil, cells), Value: table.AppendValue(nil, cells)}
	}
	search := func(body string) (*query.Query, *query.Result, error) {
		q, err := query.Parse(table, []byte(body))
		if err != nil {
			t.Fatalf("%.100s: %v", body, err)
		}
		searcher := NewLayout(table).NewSearcher(q)
		for i := range rows {
			if err := searcher.AddRow(&rows[len(rows)-1-i]); err != nil {
				t.Fatal(err)
			}
		}
		result, err := searcher.Finish()
		return q, result, err
	}
	for _, body := range []string{`{"limit": 1000}`, `{"limit": 1000, "sort": "body"}`, `{"limit": 0, "facets": ["body"]}`} {
		if _, _, err := search(body); !failure.Is(err, failure.TooLarge) {
			t.Errorf("%s returned error %v, expected TooLarge", body, err)
		}
	}
	q, result, err := search(`{"limit": 82, "sort": "body"}`)
	if err != nil || len(result.Hits) != 82 || !result.HasMore || !bytes.Equal(result.Hits[81].Key, rows[3].Key) {
		t.Fatalf("the first page has error %v, or is not 82 hits that end with id 3", err)
	}
	_, result, err = search(fmt.Sprintf(`{"limit": 1, "sort": "body", "cursor": %q}`, q.FormatCursor(result)))
	if err != nil || len(result.Hits) != 1 || !bytes.Equal(result.Hits[0].Key, rows[5].Key) {
		t.Fatalf("the page after a large sort value has error %v, or is not the hit with id 5", err)
	}
}
