package postgres_test

import "testing"

// Expected to fail: see journal/bug-revoked-grant-stays-on-shards.md. The test passes while the shard keeps the grant.
func TestKnownBugMigrationRevokesNoGrantOnASequence(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+"; ALTER TABLE shipments ADD lot bigserial; GRANT USAGE ON shipments_lot_seq TO PUBLIC")
	s.runMigration(cluster, "REVOKE USAGE ON shipments_lot_seq FROM PUBLIC")
	s.assertQuery(s.shards[0], "SELECT has_sequence_privilege('public', 'shipments_lot_seq', 'USAGE')", "true")
}
