package opensearch

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Several logs feed one partition at once here, which the conformance suite does not cover.
func TestFollowsHandoffsUnderLoad(t *testing.T) {
	const shardCount, keyCount = 3, 2000
	table := schema.Default()
	index := newClient(t, newOptions(t, table, shardCount))
	stores := memorystore.NewCluster(shardCount, 0, memorystore.Options{
		ComputeShard: func(key []byte) int { return table.ComputeShard(key, shardCount) }, AppendProjection: table.AppendProjection,
	})
	topology := change.NewTopology(stores.Total, stores.Topology.Shards, index.ListSinks())
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	var jobs sync.WaitGroup
	defer jobs.Wait()
	defer cancel()

	random, builder := rand.New(rand.NewPCG(1, 1)), table.NewRowBuilder()
	writeRow := func() error {
		id := random.IntN(keyCount)
		builder.Reset()
		if err := builder.SetValues(map[string]any{"shipment_id": id, "account_id": id, "weight_grams": random.Int()}); err != nil {
			return err
		}
		key, err := builder.AppendKey(nil)
		if err != nil {
			return err
		}
		write := &change.Write{Operation: change.OperationPut, Key: key, Value: builder.AppendValue(nil)}
		if random.IntN(4) == 0 {
			write.Operation, write.Value = change.OperationDelete, nil
		}
		_, err = stores.Write(ctx, write)
		return err
	}
	for range keyCount {
		require(t, writeRow())
	}
	jobs.Go(func() {
		for ctx.Err() == nil {
			if err := writeRow(); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
			time.Sleep(2 * time.Millisecond)
		}
	})
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	for log := change.TotalLog; log < shardCount; log++ {
		jobs.Go(func() {
			_ = stream.NewReader(stream.Options{Topology: topology, Log: log, Term: 1, Logger: logger}).Run(ctx)
		})
	}
	jobs.Go(func() { _ = backfill.NewCoordinator(backfill.Options{Topology: topology, Logger: logger}).Run(ctx) })

	for round := range 4 {
		// The first verify waits for the copy.
		report, err := verify.Run(ctx, verify.Options{Topology: topology})
		if err != nil || !report.HasPassed() || report.RowCount == 0 {
			t.Fatalf("verify %d returned %+v and error %v", round, report, err)
		}
		for step := 0; step < 5 && round < 3; step++ {
			_, err := handoff.Run(ctx, topology, handoff.Request{ToShards: (round+step)%2 == 0})
			require(t, err)
			time.Sleep(50 * time.Millisecond)
		}
	}
}
