package query

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestFilterValuesAreCoercedLikeWrittenOnes(t *testing.T) {
	modes := []schema.SearchMode{schema.SearchEquality, schema.SearchRange}
	table, err := schema.New(schema.Definition{Table: "loads", PrimaryKey: []string{"id"}, ShardKey: "id", Columns: []schema.Column{
		{Name: "id", Type: schema.String, Search: modes}, {Name: "code", Type: schema.String, Search: append(modes, schema.SearchPrefix)},
		{Name: "price", Type: schema.Float64, Search: modes}, {Name: "weight", Type: schema.Float64, Search: modes},
	}})
	if err != nil {
		t.Fatal(err)
	}
	description := change.TableDescription{RealColumns: []string{"price"}, PaddedLengths: map[string]int{"id": 3, "code": 3}}
	for given, expected := range map[string]string{
		`"code": ["ÖS", "", "A     ", "LONG", null]`:          `"code": ["ÖS ", "   ", "A  ", "LONG", null]`,
		`"code": {"gt": "US"}`:                                `"code": {"gt": "US "}`,
		`"price": [19.99, 1e300, 1e-300, "NaN"]`:              `"price": [19.989999771118164, 1e300, 1e-300, "NaN"]`,
		`"price": {"lte": 19.99}`:                             `"price": {"lte": 19.989999771118164}`,
		`"code": {"prefix": "U"}, "id": "A", "weight": 19.99`: `"code": {"prefix": "U"}, "id": "A", "weight": 19.99`,
	} {
		actual, givenErr := Parse(table, []byte(`{"filter": {`+given+`}}`))
		coerced, expectedErr := Parse(table, []byte(`{"filter": {`+expected+`}}`))
		if err := errors.Join(givenErr, expectedErr); err != nil {
			t.Fatal(err)
		}
		if err := actual.CoerceValues(table, description); err != nil || !bytes.Equal(wire.Marshal(actual), wire.Marshal(coerced)) {
			t.Errorf("filter %s became %+v with error %v, expected %s", given, actual.Conditions, err, expected)
		}
	}
}
