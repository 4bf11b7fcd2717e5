package recovery

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A table that has lost commits normally knows that it may have, and is unconfirmed. The checks in this file do not
// rely on that. They keep a table that went back without a change.Restart from becoming the reference of a repair.

// hasAbandonedHistoryOf reports whether the confirmed table t has continued, in an earlier recovery, without the history
// that other comes from. Otherwise a higher epoch of other means that t has lost commits without knowing it.
func (t *table) hasAbandonedHistoryOf(other *table) bool {
	seen := []uint64{other.shard.Recovery.PeerHead}
	if cursor := other.state.FindCursor(t.state.Self); cursor != nil {
		seen = append(seen, cursor.Position)
	}
	return other.amendment.LostPosition != 0 ||
		slices.ContainsFunc(t.state.Jumps, func(jump change.Jump) bool { return slices.ContainsFunc(seen, jump.Contains) })
}

// checkOtherTable returns an error unless the other table of owner's shard answers, and has seen no later epoch.
func (r *ownerReader) checkOtherTable(ctx context.Context, owner *table) error {
	other, err := r.readTable(ctx, change.GetOtherTable(owner.state.Self, owner.shard.Shard), owner.shard.Shard)
	if err == nil && other.shard.Epoch > owner.shard.Epoch {
		return failure.New(failure.Unavailable, "%s owns shard %d in epoch %d, and %s has seen epoch %d",
			owner.state.Self, owner.shard.Shard, owner.shard.Epoch, other.state.Self, other.shard.Epoch)
	}
	return err
}

// isOutdatedOwner reports whether t serves as the write side although other is in a later epoch.
func (t *table) isOutdatedOwner(other *table) bool {
	return t.isCompared() && other.isConfirmed() && t.state.Owns(t.shard) && other.shard.Epoch > t.shard.Epoch
}

// suspendOutdatedOwner makes the table with log unconfirmed if it is an outdated owner of shard.
// An owner is the first to leave its epoch, so it is read last: a handoff between the two reads then has no effect.
func suspendOutdatedOwner(ctx context.Context, topology *change.Topology, log change.LogID, shard int) error {
	tables := ownerReader{topology: topology}
	other, err := tables.readTable(ctx, change.GetOtherTable(log, shard), shard)
	if err != nil {
		return err
	}
	own, err := tables.readTable(ctx, log, shard)
	if err != nil || !own.isOutdatedOwner(other) {
		return err
	}
	own.amendment.Recovery.IsUnconfirmed, own.amendment.Recovery.VoidsVerify = true, true
	own.amendment.LostPosition = own.state.Head
	return amend(ctx, topology.GetStore(log), own.amendment)
}

// suspendUnrestartedShards precedes the jump of a log that has lost positions. A shard that has never had a
// change.Restart cannot have been restored knowingly, so it is compared first, and as an empty table would be. It updates state.
func suspendUnrestartedShards(ctx context.Context, store change.Recoverable, state *change.State) error {
	for i := range state.Shards {
		if shard := &state.Shards[i]; shard.Recovery.Revision == 0 {
			amendment := change.NewAmendment(shard)
			amendment.Recovery.IsUnconfirmed, amendment.Recovery.IsBlank = true, state.Self == change.TotalLog
			if err := store.Amend(ctx, amendment); err != nil {
				return err
			}
			shard.Recovery = amendment.Recovery
			shard.Recovery.Revision++
		}
	}
	return nil
}
