package rowstore

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/mutation"
)

// recordChange ends the hints and the collection of the row with key.
func (t *table) recordChange(key []byte) {
	*t.hints.getSlot(key) = t.scratch.lastIndex
	delete(t.unchangedKeys, string(key))
}

// putRow stores a row or tombstone in the live layer. previous is the working set's entry for its key, or nil.
// patch, unless nil, makes row of the stored row, and is stored in its place.
// A new row is likely to be written again soon, so it always enters the row cache.
func (t *table) putRow(row *change.Row, patch []byte, previous *workingRow, isNew bool) {
	stored := appendStoredRow(t.scratch.value[:0], row)
	t.scratch.value = stored
	t.recordChange(row.Key)
	switch {
	case !row.Deleted:
		t.buffers.updateSample(row)
		t.writtenCount, t.writtenBytes = t.writtenCount+1, t.writtenBytes+int64(len(row.Key)+len(row.Value))
	case mutation.Enabled(mutation.Tombstones):
		t.buffers.deleteKey(rowSpace, row.Key)
		t.checkStorage(t.engine.base.Delete(appendBaseKey(nil, t.id, t.generation, row.Key), pebble.NoSync))
		t.namespace, stored = t.engine.lastNamespace.Add(1), nil
	default:
		t.scratch.key = appendTombstoneKey(t.scratch.key[:0], t.id, row.Shard, row.Version, row.Key)
		t.buffers.setKey(tombstoneSpace, t.scratch.key[livePrefixBytes:], nil)
		t.tombstoneCount++
	}
	if patch == nil {
		t.buffers.putRow(row.Key, stored)
		t.unsweptCount++
	} else {
		t.scratch.delta = appendDelta(t.scratch.delta[:0], row.Version, patch)
		t.checkStorage(t.buffers.putDelta(row.Key, t.scratch.delta, stored))
	}
	switch {
	case stored == nil:
	case t.scratch.isFilling:
		t.engine.rowCache.Remove(t.namespace, row.Key)
	case isNew:
		t.engine.rowCache.Put(t.namespace, row.Key, stored)
	default:
		t.engine.warmer.sampleKey(t, row.Key)
		t.engine.rowCache.Offer(t.namespace, row.Key, stored)
	}
	if previous != nil {
		previous.stored, previous.isLive = append(previous.stored[:0], stored...), true
	}
}

// patchRow applies a stream's record whose value is a patch, without a lookup in the layers.
func (t *table) patchRow(record *change.Record) error {
	key, patcher := record.Key, &t.scratch.patcher
	t.recordChange(key)
	t.scratch.delta = appendDelta(t.scratch.delta[:0], record.Version, record.Value)
	if previous := t.rows.find(key); previous != nil {
		if err := previous.applyDelta(patcher, t.scratch.delta); err != nil {
			return err
		}
	}
	t.scratch.value, _ = t.engine.rowCache.Get(t.scratch.value[:0], t.namespace, key)
	stored, err := patcher.applyDelta(t.scratch.value, t.scratch.delta)
	if err != nil {
		return err
	}
	// The buffer comes first: a reader that misses the cache must not find an older row than the cache has shown.
	if err = t.buffers.putDelta(key, t.scratch.delta, nil); len(stored) > 0 {
		t.engine.rowCache.Put(t.namespace, key, stored)
	} else if !t.scratch.isFilling {
		t.engine.warmer.addPatchedRow(t, key)
	}
	return err
}

// countOutcome adjusts the row count for a write's outcome.
func (e *estimates) countOutcome(outcome change.Outcome) {
	switch outcome {
	case change.OutcomeCreated:
		e.rowCount++
	case change.OutcomeDeleted:
		e.rowCount--
	}
}
