package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/pgroute"
)

const (
	slotsOfDatabase = " FROM pg_replication_slots WHERE database = current_database() AND NOT temporary"
	senderPIDQuery  = "SELECT active_pid" + slotsOfDatabase
	// numberingQuery's result changes when the log loses its slot, and its sinks are repaired.
	numberingQuery = "SELECT numbering FROM %s.log_progress"
)

func getShardSchema(shard int) string { return fmt.Sprint("shard_", shard) }

func getShardMetadata(shard int) string {
	return pgroute.GetMetadataSchema(getShardSchema(shard), "shipments")
}

// newSchemaSplit returns a split whose shards are schemas of one database.
func newSchemaSplit(t *testing.T, server *testServer, sharesSlot bool) *split {
	s := newSource(t, server, shipmentsSetup)
	definition, err := postgres.DeriveDefinition(s.ctx, s.sourceURL, "", "shipments", "account_id")
	requireNoError(t, err)
	s.schema, err = schema.New(definition)
	requireNoError(t, err)
	s.table = "shipments"
	url, separator := server.createDatabase(t), "?"
	if strings.Contains(url, "?") {
		separator = "&"
	}
	for shard := range shardCount {
		s.shardURLs = append(s.shardURLs, url)
		s.shards = append(s.shards, s.connect(url+separator+"search_path="+getShardSchema(shard)))
	}
	return s.replaceSchemaStores(sharesSlot)
}

func (s *split) replaceSchemaStores(sharesSlot bool) *split {
	options := postgres.Options{URL: s.sourceURL, Schema: s.schema, ShardCount: shardCount}
	s.total = openSource(s.T, options)
	s.stores = []postgres.Store{s.total}
	var shards []change.Store
	for shard := range shardCount {
		options.URL, options.SchemaName = s.shardURLs[shard], getShardSchema(shard)
		store := openShard(s.T, shard, options, s.total)
		if shard > 0 && sharesSlot {
			store.ShareSlot(s.stores[1].(*postgres.Shard).ReplicationSlot)
		}
		shards, s.stores = append(shards, store), append(s.stores, store)
	}
	s.topology = change.NewTopology(s.total, shards, nil)
	return s
}

func startSharedSlotSplit(t *testing.T) *split {
	t.Parallel()
	s := newSchemaSplit(t, requireServer(t, getSharedServer), true).start()
	s.handOff(true)
	return s
}

// buildBulkInsert returns a statement that inserts rowCount rows of 1 kB into shard, with ids above firstID.
func buildBulkInsert(shard, firstID, rowCount int) string {
	return fmt.Sprintf("INSERT INTO %s.shipments SELECT %d + n, %d, repeat('x', 1000) FROM generate_series(1, %d) n",
		getShardSchema(shard), firstID, findShardKey(shard, 0), rowCount)
}

func (s *split) listNumberings() (numberings [shardCount]string) {
	for shard, pool := range s.shards {
		numberings[shard] = s.queryText(pool, fmt.Sprintf(numberingQuery, getShardMetadata(shard)))
	}
	return numberings
}

func (s *split) assertNoRejoin() {
	s.Helper()
	for log, reader := range s.readers {
		if status := reader.GetStatus(); status.Sinks[0].RejoinCount > 0 {
			s.Fatalf("a sink of log %s has rejoined: %+v", log, status)
		}
	}
}

func TestShardsOfADatabaseShareOneSlot(t *testing.T) {
	t.Parallel()
	s := newSchemaSplit(t, requireServer(t, getSharedServer), true).start()
	numberings := s.listNumberings()
	waitForAdvance := func() {
		lsn := s.queryText(s.shards[0], "SELECT pg_current_wal_lsn()")
		s.waitForQuery(s.shards[0], "SELECT min(confirmed_flush_lsn) > '"+lsn+"'"+slotsOfDatabase, "true")
	}
	waitForAdvance()
	s.waitUntil(func() error {
		_, err := handoff.Run(s.ctx, s.topology, handoff.Request{ToShards: true, Shards: []int{1}, RelaxConstraints: true})
		return err
	})
	s.exec(s.shards[1], "UPDATE shipments SET note = 'beside a dormant log'")
	waitForAdvance()
	s.handOff(true)
	// One transaction of both logs, each part of which is larger than a feed.
	s.exec(s.shards[0], buildBulkInsert(0, 1000, 5000)+"; "+buildBulkInsert(1, 10000, 5000)+
		"; UPDATE shard_0.shipments SET note = 'last' WHERE shipment_id < 100")
	s.assertConverged()
	s.assertQuery(s.shards[0], "SELECT count(*) || ' ' || count(active_pid)"+slotsOfDatabase, "1 1")
	s.handOff(false)
	s.exec(s.source, "UPDATE shipments SET note = 'rolled back' WHERE shipment_id < 2000")
	s.assertConverged()
	if s.assertNoRejoin(); s.listNumberings() != numberings {
		t.Fatal("a log has lost its slot")
	}
	s.stopStreams()
	s.abortStores(s.stores...)
	s.assertQuery(s.shards[0], "SELECT count(*)"+slotsOfDatabase, "0")
}

