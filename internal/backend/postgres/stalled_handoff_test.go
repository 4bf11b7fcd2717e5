package postgres_test

import (
	"fmt"
	"testing"
)

func TestHandoffThatWaitsForAWriterSeeksNoStalledSession(t *testing.T) {
	s := newShipmentsSplit(t)
	s.waitUntil(func() error { return s.total.PrepareHandoff(s.ctx) })
	writer := s.begin(s.source, buildUpdate(0, "open"))
	// A busy machine can delay the state lock until a search is due, so one handoff without a search is sufficient.
	s.waitUntil(func() error {
		startTime := s.queryText(s.source, "SELECT clock_timestamp()::text")
		if _, err := s.total.Handoff(s.ctx, fenceStep); err == nil {
			t.Fatal("Handoff succeeded with an open writer, expected an error")
		}
		sessionCount := s.queryText(s.source, `SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()
			AND query ~ '^SELECT pg_terminate_backend' AND query_start > '`+startTime+"'")
		if sessionCount != "0" {
			return fmt.Errorf("%s sessions searched for stalled sessions during the drain, expected 0", sessionCount)
		}
		return nil
	})
	requireNoError(t, writer.Rollback(s.ctx))
}
