package postgres_test

import "testing"

// Expected to fail: see journal/bug-recorded-1.10-displaced-version.md. The test passes while the versions differ.
func TestKnownBugRowAPIWriteHasAnotherVersionInTheLog(t *testing.T) {
	const rowCount = 20000
	s := newSplitWithAbsentStandby(t)
	requireNoError(t, s.total.Retain(s.ctx, 0))
	start := s.getHead()
	large := s.begin(s.source, "SET LOCAL synchronous_commit = on")
	s.exec(large, "INSERT INTO shipments SELECT 1000 + n, n FROM generate_series(1, $1) n", rowCount)
	s.getHead()
	committed := s.startUntilStandbyWait(func() error { return large.Commit(s.ctx) })
	result, err := s.putNote(s.ctx, 1, "displaced")
	requireNoError(t, err)
	s.removeStandby()
	requireNoError(t, <-committed)
	records, _ := s.tail(start, rowCount+1)
	if logged := records[rowCount].Version; logged == result.Version {
		t.Fatalf("the write has version %s on both sides: make this a regular test, and remove the known issue", logged)
	}
}
