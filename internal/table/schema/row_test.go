package schema_test

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/internal/table/schema/schematest"
)

func encodeRow(t testing.TB, table *schema.Schema, object string) (key, value []byte) {
	t.Helper()
	builder := table.NewRowBuilder()
	err := builder.SetJSONObject([]byte(object))
	if err == nil {
		key, err = builder.AppendKey(nil)
	}
	if err != nil {
		t.Fatalf("encode %s: %v", object, err)
	}
	return key, builder.AppendValue(nil)
}

func TestStoredEncodingIsStable(t *testing.T) {
	key, value := encodeRow(t, schema.Default(), `{"shipment_id":1,"account_id":-1,"status":"ab","carrier":"","created_at":"1970-01-01T00:00:01.5Z"}`)
	expected := "80000000000000017fffffffffffffff" + "036162" + "01" + "0000000000" + "0d80000000000000011dcd6500" + "0000"
	if actual := hex.EncodeToString(append(key, value...)); actual != expected {
		t.Fatalf("the encoding is %s; expected %s", actual, expected)
	}
}

// The expected hashes are the first 8 digits of `printf TEXT | sha256sum`.
func TestShardHashIsStable(t *testing.T) {
	key, _ := encodeRow(t, schema.Default(), `{"shipment_id":99,"account_id":7}`)
	if shard := schema.Default().ComputeShard(key, 1000); shard != 0x7902699b%1000 {
		t.Errorf("account 7 is in shard %d", shard)
	}
	table := schematest.NewSchema()
	key, _ = encodeRow(t, table, `{"id":"00000000000000000000000000000001","tenant":"abc"}`)
	if shard := table.ComputeShard(key, 1000); shard != 0xba7816bf%1000 {
		t.Errorf("tenant abc is in shard %d", shard)
	}
	if text := table.FormatKey(key); text != "00000000-0000-0000-0000-000000000001/abc" {
		t.Errorf("the key is formatted as %s", text)
	}
}

func TestRowsRoundTrip(t *testing.T) {
	table, random := schematest.NewSchema(), rand.New(rand.NewPCG(4, 0))
	for range 3000 {
		cells := schematest.GenerateCells(random, table)
		key, value := table.AppendKey(nil, cells), table.AppendValue(nil, cells)
		decoded, err := table.DecodeCells(nil, key, value)
		if err = errors.Join(err, table.Validate(key, value)); err != nil || !reflect.DeepEqual(decoded, cells) {
			t.Fatalf("cells %q decode as %q, %v", cells, decoded, err)
		}
		object := table.AppendRowJSON(nil, cells, false)
		if parsedKey, parsedValue := encodeRow(t, table, string(object)); !bytes.Equal(parsedKey, key) || !bytes.Equal(parsedValue, value) {
			t.Fatalf("%s parses to another row", object)
		}
		cells[len(cells)-1] = nil
		if !bytes.Equal(table.AppendProjection(nil, value), table.AppendValue(nil, cells)) {
			t.Fatalf("the projection of %s is not the row without its last column", object)
		}
	}
}

func TestKeyOrderIsTupleOrder(t *testing.T) {
	table, err := schema.New(schema.Definition{
		Table: "t", Columns: []schema.Column{{Name: "a", Type: schema.String}, {Name: "b", Type: schema.Bytes}}, PrimaryKey: []string{"a", "b"}, ShardKey: "b",
	})
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(5, 0))
	for range 50000 {
		first, second := schematest.GenerateCells(random, table), schematest.GenerateCells(random, table)
		expected := cmp.Or(bytes.Compare(first[0], second[0]), bytes.Compare(first[1], second[1]))
		if actual := bytes.Compare(table.AppendKey(nil, first), table.AppendKey(nil, second)); actual != expected {
			t.Fatalf("keys %q and %q compare as %d; expected %d", first, second, actual, expected)
		}
	}
}

