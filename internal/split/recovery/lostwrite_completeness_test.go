package recovery

import (
	"context"
	"errors"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// stateSink is a change.CompletenessRecorder without rows.
type stateSink struct {
	change.Sink
	state *change.State
}

func (s stateSink) GetState(context.Context) (*change.State, error) { return s.state.Clone(), nil }

func (s stateSink) AmendCompleteness(_ context.Context, amendment *change.Amendment) error {
	_, err := s.state.ApplyAmendment(amendment)
	return err
}

func TestIncompleteSinkKeepsItsCopiedRangesUntilTheRepairEnds(t *testing.T) {
	state := change.NewState(change.NoLog, []int{0})
	shard := &state.Shards[0]
	join := func(previous, position uint64) error {
		_, err := state.ApplyJoin(&change.Join{
			Log: change.TotalLog, Previous: previous, Position: position, Owners: []change.Ownership{shard.Ownership},
		})
		return err
	}
	listSnapshots := func() []change.Snapshot {
		return []change.Snapshot{{Low: state.GetCheckpoint(shard), High: state.GetCheckpoint(shard)}}
	}
	joinErr := join(0, 10)
	_, chunkErr := state.ApplyChunk(&change.Chunk{Range: change.KeyRange{End: []byte("m")}, Snapshots: listSnapshots()})
	recordErr := RecordCompleteness(t.Context(), stateSink{state: state}, &change.LostWriteScan{Shards: []int{0}}, true)
	if err := errors.Join(joinErr, chunkErr, recordErr, join(10, 1000)); err != nil {
		t.Fatal(err)
	}
	if !shard.CopiedBeforeLoss.Contains([]byte("a")) || shard.CopiedBeforeLoss.Contains([]byte("z")) ||
		shard.Recovery.CompleteThrough.Position != 10 {
		t.Fatalf("the state is %+v, expected the keys below m through position 10", shard)
	}
	err := state.ApplyPatch(&change.Patch{
		Snapshots: listSnapshots(), Completed: []change.KeyRange{{}}, Revisions: shard.Recovery.Revision,
	}, nil)
	if err != nil || shard.CopiedBeforeLoss != nil || !shard.Recovery.CompleteThrough.IsZero() {
		t.Fatalf("the last patch left %+v with error %v, expected no record of the loss", shard, err)
	}
}
