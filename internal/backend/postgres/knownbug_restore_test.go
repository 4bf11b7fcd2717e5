package postgres_test

import (
	"testing"
)

// Expected to fail: see journal/bugs/restored-shards-overwrite-stopped-source.md. The test passes while the shard takes the write.
func TestKnownBugShardRestoredWithTheControllerAndTheIndexTakesWrites(t *testing.T) {
	s := newSplitRestoredBesideStoppedSource(t, func(*twoServerSplit) {})
	s.exec(s.shards[0], buildUpdate(0, "after restore"))
	s.exec(s.source, buildUpdate(0, "after abort"))
}

// Expected to fail: see journal/database-identity.md. The test passes while both servers take a write of one row.
func TestKnownBugUnstoppedPrimaryTakesWritesBesideItsPromotedStandby(t *testing.T) {
	s, _ := newSplitWithEpochRecord(t)
	s.handOff(true)
	s.stopStreams()
	standby := s.startStandby(s.shardServer)
	requireNoError(t, standby.Exec(s.ctx, "postgres", "SELECT pg_promote()"))
	for shard, pool := range s.shards {
		s.shardURLs[shard] = standby.GetURL(s.queryText(pool, "current_database()"))
	}
	s.replaceStores().waitUntil(func() error { _, err := s.stores[1].PollState(s.ctx); return err })
	s.exec(s.connect(s.shardURLs[0]), buildUpdate(0, "promoted standby"))
	s.exec(s.shards[0], buildUpdate(0, "old primary"))
}

// Expected to fail: see journal/bugs/postgresql-discards-unsaved-writes.md. An abort asks only the sinks that answer, so the
// test runs just the stores' steps. It passes while they drop the row.
func TestKnownBugAbortDropsTheLostWritesOfASinkThatWasDown(t *testing.T) {
	s, _ := newSplitWithEpochRecord(t)
	s.stopStreams()
	s.createBackup(s.sourceServer)
	s.startStreams()
	s.exec(s.source, "INSERT INTO shipments VALUES (1001, $1, 'lost')", findShardKey(0, 0))
	s.waitForNote(s.shards[0], 1001, "lost")
	s.stopStreams()
	s.startOldCopy(s.sourceServer)
	s.waitUntil(func() error { _, err := s.total.PollState(s.ctx); return err })
	s.abortStores(s.stores...)
	s.assertQuery(s.shards[0], "SELECT count(*) FROM pg_class WHERE relname IN ('shipments', 'lost_write')", "0")
}
