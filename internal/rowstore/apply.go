package rowstore

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/minio/minlz"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/mutation"
	"github.com/tablesplit/tablesplit/internal/replication"
	"github.com/tablesplit/tablesplit/internal/routing"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// applyScratch is the buffers that one Apply call after another reuses.
type applyScratch struct {
	key, value, patched []byte
	records             []change.Record
	// results holds the results of the current call. The proposers keep them, so it is only ever appended to.
	results wire.Writer
	// lastIndex is that of the current call.
	lastIndex uint64
	// isFilling means that the table is a shard whose copy is not complete. It will not evaluate writes soon, so it caches no row.
	isFilling bool
	// err is the first storage error of the current call.
	err error
}

// Apply implements replication.StateMachine. Its changes go into one batch, so that a flush never contains part of an entry.
func (t *table) Apply(commands []replication.Command, lastIndex uint64) error {
	t.applyMutex.Lock()
	defer t.applyMutex.Unlock()
	if err := t.engine.getFatalError(); err != nil {
		return err
	}
	start := time.Now()
	t.scratch.lastIndex, t.scratch.isFilling = lastIndex, t.id != routing.TotalGroup && !t.state.IsComplete()
	t.prefetchRows(commands)
	t.checkStorage(t.prefetchReceipts())
	for i := 0; i < len(commands) && t.scratch.err == nil; i++ {
		commands[i].Result, commands[i].Err = t.applyCommand(&commands[i])
	}
	t.rows.reset()
	if t.scratch.err == nil {
		t.checkStorage(t.finishApply(lastIndex))
	}
	t.engine.metrics.applySeconds.Observe(time.Since(start).Seconds())
	if t.scratch.err != nil {
		return t.engine.fail(fmt.Errorf("apply through index %d of %s: %w", lastIndex, routing.FormatGroup(t.id), t.scratch.err))
	}
	return nil
}

func (t *table) finishApply(lastIndex uint64) error {
	t.appliedIndex, t.buffers.isDirty = lastIndex, true
	previous := t.view.Load()
	if previous.state.Head != t.state.Head {
		t.log.Publish()
	}
	if previous.namespace != t.namespace {
		// A reader must see the removal of the rows and the new view together.
		t.layerMutex.Lock()
		defer t.layerMutex.Unlock()
		t.buffers.hasNewShards = true
		if err := t.drainBuffers(); err != nil {
			return err
		}
	}
	t.publish()
	return t.commitIfFull()
}

// checkStorage makes the current Apply call fail if err is not nil.
func (t *table) checkStorage(err error) {
	if t.scratch.err == nil {
		t.scratch.err = err
	}
}

// applyCommand returns the command's own outcome. Storage errors go to checkStorage.
func (t *table) applyCommand(command *replication.Command) ([]byte, error) {
	if len(command.Data) == 0 {
		return nil, failure.New(failure.Invalid, "the command is empty")
	}
	body := command.Data[1:]
	switch kind := commandKind(command.Data[0]); kind {
	case commandWrite:
		return t.applyWrite(body)
	case commandWriteBatch:
		return decodeAndApply(body, t.applyWriteBatch)
	case commandBatch:
		return t.applyBatch(body)
	case commandCompressedBatch:
		return t.applyCompressedBatch(body)
	case commandJoin:
		return decodeAndApply(body, func(join *change.Join) ([]byte, error) {
			result, err := t.state.ApplyJoin(join)
			return wire.Marshal(&result), err
		})
	case commandChunk:
		return decodeAndApply(body, func(chunk *chunkCommand) ([]byte, error) { return nil, t.applyChunk(chunk, command.AttachmentPath) })
	case commandPatch:
		return decodeAndApply(body, t.applyPatch)
	case commandReset:
		return decodeAndApply(body, t.applyReset)
	case commandReceipts:
		return decodeAndApply(body, t.applyReceipts)
	case commandHandoff:
		return decodeAndApply(body, t.applyHandoff)
	case commandRelease:
		return decodeAndApply(body, t.applyRelease)
	case commandHold:
		return decodeAndApply(body, func(position *number) ([]byte, error) {
			t.hold = uint64(*position)
			return nil, nil
		})
	case commandRaiseFloors:
		return decodeAndApply(body, t.applyRaiseFloors)
	case commandRotateReceipts:
		return decodeAndApply(body, t.applyRotateReceipts)
	default:
		// Skipping a command that a newer replica applied would make the replicas diverge.
		t.checkStorage(fmt.Errorf("command kind %d is unknown in format %d", kind, formatVersion))
		return nil, nil
	}
}

