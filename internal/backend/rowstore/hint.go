package rowstore

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// A write needs the row's current state, and reading that from the layers costs several times the rest of the write.
// So the leader reads a row that is not cached before it proposes the write, and the command carries the row as a hint.
// Apply then waits for no disk, and the followers read nothing. A replica uses a hint only if it can tell that the row
// has not changed since, so the result is the same with and without it.
const (
	// maxHintBytes is the row size above which replicating the row costs more than reading it.
	maxHintBytes = 8 << 10
	// writeSlotCount is the size of the total table's hintChecker. Each shard's gets a share of it.
	// It is above the writes that can be pending, so that a backlog does not invalidate the hints and slow the store further.
	writeSlotCount = 512 << 10
	// One hot shard can have the whole backlog. So after each resizeCheckCount hints its slots double, up to
	// the total table's count, if more than growRefusalCount were refused, and halve again below shrinkRefusalCount.
	resizeCheckCount   = 1024
	growRefusalCount   = 64
	shrinkRefusalCount = 4
)

// rowHint is a row as of index or later. The zero value is no hint.
// From deltaFormatVersion on, only the rowPart that its write needs is right.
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

	minSlotCount, maxSlotCount int
	// checkCount and refusalCount are since the last call of resize.
	checkCount, refusalCount int
}

func newHintChecker(t *table) hintChecker {
	maxSlotCount := min(writeSlotCount, t.engine.options.MemoryBytes>>11)
	slots := make([]uint64, t.scaleToShards(maxSlotCount, 256))
	return hintChecker{floor: t.appliedIndex, slots: slots, minSlotCount: len(slots), maxSlotCount: int(maxSlotCount)}
}

func (c *hintChecker) getSlot(key []byte) *uint64 {
	return &c.slots[xxh3.Hash(key)%uint64(len(c.slots))]
}

func (c *hintChecker) isCurrent(key []byte, hint *rowHint) bool {
	if hint.index == 0 || hint.index < c.floor {
		return false
	}
	isCurrent := hint.index >= *c.getSlot(key)
	if !isCurrent {
		c.refusalCount++
	}
	if c.checkCount++; c.checkCount == resizeCheckCount {
		c.resize()
	}
	return isCurrent
}

// resize lowers no key's bound: of 2n slots, i and i+n have the keys that slot i of n has.
func (c *hintChecker) resize() {
	switch count := len(c.slots); {
	case c.refusalCount > growRefusalCount && 2*count <= c.maxSlotCount:
		c.slots = slices.Repeat(c.slots, 2)
	case c.refusalCount < shrinkRefusalCount && count > c.minSlotCount:
		merged := make([]uint64, count/2)
		for i := range merged {
			merged[i] = max(c.slots[i], c.slots[i+count/2])
		}
		c.slots = merged
	}
	c.checkCount, c.refusalCount = 0, 0
}

// needsHint reports whether applying a write to key would probably read the layers.
func (t *table) needsHint(key []byte) bool {
	current := t.view.Load()
	return t.group.IsLeader() && bytes.Compare(key, current.highestKey) <= 0 && current.getMeanRowBytes() <= maxHintBytes &&
		!t.engine.rowCache.Has(current.namespace, key)
}

// submitWithHint submits the write once a worker has read its row, or at once if that is not needed.
func (w *pendingWrite) submitWithHint() {
	if !w.table.needsHint(w.key) {
		w.submit()
	} else if err := w.table.engine.hintQueue.addWrite(w); err != nil {
		w.reply(nil, err)
	}
}

// submitWithHints submits writes, which are in key order, each with a hint if its row is only in the layers.
func (t *table) submitWithHints(writes []*pendingWrite) {
	t.layerMutex.RLock()
	defer t.layerMutex.RUnlock()
	// A change through the view's index is in a write buffer now, or else in the layers when the lookup opens.
	current, isOpen := t.view.Load(), !t.isClosed.Load() && t.engine.getFatalError() == nil
	writes = slices.DeleteFunc(writes, func(w *pendingWrite) bool {
		// The row may be cached by now, or the leadership lost.
		needsHint := isOpen && t.needsHint(w.key) && !t.buffers.mayHaveKey(w.key)
		if !needsHint {
			w.submit()
		}
		return !needsHint
	})
	if len(writes) == 0 {
		return
	}
	lookup, err := t.openLookup(&current.progress, len(writes) > 1)
	if err == nil {
		defer lookup.close()
	}
	buffer := bufferPool.Get().(*wire.Writer)
	defer bufferPool.Put(buffer)
	for _, w := range writes {
		entry := workingRow{key: w.key, stored: buffer.Buffer}
		if current.writesDeltas {
			entry.part = w.neededPart
		}
		if err == nil {
			err = lookup.readRow(&entry)
		}
		if buffer.Buffer = entry.stored; t.engine.fail(err) != nil || len(entry.stored) > maxHintBytes {
			w.submit()
		} else {
			w.submitHinted(&rowHint{index: current.appliedIndex, stored: entry.stored, isLive: entry.isLive})
		}
	}
}
