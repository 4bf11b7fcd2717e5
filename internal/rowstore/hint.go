package rowstore

import (
	"bytes"
	"context"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/wire"
)

// A write needs the row's current state, and reading that from the layers costs several times the rest of the write.
// So the leader reads a row that is not cached before it proposes the write, and the command carries the row as a hint.
// Apply then waits for no disk, and the followers read nothing. A replica uses a hint only if it can tell that the row
// has not changed since, so the result is the same with and without it.
const (
	// maxHintBytes is the row size above which replicating the row costs more than reading it.
	maxHintBytes = 8 << 10
	// hintWorkerCount is the concurrent reads, which a disk needs more of than the page cache.
	hintWorkerCount = 16
	// A write gets no hint if maxQueuedHints are waiting.
	maxQueuedHints = 1024
	// writeSlotCount is the size of the total table's hintChecker. Each shard's gets a share of it.
	// It is above the writes that can be pending, so that a backlog does not invalidate the hints and slow the store further.
	writeSlotCount = 512 << 10
)

// rowHint is a row as of index or later. The zero value is no hint.
type rowHint struct {
	index  uint64
	stored []byte
	isLive bool
}

func (h *rowHint) Encode(out *wire.Writer) {
	if out.Uvarint(h.index); h.index != 0 {
		out.Bool(h.isLive)
		out.Bytes(h.stored)
	}
}

func (h *rowHint) Decode(in *wire.Reader) {
	if h.index = in.Uvarint(); h.index != 0 {
		h.isLive, h.stored = in.Bool(), in.Bytes()
	}
}

// hintChecker bounds the index of each row's last change from above.
type hintChecker struct {
	// floor is the bound for all rows, and slots has a further one for each hash of a key.
	floor uint64
	slots []uint64
}

func (c *hintChecker) getSlot(key []byte) *uint64 {
	return &c.slots[xxh3.Hash(key)%uint64(len(c.slots))]
}

func (c *hintChecker) isCurrent(key []byte, hint *rowHint) bool {
	return hint.index != 0 && hint.index >= c.floor && hint.index >= *c.getSlot(key)
}

// needsHint reports whether applying a write to key would probably read the layers.
func (t *table) needsHint(key []byte) bool {
	current := t.view.Load()
	return t.group.IsLeader() && bytes.Compare(key, current.highestKey) <= 0 && current.getMeanRowBytes() <= maxHintBytes &&
		!t.engine.rowCache.Has(current.namespace, key)
}

// submitWithHint submits the write once a worker has read its row, or at once if that is not needed.
func (w *pendingWrite) submitWithHint() {
	if w.table.needsHint(w.key) {
		select {
		case w.table.engine.hintQueue <- w:
			return
		default:
		}
	}
	w.submit()
}

func (e *Engine) runHintWorker(ctx context.Context) {
	var buffer []byte
	for {
		select {
		case <-ctx.Done():
			return
		case w := <-e.hintQueue:
			stored, isLive, current, err := w.table.readUnbuffered(buffer[:0], w.key)
			if current == nil || err != nil || len(stored) > maxHintBytes {
				w.submit()
				continue
			}
			buffer = stored
			w.submitHinted(&rowHint{index: current.appliedIndex, stored: stored, isLive: isLive})
		}
	}
}
