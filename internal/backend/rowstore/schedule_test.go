package rowstore

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const scheduleKeyCount = 40

// schedule is a random Raft log of shard 0: streams, late chunks, patches, resets, floors, handoffs and writes.
// It is generated against a reference replica that never crashes, and checks that replica against a map of the true rows.
type schedule struct {
	t         *testing.T
	random    *rand.Rand
	reference *testReplica
	entries   []testEntry
	outcomes  []string
	// truth is the shard's live rows, and position is the head of the total table's log.
	truth    map[string]change.Row
	position uint64
	// delayed is chunks and patches that were read and are not yet delivered.
	delayed     []testEntry
	lastWrites  [3]*change.Write
	lastResults [3][]byte
	// hints has a read of some keys from any earlier index, as a leader could have made it.
	hints map[string]*rowHint
}

func generateSchedule(t *testing.T, seed uint64, entryCount int) *schedule {
	s := &schedule{t: t, random: rand.New(rand.NewPCG(seed, 0)), reference: startReplica(t, 0), truth: map[string]change.Row{}, hints: map[string]*rowHint{}}
	// The schedule runs the reference's collector, so that its hints come from layers that differ from another replica's.
	s.reference.engine.stop()
	s.reference.engine.workers.Wait()
	for range scheduleKeyCount {
		s.changeSource()
	}
	s.add(newEntry(commandHold, new(number)))
	s.add(newEntry(commandJoin, &change.Join{Log: change.TotalLog, Position: s.position, Owners: s.getState().ListOwners()}))
	s.add(newEntry(commandReceipts, &change.ReceiptPage{Snapshots: s.listSnapshots(), IsLast: true}))
	for len(s.entries) < entryCount {
		if len(s.entries) >= entryCount/8 && !s.reference.writesDeltas {
			s.add(newUpgradeEntry())
		}
		s.readHint()
		s.addStep()
		if s.getState().IsComplete() {
			s.assertEqualReads()
			assertEqualRows(t, s.reference.listRows(), s.truth)
		}
	}
	return s
}

// assertEqualReads reads each row by its key, while the last entry's changes are still in a write buffer.
func (s *schedule) assertEqualReads() {
	rows := map[string]change.Row{}
	for id := range int64(scheduleKeyCount) {
		row, _, err := s.reference.readRow(newKey(0, id))
		if requireNoError(s.t, err); !row.Deleted {
			rows[string(row.Key)] = row
		}
	}
	assertEqualRows(s.t, rows, s.truth)
}

func assertEqualRows(t *testing.T, actual, expected map[string]change.Row) {
	t.Helper()
	for _, key := range slices.Concat(slices.Collect(maps.Keys(actual)), slices.Collect(maps.Keys(expected))) {
		if a, e := actual[key], expected[key]; a.Version != e.Version || !bytes.Equal(a.Value, e.Value) {
			t.Fatalf("row %s has version %s and value %.40q, expected %s and %.40q", testSchema.FormatKey([]byte(key)), a.Version, a.Value, e.Version, e.Value)
		}
	}
}

func formatOutcome(command *replication.Command) string {
	return fmt.Sprintf("%x %v", command.Result, command.Err)
}

func (s *schedule) add(entry testEntry) replication.Command {
	command := s.reference.applyEntries(entry)[0]
	s.entries, s.outcomes = append(s.entries, entry), append(s.outcomes, formatOutcome(&command))
	return command
}

func (s *schedule) getState() *change.State { return &s.reference.view.Load().state }

func (s *schedule) listSnapshots() []change.Snapshot {
	snapshots, err := s.getState().ListSnapshots(nil, false)
	requireNoError(s.t, err)
	return snapshots
}

func (s *schedule) pickKey() []byte { return newKey(0, s.random.Int64N(scheduleKeyCount)) }

func (s *schedule) pickValue() []byte {
	return newValue(strings.Repeat(fmt.Sprint(s.random.Uint32()), s.random.IntN(60)))
}

func (s *schedule) pickPatch() []byte {
	return newPatch([]string{"status", "carrier", "origin"}[s.random.IntN(3)], fmt.Sprint(s.random.Uint32()))
}

// readHint reads a few rows. A hint's index may be lower than that of its row, as when an entry is applied during the read.
func (s *schedule) readHint() {
	if s.random.IntN(8) == 0 {
		s.reference.flush()
		requireNoError(s.t, s.reference.engine.collectGarbage(s.t.Context()))
		s.reference.flush()
	}
	for range 12 {
		key := s.pickKey()
		s.reference.engine.rowCache.Remove(s.reference.namespace, key)
		stored, isLive, current, err := s.reference.readUnbuffered(nil, key)
		if requireNoError(s.t, err); current != nil {
			s.hints[string(key)] = &rowHint{index: current.appliedIndex - s.random.Uint64N(2), stored: stored, isLive: isLive}
		}
	}
}

func (s *schedule) addStep() {
	state := s.getState()
	shard, choice := &state.Shards[0], s.random.IntN(100)
	switch {
	case choice < 10:
		limit := state.GetCheckpoint(shard)
		limit.Position -= min(limit.Position, s.random.Uint64N(30))
		s.add(newEntry(commandRaiseFloors, &versionList{{Version: limit}}))
	case choice < 25 && len(s.delayed) > 0:
		index := s.random.IntN(len(s.delayed))
		s.add(s.delayed[index])
		s.delayed = slices.Delete(s.delayed, index, index+1)
	case choice < 30 && state.IsComplete():
		s.handOff()
	case state.Owns(shard):
		s.addWrite()
	case choice < 32:
		s.add(newEntry(commandReset, &change.Reset{Discard: choice == 31 || state.Shards[0].Stale}))
	case choice < 50 && shard.Stale, choice < 35:
		s.readPatch()
	case choice < 50 && !state.IsComplete():
		s.readChunk()
	default:
		s.stream(s.changeSource(), s.changeSource())
	}
}

