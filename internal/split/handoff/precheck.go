package handoff

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// callTimeout covers a leader election.
	callTimeout = 3 * time.Second
	// catchUpTimeout defines "nearly caught up". It is well below confirmTimeout.
	catchUpTimeout = 500 * time.Millisecond
	// pollDelayPerShard adds up to the usual lag of a Follower at 64 shards.
	pollDelayPerShard = 4 * time.Millisecond
	// restorationTimeout limits Checker.EndCutover.
	restorationTimeout = 20 * time.Second
)

// Check returns nil if the request is safe now, and otherwise a Refused error with the reason. It changes nothing.
func Check(ctx context.Context, topology *change.Topology, request Request) error {
	request.DryRun = true
	_, err := Run(ctx, topology, request)
	return err
}

// listShards returns the request's shards, sorted and without duplicates.
func (r *Request) listShards(shardCount int) ([]int, error) {
	if len(r.Shards) == 0 {
		return change.ListShards(shardCount, 0, 1), nil
	}
	for _, shard := range r.Shards {
		if shard < 0 || shard >= shardCount {
			return nil, failure.New(failure.Invalid, "shard %d does not exist: the shards are 0 to %d", shard, shardCount-1)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(r.Shards))), nil
}

func readState(ctx context.Context, topology *change.Topology, log change.LogID) (*change.State, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	state, err := topology.GetStore(log).GetState(ctx)
	if err != nil {
		return nil, fmt.Errorf("%s is unreachable: %w", log, err)
	}
	return state, nil
}

// precheck sets the machine of each transfer, or its err.
func precheck(ctx context.Context, topology *change.Topology, transfers []*transfer, request Request) {
	totalState, totalErr := readState(ctx, topology, change.TotalLog)
	if totalErr == nil {
		totalErr = totalState.CheckHandoff(topology.Generation, request.ToShards)
	}
	var group sync.WaitGroup
	for _, transfer := range transfers {
		if transfer.err = totalErr; totalErr == nil {
			group.Go(func() {
				transfer.machine, transfer.err = precheckShard(ctx, topology, totalState, transfer.result.Shard, request)
			})
		}
	}
	group.Wait()
}

// Checker is a total table with conditions of its own for a handoff. They are checked before each attempt's fence,
// and so use none of its time.
type Checker interface {
	// CheckHandoff gets the shards that have yet to move in request.Shards, where empty means none.
	// Unless request.DryRun is set, it may change the stores so that the conditions hold.
	CheckHandoff(ctx context.Context, request Request) error
	// EndCutover follows a cutover that may relax constraints. Unless hasMovedShard, it restores them.
	EndCutover(ctx context.Context, hasMovedShard bool) error
}

// endCutover returns runErr, with the description of whatever the Checker could not restore.
func endCutover(ctx context.Context, topology *change.Topology, result Result, runErr error) error {
	checker, isChecker := topology.Total.(Checker)
	if !isChecker {
		return runErr
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), restorationTimeout)
	defer cancel()
	hasMovedShard := runErr == nil || slices.ContainsFunc(result.Shards, func(shard ShardResult) bool { return shard.IsMoved })
	if err := checker.EndCutover(ctx, hasMovedShard); err != nil {
		return failure.New(failure.CodeOf(runErr), "%v\n%v", runErr, err)
	}
	return runErr
}

func checkConditions(ctx context.Context, topology *change.Topology, transfers []*transfer, request Request) error {
	request.Shards = nil
	for _, transfer := range transfers {
		if transfer.phase == phaseFence && transfer.err == nil {
			request.Shards = append(request.Shards, transfer.result.Shard)
		}
	}
	// This comes first, because a Checker may drop constraints.
	if request.CheckReverseStreams != nil && len(request.Shards) > 0 {
		if err := request.CheckReverseStreams(ctx, request.Shards); err != nil {
			return failure.New(failure.Refused, "the shards cannot be moved now; %v", err)
		}
	}
	checker, isChecker := topology.GetStore(change.TotalLog).(Checker)
	if !isChecker {
		return nil
	}
	if err := checker.CheckHandoff(ctx, request); err != nil {
		return failure.New(failure.Refused, "%v", err)
	}
	return nil
}

