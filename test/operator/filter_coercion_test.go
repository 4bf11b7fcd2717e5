package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestFilterFindsTheValueThatAColumnHasRoundedOrPadded(t *testing.T) {
	session, source, shards := startSessionOnPostgreSQL(t)
	s := &recoverySession{session: session}
	s.run(0, "Added column", "migrate "+s.writeSQL("ALTER TABLE shipments ADD country char(3), ADD rate real;"))
	var definition schema.Definition
	s.waitUntil("a client gets the added columns", func() bool {
		table := s.connect(s.cluster.Config).Schema()
		definition = table.Definition()
		return table.GetRevision() == 1
	})
	for index, column := range definition.Columns {
		if column.Name == "country" || column.Name == "rate" {
			definition.Columns[index].Search = []schema.SearchMode{schema.SearchEquality}
		}
	}
	source.runSQL("UPDATE shipments SET country = 'US', rate = 19.99 WHERE shipment_id = 1")
	s.runCommands("migrate "+s.writeSchema(definition), "start", "wait --until ready")
	// The tables may be down at the first search.
	for _, node := range s.cluster.Config.ListNodes(config.RoleSearch) {
		s.waitUntil(node.Name+" has stored the types of the added columns", func() bool {
			description, _ := os.ReadFile(filepath.Join(s.cluster.FindNode(node.Name).DataDirectory, "description.json"))
			return strings.Contains(string(description), "country")
		})
	}
	connection := s.connect(s.cluster.Config)
	s.waitUntil("the filter matches the row", func() bool {
		result, err := connection.Search(t.Context(), client.Query{Filter: map[string]any{"country": "US", "rate": 19.99}})
		return err == nil && result.Total == 1
	})

	// The tables stop right after a change of the type, before any search.
	for _, table := range append(shards, source) {
		table.runSQL("ALTER TABLE shipments ALTER country TYPE text")
		table.runSQL("SELECT " + table.runSQL("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'tablesplit%'") +
			".resume_stream()")
	}
	source.runSQL("UPDATE shipments SET country = 'US', status = 'unpadded' WHERE shipment_id = 2")
	s.waitForIndexedRows("unpadded", 1)
	s.runCommands("wait --until caught-up --timeout 60s")
	for _, server := range s.cluster.Config.PostgreSQL.LocalServers {
		s.require(s.cluster.KillNodes(server.Name))
	}
	s.waitUntil("the filter matches both rows", func() bool {
		result, err := connection.Search(t.Context(), client.Query{Filter: map[string]any{"country": "US"}})
		return err == nil && result.Total == 2
	})
}
