package recovery

import (
	"context"
	"errors"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// confirmSink tells a sink without a log how far it must catch up: whatever it showed is in the owners' logs by now.
// state was read before the call.
func confirmSink(ctx context.Context, topology *change.Topology, sink change.Sink, state *change.State) error {
	owners := ownerReader{topology: topology}
	var errs []error
	for i := range state.Shards {
		shard := &state.Shards[i]
		if !shard.Recovery.IsUnconfirmed {
			continue
		}
		owner, err := owners.readOwner(ctx, shard.Ownership)
		if err == nil {
			amendment := change.NewAmendment(shard)
			amendment.Recovery.IsUnconfirmed, amendment.Recovery.Shown = false, owner.state.GetCheckpoint(owner.shard)
			err = amend(ctx, sink, amendment)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// ReadStateAbove returns the state of store. If its log ends before seenPosition, which it issued before the call,
// the log first jumps above that. A store that is not change.Recoverable does so by itself.
func ReadStateAbove(ctx context.Context, store change.Store, seenPosition uint64) (*change.State, error) {
	state, err := store.GetState(ctx)
	recoverable, isRecoverable := store.(change.Recoverable)
	if err != nil || !isRecoverable || seenPosition <= state.Head {
		return state, err
	}
	state = state.Clone()
	if err := suspendUnrestartedShards(ctx, recoverable, state); err != nil {
		return nil, err
	}
	amendment := change.NewAmendment(&state.Shards[0])
	amendment.LostPosition = seenPosition
	if err := recoverable.Amend(ctx, amendment); err != nil {
		return nil, err
	}
	return store.GetState(ctx)
}

// PrepareRejoin precedes the Join of a sink that has applied commits which a log has lost. state is the sink's, and
// target.Shards has the shards of that log.
//
// Those commits may include handoffs of which neither table knows any more. So each write side skips above the epoch
// of a sink without a log, and that sink is repaired even where the Join would find nothing amiss.
func PrepareRejoin(ctx context.Context, topology *change.Topology, target *change.Target, state *change.State) error {
	owners := ownerReader{topology: topology}
	_, isRecoverable := target.Sink.(change.Recoverable)
	for _, number := range target.Shards {
		shard := state.FindShard(number)
		amendment := change.NewAmendment(shard)
		amendment.Recovery.VoidsVerify = true
		var err error
		if target.Log == change.NoLog {
			amendment.NewEpoch, err = shard.Epoch, skipAbove(ctx, &owners, shard.Ownership)
		} else {
			err = state.CheckConfirmed(shard)
		}
		if err == nil && isRecoverable {
			err = amend(ctx, target.Sink, amendment)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// skipAbove moves a write side that is behind the epoch that a sink has seen to an epoch above it.
func skipAbove(ctx context.Context, owners *ownerReader, seen change.Ownership) error {
	owner, err := owners.readOwner(ctx, seen)
	if err != nil || owner.shard.Epoch >= seen.Epoch {
		return err
	}
	if err := owners.checkOtherTable(ctx, owner); err != nil {
		return err
	}
	owner.amendment.NewEpoch = findEpochAbove(seen.Epoch, seen.Shard, owner.state.Self)
	return amend(ctx, owners.topology.GetStore(owner.state.Self), owner.amendment)
}
