package change

import (
	"reflect"
	"time"
)

// FloorStepsPerAge is how many times per tombstone age a FloorSchedule raises the floors, at most.
const FloorStepsPerAge = 4

// FloorSchedule decides when a sink collects tombstones, and through which versions. It only spares chunks in flight
// from being read again: the floor is what makes collection safe (R4). Only Hold is safe for concurrent use.
type FloorSchedule struct {
	Hold FloorHold
	// IsShared means that other processes commit chunks too, whose rejections Hold cannot see. The floors are then held
	// while a shard's copy has not advanced for a tombstone age, so a chunk of any duration is accepted in the end.
	IsShared bool
	// samples is oldest first.
	samples []floorSample
}

type floorSample struct {
	state  *State
	limits []ShardVersion
	time   time.Time
}

// TakeDueLimits records the sink's state, which must not change afterwards, and returns the versions through which to
// collect now, or nil. Those are the limits of tombstoneAge ago. Nil limits stand for the state's checkpoints.
func (s *FloorSchedule) TakeDueLimits(
	state *State, limits []ShardVersion, now time.Time, tombstoneAge time.Duration,
) []ShardVersion {
	if len(s.samples) == 0 || now.Sub(s.samples[len(s.samples)-1].time) >= tombstoneAge/FloorStepsPerAge {
		s.samples = append(s.samples, floorSample{state, limits, now})
	}
	var due floorSample
	for len(s.samples) > 0 && now.Sub(s.samples[0].time) >= tombstoneAge {
		due, s.samples = s.samples[0], s.samples[1:]
	}
	switch {
	case due.state == nil, s.Hold.IsActive(state, now, tombstoneAge), s.IsShared && isCopyStalled(due.state, state):
		return nil
	case due.limits == nil:
		return due.state.ListCheckpoints()
	default:
		return due.limits
	}
}

// isCopyStalled reports whether some shard that is not copied has the same ranges as in the earlier state.
func isCopyStalled(earlier, current *State) bool {
	for i := range current.Shards {
		shard := &current.Shards[i]
		if previous := earlier.FindShard(shard.Shard); previous != nil && !shard.isCopied() &&
			reflect.DeepEqual(previous.Copied, shard.Copied) {
			return true
		}
	}
	return false
}

// ListCheckpoints returns the checkpoint of each shard.
func (s *State) ListCheckpoints() []ShardVersion {
	checkpoints := make([]ShardVersion, len(s.Shards))
	for i := range s.Shards {
		checkpoints[i] = ShardVersion{Shard: s.Shards[i].Shard, Version: s.GetCheckpoint(&s.Shards[i])}
	}
	return checkpoints
}
