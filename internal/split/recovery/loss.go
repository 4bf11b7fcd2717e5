package recovery

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A confirmation discards writes that one of a shard's tables has only if the operator has accepted their loss.

// findRestartPosition returns the first position of the table's log after the commits with which it restarted.
func (t *table) findRestartPosition() uint64 {
	if position := t.shard.Recovery.RestartPosition; position != 0 {
		return position
	}
	// Before cluster version 3, it is the start of the last consecutive jumps.
	head := t.state.Head
	for i, jump := range slices.Backward(t.state.Jumps) {
		if i < len(t.state.Jumps)-1 && jump.To != head {
			break
		}
		head = jump.From
	}
	return head + 1
}

func (t *table) isLossAccepted(other *table) bool {
	recovery := t.shard.Recovery
	if recovery.AcceptancePosition != 0 {
		return !t.isAcceptanceOutdated(other)
	}
	// Before cluster version 3, a forced restart sets only VoidsVerify.
	return recovery.RestartPosition == 0 && recovery.VoidsVerify
}

// isAcceptanceOutdated reports whether t may be from a backup whose acceptance has been used since, so that other can
// have writes that the operator never gave up.
func (t *table) isAcceptanceOutdated(other *table) bool {
	recovery := t.shard.Recovery
	if !recovery.IsAcceptanceInherited || recovery.AcceptancePosition > other.shard.Recovery.PeerAcceptancePosition {
		return false
	}
	// A crash can interrupt the comparison that uses the acceptance. other then has nothing from after it.
	accepted := change.Version{Epoch: t.shard.Epoch, Position: recovery.AcceptancePosition}
	return !t.state.Owns(t.shard) || !other.state.GetCheckpoint(other.shard).Less(accepted)
}

// recordDiscardedWrites follows confirmWith, after which the log of owner continues above PeerHead.
func (t *table) recordDiscardedWrites(owner *table) {
	recovery := &t.amendment.Recovery
	discarded := change.Jump{From: owner.findRestartPosition() - 1, To: recovery.PeerHead}
	if earlier := recovery.Discarded; earlier.To != 0 {
		discarded = change.Jump{From: min(earlier.From, discarded.From), To: max(earlier.To, discarded.To)}
	}
	if isVersion3 := owner.shard.Recovery.RestartPosition != 0; isVersion3 {
		recovery.Discarded = discarded
	}
}

// hasLostWritesOf reports whether t is an unconfirmed write side, and sink has writes of its epoch that t lacks.
// A lost position before the restart does not count, because t has been confirmed without it.
func (t *table) hasLostWritesOf(sink *table) bool {
	if t.isConfirmed() || !t.state.Owns(t.shard) || sink.shard.Epoch != t.shard.Epoch || !sink.shard.HasRows {
		return false
	}
	if t.shard.Epoch == max(change.InitialEpoch, t.shard.Recovery.AbortEpoch, sink.shard.Recovery.AbortEpoch) {
		return false // Until a split's first handoff the source is the table of record, and its restore reverts the copies.
	}
	last := sink.shard.Recovery.LastChange
	if last.IsZero() {
		last = sink.state.GetCheckpoint(sink.shard)
	}
	return t.hasLostChange(last)
}

// RecordAbortEpoch sets change.Recovery.AbortEpoch if target is a table that an abort has stopped. Both tables of a shard
// have it, because either may lose its disks or be restored from before the abort.
func RecordAbortEpoch(ctx context.Context, target *change.Target) error {
	store, isRecoverable := target.Sink.(change.Recoverable)
	if !isRecoverable || target.Log == change.NoLog {
		return nil
	}
	state, err := store.GetState(ctx)
	if err != nil || state.GetLifecycle().Mode != change.ModeStopped {
		return err
	}
	for i := range state.Shards {
		shard := &state.Shards[i]
		if shard.Epoch == max(change.InitialEpoch, shard.Recovery.AbortEpoch) {
			continue
		}
		amendment := change.NewAmendment(shard)
		amendment.Recovery.AbortEpoch = shard.Epoch
		if err := store.Amend(ctx, amendment); err != nil {
			return err
		}
	}
	return nil
}

