package postgres_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestRowAPIRefusesAValueThatAnyTypeWouldAlter(t *testing.T) {
	array := func(elements string) any { return json.RawMessage("[" + elements + "]") }
	cases := []struct {
		columnType     string
		exact, inexact any
	}{
		{"numeric(8, 2)[]", array(`[1.25, null], ["NaN", 1e2]`), array(`[1], ["1.005"]`)},
		{"price[]", array("1.250"), array("1e-3")},
		{"money", "$1,000.250", "1.005"},
		{"time(0)", "23:59:59", "23:59:59.7"},
		{"time", "10:00:00.1234560", "10:00:00.1234567"},
		{"time", "10:00Z", "10:00+02"},
		{"timestamptz(0)[]", array(`"2024-12-31T23:59:59+02:00", "infinity"`), array(`"2024-12-31T23:59:59.7Z"`)},
		{"timestamptz[]", array(`"2024-01-01 09:00 Europe/Oslo", "2024-01-01 09:00:00-05"`), array(`"2024-01-01T09:00:00"`)},
		{"timestamp[]", array(`"2024-01-01T00:00:00Z", "2024-01-01 02:00"`), array(`"2024-01-01T02:00:00+02:00"`)},
		{"date[]", array(`"2024-01-01", "-infinity"`), array(`"2024-01-01T12:00:00"`)},
		{"interval(0)", "1 mon 1.5 days", "0.5 s"},
		{"interval day", "2 days", "2 days 1 hour"},
		{"tstzrange", `["2024-01-01 00:00:00.000001Z",)`, `[,"2024-01-01 00:00:00.0000001Z")`},
		{"datemultirange", "{empty, [2024-01-01,2024-01-02)}", "{[2024-01-01,2024-01-02 12:00)}"},
		{"line_item[]", array(`"(\"1.005, a\",1.25)", "(,)"`), array(`"(a,1.005)"`)},
		{"varchar(3)", "ab ", "abc "},
		{"name", "short", fmt.Sprintf("%064d", 0)},
		{`"char"`, "a", "ab"},
		{`"char"[]`, array(`"a", null`), array(`"ab"`)},
		{"time", "040506", "2024-01-01 04:05"},
		{"real", 0.1, 1e-60},
	}
	setup := `CREATE DOMAIN price AS numeric(8, 2); CREATE TYPE line_item AS (label text, amount price);
		DO $$BEGIN EXECUTE format('ALTER DATABASE %I SET TimeZone = ''Asia/Tokyo''', current_database()); END$$;
		CREATE TABLE parcels (id int PRIMARY KEY, zone text DEFAULT current_setting('TimeZone')`
	for index, test := range cases {
		setup += fmt.Sprintf(", value_%d %s", index, test.columnType)
	}
	s := newSplit(t, "parcels", "id", setup+")")
	for index, test := range cases {
		for _, operation := range []change.Operation{change.OperationPut, change.OperationUpdate} {
			column := fmt.Sprint("value_", index)
			if _, err := s.total.Write(s.ctx, s.newWrite(operation, 1, columnValues{column: test.exact})); err != nil {
				t.Errorf("%s with value %s returned error %v, expected none", test.columnType, test.exact, err)
			}
			if _, err := s.total.Write(s.ctx, s.newWrite(operation, 1, columnValues{column: test.inexact})); !failure.Is(err, failure.Invalid) {
				t.Errorf("%s with value %s returned error %v, expected Invalid", test.columnType, test.inexact, err)
			}
		}
	}
	s.assertWriteCode(s.newPut(2, columnValues{"value_2": "1"}), 0)
	s.assertQuery(s.source, "SELECT zone FROM parcels WHERE id = 2", "Asia/Tokyo")
}

func TestRowAPIRefusesToChangeAnIdentityColumn(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY, note text);
		INSERT INTO parcels (id) VALUES (1)`)
	s.assertWriteCode(s.newPatch(1, columnValues{"number": 999}), failure.Invalid)
	s.assertWriteCode(s.newPut(1, columnValues{"number": 999}), failure.Invalid)
	s.assertGroupCodes([]*change.Write{s.newPut(1, nil), s.newPut(1, columnValues{"number": 1, "note": "kept"})}, 0, 0)
	s.assertQuery(s.source, "SELECT parcels FROM parcels", "(1,1,kept)")
}

func TestColumnThatTheClientDoesNotKnowGetsItsDefault(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, note text DEFAULT 'known', added text DEFAULT 'new')")
	put := s.newPut(1, nil)
	put.OmittedColumns = []int{change.LaterColumnsOffset + 2}
	s.assertOutcome(s.total, put, change.OutcomeCreated)
	s.assertQuery(s.source, "SELECT parcels FROM parcels", "(1,,new)")
}
