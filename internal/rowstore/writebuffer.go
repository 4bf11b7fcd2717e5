package rowstore

import (
	"bytes"
	"math/bits"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/routing"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// Inserting into the memtable costs as much as the rest of a write, and each batch also carries the table's progress.
// So a batch collects many Apply calls, and another goroutine commits it. So a lookup tries the row cache,
// then the buffers, and then the layers.
const (
	// A batch is committed when it has maxCommitBytes or, for a shard, its share of allShardsCommitBytes.
	maxCommitBytes       = 2 << 20
	minCommitBytes       = 32 << 10
	allShardsCommitBytes = 16 << 20
	// Both sizes shrink in proportion to an Options.MemoryBytes below fullCommitBudgetBytes.
	fullCommitBudgetBytes = 384 << 20
	// maxBacklogFactor is how many times that size a batch may reach while the previous one is being committed.
	maxBacklogFactor = 4
)

// writeBuffer is the changes to the live layer of whole Apply calls.
type writeBuffer struct {
	batch *pebble.Batch
	// offsets maps the hash of each row key to its last operation in the batch, and receipts has its overflow receipts.
	offsets    map[uint64]int
	receipts   map[sessionKey]sessionEntry
	highestKey []byte
}

// writeBuffers is a table's two buffers. The holder of applyMutex fills active, while sealed is committed or idle.
type writeBuffers struct {
	// mutex guards active, sealed and their offsets against readers that do not hold applyMutex.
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
}

func (t *table) createBuffers() {
	b := &t.buffers
	// A batch doubles its capacity, so one that is committed on time has twice the commit size. Only the total table
	// keeps the capacity of a backlog: on a node with many shards, each would keep it after the first stall.
	retainedBytes := 2 * t.getCommitBytes()
	if t.id == routing.TotalGroup {
		retainedBytes *= 2
	}
	for _, buffer := range []**writeBuffer{&b.active, &b.sealed} {
		batch := t.engine.live.NewBatch(pebble.WithMaxRetainedSizeBytes(retainedBytes))
		*buffer = &writeBuffer{batch: batch, offsets: map[uint64]int{}, receipts: map[sessionKey]sessionEntry{}}
	}
}

func (t *table) getCommitBytes() int {
	// The sizes are powers of two, like the capacities of a batch.
	byteCount := min(t.scaleToShards(allShardsCommitBytes, 0), maxCommitBytes)
	byteCount = byteCount * min(t.engine.options.MemoryBytes, fullCommitBudgetBytes) / fullCommitBudgetBytes
	return 1 << (bits.Len64(uint64(max(byteCount, minCommitBytes))) - 1)
}

// setKey and deleteKey add to the active batch. A batch that is not indexed returns no errors.
func (t *table) setKey(space keySpace, key, value []byte) {
	t.scratch.key = appendLiveKey(t.scratch.key[:0], space, t.id, key)
	_ = t.buffers.active.batch.Set(t.scratch.key, value, nil)
}

func (t *table) deleteKey(space keySpace, key []byte) {
	t.scratch.key = appendLiveKey(t.scratch.key[:0], space, t.id, key)
	_ = t.buffers.active.batch.Delete(t.scratch.key, nil)
}

// addKey notes that the next operation in the active batch is on the row with key.
func (b *writeBuffers) addKey(key []byte) {
	if bytes.Compare(key, b.active.highestKey) > 0 {
		b.active.highestKey = append(b.active.highestKey[:0], key...)
	}
	hash, offset := xxh3.Hash(key), max(b.active.batch.Len(), batchrepr.HeaderLen)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.active.offsets[hash] = offset
}

// mayHaveKey reports whether the live layer may lack a change to the row with key. It does not need applyMutex.
func (b *writeBuffers) mayHaveKey(key []byte) bool {
	hash := xxh3.Hash(key)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, isActive := b.active.offsets[hash]
	_, isSealed := b.sealed.offsets[hash]
	return isActive || isSealed
}

// readBuffered appends the stored row of key to dst. If it reports none, the layers are up to date for that key.
func (t *table) readBuffered(dst, key []byte) ([]byte, bool, error) {
	hash := xxh3.Hash(key)
	for _, buffer := range [...]*writeBuffer{t.buffers.active, t.buffers.sealed} {
		if offset, found := buffer.offsets[hash]; found {
			reader := batchrepr.Reader(buffer.batch.Repr()[offset:])
			kind, liveKey, stored, _, err := reader.Next()
			if err == nil && kind == pebble.InternalKeyKindSet && bytes.Equal(liveKey[livePrefixBytes:], key) {
				return append(dst, stored...), true, nil
			}
			// Another key has the same hash.
			return dst, false, t.drainBuffers()
		}
	}
	return dst, false, nil
}

// commitIfFull starts to commit the active buffer if that is worth it. Like the next functions, it runs between commands.
func (t *table) commitIfFull() error {
	b := &t.buffers
	size := b.active.batch.Len() + len(t.sessions.journal.Buffer)
	if size < t.getCommitBytes() || b.isCommitting() && size < maxBacklogFactor*t.getCommitBytes() {
		return nil
	}
	return t.startCommit()
}

func (b *writeBuffers) isCommitting() bool {
	select {
	case <-b.committed:
		return false
	default:
		return b.committed != nil
	}
}

func (t *table) startCommit() error {
	if err := t.sealBuffer(); err != nil {
		return err
	}
	b := &t.buffers
	b.committed = make(chan struct{})
	go func(batch *pebble.Batch, committed chan struct{}) {
		b.commitErr = t.engine.fail(commitSorted(t.engine.live, batch))
		close(committed)
	}(b.sealed.batch, b.committed)
	return nil
}

// drainBuffers brings the live layer up to date.
func (t *table) drainBuffers() error {
	if t.buffers.isDirty {
		if err := t.startCommit(); err != nil {
			return err
		}
	}
	return t.waitForCommit()
}

// sealBuffer adds the progress to the active buffer, and swaps the buffers.
func (t *table) sealBuffer() error {
	if err := t.waitForCommit(); err != nil {
		return err
	}
	b := &t.buffers
	t.journalReceipts()
	out := wire.Writer{Buffer: t.scratch.value[:0]}
	if b.hasNewShards {
		wire.EncodeList(&out, t.state.Shards)
		t.setKey(shardSpace, nil, out.Buffer)
		out.Buffer = out.Buffer[:0]
	}
	t.Encode(&out)
	t.setKey(progressSpace, nil, out.Buffer)
	t.scratch.value, b.isDirty, b.hasNewShards = out.Buffer, false, false
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.active, b.sealed = b.sealed, b.active
	return nil
}

func (t *table) waitForCommit() error {
	b := &t.buffers
	if b.committed == nil {
		return nil
	}
	if <-b.committed; b.commitErr != nil {
		return b.commitErr
	}
	b.committed = nil
	b.sealed.batch.Reset()
	clear(b.sealed.receipts)
	if b.highestKey != nil && bytes.Compare(b.sealed.highestKey, b.highestKey) > 0 {
		b.highestKey = bytes.Clone(b.sealed.highestKey)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	clear(b.sealed.offsets)
	return nil
}

// runDrained is runExclusively with the live layer up to date, so that a snapshot is in step with the view.
func (t *table) runDrained(run func() error) error {
	// Writes then wait only for the commit of what arrives meanwhile.
	t.commitApplied()
	return t.runExclusively(func() error {
		if err := t.drainBuffers(); err != nil {
			return err
		}
		return run()
	})
}

// commitApplied returns when the live layer has everything that was applied before the call, or the table is closed or has
// failed. The caller does not hold applyMutex, so Apply continues meanwhile.
func (t *table) commitApplied() {
	b := &t.buffers
	var committed chan struct{}
	// The first pass waits for a commit that is running, which startCommit would do under the mutex.
	for _, startsCommit := range []bool{false, true} {
		err := t.runExclusively(func() (err error) {
			if startsCommit && b.isDirty && (b.committed == committed || !b.isCommitting()) {
				err = t.startCommit()
			}
			committed = b.committed
			return err
		})
		if err == nil && committed != nil {
			<-committed
		}
	}
}
