package change

import (
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
)

// FenceTimeout is how long an old owner waits for RecordRelease before it commits RecordAbort itself (R9).
const FenceTimeout = time.Second

func newWrongOwnerError(shard *ShardState) error {
	err := failure.New(failure.WrongOwner, "the write side of shard %d is %s in epoch %d", shard.Shard, OwnerLog(shard.Shard, shard.Epoch), shard.Epoch)
	err.Epoch = shard.Epoch
	return err
}

// IsUnresolved reports whether the shard is fenced or unconfirmed.
func (s *ShardState) IsUnresolved() bool { return s.Fence != 0 || s.Recovery.IsUnconfirmed }

// CheckRead returns an error unless the store is the shard's write side. Reads continue during a fence.
// The error is Unavailable if the store may be about to take over, in which case the request should be held while IsUnresolved.
func (s *State) CheckRead(shard *ShardState) error {
	switch {
	case shard.Recovery.IsUnconfirmed:
		return s.CheckConfirmed(shard)
	case s.Owns(shard):
		return nil
	case shard.Fence != 0:
		return failure.New(failure.Unavailable, "shard %d is in a handoff", shard.Shard)
	default:
		return newWrongOwnerError(shard)
	}
}

// CheckWrite is CheckRead, and also returns Unavailable while the store is fenced. Call it when the write is applied.
func (s *State) CheckWrite(shard *ShardState) error {
	if s.Owns(shard) && shard.Fence != 0 && !mutation.Enabled(mutation.Fence) {
		return failure.New(failure.Unavailable, "shard %d is fenced for a handoff", shard.Shard)
	}
	return s.CheckRead(shard)
}

// AppendRecord takes the next position of the store's own log for a change that originates here.
func (s *State) AppendRecord(kind RecordKind, shard *ShardState) Record {
	s.Head++
	return Record{Position: s.Head, Kind: kind, Origin: s.Self, Shard: shard.Shard, Version: Version{shard.Epoch, s.Head}}
}

// ApplyHandoff applies a step at the old owner, and returns the record to add to its log. It returns false and changes
// nothing if the ownership is not the expected one, so of a Release and an Abort of one fence only the first stands.
func (s *State) ApplyHandoff(step Handoff) (Record, bool) {
	shard := s.FindShard(step.Shard)
	if shard == nil || !s.Owns(shard) || shard.Ownership != step.Ownership || shard.Recovery.IsUnconfirmed {
		return Record{}, false
	}
	resolves := step.Kind == RecordRelease || step.Kind == RecordAbort
	fences := step.Kind == RecordFence && s.CheckHandoff(step.Generation, s.Self == TotalLog) == nil
	if !resolves && !fences || resolves != (shard.Fence != 0) {
		return Record{}, false
	}
	record := s.AppendRecord(step.Kind, shard)
	shard.applyHandoff(step.Kind, record.Position)
	return record, true
}

func (s *ShardState) applyHandoff(kind RecordKind, position uint64) {
	s.Fence = 0
	if kind == RecordFence {
		s.Fence = position
	}
	if kind == RecordRelease {
		s.Epoch++
		s.HasRows = true
	}
}

// ApplyRelease opens the shard at its new owner ahead of the stream, and reports whether it did.
// released must be the old owner's committed Ownership. It names this store only if this store confirmed the last fence.
func (s *State) ApplyRelease(released Ownership) bool {
	shard := s.FindShard(released.Shard)
	if shard == nil || shard.Recovery.IsUnconfirmed {
		return false
	}
	if shard.Fence == 0 || released.Epoch != shard.Epoch+1 || OwnerLog(shard.Shard, released.Epoch) != s.Self {
		return false
	}
	shard.applyHandoff(RecordRelease, 0)
	return true
}

// ConfirmsFence reports whether the store, as the new owner, has applied the fence and holds everything before it.
// Only then may the old owner commit RecordRelease.
func (s *State) ConfirmsFence(fenced Ownership) bool {
	shard := s.FindShard(fenced.Shard)
	return shard != nil && fenced.Fence != 0 && shard.Ownership == fenced && shard.IsComplete() &&
		!shard.Recovery.IsUnconfirmed && s.CheckHandoff(shard.Lifecycle.SplitGeneration, s.Self != TotalLog) == nil
}
