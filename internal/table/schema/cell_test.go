package schema_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/internal/table/schema/schematest"
)

// checkRoundTrips converts a valid cell to each external form and back.
func checkRoundTrips(t *testing.T, columnType schema.Type, cell []byte) {
	t.Helper()
	check := func(form string, actual []byte, err error) {
		t.Helper()
		if err != nil || actual == nil || !bytes.Equal(actual, cell) {
			t.Fatalf("%s cell %q through %s gives %q, %v", columnType, cell, form, actual, err)
		}
	}
	check("validation", cell, columnType.ValidateCell(cell))
	actual, err := columnType.ParseText(nil, columnType.AppendText(nil, cell))
	check("text", actual, err)
	actual, err = columnType.EncodeValue(nil, columnType.DecodeValue(cell))
	check("a Go value", actual, err)
	encoded := columnType.AppendJSON(nil, cell)
	if !json.Valid(encoded) || bytes.ContainsAny(encoded, "\r\n") {
		t.Fatalf("%s cell %q is not one line of JSON: %q", columnType, cell, encoded)
	}
	actual, err = columnType.ParseJSON(nil, encoded)
	check("JSON", actual, err)
}

func TestEveryTypeRoundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, columnType := range schema.Types {
		checkRoundTrips(t, columnType, columnType.NewZeroCell())
		for range 3000 {
			checkRoundTrips(t, columnType, schematest.GenerateCell(random, columnType))
		}
	}
}

func TestTextIsCanonicalized(t *testing.T) {
	for _, test := range []struct {
		columnType      schema.Type
		input, expected string
	}{
		{schema.Int64, "+007", "7"},
		{schema.Decimal, "+001.50", "1.50"}, {schema.Decimal, "-0.00", "0.00"}, {schema.Decimal, ".5", "0.5"}, {schema.Decimal, "5.", "5"},
		{schema.Decimal, "1.25e3", "1250"}, {schema.Decimal, "-125E-5", "-0.00125"}, {schema.Decimal, "-inf", "-Infinity"},
		{schema.Float64, "-0", "-0.0"}, {schema.Float64, "nan", "NaN"}, {schema.Float64, "1e300", "1e+300"},
		{schema.Bool, "T", "true"},
		{schema.UUID, "{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"},
		{schema.Timestamp, "2024-03-31 14:05:00.120+02", "2024-03-31T12:05:00.12Z"}, {schema.Timestamp, "2024-03-31", "2024-03-31T00:00:00Z"},
		{schema.Bytes, `\x00ff`, "AP8="},
	} {
		cell, err := test.columnType.ParseText(nil, []byte(test.input))
		if err != nil || string(test.columnType.AppendText(nil, cell)) != test.expected {
			t.Errorf("%s %q gives cell %q, %v; expected text %q", test.columnType, test.input, cell, err, test.expected)
		}
	}
}

func TestInexactInputIsRefused(t *testing.T) {
	for columnType, inputs := range map[schema.Type][]string{
		schema.Int64:     {"9223372036854775808", "1.5", `""`, "true", "[1]", "null"},
		schema.String:    {"7", `"\ud800"`, `"\ud800\u0041"`, `"\udc00"`, "\"\xff\"", "{}"},
		schema.Decimal:   {`"1,5"`, `"-"`, `"+-1"`, "1e1001", `"1e"`},
		schema.Float64:   {"1e999", "1e-400", "-0.01e-400", `"0x10"`, `"1_0"`},
		schema.Bool:      {"1", `"maybe"`},
		schema.UUID:      {`"a0eebc99"`, `"g0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"`},
		schema.Timestamp: {`"2024-01-01T00:00:00.0000000001Z"`, `"0000-12-31T00:00:00Z"`, `"9999-12-31T23:00:00-02:00"`, `"2023-02-29T00:00:00Z"`, "1700000000"},
		schema.Date:      {`"2024-01-01T10:00:00Z"`, `"0000-01-01"`},
		schema.Bytes:     {`"a"`, `"\\x0"`},
		schema.JSON:      {`{"$json":"{"}`, strings.Repeat("[", schema.MaxJSONDepth+1) + strings.Repeat("]", schema.MaxJSONDepth+1)},
	} {
		for _, input := range inputs {
			if cell, err := columnType.ParseJSON(nil, []byte(input)); err == nil {
				t.Errorf("%s accepts %.40s as %q", columnType, input, cell)
			}
		}
	}
}