func TestHaltedLogLeavesTheOthersOfItsDatabaseRunning(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"truncation":          "SET LOCAL tablesplit.writer = on; TRUNCATE shipments",
		"dropped publication": "DROP PUBLICATION " + getShardMetadata(0),
	} {
		t.Run(name, func(t *testing.T) {
			s := startSharedSlotSplit(t)
			numberings := s.listNumberings()
			s.exec(s.shards[0], statement)
			s.exec(s.shards[0], buildBulkInsert(0, 1000, 5000))
			s.waitForMessage(0, "resume_stream()")
			s.exec(s.shards[1], buildBulkInsert(1, 10000, 7))
			s.waitForQuery(s.source, "SELECT count(*) FROM shipments WHERE shipment_id > 10000", "7")
			s.exec(s.shards[0], "SELECT "+getShardMetadata(0)+".resume_stream()")
			s.exec(s.shards[0], buildBulkInsert(0, 20000, 7))
			s.assertConverged()
			if actual := s.listNumberings(); actual[0] == numberings[0] || actual[1] != numberings[1] {
				t.Fatalf("the numberings went from %v to %v, expected a new one for log 0 alone", numberings, actual)
			}
		})
	}
}

// TestBlockedLogIsReplayedBesideTheOthers blocks a tail within a transaction that is several times its feed.
func TestBlockedLogIsReplayedBesideTheOthers(t *testing.T) {
	const rowCount = 15000
	s := startSharedSlotSplit(t)
	s.waitUntilCaughtUp()
	s.stopStreams()
	ctx, cancel := context.WithCancel(s.ctx)
	var counts [shardCount]atomic.Int64
	unblocked, ended := make(chan struct{}), make(chan error, shardCount)
	for shard := range shardCount {
		state, err := s.stores[1+shard].GetState(s.ctx)
		requireNoError(t, err)
		go func() {
			ended <- s.stores[1+shard].Tail(ctx, state.Head, func(page change.Page) error {
				if counts[shard].Add(int64(len(page.Records))) > 0 && shard == 0 {
					<-unblocked
				}
				return nil
			})
		}()
	}
	waitForCount := func(shard int, expected int64) {
		s.waitUntil(func() error {
			if actual := counts[shard].Load(); actual != expected {
				return fmt.Errorf("log %d has %d records, expected %d", shard, actual, expected)
			}
			return nil
		})
	}
	s.exec(s.shards[0], buildBulkInsert(0, 1000, rowCount))
	s.exec(s.shards[1], buildBulkInsert(1, 100000, 3))
	waitForCount(1, 3)
	senderPID := s.queryText(s.shards[0], senderPIDQuery)
	close(unblocked)
	waitForCount(0, rowCount)
	s.waitForQuery(s.shards[0], "SELECT count(*) FROM pg_replication_slots WHERE database = current_database()", "1")
	s.exec(s.shards[0], buildBulkInsert(0, 200000, 2)+"; "+buildBulkInsert(1, 300000, 2))
	waitForCount(0, rowCount+2)
	waitForCount(1, 5)
	s.assertQuery(s.shards[0], senderPIDQuery, senderPID)
	cancel()
	for range shardCount {
		if err := <-ended; !errors.Is(err, context.Canceled) && !failure.IsTransient(err) {
			t.Fatal(err)
		}
	}
	s.startStreams()
	s.assertConverged()
	s.assertNoRejoin()
}

// TestSlotsOfEachShardAreMerged has the slot with the lowest position in the second shard.
func TestSlotsOfEachShardAreMerged(t *testing.T) {
	t.Parallel()
	s := newSchemaSplit(t, requireServer(t, getSharedServer), false).start()
	s.handOff(true)
	s.stopStreams()
	numberings := s.listNumberings()
	s.assertQuery(s.shards[0], "SELECT count(*)"+slotsOfDatabase, "2")
	s.exec(s.shards[1], "UPDATE shipments SET note = 'only in the second slot'")
	lsn := s.queryText(s.shards[0], "SELECT pg_current_wal_lsn()")
	ctx, cancel := context.WithCancel(s.ctx)
	var reader sync.WaitGroup
	s.term++
	reader.Go(func() { _ = stream.NewReader(stream.Options{Topology: s.topology, Log: 0, Term: s.term}).Run(ctx) })
	stopReader := func() {
		cancel()
		reader.Wait()
	}
	t.Cleanup(stopReader)
	s.waitForQuery(s.shards[0], "SELECT max(confirmed_flush_lsn) > '"+lsn+"'"+slotsOfDatabase, "true")
	stopReader()
	s.exec(s.shards[0], "UPDATE shipments SET note = 'in both slots'")
	s.replaceSchemaStores(true).startStreams()
	s.assertConverged()
	s.assertQuery(s.shards[0], "SELECT count(*)"+slotsOfDatabase, "1")
	if s.assertNoRejoin(); s.listNumberings() != numberings {
		t.Fatal("a log has lost its slot")
	}
}

func TestSharedSlotSurvivesARestartAndIsReplacedAfterItsLoss(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	s := newSchemaSplit(t, server, true).start()
	s.handOff(true)
	updateShards := func(note string) {
		for _, pool := range s.shards {
			s.waitUntil(func() error {
				_, err := pool.Exec(s.ctx, "UPDATE shipments SET note = $1", note)
				return err
			})
		}
	}
	updateShards("before the restart")
	requireNoError(t, errors.Join(server.stop(syscall.SIGINT), server.start()))
	updateShards("after the restart")
	s.assertConverged()
	s.assertNoRejoin()
	s.stopStreams()
	updateShards("lost with the slot")
	s.waitForQuery(s.shards[0], "SELECT count(active_pid)"+slotsOfDatabase, "0")
	s.exec(s.shards[0], "SELECT pg_drop_replication_slot(slot_name), "+
		"pg_create_logical_replication_slot(slot_name, 'pgoutput')"+slotsOfDatabase)
	s.startStreams()
	s.assertConverged()
	s.assertQuery(s.source, "SELECT string_agg(DISTINCT note, ',') FROM shipments", "lost with the slot")
}
