package verify

import (
	"context"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

// requiredVoteCount is how many replicas of the owner must hold a row before a patch spreads it. A patch overwrites
// and deletes rows of the same version, so one from a damaged replica would destroy an intact copy (R15).
const requiredVoteCount = 2

// corroborate removes from patch the rows that too few of the owner's replicas hold, and returns their keys.
// Either the patch came from a damaged replica, or the rows were written since it was read.
// rereadCount is how often a replica may be read again to explain a column that differs.
func (c *comparer) corroborate(
	ctx context.Context, owner change.LogID, patch *change.Patch, rereadCount int,
) ([][]byte, error) {
	replicas := c.candidates[owner]
	if len(replicas) < requiredVoteCount || len(patch.Rows) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, max(c.readTimeout, rangejob.CallTimeout))
	defer cancel()
	answers := newPatchVote(c.topology.GetStore(owner), patch, len(c.owners), rereadCount).startReads(ctx, replicas)

	voteCounts, answerCount := make([]int, len(patch.Rows)), 0
	var lastErr error
	for i := 0; i < len(replicas) && slices.Min(voteCounts) < requiredVoteCount; i++ {
		answer := <-answers
		if answer.err != nil {
			lastErr = answer.err
			continue
		}
		answerCount++
		for j, isSupported := range answer.votes {
			if isSupported {
				voteCounts[j]++
			}
		}
	}
	if answerCount < requiredVoteCount {
		return nil, fmt.Errorf("confirm a patch with %d replicas of %s: %w", requiredVoteCount, owner, lastErr)
	}
	var confirmed []change.Row
	var disputed [][]byte
	for i, row := range patch.Rows {
		if voteCounts[i] >= requiredVoteCount {
			confirmed = append(confirmed, row)
		} else {
			disputed = append(disputed, row.Key)
		}
	}
	patch.Rows = confirmed
	return disputed, nil
}

// findDisputedKeys returns the keys of shards for which another replica of owner differs from expected, the reading of
// the reference. A target that shares a damaged reference's mistake would otherwise count as reconciled.
func (c *comparer) findDisputedKeys(
	ctx context.Context, owner change.LogID, shards []int, expected reading,
) (disputed []suspect, err error) {
	replicas := c.candidates[owner]
	if len(replicas) < requiredVoteCount {
		return nil, nil
	}
	err = c.tryReplicas(ctx, len(replicas)-1, func(ctx context.Context, offset int) (err error) {
		disputed, err = c.compareOwnerReplica(ctx, owner, c.referenceIndex+1+offset, shards, expected)
		return err
	})
	return disputed, err
}

// compareOwnerReplica returns the keys for which the owner's replica at index differs, other than by a later version.
//
// A later version does not confirm the columns of expected's row, and a delta would leave a corrupt one in the sink.
// So this raises the snapshots of expected to those versions. A sink then applies them before it completes the range,
// and until then it accepts only whole rows.
func (c *comparer) compareOwnerReplica(
	ctx context.Context, owner change.LogID, index int, shards []int, expected reading,
) ([]suspect, error) {
	target := &change.Target{Name: owner.String(), Log: owner, Sink: c.topology.GetStore(owner)}
	view := c.newReplicaView(target, c.candidates[owner][index%len(c.candidates[owner])], shards)
	suspects, _, err := c.compareReplica(ctx, view, expected, newFingerprintBudget(maxReplicaFingerprints))
	for _, s := range suspects {
		if snapshot := s.expected.snapshot; isExplainedByStream(s) && snapshot.High.Less(s.actual.row.Version) {
			snapshot.High = s.actual.row.Version
		}
	}
	return slices.DeleteFunc(suspects, isExplainedByStream), err
}

// isExplainedByStream reports whether the suspect's row is above the reference's snapshot, and so is current.
func isExplainedByStream(s suspect) bool {
	return s.actual.row != nil && s.view.hasVersions && s.isVersionInWindow()
}

func newDisagreementError(owner change.LogID, keys [][]byte) error {
	return failure.New(failure.Unavailable, "no %d replicas of %s agree on %d keys, such as %x, so they are not patched",
		requiredVoteCount, owner, len(keys), keys[0])
}
