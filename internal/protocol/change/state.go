package change

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// State is the protocol state of one store. A store commits it atomically with the rows that it describes.
// Its methods are deterministic, and one that returns an error has changed nothing.
//
// Invariant: no stored version of a shard is above GetCheckpoint(shard).
type State struct {
	// Self is the store's own log, or NoLog.
	Self LogID
	// Head is the position of the last record in the store's own log.
	Head uint64
	// Cursors has an entry for each log that the store has joined, sorted by Log.
	Cursors []Cursor
	// Shards has an entry for each shard that the store holds, sorted by Shard.
	Shards []ShardState
	// EchoedChangeCount counts row changes that came back to the store from a log that was not their origin.
	EchoedChangeCount uint64
	// voidedReceipts is the result of TakeVoidedReceipts. It is empty between commits.
	voidedReceipts []int
	// Jumps has the last jumps of the store's own log, oldest first. It is immutable.
	Jumps []Jump
	// Description is the last Join.Description that was not empty.
	Description string
}

// Cursor is a sink's position in one log.
type Cursor struct {
	Log        LogID
	Position   uint64
	ReaderTerm uint64
}

// ShardState is a store's state for one shard.
type ShardState struct {
	Ownership
	// Floor is the lowest snapshot from which rows are accepted (R4).
	Floor Version
	// Copied is the ranges in which the store holds exactly the rows at its checkpoint.
	Copied RangeSet
	// HasRows is set once any row or tombstone may be stored.
	HasRows bool
	// Stale means that rows outside Copied may have missed changes, so only patches can complete those ranges.
	Stale bool
	// NeedsReceipts means that the store lacks receipts from before it joined. Only a store with a log needs them.
	NeedsReceipts bool
	// CopiedBeforeLoss is the ranges to which Recovery.CompleteThrough applies.
	CopiedBeforeLoss RangeSet
	Recovery         Recovery
	Lifecycle        Lifecycle
}

// IsComplete reports whether the store has everything of the shard through its checkpoint.
func (s *ShardState) IsComplete() bool { return !s.NeedsReceipts && s.Copied.Covers(KeyRange{}) }

// NewState returns the state of a new store that holds shards, which must be sorted.
// The total table starts as their complete owner.
func NewState(self LogID, shards []int) *State {
	state := &State{Self: self, Shards: make([]ShardState, len(shards))}
	for i, shard := range shards {
		state.Shards[i] = ShardState{Ownership: Ownership{Shard: shard, Epoch: InitialEpoch}, NeedsReceipts: self >= 0}
		if self == TotalLog {
			state.Shards[i].Copied, state.Shards[i].HasRows = RangeSet{{}}, true
		}
	}
	return state
}

// ListShards returns the shards, out of shardCount, in one of partitionCount partitions. With one partition it returns all.
func ListShards(shardCount, partition, partitionCount int) []int {
	var shards []int
	for shard := partition; shard < shardCount; shard += partitionCount {
		shards = append(shards, shard)
	}
	return shards
}

// Clone returns a copy that later changes to s do not affect.
func (s *State) Clone() *State {
	clone := *s
	clone.Cursors, clone.Shards = slices.Clone(s.Cursors), slices.Clone(s.Shards)
	return &clone
}

// FindShard returns the state of shard, or nil if the store does not hold it.
func (s *State) FindShard(shard int) *ShardState {
	if shard >= 0 && shard < len(s.Shards) && s.Shards[shard].Shard == shard {
		return &s.Shards[shard]
	}
	i := sort.Search(len(s.Shards), func(i int) bool { return s.Shards[i].Shard >= shard })
	if i == len(s.Shards) || s.Shards[i].Shard != shard {
		return nil
	}
	return &s.Shards[i]
}

func (s *State) requireShard(shard int) (*ShardState, error) {
	if found := s.FindShard(shard); found != nil {
		return found, nil
	}
	return nil, failure.New(failure.Invalid, "the store does not hold shard %d", shard)
}

func (s *State) searchCursor(log LogID) (int, bool) {
	return slices.BinarySearchFunc(s.Cursors, log, func(c Cursor, log LogID) int { return cmp.Compare(c.Log, log) })
}

// FindCursor returns the store's cursor in log, or nil if it has not joined that log.
func (s *State) FindCursor(log LogID) *Cursor {
	if i, found := s.searchCursor(log); found {
		return &s.Cursors[i]
	}
	return nil
}

// Owns reports whether the store is the shard's write side. It may be fenced.
func (s *State) Owns(shard *ShardState) bool { return OwnerLog(shard.Shard, shard.Epoch) == s.Self }

// GetCheckpoint returns the version through which the store has applied the shard's history.
// It is zero while the store has not joined the first owner's log.
func (s *State) GetCheckpoint(shard *ShardState) Version {
	if s.Owns(shard) {
		return Version{shard.Epoch, s.Head}
	}
	if cursor := s.FindCursor(OwnerLog(shard.Shard, shard.Epoch)); cursor != nil {
		return Version{shard.Epoch, cursor.Position}
	}
	return Version{Epoch: shard.Epoch - 1, Position: endOfEpoch(shard.Epoch - 1)}
}

// endOfEpoch returns a position above all of epoch's, or 0 for the epoch before the first.
func endOfEpoch(epoch uint32) uint64 {
	if epoch == 0 {
		return 0
	}
	return 1<<63 - 1
}

// HasPassed reports whether the store holds each target's shard and has a checkpoint at or above its version.
func (s *State) HasPassed(targets ...ShardVersion) bool {
	for _, target := range targets {
		shard := s.FindShard(target.Shard)
		if shard == nil || s.GetCheckpoint(shard).Less(target.Version) {
			return false
		}
	}
	return true
}

// IsComplete reports whether every shard is complete.
func (s *State) IsComplete() bool {
	return !slices.ContainsFunc(s.Shards, func(shard ShardState) bool { return !shard.IsComplete() })
}

// ListOwners returns the store's view of each shard's ownership.
func (s *State) ListOwners() []Ownership {
	owners := make([]Ownership, len(s.Shards))
	for i := range s.Shards {
		owners[i] = s.Shards[i].Ownership
	}
	return owners
}

// ListSnapshots returns the snapshots of a read that is in step with s, for shards or, if that is empty, for all.
// With ownerOnly it returns WrongOwner unless the store owns them all.
func (s *State) ListSnapshots(shards []int, ownerOnly bool) ([]Snapshot, error) {
	if len(shards) == 0 {
		for i := range s.Shards {
			shards = append(shards, s.Shards[i].Shard)
		}
	}
	snapshots := make([]Snapshot, len(shards))
	for i, number := range shards {
		shard, err := s.requireShard(number)
		if err != nil {
			return nil, err
		}
		if err := s.CheckConfirmed(shard); ownerOnly && err != nil {
			return nil, err
		}
		if ownerOnly && !s.Owns(shard) {
			return nil, newWrongOwnerError(shard)
		}
		checkpoint := s.GetCheckpoint(shard)
		snapshots[i] = Snapshot{Shard: number, Low: checkpoint, High: checkpoint}
	}
	return snapshots, nil
}

// CheckAbsence returns NotReady unless a key with neither row nor tombstone can be reported as not found (R5).
// A stored row or tombstone can always be shown.
func (s *ShardState) CheckAbsence(key []byte) error {
	if s.Copied.Contains(key) {
		return nil
	}
	return failure.New(failure.NotReady, "the key's range of shard %d is not copied yet", s.Shard)
}
