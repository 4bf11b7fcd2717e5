package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// openStatusPage signs in with a new token called viewer.
func (s *session) openStatusPage() *browser {
	b := s.startBrowser(findChromium(s.Skip))
	b.call("Page.navigate", map[string]any{"url": s.getGatewayURL()})
	b.waitFor(`$("#sign-in")?.hidden === false`)
	b.submitText("#token", s.createToken("viewer --right read"))
	b.waitFor(`!$("#dashboard").hidden`)
	return b
}

func TestStatusPageFollowsAMigrationAndShowsStoredValues(t *testing.T) {
	s, definition := startSmallSession(t, 1, false), schema.DefaultDefinition()
	b := s.openStatusPage()
	equality := []schema.SearchMode{schema.SearchEquality}
	definition.Columns = append(definition.Columns,
		schema.Column{Name: "contents", Type: schema.JSON, Search: equality},
		schema.Column{Name: "sealed_at", Type: schema.Timestamp, Search: equality},
		schema.Column{Name: "seal", Type: schema.Int64, Search: []schema.SearchMode{schema.SearchFacet}})
	var rows []byte
	for id := range query.MaxFacetValues + 1 {
		rows = fmt.Appendf(rows, `{"shipment_id":%d,"account_id":7,"seal":%[1]d,"status":"on  hold"}`+"\n", id)
	}
	contents := []string{`{"qty": 3, "1": [1.0, {"a": "}:"}]}`, `3`, `true`, `null`, `"\u00e9"`, `[]`, `{"$json":"1"}`}
	for id, text := range contents {
		rows = fmt.Appendf(rows, `{"shipment_id":%d,"account_id":8,"contents":{"$json":%q},"sealed_at":"2024-03-10T14:05:00Z"}`+"\n", id, text)
	}
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	s.requireNoError(os.WriteFile(path, rows, 0o600))
	s.runCommands("migrate "+s.writeSchema(definition), "import "+path, "start", "wait --until ready")

	search := func(name, text, expectedSummary string) {
		t.Helper()
		b.evaluate(`$("#search").reset()`)
		b.submitText("[name="+name+"]", text)
		b.waitFor(`!["", "Searching…"].includes($("#search-summary").textContent)`)
		if b.evaluate(fmt.Sprintf(`$("#search-summary").textContent.includes(%q)`, expectedSummary)) != true {
			t.Errorf("%s = %s gives %q, expected %q", name, text, b.evaluate(`$("#search-summary").textContent`), expectedSummary)
		}
	}
	b.waitFor(`$("[name=contents]") !== null`)
	for _, text := range contents {
		search("contents", text, "1 matching row.")
		if cells := b.evaluate(`$$("#hits td:not(:has(i))").map((cell) => cell.textContent)`).([]any); !slices.Contains(cells, any(text)) {
			t.Errorf("the cells are %q, expected %s among them", cells, text)
		}
	}
	search("sealed_at", "2024-03-10", "needs a time too")
	search("sealed_at", "2024-03-10T14:05:00Z", "7 matching rows.")
	search("account_id", "7", "10,001 matching rows.")
	if b.evaluate(`["on  hold (10,001)", '"seal" has more than'].every((text) => $("#facets").innerText.includes(text))`) != true {
		t.Errorf("the facets are %q, expected status and the refusal of seal", b.evaluate(`$("#facets").innerText`))
	}

	s.runCommands("token revoke viewer")
	b.waitFor(`$("#connection-error")?.textContent === "The token was refused." && !$("#sign-in").hidden`)
	if b.evaluate(`/shipments|on {2}hold|sealed_at/.test(document.documentElement.outerHTML)`) != false || len(b.scriptErrors) > 0 {
		t.Errorf("the page keeps the table's data after the revocation, or has the errors %v", b.scriptErrors)
	}
}

func TestStatusPageNamesTheNodesThatDoNotAnswer(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("start")
	b := s.openStatusPage()
	s.killRole(config.RoleController)
	b.waitFor(`$("#cluster-detail").textContent.includes("unknown")`)
	if actual := b.evaluate(`$("#events").textContent`); actual == "No events yet." {
		t.Errorf("without the controller, the events are %q", actual)
	}
	// The status takes as long as it does with an unreachable store.
	b.evaluate(`{
		const send = fetch, wait = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
		window.fetch = (path, options) => wait(path === "v1/status" ? 6000 : 0).then(() => send(path, options));
	}`)
	b.waitFor(`$("#connection-error").textContent.includes("waiting for a splitter or a store")`)
}
