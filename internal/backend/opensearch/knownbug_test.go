package opensearch

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// This is expected to fail: a page's length follows from the rows before it.
func TestKnownBugLargeRowsAfterSmallOnesShareAPage(t *testing.T) {
	const rowBytes = 40000
	values := slices.Concat(slices.Repeat([]string{"1"}, firstPageLength), slices.Repeat([]string{strconv.Quote(strings.Repeat("a", rowBytes))}, 150))
	maxPageBytes := 0
	_, err := newPartitionWithValues(t, newJSONSchema(t), 1, values).Export(t.Context(), &change.Scan{}, func(rows []change.Row) error {
		maxPageBytes = max(maxPageBytes, len(rows)*rowBytes)
		return nil
	})
	if require(t, err); maxPageBytes <= 2*pageBytes {
		t.Fatalf("the largest page has %d bytes, so the bug is fixed: make this an ordinary test", maxPageBytes)
	}
	t.Logf("expected failure: a page has %d bytes", maxPageBytes)
}
