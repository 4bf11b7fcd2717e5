package postgres_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// The server hashes some types in binary format and the others as text, and a scan returns none of them.
func TestVerifyReportsAChangeOfAnyColumn(t *testing.T) {
	changes := []string{
		"small = 2", "large = 2", "flag = false", "code = 'b'", "padded = 'b'", "data = 'b'", "uid = gen_random_uuid()",
		"day = day + 1", "naive = naive + '1 microsecond'", "zoned = zoned + '1 microsecond'", `raw = '{"a":  1}'`,
		`parsed = '{"a": 1.0}'`, "price = 1.00", "ratio = '-0'", "tags = '{a,NULL}'", "wrapped = 2",
		"first = NULL", "first = second, second = first", "small = large, large = small",
	}
	s := newSplit(t, "parcels", "account", fmt.Sprintf(`CREATE DOMAIN quantity AS int;
		CREATE TABLE parcels (id int PRIMARY KEY, account int NOT NULL DEFAULT %d, small int2 DEFAULT 1, large int8,
			flag bool DEFAULT true, code varchar(5) DEFAULT 'a', padded char(5) DEFAULT 'a', data bytea DEFAULT 'a',
			uid uuid DEFAULT gen_random_uuid(), day date DEFAULT now(), naive timestamp DEFAULT now(),
			zoned timestamptz DEFAULT now(), raw json DEFAULT '{"a": 1}', parsed jsonb DEFAULT '{"a": 1}',
			price numeric DEFAULT 1.0, ratio float8 DEFAULT 0, tags text[] DEFAULT '{a}', wrapped quantity DEFAULT 1,
			first text DEFAULT '', second text DEFAULT 'a');
		INSERT INTO parcels (id) SELECT generate_series(0, %d)`, findShardKey(0, 0), 2*len(changes)))
	definition := s.schema.Definition()
	for index, column := range definition.Columns {
		if column.Name == "code" || column.Name == "second" {
			definition.Columns[index].Search = []schema.SearchMode{schema.SearchEquality}
		}
	}
	var err error
	s.schema, err = schema.New(definition)
	requireNoError(t, err)
	s.replaceStores().start().assertConverged()
	for id, assignments := range changes {
		s.exec(s.shards[0], fmt.Sprintf("SET LOCAL tablesplit.writer = 'on'; UPDATE parcels SET %s WHERE id = %d", assignments, id))
	}
	report, err := verify.Run(s.ctx, verify.Options{Topology: s.topology, RangeBytes: 1 << 20})
	if err != nil || int(report.DifferenceCount) != len(changes) {
		t.Fatalf("verify returned %+v and error %v, expected %d differences", report, err, len(changes))
	}

	// The search index is compared with the projection, which must not depend on the columns that a scan omits.
	replica := s.total.ListReplicas()[0]
	listProjections := func(compare compareFunc) (hashes []uint64) {
		comparison := &change.Comparison{Expected: []change.ShardBuckets{{Shard: 0}}, WithProjection: true}
		_, err := compare(s.ctx, comparison, func(page []change.Fingerprint) error {
			for _, fingerprint := range page {
				hashes = append(hashes, fingerprint.ProjectedHash)
			}
			return nil
		})
		requireNoError(t, err)
		return hashes
	}
	expected, actual := listProjections(replica.Compare), listProjections(replica.(change.ServerHashedReplica).CompareStored)
	if len(actual) != 2*len(changes)+1 || !slices.Equal(actual, expected) {
		t.Fatalf("CompareStored returned the projected hashes %x, expected %x", actual, expected)
	}
}

type compareFunc = func(context.Context, *change.Comparison, func([]change.Fingerprint) error) (change.ComparisonResult, error)

