package operator

import (
	"errors"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestEarlierClientReadsNoDroppedColumn(t *testing.T) {
	t.Run("built-in", func(t *testing.T) {
		s, definition := startSmallSession(t, 2, false), schema.DefaultDefinition()
		definition.Columns = slices.DeleteFunc(definition.Columns, func(c schema.Column) bool { return c.Name == "carrier" })
		s.assertCarrierIsHidden(s.writeSchema(definition))
	})
	t.Run("PostgreSQL", func(t *testing.T) {
		s, _, _ := startSessionOnPostgreSQL(t)
		s.assertCarrierIsHidden(s.writeSQL("ALTER TABLE shipments DROP carrier;"))
	})
}

func (s *session) assertCarrierIsHidden(migrationPath string) {
	olderClient, key := s.connect(s.cluster.Config), client.Row{"shipment_id": 1, "account_id": 1}
	must(olderClient.Put(s.Context(), client.Row{"shipment_id": 1, "account_id": 1, "carrier": "dropped", "status": "kept"}))
	s.run(0, "Dropped column carrier", "migrate "+migrationPath)
	row := must(olderClient.Get(s.Context(), key)).Row
	if _, hasCarrier := row["carrier"]; hasCarrier || row["status"] != "kept" {
		s.Errorf("Get returned %v, expected the status and no carrier", row)
	}
	// A client of an earlier release decodes every cell.
	if row := must(olderClient.DecodeRow(must(olderClient.GetEncoded(s.Context(), must(olderClient.EncodeRow(key)).Key)))); row["carrier"] != nil {
		s.Errorf("the encoded row has carrier %v, expected NULL", row["carrier"])
	}
	_, err := olderClient.Export(s.Context(), client.ExportOptions{From: client.Total}, func([]client.EncodedRow) error { return nil })
	if !errors.Is(err, client.ErrNotReady) {
		s.Errorf("Export returned error %v, expected ErrNotReady", err)
	}
}

func TestClientThatDecodesEveryCellReadsNoDroppedDefault(t *testing.T) {
	s, definition := startSmallSession(t, 2, false), schema.DefaultDefinition()
	definition.Columns = append(definition.Columns, schema.Column{Name: "priority", Type: schema.Int64, Default: new("3")})
	s.run(0, "Added column priority", "migrate "+s.writeSchema(definition))
	olderClient, key := s.connect(s.cluster.Config), client.Row{"shipment_id": 1, "account_id": 1}
	must(olderClient.Put(t.Context(), key))
	s.run(0, "Dropped column priority", "migrate "+s.writeSchema(schema.DefaultDefinition()))
	encoded := must(olderClient.GetEncoded(t.Context(), must(olderClient.EncodeRow(key)).Key))
	if row := must(olderClient.DecodeRow(encoded)); row["priority"] != nil {
		t.Fatalf("the client reads %v, expected NULL as its priority", row)
	}
}
