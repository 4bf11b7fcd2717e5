package operator

import (
	"slices"
	"strings"
	"testing"
)

// Expected to fail: see journal/bugs/large-indexed-value-stops-stream.md. The test passes while the index refuses the row.
func TestKnownBugIndexCannotHoldAVeryLargeRow(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready")
	source.runSQL("UPDATE shipments SET description = repeat('x', 33 << 20) WHERE shipment_id = 1")
	s.waitUntil("status names the limit; if the bug is fixed, make this an ordinary test", func() bool {
		return slices.ContainsFunc(s.getStatus().Problems, func(problem string) bool {
			return strings.Contains(problem, "the limit is 33554432")
		})
	})
}

// Expected to fail: see journal/bugs/empty-tables-erase-index.md. The test passes while the index loses the last copy of 10 rows.
func TestKnownBugIndexIsErasedIfTheSourceHasMostOfItsRows(t *testing.T) {
	s := startErasedSessionOnPostgreSQL(t, "DELETE FROM shipments WHERE shipment_id > 90")
	s.waitForRepeatedCommand("abort")
	s.runCommands("start", "wait --until ready")
	if rowCount := strings.Count(s.run(0, "", "export --from search"), "\n"); rowCount != 90 {
		t.Fatalf("the index has %d rows, expected 90 of 100: if the bug is fixed, make this a regular test", rowCount)
	}
}
