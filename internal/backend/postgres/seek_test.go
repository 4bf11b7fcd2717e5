package postgres_test

import (
	"fmt"
	"testing"
)

// The statistics say that the table is empty, so each of its indexes seems to find a row at once.
func TestSinkFindsRowsByThePrimaryKeyWhateverItsStatistics(t *testing.T) {
	const columns = "CREATE TABLE loads (account bigint NOT NULL, id bigint, status text NOT NULL, PRIMARY KEY (%s))"
	for name, definition := range map[string]string{
		"plain":                 fmt.Sprintf(columns, "account, id") + " WITH (autovacuum_enabled = false)",
		"shard key last":        fmt.Sprintf(columns, "id, account") + " WITH (autovacuum_enabled = false)",
		"key without shard key": fmt.Sprintf(columns, "id") + " WITH (autovacuum_enabled = false)",
		"partitioned": fmt.Sprintf(columns, "account, id") + ` PARTITION BY RANGE (id);
			CREATE TABLE loads_old PARTITION OF loads FOR VALUES FROM (MINVALUE) TO (0);
			CREATE TABLE loads_next PARTITION OF loads FOR VALUES FROM (0) TO (MAXVALUE)
				WITH (autovacuum_enabled = false)`,
	} {
		t.Run(name, func(t *testing.T) {
			const rowCount = 500
			s := newSplit(t, "loads", "account",
				definition+"; CREATE INDEX by_status ON loads (account, status); ANALYZE loads")
			s.start().handOff(true)
			s.exec(s.shards[0], "INSERT INTO loads SELECT $1, id, 'open' FROM generate_series(1, $2) id",
				findShardKey(0, 0), rowCount)
			s.waitUntilCaughtUp()
			s.exec(s.shards[0], "UPDATE loads SET status = 'held' WHERE id % 2 = 0; DELETE FROM loads WHERE id % 2 = 1")
			s.waitUntilCaughtUp()
			// Each row is looked up twice, by the primary key alone. A session reports its statistics when it ends.
			s.stopStreams()
			s.exec(s.source, `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
				WHERE datname = current_database() AND application_name = $1`, s.getMetadata())
			s.assertQuery(s.source, fmt.Sprintf(`SELECT ARRAY[
				sum(idx_scan) FILTER (WHERE indexrelname NOT LIKE '%%pkey') / 10,
				sum(idx_scan) FILTER (WHERE indexrelname LIKE '%%pkey') / %d]::int[]
				FROM pg_stat_user_indexes WHERE relname LIKE 'loads%%'`,
				2*rowCount), "{0,1}")
			s.assertQuery(s.source, "SELECT count(*) FILTER (WHERE status = 'held') || ' of ' || count(*) FROM loads",
				fmt.Sprint(rowCount/2, " of ", rowCount/2))
		})
	}
}
