package postgres_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestVersionEntriesOfRowsDeletedWithPlainSQLAreCollected(t *testing.T) {
	s := newShipmentsSplit(t)
	// A stream writes entries for plain SQL changes only until the copy is complete.
	s.isCopyDisabled = true
	s.startStreams()
	s.waitUntilCaughtUp()
	s.exec(s.source, "INSERT INTO shipments SELECT id, $1 FROM generate_series(1001, 6000) id", findShardKey(0, 0))
	s.waitForResult(s.shards[0], "SELECT count(*) FROM "+s.getMetadata()+".row_version", "5000")
	s.stopStreams()
	s.isCopyDisabled = false
	s.start().handOff(true)
	s.exec(s.shards[0], "DELETE FROM shipments WHERE shipment_id > 1000 AND shipment_id % 5 <> 0")
	s.waitUntil(func() error {
		requireNoError(t, s.stores[1].CollectGarbage(s.ctx, 0))
		if count := s.queryText(s.shards[0], "SELECT count(*) FROM "+s.getMetadata()+".row_version"); count != "1000" {
			return fmt.Errorf("the shard has %s version entries, expected 1000", count)
		}
		return nil
	})
	s.assertConverged()
}

func TestWriteRateCountsPlainSQLButNotTheStreams(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOffShard(0, true)
	sampleRate := func() float64 {
		time.Sleep(time.Second)
		statistics, err := s.total.GetStatistics(s.ctx)
		requireNoError(t, err)
		return statistics.WritesPerSecond
	}
	const insert = "INSERT INTO shipments SELECT id, $1 FROM generate_series($2 + 1, $2 + 5000) id"
	const insertedCount = "SELECT pg_stat_get_tuples_inserted('shipments'::regclass)"
	s.waitForQuery(s.source, insertedCount, "200")
	sampleRate()
	s.exec(s.shards[0], insert, findShardKey(0, 0), 10000)
	s.waitForQuery(s.source, insertedCount, "5200")
	streamedRate := sampleRate()
	routed := s.begin(s.source, s.buildKeyCheck(1))
	s.exec(routed, insert, findShardKey(1, 0), 20000)
	requireNoError(t, routed.Commit(s.ctx))
	s.waitForQuery(s.source, insertedCount, "10200")
	if plainRate := sampleRate(); streamedRate != 0 || plainRate == 0 {
		t.Fatalf("the source shows %f writes/s for a stream and %f for plain SQL, expected 0 and more", streamedRate, plainRate)
	}
}

func TestFewTOASTValuesKeepTheIdentityUntilLookupsAreCostly(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", parcelsSetup+`; UPDATE parcels SET body = build_body(1) WHERE id = 1;
		INSERT INTO parcels SELECT n, n, repeat('x', 1000) FROM generate_series(21, 2000) n; ANALYZE parcels`).start()
	s.exec(s.source, "UPDATE parcels SET status = 'held' WHERE id < 10")
	s.assertConverged()
	s.assertQuery(s.source, identityQuery, "d")
	s.exec(s.source, `DO $$ BEGIN FOR n IN 1..10 LOOP UPDATE parcels SET status = n WHERE id = 1; END LOOP; END $$`)
	s.waitForQuery(s.source, identityQuery, "f")
	s.assertConverged()
}

// A session keeps the result of its ownership check, and must lose it at each handoff.
func TestSessionThatHasWrittenIsFencedByEachHandoff(t *testing.T) {
	s := newShipmentsSplit(t).start()
	source, sourceErr := s.source.Acquire(s.ctx)
	shard, shardErr := s.shards[0].Acquire(s.ctx)
	requireNoError(t, errors.Join(sourceErr, shardErr, s.total.PrepareHandoff(s.ctx)))
	defer source.Release()
	defer shard.Release()
	statements := []string{buildUpdate(0, "x"), fmt.Sprintf("SELECT %s.check_key('%d')", s.getMetadata(), findShardKey(0, 0))}
	for epoch, owner := range []database{source, shard, source, shard} {
		s.exec(owner, statements[0]+";"+statements[1])
		s.handOffShard(0, change.OwnerLog(0, uint32(epoch+1)) == change.TotalLog)
		s.assertSQLState(owner, statements[0], map[database]string{source: "TS004", shard: "TS001"}[owner])
		s.assertSQLState(owner, statements[1], "TS001")
	}
	s.assertConverged()
}
