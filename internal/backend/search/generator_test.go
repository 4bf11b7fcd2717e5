package search

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// newAllTypesSchema returns a table with every type in every stored form. Its first key column has keyType.
func newAllTypesSchema(keyType schema.Type) *schema.Schema {
	ordered := []schema.SearchMode{schema.SearchRange, schema.SearchSort}
	scalar := append([]schema.SearchMode{schema.SearchEquality, schema.SearchFacet}, ordered...)
	columns := []schema.Column{
		{Name: "id", Type: keyType, Search: append([]schema.SearchMode{schema.SearchEquality}, ordered...)},
		{Name: "tenant", Type: schema.Int64, Search: scalar},
		{Name: "unindexed", Type: schema.String},
		{Name: "words", Type: schema.String, Search: []schema.SearchMode{schema.SearchMatch}},
		{Name: "text", Type: schema.String, Search: append([]schema.SearchMode{schema.SearchMatch, schema.SearchPrefix}, scalar...)},
		{Name: "document", Type: schema.JSON, Search: []schema.SearchMode{schema.SearchEquality}},
	}
	for _, columnType := range []schema.Type{schema.Int64, schema.Float64, schema.Timestamp, schema.Date, schema.Decimal, schema.UUID, schema.Bool, schema.Bytes} {
		columns = append(columns,
			schema.Column{Name: string(columnType), Type: columnType, Search: scalar},
			schema.Column{Name: "ordered_" + string(columnType), Type: columnType, Search: ordered})
	}
	table, err := schema.New(schema.Definition{Table: "things", Columns: columns, PrimaryKey: []string{"id", "tenant"}, ShardKey: "tenant"})
	if err != nil {
		panic(err)
	}
	return table
}

// generator draws rows and queries from small domains, so that values collide, with rare extreme values.
type generator struct {
	*rand.Rand
	table                *schema.Schema
	shardCount, keyCount int
}

func pick[T any](g *generator, values ...T) T { return values[g.IntN(len(values))] }

func (g *generator) drawValue(columnType schema.Type) any {
	small, isExtreme := g.IntN(pick(g, 4, 40, 4000))-2, g.IntN(300) == 0
	switch columnType {
	case schema.Int64:
		if isExtreme {
			return pick[int64](g, math.MinInt64, math.MaxInt64)
		}
		return small
	case schema.Float64:
		if isExtreme {
			return pick(g, math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1))
		}
		return float64(small) / 4
	case schema.Date:
		return g.drawValue(schema.Timestamp).(time.Time).Truncate(24 * time.Hour)
	case schema.Timestamp:
		if isExtreme {
			return time.Date(pick(g, 1, 1677, 1678, 2261, 2262, 9999), 9, 21, 0, 0, 0, 1, time.UTC)
		}
		return time.Unix(int64(small)*pick[int64](g, 1, 86400), pick[int64](g, 0, 999_999_999)).UTC()
	case schema.Decimal:
		return fmt.Sprint(small, pick(g, "", ".0", ".5", ".50"))
	case schema.UUID:
		return fmt.Sprintf("00000000-0000-0000-%04x-%012x", g.IntN(2), small+2)
	case schema.Bool:
		return small > 0
	case schema.Bytes:
		return bytes.Repeat([]byte{pick[byte](g, 0, 1, 255)}, g.IntN(12))
	case schema.JSON:
		return json.RawMessage(pick(g, `{"a":1}`, `[1]`, `"x"`, `7`))
	default:
		var text strings.Builder
		for range g.IntN(4) {
			text.WriteString(pick(g, "pallet", "Pallet", "pal", "crate", "ÜBER", "über", "a1", "\x00", fmt.Sprint("w", small+2)) + pick(g, " ", ", ", "-", ""))
		}
		return text.String()
	}
}

func mustEncode(columnType schema.Type, value any) []byte {
	cell, err := columnType.EncodeValue([]byte{}, value)
	if err != nil {
		panic(err)
	}
	return cell
}

func (g *generator) newKeyCells(number int) [][]byte {
	cells := make([][]byte, len(g.table.Columns()))
	cells[0] = mustEncode(g.table.Columns()[0].Type, fmt.Sprint(number))
	// A few tenants have bitmaps as postings, and many have groups.
	tenant := number * number % 7
	if number%3 == 0 {
		tenant = number % 17
	}
	cells[1] = schema.AppendInt64(nil, int64(tenant))
	return cells
}

func (g *generator) drawKey() []byte {
	return g.table.AppendKey(nil, g.newKeyCells(g.IntN(g.keyCount)))
}

// drawRow returns a whole row without a version.
func (g *generator) drawRow(number int) change.Row {
	cells := g.newKeyCells(number)
	for _, index := range g.table.ValueColumns() {
		if columnType := g.table.Columns()[index].Type; g.IntN(8) > 0 {
			cells[index] = mustEncode(columnType, g.drawValue(columnType))
		}
	}
	key := g.table.AppendKey(nil, cells)
	return change.Row{Shard: g.table.ComputeShard(key, g.shardCount), Key: key, Value: g.table.AppendValue(nil, cells)}
}

func (g *generator) drawOperand(index int) json.RawMessage {
	columnType := g.table.Columns()[index].Type
	if g.table.IsKeyColumn(index) {
		return columnType.AppendJSON(nil, g.newKeyCells(g.IntN(g.keyCount))[index])
	}
	return columnType.AppendJSON(nil, mustEncode(columnType, g.drawValue(columnType)))
}

// drawRequest returns the body of a valid search.
func (g *generator) drawRequest() map[string]any {
	filter, facets := map[string]any{}, []string{}
	request := map[string]any{"filter": filter, "limit": pick(g, 0, 1, 7, 50, query.MaxLimit)}
	columns := g.table.Columns()
	for range g.IntN(4) {
		index := g.IntN(len(columns))
		if len(columns[index].Search) == 0 {
			continue
		}
		switch name := columns[index].Name; pick(g, columns[index].Search...) {
		case schema.SearchEquality:
			filter[name] = pick[any](g, []any{g.drawOperand(index)}, nil, []any{g.drawOperand(index), g.drawOperand(index), g.drawOperand(index), pick[any](g, nil, g.drawOperand(index))})
		case schema.SearchRange, schema.SearchSort:
			bounds := map[string]any{pick(g, "gt", "gte", "lt", "lte"): g.drawOperand(index)}
			if g.IntN(3) == 0 {
				bounds = map[string]any{pick(g, "gt", "gte"): g.drawOperand(index), pick(g, "lt", "lte"): g.drawOperand(index)}
			}
			filter[name] = bounds
		case schema.SearchPrefix:
			filter[name] = map[string]any{"prefix": pick(g, "", "p", "pal", "pallet ", "Ü", "w1", "z")}
		case schema.SearchMatch:
			filter[name] = map[string]any{"match": pick(g, "PALLET", "pal crate", "über", "a1 a1", "w2", "absent")}
		}
	}
	if g.IntN(3) == 0 {
		filter["tenant"] = g.drawOperand(1)
	}
	if column := pick(g, columns...); column.HasMode(schema.SearchSort) {
		request["sort"] = pick(g, "", "-") + column.Name
	}
	for range g.IntN(4) {
		if column := pick(g, columns...); column.HasMode(schema.SearchFacet) {
			facets = append(facets, column.Name)
		}
	}
	request["facets"] = facets
	return request
}

func sortRows(rows []change.Row) []change.Row {
	slices.SortFunc(rows, func(a, b change.Row) int { return bytes.Compare(a.Key, b.Key) })
	return rows
}
