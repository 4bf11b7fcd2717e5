package change

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
)

// Recoverable is a Sink that applies a Restart whenever it may have lost commits (R13).
type Recoverable interface {
	Sink
	// Amend commits State.ApplyAmendment and its records. A repeated call returns Refused.
	Amend(ctx context.Context, amendment *Amendment) error
}

// CompletenessRecorder is a Sink that is not Recoverable, and takes an Amendment only for Recovery.CompleteThrough.
type CompletenessRecorder interface {
	AmendCompleteness(ctx context.Context, amendment *Amendment) error
}

// Recovery is what a store keeps for one shard to survive lost commits, its own or another store's.
type Recovery struct {
	// Revision changes with each Restart and Amendment.
	Revision uint64
	// IsUnconfirmed means that the store may have lost commits, and has not been compared with the shard's tables since.
	// It serves no request for the shard. A table also takes nothing from the other one, so its ownership stays as it is.
	IsUnconfirmed bool
	// IsUncompared means that a finished shard serves after a restart, although the total table has not answered since.
	// It takes nothing from that table. It needs cluster version 3.
	IsUncompared bool
	// IsBlank means that the total table had no history at all when it became unconfirmed.
	// In an index, it means that the source was found erased since the last start or abort.
	IsBlank bool
	// VoidsVerify means that commits were lost, and that the last verify has yet to be voided for it.
	VoidsVerify bool
	// Shown is at least the highest version that the store can have shown as a sink before it became unconfirmed.
	Shown Version
	// PeerHead is the head of the other table's log at the last confirmation, which settled every handoff before it.
	PeerHead uint64
	// JumpEnds has the last RecordJump that the sink has passed in each table's log, indexed by getJumpIndex.
	JumpEnds [2]uint64

	// The remaining fields are zero until a Restart of cluster version 3.

	// RestartPosition, while NeedsComparison, follows the head that the table's log had at its first uncompared Restart.
	RestartPosition uint64
	// AcceptancePosition, unless 0, is the head at which the operator allowed the pending comparison to discard writes.
	AcceptancePosition uint64
	// IsAcceptanceInherited means that a Restart has followed the acceptance, which may thus come from a backup.
	IsAcceptanceInherited bool
	// IsAcceptanceUsed means that the comparison since the last Restart had a valid acceptance.
	IsAcceptanceUsed bool
	// PeerAcceptancePosition is the highest AcceptancePosition with which the other table has been compared.
	PeerAcceptancePosition uint64
	// Discarded contains every position of the other table's log whose write this table has discarded in a comparison.
	Discarded Jump
	// LastChange is at least the version of every change that the table has received as a sink.
	LastChange Version
	// CompleteThrough, until the sink's repair ends, is the checkpoint that it had when its write side turned out to
	// have lost commits. A row of ShardState.CopiedBeforeLoss up to that version which the sink lacks was deleted by one
	// of them. It needs cluster version 4.
	CompleteThrough Version
	// AbortEpoch, in a table, is the epoch of the last abort, or of a skip from it. While the shard stays in it, the
	// present split has not cut it over. It needs cluster version 5.
	AbortEpoch uint32
}

// Restart tells a store that it may have lost its last commits.
type Restart struct {
	// Nonce is random, so that one old copy that is restored twice continues in two different ways.
	Nonce uint64
	// IsForced means that the operator has accepted a loss.
	IsForced bool
	// HasNoExemption means that a new log jumps too, and that a finished shard becomes unconfirmed too.
	// It needs cluster version 3.
	HasNoExemption bool
}

// NewRestart returns a Restart with a new Nonce.
func NewRestart(isForced bool) *Restart {
	return &Restart{Nonce: rand.Uint64N(MinJump), IsForced: isForced}
}

// ApplyRestart makes every shard unconfirmed, and returns the records to add to the store's log.
func (s *State) ApplyRestart(restart *Restart) []Record {
	isNew := s.Head == 0 && len(s.Cursors) == 0
	if restart.HasNoExemption {
		isNew = s.CountPositionsAfter(0) == uint64(len(s.Jumps)) && len(s.Cursors) == 0
	}
	for i := range s.Shards {
		if restart.HasNoExemption && s.Self != NoLog {
			s.recordRestart(&s.Shards[i], restart)
		}
		recovery := &s.Shards[i].Recovery
		isFinal := !restart.HasNoExemption && s.IsFinalOwner(&s.Shards[i])
		recovery.Revision, recovery.IsUnconfirmed = restart.Nonce, !isFinal && !mutation.Enabled(mutation.Confirmation)
		recovery.IsUncompared = false
		recovery.IsBlank = recovery.IsBlank || s.Self == TotalLog && isNew
		recovery.VoidsVerify = recovery.VoidsVerify || restart.IsForced
	}
	// A log that only looks new has issued its first positions before.
	if isNew && !restart.HasNoExemption || s.Self == NoLog || mutation.Enabled(mutation.Jump) {
		return nil
	}
	return []Record{s.appendJump(s.computeJumpEnd(restart))}
}

