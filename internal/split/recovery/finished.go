package recovery

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// ServeUncompared opens the unconfirmed store of a finished shard whose total table has failed (R18).
// recordedEpoch is the highest epoch that the total table is known to have reached for it. A store below that has been
// restored from before a recovery in which the total table took the shard back, and goes on waiting.
func ServeUncompared(ctx context.Context, topology *change.Topology, shard int, recordedEpoch uint32) error {
	tables := ownerReader{topology: topology}
	own, err := tables.readTable(ctx, change.LogID(shard), shard)
	if err != nil || own.isConfirmed() || !own.state.IsFinalOwner(own.shard) || own.shard.Epoch < own.shard.Recovery.Shown.Epoch {
		return err
	}
	if own.shard.Epoch < recordedEpoch {
		return failure.New(failure.Unavailable, "%s is in epoch %d, and waits for the total table, which has reached epoch %d",
			own.state.Self, own.shard.Epoch, recordedEpoch)
	}
	own.amendment.Recovery.IsUnconfirmed, own.amendment.Recovery.IsUncompared = false, true
	return amend(ctx, topology.Shards[shard], own.amendment)
}

// CheckTotalChange returns an error if the unconfirmed store of a finished shard has lost the change
// with version last, which the total table has received, and the operator has not accepted that.
func CheckTotalChange(ctx context.Context, store change.Store, last change.Version) error {
	state, err := readState(ctx, store)
	if err != nil {
		return err
	}
	own := newTable(state, int(state.Self))
	switch {
	case own.isConfirmed() || !own.hasLostChange(last) || last.Position <= own.shard.Recovery.AcceptancePosition:
		return nil
	case own.shard.Recovery.HasAcceptedLoss():
		// After a restart or in a backup, the acceptance then covers last, and none of the writes that follow.
		own.amendment.Recovery.AcceptancePosition, own.amendment.LostPosition = last.Position, last.Position
		return amend(ctx, store, own.amendment)
	}
	return failure.New(failure.Unavailable, "%s lacks writes that the total table has: start the source nodes, "+
		"or discard those writes with `tablesplit cluster recover %[1]s --accept-data-loss`", state.Self)
}

// resumeComparison makes an uncompared table unconfirmed again, once the other table has shown that it can commit.
func resumeComparison(ctx context.Context, topology *change.Topology, own, other *table) (*table, error) {
	if err := amend(ctx, topology.GetStore(other.state.Self), change.NewAmendment(other.shard)); err != nil {
		return nil, err
	}
	own.amendment.Recovery.IsUnconfirmed, own.amendment.Recovery.IsUncompared = true, false
	if err := amend(ctx, topology.GetStore(own.state.Self), own.amendment); err != nil {
		return nil, err
	}
	return (&ownerReader{topology: topology}).readTable(ctx, own.state.Self, own.shard.Shard)
}
