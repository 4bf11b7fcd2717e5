package compatibility

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/client"
)

// accountCount gives each shard some accounts.
const accountCount = 47

// schemaText has every type and every search mode.
const schemaText = `{"table": "samples", "primary_key": ["account", "id"], "shard_key": "account", "columns": [
	{"name": "account", "type": "int64", "search": ["equality", "facet"]},
	{"name": "id", "type": "int64", "search": ["range", "sort"]},
	{"name": "label", "type": "string", "search": ["equality", "prefix", "match"]},
	{"name": "reference", "type": "uuid", "search": ["equality"]},
	{"name": "amount", "type": "decimal", "search": ["range"]},
	{"name": "weight", "type": "float64", "search": ["range"]},
	{"name": "is_open", "type": "bool", "search": ["equality"]},
	{"name": "updated_at", "type": "timestamp", "search": ["range"]},
	{"name": "due_on", "type": "date", "search": ["range"]},
	{"name": "digest", "type": "bytes", "search": ["equality"]},
	{"name": "attributes", "type": "json", "search": ["equality"]},
	{"name": "memo", "type": "string"}]}`

// model is expected.json in an archive. It is computed from the requests, and never read from a store.
type model struct {
	// Rows has the live rows by id, each as the JSON of its non-null columns.
	Rows map[int64]map[string]json.RawMessage `json:"rows"`
	// Receipts has the result of the insert of each id that had an idempotency key.
	Receipts map[int64]client.Version `json:"receipts"`
}

func newModel() *model {
	return &model{Rows: map[int64]map[string]json.RawMessage{}, Receipts: map[int64]client.Version{}}
}

func newKey(id int64) client.Row { return client.Row{"account": id % accountCount, "id": id} }

// newRow returns a row in the Go types that the client returns. The memo of most rows is long enough for a Pebble blob file.
func newRow(id int64, revision int) client.Row {
	row := newKey(id)
	maps.Copy(row, client.Row{
		"label": fmt.Sprintf("größe%d revision%d", id%7, revision), "reference": fmt.Sprintf("00000000-0000-4000-8000-%012x", id),
		"amount": fmt.Sprintf("%d.50", id-40), "weight": float64(id) / 8, "is_open": id%2 == 0,
		"updated_at": time.Unix(1_700_000_000+id, 1000*int64(revision)).UTC(), "due_on": time.Date(2024, 1, int(id), 0, 0, 0, 0, time.UTC),
		"digest": []byte{0, 255, byte(id)}, "attributes": json.RawMessage(fmt.Sprintf(`{"revision":%d}`, revision)),
		"memo": strings.Repeat("fragile ", int(id%5)*20),
	})
	if id%11 == 0 {
		row["amount"], row["memo"] = nil, nil
	}
	return row
}

func encodeColumns(row client.Row) map[string]json.RawMessage {
	columns := map[string]json.RawMessage{}
	for name, value := range row {
		if value != nil {
			columns[name] = must(json.Marshal(value))
		}
	}
	return columns
}

// projectColumns returns the JSON of the columns that a copy holds.
func projectColumns(columns map[string]json.RawMessage, from client.Copy) []byte {
	if columns = maps.Clone(columns); from == client.Search {
		delete(columns, "memo")
	}
	return must(json.Marshal(columns))
}

func (s *session) putBatch(start, end int64) {
	var rows []client.Row
	for id := start; id < end; id++ {
		rows = append(rows, newRow(id, 0))
		s.expected.Rows[id] = encodeColumns(newRow(id, 0))
	}
	if !s.writesOverHTTP {
		requireNoError(s.table.PutBatch(s.ctx, rows))
		return
	}
	for _, row := range rows {
		s.writeRow(http.MethodPut, row)
	}
}

// changeRows replaces, patches and deletes a third each of the live rows with the given ids.
func (s *session) changeRows(start, end int64, revision int) {
	for id := start; id < end; id++ {
		switch id % 3 {
		case 0:
			s.writeRow(http.MethodPut, newRow(id, revision))
			s.expected.Rows[id] = encodeColumns(newRow(id, revision))
		case 1:
			patch := newKey(id)
			patch["label"] = newRow(id, revision)["label"]
			s.writeRow(http.MethodPatch, patch)
			maps.Copy(s.expected.Rows[id], encodeColumns(patch))
		default:
			s.writeRow(http.MethodDelete, newKey(id))
			delete(s.expected.Rows, id)
		}
	}
}