func decodeAndApply[T any, P messagePointer[T]](body []byte, apply func(P) ([]byte, error)) ([]byte, error) {
	message := P(new(T))
	if err := wire.Unmarshal(body, message); err != nil {
		return nil, err
	}
	return apply(message)
}

// startResult returns a Writer for a result of up to 32 bytes, which needs no allocation of its own.
func (t *table) startResult() *wire.Writer {
	results := &t.scratch.results
	if results.Buffer = results.Buffer[len(results.Buffer):]; cap(results.Buffer) < 32 {
		results.Buffer = make([]byte, 0, 4096)
	}
	return results
}

// putRow stores a row or tombstone in the live layer. previous is the working set's entry for its key, or nil.
// A new row is likely to be written again soon, so it always enters the row cache.
func (t *table) putRow(row *change.Row, previous *workingRow, isNew bool) {
	stored := appendStoredRow(t.scratch.value[:0], row)
	t.scratch.value = stored
	t.unsweptCount++
	*t.hints.getSlot(row.Key) = t.scratch.lastIndex
	t.buffers.addKey(row.Key)
	delete(t.unchangedKeys, string(row.Key))
	switch {
	case !row.Deleted:
		t.setKey(rowSpace, row.Key, stored)
		t.updateSample(row)
		t.writtenCount, t.writtenBytes = t.writtenCount+1, t.writtenBytes+int64(len(row.Key)+len(row.Value))
	case mutation.Enabled(mutation.Tombstones):
		t.deleteKey(rowSpace, row.Key)
		t.checkStorage(t.engine.base.Delete(appendBaseKey(nil, t.id, t.generation, row.Key), pebble.NoSync))
		t.namespace, stored = t.engine.lastNamespace.Add(1), nil
	default:
		t.setKey(rowSpace, row.Key, stored)
		t.scratch.key = appendTombstoneKey(t.scratch.key[:0], t.id, row.Shard, row.Version, row.Key)
		_ = t.buffers.active.batch.Set(t.scratch.key, nil, nil)
		t.tombstoneCount++
	}
	switch {
	case stored == nil:
	case t.scratch.isFilling:
		t.engine.rowCache.Remove(t.namespace, row.Key)
	case isNew:
		t.engine.rowCache.Put(t.namespace, row.Key, stored)
	default:
		t.engine.rowCache.Offer(t.namespace, row.Key, stored)
	}
	if previous != nil {
		previous.stored, previous.isLive = append(previous.stored[:0], stored...), true
	}
}

// countOutcome adjusts the row count for a write's outcome.
func (t *table) countOutcome(outcome change.Outcome) {
	switch outcome {
	case change.OutcomeCreated:
		t.rowCount++
	case change.OutcomeDeleted:
		t.rowCount--
	}
}

func (t *table) applyCompressedBatch(body []byte) ([]byte, error) {
	buffer := bufferPool.Get().(*wire.Writer)
	defer bufferPool.Put(buffer)
	var err error
	if buffer.Buffer, err = minlz.Decode(buffer.Buffer[:cap(buffer.Buffer)], body); err != nil {
		return nil, failure.New(failure.Invalid, "decompress the batch: %v", err)
	}
	return t.applyBatch(buffer.Buffer)
}

func (t *table) applyBatch(body []byte) ([]byte, error) {
	batch := change.Batch{Page: change.Page{Records: t.scratch.records}}
	in := wire.NewReader(body)
	batch.Decode(in)
	t.scratch.records = batch.Records
	// The records alias body, which they must not keep alive.
	defer clear(batch.Records)
	if err := in.Finish(); err != nil {
		return nil, err
	}
	result, err := t.state.ApplyBatch(&batch, t.acceptRecord)
	if err != nil {
		return nil, err
	}
	out := t.startResult()
	result.Encode(out)
	return out.Buffer, nil
}

func (t *table) acceptRecord(record *change.Record) {
	if record.IsRow() {
		row := change.Row{Shard: record.Shard, Key: record.Key, Value: record.Value, Version: record.Version, Deleted: record.Kind == change.RecordDelete}
		t.putRow(&row, t.rows.find(record.Key), record.Outcome == change.OutcomeCreated)
	}
	// A chunk counts the rows of a range that is not copied yet.
	if record.Outcome != change.OutcomeUpdated && t.state.FindShard(record.Shard).Copied.Contains(record.Key) {
		t.countOutcome(record.Outcome)
	}
	if receipt, ok := record.GetReceipt(); ok {
		t.putReceipt(&receipt)
	}
	if t.engine.options.LogReplicatedChanges && record.IsRow() {
		t.state.Head++
		logged := *record
		logged.Position = t.state.Head
		t.log.Append(&logged)
	}
}