func (s *State) computeJumpEnd(restart *Restart) uint64 {
	return s.Head + MinJump + restart.Nonce%MinJump
}

// IsLogReleasedBy reports whether restart ends the hold on the store's log. A stopped store may have lost the commit
// that released it, which no command would repeat.
func (s *State) IsLogReleasedBy(restart *Restart) bool {
	return restart.HasNoExemption && s.GetLifecycle().Mode == ModeStopped
}

func (s *State) recordRestart(shard *ShardState, restart *Restart) {
	recovery := &shard.Recovery
	if recovery.RestartPosition == 0 {
		recovery.RestartPosition = s.Head + 1
	}
	if restart.IsForced {
		recovery.AcceptancePosition = s.computeJumpEnd(restart)
	}
	recovery.IsAcceptanceInherited = recovery.AcceptancePosition != 0 && !restart.IsForced
	recovery.IsAcceptanceUsed = false
	if recovery.LastChange.IsZero() {
		recovery.LastChange = cmp.Or(s.GetCheckpoint(shard), Version{Epoch: InitialEpoch})
	}
}

// recordChange sets LastChange, unless the store does not track it.
func (r *Recovery) recordChange(version Version) {
	if !r.LastChange.IsZero() && !version.IsZero() {
		r.LastChange = version
	}
}

// IsFinalOwner reports whether the store is the write side of a finished split's shard, which no rollback follows.
func (s *State) IsFinalOwner(shard *ShardState) bool {
	return s.Self != TotalLog && shard.Lifecycle.Mode == ModeFinished && s.Owns(shard)
}

// NeedsComparison reports whether the shard is unconfirmed or uncompared.
func (r Recovery) NeedsComparison() bool { return r.IsUnconfirmed || r.IsUncompared }

// HasAcceptedLoss reports whether the operator has accepted the loss of what the table lacked at its last Restart.
func (r Recovery) HasAcceptedLoss() bool {
	return r.IsAcceptanceUsed || r.AcceptancePosition != 0 && !r.IsAcceptanceInherited
}

// Amendment is a compare-and-set of one shard's state, from outside the streams.
type Amendment struct {
	// Ownership, IsCopied and Recovery.Revision are what the caller expects.
	Ownership
	IsCopied bool
	// Recovery replaces the shard's, except for Revision, JumpEnds and LastChange.
	Recovery Recovery
	// NewEpoch, unless 0, is the epoch to which the shard skips. Every copy but its owner's then needs a repair.
	NewEpoch uint32
	// LostPosition, unless 0, is a lost position of the store's log, which continues at least MinJump above it.
	LostPosition uint64
}

// NewAmendment returns an Amendment that changes only the shard's revision.
func NewAmendment(shard *ShardState) *Amendment {
	return &Amendment{Ownership: shard.Ownership, IsCopied: shard.isCopied(), Recovery: shard.Recovery}
}

func (s *ShardState) clearCompleteness() {
	s.Recovery.CompleteThrough, s.CopiedBeforeLoss = Version{}, nil
}

func (s *ShardState) isCopied() bool { return s.Copied.Covers(KeyRange{}) }

// ApplyAmendment returns the records to add to the store's log, or Refused if the shard is not as expected.
func (s *State) ApplyAmendment(amendment *Amendment) (records []Record, err error) {
	shard, err := s.requireShard(amendment.Shard)
	if err != nil {
		return nil, err
	}
	next := amendment.Recovery
	if shard.Ownership != amendment.Ownership || shard.isCopied() != amendment.IsCopied ||
		shard.Recovery.Revision != next.Revision {
		return nil, failure.New(failure.Refused, "the state of shard %d changed during its recovery", shard.Shard)
	}
	next.Revision, next.JumpEnds, next.LastChange = next.Revision+1, shard.Recovery.JumpEnds, shard.Recovery.LastChange
	if next.CompleteThrough != shard.Recovery.CompleteThrough {
		for _, copied := range shard.Copied {
			shard.CopiedBeforeLoss = shard.CopiedBeforeLoss.Add(copied)
		}
	}
	shard.Recovery = next
	if lost := amendment.LostPosition; lost != 0 && s.Head < lost+MinJump && !mutation.Enabled(mutation.Jump) {
		// The revision derives from the last Restart.Nonce.
		records = append(records, s.appendJump(max(s.Head, lost)+MinJump+next.Revision%MinJump))
	}
	if amendment.NewEpoch != 0 {
		s.skipToEpoch(shard, amendment.NewEpoch)
		if s.Self != NoLog {
			records = append(records, s.AppendRecord(RecordSkip, shard))
		}
	}
	return records, nil
}

