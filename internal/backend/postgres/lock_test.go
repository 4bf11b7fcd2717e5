package postgres_test

import "testing"

// A request for the table's lock would make every later statement wait behind the open transaction.
func TestFenceInstallationHoldsNoWriteBehindAnOpenTransaction(t *testing.T) {
	s := newShipmentsSplit(t).start()
	open := s.begin(s.source, buildRowUpdate(1, "open"))
	prepared := make(chan error, 1)
	go func() { prepared <- s.total.PrepareHandoff(s.ctx) }()
	for range 3 {
		s.waitForQuery(
			s.source,
			"SELECT count(*) > 0 FROM pg_locks WHERE relation = 'shipments'::regclass AND mode = 'ShareUpdateExclusiveLock'",
			"true",
		)
		s.exec(s.source, "BEGIN; LOCK shipments IN ROW EXCLUSIVE MODE NOWAIT; COMMIT")
	}
	requireNoError(t, open.Commit(s.ctx))
	requireNoError(t, <-prepared)
}
