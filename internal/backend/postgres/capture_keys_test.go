package postgres_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// listSetup has the rows of one account, with consecutive ids. It takes the options of the primary key.
const listSetup = `
CREATE TABLE entries (account_id int NOT NULL DEFAULT 1, id int, note text, PRIMARY KEY (account_id, id) %s);
INSERT INTO entries SELECT 1, n, 'old ' || n FROM generate_series(1, 5) n;`

func TestTriggerOfARowAPIWriteRenumbersRowsUnderADeferrableKey(t *testing.T) {
	s := newSplit(t, "entries", "account_id", fmt.Sprintf(listSetup, "INITIALLY DEFERRED")+`
		CREATE FUNCTION shift_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE entries SET id = id + 1 WHERE id > NEW.id;
			INSERT INTO entries VALUES (1, 6, 'transient');
			DELETE FROM entries WHERE note = 'transient';
			RETURN NULL;
		END $$;
		CREATE TRIGGER shift_rows AFTER INSERT ON entries FOR EACH ROW WHEN (NEW.note = 'new') EXECUTE FUNCTION shift_rows()`).start()
	s.assertWriteCode(s.newPut(0, columnValues{"account_id": 1, "note": "new"}), 0)
	s.waitUntilCaughtUp()
	s.assertQuery(s.shards[s.findShardOfAccount(1)], "SELECT string_agg(id::text, ' ' ORDER BY id) FROM entries", "0 2 3 4 5 6")
	s.assertConverged()
}

func (s *split) findShardOfAccount(account int) int {
	if findShardKey(0, account) == account {
		return 0
	}
	return 1
}

func TestRowsThatWereRenumberedWithoutThePrimaryKeyAreRepaired(t *testing.T) {
	s := newSplit(t, "entries", "account_id", fmt.Sprintf(listSetup, "")).start()
	statements := []string{
		"ALTER TABLE entries DROP CONSTRAINT entries_pkey, REPLICA IDENTITY FULL",
		"UPDATE entries SET id = id + 1",
		"ALTER TABLE entries ADD PRIMARY KEY (account_id, id), REPLICA IDENTITY DEFAULT",
	}
	for _, owner := range []database{s.source, s.shards[s.findShardOfAccount(1)]} {
		transaction := strings.Join(statements, "; ")
		s.assertSQLState(owner, transaction+"; SELECT "+s.getMetadata()+".require_published_partitions()", "55000")
		s.exec(owner, transaction)
		s.assertConverged()

		s.stopStreams()
		for _, statement := range statements {
			s.exec(owner, statement)
		}
		s.startStreams()
		s.assertConverged()
		s.handOff(true)
	}
	s.assertQuery(s.source, "SELECT string_agg(id::text, ' ' ORDER BY id) FROM entries", "5 6 7 8 9")
}

func TestMigrationThatRecreatesThePrimaryKeyCostsNoRepair(t *testing.T) {
	s := newSplit(t, "entries", "account_id", fmt.Sprintf(listSetup, "")).start()
	s.exec(s.source, "ALTER TABLE entries ALTER id TYPE int; SELECT "+s.getMetadata()+".accept_migration(NULL)")
	s.exec(s.source, "UPDATE entries SET note = 'later'")
	s.assertConverged()
	s.handOff(true)
	if count := s.countRejoinsOfAllLogs(); count != 0 {
		t.Fatalf("the sinks rejoined %d times, expected no repair", count)
	}
}

const attachDeferrableMonth = `CREATE TABLE month_4 (LIKE events, PRIMARY KEY (id, month) DEFERRABLE);
	ALTER TABLE events ATTACH PARTITION month_4 FOR VALUES FROM (4) TO (5)`

func TestPartitionWithItsOwnDeferrableKeyStopsTheStream(t *testing.T) {
	s := newEventsSplit(t)
	s.exec(s.source, attachDeferrableMonth+"; ALTER TABLE month_4 REPLICA IDENTITY FULL")
	s.exec(s.source, "INSERT INTO events SELECT n, 4, 1 FROM generate_series(1, 5) n; UPDATE month_4 SET id = id + 1")
	s.waitForMessage(change.TotalLog, "month_4", "deferrable")
	s.exec(s.source, `ALTER TABLE events DETACH PARTITION month_4; ALTER TABLE month_4 DROP CONSTRAINT month_4_pkey;
		ALTER TABLE events ATTACH PARTITION month_4 FOR VALUES FROM (4) TO (5)`)
	s.assertConverged()
}

