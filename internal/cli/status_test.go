package cli

import (
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func TestUnknownPhaseShowsNoDefaultFigures(t *testing.T) {
	actual := formatStatus(&admin.Status{Phase: admin.PhaseUnknown, Sinks: []admin.SinkStatus{{Name: "total"}}})
	if expected := "Copy        unknown\nLag         unknown\n"; !strings.Contains(actual, expected) {
		t.Fatalf("the status is %q, expected %q in it", actual, expected)
	}
}
