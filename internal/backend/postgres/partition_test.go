package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/pgroute"
)

// eventsSetup has a partition with subpartitions, and one with another column order in another schema.
const eventsSetup = `
CREATE TABLE events (id int, month int, account_id int NOT NULL, note text, PRIMARY KEY (id, month))
  PARTITION BY RANGE (month);
CREATE INDEX ON events (note);
CREATE TABLE month_1 PARTITION OF events FOR VALUES FROM (1) TO (2);
CREATE TABLE month_2 PARTITION OF events FOR VALUES FROM (2) TO (3) PARTITION BY HASH (id);
CREATE TABLE month_2_even PARTITION OF month_2 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE month_2_odd PARTITION OF month_2 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE SCHEMA other;
CREATE TABLE other.month_3 (note text, account_id int NOT NULL, month int NOT NULL, id int NOT NULL);
ALTER TABLE events ATTACH PARTITION other.month_3 FOR VALUES FROM (3) TO (4);
INSERT INTO events SELECT n, n % 3 + 1, n % 10, 'loaded' FROM generate_series(1, 300) n`

const (
	createMonth4 = "CREATE TABLE month_4 PARTITION OF events FOR VALUES FROM (4) TO (5); "
	fillMonth4   = "INSERT INTO events SELECT n, 4, n % 10 FROM generate_series(1, 100) n; "
	attachMonth4 = `CREATE TABLE month_4 (LIKE events);
		INSERT INTO month_4 SELECT n, 4, n % 10 FROM generate_series(1, 100) n;
		ALTER TABLE events ATTACH PARTITION month_4 FOR VALUES FROM (4) TO (5); `
	partitionsQuery = `SELECT string_agg(concat(relname, pg_get_expr(relpartbound, oid)), ' ' ORDER BY relname)
		FROM pg_class WHERE relispartition AND relkind IN ('r', 'p')`
)

func newEventsSplit(t *testing.T) *split {
	return newSplit(t, "events", "account_id", eventsSetup).start()
}

func (s *split) waitForEqualPartitions() {
	s.Helper()
	for _, shard := range s.shards {
		s.waitForResult(shard, partitionsQuery, s.queryText(s.source, partitionsQuery))
	}
}

func (s *split) countRejoinsOfAllLogs() (count uint64) {
	for _, reader := range s.readers {
		for _, sink := range reader.GetStatus().Sinks {
			count += sink.RejoinCount
		}
	}
	return count
}

func TestPartitionChangesOfTheSourceReachTheShards(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		statements  string
		needsRepair bool
	}{
		"move rows": {`UPDATE events SET month = month % 3 + 1 WHERE id < 100;
			DELETE FROM other.month_3 WHERE id > 200`, false},
		"create": {createMonth4 + fillMonth4, false},
		"rename": {"ALTER TABLE month_1 RENAME TO january", false},
		"attach empty": {`CREATE TABLE month_4 (LIKE events);
			ALTER TABLE events ATTACH PARTITION month_4 FOR VALUES FROM (4) TO (5)`, false},
		"create and delete": {createMonth4 + fillMonth4 + "DELETE FROM month_4 WHERE id < 50", true},
		"attach with rows":  {attachMonth4, true},
		"drop":              {"DROP TABLE month_2", true},
		"detach":            {"ALTER TABLE events DETACH PARTITION month_1 CONCURRENTLY", true},
		"create and drop":   {createMonth4 + fillMonth4 + "DROP TABLE month_4", true},
		"change while detached": {`ALTER TABLE events DETACH PARTITION month_1; UPDATE month_1 SET note = 'changed';
			ALTER TABLE events ATTACH PARTITION month_1 FOR VALUES FROM (1) TO (2)`, true},
		"change bounds": {`ALTER TABLE events DETACH PARTITION other.month_3;
			ALTER TABLE events ATTACH PARTITION other.month_3 FOR VALUES FROM (3) TO (5);` + fillMonth4, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newEventsSplit(t)
			s.exec(s.source, test.statements)
			s.exec(s.source, "UPDATE events SET note = 'later' WHERE id > 290")
			s.assertConverged()
			s.waitForEqualPartitions()
			s.handOff(true)
			if count := s.countRejoinsOfAllLogs(); count > 0 != test.needsRepair {
				t.Fatalf("the sinks rejoined %d times, expected a repair to be %t", count, test.needsRepair)
			}
			s.exec(s.shards[0], "UPDATE events SET note = 'on the shard'; DELETE FROM events WHERE id % 7 = 0")
			s.assertConverged()
		})
	}
}

func TestWriteSidesGetNewPartitionOfTheSource(t *testing.T) {
	s := newEventsSplit(t)
	s.handOff(true)
	s.exec(s.source, createMonth4+
		"CREATE UNIQUE INDEX one_note ON month_4 (account_id, note); GRANT SELECT ON month_4 TO PUBLIC")
	s.waitForEqualPartitions()
	insert := fmt.Sprintf("INSERT INTO events VALUES (%%d, 4, %d, 'note')", findShardKey(0, 0))
	s.exec(s.shards[0], fmt.Sprintf(insert, 1)+"; UPDATE month_4 SET id = 2")
	s.assertSQLState(s.shards[0], fmt.Sprintf(insert, 3), "23505")
	s.assertQuery(s.shards[0], "has_table_privilege('public', 'month_4', 'SELECT')", "true")
	s.assertConverged()
	if count := s.countRejoinsOfAllLogs(); count != 0 {
		t.Fatalf("the sinks rejoined %d times, expected no repair", count)
	}
}

