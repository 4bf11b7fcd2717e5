package rowstore

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Each replica deletes garbage by itself, in an order that no crash can expose. A base row is deleted only when the live
// key that hides it is durable, and a tombstone only when the floor and the deletion of its base row are durable.
const (
	// maxCollectedCount bounds the memory of one round of tombstone collection.
	maxCollectedCount = 128 << 10
	// collectionStepCount is how many keys are deleted per hold of applyMutex.
	collectionStepCount = 1024
	// sweepRate is the live keys per second that a node checks for superseded base rows.
	sweepRate = 20_000
)

// collector deletes a table's garbage. It belongs to the goroutine of collectGarbage.
type collector struct {
	*table
	// oldestGeneration is the lowest that may have base rows.
	oldestGeneration uint32
	// collected is the durable progress below whose floors no tombstone is left.
	collected *progress
	// sweepKey is the row key at which a sweep continues, or nil if none runs.
	sweepKey []byte
}

// collection is the tombstones of one table that one round deletes.
type collection struct {
	collector *collector
	namespace uint64
	// labeledKeys is keys of tombstoneSpace without their prefix.
	labeledKeys [][]byte
}

// collectGarbage runs one round of every kind of collection.
func (e *Engine) collectGarbage(ctx context.Context) error {
	e.baseDeletionMutex.Lock()
	defer e.baseDeletionMutex.Unlock()
	tables := e.listTables()
	var collections []collection
	remainingCount, hasSwept := e.options.maxCollectedCount, false
	if e.ingester.isCopyRunning() {
		// A file of deletions spans the ranges that are still missing. Later chunks would then
		// enter the base layer above it, and be compacted again and again.
		remainingCount, hasSwept = 0, true
	}
	for _, t := range tables {
		c, current := &t.collector, t.view.Load()
		found, err := c.findTombstones(current, remainingCount)
		err = errors.Join(err, c.deleteOldGenerations(current), c.deleteBaseRows(current, found, tombstoneLabelBytes))
		if !hasSwept && err == nil {
			hasSwept, err = c.sweepBaseRows(current)
		}
		if err != nil || ctx.Err() != nil {
			return err
		}
		if remainingCount -= len(found); len(found) > 0 {
			collections = append(collections, collection{c, current.namespace, found})
		}
	}
	if len(collections) == 0 {
		return nil
	}
	if err := e.flush(e.base); err != nil {
		return err
	}
	for _, c := range collections {
		for step := range slices.Chunk(c.labeledKeys, collectionStepCount) {
			if err := c.collector.deleteTombstones(c.namespace, step); err != nil || ctx.Err() != nil {
				return err
			}
		}
	}
	return nil
}

// runIfUnchanged calls run under applyMutex, unless the table was closed, reset or restored since namespace.
func (c *collector) runIfUnchanged(namespace uint64, run func() error) error {
	err := c.runExclusively(func() error {
		if c.namespace != namespace {
			return nil
		}
		return run()
	})
	if failure.Is(err, failure.Unavailable) {
		return nil
	}
	return err
}

// deleteBaseKeys commits deletions to the base layer, once the lookups that began before the call have ended.
func (c *collector) deleteBaseKeys(namespace uint64, batch *pebble.Batch) error {
	return c.runIfUnchanged(namespace, func() error {
		c.layerMutex.Lock()
		defer c.layerMutex.Unlock()
		return batch.Commit(pebble.NoSync)
	})
}

func (c *collector) deleteOldGenerations(current *view) error {
	if c.oldestGeneration >= current.generation {
		return nil
	}
	if c.durable.Load().generation < current.generation {
		c.RequestFlush()
		return nil
	}
	c.oldestGeneration = current.generation
	batch := c.engine.base.NewBatch()
	defer closeQuietly(batch)
	_ = batch.DeleteRange(getAllBaseSpan(c.id).Start, getBaseSpan(c.id, current.generation).Start, nil)
	return errors.Join(c.deleteBaseKeys(current.namespace, batch), c.engine.flush(c.engine.base))
}

