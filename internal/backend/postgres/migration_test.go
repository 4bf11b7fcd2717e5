package postgres_test

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestIndexOfAMigrationIsBuiltOnceOnEachPartition(t *testing.T) {
	t.Parallel()
	s := newSource(t, requireServer(t, getSharedServer), `CREATE TABLE events (id int, kind int) PARTITION BY RANGE (id);
		CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (10); CREATE TABLE late PARTITION OF events DEFAULT`)
	script, err := pgddl.ParseScript(
		"CREATE INDEX ON events (kind); CREATE INDEX by_id ON public.events (id) WHERE kind > 0",
	)
	requireNoError(t, err)
	connection, err := pgx.Connect(s.ctx, s.sourceURL)
	requireNoError(t, err)
	defer connection.Close(s.ctx)
	for _, index := range append(script.Indexes, script.Indexes...) {
		requireNoError(t, index.Build(s.ctx, connection))
	}
	s.assertQuery(
		s.source,
		"SELECT count(*) FROM pg_index JOIN pg_partition_tree('events') ON relid = indrelid WHERE indisvalid",
		"6",
	)
	s.assertQuery(s.source, "SELECT count(*) FROM pg_partition_tree('by_id')", "3")
}

// A reader that records a new enum value has read the columns before the migration commits.
func TestConcurrentDefinitionCheckDoesNotUndoAMigration(t *testing.T) {
	s := newSplit(t, "orders", "id", "CREATE TYPE stage AS ENUM ('new'); CREATE TABLE orders (id int PRIMARY KEY, stage stage)")
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	s.exec(s.source, "ALTER TYPE stage ADD VALUE 'paid'")
	migration := s.begin(s.source, "ALTER TABLE orders ADD note text; SELECT "+s.getMetadata()+".accept_migration(NULL)")
	check, checkErr := "SELECT coalesce("+s.getMetadata()+".find_alteration(), 'unaltered')", make(chan error)
	go func() {
		_, err := s.source.Exec(s.ctx, check)
		checkErr <- err
	}()
	s.waitForResult(s.source,
		"SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'transactionid'", "1")
	requireNoError(t, migration.Commit(s.ctx))
	requireNoError(t, <-checkErr)
	s.assertQuery(s.source, check, "unaltered")
}

func TestCombinedCopyOfTheBuiltInStoreFollowsMigrations(t *testing.T) {
	t.Parallel()
	s, table := newSource(t, requireServer(t, getSharedServer), "SELECT 1"), schema.Default()
	settings := &config.Config{
		Shards:         1,
		CombinedCopies: []config.CombinedCopy{{Name: "bi", Database: config.Database{URL: s.sourceURL}}},
	}
	cluster, err := postgres.OpenCluster(settings, table, nil, slog.Default())
	requireNoError(t, err)
	t.Cleanup(func() { _ = cluster.Close() })
	sink := cluster.Copies[0]
	_, err = sink.Join(s.ctx, &change.Join{Log: change.TotalLog, Owners: []change.Ownership{{Epoch: change.InitialEpoch}}})
	requireNoError(t, err)
	requireNoError(t, sink.NewChunkWriter().Commit(s.ctx, &change.Chunk{
		Snapshots: []change.Snapshot{{Low: change.Version{Epoch: change.InitialEpoch}}},
	}))

	var records []change.Record
	streamRow := func(object string) {
		builder, position := table.GetLatest().NewRowBuilder(), uint64(len(records)+1)
		requireNoError(t, builder.SetJSONObject([]byte(object)))
		key, err := builder.AppendKey(nil)
		requireNoError(t, err)
		records = append(records, change.Record{
			Position: position, Kind: change.RecordPut, Origin: change.TotalLog, Key: key, Value: builder.AppendValue(nil),
			Version: change.Version{Epoch: change.InitialEpoch, Position: position},
		})
		page := change.Page{After: position - 1, Through: position, Records: records[position-1:]}
		_, err = sink.Apply(s.ctx, &change.Batch{Log: change.TotalLog, Page: page})
		requireNoError(t, err)
	}
	migrate := func(migration schema.Migration) {
		next, err := table.GetLatest().ApplyMigration(migration)
		requireNoError(t, err)
		requireNoError(t, cluster.NewMigrator().AlterCopies(s.ctx, next, func(context.Context) error { return nil }))
		requireNoError(t, table.AdoptMigrations(next.EncodeMigrations()))
	}
	streamRow(`{"shipment_id": 1, "account_id": 1, "carrier": "old"}`)
	migrate(schema.Migration{Added: []schema.Column{{Name: "priority", Type: schema.Int64, Default: new("3")}}})
	streamRow(`{"shipment_id": 2, "account_id": 1, "priority": 9}`)
	migrate(schema.Migration{Dropped: []string{"carrier"}})
	migrate(schema.Migration{Added: []schema.Column{{Name: "carrier", Type: schema.Int64}}})
	streamRow(`{"shipment_id": 3, "account_id": 1, "carrier": 7}`)
	s.assertQuery(
		s.source,
		"SELECT string_agg(concat(priority, '/', carrier), ' ' ORDER BY shipment_id) FROM shipments",
		"3/ 9/ 3/7",
	)

	equalCount := 0
	_, err = sink.ListReplicas()[0].Compare(
		s.ctx,
		&change.Comparison{Expected: []change.ShardBuckets{{}}},
		func(page []change.Fingerprint) error {
			for i, fingerprint := range page {
				if bytes.Equal(fingerprint.Key, records[i].Key) &&
					fingerprint.Hash == change.HashRow(records[i].Key, records[i].Value) {
					equalCount++
				}
			}
			return nil
		},
	)
	requireNoError(t, err)
	// The store's first row still has the dropped value, so that row needs the repair.
	if state, err := sink.GetState(s.ctx); err != nil || equalCount != 2 || !state.Shards[0].Stale {
		t.Fatalf("%d rows are equal, expected 2 and a repair; the state is %+v, error %v", equalCount, state, err)
	}
}
