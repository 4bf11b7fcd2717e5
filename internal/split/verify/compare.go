package verify

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

// comparer compares one key range with the reference: one replica of each owner.
type comparer struct {
	topology *change.Topology
	keyRange change.KeyRange
	// owners is the write side of each shard.
	owners []change.LogID
	// candidates has each owner's replicas in the order of orderReplicas. It is fixed, so that a leader change
	// cannot make a task skip a replica. referenceIndex selects the reference among them, modulo their count.
	candidates     map[change.LogID][]change.Replica
	referenceIndex int
	// onlySaves is for SaveBeforeDiscard, which patches nothing, and does not wait for the sink's stream.
	onlySaves bool
	// readTimeout, where it is longer, replaces the constant timeout of one replica's read. A range of wide rows can need it.
	readTimeout time.Duration
}

func newComparer(topology *change.Topology, keyRange change.KeyRange, owners []change.LogID) *comparer {
	c := &comparer{topology: topology, keyRange: keyRange, owners: owners, candidates: map[change.LogID][]change.Replica{}}
	for _, owner := range owners {
		if _, isListed := c.candidates[owner]; !isListed {
			c.candidates[owner] = orderReplicas(topology.GetStore(owner), keyRange)
		}
	}
	return c
}

// orderReplicas returns the followers of sink, in an order that differs from range to range, and then its leader.
// The reference also returns every fingerprint and serves the rechecks, which would delay a leader's writes.
func orderReplicas(sink change.Sink, keyRange change.KeyRange) []change.Replica {
	var followers, leaders []change.Replica
	for _, replica := range sink.ListReplicas() {
		if member, isMember := replica.(change.RaftReplica); isMember && member.IsLeader() {
			leaders = append(leaders, replica)
		} else {
			followers = append(followers, replica)
		}
	}
	first := int(xxh3.Hash(keyRange.Start)>>48) % max(1, len(followers))
	return slices.Concat(followers[first:], followers[:first], leaders)
}

// replicaView is a replica with the shards that it is compared for.
type replicaView struct {
	target  *change.Target
	replica change.Replica
	shards  []int
	digestKind
	// hasVersions means that the replica's rows carry the versions of their log records.
	hasVersions bool
}

func (v *replicaView) wrapError(err error) error {
	return fmt.Errorf("read replica %s of %s: %w", v.replica.Name(), v.target.Name, err)
}

func (c *comparer) newReplicaView(target *change.Target, replica change.Replica, shards []int) *replicaView {
	view := &replicaView{target: target, replica: replica, shards: shards, hasVersions: true}
	if source, isSource := target.Sink.(interface{ HasRowVersions() bool }); isSource {
		view.hasVersions = source.HasRowVersions()
	}
	view.isProjected = target.IsProjected
	view.ignoreVersions = !view.hasVersions ||
		slices.ContainsFunc(shards, func(shard int) bool { return !c.topology.GetStore(c.owners[shard]).HasRowVersions() })
	return view
}

func (c *comparer) getReference(owner change.LogID) change.Replica {
	replicas := c.candidates[owner]
	return replicas[c.referenceIndex%len(replicas)]
}

// readOwners reads the reference of each owner of shards. complete adds the range or keys to an owner's comparison.
func (c *comparer) readOwners(ctx context.Context, shards []int, budget *fingerprintBudget, complete func(context.Context, change.LogID, *change.Comparison) error) (reading, error) {
	merged := make(reading, len(c.owners))
	withProjection := slices.ContainsFunc(c.topology.Targets, func(target change.Target) bool { return target.IsProjected })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for owner, owned := range rangejob.GroupByOwner(shards, c.owners) {
		group.Go(func() error {
			comparison := &change.Comparison{WithProjection: withProjection}
			for _, shard := range owned {
				comparison.Expected = append(comparison.Expected, change.ShardBuckets{Shard: shard})
			}
			if err := complete(ctx, owner, comparison); err != nil {
				return err
			}
			reference := c.getReference(owner)
			collected, _, err := readReplica(ctx, reference, comparison, len(c.owners), budget)
			if err != nil {
				return fmt.Errorf("read replica %s of %s: %w", reference.Name(), owner, err)
			}
			for _, shard := range owned {
				merged[shard] = collected[shard]
			}
			return nil
		})
	}
	return merged, group.Wait()
}

