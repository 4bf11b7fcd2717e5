package rowstore

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
)

// recordChange ends the hints and the collection of the row with key.
func (a *applier) recordChange(key []byte) {
	*a.hints.getSlot(key) = a.lastIndex
	delete(a.unchangedKeys, string(key))
}

// putRow stores a row or tombstone in the live layer. previous is the working set's entry for its key, or nil.
// patch, unless nil, makes row of the stored row, and is stored in its place.
// A new row is likely to be written again soon, so it always enters the row cache.
func (a *applier) putRow(row *change.Row, patch []byte, previous *workingRow, isNew bool) {
	stored := appendStoredRow(a.value[:0], row)
	a.value = stored
	a.recordChange(row.Key)
	switch {
	case !row.Deleted:
		a.buffers.updateSample(row)
		a.writtenCount, a.writtenBytes = a.writtenCount+1, a.writtenBytes+int64(len(row.Key)+len(row.Value))
	case mutation.Enabled(mutation.Tombstones):
		a.buffers.deleteKey(rowSpace, row.Key)
		a.checkStorage(a.engine.base.Delete(appendBaseKey(nil, a.id, a.generation, row.Key), pebble.NoSync))
		a.namespace, stored = a.engine.lastNamespace.Add(1), nil
	default:
		a.key = appendTombstoneKey(a.key[:0], a.id, row.Shard, row.Version, row.Key)
		a.buffers.setKey(tombstoneSpace, a.key[livePrefixBytes:], nil)
		a.tombstoneCount++
	}
	if patch == nil {
		a.buffers.putRow(row.Key, stored)
		a.unsweptCount++
	} else {
		a.delta = appendDelta(a.delta[:0], row.Version, patch)
		a.checkStorage(a.buffers.putDelta(row.Key, a.delta, stored))
	}
	switch {
	case stored == nil:
	case a.isFilling:
		a.engine.rowCache.Remove(a.namespace, row.Key)
	case isNew:
		a.engine.rowCache.Put(a.namespace, row.Key, stored)
	default:
		// The leader has just looked up the row of its own write.
		if previous == nil || !a.group.IsLeader() {
			a.engine.warmer.sampleKey(a.table, row.Key)
		}
		a.engine.rowCache.Offer(a.namespace, row.Key, stored)
	}
	if previous != nil {
		previous.stored, previous.isLive = append(previous.stored[:0], stored...), true
	}
}

// patchRow applies a stream's record whose value is a patch, without a lookup in the layers.
func (a *applier) patchRow(record *change.Record) error {
	key, patcher := record.Key, &a.patcher
	a.recordChange(key)
	a.delta = appendDelta(a.delta[:0], record.Version, record.Value)
	if previous := a.rows.find(key); previous != nil {
		if err := previous.applyDelta(patcher, a.delta); err != nil {
			return err
		}
	}
	a.value, _ = a.engine.rowCache.Get(a.value[:0], a.namespace, key)
	stored, err := patcher.applyDelta(a.value, a.delta)
	if err != nil {
		return err
	}
	// The buffer comes first: a reader that misses the cache must not find an older row than the cache has shown.
	if err = a.buffers.putDelta(key, a.delta, nil); len(stored) > 0 {
		a.engine.rowCache.Put(a.namespace, key, stored)
	} else if !a.isFilling {
		a.engine.warmer.addPatchedRow(a.table, key)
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
