package rowstore

import (
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// countingLeader is the consensus of a leader whose proposals are only counted.
type countingLeader struct {
	consensus
	proposalCount int
}

func (g *countingLeader) IsLeader() bool { return true }

func (g *countingLeader) ProposeAsync([]byte, func([]byte, error)) { g.proposalCount++ }

// rejectLateChunk returns an incomplete shard with tombstones, whose leader has just rejected a chunk below its floor.
func rejectLateChunk(t *testing.T) (*schedule, *countingLeader) {
	s := &schedule{t: t, reference: startReplica(t, 0), position: 1}
	replica, leader := s.reference, &countingLeader{}
	replica.engine.stop()
	replica.engine.workers.Wait()
	replica.group, replica.floorSchedule = leader, change.FloorSchedule{}
	s.add(newEntry(commandJoin, &change.Join{Log: change.TotalLog, Position: s.position, Owners: s.getState().ListOwners()}))
	lateChunk := newChunkEntry(t, replica.id, 0, &change.Chunk{Snapshots: s.listSnapshots()}, nil)
	for id := range int64(2) {
		deletion := s.appendSourceRecord(change.RecordDelete)
		deletion.Key = newKey(0, id)
		s.stream(deletion)
	}
	s.add(newEntry(commandRaiseFloors, &versionList{{Version: change.Version{Epoch: 1, Position: 2}}}))
	if err := s.add(lateChunk).Err; !failure.Is(err, failure.BelowFloor) {
		t.Fatalf("the late chunk returned %v, expected BelowFloor", err)
	}
	return s, leader
}

func TestFloorsAreHeldUntilASlowCopyIsComplete(t *testing.T) {
	t.Parallel()
	s, leader := rejectLateChunk(t)
	replica, now := s.reference, time.Now()
	for range 100 {
		now = now.Add(replica.engine.options.TombstoneAge)
		replica.supervisor.superviseFloors(now, replica.view.Load())
	}
	if leader.proposalCount > 0 {
		t.Fatalf("the leader has proposed %d raises while the chunk was read again, expected 0", leader.proposalCount)
	}
	requireNoError(t, s.add(newChunkEntry(t, replica.id, 0, &change.Chunk{Snapshots: s.listSnapshots()}, nil)).Err)
	replica.supervisor.superviseFloors(now.Add(replica.engine.options.TombstoneAge), replica.view.Load())
	if leader.proposalCount == 0 {
		t.Fatal("the leader has proposed no raise after the copy")
	}
}

func TestFloorsAreHeldAfterALateChunk(t *testing.T) {
	t.Parallel()
	s, leader := rejectLateChunk(t)
	replica, start := s.reference, time.Now()
	requireNoError(t, s.add(newChunkEntry(t, replica.id, 0, &change.Chunk{Snapshots: s.listSnapshots()}, nil)).Err)
	for ageCount := range 10 {
		replica.supervisor.superviseFloors(start.Add(time.Duration(ageCount)*replica.engine.options.TombstoneAge), replica.view.Load())
		if isHeld := ageCount < 8; isHeld != (leader.proposalCount == 0) {
			t.Fatalf("%d tombstone ages after the late chunk, the leader has proposed %d raises", ageCount, leader.proposalCount)
		}
	}
}
