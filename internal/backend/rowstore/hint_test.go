package rowstore

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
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

// hintLeader is the consensus of a leader that reports each proposed write's hint index as its result.
type hintLeader struct{ followerGroup }

func (hintLeader) IsLeader() bool { return true }

func (hintLeader) CheckLeader() error { return nil }

func (hintLeader) ProposeAsync(command []byte, done func([]byte, error)) {
	var hint rowHint
	_, err := decodeWriteCommand(command[1:], &hint, new(change.Write))
	done(wire.Marshal(new(number(hint.index))), err)
}

func TestFullHintQueueRefusesOnlyWritesThatNeedALookup(t *testing.T) {
	t.Parallel()
	replica := startReplica(t, change.TotalLog)
	engine, coldKey, cachedKey := replica.engine, newKey(0, 1), newKey(0, 2)
	engine.stop()
	engine.workers.Wait()
	for _, key := range [][]byte{cachedKey, coldKey, cachedKey} {
		requireNoError(t, replica.runDrained(func() error { return nil }))
		replica.mustApply(newWriteEntry(0, &change.Write{Operation: change.OperationPut, Key: key, Value: newValue("details")}))
	}
	engine.rowCache.Remove(replica.namespace, coldKey)
	replica.group = hintLeader{}

	type reply struct {
		hintIndex number
		err       error
	}
	capacity := int(engine.hintQueue.byteLimit/queuedWriteBytes + 1)
	replies := make(chan reply, capacity+1)
	sendWrite := func(key []byte) {
		replica.serveWrite(wire.Marshal(&change.Write{Operation: change.OperationDelete, Key: key}), func(result []byte, err error) {
			var hintIndex number
			if err == nil {
				err = wire.Unmarshal(result, &hintIndex)
			}
			replies <- reply{hintIndex, err}
		})
	}
	queuedCount := -1
	for ; len(replies) == 0; queuedCount++ {
		sendWrite(coldKey)
	}
	if refused := <-replies; !failure.Is(refused.err, failure.Overloaded) || queuedCount < capacity/2 {
		t.Fatalf("the reply after %d queued writes is %+v, expected Overloaded from a full queue", queuedCount, refused)
	}
	sendWrite(cachedKey)
	if answered := <-replies; answered != (reply{}) {
		t.Fatalf("the reply for a cached row is %+v, expected a proposal without a hint", answered)
	}

	var ctx context.Context
	ctx, engine.stop = context.WithCancel(t.Context())
	engine.workers.Go(func() { engine.hintQueue.dispatchWrites(ctx) })
	for range queuedCount {
		if answered := <-replies; answered != (reply{hintIndex: number(replica.AppliedIndex())}) {
			t.Fatalf("the reply to a queued write is %+v, expected a hint of index %d", answered, replica.AppliedIndex())
		}
	}
	if byteCount := engine.hintQueue.byteCount.Load(); byteCount != 0 {
		t.Errorf("the empty queue counts %d bytes, expected 0", byteCount)
	}
}

// recordingLeader is the consensus of a leader that only collects its proposals.
type recordingLeader struct {
	hintLeader
	entries []testEntry
}

func (l *recordingLeader) ProposeAsync(command []byte, _ func([]byte, error)) {
	l.entries = append(l.entries, testEntry{command: bytes.Clone(command)})
}

func TestHintHasOnlyWhatItsWriteNeeds(t *testing.T) {
	t.Parallel()
	replica, leader := startReplica(t, change.TotalLog), new(recordingLeader)
	replica.engine.stop()
	replica.engine.workers.Wait()
	replica.group = leader
	replica.mustApply(newUpgradeEntry())
	const detailsBytes = 1000
	var versions []change.Version
	for id := range int64(4) {
		replica.write(newPut(id, strings.Repeat("x", detailsBytes)))
		replica.flush()
		versions = append(versions, replica.write(newUpdate(id, "status", "held")).Version)
		replica.engine.rowCache.Remove(replica.namespace, newKey(0, id))
	}
	oldValue, value := replica.listRows()[string(newKey(0, 3))].Value, newValue("new")
	const put, insert, refused = change.OperationPut, change.OperationInsert, change.OutcomePreconditionFailed
	steps := []struct {
		write    *change.Write
		expected change.Outcome
	}{
		{&change.Write{Operation: change.OperationDelete, Key: newKey(0, 0)}, change.OutcomeDeleted},
		{&change.Write{Operation: put, Key: newKey(0, 1), Value: value, IfVersion: versions[1]}, change.OutcomeUpdated},
		{&change.Write{Operation: put, Key: newKey(0, 2), Value: value, IfVersion: placeholderVersion}, refused},
		// The refused insert leaves the row to an update, for which its hint is not enough.
		{&change.Write{Operation: insert, Key: newKey(0, 3), Value: value}, refused},
		{newUpdate(3, "carrier", "metro"), change.OutcomeUpdated},
	}
	replica.mustApply(newUpgradeEntry()) // The next view has the highest key.
	for _, step := range steps {
		replica.serveWrite(wire.Marshal(step.write), nil)
	}
	replica.submitWithHints(replica.engine.hintQueue.writes)
	commands := replica.applyEntries(leader.entries...)
	for i, step := range steps {
		var hint rowHint
		var result change.WriteResult
		_, err := decodeWriteCommand(commands[i].Data[1:], &hint, new(change.Write))
		requireNoError(t, errors.Join(err, commands[i].Err, wire.Unmarshal(commands[i].Result, &result)))
		needsValue := step.write.Operation == change.OperationUpdate
		if result.Outcome != step.expected || len(hint.stored) == 0 || (len(hint.stored) > detailsBytes) != needsValue {
			t.Errorf("write %d has a hint of %d bytes and outcome %d, expected outcome %d",
				i, len(hint.stored), result.Outcome, step.expected)
		}
	}
	expected := applyPatch(t, oldValue, newPatch("carrier", "metro"))
	if actual := replica.listRows()[string(newKey(0, 3))].Value; !bytes.Equal(actual, expected) {
		t.Errorf("the updated row is %.40q, expected %.40q", actual, expected)
	}
}

// Each write's hint is read backlogCount writes before it is applied.
func TestHintCheckerFollowsTheBacklogAndAcceptsNoStaleHint(t *testing.T) {
	t.Parallel()
	checker := hintChecker{slots: make([]uint64, 300), minSlotCount: 300, maxSlotCount: 64 * 300}
	random, lastChanges, index := rand.New(rand.NewPCG(1, 2)), map[string]uint64{}, uint64(10_000)
	for _, phase := range []struct{ backlogCount, expectedSlotCount int }{{0, 300}, {200, 16 * 300}, {5000, 64 * 300}, {0, 300}} {
		for range 20 * resizeCheckCount {
			key, hint := newKey(0, random.Int64N(50_000)), rowHint{index: index - uint64(phase.backlogCount)}
			checker.isCurrent(key, &hint)
			index++
			*checker.getSlot(key), lastChanges[string(key)] = index, index
			if checker.checkCount > 0 {
				continue
			}
			for changedKey, changeIndex := range lastChanges {
				if bound := *checker.getSlot([]byte(changedKey)); bound < changeIndex {
					t.Fatalf("of %d slots, that of a key changed at index %d has the bound %d", len(checker.slots), changeIndex, bound)
				}
			}
		}
		if len(checker.slots) != phase.expectedSlotCount {
			t.Errorf("a backlog of %d writes led to %d slots, expected %d", phase.backlogCount, len(checker.slots), phase.expectedSlotCount)
		}
	}
}
