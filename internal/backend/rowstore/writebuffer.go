package rowstore

import (
	"bytes"
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
)

const (
	// A buffer is committed when it has maxCommitBytes or, for a shard, its share of allShardsCommitBytes.
	maxCommitBytes       = 2 << 20
	minCommitBytes       = 32 << 10
	allShardsCommitBytes = 16 << 20
	// Both sizes shrink in proportion to an Options.MemoryBytes below fullCommitBudgetBytes.
	fullCommitBudgetBytes = 384 << 20
	// maxBacklogFactor is how many times that size a buffer may reach while the previous one is being committed.
	maxBacklogFactor = 4
	// bufferedRowBytes is the memory of a buffered row besides its data.
	bufferedRowBytes = 80
)

// writeBuffer is the changes to the live layer of whole steps.
type writeBuffer struct {
	// batch has every change but those in rows, and takes effect before them.
	batch *pebble.Batch
	rows  rowBuffer
	// receipts has the batch's overflow receipts.
	receipts map[sessionKey]sessionEntry
}

// writeBuffers is a table's way into the live layer. Inserting into the memtable costs as much as the rest of a write,
// and each commit also carries the table's progress. So the holder of applyMutex collects many steps in active,
// while another goroutine commits sealed. A lookup tries the row cache, then the buffers, and then the layers.
type writeBuffers struct {
	engine                     *Engine
	group                      uint32
	commitBytes, retainedBytes int

	// mutex guards active, sealed and their indexes against readers that do not hold applyMutex.
	mutex          sync.Mutex
	active, sealed *writeBuffer
	// committed, unless nil, is closed when the commit of sealed has ended with commitErr.
	committed chan struct{}
	commitErr error
	// isDirty is set by any change since the last seal, and hasNewShards by one to State.Shards.
	isDirty, hasNewShards bool
	// highestKey, unless nil, is at or above every row key that is in a layer and not in a buffer.
	// It saves the lookup for an insert with an ascending key. Views share it, so it is never modified.
	highestKey []byte
	// highestDeltaKey is at or above every key that has a delta, and hasDeltas says whether there may be one.
	highestDeltaKey []byte
	hasDeltas       atomic.Bool

	patcher    rowPatcher
	key, delta []byte
}

func (b *writeBuffers) initialize(t *table) {
	options := &t.engine.options
	byteCount := min(t.scaleToShards(allShardsCommitBytes, 0), maxCommitBytes)
	byteCount = byteCount * min(options.MemoryBytes, fullCommitBudgetBytes) / fullCommitBudgetBytes
	b.engine, b.group, b.patcher.schema = t.engine, t.id, options.Schema
	b.commitBytes = 1 << (bits.Len64(uint64(max(byteCount, minCommitBytes))) - 1)
	// Only the total table keeps the capacity of a backlog: each of a node's many shards would keep it after one stall.
	if b.retainedBytes = 2 * b.commitBytes; t.id == routing.TotalGroup {
		b.retainedBytes *= 2
	}
	for _, buffer := range []**writeBuffer{&b.active, &b.sealed} {
		batch := t.engine.live.NewBatch(pebble.WithMaxRetainedSizeBytes(b.retainedBytes))
		*buffer = &writeBuffer{batch: batch, receipts: map[sessionKey]sessionEntry{}}
		(*buffer).rows.reset(0)
	}
}

// loadKeyBounds follows a change of the table's keys that bypassed the buffers, which must be empty.
func (b *writeBuffers) loadKeyBounds() (err error) {
	b.highestKey = nil
	b.highestDeltaKey, err = readLastKey(b.engine.live, getLiveSpan(deltaSpace, b.group))
	b.hasDeltas.Store(b.highestDeltaKey != nil)
	return err
}

// getHighestKey returns highestKey, which it finds in the layers after an open or an ingest.
func (b *writeBuffers) getHighestKey(generation uint32) ([]byte, error) {
	if b.highestKey == nil {
		highest, liveErr := readLastKey(b.engine.live, getLiveSpan(rowSpace, b.group))
		highestBase, baseErr := readLastKey(b.engine.base, getBaseSpan(b.group, generation))
		if err := errors.Join(liveErr, baseErr); err != nil {
			return nil, err
		}
		if bytes.Compare(highestBase, highest) > 0 {
			highest = highestBase
		}
		b.highestKey = append([]byte{}, highest...)
	}
	return b.highestKey, nil
}

// setKey and deleteKey add to the active batch. A batch that is not indexed returns no errors.
func (b *writeBuffers) setKey(space keySpace, key, value []byte) {
	b.key = appendLiveKey(b.key[:0], space, b.group, key)
	_ = b.active.batch.Set(b.key, value, nil)
}

func (b *writeBuffers) deleteKey(space keySpace, key []byte) {
	b.key = appendLiveKey(b.key[:0], space, b.group, key)
	_ = b.active.batch.Delete(b.key, nil)
}

func (b *writeBuffers) getBacklogBytes() int { return maxBacklogFactor * b.commitBytes }

