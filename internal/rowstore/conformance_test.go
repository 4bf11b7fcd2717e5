package rowstore

import (
	"context"
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/conformance"
)

func TestSinkConformance(t *testing.T) {
	t.Parallel()
	conformance.RunSink(t, func(t *testing.T) conformance.Sink {
		c := startCluster(t, nil, nil)
		sink := conformance.Sink{
			Sink:              c.topology.Shards[0],
			Read:              func(ctx context.Context, read *change.Read) (change.ReadResult, error) { return c.read(ctx, 0, read) },
			CollectTombstones: func() { c.collectTombstones(0) },
		}
		sink.Restart = func() conformance.Sink {
			c.CutPower(nil, c.Nodes...)
			for _, node := range c.Nodes {
				node.Start()
			}
			c.WaitUntilHealthy()
			return sink
		}
		return sink
	})
}

func TestStoreConformance(t *testing.T) {
	t.Parallel()
	for _, logsReplicatedChanges := range []bool{false, true} {
		t.Run(fmt.Sprint("LogReplicatedChanges=", logsReplicatedChanges), func(t *testing.T) {
			t.Parallel()
			conformance.RunStore(t, func(t *testing.T) conformance.Stores {
				c := startCluster(t, func(options *Options) { options.LogReplicatedChanges = logsReplicatedChanges }, nil)
				return conformance.Stores{Total: c.topology.Total, Shards: c.topology.Shards, Write: c.write}
			})
		})
	}
}
