package opensearch

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestLargeRowsAfterSmallOnesGetShortPages(t *testing.T) {
	const rowBytes = 40000
	values := slices.Concat(slices.Repeat([]string{"1"}, firstPageLength), slices.Repeat([]string{strconv.Quote(strings.Repeat("a", rowBytes))}, 150))
	maxPageBytes, rowCount := 0, 0
	_, err := newPartitionWithValues(t, newJSONSchema(t), 1, values).Export(t.Context(), &change.Scan{}, func(rows []change.Row) error {
		maxPageBytes = max(maxPageBytes, len(rows)*rowBytes)
		rowCount += len(rows)
		return nil
	})
	if require(t, err); maxPageBytes > 2*pageBytes || rowCount != len(values) {
		t.Fatalf("the export has %d of %d rows, and its largest page has %d bytes", rowCount, len(values), maxPageBytes)
	}
}
