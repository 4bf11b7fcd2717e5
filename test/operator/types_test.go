package operator

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/internal/table/schema/schematest"
)

// tableModel is the expected contents of the table, as cells by encoded key.
type tableModel struct {
	*session
	schema *schema.Schema
	random *rand.Rand
	rows   map[string][][]byte
}

func TestEveryTypeIsExactThroughTheWholeCycle(t *testing.T) {
	for _, shardCount := range []int{1, 7, 1024} {
		t.Run(fmt.Sprintf("%d shards", shardCount), func(t *testing.T) {
			s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: shardCount, Schema: schematest.NewDefinition()}})
			m := &tableModel{session: s, schema: schematest.NewSchema(), random: rand.New(rand.NewPCG(uint64(shardCount), 0)), rows: map[string][][]byte{}}
			m.importRows(3000)
			for _, step := range [][]string{{"start", "wait --until copied"}, {"verify", "cutover"}, {"rollback"}} {
				for _, commandLine := range step {
					s.run(0, "", commandLine)
				}
				m.importRows(200)
				m.changeRows()
				m.checkCopies()
			}
			m.checkSearch()

			// A CSV export restores the table exactly.
			path := filepath.Join(t.TempDir(), "rows.csv")
			s.run(0, "position", "export --from shards --output "+path)
			s.run(0, "Imported", "import "+path)
			m.checkCopies()
			s.run(0, "0 differences", "verify")
		})
	}
}

func (m *tableModel) addRow() [][]byte {
	cells := schematest.GenerateCells(m.random, m.schema)
	m.rows[string(m.schema.AppendKey(nil, cells))] = cells
	return cells
}

func (m *tableModel) importRows(rowCount int) {
	var text []byte
	for range rowCount {
		text = append(m.schema.AppendRowJSON(text, m.addRow(), false), '\n')
	}
	path := filepath.Join(m.TempDir(), "rows.jsonl")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		m.Fatal(err)
	}
	m.run(0, fmt.Sprintf(`"row_count": %d`, rowCount), "import --json "+path)
}

func (m *tableModel) formatPath(cells [][]byte) string {
	return "/v1/rows/" + string(schema.UUID.AppendText(nil, cells[1])) + "/" + url.PathEscape(string(cells[0]))
}

// changeRows inserts and deletes through HTTP, and updates through the Go client.
func (m *tableModel) changeRows() {
	connection, keys := m.connect(m.cluster.Config), slices.Sorted(maps.Keys(m.rows))
	for _, keyIndex := range m.random.Perm(len(keys))[:60] {
		cells := m.rows[keys[keyIndex]]
		if keyIndex%3 == 0 {
			m.callGateway("DELETE", m.formatPath(cells), "")
			delete(m.rows, keys[keyIndex])
			cells = m.addRow()
			m.callGateway("PUT", m.formatPath(cells), string(m.schema.AppendRowJSON(nil, cells, false)))
		} else {
			changes, update := schematest.GenerateCells(m.random, m.schema), client.Row{}
			for index, column := range m.schema.Columns() {
				if m.schema.IsKeyColumn(index) {
					update[column.Name] = column.Type.DecodeValue(cells[index])
				} else if m.random.IntN(2) == 0 {
					cells[index], update[column.Name] = changes[index], column.Type.DecodeValue(changes[index])
				}
			}
			must(connection.Update(m.Context(), update))
		}
		if actual, expected := m.callGateway("GET", m.formatPath(cells), ""), m.schema.AppendRowJSON(nil, cells, false); actual != string(expected) {
			m.Fatalf("GET returns %s, expected %s", actual, expected)
		}
	}
}

// expectRows compares JSON objects, in any order, with the model's rows that match.
func (m *tableModel) expectRows(source string, actual []string, isProjection bool, matches func(cells [][]byte) bool) {
	m.Helper()
	var expected []string
	for _, cells := range m.rows {
		if matches(cells) {
			expected = append(expected, string(m.schema.AppendRowJSON(nil, cells, isProjection)))
		}
	}
	slices.Sort(expected)
	if slices.Sort(actual); len(actual) != len(expected) {
		m.Fatalf("%s has %d rows, expected %d", source, len(actual), len(expected))
	}
	for index := range expected {
		if actual[index] != expected[index] {
			m.Fatalf("%s has row\n%s\nexpected\n%s", source, actual[index], expected[index])
		}
	}
}

func (m *tableModel) checkCopies() {
	m.run(0, "", "wait --until caught-up")
	for _, from := range []string{"total", "shards", "search"} {
		lines := strings.Split(strings.TrimSuffix(m.run(0, "position", "export --from "+from), "\n"), "\n")
		m.expectRows(from, lines, from == "search", func([][]byte) bool { return true })
	}
}

// checkSearch filters on values of each type but json, for which an object is an operator.
func (m *tableModel) checkSearch() {
	for index, column := range m.schema.Columns() {
		for attempt := 0; attempt < 12 && len(column.Search) > 0 && column.Type != schema.JSON; attempt++ {
			cell := schematest.GenerateCell(m.random, column.Type)
			var hits []string
			for cursor := json.RawMessage("null"); ; {
				var page struct {
					Hits   []struct{ Row json.RawMessage }
					Cursor json.RawMessage
				}
				query := fmt.Sprintf(`{"filter": {%q: %s}, "limit": 1000, "cursor": %s}`, column.Name, column.Type.AppendJSON(nil, cell), cursor)
				if err := json.Unmarshal([]byte(m.callGateway("POST", "/v1/search", query)), &page); err != nil {
					m.Fatal(err)
				}
				for _, hit := range page.Hits {
					hits = append(hits, string(hit.Row))
				}
				if cursor = page.Cursor; bytes.Equal(cursor, []byte("null")) {
					break
				}
			}
			m.expectRows(fmt.Sprintf("the search for %s = %q", column.Name, cell), hits, true, func(cells [][]byte) bool {
				return column.Type.CompareCells(cells[index], cell) == 0
			})
		}
	}
}