// findTombstones returns up to limit labeled keys of tombstones at or below the durable floors.
func (c *collector) findTombstones(current *view, limit int) (found [][]byte, err error) {
	durable := c.durable.Load()
	// A view from before the durable floor may predate the chunk with a tombstone's base row, which would then stay.
	if current.tombstoneCount <= 0 || limit <= 0 || current.appliedIndex < durable.appliedIndex {
		return nil, nil
	}
	if !hasEqualFloors(durable, &current.progress) {
		c.RequestFlush()
	}
	if durable.generation != current.generation || durable == c.collected {
		return nil, nil
	}
	// The previous round's deletions must be visible, or they would be counted again.
	c.commitApplied()
	for _, shard := range durable.state.Shards {
		end := change.Version{Epoch: shard.Floor.Epoch, Position: shard.Floor.Position + 1}
		span := pebble.KeyRange{Start: appendTombstoneKey(nil, c.id, shard.Shard, change.Version{}, nil), End: appendTombstoneKey(nil, c.id, shard.Shard, end, nil)}
		err = visitSpan(c.engine.live, span, func(iterator *pebble.Iterator) (bool, error) {
			found = append(found, bytes.Clone(iterator.Key()[livePrefixBytes:]))
			return len(found) < limit, nil
		})
		if err != nil || len(found) == limit {
			return found, err
		}
	}
	c.collected = durable
	return found, nil
}

func hasEqualFloors(a, b *progress) bool {
	return slices.EqualFunc(a.state.Shards, b.state.Shards, func(x, y change.ShardState) bool { return x.Floor == y.Floor })
}

// deleteBaseRows deletes the base rows of keys, each of which follows labelBytes and has a durable live key.
func (c *collector) deleteBaseRows(current *view, keys [][]byte, labelBytes int) error {
	if current.baseRowCount == 0 {
		return nil
	}
	var baseKey []byte
	for step := range slices.Chunk(keys, collectionStepCount) {
		batch := c.engine.base.NewBatch()
		for _, key := range step {
			baseKey = appendBaseKey(baseKey[:0], c.id, current.generation, key[labelBytes:])
			_ = batch.Delete(baseKey, nil)
		}
		if err := errors.Join(c.deleteBaseKeys(current.namespace, batch), batch.Close()); err != nil {
			return err
		}
	}
	return nil
}

// deleteTombstones deletes each of the tombstones that no later change has replaced.
// It looks them up without applyMutex, while putRow removes from unchangedKeys the keys that are written meanwhile.
func (c *collector) deleteTombstones(namespace uint64, labeledKeys [][]byte) error {
	unchanged := make(map[string]struct{}, len(labeledKeys))
	for _, labeled := range labeledKeys {
		unchanged[string(labeled[tombstoneLabelBytes:])] = struct{}{}
	}
	_ = c.runIfUnchanged(namespace, func() error {
		c.applier.unchangedKeys = unchanged
		return nil
	})
	c.commitApplied()
	var current [][]byte
	var key, stored []byte
	for _, labeled := range labeledKeys {
		row := change.Row{Key: labeled[tombstoneLabelBytes:]}
		key = appendLiveKey(key[:0], rowSpace, c.id, row.Key)
		var err error
		stored, _, err = readValue(c.engine.live, stored[:0], key)
		if err = errors.Join(err, decodeStoredRow(stored, &row)); err != nil {
			return err
		}
		if key = appendTombstoneKey(key[:0], c.id, row.Shard, row.Version, row.Key); row.Deleted && bytes.Equal(key[livePrefixBytes:], labeled) {
			current = append(current, row.Key)
		}
	}
	return c.runIfUnchanged(namespace, func() error {
		for _, key := range current {
			// A generated row cannot be deleted from the base layer, so its tombstone stays.
			if _, isUnchanged := unchanged[string(key)]; !isUnchanged || hasGeneratedRows(c.id, c.generation) {
				continue
			}
			// A row of more than four times the mean size may stay in the sample.
			if c.buffers.deleteKey(rowSpace, key); int64(getSampleThreshold(key)) < 4*c.getMeanRowBytes() {
				c.buffers.deleteKey(sampleSpace, key)
			}
		}
		for _, labeled := range labeledKeys {
			c.buffers.deleteKey(tombstoneSpace, labeled)
		}
		c.tombstoneCount -= int64(len(labeledKeys))
		c.engine.metrics.collectedTombstones.Add(float64(len(labeledKeys)))
		c.applier.unchangedKeys, c.buffers.isDirty = nil, true
		c.publish()
		return c.commitIfFull()
	})
}
