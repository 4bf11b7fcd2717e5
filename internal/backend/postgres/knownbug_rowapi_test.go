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

// Expected to fail: see journal/bugs/plain-sql-versions-and-keys.md. The test passes while an update lowers a version.
func TestKnownBugPlainSQLVersionsAreUnordered(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, grams int)").start()
	written := s.assertOutcome(s.total, s.newPut(1, nil), change.OutcomeCreated)
	s.exec(s.source, "UPDATE parcels SET grams = 1")
	if updated := s.readVersion(s.total, 1); written.Less(updated) {
		t.Fatalf("the version rose from %s to %s: make this a regular test, and remove the known issue", written, updated)
	}
}

// Expected to fail: see journal/bugs/abort-changes-version.md. The test passes while an abort changes a row's version.
func TestKnownBugAbortFailsAValidCondition(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, note text)").start()
	version := s.assertOutcome(s.total, s.newPut(1, nil), change.OutcomeCreated)
	s.abort()
	s.assertOutcome(s.total, addCondition(s.newPut(1, nil), version), change.OutcomePreconditionFailed)
}

// Expected to fail: see journal/bugs/abort-changes-version.md. The test passes while a dropped column changes a row's version.
func TestKnownBugDroppedColumnChangesAContentVersion(t *testing.T) {
	s, cluster := newMigratableSplit(t, `CREATE TABLE shipments (shipment_id int PRIMARY KEY, account_id int NOT NULL, note text);
		INSERT INTO shipments VALUES (1, 1, 'first')`)
	key, _ := s.encodeRow(map[string]any{"shipment_id": 1, "account_id": 1})
	readRow := func() (result change.ReadResult) {
		s.waitUntil(func() (err error) {
			result, err = s.total.Read(s.ctx, &change.Read{Key: key, OwnerOnly: true})
			return err
		})
		return result
	}
	before := readRow().Version
	s.runMigration(cluster, "ALTER TABLE shipments DROP note")
	if readRow().Version == before {
		t.Fatalf("the row has kept version %s: make this a regular test, and remove the known issue", before)
	}
}
