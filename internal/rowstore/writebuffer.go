package rowstore

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/wire"
)

// Inserting into the memtable costs as much as the rest of a write, and each batch also carries the table's progress.
// So a batch collects many Apply calls, and another goroutine commits it. Until then its rows are served from the row
// cache. A lookup that misses the cache checks whether the key is buffered, and if so waits for the commit.
const (
	// A batch is committed when it has maxCommitBytes or, for a shard, its share of allShardsCommitBytes.
	maxCommitBytes       = 2 << 20
	minCommitBytes       = 32 << 10
	allShardsCommitBytes = 16 << 20
	// maxBacklogFactor is how many times that size a batch may reach while the previous one is being committed.
	maxBacklogFactor = 4
)

// writeBuffer is the changes to the live layer of whole Apply calls.
type writeBuffer struct {
	batch *pebble.Batch
	// keyHashes has the hash of each row key in the batch, and receipts has its overflow receipts.
	keyHashes  map[uint64]struct{}
	receipts   map[sessionKey]sessionEntry
	highestKey []byte
}

// writeBuffers is a table's two buffers. The holder of applyMutex fills active, while sealed is committed or idle.
type writeBuffers struct {
	// mutex guards active, sealed and their keyHashes against readers that do not hold applyMutex.
	mutex          sync.Mutex
	active, sealed *writeBuffer
	// committed receives the result of the commit of sealed, if isCommitting.
	committed    chan error
	isCommitting bool
	// isDirty is set by any change since the last seal, and hasNewShards by one to State.Shards.
	isDirty, hasNewShards bool
	// highestKey, unless nil, is at or above every row key that is in a layer and not in a buffer.
	// It saves the lookup for an insert with an ascending key.
	highestKey []byte
}

func (t *table) createBuffers() {
	b := &t.buffers
	for _, buffer := range []**writeBuffer{&b.active, &b.sealed} {
		batch := t.engine.live.NewBatch(pebble.WithMaxRetainedSizeBytes(4 * t.getCommitBytes()))
		*buffer = &writeBuffer{batch: batch, keyHashes: map[uint64]struct{}{}, receipts: map[sessionKey]sessionEntry{}}
	}
	b.committed = make(chan error, 1)
}

func (t *table) getCommitBytes() int {
	return int(min(t.scaleToShards(allShardsCommitBytes, minCommitBytes), maxCommitBytes))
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

func (b *writeBuffers) addKey(key []byte) {
	if bytes.Compare(key, b.active.highestKey) > 0 {
		b.active.highestKey = append(b.active.highestKey[:0], key...)
	}
	hash := xxh3.Hash(key)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.active.keyHashes[hash] = struct{}{}
}

// mayHaveKey reports whether the live layer may lack a change to the row with key.
func (b *writeBuffers) mayHaveKey(key []byte) bool {
	hash := xxh3.Hash(key)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, isActive := b.active.keyHashes[hash]
	_, isSealed := b.sealed.keyHashes[hash]
	return isActive || isSealed
}

// commitIfFull starts to commit the active buffer if that is worth it. Like the next functions, it runs between commands.
func (t *table) commitIfFull() error {
	b := &t.buffers
	size := b.active.batch.Len() + len(t.sessions.journal.Buffer)
	if size < t.getCommitBytes() || b.isCommitting && len(b.committed) == 0 && size < maxBacklogFactor*t.getCommitBytes() {
		return nil
	}
	if err := t.sealBuffer(); err != nil {
		return err
	}
	b.isCommitting = true
	go func(batch *pebble.Batch) { b.committed <- commitSorted(t.engine.live, batch) }(b.sealed.batch)
	return nil
}

// drainBuffers brings the live layer up to date.
func (t *table) drainBuffers() error {
	b := &t.buffers
	if b.isDirty {
		if err := t.sealBuffer(); err != nil {
			return err
		}
		b.isCommitting = true
		b.committed <- commitSorted(t.engine.live, b.sealed.batch)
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
	if !b.isCommitting {
		return nil
	}
	b.isCommitting = false
	if err := <-b.committed; err != nil {
		return t.engine.fail(err)
	}
	b.sealed.batch.Reset()
	clear(b.sealed.receipts)
	if b.highestKey != nil && bytes.Compare(b.sealed.highestKey, b.highestKey) > 0 {
		b.highestKey = append(b.highestKey[:0], b.sealed.highestKey...)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	clear(b.sealed.keyHashes)
	return nil
}

// runDrained is runExclusively with the live layer up to date, so that iterators are in step with the view.
func (t *table) runDrained(run func() error) error {
	return t.runExclusively(func() error {
		if err := t.drainBuffers(); err != nil {
			return err
		}
		return run()
	})
}

// drainIfOpen is drainBuffers for a caller that does not hold applyMutex. A failure stops the engine.
func (t *table) drainIfOpen() { _ = t.runExclusively(t.drainBuffers) }
