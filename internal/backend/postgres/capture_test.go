package postgres_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/pgroute"
)

// parcelsSetup has the shard key in its primary key, and no TOAST value yet.
const parcelsSetup = `CREATE TABLE parcels (id int, account_id int, status text, body text, PRIMARY KEY (id, account_id));
	INSERT INTO parcels SELECT n, n, 'loaded' FROM generate_series(1, 20) n;
	CREATE FUNCTION build_body(seed int) RETURNS text RETURN (SELECT string_agg(md5(seed || ' ' || i), '')
	FROM generate_series(1, 400) i)`

const identityQuery = "SELECT relreplident FROM pg_class WHERE relname = 'parcels'"

func (s *split) waitForQuery(target database, query, expected string) {
	s.Helper()
	s.waitUntil(func() error {
		if actual := s.queryText(target, query); actual != expected {
			return fmt.Errorf("%s returned %q, expected %q", query, actual, expected)
		}
		return nil
	})
}

// startTail reads the total table's log until the test ends. The result returns the records so far.
func (s *split) startTail(after uint64) (listRecords func() []change.Record) {
	ctx, cancel := context.WithCancel(s.ctx)
	var tail sync.WaitGroup
	var mutex sync.Mutex
	var records []change.Record
	s.Cleanup(func() {
		cancel()
		tail.Wait()
	})
	tail.Go(func() {
		err := s.total.Tail(ctx, after, func(page change.Page) error {
			mutex.Lock()
			defer mutex.Unlock()
			records = append(records, page.Records...)
			return nil
		})
		s.Logf("the tail ended: %v", err)
	})
	return func() []change.Record {
		mutex.Lock()
		defer mutex.Unlock()
		return records
	}
}

func (s *split) waitForRecords(listRecords func() []change.Record, count int) []change.Record {
	s.Helper()
	s.waitUntil(func() error {
		if actual := len(listRecords()); actual < count {
			return fmt.Errorf("the log has %d records, expected %d", actual, count)
		}
		return nil
	})
	return listRecords()
}

func (s *split) countRejoins() (count uint64) {
	for _, sink := range s.readers[change.TotalLog].GetStatus().Sinks {
		count += sink.RejoinCount
	}
	return count
}

func TestPlainSQLDoesNoExtraWorkBeforeTheFirstHandoff(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", parcelsSetup).start()
	tx := s.begin(s.source, `INSERT INTO parcels VALUES (100, 1); UPDATE parcels SET status = 'held';
		UPDATE parcels SET account_id = account_id + 1 WHERE id < 5; DELETE FROM parcels
		WHERE id > 15; SET CONSTRAINTS ALL IMMEDIATE`)
	s.assertQuery(
		tx,
		`SELECT string_agg(DISTINCT coalesce(relnamespace::regnamespace::text, locktype), ' ') FROM pg_locks
		LEFT JOIN pg_class ON oid = relation WHERE pid = pg_backend_pid() AND (locktype = 'advisory'
		OR relation >= 16384)`,
		"public",
	)
	requireNoError(t, tx.Commit(s.ctx))
	s.assertConverged()
	s.assertQuery(s.source, "SELECT count(*) FROM pg_trigger WHERE tgrelid = 'parcels'::regclass", "0")
	s.assertQuery(s.source, identityQuery, "d")
}

func TestReplicaIdentityIsTheSmallestThatHasWholeRows(t *testing.T) {
	t.Parallel()
	const narrowKey = "; ALTER TABLE parcels DROP CONSTRAINT parcels_pkey, ADD PRIMARY KEY (id)"
	for name, test := range map[string]struct{ setup, expected string }{
		"shard key in another unique index": {narrowKey + "; CREATE UNIQUE INDEX ON parcels (account_id, id)", "f"},
		"shard key only included":           {narrowKey + "; CREATE UNIQUE INDEX ON parcels (id) INCLUDE (account_id)", "f"},
		"TOAST value":                       {"; UPDATE parcels SET body = build_body(id)", "f"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "parcels", "account_id", parcelsSetup+test.setup).start()
			s.assertQuery(s.source, identityQuery, test.expected)
			s.exec(
				s.source,
				"UPDATE parcels SET status = 'held'; UPDATE parcels SET account_id = account_id + 1; DELETE FROM parcels WHERE id > 15",
			)
			s.handOff(true)
			s.exec(s.shards[0], "UPDATE parcels SET status = 'sent'; DELETE FROM parcels WHERE id > 10")
			s.assertConverged()
		})
	}
}

