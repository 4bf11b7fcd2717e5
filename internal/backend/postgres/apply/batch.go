package apply

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// applyBatch advances the state of w's transaction over batch, and stores the accepted records.
func (k *Sink) applyBatch(ctx context.Context, w *rowWriter, batch *change.Batch) (change.BatchResult, error) {
	// A restored store may still find a handoff that it has lost in its peer's log. Applied again, that would make it the
	// owner without the rows that it has lost since, and the confirmation would find equal epochs.
	for _, shard := range w.State.UnconfirmedShards {
		isHandoff := func(record change.Record) bool { return record.IsHandoff() && record.Shard == shard }
		if k.store.HasLog() && slices.ContainsFunc(batch.Records, isHandoff) {
			return change.BatchResult{}, k.store.Confirmation.NewUnconfirmedError(shard)
		}
	}
	w.isStream = true
	if !w.resolvesConflicts {
		w.UseBatchVersions()
	}
	changes, receipts := make([]*change.Record, 0, len(batch.Records)), meta.ReceiptMap{}
	result, err := w.State.ApplyBatch(batch, func(record *change.Record) {
		if receipt, hasReceipt := record.GetReceipt(); hasReceipt && k.store.HasLog() {
			receipts.Add(receipt)
		}
		isCopied := record.IsReference() && record.Position <= w.copiedReferencePosition
		if !isCopied && (record.IsRow() || record.IsPartialUpdate()) {
			changes = append(changes, record)
		}
	})
	if err != nil {
		return result, err
	}
	k.loader.isIncomplete.Store(!w.State.IsComplete())
	k.updateBatchDelay(changes, w.State.IsComplete())
	w.QueueReceipts(w.Batch, meta.AbsolutePositions, receipts)
	for len(changes) > 0 {
		rows, count, err := reduceChanges(ctx, w, changes)
		if err != nil {
			return result, err
		}
		if err := k.storeStreamedRows(ctx, w, rows); err != nil {
			return result, err
		}
		changes = changes[count:]
	}
	// The checks fail in this process, so they must not share a pipeline with the commit.
	if !batch.IsPartial && w.hasUncheckedRows {
		if err := w.Flush(ctx); err != nil {
			return result, err
		}
	}
	// A row that conflicted only with the previous version of a row in a later step fits now.
	if !batch.IsPartial && result.Cursor >= batch.Through && w.stepCount > 1 && w.hasHeldRow && !w.holdsNewValues {
		if err := w.ReceiveResults(); err != nil {
			return result, err
		}
		return result, w.storeHeldRows(ctx, listLogShards(k.store, batch.Log))
	}
	return result, nil
}

// storeStreamedRows is one step of w's transaction. It keeps no memory for each row.
func (k *Sink) storeStreamedRows(ctx context.Context, w *rowWriter, rows []change.Row) error {
	defer clear(w.PlainKeys)
	w.stepCount++
	hasReferenceRow := slices.ContainsFunc(rows, isReferenceRow)
	isStale := slices.ContainsFunc(w.State.Shards, func(shard change.ShardState) bool { return shard.Stale })
	if !hasReferenceRow && !isStale && w.canDeferChecks(rows) {
		return w.queueUnobstructedRows(rows)
	}
	if err := w.ReceiveResults(); err != nil {
		return err
	}
	if hasReferenceRow {
		var references []change.Row
		references, rows = meta.PartitionRows(rows, func(row *change.Row) bool { return isReferenceRow(*row) })
		if err := w.storeReferenceRows(ctx, references); err != nil {
			return err
		}
	}
	if isStale {
		stale, _ := meta.PartitionRows(rows, func(row *change.Row) bool { return w.State.FindShard(row.Shard).Stale })
		if err := k.LostWrites.queueSave(ctx, w.Transaction, stale, false); err != nil {
			return err
		}
	}
	return w.storeChanges(ctx, rows)
}