func (t *table) applyChunk(chunk *chunkCommand, path string) error {
	if chunk.generation != t.generation {
		return newGenerationError(chunk.generation, t.generation)
	}
	if chunk.rowCount > 0 && path == "" {
		return failure.New(failure.Invalid, "the chunk has %d rows and no attachment", chunk.rowCount)
	}
	isNew, err := t.state.ApplyChunk(&chunk.Chunk)
	if !isNew || chunk.rowCount == 0 {
		return err
	}
	t.checkStorage(t.engine.ingestChunk(path))
	for _, key := range chunk.samples {
		t.setKey(sampleSpace, key, nil)
	}
	t.rowCount, t.baseRowCount = t.rowCount+int64(chunk.rowCount), t.baseRowCount+int64(chunk.rowCount)
	t.writtenCount, t.writtenBytes = t.writtenCount+int64(chunk.rowCount), t.writtenBytes+int64(chunk.rowBytes)
	t.engine.metrics.ingestedRows.Add(float64(chunk.rowCount))
	t.reloadBaseRows()
	if mutation.Enabled(mutation.Guard) {
		t.checkStorage(t.overwriteLiveRows(chunk.Range))
	}
	return nil
}

func newGenerationError(chunk, current uint32) error {
	return failure.New(failure.BelowFloor, "the chunk was built for generation %d of the store, which a reset has moved to generation %d", chunk, current)
}

// overwriteLiveRows makes the copied rows in keys win over the live layer, for mutation.Guard.
func (t *table) overwriteLiveRows(keys change.KeyRange) error {
	bounds := newIteratorOptions(getBaseSpan(t.id, t.generation), keys)
	return visitSpan(t.engine.base, pebble.KeyRange{Start: bounds.LowerBound, End: bounds.UpperBound}, func(iterator *pebble.Iterator) (bool, error) {
		row := change.Row{Key: iterator.Key()[basePrefixBytes:]}
		stored, err := iterator.ValueAndErr()
		if err = errors.Join(err, decodeStoredRow(stored, &row)); err == nil {
			t.putRow(&row, t.rows.find(row.Key), false)
		}
		return true, err
	})
}

func (t *table) applyPatch(patch *change.Patch) ([]byte, error) {
	return nil, t.state.ApplyPatch(patch, func(row *change.Row, replaces func(change.Version) bool) {
		entry, stored := t.getWorkingRow(row.Key)
		if !replaces(stored.Version) {
			return
		}
		if stored.Deleted && !row.Deleted {
			t.rowCount++
		} else if !stored.Deleted && row.Deleted {
			t.rowCount--
		}
		t.putRow(row, entry, false)
	})
}

func (t *table) applyReset(reset *change.Reset) ([]byte, error) {
	if err := t.state.ApplyReset(reset); err != nil || !reset.Discard {
		return nil, err
	}
	for _, space := range []keySpace{sampleSpace, tombstoneSpace, rowSpace} {
		span := getLiveSpan(space, t.id)
		_ = t.buffers.active.batch.DeleteRange(span.Start, span.End, nil)
	}
	// A replay still reads the old generation, so collectGarbage deletes it only once this commit is durable.
	t.generation++
	t.estimates, t.namespace = estimates{}, t.engine.lastNamespace.Add(1)
	t.rows.forgetValues()
	t.hints.floor = t.scratch.lastIndex
	return nil, nil
}

func (t *table) applyHandoff(steps *handoffList) ([]byte, error) {
	for _, step := range *steps {
		if t.state.FindShard(step.Shard) == nil {
			return nil, newForeignShardError(t.id, step.Shard)
		}
	}
	owners := make(ownershipList, len(*steps))
	for i, step := range *steps {
		if record, ok := t.state.ApplyHandoff(step); ok {
			t.log.Append(&record)
		}
		owners[i] = t.state.FindShard(step.Shard).Ownership
	}
	return wire.Marshal(&owners), nil
}

func newForeignShardError(group uint32, shard int) error {
	return failure.New(failure.Invalid, "%s does not hold shard %d", routing.FormatGroup(group), shard)
}

func (t *table) applyRelease(released *ownershipList) ([]byte, error) {
	for _, owner := range *released {
		t.state.ApplyRelease(owner)
	}
	return nil, nil
}

func (t *table) applyRaiseFloors(limits *versionList) ([]byte, error) {
	for _, limit := range *limits {
		if shard := t.state.FindShard(limit.Shard); shard != nil {
			t.state.RaiseFloor(shard, limit.Version)
		}
	}
	return nil, nil
}