// The first TOAST values are written while no process can widen the replica identity.
func TestUnchangedTOASTValueIsSuppliedBeforeTheIdentityIsWidened(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		transactions []string
	}{
		"last change": {transactions: []string{"UPDATE parcels SET status = 'held', account_id = account_id + id % 2"}},
		"superseded changes": {transactions: []string{"UPDATE parcels SET status = 'held'", "DELETE FROM parcels WHERE id > 15",
			"UPDATE parcels SET status = 'sent' WHERE id > 10", "UPDATE parcels SET status = 'lost', body = build_body(-id) WHERE id < 5"}},
		"subtransaction": {transactions: []string{"BEGIN; SAVEPOINT a; UPDATE parcels SET status = 'held'; COMMIT"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "parcels", "account_id", parcelsSetup).start()
			s.stopStreams()
			for _, transaction := range append([]string{"UPDATE parcels SET body = build_body(id)"}, test.transactions...) {
				s.exec(s.source, transaction)
			}
			s.assertQuery(s.source, identityQuery, "d")
			s.startStreams()
			s.assertConverged()
			s.waitForQuery(s.source, identityQuery, "f")
			if rejoinCount := s.countRejoins(); rejoinCount > 0 {
				t.Fatalf("the sinks rejoined the log %d times, expected no repair", rejoinCount)
			}
		})
	}
}

// A COPY of narrow rows has more records than a marker estimates from its WAL.
func TestRecordsBeyondTheEstimateKeepTheirOrder(t *testing.T) {
	const rowCount = 100000
	t.Parallel()
	server := newPrivateServer(t)
	s := newSource(t, server, "CREATE TABLE counters (id int PRIMARY KEY)").openStores(server, "counters", "id")
	requireNoError(t, s.total.Retain(s.ctx, 0))
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	start := s.getHead()
	_, err := s.source.CopyFrom(s.ctx, pgx.Identifier{"counters"}, []string{"id"},
		pgx.CopyFromSlice(rowCount, func(i int) ([]any, error) { return []any{i}, nil }))
	requireNoError(t, err)
	// The index's WAL would make up for the narrow rows.
	s.exec(s.source, "UPDATE "+s.getMetadata()+".log_head SET lsn = pg_current_wal_insert_lsn(), open_ids = NULL")
	fenced := s.commitStep(change.RecordFence, fenceStep[0].Ownership)
	s.exec(s.source, "UPDATE "+s.getMetadata()+".ownership SET fence_expires_at = 'infinity'")

	listRecords := s.startTail(start)
	patch, err := s.total.ReadRows(s.ctx, nil)
	requireNoError(t, err)
	records := s.waitForRecords(listRecords, rowCount+1)
	lastRow, fence := records[rowCount-1], records[rowCount]
	if fenced.Fence >= lastRow.Position || fence.Kind != change.RecordFence || fence.Position <= lastRow.Position {
		t.Fatalf(
			"the last row is at %d, and fence %d became %+v, expected it to be displaced behind the row",
			lastRow.Position,
			fenced.Fence,
			fence,
		)
	}
	if high := patch.Snapshots[0].High; high.Less(lastRow.Version) || s.getHead() < fence.Position {
		t.Fatalf("High is %s and the head %d, expected both above position %d", high, s.getHead(), lastRow.Position)
	}
	if owner := s.commitStep(change.RecordRelease, fenced); owner != fenceStep[0].Ownership {
		t.Fatalf("the release of a displaced fence returned %+v, expected an abort", owner)
	}
}

