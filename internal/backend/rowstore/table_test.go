package rowstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

func newPut(id int64, details string) *change.Write {
	return &change.Write{Operation: change.OperationPut, Key: newKey(0, id), Value: newValue(details)}
}

func (r *testReplica) write(write *change.Write) (result change.WriteResult) {
	r.t.Helper()
	requireNoError(r.t, wire.Unmarshal(r.mustApply(newWriteEntry(0, write)), &result))
	return result
}

func countKeys(t *testing.T, layer *pebble.DB, span pebble.KeyRange) (count int) {
	requireNoError(t, visitSpan(layer, span, func(*pebble.Iterator) (bool, error) {
		count++
		return true, nil
	}))
	return count
}

func TestSplitRangesAreEven(t *testing.T) {
	t.Parallel()
	const rowCount, targetBytes = 40_000, 4 << 20
	for name, pickID := range map[string]func(*rand.Rand, int64) int64{
		"sequential": func(_ *rand.Rand, i int64) int64 { return i },
		"sparse":     func(_ *rand.Rand, i int64) int64 { return i * i * i },
		"random":     func(random *rand.Rand, _ int64) int64 { return int64(random.Uint64()) },
	} {
		t.Run(name, func(t *testing.T) {
			replica, random := startReplica(t, change.TotalLog), rand.New(rand.NewPCG(5, 6))
			for i := range int64(rowCount) {
				// Later rows are larger, so ranges with equal row counts would be uneven.
				replica.write(newPut(pickID(random, i), strings.Repeat("x", 100+int(i)/25)))
			}
			for _, target := range []int{targetBytes, targetBytes / 16} {
				ranges, err := replica.splitRanges(int64(target))
				requireNoError(t, err)
				for i, keys := range ranges[:len(ranges)-1] {
					byteCount := 0
					_, err := replica.scanRows(&change.Scan{Range: keys}, false, func(page []byte) error {
						byteCount += len(page)
						return nil
					})
					if requireNoError(t, err); byteCount < target*6/10 || byteCount > target*14/10 || !bytes.Equal(keys.End, ranges[i+1].Start) {
						t.Fatalf("range %d has %d bytes, expected about %d, or does not touch the next", i, byteCount, target)
					}
				}
				if len(ranges) < 5 || len(ranges[0].Start)+len(ranges[len(ranges)-1].End) != 0 {
					t.Fatalf("the %d ranges are too few or do not cover the table", len(ranges))
				}
			}
		})
	}
}

// Each write has an idempotency key of its own, so most receipts overflow the map.
func TestReceiptsLastOneWholeGeneration(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	replica := openReplica(t, options, change.TotalLog)
	writes, results := make([]*change.Write, 3*replica.sessions.capacity), map[int]change.WriteResult{}
	for i := range writes {
		writes[i] = newPut(int64(i), "first")
		writes[i].Request = change.NewKeyedRequestID(fmt.Sprint(i), *writes[i])
		results[i] = replica.write(writes[i])
	}
	rotate := func(ended number) { replica.mustApply(newEntry(commandRotateReceipts, &ended)) }
	// A repeated rotation must not end the next generation early.
	rotate(0)
	rotate(0)
	replica.stop()
	replica = openReplica(t, options, change.TotalLog)
	defer replica.stop()
	for i, write := range writes {
		if result := replica.write(write); result != results[i] {
			t.Fatalf("the retry of write %d returned %+v, expected %+v", i, result, results[i])
		}
	}
	reused := newPut(int64(len(writes)-1), "second")
	reused.Request = change.NewKeyedRequestID(fmt.Sprint(len(writes)-1), *reused)
	if err := replica.applyEntries(newWriteEntry(0, reused))[0].Err; !failure.Is(err, failure.Invalid) {
		t.Fatalf("another request with the same key returned %v, expected Invalid", err)
	}
	scannedCount := 0
	requireNoError(t, replica.scanReceipts([]int{0}, func(page *change.ReceiptPage) error {
		scannedCount += len(page.Receipts)
		return nil
	}))
	if scannedCount != len(writes) || len(replica.sessions.entries) > replica.sessions.capacity {
		t.Fatalf("%d of %d receipts were scanned, and %d are in memory", scannedCount, len(writes), len(replica.sessions.entries))
	}
	rotate(1)
	replica.flush()
	if count := replica.view.Load().countReceipts() + int64(countKeys(t, replica.engine.live, getLiveSpan(overflowSpace, replica.id))); count != 0 {
		t.Fatalf("%d receipts remain after two rotations", count)
	}
}

