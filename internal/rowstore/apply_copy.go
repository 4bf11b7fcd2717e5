package rowstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/mutation"
)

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
		t.buffers.setKey(sampleSpace, key, nil)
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
			t.putRow(&row, nil, t.rows.find(row.Key), false)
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
		t.putRow(row, nil, entry, false)
	})
}

func (t *table) applyReset(reset *change.Reset) ([]byte, error) {
	if err := t.state.ApplyReset(reset); err != nil || !reset.Discard {
		return nil, err
	}
	t.buffers.deleteAllRows()
	// A replay still reads the old generation, so collectGarbage deletes it only once this commit is durable.
	t.generation++
	t.estimates, t.namespace = estimates{}, t.engine.lastNamespace.Add(1)
	t.rows.forgetValues()
	t.hints.floor = t.scratch.lastIndex
	return nil, nil
}