func TestSnapshotStaysBelowADecodedCommitUntilItIsVisible(t *testing.T) {
	s := newSplitWithAbsentStandby(t)
	requireNoError(t, s.total.Retain(s.ctx, 0))
	listRecords := s.startTail(s.getHead())
	committed := s.startUntilStandbyWait(func() error {
		_, err := s.source.Exec(s.ctx, "SET LOCAL synchronous_commit = on; "+buildRowUpdate(1, "stalled"))
		return err
	})
	s.exec(s.source, buildRowUpdate(2, "visible"))
	records := s.waitForRecords(listRecords, 2)
	key, stalledValue := s.encodeRow(map[string]any{"shipment_id": 1, "account_id": 1, "note": "stalled"})
	patch, err := s.total.ReadRows(s.ctx, [][]byte{key})
	requireNoError(t, err)
	if snapshot := patch.Snapshots[0]; !snapshot.Low.Less(records[0].Version) ||
		snapshot.High.Less(records[1].Version) {
		t.Fatalf(
			"the snapshot is %+v, expected Low below %s and High from %s",
			snapshot,
			records[0].Version,
			records[1].Version,
		)
	}
	s.interruptStandbyWait("pg_cancel_backend")
	requireNoError(t, <-committed)
	s.waitUntil(func() error {
		if patch, err = s.total.ReadRows(s.ctx, [][]byte{key}); err == nil &&
			patch.Snapshots[0].Low.Less(records[1].Version) {
			return fmt.Errorf("the snapshot is %+v, expected Low from %s", patch.Snapshots[0], records[1].Version)
		}
		return err
	})
	if !bytes.Equal(patch.Rows[0].Value, stalledValue) {
		t.Fatalf("the row is %q, expected %q", patch.Rows[0].Value, stalledValue)
	}
}

func TestReaderNeverCountsAsASynchronousStandby(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	// tablesplit's own commits do not wait, so the reader keeps running and reporting its status.
	requireNoError(t, server.Exec(t.Context(), "postgres", "ALTER ROLE ALL SET synchronous_commit = local"))
	s := newSource(t, server, shipmentsSetup).openStores(server, "shipments", "account_id").start()
	s.exec(s.source, "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'")
	requireNoError(t, errors.Join(server.stop(syscall.SIGINT), server.start()))
	s.waitForQuery(
		s.source,
		"SELECT bool_or(active) FROM pg_replication_slots WHERE database = current_database()",
		"true",
	)
	finished := make(chan error, 3)
	for id, level := range []string{"remote_write", "on", "remote_apply"} {
		go func() {
			_, err := s.source.Exec(s.ctx, "SET LOCAL synchronous_commit = "+level+"; "+buildRowUpdate(1+id, level))
			finished <- fmt.Errorf("the commit with %s returned error %v", level, err) //nolint:errorlint // err may be nil.
		}()
	}
	// The reader sends its status, and confirms its slot, once a second.
	select {
	case err := <-finished:
		t.Errorf("%v, expected it to wait for a standby", err)
	case <-time.After(8 * time.Second):
	}
	s.removeStandby()
	s.assertConverged()
}

func TestFailedSlotCreationTakesNoPositions(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	s := newSource(t, server, shipmentsSetup).openStores(server, "shipments", "account_id")
	requireNoError(t, s.total.Retain(s.ctx, 0))
	s.exec(s.source, "SELECT "+s.getMetadata()+".drop_slot()")
	s.exec(s.source, "ALTER SYSTEM SET wal_level = replica")
	requireNoError(t, errors.Join(server.stop(syscall.SIGINT), server.start()))
	s.waitUntil(func() error { _, err := s.total.GetState(s.ctx); return err })
	head := s.getHead()
	var err error
	for range 10 {
		err = s.total.Retain(s.ctx, 0)
	}
	if usedCount := s.getHead() - head; usedCount > 1<<20 || !failure.Is(err, failure.Halted) ||
		!strings.Contains(err.Error(), "wal_level") {
		t.Fatalf(
			"the attempts took %d positions and returned error %v, expected a few and Halted with the cause",
			usedCount,
			err,
		)
	}
}

