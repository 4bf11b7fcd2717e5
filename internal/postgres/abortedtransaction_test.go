package postgres_test

import "testing"

// The transaction exceeds logical_decoding_work_mem, and is known to be aborted when the server decodes it.
// PostgreSQL 18 then sends a Stream Abort message for its subtransaction, although streaming is off.
func TestLargeAbortedTransactionWithSavepointIsSkipped(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.stopStreams()
	s.exec(s.source, `BEGIN; SAVEPOINT small; DELETE FROM shipments WHERE shipment_id = 1; RELEASE small;
		INSERT INTO shipments SELECT id, 0, repeat('x', 200) FROM generate_series(1000, 20000) id; ROLLBACK`)
	s.exec(s.source, "UPDATE shipments SET note = 'later'")
	s.startStreams()
	s.assertConverged()
}
