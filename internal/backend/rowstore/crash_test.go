package rowstore

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// crashDisk is an in-memory disk that records what a power loss at one of its write operations would leave.
type crashDisk struct {
	*vfs.MemFS
	random *rand.Rand

	mutex sync.Mutex
	// remainingCount is the write operations until the power loss, and survivor is the disk after it.
	remainingCount int
	survivor       *vfs.MemFS
}

func (d *crashDisk) countOperation(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.remainingCount--; d.remainingCount == 0 {
		d.survivor = d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * d.random.IntN(2), RNG: d.random})
	}
	return nil
}

// Link and Lock exclude CrashClone. MemFS read-locks its clone mutex twice in them, which deadlocks with a waiting clone.
func (d *crashDisk) Link(oldName, newName string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.Link(oldName, newName)
}

func (d *crashDisk) Lock(name string) (io.Closer, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.Lock(name)
}

func (d *crashDisk) getSurvivor() *vfs.MemFS {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.survivor
}

func captureSnapshot(t *testing.T, replica *testReplica) []byte {
	opened, err := replica.OpenSnapshot()
	requireNoError(t, err)
	var buffer bytes.Buffer
	_, err = opened.WriteTo(&buffer)
	requireNoError(t, err)
	requireNoError(t, opened.Close())
	return buffer.Bytes()
}

// TestReplayIsDeterministic applies a random log in random batches, with flushes, garbage collection, snapshot restores,
// rebuilds and power losses at random disk operations.
// Every result, replayed ones too, and the final contents must be the reference's.
func TestReplayIsDeterministic(t *testing.T) {
	t.Parallel()
	seedCount, err := strconv.ParseUint(os.Getenv("TABLESPLIT_SEED_COUNT"), 10, 64)
	if err != nil {
		seedCount = 12
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			replaySchedule(t, generateSchedule(t, seed, 600), rand.New(rand.NewPCG(seed, 1)), func(*testReplica) {})
		})
	}
}

func replaySchedule(t *testing.T, s *schedule, random *rand.Rand, configure func(*testReplica)) {
	leader := startReplica(t, 0)
	leader.engine.stop()
	leader.engine.workers.Wait()
	memory, durableIndex, crashCount := vfs.NewCrashableMem(), uint64(0), 0
	// replayedIndex is the last entry that was ever applied. Its chunks outlast a power loss.
	var replayedIndex int
	for ; ; crashCount++ {
		disk := &crashDisk{MemFS: memory, random: rand.New(rand.NewPCG(random.Uint64(), 2)), remainingCount: 20 + random.IntN(400)}
		options := newTestOptions(t)
		options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(disk.countOperation))
		// The smallest cache evicts rows that are still in the write buffers.
		options.rowCacheBytes = random.IntN(2)
		replica := openReplica(t, options, 0)
		// The test runs the collector itself.
		replica.engine.stop()
		replica.engine.workers.Wait()
		configure(replica)
		if replica.AppliedIndex() < durableIndex {
			t.Fatalf("the applied index is %d after a power loss, but %d was reported durable", replica.AppliedIndex(), durableIndex)
		}
		for int(replica.AppliedIndex()) < len(s.entries) || replica.IsPartial() {
			reportedIndex := replica.DurableIndex()
			if disk.getSurvivor() != nil {
				break
			}
			durableIndex = max(durableIndex, reportedIndex)
			runReplayStep(t, s, replica, leader, random, &replayedIndex)
		}
		if memory = disk.getSurvivor(); memory == nil {
			assertEqualReplicas(t, replica, s.reference)
			replica.stop()
			break
		}
		replica.stop()
	}
	if crashCount == 0 {
		t.Fatal("the schedule ended before the first power loss")
	}
}

func runReplayStep(t *testing.T, s *schedule, replica, leader *testReplica, random *rand.Rand, replayedIndex *int) {
	applied := int(replica.AppliedIndex())
	end := min(applied+1+random.IntN([]int{12, 12, 12, 80}[random.IntN(4)]), len(s.entries))
	switch choice := random.IntN(100); {
	case replica.IsPartial(), choice >= 90 && int(leader.AppliedIndex()) < end:
		if runRebuildRound(t, s, replica, leader, random, end) && int(leader.AppliedIndex()) >= *replayedIndex {
			assertEqualReplicas(t, replica, leader)
		}
	case choice < 15:
		replica.flush()
	case choice < 45:
		requireNoError(t, replica.engine.collectGarbage(t.Context()))
	case choice < 48 && int(leader.AppliedIndex()) < end:
		leader.applyEntries(s.entries[leader.AppliedIndex():end]...)
		requireNoError(t, replica.Restore(bytes.NewReader(captureSnapshot(t, leader)), uint64(end)))
		if replica.DurableIndex() != uint64(end) {
			t.Fatalf("the durable index is %d after a restore of index %d", replica.DurableIndex(), end)
		}
	default:
		*replayedIndex = max(*replayedIndex, end)
		for i, command := range replica.applyEntries(s.entries[applied:end]...) {
			if outcome := formatOutcome(&command); outcome != s.outcomes[applied+i] {
				t.Fatalf("entry %d of kind %d has outcome %s, expected %s", applied+i+1, command.Data[0], outcome, s.outcomes[applied+i])
			}
		}
	}
}

func assertEqualReplicas(t *testing.T, actual, expected *testReplica) {
	t.Helper()
	assertEqualRows(t, actual.listRows(), expected.listRows())
	if found := actual.listMalformedKeys(); len(found) > 0 {
		t.Fatalf("the key %x counts as malformed", found[0])
	}
	if a, e := &actual.view.Load().state, &expected.view.Load().state; !bytes.Equal(wire.Marshal(a), wire.Marshal(e)) {
		t.Fatalf("the state is %+v, expected %+v", a, e)
	}
	if a, e := actual.listRecords(0), expected.listRecords(0); !reflect.DeepEqual(a, e) {
		t.Fatalf("the log has %d records that differ from the expected %d", len(a), len(e))
	}
	if !reflect.DeepEqual(actual.sessions.entries, expected.sessions.entries) {
		t.Fatalf("the receipts are %v, expected %v", actual.sessions.entries, expected.sessions.entries)
	}
	for key, row := range expected.listRows() {
		read, _, err := actual.readRow([]byte(key))
		requireNoError(t, err)
		assertEqualRows(t, map[string]change.Row{key: read}, map[string]change.Row{key: row})
	}
}
