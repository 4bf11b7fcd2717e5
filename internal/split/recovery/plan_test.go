package recovery

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// A new epoch would pass for a cutover. A stale sink of a later split would forget which rows it has deleted.
func TestLostAbortOrStartKeepsTheEpoch(t *testing.T) {
	const abortGeneration = 3
	for sinkGeneration, expectedSinkEpoch := range map[uint64]uint32{abortGeneration - 2: change.InitialEpoch, abortGeneration + 2: 0} {
		total, shard := newTable(change.NewState(change.TotalLog, []int{0}), 0), newTable(change.NewState(0, []int{0}), 0)
		total.shard.Lifecycle = change.Lifecycle{Mode: change.ModeStopped, SplitGeneration: abortGeneration}
		shard.shard.Lifecycle.SplitGeneration, shard.shard.HasRows, shard.shard.Recovery.IsUnconfirmed = sinkGeneration, true, true
		if err := planConfirmation(shard, total); err != nil {
			t.Fatal(err)
		}
		if total.amendment.NewEpoch != 0 || shard.amendment.NewEpoch != expectedSinkEpoch {
			t.Errorf("with sinkGeneration=%d the new epochs are %d and %d, expected 0 and %d",
				sinkGeneration, total.amendment.NewEpoch, shard.amendment.NewEpoch, expectedSinkEpoch)
		}
	}
}