// readOwnerRange returns the fingerprints of shards in the range, from snapshots at least as new as the call.
// It returns WrongOwner if a store did not own its shards at its snapshot.
func (c *comparer) readOwnerRange(ctx context.Context, shards []int, budget *fingerprintBudget) (reading, error) {
	expected, err := c.readOwners(ctx, shards, budget, func(ctx context.Context, owner change.LogID, comparison *change.Comparison) error {
		state, err := c.topology.GetStore(owner).GetState(ctx)
		if err != nil {
			return fmt.Errorf("read the state of %s: %w", owner, err)
		}
		snapshots, err := state.ListSnapshots(comparison.ListShards(), true)
		comparison.Range, comparison.After = c.keyRange, change.ListTargets(snapshots)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, shard := range shards {
		if epoch := expected[shard].snapshot.High.Epoch; change.OwnerLog(shard, epoch) != c.owners[shard] {
			return nil, failure.New(failure.WrongOwner, "%s does not own shard %d in epoch %d", c.owners[shard], shard, epoch)
		}
	}
	return expected, nil
}

// compareReplica sends the digests of expected to a replica, which reads the range once it has passed expected's
// snapshots. It returns the keys that differ, and the number of rows that the replica read.
func (c *comparer) compareReplica(ctx context.Context, view *replicaView, expected reading, budget *fingerprintBudget) ([]suspect, int, error) {
	keyRange, isOverlapping := c.keyRange.Intersect(view.target.Keys)
	if !isOverlapping {
		return nil, 0, nil
	}
	expected = expected.restrictTo(keyRange)
	comparison := &change.Comparison{Range: keyRange, IgnoreVersions: view.ignoreVersions}
	for _, shard := range view.shards {
		comparison.Expected = append(comparison.Expected, change.ShardBuckets{Shard: shard, Buckets: expected[shard].listBuckets(view.digestKind)})
		comparison.After = append(comparison.After, change.ShardVersion{Shard: shard, Version: expected[shard].snapshot.High})
	}
	if c.onlySaves && view.target.Log != change.TotalLog {
		comparison.After = nil
	}
	actual, result, err := readReplica(ctx, view.replica, comparison, len(c.owners), budget)
	if err != nil {
		return nil, 0, view.wrapError(err)
	}
	var suspects []suspect
	addSuspect := func(shard int, key []byte, expectedRow, actualRow *change.Fingerprint) {
		suspects = append(suspects, suspect{
			view: view, shard: shard, key: key,
			expected: observation{expectedRow, &expected[shard].snapshot}, actual: observation{actualRow, &actual[shard].snapshot},
		})
	}
	for _, shard := range view.shards {
		for i := range actual[shard].fingerprints {
			row := &actual[shard].fingerprints[i]
			if expectedRow := expected[shard].find(row.Key); !view.matches(expectedRow, row) {
				addSuspect(shard, row.Key, expectedRow, row)
			}
		}
	}
	var missing []change.Fingerprint
	for _, mismatch := range result.Mismatches {
		rows := expected[mismatch.Shard].getBucketRows(mismatch.Index)
		missing = missing[:0]
		for i := range rows {
			if actual[mismatch.Shard].find(rows[i].Key) == nil {
				missing = append(missing, rows[i])
				addSuspect(mismatch.Shard, rows[i].Key, &rows[i], nil)
			}
		}
		if err := budget.spend(missing); err != nil {
			return nil, 0, err
		}
	}
	return suspects, result.RowCount, nil
}
