package recovery

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// attemptTimeout bounds one attempt, so that an unreachable store delays the retries for other shards only that long.
const attemptTimeout = 2 * time.Second

func amend(ctx context.Context, sink change.Sink, amendment *change.Amendment) error {
	recoverable, isRecoverable := sink.(change.Recoverable)
	if !isRecoverable {
		return failure.New(failure.Unavailable, "the store of shard %d has yet to recover by itself", amendment.Shard)
	}
	return recoverable.Amend(ctx, amendment)
}

// ConfirmTable makes one attempt to confirm each unconfirmed shard of the table with log against the shard's other table.
func ConfirmTable(ctx context.Context, topology *change.Topology, log change.LogID) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	state, err := topology.GetStore(log).GetState(ctx)
	if err != nil {
		return err
	}
	errs := make([]error, len(state.Shards))
	var attempts sync.WaitGroup
	for i, shard := range state.Shards {
		if shard.Recovery.IsUnconfirmed {
			attempts.Go(func() { errs[i] = confirmShard(ctx, topology, newTable(state, shard.Shard)) })
		}
	}
	attempts.Wait()
	return errors.Join(errs...)
}

func confirmShard(ctx context.Context, topology *change.Topology, own *table) error {
	otherLog := change.GetOtherTable(own.state.Self, own.shard.Shard)
	ownStore, otherStore := topology.GetStore(own.state.Self), topology.GetStore(otherLog)
	otherState, err := otherStore.GetState(ctx)
	if err != nil {
		return fmt.Errorf("read the state of %s: %w", otherLog, err)
	}
	other := newTable(otherState, own.shard.Shard)
	switch {
	case other.awaitsRelease(own):
		return otherStore.DeliverRelease(ctx, []change.Ownership{own.shard.Ownership})
	case !other.isConfirmed() && own.state.Self == change.TotalLog:
		return nil // The shard's attempt confirms both. Two attempts at once would make each other fail.
	}
	// The log grows once another shard is confirmed, so only a head that is read after other's cursor proves a loss.
	if own.findLostPosition(other) > own.state.Head {
		if own.state, err = ownStore.GetState(ctx); err != nil {
			return err
		}
	}
	if err := planConfirmation(own, other); err != nil {
		return err
	}
	// The first step proves that own did not change while other was read, and makes every earlier attempt fail.
	// own stays unconfirmed until the last step, so the two tables never serve on different plans.
	if err := amend(ctx, ownStore, change.NewAmendment(own.shard)); err != nil {
		return err
	}
	if err := amend(ctx, otherStore, other.amendment); err != nil {
		return err
	}
	own.amendment.Recovery.Revision++
	return amend(ctx, ownStore, own.amendment)
}

// ownerReader finds the write sides of shards, and reads the total table once for all of them.
type ownerReader struct {
	topology *change.Topology
	total    *change.State
}

// readOwner returns the confirmed write side of shard, as of some time after the reader was created.
func (r *ownerReader) readOwner(ctx context.Context, shard int) (owner *table, err error) {
	if r.total == nil {
		if r.total, err = readState(ctx, r.topology.Total); err != nil {
			return nil, err
		}
	}
	if owner = newTable(r.total, shard); !r.total.Owns(owner.shard) {
		state, err := readState(ctx, r.topology.Shards[shard])
		if err != nil {
			return nil, err
		}
		owner = newTable(state, shard)
	}
	return owner, owner.state.CheckRead(owner.shard)
}

func readState(ctx context.Context, sink change.Sink) (*change.State, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	state, err := sink.GetState(ctx)
	if err != nil {
		return nil, err
	}
	return state, nil
}
