package query

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

var table = schema.Default()

const fullRequest = `{"filter": {"account_id": 9007199254740993, "status": ["held", "", null], "weight_grams": {"gte": 1, "lt": "5"},
	"tracking_number": {"prefix": "RV1"}, "description": {"match": "Pallet, FRAGILE"}},
	"sort": "-created_at", "limit": 2, "cursor": null, "facets": ["status", "status"]}`

func mustParse(t testing.TB, body string) *Query {
	t.Helper()
	q, err := Parse(table, []byte(body))
	if err != nil {
		t.Fatalf("%s: %v", body, err)
	}
	return q
}

func TestParseReadsEveryForm(t *testing.T) {
	expected := &Query{
		Conditions: []Condition{
			{Column: 1, Operator: OperatorIn, Values: [][]byte{schema.AppendInt64(nil, 9007199254740993)}},
			{Column: 2, Operator: OperatorIn, Values: [][]byte{[]byte("held"), {}, nil}},
			{Column: 8, Operator: OperatorRange, Lower: Bound{Cell: schema.AppendInt64(nil, 1)}, Upper: Bound{schema.AppendInt64(nil, 5), true}},
			{Column: 6, Operator: OperatorPrefix, Values: [][]byte{[]byte("RV1")}},
			{Column: 7, Operator: OperatorMatch, Values: [][]byte{[]byte("pallet"), []byte("fragile")}},
		},
		SortColumn: 9, Descending: true, Limit: 2, Facets: []int{2},
	}
	if actual := mustParse(t, fullRequest); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the query is %+v; expected %+v", actual, expected)
	}
	for _, body := range []string{"", " {} ", "\ufeff{}", `{"filter":null,"sort":null,"limit":null,"cursor":"","facets":null}`} {
		if actual := mustParse(t, body); !reflect.DeepEqual(actual, &Query{SortColumn: KeyOrder, Limit: DefaultLimit}) {
			t.Errorf("%q is %+v; expected the defaults", body, actual)
		}
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for body, expected := range map[string]string{
		`{"filter":`:                                   "not valid JSON",
		`[]`:                                           "expected a JSON object",
		`{"filters":{}}`:                               `"filters": unknown field`,
		`{"limit":1,"limit":2}`:                        `"limit" is given twice`,
		`{"limit":1001}`:                               "1001 is outside 0 to 1000",
		`{"limit":-1}`:                                 "-1 is outside",
		`{"limit":1.5}`:                                "expected an integer",
		`{"filter":7}`:                                 `"filter": expected a JSON object`,
		`{"filter":{"colour":1}}`:                      `no column "colour"`,
		`{"filter":{"details":"x"}}`:                   `"details" is not indexed`,
		`{"filter":{"account_id":"seven"}}`:            `"account_id"`,
		`{"filter":{"status":[["held"]]}}`:             `"status"`,
		`{"filter":{"weight_grams":5}}`:                "not indexed for equality",
		`{"filter":{"status":{"prefix":"h"}}}`:         "not indexed for prefix",
		`{"filter":{"weight_grams":{}}}`:               "the object is empty",
		`{"filter":{"weight_grams":{"above":1}}}`:      `"above": unknown operator`,
		`{"filter":{"weight_grams":{"gt":1,"gte":2}}}`: "already has a bound",
		`{"filter":{"weight_grams":{"gt":null}}}`:      "cannot be null",
		`{"filter":{"created_at":{"gt":"yesterday"}}}`: `"created_at": "gt"`,
		`{"filter":{"description":{"match":" - "}}}`:   "has 0 words",
		`{"filter":{"tracking_number":{"prefix":12}}}`: "expected a string",
		`{"sort":"status"}`:                            "not indexed for sort",
		`{"sort":["created_at"]}`:                      "expected a column name",
		`{"facets":["description"]}`:                   "not indexed for facet",
		`{"facets":"status"}`:                          "expected a list of column names",
		`{"cursor":"page2"}`:                           "not a cursor that a search returned",
		`{"filter":{"account_id":[` + strings.Repeat("1,", MaxValueCount) + `1]}}`: "1025 values; the limit is 1024",
	} {
		if _, err := Parse(table, []byte(body)); !failure.Is(err, failure.Invalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.80s returned %v; expected Invalid with %q", body, err, expected)
		}
	}
	if _, err := Parse(table, make([]byte, MaxRequestBytes+1)); !failure.Is(err, failure.TooLarge) {
		t.Errorf("an oversized request returned %v", err)
	}
}

func TestCursorIsTiedToItsSort(t *testing.T) {
	position := Position{Term: schema.AppendInt64(nil, 5), Key: []byte("key")}
	cursor := mustParse(t, `{"sort":"weight_grams"}`).FormatCursor(&Result{HasMore: true, Hits: []Hit{{Position: position}}})
	if q := mustParse(t, `{"cursor":"`+cursor+`","sort":"weight_grams"}`); !reflect.DeepEqual(*q.After, position) {
		t.Errorf("the cursor holds %+v; expected %+v", q.After, position)
	}
	if _, err := Parse(table, []byte(`{"cursor":"`+cursor+`","sort":"-weight_grams"}`)); err == nil || !strings.Contains(err.Error(), `different "sort"`) {
		t.Errorf("a cursor of another sort returned %v", err)
	}
}

