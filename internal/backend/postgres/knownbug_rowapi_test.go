package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Expected to fail: see journal/bug-repeat-after-abort.md. The test passes while an abort leaves a schema.
func TestKnownBugAbortLeavesRecentReceipts(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY)").start()
	s.assertOutcome(s.total, addIdempotencyKey(s.newPut(1, nil), "first"), change.OutcomeCreated)
	s.abort()
	if s.queryText(s.source, "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'tablesplit%'") == "0" {
		t.Fatal("the abort has left no schema: make this a regular test, and remove the known issue")
	}
}

// Expected to fail: see journal/bug-plain-sql-versions-and-keys.md. The test passes while an update lowers a version.
func TestKnownBugPlainSQLVersionsAreUnordered(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, grams int)").start()
	written := s.assertOutcome(s.total, s.newPut(1, nil), change.OutcomeCreated)
	s.exec(s.source, "UPDATE parcels SET grams = 1")
	if updated := s.readVersion(s.total, 1); written.Less(updated) {
		t.Fatalf("the version rose from %s to %s: make this a regular test, and remove the known issue", written, updated)
	}
}
