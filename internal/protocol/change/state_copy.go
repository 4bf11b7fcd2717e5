package change

import (
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
)

// ListTargets returns the versions that a sink must pass before it accepts rows read at snapshots.
func ListTargets(snapshots []Snapshot) []ShardVersion {
	targets := make([]ShardVersion, len(snapshots))
	for i, snapshot := range snapshots {
		targets[i] = ShardVersion{snapshot.Shard, snapshot.High}
	}
	return targets
}

// admit returns the shard of each snapshot if floor <= snapshot <= checkpoint holds for all (R4, R5).
func (s *State) admit(snapshots []Snapshot) ([]*ShardState, error) {
	shards := make([]*ShardState, len(snapshots))
	for i, snapshot := range snapshots {
		shard, err := s.requireShard(snapshot.Shard)
		if err != nil {
			return nil, err
		}
		if s.Owns(shard) {
			return nil, newWrongOwnerError(shard)
		}
		if snapshot.Low.Less(shard.Floor) && !mutation.Enabled(mutation.Floor) {
			return nil, failure.New(failure.BelowFloor, "snapshot %s of shard %d is below the floor %s", snapshot.Low, shard.Shard, shard.Floor)
		}
		if end := shard.Recovery.JumpEnds[getJumpIndex(OwnerLog(shard.Shard, snapshot.Low.Epoch))]; snapshot.Low.Position < end {
			return nil, failure.New(failure.BelowFloor, "snapshot %s of shard %d precedes its log's jump to position %d",
				snapshot.Low, shard.Shard, end)
		}
		if checkpoint := s.GetCheckpoint(shard); checkpoint.Less(snapshot.High) {
			return nil, failure.New(failure.Behind, "snapshot %s of shard %d is above the checkpoint %s", snapshot.High, shard.Shard, checkpoint)
		}
		shards[i] = shard
	}
	return shards, nil
}

// ApplyChunk marks the chunk's range as copied. If it returns true, the store must add the chunk's rows in the same commit,
// each unless PassesGuard fails. It returns false for a chunk that adds nothing.
func (s *State) ApplyChunk(chunk *Chunk) (bool, error) {
	if err := s.CheckGeneration(chunk.Generation); err != nil {
		return false, err
	}
	isNew := false
	for _, snapshot := range chunk.Snapshots {
		shard, err := s.requireShard(snapshot.Shard)
		if err != nil {
			return false, err
		}
		if shard.Stale {
			return false, failure.New(failure.NeedsRepair, "shard %d has rows that may have missed changes", shard.Shard)
		}
		isNew = isNew || !shard.Copied.Covers(chunk.Range)
	}
	if !isNew {
		return false, nil
	}
	shards, err := s.admit(chunk.Snapshots)
	for _, shard := range shards {
		shard.Copied, shard.HasRows = shard.Copied.Add(chunk.Range), true
	}
	return err == nil, err
}

// PassesGuard reports whether a copied row takes effect over a stored row or tombstone (R2).
func PassesGuard(copied, stored Version) bool {
	return stored.Less(copied) || mutation.Enabled(mutation.Guard)
}

// ApplyPatch admits a patch and calls accept for each of its rows. The store must then replace the stored row or
// tombstone if replaces returns true for its version, which is zero if there is none.
func (s *State) ApplyPatch(patch *Patch, accept func(row *Row, replaces func(stored Version) bool)) error {
	if err := s.CheckGeneration(patch.Generation); err != nil {
		return err
	}
	shards, err := s.admit(patch.Snapshots)
	if err == nil && len(patch.Completed) > 0 {
		err = s.checkRevisions(patch.Snapshots, patch.Revisions)
	}
	if err != nil {
		return err
	}
	guards := make(map[int]func(Version) bool, len(shards))
	for i, shard := range shards {
		low, checkpoint := patch.Snapshots[i].Low, s.GetCheckpoint(shard)
		// The patch is the row's state as of low, so only a later streamed change outranks it.
		// A version above the checkpoint breaks the State invariant, and can only be corruption.
		guards[shard.Shard] = func(stored Version) bool { return !low.Less(stored) || checkpoint.Less(stored) }
	}
	for i := range patch.Rows {
		if guards[patch.Rows[i].Shard] == nil {
			return failure.New(failure.Invalid, "the patch has no snapshot for shard %d", patch.Rows[i].Shard)
		}
	}
	for _, shard := range shards {
		// If the shard is no longer stale, a Reset may have discarded the rows that the comparison saw.
		if shard.Stale {
			for _, completed := range patch.Completed {
				shard.Copied = shard.Copied.Add(completed)
			}
		}
		shard.HasRows = true
		if shard.Stale && shard.Copied.Covers(KeyRange{}) {
			shard.Stale = false
			shard.clearCompleteness()
		}
	}
	for i := range patch.Rows {
		accept(&patch.Rows[i], guards[patch.Rows[i].Shard])
	}
	return nil
}

// ApplyReceipts admits a page of receipts. The store must keep each one that Supersedes its session's stored receipt, or has none.
func (s *State) ApplyReceipts(page *ReceiptPage) error {
	if err := s.CheckGeneration(page.Generation); err != nil {
		return err
	}
	if err := s.checkRevisions(page.Snapshots, page.Revisions); err != nil && page.IsLast {
		return err
	}
	shards, err := s.admit(page.Snapshots)
	for _, shard := range shards {
		shard.NeedsReceipts = shard.NeedsReceipts && !page.IsLast
	}
	return err
}