func TestRewrittenJournalKeepsEverySession(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	replica := openReplica(t, options, change.TotalLog)
	const sessionCount, writeCount = 100, 8 * minJournaledCount
	var writes [sessionCount]*change.Write
	var results [sessionCount]change.WriteResult
	for i := range writeCount {
		// The later sessions fall silent one after another.
		session := i % (sessionCount - i*sessionCount/writeCount)
		writes[session] = newPut(int64(session), strings.Repeat("x", 200))
		writes[session].Request = change.RequestID{Session: [16]byte{byte(session)}, Sequence: uint64(i + 1)}
		results[session] = replica.write(writes[session])
	}
	replica.stop()
	replica = openReplica(t, options, change.TotalLog)
	defer replica.stop()
	if count := replica.view.Load().receipts.journaledCount; count > writeCount/2 {
		t.Fatalf("the journal has %d receipts for %d sessions", count, sessionCount)
	}
	for session, write := range writes {
		if result := replica.write(write); result != results[session] {
			t.Fatalf("the retry of session %d returned %+v, expected %+v", session, result, results[session])
		}
	}
}

// The row is too large for the row cache, so only the write buffer has it.
func TestUncachedRowIsReadFromTheWriteBuffer(t *testing.T) {
	t.Parallel()
	replica, details := startReplica(t, change.TotalLog), strings.Repeat("x", 300<<10)
	replica.write(newPut(1, details))
	result := replica.write(&change.Write{Operation: change.OperationUpdate, Key: newKey(0, 1), Value: newPatch("status", "held")})
	row, _, err := replica.readRow(newKey(0, 1))
	if requireNoError(t, err); result.Outcome != change.OutcomeUpdated || row.Version != result.Version || !bytes.Contains(row.Value, []byte(details)) {
		t.Fatalf("the update returned %+v, and the read version %s", result, row.Version)
	}
}

func TestOversizedUpdateAndWriteBatchRetry(t *testing.T) {
	t.Parallel()
	replica, half := startReplica(t, change.TotalLog), strings.Repeat("x", 600<<10)
	created := replica.write(newPut(1, half))
	if result := replica.write(&change.Write{Operation: change.OperationUpdate, Key: newKey(0, 1), Value: newPatch("status", half)}); result.Outcome != change.OutcomeTooLarge {
		t.Fatalf("the oversized update returned %+v", result)
	}
	batch := newEntry(commandWriteBatch, &change.WriteBatch{
		Request: change.RequestID{Sequence: 1},
		Rows:    []change.Row{{Key: newKey(0, 2), Value: newValue("batch")}, {Shard: 1, Key: newKey(1, 3), Value: newValue("batch")}},
	})
	replica.mustApply(batch)
	later := replica.write(newPut(2, "later"))
	replica.mustApply(batch)
	rows := replica.listRows()
	if len(rows) != 3 || rows[string(newKey(0, 1))].Version != created.Version || rows[string(newKey(0, 2))].Version != later.Version {
		t.Fatal("the oversized update or the retried batch changed a row")
	}
}

// startCopiedShard returns a replica of shard 0 whose base layer has the rows with ids below rowCount.
func startCopiedShard(t *testing.T, options Options, rowCount int) *testReplica {
	replica, version := openReplica(t, options, 0), change.Version{Epoch: 1, Position: 1}
	snapshots := []change.Snapshot{{Low: version, High: version}}
	rows := make([]change.Row, rowCount)
	for id := range rows {
		rows[id] = change.Row{Key: newKey(0, int64(id)), Value: newValue(fmt.Sprint("copied ", id)), Version: version}
	}
	replica.mustApply(newEntry(commandJoin, &change.Join{Log: change.TotalLog, Position: 1, Owners: []change.Ownership{{Epoch: 1}}}))
	replica.mustApply(newEntry(commandReceipts, &change.ReceiptPage{Snapshots: snapshots, IsLast: true}))
	replica.mustApply(newChunkEntry(t, replica.id, 0, &change.Chunk{Snapshots: snapshots}, rows))
	return replica
}

