package postgres_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

func (s *split) waitForLag(isExpected func(time.Duration) bool) {
	s.Helper()
	s.waitUntil(func() error {
		if status := s.readers[change.TotalLog].GetStatus(); !isExpected(status.Sinks[0].Lag) {
			return fmt.Errorf("the reader's status has an unexpected lag: %+v", status)
		}
		return nil
	})
}

// The reader's commit gets no answer, as from a lost primary, and new connections find a server that has restarted.
func TestUnansweredStatementOfTheReaderCountsAsLagAndEndsAtAFailover(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.exec(s.source, fmt.Sprintf(`CREATE TABLE outage (has_ended bool); INSERT INTO outage VALUES (false);
		CREATE FUNCTION wait_forever() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			PERFORM pg_sleep(600) FROM outage WHERE NOT has_ended;
			RETURN NULL; END$$;
		CREATE TRIGGER wait_forever BEFORE UPDATE ON %s.log_progress EXECUTE FUNCTION wait_forever()`, s.getMetadata()))
	const hangingSessions = " FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'"
	defer s.exec(s.source, "SELECT pg_terminate_backend(pid)"+hangingSessions)
	s.exec(s.source, "UPDATE shipments SET note = 'delayed'; SELECT "+s.getMetadata()+".emit_probe()")
	s.waitForQuery(s.source, "SELECT count(*) > 0"+hangingSessions, "true")
	s.waitForLag(func(lag time.Duration) bool {
		s.exec(s.source, "UPDATE shipments SET note = 'repeated' WHERE shipment_id = 1")
		return lag > 2*time.Second
	})
	s.exec(s.source, "UPDATE outage SET has_ended = true; UPDATE "+s.getMetadata()+".log_head SET incarnation = ''")
	s.assertConverged()
	s.waitForLag(func(lag time.Duration) bool { return lag == 0 })
}

func TestBacklogOfUpdatesToOneTOASTRowCostsOneLookup(t *testing.T) {
	const updateCount = 3000
	s := newSplit(t, "parcels", "account_id", parcelsSetup).start()
	s.stopStreams()
	s.exec(s.source, fmt.Sprintf(`CREATE SEQUENCE flush_count;
		CREATE FUNCTION count_flush() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('flush_count'); RETURN NULL; END$$;
		CREATE TRIGGER count_flush AFTER UPDATE ON %s.log_progress FOR EACH ROW WHEN (OLD = NEW) EXECUTE FUNCTION count_flush();
		UPDATE parcels SET body = build_body(id) WHERE id = 1`, s.getMetadata()))
	s.exec(s.source, fmt.Sprintf(`DO $$BEGIN FOR n IN 1..%d LOOP
		SET LOCAL synchronous_commit = off; UPDATE parcels SET status = n WHERE id = 1; COMMIT; END LOOP; END$$`, updateCount))
	s.startStreams()
	s.assertConverged()
	s.assertQuery(s.source, fmt.Sprintf("SELECT last_value < %d FROM flush_count", updateCount/10), "true")
}

const assignTransactionID = "SELECT pg_current_xact_id()"

// waitForSlotCreation returns the database of a slot whose creation waits for awaited.
func (s *split) waitForSlotCreation(awaited pgx.Tx) (databaseName string) {
	s.Helper()
	query := "SELECT min(datname) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE NOT granted AND transactionid = '" +
		s.queryText(awaited, assignTransactionID) + "'"
	s.waitUntil(func() error {
		if databaseName = s.queryText(s.source, query); databaseName == "" {
			return fmt.Errorf("%s returned no row", query)
		}
		return nil
	})
	return databaseName
}

// The shard's Release is in the WAL before the renewed slot's start, and waits for the standby until after it.
func TestSlotRenewalKeepsAReleaseThatIsNotVisibleYet(t *testing.T) {
	s := newSplitWithAbsentStandby(t).start()
	for _, shard := range s.shards {
		s.exec(shard, `CREATE FUNCTION await_standby() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN SET LOCAL synchronous_commit = on; RETURN NULL; END';
			CREATE TRIGGER await_standby AFTER UPDATE ON `+s.getMetadata()+`.ownership FOR EACH ROW WHEN (NEW.is_owner)
			EXECUTE FUNCTION await_standby(); ALTER TABLE `+s.getMetadata()+".ownership ENABLE ALWAYS TRIGGER await_standby")
	}
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	first := s.begin(s.source, assignTransactionID)
	s.waitForSlotCreation(first)
	second := s.begin(s.source, assignTransactionID)
	requireNoError(t, first.Commit(s.ctx))
	databaseName, shard := s.waitForSlotCreation(second), 0
	if databaseName != s.queryText(s.shards[0], "SELECT current_database()") {
		shard = 1
	}
	finished := s.startUntilStandbyWait(func() (err error) {
		for isDone := false; !isDone; isDone = err == nil || s.ctx.Err() != nil {
			_, err = handoff.Run(s.ctx, s.topology, handoff.Request{ToShards: true, RelaxConstraints: true, Shards: []int{shard}})
		}
		return err
	})
	requireNoError(t, second.Commit(s.ctx))
	s.waitForQuery(s.shards[shard], `SELECT NOT EXISTS (SELECT FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
		WHERE temporary AND datname = current_database() AND wait_event_type IS DISTINCT FROM 'Lock')`, "true")
	s.removeStandby()
	s.exec(s.shards[shard], `DO $$BEGIN WHILE NOT (SELECT is_owner FROM `+s.getMetadata()+`.ownership) LOOP
		PERFORM pg_sleep(0.001); END LOOP; UPDATE shipments SET note = 'first write'; END$$`)
	requireNoError(t, <-finished)
	s.assertConverged()
}

func TestSlotRenewalDoesNotDelayTheStreamAfterACutover(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	s := newSource(t, server, shipmentsSetup).openStores(server, "shipments", "account_id").start()
	// Each transaction ends within lock_timeout of the previous one, so the creation's wait does not time out.
	const transactionCount = 90
	var transactions []pgx.Tx
	for range transactionCount {
		transactions = append(transactions, s.begin(s.connect(s.sourceURL), "SELECT"))
	}
	for _, transaction := range transactions {
		s.exec(transaction, assignTransactionID)
	}
	s.waitForQuery(s.source, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'transactionid'", "true")
	running, stop := context.WithCancel(s.ctx)
	var commits sync.WaitGroup
	defer commits.Wait()
	defer stop()
	commits.Go(func() {
		for range transactionCount {
			if !wait.Sleep(running, time.Second) {
				return
			}
			// A failure leaves the transaction open, and the creation then times out.
			_, _ = s.source.Exec(s.ctx, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
				WHERE query = $1 AND backend_xid IN (SELECT transactionid FROM pg_locks WHERE NOT granted)`, assignTransactionID)
		}
		t.Error("the shards' writes did not reach the source before the last transaction had ended")
	})
	s.handOff(true)
	for _, shard := range s.shards {
		s.exec(shard, "UPDATE shipments SET note = 'after cutover'")
	}
	s.waitUntilShardsEqualSource()
}