func TestRestartedSourceServesAloneBeforeTheFirstHandoff(t *testing.T) {
	s := newTwoServerSplit(t)
	s.stopStreams()
	requireNoError(
		t,
		errors.Join(s.shardServer.stop(syscall.SIGQUIT), s.sourceServer.stop(syscall.SIGQUIT), s.sourceServer.start()),
	)
	s.exec(s.source, buildUpdate(0, "after restart"))
	router := pgroute.New(
		"shipments",
		pgroute.Table{Database: s.source},
		[]pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}},
	)
	if rowCount, err := countRows(s.ctx, router, 1, 1); err != nil || rowCount != 20 {
		t.Fatalf("the router found %d rows with error %v, expected 20", rowCount, err)
	}
	key, value := s.encodeRow(map[string]any{"shipment_id": 1, "account_id": 1})
	s.waitUntil(func() error {
		_, err := s.total.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
		return err
	})
	requireNoError(t, s.shardServer.start())
	s.startStreams()
	s.assertConverged()
	if rejoinCount := s.countRejoins(); rejoinCount > 0 {
		t.Fatalf("the sinks rejoined the log %d times, expected no repair", rejoinCount)
	}
}

// The restored source takes more changes than it lost before any process of tablesplit sees it.
func TestChangesAfterARestoreDoNotReusePositions(t *testing.T) {
	s := newTwoServerSplit(t)
	s.stopStreams()
	s.createBackup(s.sourceServer)
	s.exec(s.source, buildRowUpdate(1, "lost"))
	// Only the combined copy gets the lost change, so the confirmation with the shards finds no loss.
	s.isPaused = func(name string) bool { return strings.HasPrefix(name, "shard/") }
	s.startStreams()
	s.waitForNote(s.combinedCopy, 1, "lost")
	s.stopStreams()
	s.isPaused = nil
	s.startOldCopy(s.sourceServer)
	s.exec(s.source, "UPDATE shipments SET note = 'after restore' WHERE shipment_id > 1")
	s.startStreams()
	s.assertConverged()
}

// The backup has no fence, and its confirmation does not wait for the shards.
func TestSourceFromBeforeItsFenceIsClosedOnceAShardAnswers(t *testing.T) {
	t.Parallel()
	for name, lateShards := range map[string][]int{"at once": nil, "one shard later": {0}, "all shards later": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			s := newTwoServerSplit(t)
			s.createStandby(s.sourceServer)
			s.handOff(true)
			s.exec(s.shards[0], buildUpdate(0, "after cutover"))
			allowConnections := func(isAllowed bool) {
				for _, shard := range lateShards {
					database := s.shards[shard].Config().ConnConfig.Database
					requireNoError(t, s.shardServer.Exec(s.ctx, "postgres",
						fmt.Sprintf("ALTER DATABASE %s ALLOW_CONNECTIONS %t", database, isAllowed),
						"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = '"+database+"'"))
				}
			}
			allowConnections(false)
			s.failOver(s.sourceServer)
			const isConfirmed = "SELECT bool_or(confirmed_incarnation = %[1]s.get_incarnation()) FROM %[1]s.ownership"
			s.waitForQuery(s.source, fmt.Sprintf(isConfirmed, s.getMetadata()), "true")
			allowConnections(true)
			s.waitForQuery(s.source, "SELECT bool_or(is_owner) FROM "+s.getMetadata()+".route", "false")
			s.assertSQLState(s.source, buildUpdate(0, "second write side"), pgroute.CodeWrongSide)
			s.assertConverged()
			s.assertNote(s.source, 0, "after cutover")
		})
	}
}

// assertStreamedVersionsAreFound needs every row to have been streamed. A row's entry is found only if SQL encodes its
// key as Go does.
func (s *split) assertStreamedVersionsAreFound() {
	s.Helper()
	const firstLogPosition = 1 << 40
	for _, shard := range s.stores[1:] {
		_, err := shard.Export(s.ctx, &change.Scan{}, func(rows []change.Row) error {
			for _, row := range rows {
				if row.Version.Position < firstLogPosition {
					return fmt.Errorf(
						"row %s has version %s, expected that of a log record",
						s.schema.FormatKey(row.Key),
						row.Version,
					)
				}
			}
			return nil
		})
		requireNoError(s.T, err)
	}
}