func TestPatchReplacesOnlyItsColumns(t *testing.T) {
	table, random := schematest.NewSchema(), rand.New(rand.NewPCG(6, 0))
	for range 3000 {
		before, changes := schematest.GenerateCells(random, table), schematest.GenerateCells(random, table)
		expected, isSet := slices.Clone(before), make([]bool, len(before))
		for index := range isSet {
			if isSet[index] = random.IntN(3) == 0; isSet[index] {
				expected[index] = changes[index]
			}
		}
		patch := table.AppendPatch(nil, changes, isSet)
		actual, err := table.ApplyPatch(nil, table.AppendValue(nil, before), patch)
		if err = errors.Join(err, table.ValidatePatch(patch)); err != nil || !bytes.Equal(actual, table.AppendValue(nil, expected)) {
			t.Fatalf("patch %x of %q gives %x, %v", patch, before, actual, err)
		}
	}
}

func TestSizeLimits(t *testing.T) {
	table := schematest.NewSchema()
	key, value := encodeRow(t, table, `{"id":"00000000000000000000000000000001","tenant":"a","note":"`+strings.Repeat("x", schema.DefaultMaxRowBytes)+`"}`)
	if err := table.Validate(key, value); !errors.Is(err, schema.ErrTooLarge) {
		t.Errorf("an oversized row gives %v", err)
	}
	if err := table.ValidateKey(append(bytes.Repeat([]byte("x"), schema.MaxKeyBytes), 0, 1)); !errors.Is(err, schema.ErrTooLarge) {
		t.Errorf("an oversized key gives %v", err)
	}
}

func TestDefinitionErrorsNameTheKey(t *testing.T) {
	for expected, modify := range map[string]func(*schema.Definition){
		"table":             func(d *schema.Definition) { d.Table = "" },
		"columns":           func(d *schema.Definition) { d.Columns = nil },
		"columns[1].name":   func(d *schema.Definition) { d.Columns[1].Name = d.Columns[0].Name },
		"columns[2].type":   func(d *schema.Definition) { d.Columns[2].Type = "varchar" },
		"columns[0].search": func(d *schema.Definition) { d.Columns[0].Search = []schema.SearchMode{schema.SearchPrefix} },
		"primary_key":       func(d *schema.Definition) { d.PrimaryKey = nil },
		"primary_key[0]":    func(d *schema.Definition) { d.Columns[0].Type = schema.Float64 },
		"primary_key[1]":    func(d *schema.Definition) { d.PrimaryKey[1] = "absent" },
		"shard_key":         func(d *schema.Definition) { d.ShardKey = "status" },
		"max_row_bytes":     func(d *schema.Definition) { d.MaxRowBytes = schema.MaxRowBytesLimit + 1 },
	} {
		definition := schema.DefaultDefinition()
		modify(&definition)
		_, err := schema.New(definition)
		if actual, _ := errors.AsType[*schema.DefinitionError](err); actual == nil || actual.Path != expected {
			t.Errorf("the error is %v; expected one for %s", err, expected)
		}
	}
}

var sampleShipment = `{"shipment_id":123456,"account_id":4711,"status":"in_transit","carrier":"northline","origin":"Hamburg","destination":"Lyon",` +
	`"tracking_number":"RV1234567890","description":"pallet of machine parts","weight_grams":120000,"created_at":"2024-03-14T10:00:00Z",` +
	`"updated_at":"2024-03-15T10:00:00.123456Z","details":"` + strings.Repeat("dock 17 gate 4 ", 40) + `"}`

// listRowOperations returns the functions that run on every row.
func listRowOperations(t testing.TB) map[string]func() {
	table := schema.Default()
	key, value := encodeRow(t, table, sampleShipment)
	cells, _ := table.DecodeCells(nil, key, value)
	patch, buffer := table.AppendPatch(nil, cells, []bool{2: true, 11: false}), make([]byte, 0, 4096)
	return map[string]func(){
		"ComputeShard":     func() { table.ComputeShard(key, 64) },
		"DecodeCells":      func() { _, _ = table.DecodeCells(cells, key, value) },
		"Validate":         func() { _ = table.Validate(key, value) },
		"ApplyPatch":       func() { _, _ = table.ApplyPatch(buffer, value, patch) },
		"AppendProjection": func() { table.AppendProjection(buffer, value) },
		"AppendRow":        func() { table.AppendValue(table.AppendKey(buffer, cells), cells) },
		"AppendRowJSON":    func() { table.AppendRowJSON(buffer, cells, false) },
	}
}

