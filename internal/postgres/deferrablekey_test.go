package postgres_test

import (
	"fmt"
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