// A concurrent build would wait for the snapshots. The writes move values of a unique index while it is built, and the
// first attempt loses its session.
func TestSmallShardIsIndexedBesideAnOlderSnapshot(t *testing.T) {
	s := newSplit(t, "parcels", "account", `CREATE TABLE parcels (id int PRIMARY KEY, account int NOT NULL, slot int, padding text);
		INSERT INTO parcels SELECT id, id % 10, id, repeat('x', 800) FROM generate_series(1, 3000) id;
		CREATE UNIQUE INDEX by_slot ON parcels (account, slot); CREATE INDEX by_account ON parcels (account)`)
	for _, shard := range s.shards {
		s.begin(shard, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	}
	requireNoError(t, s.stores[1].Prepare(s.ctx, nil))
	// This lock lets the chunks and the stream pass, and holds up any index build.
	blocker := s.begin(s.shards[0], "LOCK parcels IN ROW EXCLUSIVE MODE")

	var isStopped atomic.Bool
	var writer sync.WaitGroup
	stopWriter := func() { isStopped.Store(true); writer.Wait() }
	defer stopWriter()
	writer.Go(func() {
		random := rand.New(rand.NewPCG(29, 1))
		for ; !isStopped.Load(); time.Sleep(5 * time.Millisecond) {
			const exchange = `UPDATE parcels SET slot = -slot WHERE id IN (%[1]d, %[2]d);
				UPDATE parcels p SET slot = -other.slot FROM parcels other WHERE p.id IN (%[1]d, %[2]d) AND other.id = %[1]d + %[2]d - p.id`
			id := 1 + random.IntN(2990)
			if _, err := s.source.Exec(s.ctx, fmt.Sprintf(exchange, id, id+10)); err != nil {
				t.Error(err)
				return
			}
		}
	})
	s.startStreams()
	s.waitForResult(s.shards[0], `SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
		WHERE datname = current_database() AND query ^@ 'CREATE ' AND wait_event_type = 'Lock'`, "1")
	requireNoError(t, blocker.Rollback(s.ctx))
	s.waitUntilComplete()
	stopWriter()
	for _, shard := range s.shards {
		s.assertQuery(shard, "SELECT count(*) FROM pg_index WHERE indisvalid AND indrelid = 'parcels'::regclass", "3")
	}
	s.assertConverged()
}

// Two tasks commit their ranges at the same time. When the first shard is complete, the others still lack both.
func TestShardIsIndexedBeforeItsLastChunkAfterConcurrentTasks(t *testing.T) {
	t.Parallel()
	const shardCount = 3
	server := requireServer(t, getSharedServer)
	s := newSource(t, server, `CREATE TABLE parcels (id int PRIMARY KEY, account int NOT NULL);
		CREATE INDEX by_account ON parcels (account)`)
	definition, err := postgres.DeriveDefinition(s.ctx, s.sourceURL, "", "parcels", "account")
	requireNoError(t, err)
	s.schema, err = schema.New(definition)
	requireNoError(t, err)
	options := postgres.Options{URL: s.sourceURL, Schema: s.schema, ShardCount: shardCount}
	source := openSource(t, options)
	var shards []*postgres.Shard
	for number := range shardCount {
		options.URL = server.createDatabase(t)
		shards = append(shards, openShard(t, number, options, source))
		owners := []change.Ownership{{Shard: number, Epoch: change.InitialEpoch}}
		s.waitUntil(func() error {
			_, err := shards[number].Join(s.ctx, &change.Join{Log: change.TotalLog, Owners: owners})
			return err
		})
	}
	commitChunk := func(number int, keyRange change.KeyRange) {
		snapshots := []change.Snapshot{{Shard: number, Low: change.Version{Epoch: change.InitialEpoch}}}
		s.waitUntil(func() error {
			return shards[number].NewChunkWriter().Commit(s.ctx, &change.Chunk{Range: keyRange, Snapshots: snapshots})
		})
	}
	firstRange, lastRange := change.KeyRange{End: []byte{0x80}}, change.KeyRange{Start: []byte{0x80}}
	commitChunk(0, firstRange)
	commitChunk(0, lastRange)
	commitChunk(1, firstRange)
	commitChunk(2, firstRange)
	commitChunk(1, lastRange)
	s.waitForQuery(s.connect(options.URL), "SELECT to_regclass('by_account') IS NOT NULL", "true")
}
