package postgres_test

import (
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// The pacer ignores the errors of both, and would then admit everything.
func TestPacerSeesTheApplicationAndTimesEachCommit(t *testing.T) {
	s := newShipmentsSplit(t)
	s.exec(s.source, "SELECT")
	if hasClient, err := meta.DetectClients(s.ctx, s.total.GetBase()); !hasClient {
		t.Fatalf("no client was detected, with the error %v", err)
	}
	delays, err := meta.MeasureDelays(s.ctx, s.total.GetBase())
	if err != nil || len(delays) != 5 || slices.Min(delays) <= 0 {
		t.Fatalf("the delays are %v with the error %v, expected 5 positive ones", delays, err)
	}
}