func TestGoValuesConvertOnlyWithoutLoss(t *testing.T) {
	type status string
	number := int32(7)
	for _, test := range []struct {
		columnType schema.Type
		value      any
		expected   string // empty if the value is refused
	}{
		{schema.Int64, &number, "7"}, {schema.Int64, uint64(math.MaxUint64), ""}, {schema.Int64, 1.0, ""}, {schema.Int64, json.Number("12"), "12"},
		{schema.String, status("held"), "held"}, {schema.String, 7, ""},
		{schema.Float64, 3, "3"}, {schema.Float64, int64(1<<53 + 1), ""},
		{schema.Decimal, 0.1, ""}, {schema.Decimal, big.NewInt(5), "5"},
		{schema.UUID, [16]byte{15: 1}, "00000000-0000-0000-0000-000000000001"},
		{schema.Date, time.Date(2024, 1, 1, 0, 0, 0, 0, time.FixedZone("", 3600)), "2024-01-01"}, {schema.Date, time.Date(2024, 1, 1, 0, 30, 0, 0, time.UTC), ""},
		{schema.Float64, "-0.00e-400", "-0.0"},
		{schema.Timestamp, time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC), ""},
		{schema.JSON, []int{1}, "[1]"}, {schema.JSON, true, "true"},
	} {
		cell, err := test.columnType.EncodeValue(nil, test.value)
		if (err != nil) != (test.expected == "") || (err == nil && string(test.columnType.AppendText(nil, cell)) != test.expected) {
			t.Errorf("%s from %#v gives %q, %v; expected %q", test.columnType, test.value, cell, err, test.expected)
		}
	}
}

// compareValues orders two cells without using their encoding. It returns false for NaN, zeros and infinite decimals.
func compareValues(columnType schema.Type, a, b []byte) (int, bool) {
	switch first := columnType.DecodeValue(a).(type) {
	case int64:
		return cmp.Compare(first, schema.DecodeInt64(b)), true
	case float64:
		second := schema.DecodeFloat64(b)
		return cmp.Compare(first, second), !math.IsNaN(first) && !math.IsNaN(second) && first != second
	case time.Time:
		return first.Compare(columnType.DecodeValue(b).(time.Time)), true
	}
	first, isFirstFinite := new(big.Rat).SetString(string(a))
	second, isSecondFinite := new(big.Rat).SetString(string(b))
	if !isFirstFinite || !isSecondFinite {
		return 0, false
	}
	return first.Cmp(second), true
}

func TestCellOrderIsValueOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	for _, columnType := range []schema.Type{schema.Int64, schema.Float64, schema.Decimal, schema.Timestamp, schema.Date} {
		for range 20000 {
			a, b := schematest.GenerateCell(random, columnType), schematest.GenerateCell(random, columnType)
			actual := columnType.CompareCells(a, b)
			if expected, isDefined := compareValues(columnType, a, b); isDefined && actual != expected {
				t.Fatalf("%s and %s compare as %d; expected %d", columnType.AppendText(nil, a), columnType.AppendText(nil, b), actual, expected)
			}
			if bytes.Compare(columnType.AppendOrdered(nil, a), columnType.AppendOrdered(nil, b)) != actual || columnType.CompareCells(nil, a) >= 0 {
				t.Fatalf("AppendOrdered or NULL disagrees with CompareCells for %s cells %q and %q", columnType, a, b)
			}
		}
	}
}

func TestSpecialValuesAreOrdered(t *testing.T) {
	for _, columnType := range []schema.Type{schema.Float64, schema.Decimal} {
		var previous []byte
		for _, text := range []string{"-Infinity", "-10", "-9.5", "-9", "0", "0.05", "10", "Infinity", "NaN"} {
			cell, err := columnType.ParseText(nil, []byte(text))
			if err != nil || columnType.CompareCells(previous, cell) >= 0 {
				t.Errorf("%s %s is not above its predecessor: %v", columnType, text, err)
			}
			previous = cell
		}
	}
}

func FuzzParseCell(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 0))
	for index, columnType := range schema.Types {
		cell := schematest.GenerateCell(random, columnType)
		f.Add(uint8(index), cell)
		f.Add(uint8(index), columnType.AppendText(nil, cell))
		f.Add(uint8(index), columnType.AppendJSON(nil, cell))
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, input []byte) {
		columnType := schema.Types[int(typeIndex)%len(schema.Types)]
		if input != nil && columnType.ValidateCell(input) == nil {
			checkRoundTrips(t, columnType, input)
		}
		if cell, err := columnType.ParseText(nil, input); err == nil {
			checkRoundTrips(t, columnType, cell)
		}
		cell, err := columnType.ParseJSON(nil, input)
		if err != nil {
			return
		}
		checkRoundTrips(t, columnType, cell)
		var expected string
		if columnType == schema.String && json.Unmarshal(input, &expected) == nil && expected != string(cell) {
			t.Fatalf("%q decodes to %q; encoding/json gives %q", input, cell, expected)
		}
	})
}