func (b *writeBuffers) getActiveRow(key []byte) *bufferedRow {
	b.active.rows.compactData(2 * b.getBacklogBytes())
	row, hash := b.active.rows.findRow(key)
	if row != nil {
		return row
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.active.rows.addRow(key, hash)
}

// putRow replaces the row and its delta with stored.
func (b *writeBuffers) putRow(key, stored []byte) {
	row := b.getActiveRow(key)
	row.stored, row.delta = b.active.rows.appendBytes(stored), extent{}
	row.deletesDelta = bytes.Compare(key, b.highestDeltaKey) <= 0
}

// putDelta applies delta to an existing row. stored is the result, or empty if the caller does not have the row.
// The result may be far larger than delta, so it is buffered only if it replaces a whole row or the buffer has room.
func (b *writeBuffers) putDelta(key, delta, stored []byte) (err error) {
	row, rows := b.getActiveRow(key), &b.active.rows
	if row.stored.isEmpty() || !row.delta.isEmpty() {
		if b.delta, err = composeDeltas(b.delta[:0], rows.getBytes(row.delta), delta); err != nil {
			return err
		}
		if row.delta = rows.appendBytes(b.delta); bytes.Compare(key, b.highestDeltaKey) > 0 {
			b.highestDeltaKey = append(b.highestDeltaKey[:0], key...)
			b.hasDeltas.Store(true)
		}
		if len(rows.data)+max(len(stored), len(rows.getBytes(row.stored))) > b.getBacklogBytes() {
			row.stored = extent{}
			return nil
		}
	}
	if len(stored) == 0 {
		stored, err = b.patcher.applyDelta(rows.getBytes(row.stored), delta)
	}
	row.stored = rows.appendBytes(stored)
	return err
}

// deleteAllRows deletes every row, delta, tombstone and sample. The buffers must be drained before the next lookup.
func (b *writeBuffers) deleteAllRows() {
	for space := sampleSpace; space <= deltaSpace; space++ {
		span := getLiveSpan(space, b.group)
		_ = b.active.batch.DeleteRange(span.Start, span.End, nil)
	}
	// The keys stay, so that no concurrent reader takes an older row from the layers.
	for i, row := range b.active.rows.rows {
		b.active.rows.rows[i] = bufferedRow{key: row.key}
	}
}

// mayHaveKey reports whether the live layer may lack a change to the row with key. It does not need applyMutex.
func (b *writeBuffers) mayHaveKey(key []byte) bool {
	hash := xxh3.Hash(key)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, isActive := b.active.rows.indexes[hash]
	_, isSealed := b.sealed.rows.indexes[hash]
	return isActive || isSealed
}

// readRow sets entry.stored and entry.isLive if the buffers have the whole row.
// Otherwise it sets entry.delta to what the row in the layers may lack.
func (b *writeBuffers) readRow(entry *workingRow) (err error) {
	for _, buffer := range [...]*rowBuffer{&b.sealed.rows, &b.active.rows} {
		switch row, _ := buffer.findRow(entry.key); {
		case row == nil || err != nil:
		case !row.stored.isEmpty():
			entry.stored, entry.isLive = append(entry.stored[:0], buffer.getBytes(row.stored)...), true
		case entry.isLive:
			entry.stored, err = b.patcher.updateRow(entry.stored, buffer.getBytes(row.delta))
		case !row.delta.isEmpty():
			entry.delta, err = composeDeltas(nil, entry.delta, buffer.getBytes(row.delta))
		}
	}
	return err
}

func (b *writeBuffers) getActiveBytes() int {
	return b.active.batch.Len() + len(b.active.rows.data) + bufferedRowBytes*len(b.active.rows.rows)
}

// isFull reports whether a commit is due. journalBytes will be added to the active buffer.
func (b *writeBuffers) isFull(journalBytes int) bool {
	size := b.getActiveBytes() + journalBytes
	return size >= b.commitBytes && (!b.isCommitting() || size >= b.getBacklogBytes())
}

// isOverfull reports whether the current step must end with its current entry.
func (b *writeBuffers) isOverfull() bool { return b.getActiveBytes() >= 2*b.getBacklogBytes() }

func (b *writeBuffers) isCommitting() bool {
	select {
	case <-b.committed:
		return false
	default:
		return b.committed != nil
	}
}

// startCommit seals the active buffer and commits it in the background. It follows waitForCommit.
func (b *writeBuffers) startCommit() {
	b.mutex.Lock()
	b.active, b.sealed = b.sealed, b.active
	b.mutex.Unlock()
	b.committed, b.isDirty, b.hasNewShards = make(chan struct{}), false, false
	go func(sealed *writeBuffer, committed chan struct{}) {
		defer close(committed)
		// Pebble pools this batch, so that the tables share its memory.
		batch := b.engine.live.NewBatch(pebble.WithMaxRetainedSizeBytes(2 * maxCommitBytes))
		defer closeQuietly(batch)
		err := batch.Apply(sealed.batch, nil)
		if sealed.rows.writeToBatch(batch, b.group); err == nil {
			err = batch.Commit(pebble.NoSync)
		}
		b.commitErr = b.engine.fail(err)
	}(b.sealed, b.committed)
}

func (b *writeBuffers) waitForCommit() error {
	if b.committed == nil {
		return nil
	}
	if <-b.committed; b.commitErr != nil {
		return b.commitErr
	}
	b.committed = nil
	b.sealed.batch.Reset()
	clear(b.sealed.receipts)
	rows := &b.sealed.rows
	if highest := rows.getBytes(rows.highestKey); b.highestKey != nil && bytes.Compare(highest, b.highestKey) > 0 {
		b.highestKey = bytes.Clone(highest)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	rows.reset(b.retainedBytes)
	return nil
}