// changeSource makes a change at the total table.
func (s *schedule) changeSource() change.Record {
	record := s.appendSourceRecord(change.RecordDelete)
	record.Key = s.pickKey()
	if previous, exists := s.truth[string(record.Key)]; exists && s.random.IntN(3) > 0 {
		patch := s.pickPatch()
		record.Kind, record.Value = change.RecordPut, applyPatch(s.t, previous.Value, patch)
		record.ChangedColumns = schema.GetPatchedColumns(patch)
	} else if s.random.IntN(3) > 0 {
		record.Kind, record.Value = change.RecordPut, s.pickValue()
	}
	if delete(s.truth, string(record.Key)); record.Kind == change.RecordPut {
		s.truth[string(record.Key)] = change.Row{Key: record.Key, Value: record.Value, Version: record.Version}
	}
	return record
}

func (s *schedule) appendSourceRecord(kind change.RecordKind) change.Record {
	s.position++
	return change.Record{Position: s.position, Kind: kind, Origin: change.TotalLog, Version: change.Version{Epoch: s.getState().Shards[0].Epoch, Position: s.position}}
}

func (s *schedule) stream(records ...change.Record) {
	var encoder patchEncoder
	encoder.encodeRecords(testSchema, s.getState(), records)
	page := change.Page{After: records[0].Position - 1, Through: s.position, Records: encoder.records}
	requireNoError(s.t, s.add(testEntry{command: compressCommand(&wire.Writer{}, encodeCommand(commandBatch, &change.Batch{Log: change.TotalLog, Page: page}), commandCompressedBatch)}).Err)
}

// pickRange returns the ids [first, end) and their keys.
func (s *schedule) pickRange() (first, end int64, keys change.KeyRange) {
	first = max(s.random.Int64N(scheduleKeyCount+20)-20, 0)
	if end = min(first+25, scheduleKeyCount); end < scheduleKeyCount {
		keys.End = newKey(0, end)
	}
	if first > 0 {
		keys.Start = newKey(0, first)
	}
	return first, end, keys
}

func (s *schedule) readChunk() {
	first, end, keys := s.pickRange()
	var rows []change.Row
	for id := first; id < end; id++ {
		if row, found := s.truth[string(newKey(0, id))]; found {
			rows = append(rows, row)
		}
	}
	chunk := &change.Chunk{Range: keys, Snapshots: s.listSnapshots()}
	s.delayed = append(s.delayed, newChunkEntry(s.t, s.reference.id, s.reference.view.Load().generation, chunk, rows))
}

func (s *schedule) readPatch() {
	first, end, keys := s.pickRange()
	patch := &change.Patch{Snapshots: s.listSnapshots(), Completed: []change.KeyRange{keys}}
	for id := first; id < end; id++ {
		row, found := s.truth[string(newKey(0, id))]
		if !found {
			row = change.Row{Key: newKey(0, id), Version: patch.Snapshots[0].Low, Deleted: true}
		}
		patch.Rows = append(patch.Rows, row)
	}
	s.delayed = append(s.delayed, newEntry(commandPatch, patch))
}

func (s *schedule) handOff() {
	if !s.getState().Owns(&s.getState().Shards[0]) {
		s.stream(s.appendSourceRecord(change.RecordFence), s.appendSourceRecord(change.RecordRelease))
		return
	}
	for _, kind := range []change.RecordKind{change.RecordFence, change.RecordRelease} {
		s.add(newEntry(commandHandoff, &handoffList{{Kind: kind, Ownership: s.getState().Shards[0].Ownership}}))
	}
}

// addWrite adds an application's write or its retry, and checks the result against truth.
func (s *schedule) addWrite() {
	session := s.random.IntN(len(s.lastWrites))
	if s.lastWrites[session] != nil && s.random.IntN(4) == 0 {
		if result := s.add(newWriteEntry(0, s.lastWrites[session])).Result; !bytes.Equal(result, s.lastResults[session]) {
			s.t.Fatalf("a retry has result %x, expected %x", result, s.lastResults[session])
		}
		return
	}
	write := &change.Write{
		Request:   change.RequestID{Session: [16]byte{byte(session)}, Sequence: uint64(len(s.entries))},
		Operation: change.Operation(1 + s.random.IntN(4)), Key: s.pickKey(),
	}
	row := s.truth[string(write.Key)]
	switch write.Operation {
	case change.OperationUpdate:
		write.Value = s.pickPatch()
		row.Value, _ = testSchema.ApplyPatch(nil, row.Value, write.Value)
	case change.OperationPut, change.OperationInsert:
		write.Value = s.pickValue()
		row.Value = write.Value
	}
	var result change.WriteResult
	entry := testEntry{command: appendWriteCommand(nil, 0, cmp.Or(s.hints[string(write.Key)], &rowHint{}), wire.Marshal(write))}
	s.lastWrites[session], s.lastResults[session] = write, s.add(entry).Result
	requireNoError(s.t, wire.Unmarshal(s.lastResults[session], &result))
	if expected := write.Evaluate(row.Version); result.Outcome != expected {
		s.t.Fatalf("operation %d has outcome %d, expected %d", write.Operation, result.Outcome, expected)
	}
	if result.Outcome == change.OutcomeDeleted {
		delete(s.truth, string(write.Key))
	} else if result.Outcome.IsApplied() {
		s.truth[string(write.Key)] = change.Row{Key: write.Key, Value: row.Value, Version: result.Version}
	}
}
