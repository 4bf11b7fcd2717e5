package rowstore

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// With limits of a few rows, ordinary rows take every path that wide rows take under the real limits.
func TestReplayDoesNotDependOnStepLimits(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 3))
		replaySchedule(t, generateSchedule(t, 100+seed, 600), random, func(replica *testReplica) {
			replica.buffers.commitBytes = 16 << random.IntN(8)
			replica.applier.workingSetBytes = random.Int64N(3) * 400
			replica.joinsEntries = random.IntN(2) == 0
		})
	})
}

const (
	wideRowBytes = 100 << 10
	wideRowCount = 200
	// maxBufferedBytes is a tenth of what each amplified log expands to.
	maxBufferedBytes = wideRowCount * wideRowBytes / 10
)

// amplifiedLog is the entries for one Apply call, and the rows after it.
type amplifiedLog struct {
	t       *testing.T
	replica *testReplica
	entries []testEntry
	rows    map[string]change.Row
	head    uint64
}

func newWideValue(id int64) []byte {
	return newValue(strconv.FormatInt(id, 10) + strings.Repeat(" ", wideRowBytes))
}

func (l *amplifiedLog) advanceVersion() change.Version {
	l.head++
	return change.Version{Epoch: l.replica.view.Load().state.Shards[0].Epoch, Position: l.head}
}

func (l *amplifiedLog) addWrite(operation change.Operation, id int64, value []byte) {
	key := newKey(0, id)
	l.entries = append(l.entries, newWriteEntry(0, &change.Write{Operation: operation, Key: key, Value: value}))
	if operation == change.OperationUpdate {
		value = applyPatch(l.t, l.rows[string(key)].Value, value)
	}
	l.rows[string(key)] = change.Row{Value: value, Version: l.advanceVersion()}
}

// addPatches adds wideRowCount small updates of the rows below rowCount.
func (l *amplifiedLog) addPatches(rowCount int64) {
	for i := range int64(wideRowCount) {
		l.addWrite(change.OperationUpdate, i%rowCount, newPatch("status", strconv.FormatInt(i, 10)))
	}
}

// addWideRows applies the inserts of the rows below rowCount, and removes them from memory.
func (l *amplifiedLog) addWideRows(rowCount int64) {
	for id := range rowCount {
		l.addWrite(change.OperationPut, id, newWideValue(id))
		l.replica.mustApply(l.entries[0])
		l.entries = nil
	}
	requireNoError(l.t, l.replica.runDrained(func() error { return nil }))
}

func (l *amplifiedLog) addCompressedBatch(id int64) {
	version := l.advanceVersion()
	record := change.Record{
		Position: l.head, Kind: change.RecordPut, Origin: change.TotalLog, Version: version, Key: newKey(0, id), Value: newWideValue(id),
	}
	l.rows[string(record.Key)] = record.ToRow()
	page := change.Page{After: l.head - 1, Through: l.head, Records: []change.Record{record}}
	command := encodeCommand(commandBatch, &change.Batch{Log: change.TotalLog, Page: page})
	l.entries = append(l.entries, testEntry{command: compressCommand(new(wire.Writer), command, commandCompressedBatch)})
}

func startAmplifiedLog(t *testing.T, log change.LogID) *amplifiedLog {
	replica := startReplica(t, log)
	replica.engine.stopWorkers()
	return &amplifiedLog{t: t, replica: replica, rows: map[string]change.Row{}}
}

func TestWriteBuffersAreBoundedByTheEffectOfCommands(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		log        change.LogID
		isOneEntry bool
		addEntries func(*amplifiedLog)
	}{
		"patches of a few rows": {change.TotalLog, true, func(l *amplifiedLog) {
			l.replica.mustApply(newUpgradeEntry())
			l.addWideRows(4)
			l.addPatches(4)
		}},
		"patches of many rows": {change.TotalLog, true, func(l *amplifiedLog) {
			l.replica.mustApply(newUpgradeEntry())
			l.addWideRows(wideRowCount)
			l.addPatches(wideRowCount)
		}},
		"patches of a buffered row": {change.TotalLog, true, func(l *amplifiedLog) {
			l.replica.mustApply(newUpgradeEntry())
			l.addWrite(change.OperationPut, 0, newWideValue(0))
			l.addPatches(1)
		}},
		"patches of a wide delta": {change.TotalLog, true, func(l *amplifiedLog) {
			l.replica.mustApply(newUpgradeEntry())
			l.addWideRows(1)
			l.addWrite(change.OperationUpdate, 0, newPatch("carrier", strings.Repeat("c", wideRowBytes/4)))
			l.addPatches(1)
		}},
		"patches in the first format": {change.TotalLog, false, func(l *amplifiedLog) {
			l.addWideRows(wideRowCount)
			l.addPatches(wideRowCount)
		}},
		"compressible stream": {0, false, func(l *amplifiedLog) {
			owners := l.replica.view.Load().state.ListOwners()
			l.replica.mustApply(newEntry(commandJoin, &change.Join{Log: change.TotalLog, Owners: owners}))
			for id := range int64(wideRowCount) {
				l.addCompressedBatch(id)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startAmplifiedLog(t, test.log)
			test.addEntries(l)
			l.replica.joinsEntries = test.isOneEntry
			for _, command := range l.replica.applyEntries(l.entries...) {
				requireNoError(t, command.Err)
			}
			buffers := &l.replica.buffers
			if byteCount := cap(buffers.active.rows.data) + cap(buffers.sealed.rows.data); byteCount > maxBufferedBytes {
				t.Errorf("the write buffers have %d bytes, expected at most %d", byteCount, maxBufferedBytes)
			}
			assertEqualRows(t, l.replica.listRows(), l.rows)
		})
	}
}

func TestWorkingSetIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	l := startAmplifiedLog(t, change.TotalLog)
	l.addWideRows(wideRowCount)
	l.addPatches(wideRowCount)
	commands := make([]replication.Command, len(l.entries))
	for i, entry := range l.entries {
		commands[i].Data = entry.command
	}
	applier := &l.replica.applier
	applier.prefetchRows(commands)
	requireNoError(t, applier.err)
	byteCount := 0
	for _, row := range applier.rows.rows {
		byteCount += len(row.stored)
	}
	if limit := int(l.replica.engine.options.MemoryBytes/32) + (maxLookupWorkers+1)*wideRowBytes; byteCount > limit {
		t.Errorf("the working set has %d bytes, expected at most %d", byteCount, limit)
	}
}