// insertOnce fails with ErrPreconditionFailed if it is repeated and the store has lost the receipt.
func (s *session) insertOnce(id int64) client.Version {
	key := fmt.Sprint("insert-", id)
	if s.writesOverHTTP {
		return s.writeOverHTTP(http.MethodPut, newKey(id), http.Header{"If-None-Match": {"*"}, "Idempotency-Key": {key}})
	}
	return must(s.table.Insert(s.ctx, newKey(id), client.IdempotencyKey(key))).Version
}

func (s *session) insertWithReceipts(start, end int64) {
	for id := start; id < end; id++ {
		s.expected.Rows[id], s.expected.Receipts[id] = encodeColumns(newKey(id)), s.insertOnce(id)
	}
}

// requireRows compares each replica of the given copies with the model.
func (s *session) requireRows(copies ...client.Copy) {
	s.Helper()
	for _, from := range copies {
		for replicaIndex := range must(s.table.ListReplicas(from, 0)) {
			actual := map[int64]map[string]json.RawMessage{}
			for shard := range s.table.ShardCount() {
				options := client.ExportOptions{From: from, Shards: []int{shard}, Replica: must(s.table.ListReplicas(from, shard))[replicaIndex]}
				must(s.table.Export(s.ctx, options, func(page []client.EncodedRow) error {
					for _, encoded := range page {
						row := must(s.table.DecodeRow(encoded))
						actual[row["id"].(int64)] = encodeColumns(row)
					}
					return nil
				}))
			}
			for id, columns := range s.expected.Rows {
				if expected, found := projectColumns(columns, from), must(json.Marshal(actual[id])); string(found) != string(expected) {
					s.Fatalf("replica %d of %s has\n%s, expected\n%s", replicaIndex, from, found, expected)
				}
			}
			if len(actual) != len(s.expected.Rows) {
				s.Fatalf("replica %d of %s has %d rows, expected %d", replicaIndex, from, len(actual), len(s.expected.Rows))
			}
		}
	}
}

// requireSearchCounts reads each kind of index structure, which an export does not.
func (s *session) requireSearchCounts() {
	s.Helper()
	for _, query := range []struct {
		column    string
		condition any
		// pattern matches the JSON of the values that meet condition.
		pattern string
	}{
		{"account", 3, `^3$`},
		{"id", client.Range{GTE: 100, LT: 200}, `^1\d\d$`},
		{"label", client.Prefix("größe2"), `^"größe2`},
		{"label", client.Match("revision1"), ` revision1"$`},
		{"reference", "00000000-0000-4000-8000-000000000003", `-000000000003"$`},
		{"amount", client.Range{LT: "0"}, `^"-`},
		{"weight", client.Range{GTE: 10, LT: 20}, `^1\d(\.|$)`},
		{"is_open", true, `^true$`},
		{"updated_at", client.Range{LT: "2023-11-14T22:14:00Z"}, `T22:13:`},
		{"due_on", client.Range{LT: "2024-02-01"}, `^"(2023-|2024-01-)`},
		{"digest", []byte{0, 255, 3}, `^"AP8D"$`},
		{"attributes", json.RawMessage(`{"revision":1}`), `:1}$`},
	} {
		pattern, expected := regexp.MustCompile(query.pattern), map[string]int64{}
		for _, columns := range s.expected.Rows {
			if pattern.Match(columns[query.column]) {
				expected[string(columns["account"])]++
			}
		}
		result := must(s.table.Search(s.ctx, client.Query{Filter: map[string]any{query.column: query.condition}, Sort: "id", Facets: []string{"account"}}))
		actual := map[string]int64{}
		for _, facet := range result.Facets["account"] {
			actual[fmt.Sprint(facet.Value)] = facet.Count
		}
		if len(expected) == 0 || !maps.Equal(actual, expected) {
			s.Errorf("the filter %s = %v has the counts %v by account, expected %v", query.column, query.condition, actual, expected)
		}
	}
}
