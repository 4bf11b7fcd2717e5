package opensearch

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/conformance"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// The suite's restart test replays old writes after a delete and a crash of the server.
func TestConformance(t *testing.T) {
	conformance.RunSink(t, func(t *testing.T) conformance.Sink {
		return openSink(t, newOptions(t, schema.Default(), conformance.ShardCount))
	})
}

func openSink(t *testing.T, options Options) conformance.Sink {
	partition := newClient(t, options).GetPartition(0)
	return conformance.Sink{
		Sink: partition, IsProjected: true, Read: partition.Read, Schema: options.Schema,
		CollectTombstones: func() {
			current, err := partition.loadRecord(t.Context())
			require(t, err)
			require(t, partition.CollectTombstones(t.Context(), current.Ceilings))
		},
		Restart: func() conformance.Sink {
			require(t, runningServer.Restart(t.Context()))
			// No supervisor runs here to confirm the partition.
			state, err := partition.GetState(t.Context())
			require(t, err)
			for i := range state.Shards {
				amendment := change.NewAmendment(&state.Shards[i])
				amendment.Recovery.IsUnconfirmed = false
				require(t, partition.Amend(t.Context(), amendment))
			}
			return openSink(t, options)
		},
	}
}
