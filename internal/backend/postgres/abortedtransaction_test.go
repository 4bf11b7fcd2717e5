package postgres_test

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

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

// While it creates a slot, the server has no connection for that message, and crashes.
func TestSlotCreationBesideAbortedTransactions(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	s := newSource(t, server, shipmentsSetup+"; ALTER ROLE CURRENT_USER SET logical_decoding_work_mem = '64kB'")
	requireNoError(t, s.openStores(server, "shipments", "account_id").total.Prepare(s.ctx, nil))
	running, stop := context.WithCancel(s.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for writer := 1; writer <= 4; writer++ {
		statements := fmt.Sprintf(`BEGIN; SAVEPOINT small; DELETE FROM shipments WHERE shipment_id = %[1]d; RELEASE small;
			SELECT pg_sleep(0.005);
			INSERT INTO shipments SELECT 1000 * %[1]d + n, 0, repeat('x', 900) FROM generate_series(1, 70) n; ROLLBACK`, writer)
		writers.Go(func() {
			for running.Err() == nil {
				if _, err := s.source.Exec(s.ctx, statements); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 10 {
		requireNoError(t, s.total.Retain(s.ctx, 0))
		requireNoError(t, s.total.ReleaseLog(s.ctx))
	}
}

var abortedMegabytes = flag.Int("aborted-megabytes", 8, "the size of the transaction that aborts during a slot's creation")

// A slot's creation waits twice for the open transactions, and decodes what is logged during the second wait.
// No memory limit is above every transaction, so the server has to spill this one instead of keeping or discarding it.
func TestSlotCreationSpillsAnAbortedTransaction(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	s := newSource(t, server, shipmentsSetup).openStores(server, "shipments", "account_id")
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	awaited := s.begin(s.source, assignTransactionID)
	var creation errgroup.Group
	creation.Go(func() error { return s.total.Retain(s.ctx, 0) })
	for waitIndex := range 2 {
		s.waitForSlotCreation(awaited)
		previous := awaited
		if waitIndex == 0 {
			awaited = s.begin(s.source, assignTransactionID)
		} else {
			s.exec(s.source, fmt.Sprintf(`BEGIN; SAVEPOINT small; DELETE FROM shipments WHERE shipment_id = 1; RELEASE small;
				SELECT count(pg_logical_emit_message(true, '', repeat('x', 1 << 20))) FROM generate_series(1, %d); ROLLBACK`,
				*abortedMegabytes))
		}
		requireNoError(t, previous.Commit(s.ctx))
	}
	requireNoError(t, creation.Wait())
	s.assertQuery(s.source, "SELECT spill_count > 0 FROM pg_stat_replication_slots", "true")
}
