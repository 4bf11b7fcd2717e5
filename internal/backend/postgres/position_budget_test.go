package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// writeBesideLargeCommit makes a row API write while a large transaction is in the WAL and not yet visible.
func (s *split) writeBesideLargeCommit() (returned, logged change.Version) {
	const rowCount = 20000
	start := s.getHead()
	large := s.begin(s.source, "SET LOCAL synchronous_commit = on")
	for part := range 2 {
		s.exec(large, "INSERT INTO shipments SELECT $1 + n, n FROM generate_series(1, $2) n", 1000+part*rowCount, rowCount/2)
		s.getHead()
	}
	committed := s.startUntilStandbyWait(func() error { return large.Commit(s.ctx) })
	result, err := s.putNote(s.ctx, 1, "concurrent")
	requireNoError(s.T, err)
	s.removeStandby()
	requireNoError(s.T, <-committed)
	records, _ := s.tail(start, rowCount+1)
	return result.Version, records[rowCount].Version
}

func TestWriteBesideALargeCommitKeepsItsVersionInTheLog(t *testing.T) {
	s := newSplitWithAbsentStandby(t)
	requireNoError(t, s.total.Retain(s.ctx, 0))
	if returned, logged := s.writeBesideLargeCommit(); logged != returned {
		t.Fatalf("the write has version %s in the log, expected the returned %s", logged, returned)
	}
}

func TestTransactionOfAnotherTableGetsFewPositions(t *testing.T) {
	s := newSplitWithAbsentStandby(t)
	requireNoError(t, s.total.Retain(s.ctx, 0))
	unrelated := s.begin(s.source, "CREATE TABLE other (id int); SELECT FROM shipments")
	for range 5 {
		s.exec(unrelated, "SELECT pg_logical_emit_message(false, 'other', repeat('x', 1 << 22))")
		s.getHead()
	}
	// It may keep the positions of its last 4 MiB of WAL, but not of all 20.
	const maxPositionCount = 8 << 20 / 16
	before := s.getHead()
	if count := s.getHead() - before; count > maxPositionCount {
		t.Fatalf("a marker took %d positions, expected at most %d", count, maxPositionCount)
	}
}

// The log then has another position for the write than its ETag, which is why a client gets no version.
func TestWriteWithoutPositionBudgetFollowsALargeCommitInTheLog(t *testing.T) {
	s := newSplitWithAbsentStandby(t)
	requireNoError(t, s.total.Retain(s.ctx, 0))
	s.exec(s.source, "UPDATE "+s.getMetadata()+".position_budget SET balance = 0, refill_per_second = 0")
	if returned, logged := s.writeBesideLargeCommit(); !returned.Less(logged) {
		t.Fatalf("the write has version %s in the log, expected one above its own %s", logged, returned)
	}
}
