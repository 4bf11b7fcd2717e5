package rowstore

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func newUpgradeEntry() testEntry {
	return newEntry(commandUpgradeFormat, new(number(deltaFormatVersion)))
}

func newUpdate(id int64, column, text string) *change.Write {
	return &change.Write{Operation: change.OperationUpdate, Key: newKey(0, id), Value: newPatch(column, text)}
}

func applyPatch(t testing.TB, value, patch []byte) []byte {
	patched, err := testSchema.ApplyPatch(nil, value, patch)
	requireNoError(t, err)
	return patched
}

func TestUpdateOfAWideRowFlushesOnlyItsColumns(t *testing.T) {
	t.Parallel()
	const rowCount = 1000
	replica, expected := startReplica(t, change.TotalLog), map[string]change.Row{}
	replica.mustApply(newUpgradeEntry())
	flushAndCountBytes := func() uint64 {
		replica.flush()
		level := &replica.engine.live.Metrics().Levels[0]
		return level.TableBytesFlushed + level.BlobBytesFlushed
	}
	for id := range int64(rowCount) {
		var details strings.Builder
		for range 30 {
			details.WriteString(rand.Text())
		}
		put := newPut(id, details.String())
		expected[string(put.Key)] = change.Row{Value: put.Value, Version: replica.write(put).Version}
	}
	insertedBytes := flushAndCountBytes()
	for _, column := range []string{"status", "carrier"} {
		previousBytes := flushAndCountBytes()
		for id := range int64(rowCount) {
			update := newUpdate(id, column, fmt.Sprint(id))
			value := applyPatch(t, expected[string(update.Key)].Value, update.Value)
			expected[string(update.Key)] = change.Row{Value: value, Version: replica.write(update).Version}
		}
		if byteCount := flushAndCountBytes() - previousBytes; byteCount > insertedBytes/10 {
			t.Errorf("the updates flushed %d bytes, expected under a tenth of %d", byteCount, insertedBytes)
		}
		assertEqualRows(t, replica.listRows(), expected)
	}
}

func TestTableBeginsToWriteDeltas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, nil)
	put, err := c.write(c.ctx, change.TotalLog, newPut(1, strings.Repeat("x", 500)))
	requireNoError(t, err)
	replica := &testReplica{table: c.getTable(c.Nodes[0], change.TotalLog), t: t}
	// An update that shares a write buffer with its row is stored as a whole row.
	_, err = replica.waitForView(c.ctx, []change.ShardVersion{{Version: put.Version}})
	requireNoError(t, err)
	replica.commitApplied()
	checkUpdate := func(expectedCount int) {
		for _, node := range c.Nodes {
			c.getTable(node, change.TotalLog).supervisor.superviseFormat()
		}
		result, err := c.write(c.ctx, change.TotalLog, newUpdate(1, "status", "held"))
		requireNoError(t, err)
		_, err = replica.waitForView(c.ctx, []change.ShardVersion{{Version: result.Version}})
		requireNoError(t, err)
		replica.commitApplied()
		columns := replica.listRecords(result.Version.Position - 1)[0].ChangedColumns
		count := countKeys(t, replica.engine.live, getLiveSpan(deltaSpace, replica.id))
		if count != expectedCount || (columns != 0) != (expectedCount > 0) {
			t.Fatalf("%d deltas, and a record with columns %x; expected %d deltas", count, columns, expectedCount)
		}
	}
	c.WaitUntil("the format is upgraded", func() bool { return replica.view.Load().writesDeltas })
	checkUpdate(1)
}

func TestSenderWithAnOutdatedStateFallsBackToWholeRows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, nil)
	sender, other := c.topology.GetStore(0).(*remote), NewRemote(c.router, 0, testSchema)
	join := &change.Join{Log: change.TotalLog, Position: 1, Owners: []change.Ownership{{Epoch: 1}}}
	_, err := sender.Join(c.ctx, join)
	requireNoError(t, err)
	row := change.Row{Key: newKey(0, 1), Value: newValue(strings.Repeat("x", 500))}
	row.Version = change.Version{Epoch: 1, Position: 1}
	snapshots, writer := []change.Snapshot{{Low: row.Version, High: row.Version}}, sender.NewChunkWriter()
	defer writer.Close()
	requireNoError(t, writer.Add(&row))
	requireNoError(t, writer.Commit(c.ctx, &change.Chunk{Snapshots: snapshots}))
	requireNoError(t, sender.AddReceipts(c.ctx, &change.ReceiptPage{Snapshots: snapshots, IsLast: true}))
	_, err = sender.GetState(c.ctx)
	requireNoError(t, err)

	replica := c.getTable(c.Nodes[0], 0)
	sendUpdate := func(status string, expectedCount int) {
		row.Value = applyPatch(t, row.Value, newPatch("status", status))
		row.Version.Position++
		position := row.Version.Position
		statusIndex, _ := testSchema.ColumnIndex("status")
		_, err := sender.Apply(c.ctx, &change.Batch{Log: change.TotalLog, Page: change.Page{
			After: position - 1, Through: position, Records: []change.Record{{
				Position: position, Kind: change.RecordPut, Origin: change.TotalLog, Version: row.Version,
				Key: row.Key, Value: row.Value, ChangedColumns: 1 << statusIndex,
			}},
		}})
		requireNoError(t, err)
		read, err := c.read(c.ctx, 0, &change.Read{Key: row.Key})
		if requireNoError(t, err); read.Version != row.Version || !bytes.Equal(read.Value, row.Value) {
			t.Fatalf("the row has version %s and value %.40q, expected %s and %.40q",
				read.Version, read.Value, row.Version, row.Value)
		}
		_, err = replica.waitForView(c.ctx, []change.ShardVersion{{Version: row.Version}})
		requireNoError(t, err)
		replica.commitApplied()
		if count := countKeys(t, replica.engine.live, getLiveSpan(deltaSpace, replica.id)); count != expectedCount {
			t.Fatalf("the shard has %d deltas, expected %d", count, expectedCount)
		}
	}
	sendUpdate("held", 1)
	requireNoError(t, other.Reset(c.ctx, &change.Reset{Discard: true}))
	sendUpdate("lost", 0)
}

