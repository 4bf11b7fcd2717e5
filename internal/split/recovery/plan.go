// Package recovery brings the stores of a split to agree again after one may have lost its last commits (R13).
//
// Each step is a change.Amendment, which is a compare-and-set, so the code here may crash, stall or run twice at once.
package recovery

import (
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// table is one of a shard's two tables as it was read, with the amendment that is planned for it.
type table struct {
	state     *change.State
	shard     *change.ShardState
	amendment *change.Amendment
}

func newTable(state *change.State, shard int) *table {
	found := state.FindShard(shard)
	return &table{state: state, shard: found, amendment: change.NewAmendment(found)}
}

func (t *table) isConfirmed() bool { return !t.shard.Recovery.IsUnconfirmed }

func (t *table) isCompared() bool { return !t.shard.Recovery.NeedsComparison() }

// awaitsRelease reports whether the table may open at any moment, because other has released the shard to it.
func (t *table) awaitsRelease(other *table) bool {
	return t.isConfirmed() && t.shard.Fence != 0 && !t.state.Owns(t.shard) && other.shard.Epoch == t.shard.Epoch+1
}

// findLostPosition returns the highest position that other has seen of the table's log, if the log lost it, or 0.
func (t *table) findLostPosition(other *table) (position uint64) {
	if t.isConfirmed() {
		return 0
	}
	if cursor := other.state.FindCursor(t.state.Self); cursor != nil && t.state.HasLost(cursor.Position) {
		position = cursor.Position
	}
	// PeerHead may lie in the jump that its own confirmation caused, so only a later jump proves a loss.
	head, jumps := other.shard.Recovery.PeerHead, t.state.Jumps
	if head > t.state.Head || len(jumps) > 0 && jumps[len(jumps)-1].Contains(head) {
		position = max(position, head)
	}
	return position
}

// planConfirmation fills in the amendments that confirm a shard's two tables, at least one of which is unconfirmed.
//
// Tables that agree stay as they are. Otherwise a handoff was lost or was under way, and any of its messages may still
// arrive. Both then skip to an epoch above all of those, and the one that is not its owner is repaired.
func planConfirmation(a, b *table) error {
	a.amendment.LostPosition, b.amendment.LostPosition = a.findLostPosition(b), b.findLostPosition(a)
	owner, sink, err := chooseOwner(a, b)
	if err != nil {
		return err
	}
	if err := checkLoss(owner, sink); err != nil {
		return err
	}
	if cursor := sink.state.FindCursor(owner.state.Self); cursor != nil && owner.isConfirmed() && cursor.Position > owner.state.Head {
		// The sink is from an abandoned history, whose positions must precede the owner's next restart.
		owner.amendment.LostPosition = cursor.Position
	}
	shown := owner.state.GetCheckpoint(owner.shard)
	isAgreed := owner.state.Owns(owner.shard) && owner.shard.Ownership == sink.shard.Ownership && owner.shard.Fence == 0
	if !isAgreed {
		shown = change.Version{Epoch: findEpochAbove(max(a.shard.Epoch, b.shard.Epoch), a.shard.Shard, owner.state.Self)}
		a.amendment.NewEpoch, b.amendment.NewEpoch = shown.Epoch, shown.Epoch
		// A skip from the epoch of an abort, as for a shard that has lost its disks, is no cutover.
		abortEpoch := max(a.shard.Recovery.AbortEpoch, b.shard.Recovery.AbortEpoch)
		if owner.state.Self == change.TotalLog && abortEpoch == max(a.shard.Epoch, b.shard.Epoch) {
			a.amendment.Recovery.AbortEpoch, b.amendment.Recovery.AbortEpoch = shown.Epoch, shown.Epoch
		}
	} else if sink.hasLostAbortOf(owner) {
		// No stream feeds that sink, so it must not show its rows again. A skip to its own epoch only makes it stale.
		sink.amendment.NewEpoch = sink.shard.Epoch
	}
	owner.amendment.Recovery.Shown = change.Version{}
	if !sink.isConfirmed() {
		sink.amendment.Recovery.Shown = shown
	}
	a.confirmWith(b)
	b.confirmWith(a)
	if owner.hasLostWritesOf(sink) {
		sink.recordDiscardedWrites(owner)
	}
	return nil
}

// hasLostAbortOf reports whether t has rows of a split that owner has ended. If t is in a later split, it is owner that has
// lost a start.
func (t *table) hasLostAbortOf(owner *table) bool {
	return owner.shard.Lifecycle.Mode == change.ModeStopped && t.shard.HasRows && !t.shard.Stale &&
		t.shard.Lifecycle.SplitGeneration < owner.shard.Lifecycle.SplitGeneration
}

func (t *table) confirmWith(other *table) {
	// A table with a fence is one epoch behind until it gets the Release.
	hasLostHandoff := other.shard.Epoch > t.shard.Epoch+1 || other.shard.Epoch > t.shard.Epoch && t.shard.Fence == 0
	recovery := &t.amendment.Recovery
	recovery.IsUnconfirmed, recovery.IsBlank, recovery.PeerHead = false, false, other.state.Head
	if recovery.AcceptancePosition != 0 {
		recovery.IsAcceptanceUsed = t.isLossAccepted(other)
	}
	recovery.RestartPosition, recovery.AcceptancePosition, recovery.IsAcceptanceInherited = 0, 0, false
	recovery.PeerAcceptancePosition = max(recovery.PeerAcceptancePosition, other.shard.Recovery.AcceptancePosition)
	recovery.VoidsVerify = recovery.VoidsVerify || hasLostHandoff || t.amendment.LostPosition != 0
	if lost := other.amendment.LostPosition; lost != 0 {
		recovery.PeerHead = max(recovery.PeerHead, lost+change.MinJump)
	}
}

// chooseOwner returns the owner of the higher epoch, unless that table lacks the rows with which the epoch began,
// or later ones that the other table has.
func chooseOwner(a, b *table) (owner, sink *table, err error) {
	shard, epoch := a.shard.Shard, max(a.shard.Epoch, b.shard.Epoch)
	if owner, sink = a, b; change.OwnerLog(shard, epoch) != a.state.Self {
		owner, sink = b, a
	}
	isErased := owner.shard.Recovery.IsBlank && owner.amendment.LostPosition != 0 && sink.shard.HasRows
	switch {
	case sink.isConfirmed() && sink.state.Owns(sink.shard) && sink.hasAbandonedHistoryOf(owner):
		// The higher epoch is from a history that an earlier recovery gave up.
		return sink, owner, nil
	case owner.shard.Epoch == epoch && !isErased && !owner.isSupersededBy(sink):
		return owner, sink, nil
	case sink.shard.IsComplete():
		return sink, owner, nil
	case owner.amendment.IsCopied && !isErased:
		return owner, sink, nil
	case sink.amendment.IsCopied:
		// It lacks receipts and may apply a retry again, so it is chosen only as the last copy of the rows.
		return sink, owner, nil
	}
	return nil, nil, failure.New(failure.Halted,
		"%s has lost the rows of shard %d in epoch %d, and the copy in %s is incomplete: restore a later copy of %[1]s",
		owner.state.Self, shard, epoch, sink.state.Self)
}

// findEpochAbove returns the first epoch above epoch in which log owns shard.
func findEpochAbove(epoch uint32, shard int, log change.LogID) uint32 {
	if change.OwnerLog(shard, epoch) == log {
		return epoch + 2
	}
	return epoch + 1
}
