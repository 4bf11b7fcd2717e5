package postgres_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/pgroute"
)

const partitionedGroupSetup = `
CREATE TABLE orders (id int PRIMARY KEY, account_id int NOT NULL) PARTITION BY RANGE (id);
CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (100);
CREATE TABLE tickets (id int PRIMARY KEY, account_id int NOT NULL) PARTITION BY RANGE (id);
CREATE TABLE tickets_1 PARTITION OF tickets FOR VALUES FROM (0) TO (100);
CREATE TABLE venues (id int PRIMARY KEY);
INSERT INTO tickets SELECT n, n FROM generate_series(1, 20) n`

// A commit that waits for a standby has its locks, and precedes the log's start in the WAL. An open transaction that has
// no id yet stands for it here, since the creation of a slot waits for neither.
func TestLogStartsAfterTheWritersOfEveryTable(t *testing.T) {
	s := newOrderSplit(t, partitionedGroupSetup, "tickets:account_id venues").install()
	for _, table := range []string{"tickets_1", "venues"} {
		s.exec(s.source, "SELECT "+s.getMetadata()+".drop_slot()")
		writer := s.begin(s.source, "DELETE FROM "+table+" WHERE false")
		finished := make(chan error, 1)
		go func() { finished <- s.total.Retain(s.ctx, 0) }()
		s.waitUntil(func() error {
			if len(finished) > 0 {
				t.Fatalf("Retain returned error %v, expected it to wait for the writer of %s", <-finished, table)
			}
			const isPolling = `SELECT count(*) > 0 FROM pg_stat_activity WHERE datname = current_database()
				AND query ~ '^SELECT array_agg.virtualtransaction.*list_published_tables' AND state = 'idle'
				AND state_change > (SELECT max(xact_start) FROM pg_stat_activity WHERE datname = current_database() AND query ~ '^DELETE')`
			if s.queryText(s.source, isPolling) != "true" {
				return errors.New("no session polls the writers")
			}
			return nil
		})
		s.assertQuery(s.source, "SELECT count(numbering) FROM "+s.getMetadata()+".log_progress", "0")
		requireNoError(t, errors.Join(writer.Commit(s.ctx), <-finished))
	}
}

func TestFenceFailsAfterItsWriterHasDroppedAPartition(t *testing.T) {
	s := newEventsSplit(t)
	s.handOff(true)
	s.assertConverged()
	fenceCheck := "SELECT " + s.getMetadata() + ".require_published_partitions()"
	s.assertSQLState(s.shards[0], "DROP TABLE month_1; "+fenceCheck, "55000")
	s.assertSQLState(s.shards[0], attachMonth4+fenceCheck, "55000")
	s.exec(s.shards[0], createMonth4+fenceCheck)
}

func TestNewPartitionDoesNotHideADropInAnotherTable(t *testing.T) {
	s := newOrderSplit(t, partitionedGroupSetup, "tickets:account_id venues")
	s.total.DescribeGroup(s.topology)
	s.start().handOff(true)
	// The drop takes effect between the first and the last statement of the transaction that creates the partition.
	s.exec(s.shards[0], `CREATE FUNCTION public.drop_tickets() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
			IF to_regclass('shard_0.orders_2') IS NOT NULL THEN DROP TABLE IF EXISTS shard_0.tickets_1; END IF;
		END $$;
		CREATE EVENT TRIGGER drop_tickets ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION public.drop_tickets();
		ALTER EVENT TRIGGER drop_tickets ENABLE ALWAYS`)
	s.exec(s.source, "CREATE TABLE orders_2 PARTITION OF orders FOR VALUES FROM (100) TO (200)")
	s.waitForResult(s.shards[0], "to_regclass('orders_2') IS NOT NULL", "true")
	s.exec(s.shards[0], "DROP EVENT TRIGGER drop_tickets")
	s.waitForResult(s.source, fmt.Sprint("SELECT count(*) FROM tickets WHERE account_id = ", findShardKey(0, 1)), "0")
}

// The rewrite stands for any write without a record, such as the move of a row out of a default partition.
func TestUpdateGetsItsTOASTValuesFromARowThatAnOlderTransactionRewrote(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", narrowParcelsSetup)
	requireNoError(t, s.total.Retain(s.ctx, 0))
	start := s.getHead()
	rewrite := s.begin(s.source, "SELECT pg_current_xact_id()")
	s.exec(s.source, "UPDATE parcels SET status = 'held' WHERE id = 1")
	s.exec(rewrite, "ALTER TABLE parcels ALTER status TYPE text USING status || ''; SELECT "+s.getMetadata()+".accept_migration(NULL)")
	requireNoError(t, rewrite.Commit(s.ctx))
	if record := s.waitForRecords(s.startTail(start), 1)[0]; record.Kind != change.RecordPut {
		t.Fatalf("the update became a record of kind %d, expected a put", record.Kind)
	}
}

// The slot outlasts the log's position in it, because the shards share it.
func TestAdvanceThatWaitsForTheRequestOfARepairDoesNotUndoIt(t *testing.T) {
	s := newTicketSplit(t)
	// Beside the other shard's reader, the idle log is advanced at intervals.
	s.runCutover(handoff.Request{Shards: []int{1}, RelaxConstraints: true})
	metadata := pgroute.GetMetadataSchema("shard_0", "orders")
	s.waitForResult(s.shards[0], "SELECT count(start_lsn) FROM "+metadata+".log_progress WHERE numbering IS NOT NULL", "1")
	oldNumbering := s.queryText(s.shards[0], "SELECT numbering FROM "+metadata+".log_progress")
	request := s.begin(s.shards[0], "SELECT "+metadata+".drop_slot()")
	s.waitForResult(s.shards[0], `SELECT count(*) > 0 FROM pg_stat_activity WHERE datname = current_database()
		AND wait_event_type = 'Lock' AND query ~ 'SET start_lsn = greatest'`, "true")
	requireNoError(t, request.Commit(s.ctx))
	// The lock queues behind that statement.
	s.exec(s.shards[0], "BEGIN; LOCK "+metadata+".log_progress IN SHARE MODE; COMMIT")
	s.assertQuery(s.shards[0], "SELECT count(start_lsn) FROM "+metadata+".log_progress WHERE numbering = '"+oldNumbering+"'", "0")
}
