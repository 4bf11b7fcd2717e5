package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// PlanLostWriteScan returns the scan for the writes that a sink would discard, without the operator's acceptance, after it
// has rejoined a log that lost its cursor. It returns nil if there are none. target.Shards has the shards of that log.
//
// No repair of a shard starts before the sink has rejoined the log of the write side, so the other log needs no scan.
func PlanLostWriteScan(
	ctx context.Context, topology *change.Topology, target *change.Target, sinkState, logState *change.State,
) (*change.LostWriteScan, error) {
	scan := &change.LostWriteScan{Tables: []change.State{*logState.Clone()}}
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
			if _, err := addOtherTable(ctx, topology, scan, held, owner.Epoch); err != nil {
				return nil, err
			}
		}
	}
	if len(scan.Shards) == 0 {
		return nil, nil
	}
	return scan, nil
}

// PlanDiscardScans is PlanLostWriteScan for a sink that is about to be emptied, whose streams may be paused or stopped.
// It returns a scan for each of the sink's lost cursors.
func PlanDiscardScans(ctx context.Context, topology *change.Topology, target *change.Target) (map[change.Cursor]*change.LostWriteScan, error) {
	sinkState, err := target.Sink.GetState(ctx)
	if err != nil {
		return nil, err
	}
	scans := map[change.Cursor]*change.LostWriteScan{}
	for _, cursor := range sinkState.Cursors {
		followed := *target
		followed.Shards = slices.DeleteFunc(slices.Clone(target.Shards), func(number int) bool {
			held := sinkState.FindShard(number)
			return !held.HasRows || change.OwnerLog(number, held.Epoch) != cursor.Log
		})
		if len(followed.Shards) == 0 {
			continue
		}
		logState, err := readState(ctx, topology.GetStore(cursor.Log))
		if err != nil {
			return nil, fmt.Errorf("read the state of %s: %w", cursor.Log, err)
		}
		if !logState.HasLost(cursor.Position) {
			continue
		}
		scan, err := PlanLostWriteScan(ctx, topology, &followed, sinkState, logState)
		if err != nil {
			return nil, err
		} else if scan != nil {
			scans[cursor] = scan
		}
	}
	return scans, nil
}

// IsCertainlyLost reports whether the write side lacks a write that scan matches. It is false if that table has since
// been repaired from the other one, which may have kept the write when it took the shard.
func IsCertainlyLost(scan *change.LostWriteScan, shard int, version change.Version) bool {
	table := &scan.Tables[0]
	if table.Self != change.OwnerLog(shard, version.Epoch) {
		return true
	}
	held := table.FindShard(shard)
	return held == nil || held.Recovery.LastChange.Epoch <= version.Epoch
}

// PlanTakeoverScan is PlanLostWriteScan for a sink without a log that is about to apply skip, a change.RecordSkip.
// If the record's table has taken the shard, the sink may have been ahead of it in the other table's log.
func PlanTakeoverScan(
	ctx context.Context, topology *change.Topology, sink change.Sink, skip *change.Record,
) (*change.LostWriteScan, error) {
	if change.OwnerLog(skip.Shard, skip.Version.Epoch) != skip.Origin {
		return nil, nil
	}
	sinkState, err := readState(ctx, sink)
	if err != nil || !sinkState.FindShard(skip.Shard).HasRows {
		return nil, err
	}
	logState, err := readState(ctx, topology.GetStore(skip.Origin))
	if err != nil {
		return nil, err
	}
	scan := &change.LostWriteScan{Shards: []int{skip.Shard}, Tables: []change.State{*logState.Clone()}}
	isAccepted, err := addOtherTable(ctx, topology, scan, sinkState.FindShard(skip.Shard), skip.Version.Epoch-1)
	if err != nil || isAccepted {
		return nil, err
	}
	return scan, nil
}

// addOtherTable adds the state of the table of sinkShard that is not scan.Tables[0], and reports whether that table has an
// accepted loss. If it is unreachable and the first table is the write side, scan selects each of its writes above the
// write side's LastChange. A write side that does not track LastChange has every write before firstUncertainEpoch.
func addOtherTable(
	ctx context.Context, topology *change.Topology, scan *change.LostWriteScan, sinkShard *change.ShardState, firstUncertainEpoch uint32,
) (hasAcceptedLoss bool, err error) {
	first := newTable(&scan.Tables[0], sinkShard.Shard)
	otherLog := change.GetOtherTable(first.state.Self, sinkShard.Shard)
	other, err := readState(ctx, topology.GetStore(otherLog))
	if err == nil {
		scan.Tables = append(scan.Tables, *other)
		return other.FindShard(sinkShard.Shard).Recovery.HasAcceptedLoss(), nil
	}
	if ctx.Err() != nil {
		return false, err
	}
	if !first.state.Owns(first.shard) || first.shard.Epoch < sinkShard.Epoch {
		return false, err // The unreachable table may be the write side, without which no repair starts.
	}
	first.shard.Recovery.LastChange = cmp.Or(first.shard.Recovery.LastChange, change.Version{Epoch: firstUncertainEpoch})
	scan.Tables = append(scan.Tables, change.State{Self: otherLog}) // An empty log has lost every position.
	return false, nil
}

// RecordCompleteness sets change.Recovery.CompleteThrough for each shard of scan of which sink has copied a range. It
// precedes the commit that makes them stale, after which nothing else tells a deleted row from one that the sink never had.
//
// If the write side has no row versions, the repair also takes its new rows for deleted ones. So it records a shard
// only if the sink may have collected the tombstone of a lost delete.
func RecordCompleteness(ctx context.Context, sink change.Sink, scan *change.LostWriteScan, hasRowVersions bool) error {
	var commit func(context.Context, *change.Amendment) error
	switch recorder := sink.(type) {
	case change.Recoverable:
		commit = recorder.Amend
	case change.CompletenessRecorder:
		commit = recorder.AmendCompleteness
	default:
		return nil
	}
	state, err := readState(ctx, sink)
	if err != nil {
		return err
	}
	for _, number := range scan.Shards {
		shard := state.FindShard(number)
		checkpoint := state.GetCheckpoint(shard)
		if len(shard.Copied) == 0 || shard.Recovery.CompleteThrough == checkpoint ||
			!hasRowVersions && !scan.Matches(number, shard.Floor) {
			continue
		}
		amendment := change.NewAmendment(shard)
		amendment.Recovery.CompleteThrough = checkpoint
		if err := commit(ctx, amendment); err != nil {
			return err
		}
	}
	return nil
}
