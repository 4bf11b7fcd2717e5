package postgres_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestRowsExchangeDeferrablePrimaryKeys(t *testing.T) {
	// One statement on every row exceeds the memory of pgtable.NetChanges.
	s := newSplit(t, "seats", "account_id", fmt.Sprintf(`
		CREATE TABLE seats (id int PRIMARY KEY INITIALLY DEFERRED, account_id int NOT NULL, note text);
		INSERT INTO seats SELECT n, %d, repeat(md5(n::text), 300) FROM generate_series(1, 600) n`,
		findShardKey(0, 0))).start()
	for _, owner := range []database{s.source, s.shards[0]} {
		for _, statements := range []string{
			"UPDATE seats SET id = 21 - id WHERE id IN (10, 11)",
			"UPDATE seats SET id = id + 1",
			// The key's own row is not in the log, and has to stay.
			"INSERT INTO seats SELECT id, account_id, 'second' FROM seats WHERE id = 20; " +
				"DELETE FROM seats WHERE note = 'second'",
			"INSERT INTO seats SELECT * FROM seats WHERE id = 30; " +
				"DELETE FROM seats WHERE ctid = (SELECT min(ctid) FROM seats WHERE id = 30)",
			"UPDATE seats SET note = 'last' WHERE id = 40; DELETE FROM seats WHERE id = 40",
		} {
			s.exec(owner, statements)
			s.waitUntilCaughtUp()
			s.waitUntilShardsEqualSource()
		}
		s.handOff(true)
	}
	s.assertConverged()
}

func TestNewPartitionUnderADeferrableKeyTakesUpdatesAtOnce(t *testing.T) {
	s := newSplit(t, "events", "account_id", strings.Replace(eventsSetup, "(id, month)", "(id, month) DEFERRABLE", 1))
	s.start().exec(s.source, createMonth4+"UPDATE events SET note = 'beside an empty partition'")
	s.waitForResult(s.source, "SELECT count(*) FROM "+s.getMetadata()+".list_unpublished_leaves()", "0")
	s.exec(s.source, fillMonth4+"DELETE FROM events WHERE id % 5 = 0")
	s.assertConverged()
	if count := s.countRejoinsOfAllLogs(); count > 0 {
		t.Fatalf("the sinks rejoined %d times for a partition that was created in advance", count)
	}

	for index, owner := range []database{s.source, s.shards[0]} {
		statements := fmt.Sprintf(`CREATE TABLE month_%[1]d PARTITION OF events FOR VALUES FROM (%[1]d) TO (%[1]d + 1);
			INSERT INTO events SELECT n, %[1]d, %[2]d FROM generate_series(1, 20) n;
			UPDATE events SET note = 'in month %[1]d'; DELETE FROM events WHERE id = %[1]d; `, 6+index, findShardKey(0, 0))
		s.assertSQLState(owner, statements+"SELECT "+s.getMetadata()+".require_published_partitions()", "55000")
		s.exec(owner, statements)
		s.assertConverged()
		s.handOff(true)
	}
}
