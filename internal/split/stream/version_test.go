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

type describedStore struct{ change.Store }

func (describedStore) DescribeIndexedValues(context.Context) (string, error) { return "types", nil }

// joinedIndex is an index without rows.
type joinedIndex struct {
	change.Sink
	state *change.State
}

func (i joinedIndex) Join(_ context.Context, join *change.Join) (change.BatchResult, error) {
	return i.state.ApplyJoin(join)
}

// A replica of cluster version 3 cannot decode Join.Description.
func TestIndexGetsTheColumnTypesWithAJoinFromClusterVersion4(t *testing.T) {
	for version, expected := range map[clusterversion.Version]string{clusterversion.V3: "", clusterversion.V4: "types"} {
		index, shards := joinedIndex{state: change.NewState(change.NoLog, []int{0})}, []int{0}
		f := &follower{
			target: change.Target{Sink: index, Log: change.NoLog, Shards: shards, IsProjected: true},
			reader: &Reader{store: describedStore{}, options: Options{
				Log: change.TotalLog, Topology: &change.Topology{}, Version: clusterversion.NewGate(version, nil),
			}},
		}
		_, err := f.joinAtHead(t.Context(), index.state, change.NewState(change.TotalLog, shards), 0, false)
		if err != nil || index.state.Description != expected {
			t.Errorf("version %d stored %q with error %v, expected %q", version, index.state.Description, err, expected)
		}
	}
}
