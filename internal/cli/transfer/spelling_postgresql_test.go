package transfer

import (
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestArrayOfTimesWithTwoReadingsIsRefused(t *testing.T) {
	table := newTable(t, []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "days", Type: schema.JSON}, {Name: "times", Type: schema.JSON}})
	options := ImportOptions{Location: time.FixedZone("", 3600), DescribeTable: func() change.TableDescription {
		return change.TableDescription{
			ArrayColumns:  []string{"days", "times"},
			ParsedScalars: []change.ParsedScalar{{Column: "days", Path: []int{-1}, IsDate: true}, {Column: "times", Path: []int{-1}}},
		}
	}}
	for input, expectedOption := range map[string]string{
		"id,days\n1,{03/04/2024}\n":                                         "--date-order",
		`{"id": 1, "days": ["2024-04-03", "3.4.24"]}`:                       "--date-order",
		"id,times\n1,{2024-04-03T10:00}\n":                                  "--time-zone",
		"id,days\n1,\"{2024-04-03,0044-03-15 BC}\"\n":                       "",
		"id,times\n1,\"[0:1]={\"\"2024-04-03 10:00:00-05\"\",infinity}\"\n": "",
	} {
		_, err := Import(t.Context(), table, strings.NewReader(input), options)
		if (err == nil) != (expectedOption == "") || err != nil && !strings.Contains(err.Error(), expectedOption) {
			t.Errorf("Import of %q returned %v, expected an error only for option %q", input, err, expectedOption)
		}
	}
}
