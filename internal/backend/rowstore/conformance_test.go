package rowstore

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/conformance"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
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

// writeWithRequestID gives the write an id if it has none, as a client does, so that the router's retries take effect once.
func (c *testCluster) writeWithRequestID(ctx context.Context, log change.LogID, write *change.Write) (change.WriteResult, error) {
	identified := *write
	if identified.Request.IsZero() {
		identified.Request = change.NewKeyedRequestID(rand.Text(), identified)
	}
	return c.write(ctx, log, &identified)
}

func TestStoreConformance(t *testing.T) {
	t.Parallel()
	for _, logsReplicatedChanges := range []bool{false, true} {
		t.Run(fmt.Sprint("LogReplicatedChanges=", logsReplicatedChanges), func(t *testing.T) {
			t.Parallel()
			conformance.RunStore(t, func(t *testing.T) conformance.Stores {
				c := startCluster(t, func(options *Options) { options.LogReplicatedChanges = logsReplicatedChanges }, nil)
				return conformance.Stores{Total: c.topology.Total, Shards: c.topology.Shards, Write: c.writeWithRequestID}
			})
		})
	}
}