// skipToEpoch starts an epoch without the Release of the one before it.
func (s *State) skipToEpoch(shard *ShardState, epoch uint32) {
	shard.Epoch, shard.Fence = epoch, 0
	shard.NeedsReceipts = s.Self != NoLog && !s.Owns(shard)
	if !s.Owns(shard) {
		s.invalidate(shard)
		s.voidReceipts(shard)
	}
}

// findSharedShard returns the shard that the store and the table with log can both own, or nil.
func (s *State) findSharedShard(log LogID) *ShardState {
	if s.Self == NoLog {
		return nil
	}
	return s.FindShard(int(max(s.Self, log)))
}

// SumRevisions returns a number that changes when the store may have lost commits to the shards of snapshots.
func (s *State) SumRevisions(snapshots []Snapshot) (sum uint64) {
	for _, snapshot := range snapshots {
		if shard := s.FindShard(snapshot.Shard); shard != nil {
			sum += shard.Recovery.Revision
		}
	}
	return sum
}

// checkRevisions guards the last of several commits, which completes a transfer that the earlier ones are part of.
func (s *State) checkRevisions(snapshots []Snapshot, expected uint64) error {
	if s.SumRevisions(snapshots) != expected {
		return failure.New(failure.BelowFloor, "the store may have lost the earlier commits of the transfer")
	}
	return nil
}

// HasUnconfirmedShard reports whether any shard is unconfirmed.
func (s *State) HasUnconfirmedShard() bool {
	return slices.ContainsFunc(s.Shards, func(shard ShardState) bool { return shard.Recovery.IsUnconfirmed })
}

// CheckConfirmed returns Unavailable while the shard is unconfirmed. shard may be nil.
func (s *State) CheckConfirmed(shard *ShardState) error {
	if shard == nil || !shard.Recovery.IsUnconfirmed {
		return nil
	}
	return s.checkCompared(shard)
}

// checkCompared returns Unavailable while the shard is unconfirmed or uncompared. shard may be nil.
func (s *State) checkCompared(shard *ShardState) error {
	if shard == nil || !shard.Recovery.NeedsComparison() {
		return nil
	}
	return failure.New(failure.Unavailable, "%s has restarted, and waits for %s to confirm the write side of shard %d",
		s.Self, GetOtherTable(s.Self, shard.Shard), shard.Shard)
}

// GetOtherTable returns the one of shard's two tables that is not log.
func GetOtherTable(log LogID, shard int) LogID {
	if log == TotalLog {
		return LogID(shard)
	}
	return TotalLog
}

// CheckCaughtUp returns NotReady if the store may lack rows of shards that it has shown before.
// It ignores a shard that the store does not hold.
func (s *State) CheckCaughtUp(shards ...int) error {
	if len(shards) > 0 && s.isOrphaned() {
		return NewOrphanError(failure.NotReady, "the index")
	}
	for _, number := range shards {
		shard := s.FindShard(number)
		if shard != nil && shard.HasRows && (shard.Recovery.IsUnconfirmed || s.isBehindShown(shard)) {
			return failure.New(failure.NotReady,
				"this copy of shard %d has restarted, and has not caught up with the write side yet", number)
		}
	}
	return nil
}

func (s *State) isBehindShown(shard *ShardState) bool {
	shown := shard.Recovery.Shown
	return !shown.IsZero() && (shard.Stale || s.GetCheckpoint(shard).Less(shown))
}

// clearPassedShown precedes a gap. A sink that had caught up goes on showing its rows during the repair.
func (s *State) clearPassedShown() {
	for i := range s.Shards {
		if shard := &s.Shards[i]; !s.isBehindShown(shard) {
			shard.Recovery.Shown = Version{}
		}
	}
}
