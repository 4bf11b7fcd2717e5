package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestImportReadsNestedTimesAndMoneyExactlyOrRefusesThem(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	source.runSQL(`CREATE DOMAIN due_day AS date; CREATE DOMAIN due_days AS due_day[];
		CREATE TYPE stop AS (label text, day due_day, slots tstzrange[])`)
	s.runCommands("migrate " + s.writeSQL(`ALTER TABLE shipments ADD days date[], ADD dues due_days, ADD times timestamp[],
		ADD period daterange, ADD periods datemultirange, ADD stop stop, ADD stops stop[], ADD price money, ADD prices money[]`))
	path := filepath.Join(t.TempDir(), "rows")
	importText := func(text string) error {
		s.requireNoError(os.WriteFile(path, []byte(text), 0o600))
		_, err := s.runProgram(executable, 0, "", "import --escapes none --decimal-mark comma --date-order dmy --time-zone Europe/Berlin "+path)
		return err
	}
	formatCSV := func(column, literal string) string {
		return fmt.Sprintf("shipment_id,account_id,%s\n1,1,\"%s\"\n", column, strings.ReplaceAll(literal, `"`, `""`))
	}
	for text, expectedCause := range map[string]string{
		formatCSV("days", "{030424}"):                                     "four-digit year",
		formatCSV("days", "{\t03/04/2024}"):                               "--date-order",
		formatCSV("days", `{03\/04\/2024}`):                               "--date-order",
		formatCSV("days", "{today}"):                                      "four-digit year",
		formatCSV("price", "12,50"):                                       "type money would",
		formatCSV("price", "0,125"):                                       "type money would",
		formatCSV("prices", `{"1,5"}`):                                    "type money would",
		formatCSV("price", "$1,250"):                                      "--decimal-mark",
		formatCSV("prices", "{1.250}"):                                    "--decimal-mark",
		formatCSV("dues", "{03/04/2024}"):                                 "--date-order",
		formatCSV("period", "[03.04.2024,)"):                              "--date-order",
		formatCSV("periods", "{[2024-01-01,03/04/2024)}"):                 "--date-order",
		formatCSV("stop", "(a,03/04/2024,)"):                              "--date-order",
		formatCSV("stop", `(a,,"{""[2024-04-03 10:00,)""}")`):             "--time-zone",
		formatCSV("stop", `(a,,"{""[2024-04-03 10:00 IST,)""}")`):         "zone abbreviation",
		formatCSV("stop", `(a,,"{""[2024-04-03 10:00 UTC+02,)""}")`):      "sign of the offset",
		formatCSV("times", "{2024-04-03T10:00}"):                          "as 2024-03-31T14:05:00Z",
		`{"shipment_id": 1, "account_id": 1, "days": [130424]}`:           "four-digit year",
		`{"shipment_id": 1, "account_id": 1, "stops": ["(a,3/4/2024,)"]}`: "--date-order",
		`{"shipment_id": 1, "account_id": 1, "period": "[3/4/2024,)"}`:    "--date-order",
	} {
		// The first line of err has the command line, which names the options too.
		if _, message, _ := strings.Cut(fmt.Sprint(importText(text)), "column "); !strings.Contains(message, expectedCause) {
			t.Errorf("the import of %q reports %q, expected %q", text, message, expectedCause)
		}
	}
	for column, literal := range map[string]string{
		"days":    `[0:5]={2024-04-03, 3 Apr 2024,20240403,NULL,-infinity,"0044-03-15 BC"}`,
		"price":   "-$1,234,567.50",
		"prices":  `{12,.5,"1,234,567","($0.25)",NULL}`,
		"dues":    "{{2024/04/03},{12345-01-01}}",
		"times":   "{2024-03-31T14:05:00Z}",
		"period":  "empty",
		"periods": "{(,2024-01-01),[2024-04-03,infinity)}",
		"stop":    `(03/04/2024,,"{""[\\""0044-03-15 12:53:28.5+00:53:28 BC\\"",\\""2024-04-03 01:00:00-03:30\\"")""}")`,
		"stops":   `{"(03/04/2024,2024-04-03,{})",NULL}`,
	} {
		s.requireNoError(importText(formatCSV(column, literal)))
		source.assertValue(fmt.Sprintf("SELECT %s = (json_populate_record(shipments, json_build_object('%[1]s', '%s'))).%[1]s "+
			"FROM shipments WHERE shipment_id = 1", column, literal), "t")
	}
}
