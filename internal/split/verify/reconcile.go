package verify

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

// StaleTarget is a target with the sorted shards whose rows may have missed changes.
type StaleTarget struct {
	Target *change.Target
	Shards []int
}

// Reconciliation is the outcome of Reconcile.
type Reconciliation struct {
	// RowCount and ByteCount are the rows that differed, which were fetched from the owners.
	RowCount, ByteCount int64
	// Failures has the error of each target whose range is not completed.
	Failures map[*change.Target]error
	// Remaining, if not empty, is the range in parts, because it did not fit in memory. Nothing was patched.
	Remaining []change.KeyRange
}

// Reconcile completes keyRange in targets that missed changes (R8). It compares digests with owners, the write side
// of each shard, and patches only the rows that differ. It needs one reachable replica of each target, and two of an
// owner that has several. timeout bounds each patch, and each read of a replica.
func Reconcile(ctx context.Context, topology *change.Topology, owners []change.LogID, keyRange change.KeyRange, targets []StaleTarget, timeout time.Duration) (Reconciliation, error) {
	p := &patcher{comparer: newComparer(topology, keyRange, owners), timeout: timeout, saved: &savedRows{}}
	p.readTimeout = timeout
	err := p.reconcile(ctx, targets)
	if overflow, ok := errors.AsType[*overflowError](err); ok {
		return Reconciliation{Remaining: overflow.split(keyRange)}, nil
	}
	return Reconciliation{RowCount: p.rowCount, ByteCount: p.byteCount, Failures: p.failures}, err
}

func (p *patcher) reconcile(ctx context.Context, targets []StaleTarget) error {
	var shards []int
	for _, stale := range targets {
		shards = append(shards, stale.Shards...)
	}
	slices.Sort(shards)
	states := p.readStates(ctx, targets)
	p.staleStates = map[*change.Target]*change.State{}
	for i, stale := range targets {
		p.staleStates[stale.Target] = states[i]
	}
	expected, disputed, err := p.readAnyOwnerReplica(ctx, slices.Compact(shards))
	if err != nil {
		return err
	}
	suspects, err := p.findStaleRows(ctx, targets, expected)
	if err != nil {
		return err
	}
	for _, stale := range targets {
		view := &replicaView{target: stale.Target}
		for _, s := range disputed {
			if _, isStale := slices.BinarySearch(stale.Shards, s.shard); isStale {
				suspects = append(suspects, suspect{view: view, shard: s.shard, key: s.key})
			}
		}
	}
	if err := p.patchSuspects(ctx, suspects); err != nil {
		return err
	}
	// These snapshots are the comparison's, so the sink refuses them if it has had another gap since.
	var completions sync.WaitGroup
	for i, stale := range targets {
		if states[i] == nil {
			continue
		}
		patch := &change.Patch{Completed: []change.KeyRange{p.keyRange}}
		for _, shard := range stale.Shards {
			patch.Snapshots = append(patch.Snapshots, expected[shard].snapshot)
		}
		patch.Revisions = states[i].SumRevisions(patch.Snapshots)
		completions.Go(func() { p.applyPatch(ctx, stale.Target, patch) })
	}
	completions.Wait()
	return nil
}

// readStates returns the state of each target, or nil for one whose failure it has recorded.
func (p *patcher) readStates(ctx context.Context, targets []StaleTarget) []*change.State {
	ctx, cancel := context.WithTimeout(ctx, rangejob.CallTimeout)
	defer cancel()
	states := make([]*change.State, len(targets))
	var reads sync.WaitGroup
	for i, stale := range targets {
		reads.Go(func() {
			if state, err := stale.Target.Sink.GetState(ctx); err != nil {
				p.recordFailure(stale.Target, err)
			} else {
				states[i] = state
			}
		})
	}
	reads.Wait()
	return states
}

// readAnyOwnerReplica is readOwnerRange with failover among each owner's replicas.
// It also returns the keys on which a second replica disagrees.
func (p *patcher) readAnyOwnerReplica(ctx context.Context, shards []int) (reading, []suspect, error) {
	var disputed []suspect
	merged := make(reading, len(p.owners))
	budget := newFingerprintBudget(maxOwnerFingerprints)
	var reads sync.WaitGroup
	var errs []error
	for owner, owned := range rangejob.GroupByOwner(shards, p.owners) {
		reads.Go(func() {
			c := *p.comparer
			var expected reading
			err := p.tryReplicas(ctx, len(p.candidates[owner]), func(ctx context.Context, index int) (err error) {
				c.referenceIndex = index
				expected, err = c.readOwnerRange(ctx, owned, budget)
				return err
			})
			var found []suspect
			if err == nil {
				for _, shard := range owned {
					merged[shard] = expected[shard]
				}
				found, err = c.findDisputedKeys(ctx, owner, owned, expected)
			}
			p.mutex.Lock()
			defer p.mutex.Unlock()
			disputed, errs = append(disputed, found...), append(errs, err)
		})
	}
	reads.Wait()
	return merged, disputed, errors.Join(errs...)
}

// findStaleRows compares one replica of each target, which stands for all because they apply the same commands.
func (p *patcher) findStaleRows(ctx context.Context, targets []StaleTarget, expected reading) ([]suspect, error) {
	found, errs := make([][]suspect, len(targets)), make([]error, len(targets))
	budget := newFingerprintBudget(maxReplicaFingerprints)
	var reads sync.WaitGroup
	for i, stale := range targets {
		reads.Go(func() {
			replicas := orderReplicas(stale.Target.Sink, p.keyRange)
			errs[i] = p.tryReplicas(ctx, len(replicas), func(ctx context.Context, index int) (err error) {
				view := p.newReplicaView(stale.Target, replicas[index], stale.Shards)
				found[i], _, err = p.compareReplica(ctx, view, expected, budget)
				return err
			})
		})
	}
	reads.Wait()
	for i, err := range errs {
		if isOverflow(err) {
			return nil, err
		}
		if err != nil {
			p.recordFailure(targets[i].Target, err)
		}
	}
	return slices.DeleteFunc(slices.Concat(found...), isExplainedByStream), nil
}

func isOverflow(err error) bool {
	_, ok := errors.AsType[*overflowError](err)
	return ok
}

// tryReplicas calls read with each index below replicaCount until one succeeds.
func (c *comparer) tryReplicas(ctx context.Context, replicaCount int, read func(ctx context.Context, index int) error) error {
	var err error = failure.New(failure.Unavailable, "the store has no replica to read")
	for i := range replicaCount {
		readContext, cancel := context.WithTimeout(ctx, max(c.readTimeout, rangejob.CallTimeout))
		err = read(readContext, i)
		cancel()
		if err == nil || isOverflow(err) || failure.Is(err, failure.WrongOwner) || ctx.Err() != nil {
			break
		}
	}
	return err
}