// A RecordSkip makes the shard incomplete in the middle of its batch.
func TestPatchBesideAHandoffRecordIsRefused(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.FS = vfs.NewMem()
	replica := startCopiedShard(t, options, 1)
	defer replica.stop()
	records := []change.Record{
		{Position: 2, Kind: change.RecordSkip, Origin: change.TotalLog, Version: change.Version{Epoch: 3, Position: 2}},
		{
			Position: 3, Kind: change.RecordPut, Origin: change.TotalLog,
			Version: change.Version{Epoch: 3, Position: 3},
			Key:     newKey(0, 0), Value: newPatch("status", "held"), IsPatch: true,
		},
	}
	batch := &change.Batch{Log: change.TotalLog, Page: change.Page{After: 1, Through: 3, Records: records}}
	err := replica.applyEntries(newEntry(commandBatch, batch))[0].Err
	if cursor := replica.state.FindCursor(change.TotalLog).Position; !failure.Is(err, failure.Refused) || cursor != 1 {
		t.Fatalf("the batch returned %v and moved the cursor to %d, expected Refused and 1", err, cursor)
	}
}

// Row 0 is wrong and row 1 is missing. Row 2 is replaced after the repair has read it.
func TestRepairCorrectsTheRowBelowALaterDelta(t *testing.T) {
	t.Parallel()
	for _, isFlushed := range []bool{false, true} {
		options := newTestOptions(t)
		options.FS = vfs.NewMem()
		replica, version := startCopiedShard(t, options, 1), change.Version{Epoch: 1, Position: 1}
		repair := &change.Patch{Snapshots: []change.Snapshot{{Low: version, High: version}}}
		for id := range int64(3) {
			row := change.Row{Key: newKey(0, id), Value: newValue("right"), Version: version}
			repair.Rows = append(repair.Rows, row)
		}
		streamPut := func(key, value []byte, isPatch bool) {
			version.Position++
			replica.mustApply(newEntry(commandBatch, &change.Batch{Log: change.TotalLog, Page: change.Page{
				After: version.Position - 1, Through: version.Position, Records: []change.Record{{
					Position: version.Position, Kind: change.RecordPut, Origin: change.TotalLog, Version: version,
					Key: key, Value: value, IsPatch: isPatch,
				}},
			}}))
		}
		expected := map[string]change.Row{}
		for id, row := range repair.Rows {
			if id == 2 {
				row.Value = newValue("newer")
				streamPut(row.Key, row.Value, false)
			}
			for _, patch := range [][]byte{newPatch("status", "held"), newPatch("carrier", "metro")} {
				if isFlushed {
					replica.flush()
				}
				streamPut(row.Key, patch, true)
				row.Value, row.Version = applyPatch(t, row.Value, patch), version
			}
			expected[string(row.Key)] = row
		}
		replica.mustApply(newEntry(commandPatch, repair))
		assertEqualRows(t, replica.listRows(), expected)
		replica.stop()
	}
}

// A read that paired one version's row with a later row's delta would return a value that no write produced.
func TestConcurrentReadsPairEachRowWithItsOwnDelta(t *testing.T) {
	t.Parallel()
	const rowCount, writeCount = 50, 20_000
	options := newTestOptions(t)
	options.FS, options.rowCacheBytes = vfs.NewMem(), 1
	replica := openReplica(t, options, change.TotalLog)
	defer replica.stop()
	replica.mustApply(newUpgradeEntry())
	// The write with index i gets position i+1.
	writes, values := make([]*change.Write, writeCount), make([][]byte, writeCount)
	for i := range writes {
		if id, round := int64(i%rowCount), i/rowCount%3; round == 0 {
			writes[i] = newPut(id, strings.Repeat(fmt.Sprintf("%05d", i), 300))
			values[i] = writes[i].Value
		} else {
			writes[i] = newUpdate(id, []string{"status", "carrier"}[round-1], fmt.Sprint(i))
			values[i] = applyPatch(t, values[i-rowCount], writes[i].Value)
		}
	}
	var shown [rowCount]atomic.Uint64
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for id := 0; !isDone.Load(); id = (id + 1) % rowCount {
				minPosition := shown[id].Load()
				row, _, err := replica.readRow(newKey(0, int64(id)))
				position := row.Version.Position
				if err != nil || position < minPosition || position > 0 && !bytes.Equal(row.Value, values[position-1]) {
					t.Errorf("row %d has version %s, value %.40q and error %v after position %d",
						id, row.Version, row.Value, err, minPosition)
					return
				}
				shown[id].CompareAndSwap(minPosition, position)
			}
		})
	}
	for i, write := range writes {
		if shown[i%rowCount].Store(replica.write(write).Version.Position); i%37 == 0 {
			replica.commitApplied()
		}
	}
	isDone.Store(true)
	readers.Wait()
}
