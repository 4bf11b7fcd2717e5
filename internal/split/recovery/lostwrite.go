package recovery

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// PlanLostWriteScan returns the scan for the writes that a sink would discard, without the operator's acceptance, after it
// has rejoined a log that lost its cursor. It returns nil if there are none. target.Shards has the shards of that log.
//
// No repair of a shard starts before the sink has rejoined the log of the write side, so the other log needs no scan.
func PlanLostWriteScan(
	ctx context.Context, topology *change.Topology, target *change.Target, sinkState, logState *change.State,
) (*change.LostWriteScan, error) {
	scan := &change.LostWriteScan{Tables: []change.State{*logState}}
	for _, number := range target.Shards {
		owner, held := logState.FindShard(number), sinkState.FindShard(number)
		if !logState.Owns(owner) || !held.HasRows || owner.Recovery.HasAcceptedLoss() {
			continue
		}
		last := held.Recovery.LastChange
		if last.Epoch == owner.Epoch && !logState.HasLost(last.Position) {
			continue
		}
		scan.Shards = append(scan.Shards, number)
		// The sink may have writes of an epoch that both tables have lost. A finished shard must not need the total table.
		if held.Epoch != owner.Epoch || target.Log == change.NoLog && owner.Epoch != change.InitialEpoch && !logState.IsFinalOwner(owner) {
			other, err := readState(ctx, topology.GetStore(change.GetOtherTable(logState.Self, number)))
			if err != nil {
				return nil, err
			}
			scan.Tables = append(scan.Tables, *other)
		}
	}
	if len(scan.Shards) == 0 {
		return nil, nil
	}
	return scan, nil
}

// PlanTakeoverScan is PlanLostWriteScan for a sink without a log that is about to apply skip, a change.RecordSkip.
// If the record's table has taken the shard, the sink may have been ahead of it in the other table's log.
func PlanTakeoverScan(
	ctx context.Context, topology *change.Topology, sink change.Sink, skip *change.Record,
) (*change.LostWriteScan, error) {
	if change.OwnerLog(skip.Shard, skip.Version.Epoch) != skip.Origin {
		return nil, nil
	}
	if state, err := readState(ctx, sink); err != nil || !state.FindShard(skip.Shard).HasRows {
		return nil, err
	}
	scan := &change.LostWriteScan{Shards: []int{skip.Shard}}
	for _, log := range []change.LogID{skip.Origin, change.GetOtherTable(skip.Origin, skip.Shard)} {
		state, err := readState(ctx, topology.GetStore(log))
		if err != nil || log != skip.Origin && state.FindShard(skip.Shard).Recovery.HasAcceptedLoss() {
			return nil, err
		}
		scan.Tables = append(scan.Tables, *state)
	}
	return scan, nil
}
