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

func openSource(t *testing.T, options postgres.Options) *postgres.Source {
	source, err := postgres.OpenSource(options)
	requireNoError(t, err)
	t.Cleanup(source.Close)
	return source
}

func openShard(t *testing.T, number int, options postgres.Options, source *postgres.Source) *postgres.Shard {
	shard, err := postgres.OpenShard(number, options, source)
	requireNoError(t, err)
	t.Cleanup(shard.Close)
	return shard
}

func openCopy(t *testing.T, options postgres.Options, source *postgres.Source) *postgres.Copy {
	combined, err := postgres.OpenCopy("the combined copy", options, source)
	requireNoError(t, err)
	t.Cleanup(combined.Close)
	return combined
}

func TestSinkConformance(t *testing.T) {
	server := requireServer(t, getSharedServer)
	for name, openTable := range map[string]func(*testing.T, postgres.Options) postgres.Table{
		"shard":         func(t *testing.T, options postgres.Options) postgres.Table { return openShard(t, 0, options, nil) },
		"combined copy": func(t *testing.T, options postgres.Options) postgres.Table { return openCopy(t, options, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conformance.RunSink(t, func(t *testing.T) conformance.Sink {
				options := postgres.Options{URL: server.createDatabase(t), Schema: schema.Default(), ShardCount: conformance.ShardCount}
				var open func() conformance.Sink
				open = func() conformance.Sink {
					store := openTable(t, options)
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
		options := postgres.Options{URL: server.createDatabase(t), Schema: schema.Default(), ShardCount: conformance.ShardCount}
		requireNoError(t, postgres.CreateSourceTable(t.Context(), options.URL, schema.DefaultDefinition()))
		total := openSource(t, options)
		byLog := map[change.LogID]postgres.Store{change.TotalLog: total}
		stores := conformance.Stores{Total: total, Write: func(ctx context.Context, log change.LogID, write *change.Write) (change.WriteResult, error) {
			return byLog[log].Write(ctx, write)
		}}
		for shard := range change.LogID(conformance.ShardCount) {
			options.SchemaName = fmt.Sprint("shard_", int(shard))
			byLog[shard] = openShard(t, int(shard), options, total)
			stores.Shards = append(stores.Shards, byLog[shard])
		}
		return stores
	})
}
