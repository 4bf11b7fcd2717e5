package verify

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// maxRoundCount is how often a key must be inconclusive to count as different. A hot key that alternates
	// between two states is inconclusive in at most one round of four, so in all of them with probability 2^-32.
	maxRoundCount = 16
	recheckDelay  = 10 * time.Millisecond
)

// confirm returns the suspects that no concurrent write explains. Each round reads the reference after the replica,
// so that the replica's read lies between two of the reference.
func (c *comparer) confirm(ctx context.Context, suspects []suspect) ([]suspect, error) {
	var confirmed []suspect
	for round := 1; len(suspects) > 0; round++ {
		rangejob.ReportProgress(ctx)
		later, err := c.readOwnerKeys(ctx, suspects)
		if err != nil {
			return nil, err
		}
		rangejob.ReportProgress(ctx)
		var open []suspect
		for _, s := range suspects {
			observed := later.observe(s.shard, s.key)
			verdict := s.judge(observed)
			if verdict == superseded && round > 1 { // The reads of a range, before round 1, have no column hashes.
				verdict = s.compareColumns(observed)
			}
			switch {
			case verdict == consistent:
			case verdict == inconsistent && round > 1, round == maxRoundCount:
				confirmed = append(confirmed, s)
			default:
				s.expected = observed
				open = append(open, s)
			}
		}
		if round == 1 {
			// A sink that is being rebuilt differs for a reason that is not corruption.
			if err := c.checkInvolvedTargets(ctx, open); err != nil {
				return nil, err
			}
		}
		if suspects, err = c.rereadReplicas(ctx, open); err != nil {
			return nil, err
		}
	}
	return confirmed, c.checkInvolvedTargets(ctx, confirmed)
}

// checkInvolvedTargets returns an error unless the targets and the references of suspects have copied the range.
func (c *comparer) checkInvolvedTargets(ctx context.Context, suspects []suspect) error {
	isSuspected, isReference := map[*change.Target]bool{}, map[change.LogID]bool{}
	for i := range suspects {
		isSuspected[suspects[i].view.target], isReference[c.owners[suspects[i].shard]] = true, true
	}
	var group errgroup.Group
	for i := range c.topology.Targets {
		if target := &c.topology.Targets[i]; isSuspected[target] || isReference[target.Log] {
			group.Go(func() error { return checkCopied(ctx, target, c.keyRange) })
		}
	}
	return group.Wait()
}

// readOwnerKeys reads the suspects' keys from the reference, at snapshots that include all that their replicas showed.
func (c *comparer) readOwnerKeys(ctx context.Context, suspects []suspect) (reading, error) {
	shown := make([]change.Version, len(c.owners))
	for i := range suspects {
		if s := &suspects[i]; shown[s.shard].Less(s.actual.snapshot.High) {
			shown[s.shard] = s.actual.snapshot.High
		}
	}
	_, shards := listKeys(suspects)
	byOwner := maps.Collect(rangejob.GroupBy(suspects, c.getOwner))
	for {
		later, err := c.readOwners(ctx, shards, nil, func(_ context.Context, owner change.LogID, comparison *change.Comparison) error {
			comparison.Keys, _ = listKeys(byOwner[owner])
			for _, shard := range comparison.ListShards() {
				comparison.After = append(comparison.After, change.ShardVersion{Shard: shard, Version: shown[shard]})
			}
			return nil
		})
		// An owner can log a change before its reads see it.
		if err != nil || !slices.ContainsFunc(shards, func(shard int) bool { return later[shard].snapshot.Low.Less(shown[shard]) }) {
			return later, err
		}
		if err := wait.SleepOrFail(ctx, recheckDelay); err != nil {
			return nil, err
		}
	}
}

// rereadReplicas reads each suspect's key from its replica, once that has passed the suspect's expected snapshot.
// It returns the suspects that still differ.
func (c *comparer) rereadReplicas(ctx context.Context, suspects []suspect) ([]suspect, error) {
	byView := rangejob.GroupBy(suspects, func(s *suspect) *replicaView { return s.view })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for view, own := range byView {
		group.Go(func() error {
			keys, shards := listKeys(own)
			comparison := &change.Comparison{Keys: keys}
			for _, shard := range shards {
				// All suspects of a shard have their expected row from one read.
				snapshot := own[slices.IndexFunc(own, func(s suspect) bool { return s.shard == shard })].expected.snapshot
				comparison.Expected = append(comparison.Expected, change.ShardBuckets{Shard: shard})
				comparison.After = append(comparison.After, change.ShardVersion{Shard: shard, Version: snapshot.High})
			}
			actual, _, err := readReplica(ctx, view.replica, comparison, len(c.owners), nil)
			if err != nil {
				return view.wrapError(err)
			}
			for i := range own {
				own[i].actual = actual.observe(own[i].shard, own[i].key)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var differing []suspect
	for _, own := range byView {
		differing = append(differing, slices.DeleteFunc(own, func(s suspect) bool { return s.view.matches(s.expected.row, s.actual.row) })...)
	}
	return differing, nil
}

// recheck compares the suspects' keys afresh, and returns those that differ.
func (c *comparer) recheck(ctx context.Context, suspects []suspect) ([]suspect, error) {
	expected, err := c.readOwnerKeys(ctx, suspects)
	if err != nil {
		return nil, err
	}
	suspects = slices.Clone(suspects)
	for i := range suspects {
		suspects[i].expected = expected.observe(suspects[i].shard, suspects[i].key)
	}
	if suspects, err = c.rereadReplicas(ctx, suspects); err != nil {
		return nil, err
	}
	return c.confirm(ctx, suspects)
}

// blameReference handles the keys for which most of the owner's replicas differ from the reference.
// The reference is then the wrong one, so every replica is compared with the owner's next replica instead.
func (c *comparer) blameReference(ctx context.Context, confirmed []suspect) ([]suspect, error) {
	next := *c
	next.referenceIndex++
	views := next.listReplicas()
	var kept, disputed []suspect
	for _, same := range rangejob.GroupBy(confirmed, getKeyString) {
		dissentCount := 0
		for i := range same {
			if c.isWriteSide(&same[i]) {
				dissentCount++
			}
		}
		s := same[0]
		if 2*dissentCount <= len(c.candidates[c.owners[s.shard]]) {
			kept = append(kept, same...)
			continue
		}
		for _, view := range views {
			if _, holdsShard := slices.BinarySearch(view.shards, s.shard); holdsShard {
				s.view = view
				disputed = append(disputed, s)
			}
		}
	}
	disputed, err := next.recheck(ctx, disputed)
	return append(kept, disputed...), err
}