func TestPartitionWithItsOwnDeferrableKeyIsRefused(t *testing.T) {
	s := newSplit(t, "events", "account_id", eventsSetup+"; "+attachDeferrableMonth)
	if err := s.total.Prepare(s.ctx, nil); !strings.Contains(fmt.Sprint(err), "month_4 has a deferrable primary key") {
		t.Fatalf("Prepare returned error %v, expected it to name the partition", err)
	}
}

func TestScanFindsARowThatATriggerMovedToADeletedKey(t *testing.T) {
	skipWithoutICU(t, "en-x-icu")
	s := newSplit(t, "entries", "owner", `
		CREATE TABLE entries (owner text COLLATE "en-x-icu", id int, PRIMARY KEY (owner, id));
		CREATE FUNCTION close_gap() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE entries SET id = id - 1; RETURN NULL; END';
		CREATE TRIGGER close_gap AFTER DELETE ON entries FOR EACH ROW EXECUTE FUNCTION close_gap()`).start()
	s.countScannedRows(change.KeyRange{End: []byte{0xfe}})
	row := columnValues{"owner": "a"}
	for _, write := range []*change.Write{s.newPut(1, row), s.newPut(2, row), s.newWrite(change.OperationDelete, 1, row)} {
		s.assertWriteCode(write, 0)
	}
	s.waitUntilCaughtUp()
	s.waitUntil(func() error {
		if s.queryText(s.source, "SELECT count(deleted_at) FROM "+s.getMetadata()+".row_version") == "0" {
			return nil
		}
		return errors.Join(errors.New("a tombstone is not collected"), s.total.CollectGarbage(s.ctx, 0))
	})
	if rowCount := s.countScannedRows(change.KeyRange{End: []byte{0xfe}}); rowCount != 1 {
		t.Fatalf("the scan found %d rows, expected 1", rowCount)
	}
}

func TestPrimaryKeyOfOnlyTheRootIsRefused(t *testing.T) {
	s := newSplit(t, "events", "id", `CREATE TABLE events (id int NOT NULL) PARTITION BY RANGE (id);
		CREATE TABLE all_events PARTITION OF events DEFAULT; ALTER TABLE ONLY events ADD PRIMARY KEY (id)`)
	if err := s.total.Prepare(s.ctx, nil); !strings.Contains(fmt.Sprint(err), "all_events lacks a primary key") {
		t.Fatalf("Prepare returned error %v, expected it to name the partition", err)
	}
}

func TestReferenceRowsThatWereRenumberedWithoutThePrimaryKeyAreRepaired(t *testing.T) {
	s := newTicketSplit(t)
	s.handOff(true)
	s.exec(s.source, `ALTER TABLE venues DROP CONSTRAINT venues_pkey, REPLICA IDENTITY FULL; UPDATE venues SET id = id + 1;
		ALTER TABLE venues ADD PRIMARY KEY (id)`)
	s.waitForResult(s.shards[0], listVenues, "2a 3b")
}

// Only the handoffs are refused while a partition lacks its key. The stream should stop, or keep both rows.
func TestKnownBugSinksMergeTheDuplicatesOfAPartitionWithoutAKey(t *testing.T) {
	s := newSplit(t, "events", "account_id", `CREATE TABLE events (id int NOT NULL, account_id int NOT NULL) PARTITION BY LIST (account_id);
		CREATE TABLE first_events PARTITION OF events (PRIMARY KEY (id)) FOR VALUES IN (1)`).start()
	s.exec(s.source, "CREATE TABLE other_events PARTITION OF events DEFAULT; INSERT INTO events VALUES (1, 2), (1, 2)")
	s.waitUntilCaughtUp()
	s.waitForResult(s.shards[s.findShardOfAccount(2)], "SELECT count(*) FROM events", "1")
}
