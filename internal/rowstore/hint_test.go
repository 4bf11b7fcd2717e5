package rowstore

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// Each replica collects tombstones on its own schedule, so a hint can say "absent" where the follower
// still has a tombstone over a base row. A chunk in the same Apply call must not uncover that base row.
func TestHintBesideChunkKeepsDeletedRowAbsent(t *testing.T) {
	t.Parallel()
	key, middle := newKey(0, 1), newKey(0, 10)
	s := &schedule{t: t, reference: startReplica(t, 0), position: 1}
	leader, follower := s.reference, startReplica(t, 0)
	// The test runs the collector itself, and only on the leader.
	for _, replica := range []*testReplica{leader, follower} {
		replica.engine.stop()
		replica.engine.workers.Wait()
	}
	addChunk := func(keys change.KeyRange, key []byte) {
		rows := []change.Row{{Key: key, Value: newValue("copied"), Version: change.Version{Epoch: 1, Position: 1}}}
		chunk := &change.Chunk{Range: keys, Snapshots: s.listSnapshots()}
		requireNoError(t, s.add(newChunkEntry(t, leader.id, 0, chunk, rows)).Err)
	}
	s.add(newEntry(commandJoin, &change.Join{Log: change.TotalLog, Position: s.position, Owners: s.getState().ListOwners()}))
	s.add(newEntry(commandReceipts, &change.ReceiptPage{Snapshots: s.listSnapshots(), IsLast: true}))
	addChunk(change.KeyRange{End: middle}, key)
	deletion := s.appendSourceRecord(change.RecordDelete)
	deletion.Key = key
	s.stream(deletion)
	s.add(newEntry(commandRaiseFloors, &versionList{{Version: deletion.Version}}))
	follower.applyEntries(s.entries...)

	leader.flush()
	requireNoError(t, leader.engine.collectGarbage(t.Context()))
	leader.flush()
	addChunk(change.KeyRange{Start: middle}, middle)
	s.handOff()
	// A cached tombstone would hide that the layers no longer have one.
	leader.engine.rowCache.Remove(leader.namespace, key)
	stored, isLive, current, err := leader.readUnbuffered(nil, key)
	if requireNoError(t, err); current == nil || isLive || len(stored) > 0 {
		t.Fatalf("the leader read %q with isLive %t and view %v, expected a collected tombstone", stored, isLive, current)
	}
	update := &change.Write{Operation: change.OperationUpdate, Key: key, Value: newPatch("status", "held")}
	s.add(testEntry{command: appendWriteCommand(nil, 0, &rowHint{index: current.appliedIndex}, wire.Marshal(update))})

	commands := follower.applyEntries(s.entries[follower.AppliedIndex():]...)
	var result change.WriteResult
	if requireNoError(t, wire.Unmarshal(commands[len(commands)-1].Result, &result)); result.Outcome != change.OutcomeNotFound {
		t.Errorf("the follower's update of the deleted row has outcome %d, expected OutcomeNotFound", result.Outcome)
	}
	assertEqualRows(t, follower.listRows(), leader.listRows())
}