func TestGarbageIsDeletedFromBothLayers(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	replica := startCopiedShard(t, options, 100)
	defer replica.stop()
	replica.engine.stop()
	replica.engine.workers.Wait()
	// Rows 0 to 9 are deleted, and rows 10 to 59 are written twice.
	batch := change.Batch{Log: change.TotalLog, Page: change.Page{After: 1, Through: 111}}
	for i := range uint64(110) {
		record := change.Record{Position: i + 2, Kind: change.RecordDelete, Origin: change.TotalLog, Version: change.Version{Epoch: 1, Position: i + 2}, Key: newKey(0, int64(i))}
		if i >= 10 {
			record.Kind, record.Key, record.Value = change.RecordPut, newKey(0, int64(10+i%50)), newValue("streamed")
		}
		batch.Records = append(batch.Records, record)
	}
	replica.mustApply(newEntry(commandBatch, &batch))
	replica.mustApply(newEntry(commandRaiseFloors, &versionList{{Version: change.Version{Epoch: 1, Position: 6}}}))
	expected := replica.listRows()
	assertKeyCounts := func(expectedLive, expectedBase int) {
		t.Helper()
		for range 3 {
			replica.flush()
			requireNoError(t, replica.engine.collectGarbage(t.Context()))
		}
		assertEqualRows(t, replica.listRows(), expected)
		live, base := countKeys(t, replica.engine.live, getLiveSpan(rowSpace, replica.id)), countKeys(t, replica.engine.base, getAllBaseSpan(replica.id))
		if live != expectedLive || base != expectedBase {
			t.Fatalf("the layers have %d and %d keys, expected %d and %d", live, base, expectedLive, expectedBase)
		}
	}
	// Five tombstones are above the floor.
	assertKeyCounts(55, 40)
	replica.mustApply(newEntry(commandReset, &change.Reset{Discard: true}))
	expected = nil
	assertKeyCounts(0, 0)
}

func TestFailedRestoreKeepsTheStateAndDestroyDeletesIt(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	replica := startCopiedShard(t, options, 100)
	defer replica.stop()
	expected, index := replica.listRows(), replica.AppliedIndex()
	encoded := captureSnapshot(t, replica)
	for _, size := range []int{0, 3, len(encoded) / 2, len(encoded) - 1} {
		if replica.Restore(bytes.NewReader(encoded[:size]), index) == nil {
			t.Fatalf("%d of the snapshot's %d bytes were accepted", size, len(encoded))
		}
		assertEqualRows(t, replica.listRows(), expected)
	}
	requireNoError(t, replica.Destroy())
	reopened, err := replica.engine.openTable(replica.group)
	requireNoError(t, err)
	if baseCount := countKeys(t, replica.engine.base, getAllBaseSpan(replica.id)); reopened.AppliedIndex() != 0 || baseCount != 0 {
		t.Fatalf("the destroyed table has applied index %d and %d base rows", reopened.AppliedIndex(), baseCount)
	}
}

func TestOpenRefusesAnotherShardCount(t *testing.T) {
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	openReplica(t, options, change.TotalLog).stop()
	options.ShardCount++
	if _, err := Open(options); err == nil || !strings.Contains(err.Error(), "with 2 shards") {
		t.Fatalf("Open returned %v", err)
	}
}

func TestOpenRefusesUnknownFormatVersion(t *testing.T) {
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	written := openReplica(t, options, change.TotalLog)
	requireNoError(t, written.engine.live.Set(identityKey, []byte("format 9 with 2 shards"), pebble.NoSync))
	written.stop()
	if _, err := Open(options); err == nil || !strings.Contains(err.Error(), "has format 9 with 2 shards, and this node reads format 1") {
		t.Fatalf("Open returned %v", err)
	}
}

func captureFatalError(options *Options) func(t *testing.T) error {
	fatal := make(chan error, 1)
	options.OnFatal = func(err error) { fatal <- err }
	return func(t *testing.T) error {
		select {
		case err := <-fatal:
			return err
		case <-time.After(30 * time.Second):
			t.Fatal("OnFatal was not called")
			return nil
		}
	}
}