// hasLostChange reports whether the restarted table t lacks the change of its epoch with version last.
func (t *table) hasLostChange(last change.Version) bool {
	return last.Epoch == t.shard.Epoch && last.Position >= t.findRestartPosition() && t.state.HasLost(last.Position)
}

// hasLostEpochOf reports whether t is unconfirmed, and other has rows of a later epoch. It is false if that epoch is from
// an attempt to confirm t that failed before its last step.
func (t *table) hasLostEpochOf(other *table) bool {
	peerHead := other.shard.Recovery.PeerHead
	isInterrupted := peerHead >= t.findRestartPosition() && !t.state.HasLost(peerHead)
	return !t.isConfirmed() && other.shard.Epoch > t.shard.Epoch && other.shard.HasRows && !isInterrupted
}

// hasUncomparedWrites reports whether t is a finished shard whose log has records other than jumps since its restart.
func (t *table) hasUncomparedWrites() bool {
	position := t.shard.Recovery.RestartPosition
	if position == 0 || !t.state.IsFinalOwner(t.shard) {
		return false
	}
	head := position - 1
	for _, jump := range t.state.Jumps {
		if jump.From == head {
			head = jump.To
		}
	}
	return head != t.state.Head
}

// isSupersededBy reports whether sink has every write of the write side t, and later ones that are to be kept.
func (t *table) isSupersededBy(sink *table) bool {
	hasDiverged := sink.amendment.LostPosition != 0 || t.hasUncomparedWrites() ||
		sink.shard.Recovery.Discarded.Contains(t.findRestartPosition()-1)
	return t.hasLostWritesOf(sink) && !t.isLossAccepted(sink) && sink.shard.IsComplete() && !hasDiverged
}

// checkLoss returns Halted if the repair of sink from owner would discard writes whose loss is not accepted.
func checkLoss(owner, sink *table) error {
	var restored, other *table
	switch {
	case owner.hasLostWritesOf(sink), owner.hasLostEpochOf(sink):
		restored, other = owner, sink
	case sink.hasUncomparedWrites():
		restored, other = sink, owner
	}
	if restored == nil || restored.isLossAccepted(other) {
		return nil
	}
	return failure.New(failure.Halted, "%s has writes of shard %d that %s lacks, and cannot become the write side: "+
		"restore a later copy of %s, or discard those writes with `tablesplit cluster recover %[4]s --accept-data-loss`",
		sink.state.Self, sink.shard.Shard, owner.state.Self, restored.state.Self)
}

// CheckComparison returns Halted if the two tables of a shard cannot be confirmed without the operator.
func CheckComparison(total, shard *change.State) error {
	a, b := newTable(total, int(shard.Self)), newTable(shard, int(shard.Self))
	if a.isConfirmed() && b.isConfirmed() {
		return nil
	}
	return planConfirmation(a, b)
}

// ListUncomparedShards returns the shards of a table that have not been compared with their other table since a restart.
func ListUncomparedShards(state *change.State) (shards []int) {
	for _, shard := range state.Shards {
		if shard.Recovery.NeedsComparison() {
			shards = append(shards, shard.Shard)
		}
	}
	return shards
}

// AcceptLoss lets the pending comparison of each shard of store discard writes, as after a forced change.Restart.
func AcceptLoss(ctx context.Context, store change.Store) error {
	isAmended := map[int]bool{}
	for {
		state, err := store.GetState(ctx)
		if err != nil {
			return err
		}
		shards := ListUncomparedShards(state)
		index := slices.IndexFunc(shards, func(shard int) bool { return !isAmended[shard] })
		if index < 0 {
			return nil
		}
		amendment := change.NewAmendment(state.FindShard(shards[index]))
		if amendment.Recovery.VoidsVerify = true; amendment.Recovery.RestartPosition != 0 {
			amendment.Recovery.AcceptancePosition, amendment.Recovery.IsAcceptanceInherited = state.Head, false
		}
		if err = amend(ctx, store, amendment); err != nil && !failure.Is(err, failure.Refused) {
			return err
		}
		isAmended[amendment.Shard] = err == nil
	}
}
