package postgres_test

import "testing"

func TestUpdateIsSkippedOnlyOnceTheChangeThatReplacesItIsDurable(t *testing.T) {
	server := newPrivateServer(t)
	requireNoError(t, server.Exec(t.Context(), "postgres",
		"ALTER SYSTEM SET wal_writer_delay = '10s'", "ALTER SYSTEM SET autovacuum = off", "SELECT pg_reload_conf()"))
	s := newSource(t, server, parcelsSetup).openStores(server, "parcels", "account_id")
	requireNoError(t, s.total.Retain(s.ctx, 0))
	var accountID int64
	var transactionID uint32
	requireNoError(t, s.source.QueryRow(s.ctx, "UPDATE parcels SET status = 'held' WHERE id = 1 RETURNING account_id, xmin").
		Scan(&accountID, &transactionID))
	s.exec(s.source, "SET LOCAL synchronous_commit = off; DELETE FROM parcels WHERE id = 1")
	deleteLSN := s.queryText(s.source, "SELECT pg_current_wal_insert_lsn()::text")

	key, _ := s.encodeRow(map[string]any{"id": 1, "account_id": accountID})
	record, err := s.total.DecodeUpdateWithoutValues(s.ctx, key, transactionID)
	requireNoError(t, err)
	if record.IsRow() {
		t.Fatalf("the superseded update became %+v", record)
	}
	s.assertQuery(s.source, "SELECT (pg_current_wal_flush_lsn() >= '"+deleteLSN+"')::text", "true")
}