func TestFullDiskStopsTheNode(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".sst", ".blob", ".segment"} {
		var isFull atomic.Bool
		options := newTestOptions(t)
		options.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, suffix) {
				return syscall.ENOSPC
			}
			return nil
		}))
		waitForFatalError := captureFatalError(&options)
		replica := openReplica(t, options, change.TotalLog)
		replica.write(newPut(1, strings.Repeat("stored in a blob file", 20)))
		isFull.Store(true)
		replica.RequestFlush()
		if err := waitForFatalError(t); !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
			t.Fatalf("the fatal error is %v", err)
		}
		if replica.DurableIndex() != 0 || replica.Apply([]replication.Command{}, 2) == nil || replica.engine.Close() == nil {
			t.Fatalf("the replica continues after a failed write of a %s file", suffix)
		}
	}
}

func TestCorruptTableStopsTheNode(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	waitForFatalError := captureFatalError(&options)
	replica := startCopiedShard(t, options, 5000)
	file, err := options.FS.OpenReadWrite(replica.engine.getPath(fmt.Sprintf("attachment-%d-3", replica.id)), "")
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 20_000)
	requireNoError(t, err)
	if _, err := replica.scanRows(&change.Scan{}, true, func([]byte) error { return nil }); err == nil {
		t.Fatal("a scan of a corrupt sstable succeeded")
	}
	if err := waitForFatalError(t); !strings.Contains(err.Error(), "corrupt") {
		t.Fatalf("the fatal error is %v", err)
	}
	if _, _, err := replica.readRow(newKey(0, 1)); err == nil || replica.engine.Close() == nil {
		t.Fatal("the replica continues after corruption")
	}
}

func FuzzApply(f *testing.F) {
	f.Add(newWriteEntry(0, newPut(1, "row")).command)
	f.Add(newEntry(commandJoin, &change.Join{Position: 1}).command)
	f.Add(newEntry(commandWriteBatch, &change.WriteBatch{Rows: []change.Row{{Key: newKey(0, 1)}}}).command)
	f.Add(compressWriteBatch(encodeCommand(commandWriteBatch, newWriteBatch(1, func() string { return "seed" }))))
	f.Add(newEntry(commandHandoff, &handoffList{{Kind: change.RecordFence, Ownership: change.Ownership{Epoch: 1}}}).command)
	f.Fuzz(func(t *testing.T, command []byte) {
		if len(command) == 0 || command[0] == 0 || commandKind(command[0]) > commandRotateReceipts {
			return
		}
		replica := startReplica(t, change.TotalLog)
		before := wire.Marshal(&replica.view.Load().state)
		if replica.applyEntries(testEntry{command: command})[0].Err != nil && (!bytes.Equal(before, wire.Marshal(&replica.view.Load().state)) || len(replica.listRows()) != 0) {
			t.Fatal("a refused command changed the table")
		}
	})
}

func FuzzRestore(f *testing.F) {
	f.Add([]byte{sectionFormat, 0, 0, 0, 1, formatVersion, sectionLog, 0, 0, 0, 3, 0, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		replica := startReplica(t, change.TotalLog)
		// No input of this size has this index.
		if replica.stageSnapshot(bytes.NewReader(input), 0x1234_5678_9abc_def0, 0) == nil {
			t.Fatal("a malformed snapshot was staged")
		}
	})
}

