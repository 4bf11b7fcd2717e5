package rowstore

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// stateRefreshInterval is how often a sender asks a store that lacks ranges which ones it has.
const stateRefreshInterval = time.Second

// observedState is a store's state as a sender last saw it. state is nil after the store has refused patches.
type observedState struct {
	state *change.State
	at    time.Time
}

// acceptsPatch reports whether a store in state has the version of record's row that precedes record.
func acceptsPatch(state *change.State, record *change.Record) bool {
	shard := state.FindShard(record.Shard)
	return shard != nil && shard.Copied.Contains(record.Key)
}

func isHandoffRecord(record change.Record) bool { return record.IsHandoff() }

// patchEncoder replaces the whole rows of a batch with patches.
type patchEncoder struct {
	records []change.Record
	patches []byte
}

var patchEncoderPool = sync.Pool{New: func() any { return new(patchEncoder) }}

// encodeRecords sets e.records to a copy of records, with a patch wherever a store in state accepts one and it pays.
func (e *patchEncoder) encodeRecords(rowSchema *schema.Schema, state *change.State, records []change.Record) {
	e.records, e.patches = append(e.records[:0], records...), e.patches[:0]
	for i := range e.records {
		record := &e.records[i]
		if record.Kind != change.RecordPut || record.ChangedColumns == 0 || !acceptsPatch(state, record) {
			continue
		}
		patches, err := rowSchema.ExtractPatch(e.patches, record.Value, record.ChangedColumns)
		if patch := patches[len(e.patches):]; err == nil && isWorthDelta(patch, record.Value) {
			record.Value, record.IsPatch, record.ChangedColumns, e.patches = patch, true, 0, patches
		}
	}
}

// Apply sends only the changed columns of the rows that the store has, as far as this process knows.
// The store checks that again when it applies the batch, and refuses all of it if a row may be missing.
func (r *remote) Apply(ctx context.Context, batch *change.Batch) (result change.BatchResult, err error) {
	if state := r.getStateForPatches(ctx, batch.Records); state != nil {
		encoder, patched := patchEncoderPool.Get().(*patchEncoder), *batch
		encoder.encodeRecords(r.schema, state, batch.Records)
		patched.Records = encoder.records
		err = r.propose(ctx, commandBatch, &patched, &result)
		clear(encoder.records)
		patchEncoderPool.Put(encoder)
		if !failure.Is(err, failure.Refused) {
			return result, err
		}
		r.observed.Store(&observedState{at: time.Now()})
	}
	err = r.propose(ctx, commandBatch, batch, &result)
	return result, err
}

// getStateForPatches returns a recent state of the store, or nil if records are to be sent as they are.
func (r *remote) getStateForPatches(ctx context.Context, records []change.Record) *change.State {
	hasColumns := slices.ContainsFunc(records, func(record change.Record) bool { return record.ChangedColumns != 0 })
	if !hasColumns || slices.ContainsFunc(records, isHandoffRecord) {
		return nil
	}
	last := r.observed.Load()
	if last != nil && (time.Since(last.at) < stateRefreshInterval || last.state != nil && last.state.IsComplete()) {
		return last.state
	}
	state, _ := r.GetState(ctx) // If the store is unavailable, the proposal reports that.
	return state
}
