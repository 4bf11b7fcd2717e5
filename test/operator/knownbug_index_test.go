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
