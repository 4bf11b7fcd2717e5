package postgres_test

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

var errEnough = errors.New("the expected records were received")

// tail returns the total table's first recordCount records after a position, and the size of the largest page.
func (s *split) tail(after uint64, recordCount int) (records []change.Record, maxPageBytes int) {
	s.Helper()
	err := s.total.Tail(s.ctx, after, func(page change.Page) error {
		pageBytes := 0
		for _, record := range page.Records {
			pageBytes += len(record.Value)
		}
		if records, maxPageBytes = append(records, page.Records...), max(maxPageBytes, pageBytes); len(records) >= recordCount {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		s.Fatalf("Tail returned %d records and error %v, expected %d records", len(records), err, recordCount)
	}
	return records, maxPageBytes
}

func (s *split) getHead() uint64 {
	s.Helper()
	state, err := s.total.GetState(s.ctx)
	requireNoError(s.T, err)
	return state.Head
}

// TestLargeTransactionIsPagedAndReplayed has a transaction of 20 times the decoding memory, which a marker overtakes.
func TestLargeTransactionIsPagedAndReplayed(t *testing.T) {
	const rowCount = 20000
	s := newShipmentsSplit(t)
	requireNoError(t, s.total.Retain(s.ctx, 0))
	start := s.getHead()
	large := s.begin(s.source, fmt.Sprintf("INSERT INTO shipments SELECT 1000 + n, n, repeat('x', 1000) FROM generate_series(1, %d) n", rowCount))
	s.exec(s.source, "BEGIN; DELETE FROM shipments WHERE shipment_id = 2; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK; DELETE FROM shipments WHERE shipment_id = 1")
	middle := s.getHead()
	requireNoError(t, large.Commit(s.ctx))
	records, maxPageBytes := s.tail(start, 1+rowCount)
	if first, last := records[0].Position, records[rowCount].Position; first > middle || records[1].Position <= middle || last > s.getHead() || maxPageBytes > 5<<20 {
		t.Fatalf("the positions are %d, %d to %d with heads %d and %d, and the largest page has %d bytes", first, records[1].Position, last, middle, s.getHead(), maxPageBytes)
	}
	if replayed, _ := s.tail(records[rowCount/2].Position, rowCount/2); !reflect.DeepEqual(replayed, records[rowCount/2+1:]) {
		t.Fatal("the replay from the middle of the transaction has other records")
	}
}

func TestSlotAdvancesOnQuietTable(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.exec(s.source, "UPDATE shipments SET note = 'last write'; CREATE TABLE other AS SELECT generate_series(1, 10000)")
	query := fmt.Sprintf("SELECT min(confirmed_flush_lsn) BETWEEN '%s' AND pg_current_wal_lsn() FROM pg_replication_slots WHERE database = current_database()", s.queryText(s.source, "SELECT pg_current_wal_lsn()"))
	for _, pool := range append(s.shards, s.source) {
		s.waitUntil(func() error {
			if s.queryText(pool, query) != "true" {
				return errors.New("the slot has not advanced")
			}
			return nil
		})
	}
}

func TestLostSlotCostsRepair(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.stopStreams()
	head := s.getHead()
	requireNoError(t, s.total.ReleaseLog(s.ctx))
	s.exec(s.source, "DELETE FROM shipments WHERE shipment_id < 10; UPDATE shipments SET account_id = account_id + 1 WHERE shipment_id < 30")
	const untouched = "SELECT string_agg(xmin::text, '' ORDER BY shipment_id) FROM shipments WHERE shipment_id >= 30"
	before := s.queryText(s.shards[0], untouched)
	s.startStreams()
	s.assertConverged()
	s.assertQuery(s.shards[0], untouched, before)
	if s.getHead() <= head {
		t.Fatalf("the head is %d, expected it above %d", s.getHead(), head)
	}
}

// TestReleaseLogWaitsForSlotCreation has a private server, because an open transaction delays the slots of every database.
func TestReleaseLogWaitsForSlotCreation(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	s := newSource(t, server, shipmentsSetup).openStores(server, "shipments", "account_id")
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	open := s.begin(s.shards[0], "SELECT pg_current_xact_id()")
	created, released := make(chan error, 1), make(chan error, 1)
	waitForRow := func(query string) {
		s.waitUntil(func() error {
			if len(released) == 0 && s.queryText(s.source, "SELECT EXISTS ("+query+")") != "true" {
				return fmt.Errorf("%s returned no row", query)
			}
			return nil
		})
	}
	go func() { created <- s.total.Retain(s.ctx, 0) }()
	waitForRow("SELECT FROM pg_replication_slots WHERE active")
	go func() { released <- s.total.ReleaseLog(s.ctx) }()
	waitForRow("SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
	requireNoError(t, open.Commit(s.ctx))
	requireNoError(t, <-created)
	requireNoError(t, <-released)
	s.assertQuery(s.source, "SELECT count(*) FROM pg_replication_slots", "0")
}

// TestRewoundLogCostsRepair leaves the source as a restore from a backup does: without its slot, with an older
// position, and with the metadata of another incarnation. A snapshot of a running machine keeps the incarnation.
func TestRewoundLogCostsRepair(t *testing.T) {
	t.Parallel()
	for name, assignments := range map[string]string{
		"other incarnation":                    "position = {head}, incarnation = ''",
		"same incarnation":                     "position = {head}",
		"head stays below the cursors":         "position = {head} - 1e6",
		"first marker stays below the cursors": "position = position - 5000, lsn = pg_current_wal_insert_lsn() + 1e9",
	} {
		t.Run(name, func(t *testing.T) { assertRewoundLogIsRepaired(t, assignments) })
	}
}

func assertRewoundLogIsRepaired(t *testing.T, assignments string) {
	s := newShipmentsSplit(t).start()
	head := s.getHead()
	s.exec(s.source, "UPDATE shipments SET note = 'lost'")
	s.assertConverged()
	s.stopStreams()
	requireNoError(t, s.total.ReleaseLog(s.ctx))
	s.exec(s.source, fmt.Sprintf(`SET LOCAL tablesplit.writer = 'on'; UPDATE shipments SET note = 'loaded'; DELETE FROM %[1]s.row_version;
		UPDATE %[1]s.log_head SET %s;
		UPDATE %[1]s.log_progress SET reserved_position = 0, visible_position = 0, probe_position = 0`, s.getMetadata(),
		strings.ReplaceAll(assignments, "{head}", fmt.Sprint(head))))
	s.startStreams()
	s.exec(s.source, "DELETE FROM shipments WHERE shipment_id < 10")
	s.assertConverged()
}

func TestTruncateHaltsUntilResumed(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.assertSQLState(s.shards[0], "TRUNCATE shipments", "TS001")
	s.exec(s.source, "TRUNCATE shipments; INSERT INTO shipments VALUES (1000, 1)")
	s.waitForMessage(change.TotalLog, "was truncated", s.getMetadata()+".resume_stream()")
	s.assertQuery(s.shards[0], "SELECT count(*) > 1 FROM shipments", "true")
	s.exec(s.source, "SELECT "+s.getMetadata()+".resume_stream()")
	s.assertConverged()
}

func TestDDLHaltsUntilResumed(t *testing.T) {
	s := newShipmentsSplit(t).start()
	resume := "; SELECT " + s.getMetadata() + ".resume_stream()"
	s.exec(s.source, "ALTER TABLE shipments ADD extra int DEFAULT 7")
	s.waitForMessage(change.TotalLog, "extra", "resume_stream()")
	s.exec(s.source, "UPDATE shipments SET note = 'while halted'")
	s.exec(s.source, "ALTER TABLE shipments DROP extra"+resume)
	s.assertConverged()

	// A rewrite changes rows without a log record.
	const rewrite = "ALTER TABLE shipments ALTER note TYPE varchar(30)"
	s.exec(s.source, rewrite+" USING upper(note)")
	s.waitForMessage(change.TotalLog, "character varying(30)")
	for _, shard := range s.shards {
		s.exec(shard, rewrite+resume)
	}
	s.exec(s.source, resume)
	s.assertConverged()
	s.assertQuery(s.shards[0], "SELECT min(note) FROM shipments", "WHILE HALTED")

	s.exec(s.source, rewrite+" USING lower(note)")
	s.waitForMessage(change.TotalLog, "was rewritten")
	s.exec(s.source, resume)
	s.assertConverged()
}

func TestChangedPublicationHaltsUntilResumed(t *testing.T) {
	s := newShipmentsSplit(t).start()
	for i, statements := range []string{
		"DROP PUBLICATION %[1]s; %[2]s",
		"ALTER PUBLICATION %[1]s DROP TABLE shipments; %[2]s; ALTER PUBLICATION %[1]s ADD TABLE shipments",
		"ALTER PUBLICATION %[1]s SET (publish = 'insert'); %[2]s",
	} {
		s.exec(s.source, fmt.Sprintf(statements, s.getMetadata(), fmt.Sprintf("UPDATE shipments SET note = 'unpublished %d'", i)))
		s.waitForMessage(change.TotalLog, "publication", "resume_stream()")
		s.exec(s.source, "SELECT "+s.getMetadata()+".resume_stream()")
		s.assertConverged()
		s.exec(s.source, "UPDATE shipments SET note = 'published'")
		s.assertConverged()
	}
}

// A reader's own timeouts must not depend on the server's.
func TestSlowReaderOutlastsServerTimeouts(t *testing.T) {
	s := newShipmentsSplit(t)
	s.exec(s.source, `DO $$ DECLARE setting text; BEGIN
		FOR setting IN SELECT name FROM pg_settings WHERE name IN ('wal_sender_timeout', 'transaction_timeout') LOOP
			EXECUTE format('ALTER DATABASE %I SET %s = 1000', current_database(), setting);
		END LOOP; END $$; UPDATE shipments SET note = repeat('x', 2000)`)
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	pause := sync.OnceFunc(func() { time.Sleep(1500 * time.Millisecond) })
	_, err := s.total.Scan(s.ctx, &change.Scan{}, func([]change.Row) error { pause(); return nil })
	requireNoError(t, err)

	requireNoError(t, s.total.Retain(s.ctx, 0))
	start, pageCount := s.getHead(), 0
	s.exec(s.source, "DELETE FROM shipments WHERE shipment_id = 1")
	err = s.total.Tail(s.ctx, start, func(change.Page) error {
		if pageCount++; pageCount > 1 {
			return errEnough
		}
		time.Sleep(1500 * time.Millisecond)
		s.exec(s.source, "DELETE FROM shipments WHERE shipment_id = 2")
		return nil
	})
	if !errors.Is(err, errEnough) {
		t.Fatalf("Tail returned error %v, expected a second page", err)
	}
}

func TestServersRestart(t *testing.T) {
	t.Parallel()
	servers := []*testServer{newPrivateServer(t), newPrivateServer(t)}
	s := newSource(t, servers[0], shipmentsSetup).openStores(servers[1], "shipments", "account_id").start()
	owner := s.source
	// A fast shutdown waits for the slots' readers, and an immediate one is a crash.
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGQUIT} {
		for _, server := range servers {
			s.waitForSQLState(owner, "UPDATE shipments SET note = note || '.'", "")
			requireNoError(t, server.stop(signal))
			requireNoError(t, server.start())
			s.waitForSQLState(owner, "DELETE FROM shipments WHERE shipment_id = (SELECT min(shipment_id) FROM shipments)", "")
		}
		s.assertConverged()
		s.handOff(true)
		owner = s.shards[0]
	}
}

func TestSlotNeedsWALLimit(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	s := newSource(t, server, shipmentsSetup).openStores(server, "shipments", "account_id")
	setLimit := func(limit string) {
		requireNoError(t, server.Exec(s.ctx, "postgres", "ALTER SYSTEM SET max_slot_wal_keep_size = '"+limit+"'"))
		requireNoError(t, errors.Join(server.stop(syscall.SIGINT), server.start()))
	}
	assertRefusal := func(call func() error) {
		t.Helper()
		var err error
		s.waitUntil(func() error {
			if err = call(); failure.IsTransient(err) {
				return err
			}
			return nil
		})
		if !failure.Is(err, failure.Halted) || !strings.Contains(err.Error(), "ALTER SYSTEM SET max_slot_wal_keep_size") {
			t.Fatalf("got error %v, expected Halted with the statement that sets a limit", err)
		}
		s.assertQuery(s.source, "SELECT count(*) FROM pg_replication_slots", "0")
	}
	prepare := func() error { return s.total.Prepare(s.ctx, nil) }
	setLimit("-1")
	assertRefusal(prepare)
	setLimit("1GB")
	s.waitUntil(prepare)
	// A promoted standby has the metadata, no slot, and settings of its own.
	setLimit("-1")
	assertRefusal(func() error { return s.total.Retain(s.ctx, 0) })
	setLimit("1GB")
	s.start().assertConverged()
}

// After a gap, a sink has rows whose unique values now belong to other rows. The repair has to wait for the stream.
func TestStaleRowsDoNotBlockTheirRepair(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+`; UPDATE shipments SET note = shipment_id;
		ALTER TABLE shipments ADD code text GENERATED ALWAYS AS (trim(note)) STORED; CREATE UNIQUE INDEX ON shipments (lower(code)) WHERE note <> ''`).start()
	for i, owner := range []database{s.source, s.shards[0]} {
		s.stopStreams()
		requireNoError(t, s.stores[i].ReleaseLog(s.ctx))
		account := findShardKey(0, 1)
		id := s.queryText(s.source, fmt.Sprint("SELECT min(shipment_id) FROM shipments WHERE account_id = ", account))
		s.exec(owner, fmt.Sprintf("DELETE FROM shipments WHERE shipment_id IN (%[1]s, %[1]s + 10)", id))
		requireNoError(t, s.stores[i].Retain(s.ctx, 0))
		s.isCopyDisabled = true
		s.startStreams()
		s.waitUntilCaughtUp()
		// One row reuses a primary key, and one the value of a secondary index.
		s.exec(owner, fmt.Sprintf("INSERT INTO shipments VALUES (%[1]s, %[2]d, ''), (-%[1]s, %[2]d, %[1]s + 10)", id, findShardKey(0, account+1)))
		s.waitUntilCaughtUp()
		s.stopStreams()
		s.isCopyDisabled = false
		s.startStreams()
		s.assertConverged()
		s.handOff(true)
	}
}

// The lost history had several restarts, so its position is above the one jump of the restored server.
func TestTailFromAboveTheEndOfARestoredLogIsTruncated(t *testing.T) {
	s := newShipmentsSplit(t)
	requireNoError(t, s.total.Retain(s.ctx, 0))
	lostPosition := s.getHead() + 1<<44
	s.exec(s.source, "UPDATE "+s.getMetadata()+".log_head SET incarnation = ''; DELETE FROM shipments")
	err := s.runStep(func() error { return s.total.Tail(s.ctx, lostPosition, func(change.Page) error { return errEnough }) })
	if !failure.Is(err, failure.Truncated) || s.getHead() <= lostPosition {
		t.Fatalf("Tail returned %v and the head is %d, expected Truncated and a head above %d", err, s.getHead(), lostPosition)
	}
}

func TestNoSinkPassesAHeadThatFollowsAnUnpublishedWrite(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.waitUntilCaughtUp()
	s.exec(s.source, "ALTER PUBLICATION "+s.getMetadata()+" SET (publish = 'insert'); UPDATE shipments SET note = 'unpublished'")
	head := s.getHead()
	s.waitForMessage(change.TotalLog, "resume_stream()")
	if cursor := s.readers[change.TotalLog].GetStatus().Sinks[0].Cursor; cursor >= head {
		t.Fatalf("the sink's cursor is %d, expected it below the head %d", cursor, head)
	}
}
