package gateway

import (
	"context"
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func newMigratingFixture(t *testing.T) *fixture {
	table, err := schema.New(schema.DefaultDefinition())
	if err != nil {
		t.Fatal(err)
	}
	f := newFixture(t, table)
	f.gateway.options.Schema = table
	return f
}

func (f *fixture) adoptMigration(migration schema.Migration) *schema.Schema {
	next, err := f.gateway.options.Schema.GetLatest().ApplyMigration(migration)
	if err == nil {
		err = next.AdoptMigrations(next.EncodeMigrations())
	}
	if err != nil {
		f.t.Fatal(err)
	}
	return next
}

func TestUnknownColumnIsInvalidOnlyInTheCurrentSchema(t *testing.T) {
	f := newMigratingFixture(t)
	const body = `{"status": "held", "note": "fragile"}`
	f.gateway.options.RefreshSchema = func(context.Context) error { return nil }
	f.expectStatus(400, "PUT"+rowPath, body)
	f.gateway.options.RefreshSchema = func(context.Context) error { return context.DeadlineExceeded }
	f.expectStatus(503, "PUT"+rowPath, body)
	f.expectStatus(201, "PUT"+rowPath, `{"status": "new"}`)
	f.gateway.options.RefreshSchema = func(context.Context) error {
		f.adoptMigration(schema.Migration{Added: []schema.Column{{Name: "note", Type: schema.String}}})
		return nil
	}
	f.expectStatus(200, "PUT"+rowPath, body)
}

func TestRepeatAfterMigrationReturnsTheFirstResult(t *testing.T) {
	f := newMigratingFixture(t)
	firstResults := map[string]any{}
	compareResult := func(idempotencyKey string, result any) {
		if first, exists := firstResults[idempotencyKey]; !exists {
			firstResults[idempotencyKey] = result
		} else if result != first {
			t.Errorf("the repeat of %q returns %+v, expected %+v", idempotencyKey, result, first)
		}
	}
	for _, migration := range []schema.Migration{
		{Added: []schema.Column{{Name: "note", Type: schema.String}}},
		{Added: []schema.Column{{Name: "priority", Type: schema.Int64, Default: new("3")}}},
		{Dropped: []string{"carrier"}},
		{Dropped: []string{"note"}},
		{Added: []schema.Column{{Name: "route", Type: schema.String, Default: new("c")}}},
	} {
		// These are first sent before any migration.
		const path, original = " /v1/rows/3/7", `{"account_id": 7, "carrier": "c"}`
		compareResult("a", f.expectStatus(201, "PUT"+path, original, "Idempotency-Key: a"))
		compareResult("b", f.expectStatus(200, "PATCH"+path, original, "Idempotency-Key: b"))
		compareResult("c", f.expectStatus(200, "PUT"+path, original, "Idempotency-Key: c", "If-Match: *"))

		next := f.adoptMigration(migration)
		const body = `{"status": "held", "carrier": "c", "note": "fragile"}`
		compareResult("put", f.expectStatus(201, "PUT"+rowPath, body, "Idempotency-Key: put"))
		compareResult("patch", f.expectStatus(200, "PATCH"+rowPath, body, "Idempotency-Key: patch"))
		compareResult("replace", f.expectStatus(200, "PUT"+rowPath, body, "Idempotency-Key: replace", "If-Match: *"))
		f.expectStatus(400, "PATCH"+rowPath, `{"status": "held", "carrier": "c", "note": "x"}`, "Idempotency-Key: patch")

		row := client.Row{"shipment_id": 2, "account_id": 7, "carrier": "c", "note": "fragile"}
		reconnected := f.gateway.options.Client.WithSchema(next)
		compareResult("Put", fmt.Sprint(reconnected.Put(t.Context(), row, client.IdempotencyKey("Put"))))
		result, err := reconnected.Update(t.Context(), row, client.IdempotencyKey("Update"))
		if compareResult("Update", result); err != nil {
			t.Errorf("Update at revision %d: %v", next.GetRevision(), err)
		}
	}
}
