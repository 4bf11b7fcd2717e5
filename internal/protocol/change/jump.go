package change

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// MinJump is the fewest positions over which a log jumps after it may have lost commits.
const MinJump uint64 = 1 << 33

// maxJumpCount is the length of State.Jumps. The log itself reports a position in an earlier jump as truncated.
const maxJumpCount = 8

// Jump says that a log's record after position From has position To. Only lost commits had the positions between.
type Jump struct{ From, To uint64 }

// Contains reports whether position is strictly between From and To.
func (j Jump) Contains(position uint64) bool { return j.From < position && position < j.To }

// GetPreviousPosition returns the position that precedes the record in a log without other gaps than its jumps.
func (r *Record) GetPreviousPosition() uint64 {
	if r.Kind == RecordJump {
		return r.Version.Position
	}
	return r.Position - 1
}

// IsJump reports whether a log without RecordJump never issued the positions between After and Through.
// A cursor among them comes from commits that the log has lost.
func (p *Page) IsJump() bool { return len(p.Records) == 0 && p.Through-p.After >= MinJump }

// HasLost reports whether position, which was seen before s was read, is from commits that the store's log has lost.
func (s *State) HasLost(position uint64) bool {
	return position > s.Head || slices.ContainsFunc(s.Jumps, func(jump Jump) bool { return jump.Contains(position) })
}

// CountPositionsAfter returns the number of positions above after that the store's log has used, without its Jumps.
func (s *State) CountPositionsAfter(after uint64) uint64 {
	count := s.Head - min(after, s.Head)
	for _, jump := range s.Jumps {
		if after < jump.To {
			count -= min(count, jump.To-1-max(jump.From, after))
		}
	}
	return count
}

// appendJump moves the head of the store's log to position.
func (s *State) appendJump(position uint64) Record {
	jump := Jump{From: s.Head, To: position}
	s.Head, s.Jumps = position, slices.Concat(s.Jumps[max(len(s.Jumps)+1-maxJumpCount, 0):], []Jump{jump})
	return Record{Position: position, Kind: RecordJump, Origin: s.Self, Version: Version{Position: jump.From}}
}

// checkJumps returns Gap if the batch would carry a sink at cursor from lost commits across a jump.
func (b *Batch) checkJumps(cursor uint64) error {
	if b.Through < MinJump {
		return nil
	}
	for i := range b.Records {
		record := &b.Records[i]
		if record.Kind == RecordJump && (Jump{record.GetPreviousPosition(), record.Position}).Contains(cursor) {
			return failure.New(failure.Gap, "log %s has lost position %d", b.Log, cursor)
		}
		cursor = max(cursor, record.Position)
	}
	return nil
}

// passJump makes the sink reject rows that were read from log before it jumped to position.
func (s *State) passJump(log LogID, position uint64) {
	for i := range s.Shards {
		if shard := &s.Shards[i]; log == TotalLog || log == LogID(shard.Shard) {
			shard.Recovery.JumpEnds[getJumpIndex(log)] = position
		}
	}
}

// getJumpIndex returns the index of log in a shard's JumpEnds.
func getJumpIndex(log LogID) int {
	if log == TotalLog {
		return 1
	}
	return 0
}
