package operator

import (
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// writeSchema returns the path of a schema file.
func (s *session) writeSchema(definition schema.Definition) string {
	path := filepath.Join(s.TempDir(), "schema.yaml")
	s.requireNoError(os.WriteFile(path, must(yaml.Marshal(definition)), 0o600))
	return path
}

func (s *session) assertResponse(method, path, body, expected string) {
	s.Helper()
	if response := s.callGateway(method, path, body); !strings.Contains(response, expected) {
		s.Fatalf("%s %s %s returns %s, expected %s", method, path, body, response, expected)
	}
}

func TestMigrationsInEveryPhase(t *testing.T) {
	s, definition := startSmallSession(t, 2, false), schema.DefaultDefinition()
	s.runCommands("import " + s.writeRows(100))
	olderClient := s.connect(s.cluster.Config)
	migrate := func(expected string) { t.Helper(); s.run(0, expected, "migrate "+s.writeSchema(definition)) }

	definition.Columns = append(definition.Columns, schema.Column{Name: "note", Type: schema.String})
	migrate("Added column note")
	s.runCommands("start", "wait --until copied", "verify", "cutover --shards 0", "pause copy")

	// With the copy paused, every sink stays complete only if no row has to be copied again.
	definition.Columns = append(definition.Columns, schema.Column{Name: "priority", Type: schema.Int64, Default: new("3")})
	migrate("Added column priority")
	migrate("revision 2")
	definition.Columns = slices.DeleteFunc(definition.Columns, func(c schema.Column) bool { return c.Name == "carrier" })
	migrate("Dropped column carrier")
	s.callGateway(http.MethodPatch, "/v1/rows/1/1", `{"priority": 9, "note": "fragile", "carrier": "ignored"}`)
	s.callGateway(http.MethodPut, "/v1/rows/2/2", `{"priority": null, "details": "two pallets"}`)
	must(olderClient.Update(t.Context(), client.Row{"shipment_id": 1, "account_id": 1, "status": "held"}))
	must(olderClient.Put(t.Context(), client.Row{"shipment_id": 3, "account_id": 3, "carrier": "hidden"}))
	if row, err := olderClient.Get(
		t.Context(),
		client.Row{"shipment_id": 1, "account_id": 1},
	); row.Row["status"] != "held" {
		t.Fatalf("the older client reads %v, error %v", row, err)
	}
	s.runCommands("wait --until caught-up --timeout 60s", "resume copy")
	s.run(0, "100 rows", "verify")
	for _, from := range []string{"total", "shards"} {
		s.assertResponse(http.MethodGet, "/v1/rows/1/1?from="+from, "", `"note":"fragile","priority":9}`)
		s.assertResponse(http.MethodGet, "/v1/rows/2/2?from="+from, "", `"priority":null}`)
		rows := s.run(0, "status,origin", "export --format csv --from "+from)
		if count := strings.Count(rows, ",3\n"); count != 98 || strings.Contains(rows, "hidden") {
			t.Fatalf("%d rows of %s have the default, expected 98 and no dropped value:\n%s", count, from, rows)
		}
	}

	last := len(definition.Columns) - 1
	definition.Columns[last].Search = []schema.SearchMode{schema.SearchEquality}
	definition.Columns[last-2].Search = []schema.SearchMode{schema.SearchMatch}
	migrate("Column priority has the search modes [equality]")
	s.runCommands("wait --until caught-up", "verify", "cutover", "rollback")

	// A node has the schema without the controller.
	s.requireNoError(s.cluster.Stop(t.Context()))
	for _, node := range s.cluster.Config.Nodes {
		if !node.HasRole(config.RoleController) {
			s.requireNoError(s.cluster.StartNode(node.Name))
		}
	}
	s.waitUntil("the gateway listens", func() bool {
		_, err := olderClient.Put(t.Context(), client.Row{"shipment_id": 3, "account_id": 3})
		return err == nil && isListening(s.cluster.Config.ListNodes(config.RoleGateway)[0].HTTPAddress)
	})
	s.callGateway(http.MethodPatch, "/v1/rows/4/4", `{"priority": 9}`)
	s.requireNoError(s.cluster.Start(t.Context()))
	s.runCommands("wait --until caught-up", "verify")
	for filter, expected := range map[string]string{
		`{"priority": 3}`: `"total":97`, `{"priority": 9}`: `"total":2,`, `{"details": {"match": "pallets"}}`: `"total":1,`,
	} {
		s.assertResponse(http.MethodPost, "/v1/search", `{"filter": `+filter+`}`, expected)
	}
}

func isListening(address string) bool {
	connection, err := net.Dial("tcp", address)
	return err == nil && connection.Close() == nil
}

func TestMigrationRefusesTheNameOfADroppedColumn(t *testing.T) {
	s, definition := startSmallSession(t, 2, false), schema.DefaultDefinition()
	definition.Columns = slices.DeleteFunc(definition.Columns, func(c schema.Column) bool { return c.Name == "carrier" })
	s.run(0, "Dropped column carrier", "migrate "+s.writeSchema(definition))
	// A writer with the earlier schema would store its values in the dropped column.
	s.run(1, "another name", "migrate "+s.writeSchema(schema.DefaultDefinition()))
}

func TestIndexDoesNotShowNullForAColumnThatItLacks(t *testing.T) {
	s, definition := startSmallSession(t, 2, false), schema.DefaultDefinition()
	olderClient, key := s.connect(s.cluster.Config), client.Row{"shipment_id": 1, "account_id": 1}
	must(olderClient.Put(t.Context(), client.Row{"shipment_id": 1, "account_id": 1, "status": "held"}))
	definition.Columns[slices.IndexFunc(definition.Columns, func(c schema.Column) bool { return c.Name == "status" })].Search = nil
	s.runCommands("start", "migrate "+s.writeSchema(definition), "wait --until ready")
	for name, record := range map[string]client.Record{
		"read":   must(olderClient.Get(t.Context(), key, client.From(client.Search))),
		"search": must(olderClient.Search(t.Context(), client.Query{})).Hits[0],
	} {
		if value, isPresent := record.Row["status"]; isPresent {
			t.Errorf("the %s has status %v, expected no such column", name, value)
		}
	}
}
