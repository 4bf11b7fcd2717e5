package rowstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
)

func (a *applier) applyChunk(chunk *chunkCommand, path string) error {
	if chunk.generation != a.generation {
		return newGenerationError(chunk.generation, a.generation)
	}
	if chunk.rowCount > 0 && path == "" {
		return failure.New(failure.Invalid, "the chunk has %d rows and no attachment", chunk.rowCount)
	}
	isNew, err := a.state.ApplyChunk(&chunk.Chunk)
	if !isNew || chunk.rowCount == 0 {
		return err
	}
	isIngested, err := a.engine.isChunkIngested(path, newIteratorOptions(getBaseSpan(a.id, a.generation), chunk.Range))
	if a.checkStorage(err); !isIngested {
		a.checkStorage(a.engine.ingestChunk(path))
	}
	// The command has no size of each row. Far fewer samples than its bytes call for mean that they are of wide rows.
	var weight []byte
	if meanBytes := int(chunk.rowBytes) / max(len(chunk.samples), 1); meanBytes > 2*sampleBytes {
		weight = encodeSampleWeight(meanBytes)
	}
	for _, key := range chunk.samples {
		a.buffers.setKey(sampleSpace, key, weight)
	}
	a.rowCount, a.baseRowCount = a.rowCount+int64(chunk.rowCount), a.baseRowCount+int64(chunk.rowCount)
	a.writtenCount, a.writtenBytes = a.writtenCount+int64(chunk.rowCount), a.writtenBytes+int64(chunk.rowBytes)
	a.engine.metrics.ingestedRows.Add(float64(chunk.rowCount))
	a.buffers.highestKey = nil
	a.rows.deferBaseRows()
	if mutation.Enabled(mutation.Guard) {
		a.checkStorage(a.overwriteLiveRows(chunk.Range))
	}
	return nil
}

func newGenerationError(chunk, current uint32) error {
	return failure.New(failure.BelowFloor, "the chunk was built for generation %d of the store, which a reset has moved to generation %d", chunk, current)
}

// overwriteLiveRows makes the copied rows in keys win over the live layer, for mutation.Guard.
func (a *applier) overwriteLiveRows(keys change.KeyRange) error {
	bounds := newIteratorOptions(getBaseSpan(a.id, a.generation), keys)
	return visitSpan(a.engine.base, pebble.KeyRange{Start: bounds.LowerBound, End: bounds.UpperBound}, func(iterator *pebble.Iterator) (bool, error) {
		row := change.Row{Key: iterator.Key()[basePrefixBytes:]}
		stored, err := iterator.ValueAndErr()
		if err = errors.Join(err, decodeStoredRow(stored, &row)); err == nil {
			a.putRow(&row, nil, a.rows.find(row.Key), false)
		}
		return true, err
	})
}

func (a *applier) applyReset(reset *change.Reset) ([]byte, error) {
	if err := a.state.ApplyReset(reset); err != nil || !reset.Discard {
		return nil, err
	}
	a.buffers.deleteAllRows()
	// A replay still reads the old generation, so collectGarbage deletes it only once this commit is durable.
	a.generation++
	a.estimates, a.namespace = estimates{}, a.engine.lastNamespace.Add(1)
	a.rows.forgetValues()
	a.hints.floor = a.lastIndex
	return nil, nil
}
