package gateway

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestOutdatedSchemaNeverHidesAStoredValue(t *testing.T) {
	f := newMigratingFixture(t)
	f.expectStatus(201, "PUT"+rowPath, `{"status": "new"}`)
	next := f.adoptMigration(schema.Migration{Added: []schema.Column{{Name: "note", Type: schema.String}}})
	f.expectStatus(200, "PATCH"+rowPath, `{"note": "fragile"}`)

	outdated, err := schema.New(schema.DefaultDefinition())
	if err != nil {
		t.Fatal(err)
	}
	f.gateway.options.Schema = outdated
	f.gateway.options.RefreshSchema = func(context.Context) error { return context.DeadlineExceeded }
	f.expectStatus(503, "GET"+rowPath, "")
	f.gateway.options.RefreshSchema = func(context.Context) error { return outdated.AdoptMigrations(next.EncodeMigrations()) }
	if body := f.expectStatus(200, "GET"+rowPath, "").body; !strings.Contains(body, `"note":"fragile"`) {
		t.Errorf("GET returns %s, expected the note", body)
	}

	ignorePage := func([]client.EncodedRow) error { return nil }
	_, err = f.gateway.options.Client.Export(t.Context(), client.ExportOptions{From: client.Total}, ignorePage)
	if !errors.Is(err, client.ErrNotReady) {
		t.Errorf("Export with the first schema returns %v, expected ErrNotReady", err)
	}
}
