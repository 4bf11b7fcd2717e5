package stream

import (
	"context"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
)

// amendmentCounter is a sink that is complete in shard 0, and only counts its amendments.
type amendmentCounter struct {
	change.Sink
	amendmentCount int
}

func (*amendmentCounter) GetState(context.Context) (*change.State, error) {
	state := change.NewState(change.NoLog, []int{0})
	state.Shards[0].Copied = change.RangeSet{{}}
	// It differs from the checkpoint, so an amendment is due.
	state.Shards[0].Recovery.CompleteThrough.Position = 1
	return state, nil
}

func (c *amendmentCounter) Amend(context.Context, *change.Amendment) error {
	c.amendmentCount++
	return nil
}

type versionedStore struct{ change.Store }

func (versionedStore) HasRowVersions() bool { return true }

// A replica of cluster version 3 cannot decode Recovery.CompleteThrough.
func TestCompletenessIsRecordedOnlyFromClusterVersion4(t *testing.T) {
	for version, expectedCount := range map[clusterversion.Version]int{clusterversion.V3: 0, clusterversion.V4: 1} {
		sink := &amendmentCounter{}
		f := &follower{target: change.Target{Sink: sink}, reader: &Reader{store: versionedStore{}, options: Options{
			Version:        clusterversion.NewGate(version, nil),
			SaveLostWrites: func(context.Context, *LostWrites) error { return nil },
		}}}
		err := f.saveAndRecordCompleteness(t.Context(), &LostWrites{Scan: &change.LostWriteScan{Shards: []int{0}}})
		if err != nil || sink.amendmentCount != expectedCount {
			t.Errorf("version %d sent %d amendments with error %v, expected %d",
				version, sink.amendmentCount, err, expectedCount)
		}
	}
}