// Plain SQL leaves neither a version nor a tombstone that could outrank the patch.
func TestPatchFromBeforeATableWasTheWriteSideIsRejected(t *testing.T) {
	s, id := newShipmentsSplit(t).start(), findShardKey(0, 1)
	key, _ := s.encodeRow(map[string]any{"shipment_id": id, "account_id": id})
	patch, err := s.total.ReadRows(s.ctx, [][]byte{key})
	requireNoError(t, err)
	s.handOff(true)
	s.exec(s.shards[0], "DELETE FROM shipments WHERE shipment_id = $1", id)
	s.handOff(false)
	err = s.stores[1].Repair(s.ctx, patch)
	s.assertQuery(s.shards[0], fmt.Sprint("SELECT count(*) FROM shipments WHERE shipment_id = ", id), "0")
	if !failure.Is(err, failure.BelowFloor) {
		t.Fatalf("the patch returned error %v, expected BelowFloor", err)
	}
}

func TestUserCanReplaceAUniqueIndexWhileNoReaderRuns(t *testing.T) {
	s := newSplit(t, "shipments", "account_id",
		shipmentsSetup+"; CREATE UNIQUE INDEX by_account ON shipments (account_id, shipment_id)").start()
	s.stopStreams()
	s.exec(s.source, "DROP INDEX by_account; UPDATE shipments SET note = 'updated'; DELETE FROM shipments WHERE shipment_id < 9")
	s.startStreams()
	s.assertConverged()
}

func TestReplicaIdentityFitsTheUsersOwnPublications(t *testing.T) {
	t.Parallel()
	const keyIndex = shipmentsSetup + "; CREATE UNIQUE INDEX ON shipments (account_id, shipment_id); "
	for name, test := range map[string]struct {
		table, setup string
		isRefused    bool
	}{
		"column list without the shard key": {"shipments", keyIndex + "CREATE PUBLICATION own FOR TABLE shipments (shipment_id, note)", true},
		"column list on a partition":        {"events", eventsSetup + "; CREATE PUBLICATION own FOR TABLE month_1 (id, month)", true},
		"column list with one of two indexes": {"shipments", shipmentsSetup + `; ALTER TABLE shipments ALTER note SET NOT NULL,
			ADD rank int NOT NULL DEFAULT 0, ADD UNIQUE (account_id, shipment_id, note), ADD UNIQUE (account_id, shipment_id, rank);
			CREATE PUBLICATION own FOR TABLE shipments (shipment_id, account_id, rank)`, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, test.table, "account_id", test.setup)
			if err := s.total.Prepare(s.ctx, nil); (err != nil) != test.isRefused {
				t.Fatalf("Prepare returned %v, expected a refusal = %t", err, test.isRefused)
			}
			s.exec(s.source, "UPDATE "+test.table+" SET note = 'updated'")
		})
	}
}

func TestIdentityIndexThatTheUserHasChosenStays(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+`; CREATE UNIQUE INDEX by_account ON shipments (account_id, shipment_id);
		ALTER TABLE shipments REPLICA IDENTITY USING INDEX by_account`).start()
	s.assertQuery(s.source, "SELECT relreplident FROM pg_class WHERE relname = 'shipments'", "i")
}

func TestHaltedReaderGivesUpAnIdentityUnderWhichUpdatesFail(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.exec(s.source, "CREATE PUBLICATION own FOR TABLE shipments (shipment_id, note)")
	s.waitUntil(func() error {
		_, err := s.source.Exec(s.ctx, "UPDATE shipments SET account_id = account_id + 1")
		return err
	})
	s.exec(s.source, "DROP PUBLICATION own")
	s.waitForMessage(change.TotalLog, "resume_stream()")
	s.waitUntil(func() error {
		_, err := s.source.Exec(s.ctx, "SELECT "+s.getMetadata()+".resume_stream()")
		return err
	})
	s.assertConverged()
}
