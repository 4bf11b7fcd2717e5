// Package schematest has a table with every column type, and seeded rows for it that favor edge cases.
package schematest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// NewDefinition returns a table with a string and a UUID in its key. Every column but "note" is indexed.
func NewDefinition() schema.Definition {
	definition := schema.Definition{Table: "samples", PrimaryKey: []string{"id", "tenant"}, ShardKey: "tenant"}
	addColumn := func(name string, columnType schema.Type) {
		definition.Columns = append(definition.Columns, schema.Column{Name: name, Type: columnType, Search: []schema.SearchMode{schema.SearchEquality}})
	}
	addColumn("tenant", schema.String)
	addColumn("id", schema.UUID)
	for _, columnType := range schema.Types {
		addColumn("a_"+string(columnType), columnType)
	}
	definition.Columns = append(definition.Columns, schema.Column{Name: "note", Type: schema.String})
	return definition
}

// NewSchema returns the schema of NewDefinition.
func NewSchema() *schema.Schema {
	table, err := schema.New(NewDefinition())
	if err != nil {
		panic(err)
	}
	return table
}

var edgeCases = map[schema.Type][]any{
	schema.Int64: {0, -1, int64(math.MinInt64), int64(math.MaxInt64), int64(1<<53 + 1)},
	schema.String: {
		"", " ", "a", "a\x00", "a\x00b", "\x00\x01", ".", "..", "a/b?c#d%2F+e", " padded\t", "NULL", "null", `\N`, `"`, `a "b", c;d`, "one\r\ntwo\rthree\n", `\`,
		"=1+1", "'=1+1", "''@x", "-5", "+49 30", "'", "<script>alert(1)</script>", "Zürich 股 👩\u200d🔬", "e\u0301", "\ufeff", "\ufffd", "\u2028", "\u00a0", "```",
		strings.Repeat("x", 31), strings.Repeat("x", 32), strings.Repeat("x", 544), strings.Repeat("é", 600),
	},
	schema.Decimal: {"0", "0.00", "-0.001", "1.50", "1.5", "1.234", "100", "-123456789012345678901234567890.123456789012345678900", "NaN", "Infinity", "-Infinity"},
	schema.Float64: {0.0, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.Inf(-1), math.MaxFloat64, math.SmallestNonzeroFloat64, 0.1, 1.234, 1e21},
	schema.Timestamp: {
		"0001-01-01T00:00:00Z", "9999-12-31T23:59:59.999999999Z", "1969-12-31T23:59:59.000000001Z", "1970-01-01T00:00:00Z", "2024-02-29T12:00:00.5+05:30",
	},
	schema.Date:  {"0001-01-01", "9999-12-31", "1969-12-31", "2024-02-29"},
	schema.Bytes: {[]byte{}, []byte{0}, []byte{0xff, 0, 1}, []byte{0x35, 0x42, 0xcb}, []byte{0xf8}},
	schema.JSON: {
		"null", `""`, `"null"`, "1.10", "-1e400", " true ", "{\n  \"b\": 1,\r\n  \"a\": [1.0, 2]\n}", `{"b": 1,  "a":2, "a":3}`, `{"$json":"x"}`, `{ "$json" : "1" }`,
		`"\ud800\u00e9\/"`, "[]", strings.Repeat("[", schema.MaxJSONDepth) + strings.Repeat("]", schema.MaxJSONDepth),
	},
}

// GenerateCell returns a valid cell that is not NULL.
func GenerateCell(random *rand.Rand, columnType schema.Type) []byte {
	value := generateValue(random, columnType)
	if cases := edgeCases[columnType]; len(cases) > 0 && random.IntN(2) == 0 {
		value = cases[random.IntN(len(cases))]
	}
	if instant, isTime := value.(time.Time); isTime && columnType == schema.Date {
		value = instant.Format(time.DateOnly)
	}
	cell, err := columnType.EncodeValue(nil, value)
	if err != nil {
		panic(fmt.Sprintf("encode %v as %s: %v", value, columnType, err))
	}
	return cell
}

func generateValue(random *rand.Rand, columnType schema.Type) any {
	switch columnType {
	case schema.Int64:
		return int64(random.Uint64()) >> random.IntN(64)
	case schema.Float64:
		return math.Float64frombits(random.Uint64())
	case schema.Decimal:
		return fmt.Sprintf("%de%d", random.Int64N(2_000_000)-1_000_000, random.IntN(20)-10)
	case schema.Bool:
		return random.IntN(2) == 0
	case schema.UUID:
		return fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
	case schema.Timestamp, schema.Date:
		return time.Unix(random.Int64N(1e11)-1e10, random.Int64N(1e9)).UTC()
	case schema.JSON:
		return map[string]any{"n": random.Int64()}
	default:
		alphabet := []rune("ab \x00\x01\"',;\\\r\n\t=-é股")
		text := make([]rune, random.IntN(12))
		for index := range text {
			text[index] = alphabet[random.IntN(len(alphabet))]
		}
		return string(text)
	}
}

// GenerateCells returns a row in which about one value in eight is NULL.
func GenerateCells(random *rand.Rand, table *schema.Schema) [][]byte {
	cells := make([][]byte, len(table.Columns()))
	for index, column := range table.Columns() {
		if table.IsKeyColumn(index) || random.IntN(8) > 0 {
			cells[index] = GenerateCell(random, column.Type)
		}
	}
	return cells
}

// GenerateRows returns encoded values by encoded key.
func GenerateRows(seed uint64, table *schema.Schema, rowCount int) map[string][]byte {
	random, rows := rand.New(rand.NewPCG(seed, 0)), map[string][]byte{}
	for len(rows) < rowCount {
		cells := GenerateCells(random, table)
		rows[string(table.AppendKey(nil, cells))] = table.AppendValue(nil, cells)
	}
	return rows
}