func TestDefaultPartitionGivesUpRowsOfNewPartition(t *testing.T) {
	s := newSplit(t, "events", "account_id", eventsSetup+"; CREATE TABLE other_months PARTITION OF events DEFAULT").start()
	// The lock admits the rows, and keeps out the partition.
	reader := s.begin(s.shards[0], "LOCK other_months IN ACCESS SHARE MODE")
	s.exec(s.source, createMonth4+fillMonth4)
	s.waitUntilShardsEqualSource()
	s.assertQuery(s.shards[0], "SELECT count(*) > 0 FROM other_months", "true")
	account := findShardKey(0, 1)
	key, _ := s.encodeRow(map[string]any{"id": account, "month": 4, "account_id": account})
	before, err := s.stores[1].Read(s.ctx, &change.Read{Key: key})
	requireNoError(t, err)
	requireNoError(t, reader.Rollback(s.ctx))
	s.waitForEqualPartitions()
	s.assertQuery(s.shards[0], "SELECT count(*) FROM other_months", "0")
	if after, err := s.stores[1].Read(s.ctx, &change.Read{Key: key}); err != nil || after.Version != before.Version {
		t.Fatalf("the moved row has version %s and error %v, expected version %s", after.Version, err, before.Version)
	}
	s.assertConverged()
}

func TestPartitionChangesAfterCutoverFollowTheWriteSide(t *testing.T) {
	s := newEventsSplit(t)
	s.handOff(true)
	s.exec(s.shards[0], createMonth4+fmt.Sprintf("INSERT INTO events VALUES (1, 4, %d)", findShardKey(0, 0)))
	s.assertConverged()
	s.waitForEqualPartitions()

	s.exec(s.source, "ALTER TABLE events DETACH PARTITION month_1; DROP TABLE month_2")
	s.assertConverged()
	s.assertQuery(s.source, "SELECT count(*) FROM events", "301")
	s.waitForSQLState(s.source, "TRUNCATE month_1", "")

	for _, shard := range s.shards {
		s.exec(shard, "DROP TABLE month_3")
	}
	s.assertConverged()
	s.handOff(false)
	s.assertQuery(s.source, "SELECT count(*) FROM events", "201")
}

func TestRowsAttachedOnTheWrongSideAreKept(t *testing.T) {
	s := newEventsSplit(t)
	s.handOff(true)
	s.exec(s.source, attachMonth4)
	s.waitForMessage(change.TotalLog, "month_4", "another write side")
	s.waitUntil(func() error {
		_, err := handoff.Run(s.ctx, s.topology, handoff.Request{})
		if err == nil {
			t.Fatal("the rollback succeeded, expected a refusal")
		} else if strings.Contains(err.Error(), "month_4") {
			return nil
		}
		return err
	})
	s.exec(s.source, "ALTER TABLE events DETACH PARTITION month_4")
	s.handOff(false)
	s.assertConverged()
	s.assertQuery(s.source, "SELECT count(*) FROM month_4", "100")
}

func TestFenceCoversStatementsOnPartitions(t *testing.T) {
	s := newEventsSplit(t)
	for _, side := range []database{s.shards[0], s.source} {
		for _, statement := range []string{
			"UPDATE month_1 SET note = ''", "DELETE FROM month_2_odd", "DELETE FROM month_2 WHERE false", "TRUNCATE month_1",
			fmt.Sprintf("INSERT INTO month_1 VALUES (0, 1, %d)", findShardKey(0, 0)),
		} {
			s.assertSQLState(side, statement, pgroute.CodeWrongSide)
		}
		// A new partition has no statement trigger at first.
		s.assertSQLState(side, "DROP TRIGGER tablesplit_statement ON month_1; DELETE FROM month_1", pgroute.CodeWrongSide)
		s.handOff(true)
	}
}

func TestPartitionsCountTowardsRangesAndStatistics(t *testing.T) {
	s := newSplit(t, "events", "account_id", eventsSetup+"; ANALYZE events")
	statistics, err := s.total.GetStatistics(s.ctx)
	if err != nil || statistics.RowCount < 300 || statistics.RowBytes == 0 {
		t.Fatalf("GetStatistics returned %+v and error %v, expected the partitions' rows", statistics, err)
	}
	if ranges, err := s.total.SplitRanges(s.ctx, 8192); err != nil || len(ranges) < 4 {
		t.Fatalf("SplitRanges returned %d ranges and error %v, expected at least 4", len(ranges), err)
	}
}

func TestAbortRestoresPartitions(t *testing.T) {
	s := newEventsSplit(t)
	const identities = `SELECT string_agg(DISTINCT relreplident::text, '')
		FROM pg_class WHERE relispartition AND relkind = 'r'`
	s.assertQuery(s.source, identities, "f")
	s.handOff(true)
	s.handOff(false)
	s.stopStreams()
	s.abortStores(s.stores...)
	s.assertQuery(s.source, identities, "d")
	s.assertQuery(s.source, "SELECT count(*) FROM pg_trigger", "0")
}

func TestShardGetsANewPartitionDuringALongRead(t *testing.T) {
	s := newEventsSplit(t)
	s.handOff(true)
	report := s.begin(s.shards[0], "SELECT count(*) FROM events")
	s.exec(s.source, createMonth4+`CREATE TABLE month_5 PARTITION OF events FOR VALUES FROM (5) TO (6) PARTITION BY HASH (id);
		CREATE TABLE month_5_all PARTITION OF month_5 FOR VALUES WITH (MODULUS 1, REMAINDER 0); CREATE INDEX ON month_4 (account_id)`)
	s.waitForEqualPartitions()
	s.exec(s.shards[0], fmt.Sprintf(`INSERT INTO events SELECT n, 4 + n %% 2, %d FROM generate_series(1, 10) n;
		DELETE FROM events WHERE id < 5`, findShardKey(0, 0)))
	s.assertConverged()
	requireNoError(t, report.Commit(s.ctx))
	s.handOff(false)
	s.handOff(true)
}