// The table is several pages and snapshot sections long, and changes while they are sent.
func TestExportAndSnapshotIgnoreLaterWrites(t *testing.T) {
	t.Parallel()
	replica := startReplica(t, change.TotalLog)
	const rowCount = 3000
	for id := range int64(rowCount) {
		replica.write(newPut(id, strings.Repeat("x", 1500)))
	}
	expected, exported, pageCount := replica.listRows(), map[string]change.Row{}, 0
	opened, err := replica.OpenSnapshot()
	requireNoError(t, err)
	defer closeQuietly(opened)
	_, err = replica.scanRows(&change.Scan{}, true, func(encoded []byte) error {
		pageCount++
		replica.write(newPut(int64(rowCount-pageCount), "later"))
		replica.flush()
		var page change.RowPage
		err := wire.Unmarshal(bytes.Clone(encoded), &page)
		for _, row := range page.Rows {
			exported[string(row.Key)] = row
		}
		return err
	})
	if requireNoError(t, err); pageCount < 3 {
		t.Fatalf("the export had %d pages", pageCount)
	}
	assertEqualRows(t, exported, expected)
	var encoded bytes.Buffer
	_, err = opened.WriteTo(&encoded)
	requireNoError(t, err)
	restored := startReplica(t, change.TotalLog)
	requireNoError(t, restored.Restore(&encoded, opened.Index()))
	assertEqualRows(t, restored.listRows(), expected)
}

// The collector runs beside writes that insert the deleted keys again.
func TestCollectionSparesReinsertedRows(t *testing.T) {
	t.Parallel()
	replica := startReplica(t, change.TotalLog)
	replica.engine.stop()
	replica.engine.workers.Wait()
	const rowCount = 10_000
	var last change.WriteResult
	for id := range int64(rowCount) {
		replica.write(newPut(id, "first"))
		last = replica.write(&change.Write{Operation: change.OperationDelete, Key: newKey(0, id)})
	}
	replica.mustApply(newEntry(commandRaiseFloors, &versionList{{Version: last.Version}}))
	replica.flush()
	collected := make(chan error)
	go func() { collected <- replica.engine.collectGarbage(t.Context()) }()
	for _, id := range rand.New(rand.NewPCG(7, 8)).Perm(rowCount) {
		replica.write(newPut(int64(id), "second"))
	}
	requireNoError(t, <-collected)
	if count, tombstoneCount := len(replica.listRows()), replica.view.Load().tombstoneCount; count != rowCount || tombstoneCount != 0 {
		t.Fatalf("%d of %d rows and %d tombstones remain", count, rowCount, tombstoneCount)
	}
}

// Most writes go to a few rows, so every file of values keeps a little live data among much garbage.
func TestRowsSurviveTheRewriteOfValueFiles(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS, options.LogByteLimit, options.blobRewriteAge = vfs.NewMem(), 1<<20, time.Nanosecond
	replica, random := openReplica(t, options, change.TotalLog), rand.New(rand.NewPCG(9, 10))
	defer replica.stop()
	expected := map[string]change.Row{}
	for step := 0; step < 100_000 || replica.engine.live.Metrics().Compact.BlobFileRewriteCount < 3; {
		for range 10_000 {
			id := random.Int64N(500)
			if step++; step%10 == 0 {
				id = random.Int64N(20_000)
			}
			write := newPut(id, strings.Repeat(fmt.Sprint(step), 150))
			expected[string(write.Key)] = change.Row{Value: write.Value, Version: replica.write(write).Version}
		}
		assertEqualRows(t, replica.listRows(), expected)
		if step > 1_000_000 {
			t.Fatalf("no file of values was rewritten:\n%s", replica.engine.live.Metrics())
		}
	}
}

// Readers race with writes, commits, flushes and a cache that keeps evicting.
func TestReadsNeverGoBackward(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS, options.rowCacheBytes = vfs.NewMem(), 1
	replica := openReplica(t, options, change.TotalLog)
	defer replica.stop()
	// shown has the highest position of each row that a finished write or read has returned.
	var shown [100]atomic.Uint64
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for id := 0; !isDone.Load(); id = (id + 1) % len(shown) {
				expected := shown[id].Load()
				row, _, err := replica.readRow(newKey(0, int64(id)))
				if err != nil || row.Version.Position < expected {
					t.Errorf("row %d has version %s and error %v after position %d was shown", id, row.Version, err, expected)
					return
				}
				shown[id].CompareAndSwap(expected, row.Version.Position)
			}
		})
	}
	random := rand.New(rand.NewPCG(11, 12))
	for range 30_000 {
		id := random.IntN(len(shown))
		shown[id].Store(replica.write(newPut(int64(id), strings.Repeat("x", random.IntN(1200)))).Version.Position)
		if random.IntN(100) == 0 {
			replica.commitApplied()
		}
	}
	isDone.Store(true)
	readers.Wait()
}
