package schema_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/internal/table/schema/schematest"
)

// generateRevisions returns an original schema and its next revisions. Each adds a column, and some drop one.
func generateRevisions(t testing.TB, random *rand.Rand) []*schema.Schema {
	revisions := []*schema.Schema{schematest.NewSchema()}
	for number := range 4 {
		column := schema.Column{Name: fmt.Sprint("added", number), Type: schema.Types[random.IntN(len(schema.Types))]}
		if cell := schematest.GenerateCell(random, column.Type); cell != nil && random.IntN(2) == 0 {
			column.Default = new(string(column.Type.AppendText(nil, cell)))
		}
		if random.IntN(2) == 0 {
			column.Search = []schema.SearchMode{schema.SearchEquality}
		}
		migration := schema.Migration{Added: []schema.Column{column}}
		if columns := revisions[number].Definition().Columns[2:]; random.IntN(2) == 0 {
			migration.Dropped = []string{columns[random.IntN(len(columns))].Name}
		}
		next, err := revisions[number].ApplyMigration(migration)
		if err != nil || next.AdoptMigrations(next.EncodeMigrations()) != nil {
			t.Fatalf("migration %+v: %v", migration, err)
		}
		revisions = append(revisions, next)
	}
	return revisions
}

// The writer, the patcher, the store and the reader of a row each have any revision.
func TestRowsCrossRevisions(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		revisions := generateRevisions(t, random)
		choose := func() *schema.Schema { return revisions[random.IntN(len(revisions))] }
		writer, patcher, store, reader, latest := choose(), choose(), choose(), choose(), revisions[0].GetLatest()

		expected := schematest.GenerateCells(random, writer)
		key, value := writer.AppendKey(nil, expected), writer.AppendValue(nil, expected)
		for index := len(expected); index < len(latest.Columns()); index++ {
			expected = append(expected, latest.GetDefault(index))
		}
		changed, isSet := schematest.GenerateCells(random, patcher), make([]bool, len(expected))
		for _, index := range patcher.ValueColumns() {
			if random.IntN(3) == 0 {
				changed[index] = patcher.GetDefault(index)
			}
			if isSet[index] = random.IntN(2) == 0; isSet[index] {
				expected[index] = changed[index]
			}
		}
		patch := patcher.AppendPatch(nil, changed, isSet)
		patched, patchErr := store.ApplyPatch(nil, value, patch)
		cells, decodeErr := reader.DecodeCells(nil, key, patched)
		if err := errors.Join(store.Validate(key, value), store.ValidatePatch(patch), patchErr, decodeErr); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if !reflect.DeepEqual(cells, expected[:len(cells)]) || !bytes.Equal(patched, latest.AppendValue(nil, expected)) {
			t.Fatalf("seed %d: value %x has cells %x, expected %x", seed, patched, cells, expected)
		}
		for index := range cells {
			if !reader.IsProjected(index) {
				cells[index] = nil
			}
		}
		if a, b := reader.AppendProjection(nil, patched), reader.AppendProjectedCells(nil, cells); !bytes.Equal(a, b) {
			t.Fatalf("seed %d: the projection is %x from the value, and %x from the cells", seed, a, b)
		}
	}
}

func FuzzAddedColumns(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	table := generateRevisions(f, random)[4]
	cells := schematest.GenerateCells(random, table)
	key := table.AppendKey(nil, cells)
	f.Add(table.AppendValue(nil, cells), table.AppendPatch(nil, cells, slices.Repeat([]bool{true}, len(cells))))
	f.Fuzz(func(t *testing.T, value, patch []byte) {
		patched, err := table.ApplyPatch(nil, value, patch)
		if table.AppendProjection(nil, value); table.Validate(key, value) != nil || table.ValidatePatch(patch) != nil {
			return
		}
		decoded, decodeErr := table.DecodeCells(nil, key, patched)
		if err != nil || decodeErr != nil || !bytes.Equal(table.AppendValue(nil, decoded), patched) {
			t.Fatalf("patched value %x is not canonical; errors %v, %v", patched, err, decodeErr)
		}
	})
}

func TestColumnOfAnUnseenMigrationIsNotValidYet(t *testing.T) {
	table := schema.Default()
	addColumn := func(name string) *schema.Schema {
		next, err := table.ApplyMigration(schema.Migration{Added: []schema.Column{{Name: name, Type: schema.Int64}}})
		if err != nil {
			t.Fatal(err)
		}
		return next
	}
	next := addColumn("priority")
	builder := next.NewRowBuilder()
	setErr := builder.SetJSONObject([]byte(`{"shipment_id":1,"account_id":1,"priority":5}`))
	key, keyErr := builder.AppendKey(nil)
	if err := table.Validate(key, builder.AppendValue(nil)); !errors.Is(err, schema.ErrUnknownColumn) {
		t.Fatalf("got %v, expected ErrUnknownColumn", errors.Join(err, setErr, keyErr))
	}
	adoptErr := errors.Join(table.AdoptMigrations(next.EncodeMigrations()), table.AdoptMigrations(nil))
	if err := errors.Join(adoptErr, table.Validate(key, builder.AppendValue(nil))); err != nil {
		t.Fatal(err)
	}
	if table.AdoptMigrations(addColumn("other").EncodeMigrations()) == nil {
		t.Fatal("a migration that gives the same index to another column was adopted")
	}
}

func TestMigrationsThatWouldRewriteRowsAreRefused(t *testing.T) {
	for expected, edit := range map[string]func(*schema.Definition){
		"cannot change to int64": func(d *schema.Definition) { d.Columns[11].Type = schema.Int64 },
		"has the default null":   func(d *schema.Definition) { d.Columns[11].Default = new("") },
		"cannot rename":          func(d *schema.Definition) { d.Columns[11].Name = "notes" },
		"must keep":              func(d *schema.Definition) { d.ShardKey = "shipment_id" },
		"is not a column":        func(d *schema.Definition) { d.Columns = d.Columns[1:] },
		"columns[12].default": func(d *schema.Definition) {
			d.Columns = append(d.Columns, schema.Column{Name: "priority", Type: schema.Int64, Default: new("high")})
		},
	} {
		target := schema.DefaultDefinition()
		edit(&target)
		if _, err := schema.Default().PlanMigration(target); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}