func precheckShard(
	ctx context.Context, topology *change.Topology, totalState *change.State, shard int, request Request,
) (machine, error) {
	toShards := request.ToShards
	shardState, err := readState(ctx, topology, change.LogID(shard))
	if err != nil {
		return machine{}, err
	}
	// A restored total table may have lost a finish that the shard has.
	if !toShards && shardState.GetLifecycle().Mode == change.ModeFinished {
		return machine{}, shardState.CheckHandoff(topology.Generation, toShards)
	}
	oldOwner, newOwner := shardState, totalState
	if toShards {
		oldOwner, newOwner = totalState, shardState
	}
	planned, err := planHandoff(shard, oldOwner, newOwner)
	if err != nil || planned.phase != phaseFence {
		return planned, err
	}
	head := change.ShardVersion{Shard: shard, Version: oldOwner.GetCheckpoint(oldOwner.FindShard(shard))}
	store := topology.GetStore(newOwner.Self)
	// Each reply of the total table has every shard's state, so needless calls could themselves exceed catchUpTimeout.
	if !newOwner.HasPassed(head) {
		_, batchDelay := change.GetBatchDelay(store) // A fence is sent without that delay.
		timeout := catchUpTimeout + batchDelay
		if request.isOverloaded {
			timeout = 0
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		// A batch is not due at once, and a frequent dry run would read each shard's state a dozen times until it is.
		if _, isPolled := store.(Follower); isPolled && request.IsPoll {
			wait.Sleep(ctx, min(time.Duration(len(topology.Shards))*pollDelayPerShard, catchUpTimeout/2))
		}
		if _, err := waitUntilApplied(ctx, store, head); err != nil {
			lag := lagError{oldOwner: oldOwner.Self, newOwner: newOwner.Self, head: head.Version.Position}
			if passed := newOwner.GetCheckpoint(newOwner.FindShard(shard)); passed.Epoch == head.Version.Epoch {
				lag.passed = passed.Position
			}
			return planned, lag
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := change.WaitUntilStored(ctx, store, catchUpTimeout, head); err != nil {
		return machine{}, fmt.Errorf("%s: %w", newOwner.Self, err)
	}
	return planned, nil
}

// planHandoff returns the machine that makes newOwner the write side of shard, or why it must not start. It performs no I/O.
func planHandoff(shard int, oldOwner, newOwner *change.State) (machine, error) {
	oldView, newView := oldOwner.FindShard(shard), newOwner.FindShard(shard)
	if oldView == nil || newView == nil {
		return machine{}, fmt.Errorf("%s and %s do not both hold the shard", oldOwner.Self, newOwner.Self)
	}
	epoch := max(oldView.Epoch, newView.Epoch)
	isMoved, previous := change.OwnerLog(shard, epoch) == newOwner.Self, change.Ownership{Shard: shard, Epoch: epoch - 1}
	switch {
	case oldView.Recovery.IsUnconfirmed:
		return machine{}, oldOwner.CheckConfirmed(oldView)
	case newView.Recovery.IsUnconfirmed:
		return machine{}, newOwner.CheckConfirmed(newView)
	case isMoved && newView.Epoch < epoch:
		return machine{phase: phaseDeliver, owner: previous}, nil
	case isMoved && newView.Fence == 0:
		return machine{phase: phaseDone, owner: previous}, nil
	case isMoved, oldView.Epoch < epoch:
		return machine{}, fmt.Errorf("a handoff to %s is in progress", oldOwner.Self)
	case newOwner.FindCursor(oldOwner.Self) == nil:
		return machine{}, fmt.Errorf("%s does not follow the log of %s yet; start the split first", newOwner.Self, oldOwner.Self)
	case oldOwner.Self == change.TotalLog && (oldView.Recovery.VoidsVerify || newView.Recovery.VoidsVerify):
		return machine{}, fmt.Errorf("a recovery has voided the last verify of %s: run `tablesplit verify`", newOwner.Self)
	case newView.Stale:
		return machine{}, fmt.Errorf("%s missed changes and is not repaired yet", newOwner.Self)
	case !newView.IsComplete():
		return machine{}, fmt.Errorf("the copy to %s is not complete", newOwner.Self)
	case oldOwner.FindCursor(newOwner.Self) == nil:
		return machine{}, fmt.Errorf("the reverse stream from %s to %s has not started", newOwner.Self, oldOwner.Self)
	}
	return machine{phase: phaseFence, owner: change.Ownership{Shard: shard, Epoch: epoch}}, nil
}