func TestRowOperationsDoNotAllocate(t *testing.T) {
	for name, operation := range listRowOperations(t) {
		if count := testing.AllocsPerRun(100, operation); count != 0 {
			t.Errorf("%s makes %v allocations", name, count)
		}
	}
}

func BenchmarkRow(b *testing.B) {
	operations, builder, object := listRowOperations(b), schema.Default().NewRowBuilder(), []byte(sampleShipment)
	operations["SetJSONObject"] = func() {
		builder.Reset()
		_ = builder.SetJSONObject(object)
	}
	for _, name := range slices.Sorted(maps.Keys(operations)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for operation := operations[name]; b.Loop(); {
				operation()
			}
		})
	}
}

func FuzzDecodeRow(f *testing.F) {
	table := schematest.NewSchema()
	for key, value := range schematest.GenerateRows(7, table, 8) {
		f.Add([]byte(key), value, []byte{3, 2, 'a', 4, 0})
	}
	f.Fuzz(func(t *testing.T, key, value, patch []byte) {
		if shard := table.ComputeShard(key, 7); shard < 0 || shard >= 7 || table.FormatKey(key) == "" {
			t.Fatalf("key %x has shard %d, or no text", key, shard)
		}
		table.AppendProjection(nil, value)
		cells, decodeErr := table.DecodeCells(nil, key, value)
		patched, patchErr := table.ApplyPatch(nil, value, patch)
		if isPatchValid := table.ValidatePatch(patch) == nil; table.Validate(key, value) != nil {
			return
		} else if isPatchValid && (patchErr != nil || table.Validate(key, patched) != nil) {
			t.Fatalf("valid patch %x of valid value %x gives %x, %v", patch, value, patched, patchErr)
		}
		if decodeErr != nil || !bytes.Equal(table.AppendKey(nil, cells), key) || !bytes.Equal(table.AppendValue(nil, cells), value) {
			t.Fatalf("valid row %x %x is not canonical: %v", key, value, decodeErr)
		}
	})
}

func TestEveryByteAtEveryOffsetOfAJSONString(t *testing.T) {
	for _, filler := range []string{"a", "é"} {
		for offset := range 20 {
			for character := range rune(0x100) {
				text := strings.Repeat(filler, offset) + string(character) + strings.Repeat(filler, 20-offset)
				var decoded string
				if err := json.Unmarshal(schema.QuoteJSON(nil, []byte(text)), &decoded); err != nil || decoded != text {
					t.Fatalf("%q is quoted to %q, %v", text, decoded, err)
				}
				if literal := []byte(`"` + text + `"`); (schema.ValidateJSON(literal, 1) == nil) != json.Valid(literal) {
					t.Fatalf("ValidateJSON and encoding/json disagree on %q", literal)
				}
			}
		}
	}
}

func FuzzJSONObject(f *testing.F) {
	f.Add([]byte(sampleShipment))
	f.Add([]byte(` { "a\u0062" : [1, {"b": "}\\"}] , "c":-1.5e3,"d":null,"e":"\"" } `))
	f.Fuzz(func(t *testing.T, input []byte) {
		_ = schema.Default().NewRowBuilder().SetJSONObject(input)
		if err := schema.ValidateJSON(input, len(input)); (err == nil) != (json.Valid(input) && utf8.Valid(input)) {
			t.Fatalf("ValidateJSON(%q) returns %v, and encoding/json disagrees", input, err)
		} else if err != nil {
			return
		}
		actual, expected := map[string]json.RawMessage{}, map[string]json.RawMessage{}
		err := schema.VisitJSONMembers(input, func(name, value []byte) error {
			actual[string(name)] = value
			return nil
		})
		if err == nil && (json.Unmarshal(input, &expected) != nil || !reflect.DeepEqual(actual, expected)) {
			t.Fatalf("%q has members %q; encoding/json finds %q", input, actual, expected)
		}
	})
}
