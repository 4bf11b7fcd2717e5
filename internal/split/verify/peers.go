package verify

import (
	"context"
	"errors"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

// peerRangeCount is the ranges that CompareWithPeers reads at a time.
const peerRangeCount = 4

// OutvotedError says that two other replicas of a table differ from one replica on a key.
type OutvotedError struct{ Key []byte }

func (e *OutvotedError) Error() string { return "two other replicas differ from the replica on a row" }

// CompareWithPeers returns nil if each row of the named replica of a table, or its absence, agrees with another replica,
// and an OutvotedError if two differ from it. Writes may continue. The table need not be the write side, or complete.
func CompareWithPeers(ctx context.Context, topology *change.Topology, log change.LogID, name string) error {
	store := topology.GetStore(log)
	peers := store.ListReplicas()
	index := slices.IndexFunc(peers, func(replica change.Replica) bool { return replica.Name() == name })
	if index < 0 {
		return failure.New(failure.Unavailable, "the routes of %s do not list node %s", log, name)
	}
	own := peers[index]
	if peers = slices.Delete(peers, index, index+1); len(peers) == 0 {
		return nil
	}
	base, view := newPeerComparer(topology, log, own, peers)
	pacer := rangejob.NewPacer(func() int { return peerRangeCount }, nil)
	return compareRanges(ctx, store, pacer, func(ctx context.Context, keyRange change.KeyRange) error {
		c := base
		c.keyRange = keyRange
		return c.compareWithCandidates(ctx, view)
	})
}

// newPeerComparer returns a comparer whose references are peers, and the view of replica, which are all of one table.
func newPeerComparer(
	topology *change.Topology, log change.LogID, replica change.Replica, peers []change.Replica,
) (comparer, *replicaView) {
	// The table stands for the owner of every shard, and without targets no range has to be copied.
	c := comparer{
		topology:   &change.Topology{Total: topology.Total, Shards: topology.Shards},
		owners:     slices.Repeat([]change.LogID{log}, len(topology.Shards)),
		candidates: map[change.LogID][]change.Replica{log: peers},
	}
	isTable := func(target change.Target) bool { return target.Log == log }
	target := &topology.Targets[slices.IndexFunc(topology.Targets, isTable)]
	return c, c.newReplicaView(target, replica, target.Shards)
}

// compareRanges calls compare in this process for each range of store, and again for the parts of one that overflows.
func compareRanges(
	ctx context.Context, store change.Store, pacer *rangejob.Pacer, compare func(context.Context, change.KeyRange) error,
) error {
	ranges, err := store.SplitRanges(ctx, defaultRangeBytes)
	if err != nil {
		return err
	}
	process := func(ctx context.Context, keyRange change.KeyRange) ([]change.KeyRange, error) {
		err := compare(ctx, keyRange)
		if overflow, ok := errors.AsType[*overflowError](err); ok {
			return overflow.split(keyRange), nil
		}
		return nil, err
	}
	return pacer.ProcessRanges(ctx, ranges, baseTaskCount, process)
}

// compareWithCandidates compares the range with the first candidate that answers, and what differs with the next.
func (c *comparer) compareWithCandidates(ctx context.Context, view *replicaView) error {
	var differing []suspect
	var lastErr error = failure.New(failure.Unavailable, "%s has no third replica to compare", view.target.Name)
	for c.referenceIndex = range c.candidates[view.target.Log] {
		found, err := c.findDifferingKeys(ctx, view, differing)
		switch {
		case isOverflow(err):
			return err
		case err != nil:
			lastErr = err
		case len(found) == 0:
			return nil
		case len(differing) > 0:
			return &OutvotedError{Key: found[0].key}
		default:
			differing = found
		}
	}
	return lastErr
}

// findDifferingKeys compares view with the reference: on the keys of earlier, or else on the whole range.
func (c *comparer) findDifferingKeys(ctx context.Context, view *replicaView, earlier []suspect) ([]suspect, error) {
	ctx, cancel := rangejob.WithStallTimeout(ctx, max(c.readTimeout, defaultTimeout))
	defer cancel()
	if len(earlier) > 0 {
		return c.recheck(ctx, earlier)
	}
	setRange := func(_ context.Context, _ change.LogID, comparison *change.Comparison) error {
		comparison.Range = c.keyRange
		return nil
	}
	expected, err := c.readOwners(ctx, view.shards, newFingerprintBudget(maxOwnerFingerprints), setRange)
	if err != nil {
		return nil, err
	}
	suspects, _, err := c.compareReplica(ctx, view, expected, newFingerprintBudget(maxReplicaFingerprints))
	if err != nil {
		return nil, err
	}
	return c.confirm(ctx, suspects)
}
