package conformance_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/conformance"
	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func newCluster(logsReplicatedChanges bool) *memorystore.Cluster {
	table := schema.Default()
	return memorystore.NewCluster(conformance.ShardCount, 1, memorystore.Options{
		ComputeShard:     func(key []byte) int { return table.ComputeShard(key, conformance.ShardCount) },
		AppendProjection: table.AppendProjection, ReplicaCount: 2, LogsReplicatedChanges: logsReplicatedChanges,
	})
}

func TestMemorySink(t *testing.T) {
	for _, isProjected := range []bool{false, true} {
		t.Run(fmt.Sprint("IsProjected=", isProjected), func(t *testing.T) {
			t.Parallel()
			conformance.RunSink(t, func(*testing.T) conformance.Sink {
				cluster := newCluster(false)
				store := cluster.Shards[0]
				if isProjected {
					store = cluster.SearchPartitions[0]
				}
				sink := conformance.Sink{Sink: store, IsProjected: isProjected, Read: store.Read, CollectTombstones: func() { store.CollectTombstones() }}
				sink.Restart = func() conformance.Sink { return sink }
				return sink
			})
		})
	}
}

func TestMemoryStore(t *testing.T) {
	for _, logsReplicatedChanges := range []bool{false, true} {
		t.Run(fmt.Sprint("LogsReplicatedChanges=", logsReplicatedChanges), func(t *testing.T) {
			t.Parallel()
			conformance.RunStore(t, func(*testing.T) conformance.Stores {
				cluster := newCluster(logsReplicatedChanges)
				return conformance.Stores{
					Total: cluster.Total, Shards: cluster.Topology.Shards,
					Write: func(ctx context.Context, log change.LogID, write *change.Write) (change.WriteResult, error) {
						return cluster.GetStore(log).Write(ctx, write)
					},
				}
			})
		})
	}
}
