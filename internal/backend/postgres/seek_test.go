package postgres_test

import (
	"fmt"
	"testing"
)

// The statistics say that the table is empty, so each of its indexes seems to find a row at once.
func TestSinkFindsRowsByThePrimaryKeyWhateverItsStatistics(t *testing.T) {
	t.Parallel()
	const columns = "CREATE TABLE loads (account bigint NOT NULL, id bigint, status text NOT NULL, " +
		"region int DEFAULT 1, PRIMARY KEY (%s))"
	for name, definition := range map[string]string{
		"plain":                 fmt.Sprintf(columns, "account, id") + " WITH (autovacuum_enabled = false)",
		"shard key last":        fmt.Sprintf(columns, "id, account") + " WITH (autovacuum_enabled = false)",
		"key without shard key": fmt.Sprintf(columns, "id") + " WITH (autovacuum_enabled = false)",
		"three key columns":     fmt.Sprintf(columns, "account, region, id") + " WITH (autovacuum_enabled = false)",
		"hash partitions": fmt.Sprintf(columns, "id, account") + ` PARTITION BY HASH (account);
			CREATE TABLE loads_0 PARTITION OF loads FOR VALUES WITH (MODULUS 2, REMAINDER 0);
			CREATE TABLE loads_1 PARTITION OF loads FOR VALUES WITH (MODULUS 2, REMAINDER 1)`,
		"partitioned": fmt.Sprintf(columns, "account, id") + ` PARTITION BY RANGE (id);
			CREATE TABLE loads_old PARTITION OF loads FOR VALUES FROM (MINVALUE) TO (0);
			CREATE TABLE loads_next PARTITION OF loads FOR VALUES FROM (0) TO (MAXVALUE)
				WITH (autovacuum_enabled = false)`,
	} {
		t.Run(name, func(t *testing.T) {
			const rowCount = 10000
			s := newSplit(t, "loads", "account",
				definition+"; CREATE INDEX by_status ON loads (account, status); ANALYZE loads")
			s.start().handOff(true)
			s.exec(s.shards[0], "INSERT INTO loads SELECT $1, id, 'open' FROM generate_series(1, $2) id",
				findShardKey(0, 0), rowCount)
			s.waitUntilCaughtUp()
			s.exec(s.shards[0], "UPDATE loads SET status = 'held' WHERE id % 2 = 0; DELETE FROM loads WHERE id % 2 = 1")
			s.waitUntilCaughtUp()
			// Each row is looked up twice, by the primary key alone.
			s.flushStatistics()
			s.assertQuery(s.source, fmt.Sprintf(`SELECT ARRAY[
				sum(idx_scan) FILTER (WHERE indexrelname NOT LIKE '%%pkey') / 10,
				sum(idx_scan) FILTER (WHERE indexrelname LIKE '%%pkey') / %d]::int[]
				FROM pg_stat_user_indexes WHERE relname LIKE 'loads%%'`,
				2*rowCount), "{0,1}")
			// A scan of the rest of the account would read about 20 blocks for each lookup.
			s.assertQuery(s.source, fmt.Sprintf(`SELECT sum(idx_blks_hit + idx_blks_read) < 8 * %d
				FROM pg_statio_user_indexes WHERE relname LIKE 'loads%%' AND indexrelname LIKE '%%pkey'`, 2*rowCount), "true")
			s.assertQuery(s.source, "SELECT count(*) FILTER (WHERE status = 'held') || ' of ' || count(*) FROM loads",
				fmt.Sprint(rowCount/2, " of ", rowCount/2))
		})
	}
}

// Only a sink's transaction has the settings under which the primary key's order selects its index.
func TestRowReadOutsideASinkDoesNotScanTheAccount(t *testing.T) {
	const rowCount = 20000
	s := newSplit(t, "loads", "account", fmt.Sprintf(`CREATE TABLE loads (account bigint, id bigint, PRIMARY KEY (account, id));
		INSERT INTO loads SELECT n %% 4, n FROM generate_series(1, %d) n;
		CREATE INDEX by_account ON loads (account); ANALYZE loads`, rowCount)).start()
	key, _ := s.encodeRow(map[string]any{"account": 1, "id": 1})
	_, err := s.total.ReadRows(s.ctx, [][]byte{key})
	requireNoError(t, err)
	s.flushStatistics()
	s.assertQuery(s.source, "SELECT idx_tup_read < 100 FROM pg_stat_user_indexes WHERE indexrelname = 'by_account'", "true")
}

// flushStatistics stops the streams, and ends tablesplit's sessions on the source, which then report their statistics.
func (s *split) flushStatistics() {
	s.stopStreams()
	s.exec(s.source, `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
		WHERE datname = current_database() AND application_name = $1`, s.getMetadata())
}