func TestListShardsFollowsTheShardKeyFilter(t *testing.T) {
	shard := table.ComputeShardOfCell(schema.AppendInt64(nil, 7), 4)
	for body, expected := range map[string][]int{
		`{"filter":{"account_id":[7,7,null]}}`: {shard}, `{"filter":{"account_id":[]}}`: nil, `{"filter":{"shipment_id":7}}`: {0, 1, 2, 3},
	} {
		if actual := mustParse(t, body).ListShards(table, 4); !slices.Equal(actual, expected) {
			t.Errorf("%s selects shards %v; expected %v", body, actual, expected)
		}
	}
}

func TestSplitWords(t *testing.T) {
	for text, expected := range map[string]string{
		"": "", " -- ": "", "2x Pallet/CRATE_no.7": "2x pallet crate no 7", "ÜBER Straße": "über straße", "ΟΔΟΣ οδος": "οδοσ οδοσ",
		"e\u0301clair": "e\u0301clair", "東京、大阪": "東京 大阪", "a\xffb": "a b",
	} {
		if actual := string(bytes.Join(SplitWords([]byte(text)), []byte(" "))); actual != expected {
			t.Errorf("the words of %q are %q; expected %q", text, actual, expected)
		}
	}
}

func TestFacetOverTheLimitIsRefused(t *testing.T) {
	counter := mustParse(t, `{"facets":["status"]}`).NewFacetCounters(table)[0]
	for i := range MaxFacetValues {
		counter.Add(fmt.Append(nil, i), 1)
	}
	_, atLimit := ListFacets([]FacetCounter{counter})
	counter.Add([]byte("one more"), 1)
	if _, overLimit := ListFacets([]FacetCounter{counter}); atLimit != nil || !failure.Is(overLimit, failure.TooLarge) {
		t.Fatalf("the errors at and over the limit are %v and %v", atLimit, overLimit)
	}
}

func TestResultJSON(t *testing.T) {
	cells := make([][]byte, len(table.Columns()))
	cells[0], cells[1], cells[2] = schema.AppendInt64(nil, 1), schema.AppendInt64(nil, 2), []byte(`"held"`)
	hit := Hit{Position: Position{Key: table.AppendKey(nil, cells)}, Value: table.AppendValue(nil, cells), Version: change.Version{Epoch: 1, Position: 9}}
	q, result := mustParse(t, `{"facets":["status"]}`), &Result{Total: 3, Hits: []Hit{hit, hit}, Facets: []Facet{{2, []FacetCount{{cells[2], 2}, {nil, 1}}}}}
	body, err := q.AppendResultJSON(nil, table, result)
	if err != nil || !json.Valid(body) || bytes.Contains(body, []byte("details")) ||
		!bytes.HasPrefix(body, []byte(`{"total":3,"hits":[{"row":{"shipment_id":1,"account_id":2,"status":"\"held\"",`)) ||
		!bytes.HasSuffix(body, []byte(`"version":"1.9"}],"facets":{"status":[{"value":"\"held\"","count":2},{"value":null,"count":1}]},"cursor":null,"lag_seconds":0,"complete":false}`)) {
		t.Fatalf("the body is %s with error %v", body, err)
	}
}

func TestResultRoundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawCell := func() []byte { return [][]byte{nil, {}, fmt.Append(nil, random.Int())}[random.IntN(3)] }
	for range 200 {
		expected := Result{Total: random.Int64(), HasMore: random.IntN(2) == 0, IsComplete: random.IntN(2) == 0}
		for range random.IntN(4) {
			expected.Hits = append(expected.Hits, Hit{
				Position: Position{drawCell(), []byte("key")},
				Value:    []byte("value"), Version: change.Version{Position: random.Uint64()},
			})
			expected.Facets = append(expected.Facets, Facet{random.IntN(9), []FacetCount{{drawCell(), random.Int64()}}})
		}
		var actual Result
		if err := wire.Unmarshal(wire.Marshal(&expected), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the result is %+v with error %v; expected %+v", actual, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(fullRequest))
	f.Add([]byte(`{"cursor":"AQAAAAFr","filter":{"created_at":{"lte":"2026-01-01T00:00:00Z"}}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		expected, err := Parse(table, body)
		if err != nil {
			return
		}
		var actual Query
		if err := wire.Unmarshal(wire.Marshal(expected), &actual); err != nil || !reflect.DeepEqual(&actual, expected) {
			t.Fatalf("the query is %+v with error %v after its codec; expected %+v", actual, err, expected)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(wire.Marshal(mustParse(f, fullRequest)))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, message := range []wire.Message{&Query{}, &Result{}} {
			if wire.Unmarshal(data, message) != nil {
				continue
			}
			if q, isQuery := message.(*Query); isQuery && q.Validate(table) == nil {
				q.ListShards(table, 64)
			}
			if encoded := wire.Marshal(message); wire.Unmarshal(encoded, message) != nil || !bytes.Equal(wire.Marshal(message), encoded) {
				t.Fatalf("%x does not round-trip", encoded)
			}
		}
	})
}
