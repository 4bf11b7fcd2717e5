package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Expected to fail: see journal/bugs/repeat-after-abort.md. The test passes while an abort leaves a schema.
func TestKnownBugAbortLeavesRecentReceipts(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY)").start()
	s.assertOutcome(s.total, addIdempotencyKey(s.newPut(1, nil), "first"), change.OutcomeCreated)
	s.abort()
	if s.queryText(s.source, "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'tablesplit%'") == "0" {
		t.Fatal("the abort has left no schema: make this a regular test, and remove the known issue")
	}
}
