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
// topology must have every sink.
func ConfirmTable(ctx context.Context, topology *change.Topology, log change.LogID) error {
	return ConfirmTableWithCheck(ctx, topology, log, func(ctx context.Context, shard int) error {
		return CheckSinksAreEmpty(ctx, topology, shard)
	})
}

// ConfirmTableWithCheck is ConfirmTable for a topology that has only the tables.
func ConfirmTableWithCheck(ctx context.Context, topology *change.Topology, log change.LogID, check EmptinessCheck) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	state, err := topology.GetStore(log).GetState(ctx)
	if err != nil {
		return err
	}
	errs := make([]error, len(state.Shards))
	var attempts sync.WaitGroup
	for i, shard := range state.Shards {
		if shard.Recovery.NeedsComparison() {
			attempts.Go(func() { errs[i] = confirmShard(ctx, topology, newTable(state, shard.Shard), check) })
		}
	}
	attempts.Wait()
	return errors.Join(errs...)
}

func confirmShard(ctx context.Context, topology *change.Topology, own *table, check EmptinessCheck) error {
	otherLog := change.GetOtherTable(own.state.Self, own.shard.Shard)
	ownStore, otherStore := topology.GetStore(own.state.Self), topology.GetStore(otherLog)
	otherState, err := otherStore.GetState(ctx)
	if err != nil {
		return fmt.Errorf("read the state of %s: %w", otherLog, err)
	}
	other := newTable(otherState, own.shard.Shard)
	switch {
	case own.shard.Recovery.IsUncompared:
		if own, err = resumeComparison(ctx, topology, own, other); err != nil || own.isConfirmed() {
			return err
		}
		return confirmShard(ctx, topology, own, check)
	case other.awaitsRelease(own):
		return otherStore.DeliverRelease(ctx, []change.Ownership{own.shard.Ownership})
	case !other.isCompared() && own.state.Self == change.TotalLog:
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
	if own.opensEmpty(other) || other.opensEmpty(own) {
		if err := check(ctx, own.shard.Shard); err != nil {
			return err
		}
	}
	// The first step proves that own did not change while other was read, and makes every earlier attempt fail.
	// own stays unconfirmed until the last step, so the two tables never serve on different plans.
	first := change.NewAmendment(own.shard)
	if shown := own.amendment.Recovery.Shown; own.state.IsFinalOwner(own.shard) && !shown.IsZero() {
		first.Recovery.Shown = shown // From here on other may be the write side, so ServeUncompared must refuse.
	}
	if err := amend(ctx, ownStore, first); err != nil {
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
	totalErr error
}

func (r *ownerReader) readTable(ctx context.Context, log change.LogID, shard int) (*table, error) {
	if log == change.TotalLog && r.total == nil && r.totalErr == nil {
		r.total, r.totalErr = readState(ctx, r.topology.Total)
	}
	state, err := r.total, r.totalErr
	if log != change.TotalLog {
		state, err = readState(ctx, r.topology.Shards[shard])
	}
	if err != nil {
		return nil, err
	}
	return newTable(state, shard), nil
}

// readOwner returns the confirmed write side of a shard, as of some time after the reader was created.
// It starts with the owner in seen, and needs the other table only if that one is not the write side.
func (r *ownerReader) readOwner(ctx context.Context, seen change.Ownership) (*table, error) {
	var firstErr error
	expected := change.OwnerLog(seen.Shard, seen.Epoch)
	for _, log := range []change.LogID{expected, change.GetOtherTable(expected, seen.Shard)} {
		owner, err := r.readTable(ctx, log, seen.Shard)
		if err == nil {
			err = owner.state.CheckRead(owner.shard)
		}
		if err == nil {
			return owner, nil
		}
		if firstErr == nil || failure.Is(firstErr, failure.WrongOwner) {
			firstErr = err
		}
	}
	return nil, firstErr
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
