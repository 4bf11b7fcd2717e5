package recovery

import (
	"context"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// stubStore returns state, or is unreachable if that is nil.
type stubStore struct {
	change.Store
	state *change.State
}

func (s stubStore) GetState(context.Context) (*change.State, error) {
	if s.state == nil {
		return nil, failure.New(failure.Unavailable, "the store is unreachable")
	}
	return s.state, nil
}

// newTopologyWithoutTotal returns one shard and an index in epoch 3, whose total table is unreachable.
func newTopologyWithoutTotal(shardEpoch uint32, lastChange change.Version) (topology *change.Topology, shard, index stubStore) {
	shard.state, index.state = change.NewState(0, []int{0}), change.NewState(change.NoLog, []int{0})
	shard.state.Head, shard.state.Shards[0].Epoch, shard.state.Shards[0].Recovery.LastChange = 100, shardEpoch, lastChange
	index.state.Shards[0].Epoch, index.state.Shards[0].HasRows = 3, true
	return change.NewTopology(stubStore{}, []change.Store{shard}, []change.Sink{index}), shard, index
}

var takeoverRecord = change.Record{Kind: change.RecordSkip, Version: change.Version{Epoch: 4, Position: 100}}

func requireMatches(t *testing.T, scan *change.LostWriteScan, err error, expected map[change.Version]bool) {
	t.Helper()
	if scan == nil {
		t.Fatalf("got no scan and error %v, expected a scan", err)
	}
	for version, isExpected := range expected {
		if scan.Matches(0, version) != isExpected {
			t.Errorf("Matches(0, %s) is %t, expected %t", version, !isExpected, isExpected)
		}
	}
}

func TestScanWithoutTheOtherTableSelectsWritesAboveLastChange(t *testing.T) {
	lastChange := change.Version{Epoch: 3, Position: 20}
	expected := map[change.Version]bool{
		{Epoch: 1, Position: 5}: false, {Epoch: 2, Position: 50}: false, lastChange: false,
		{Epoch: 3, Position: 21}: true, {Epoch: 4, Position: 101}: true,
	}
	topology, shard, index := newTopologyWithoutTotal(4, lastChange)
	scan, err := PlanTakeoverScan(t.Context(), topology, index, &takeoverRecord)
	requireMatches(t, scan, err, expected)
	scan, err = PlanLostWriteScan(t.Context(), topology, &change.Target{Log: change.NoLog, Shards: []int{0}}, index.state, shard.state)
	requireMatches(t, scan, err, expected)
}

func TestTakeoverScanWithoutLastChangeSelectsThePreviousEpoch(t *testing.T) {
	topology, _, index := newTopologyWithoutTotal(4, change.Version{})
	scan, err := PlanTakeoverScan(t.Context(), topology, index, &takeoverRecord)
	requireMatches(t, scan, err, map[change.Version]bool{
		{Epoch: 1, Position: 5}: false, {Epoch: 2, Position: 50}: false, {Epoch: 3, Position: 6}: true,
	})
}

func TestTakeoverScanWaitsForATableThatIsTheWriteSideAgain(t *testing.T) {
	topology, _, index := newTopologyWithoutTotal(5, change.Version{Epoch: 5, Position: 30})
	if _, err := PlanTakeoverScan(t.Context(), topology, index, &takeoverRecord); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("got error %v, expected Unavailable", err)
	}
}
