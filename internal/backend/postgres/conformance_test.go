package postgres_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/conformance"
	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func openStore(t *testing.T, options postgres.Options) *postgres.Store {
	store, err := postgres.Open(options)
	requireNoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func TestSinkConformance(t *testing.T) {
	server := requireServer(t, getSharedServer)
	for name, log := range map[string]change.LogID{"shard": 0, "combined copy": change.NoLog} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conformance.RunSink(t, func(t *testing.T) conformance.Sink {
				options := postgres.Options{URL: server.createDatabase(t), Schema: schema.Default(), ShardCount: conformance.ShardCount, Log: log}
				var open func() conformance.Sink
				open = func() conformance.Sink {
					store := openStore(t, options)
					collect := func() { requireNoError(t, store.CollectGarbage(t.Context(), 0)) }
					return conformance.Sink{Sink: store, Read: store.Read, CollectTombstones: collect, Restart: open}
				}
				return open()
			})
		})
	}
}

func TestStoreConformance(t *testing.T) {
	server := requireServer(t, getSharedServer)
	conformance.RunStore(t, func(t *testing.T) conformance.Stores {
		options := postgres.Options{URL: server.createDatabase(t), Schema: schema.Default(), ShardCount: conformance.ShardCount, Log: change.TotalLog}
		requireNoError(t, postgres.CreateSourceTable(t.Context(), options.URL, schema.DefaultDefinition()))
		total := openStore(t, options)
		byLog := map[change.LogID]*postgres.Store{change.TotalLog: total}
		stores := conformance.Stores{Total: total, Write: func(ctx context.Context, log change.LogID, write *change.Write) (change.WriteResult, error) {
			return byLog[log].Write(ctx, write)
		}}
		for shard := range change.LogID(conformance.ShardCount) {
			options.Log, options.SchemaName, options.Source = shard, fmt.Sprint("shard_", int(shard)), total
			byLog[shard] = openStore(t, options)
			stores.Shards = append(stores.Shards, byLog[shard])
		}
		return stores
	})
}
