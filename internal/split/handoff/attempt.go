package handoff

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// confirmTimeout lets the driver abort a little before the old owner would. It counts from the start of the attempt:
// writes were held for as long as the fence took to commit, such as during an election, and must not wait that long again.
const confirmTimeout = change.FenceTimeout * 8 / 10

var errAborted = errors.New("the old owner aborted the fence and still accepts writes")

// call is one request to one store, for transfers that are all in the same phase.
type call struct {
	callKey
	transfers []*transfer
}

// callKey groups transfers into calls. One call per key is in flight, and the transfers that become ready meanwhile share the next.
type callKey struct {
	store change.LogID
	phase phase
	// confirmedShard keeps confirmations apart, so that a lagging shard delays no other.
	confirmedShard int
}

// Follower is a store with a cheaper wait than WaitState, for a shard that it does not own.
type Follower interface {
	// WaitUntilApplied returns a State that has passed target. Its Head may be old, and other callers may share it.
	WaitUntilApplied(ctx context.Context, target change.ShardVersion) (*change.State, error)
}

func waitUntilApplied(ctx context.Context, store change.Store, target change.ShardVersion) (*change.State, error) {
	if follower, isFollower := store.(Follower); isFollower {
		return follower.WaitUntilApplied(ctx, target)
	}
	return store.WaitState(ctx, []change.ShardVersion{target})
}

// runAttempt drives the machine of each transfer without an err to its end, and sets err on those that fail.
func runAttempt(ctx context.Context, topology *change.Topology, transfers []*transfer) {
	var ready []*transfer
	for _, transfer := range transfers {
		if transfer.err == nil && !transfer.isFinished() {
			transfer.result.AttemptCount++
			ready = append(ready, transfer)
		}
	}
	start := time.Now()
	inFlight, finished := map[callKey]*call{}, make(chan *call)
	for len(ready) > 0 || len(inFlight) > 0 {
		var calls []*call
		calls, ready = groupCalls(ready, inFlight)
		for _, call := range calls {
			go func() {
				call.execute(ctx, topology, start)
				finished <- call
			}()
		}
		call := <-finished
		delete(inFlight, call.callKey)
		for _, transfer := range call.transfers {
			transfer.stepEnds[call.phase] = time.Since(start)
			if !transfer.isFinished() {
				ready = append(ready, transfer)
				continue
			}
			transfer.result.Stall = max(transfer.result.Stall, time.Since(start))
			if transfer.phase == phaseDone {
				transfer.err = nil
			} else {
				transfer.err = cmp.Or(transfer.err, errAborted)
			}
		}
	}
}

// groupCalls adds the calls that can start now to inFlight, and returns them and the transfers that must wait.
func groupCalls(ready []*transfer, inFlight map[callKey]*call) (calls []*call, waiting []*transfer) {
	created := map[callKey]*call{}
	for _, transfer := range ready {
		key := callKey{store: transfer.getStore(), phase: transfer.phase}
		if key.phase == phaseConfirm {
			key.confirmedShard = transfer.owner.Shard
		}
		if inFlight[key] == nil {
			created[key] = &call{callKey: key}
			inFlight[key], calls = created[key], append(calls, created[key])
		}
		if call := created[key]; call != nil {
			call.transfers = append(call.transfers, transfer)
		} else {
			waiting = append(waiting, transfer)
		}
	}
	return calls, waiting
}

// execute performs the call and advances the machines.
func (c *call) execute(ctx context.Context, topology *change.Topology, attemptStart time.Time) {
	store := topology.GetStore(c.store)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var err error
	switch c.phase {
	case phaseConfirm:
		err = c.confirmFence(ctx, store, attemptStart.Add(confirmTimeout))
	case phaseDeliver:
		err = c.deliverReleases(ctx, store)
	default:
		err = c.commitSteps(ctx, store, topology.Generation)
	}
	if err != nil {
		for _, transfer := range c.transfers {
			transfer.err = err
			transfer.observeError()
		}
	}
}

func (c *call) commitSteps(ctx context.Context, store change.Store, generation uint64) error {
	steps := make([]change.Handoff, len(c.transfers))
	for i, transfer := range c.transfers {
		steps[i] = transfer.getStep()
		steps[i].Generation = generation
	}
	owners, err := store.Handoff(ctx, steps)
	if err != nil {
		return fmt.Errorf("the outcome of a handoff step at %s is unknown: %w", c.store, err)
	}
	for i, transfer := range c.transfers {
		transfer.observeOwner(owners[i])
	}
	return nil
}

func (c *call) confirmFence(ctx context.Context, store change.Store, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	fenced := c.transfers[0].owner
	fence := change.ShardVersion{Shard: fenced.Shard, Version: change.Version{Epoch: fenced.Epoch, Position: fenced.Fence}}
	state, err := waitUntilApplied(ctx, store, fence)
	if err != nil {
		return fmt.Errorf("%s did not apply the fence within %s: %w", c.store, confirmTimeout, err)
	}
	if err := change.WaitUntilStored(ctx, store, confirmTimeout, fence); err != nil {
		return fmt.Errorf("%s: %w", c.store, err)
	}
	// From its fence on, the shard refuses a rebuild.
	if c.store != change.TotalLog && state.GetLifecycle().CommandGeneration > c.transfers[0].commandGeneration {
		return fmt.Errorf("%s was rebuilt after the verify", c.store)
	}
	c.transfers[0].observeNewOwner(state)
	return nil
}

func (c *call) deliverReleases(ctx context.Context, store change.Store) error {
	released := make([]change.Ownership, len(c.transfers))
	for i, transfer := range c.transfers {
		released[i] = transfer.getReleased()
	}
	if err := store.DeliverRelease(ctx, released); err != nil {
		return fmt.Errorf("the shard is released, but %s has not acknowledged it: %w", c.store, err)
	}
	for _, transfer := range c.transfers {
		transfer.observeDelivery()
	}
	return nil
}
