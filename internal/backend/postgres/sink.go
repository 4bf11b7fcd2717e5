package postgres

import (
	"cmp"
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// listLogShards returns the shards whose state a log's records can change.
func (s *Store) listLogShards(log change.LogID) []int {
	if log == change.TotalLog || len(s.shards) == 1 {
		return s.shards
	}
	return []int{int(log)}
}

// Join implements change.Sink.
func (s *Store) Join(ctx context.Context, join *change.Join) (result change.BatchResult, err error) {
	if s.options.Log == change.TotalLog && slices.Contains(s.shards, int(join.Log)) {
		if err := s.confirmer.recheckShard(ctx, s.peers.getPeer(int(join.Log))); err != nil {
			return result, err
		}
	}
	err = s.states.update(ctx, s.shards, func(t *transaction) (err error) {
		// The join would adopt the peer's epoch, and so hide a lost handoff from the confirmation.
		for _, shard := range s.listLogShards(join.Log) {
			if s.hasLog() && slices.Contains(t.state.unconfirmedShards, shard) {
				return s.confirmer.newUnconfirmedError(shard)
			}
		}
		// An alteration of every table then costs one repair, not two.
		if err := (tableDefinition{s}).invalidateIfAltered(ctx, t); err != nil {
			return err
		}
		before := t.state.Clone()
		result, err = t.state.ApplyJoin(join)
		// A held row may have been deleted in the gap, and the repair compares only the table.
		var invalidated []int
		for i, shard := range t.state.Shards {
			// The store may have lost an epoch as the owner. Only its confirmation can tell, and advance the sequences.
			if shard.Epoch > before.Shards[i].Epoch+1 && s.hasLog() && slices.Contains(t.state.unconfirmedShards, shard.Shard) {
				return s.confirmer.newUnconfirmedError(shard.Shard)
			}
			if shard.Floor != before.Shards[i].Floor {
				invalidated = append(invalidated, shard.Shard)
				s.lostWrites.queueGap(t.batch, before, &before.Shards[i])
			}
		}
		s.heldRows.queueShardRemoval(t.batch, invalidated)
		if voided := t.state.TakeVoidedReceipts(); len(voided) > 0 {
			t.batch.Queue(s.expand("DELETE FROM {meta}.receipt WHERE shard = ANY($1)"), voided)
		}
		return err
	})
	return result, err
}

// Apply implements change.Sink.
func (s *Store) Apply(ctx context.Context, batch *change.Batch) (result change.BatchResult, err error) {
	err = updateRows(ctx, s, s.listLogShards(batch.Log), func(w *rowWriter) (err error) {
		w.isStream = true
		rows := make([]change.Row, 0, len(batch.Records))
		indexes, receipts := make(map[string]int, len(batch.Records)), receiptMap{}
		result, err = w.state.ApplyBatch(batch, func(record *change.Record) {
			if receipt, hasReceipt := record.GetReceipt(); hasReceipt && s.hasLog() {
				receipts.add(receipt)
			}
			if !record.IsRow() {
				return
			}
			row := record.ToRow()
			w.setPlain(row.Key, !row.Deleted && !record.Outcome.IsApplied())
			if index, isRepeated := indexes[string(row.Key)]; isRepeated {
				rows[index] = row
			} else {
				indexes[string(row.Key)], rows = len(rows), append(rows, row)
			}
		})
		if err != nil {
			return err
		}
		s.loader.isIncomplete.Store(!w.state.IsComplete())
		w.queueReceipts(w.batch, absolutePositions, receipts)
		if slices.ContainsFunc(rows, func(row change.Row) bool { return w.state.FindShard(row.Shard).Stale }) {
			if err := s.lostWrites.queueSave(ctx, w.transaction, rows, false); err != nil {
				return err
			}
		}
		return w.storeChanges(ctx, rows)
	})
	return result, err
}

// Repair implements change.Sink.
func (s *Store) Repair(ctx context.Context, patch *change.Patch) error {
	if err := s.states.waitUntilPassed(ctx, change.ListTargets(patch.Snapshots)); err != nil {
		return err
	}
	return s.loader.retryAfterLoadEnd(ctx, func() error {
		return updateRows(ctx, s, s.shards, func(w *rowWriter) error { return applyPatch(ctx, w, patch) })
	})
}

func applyPatch(ctx context.Context, w *rowWriter, patch *change.Patch) error {
	keys := listKeys(patch.Rows)
	versions, _ := queueVersionRead(w.batch, w.selectVersions, keys)
	heldVersions := w.store.heldRows.queueVersionRead(w.batch, keys)
	if err := w.flush(ctx); err != nil {
		return err
	}
	var rows []change.Row
	isFenced := false
	err := w.state.ApplyPatch(patch, func(row *change.Row, replaces func(change.Version) bool) {
		if replaces(cmp.Or(heldVersions[string(row.Key)], versions.get(row.Key, false))) {
			rows = append(rows, *row)
			// A row without an exact entry has its snapshot's Low as its version.
			w.setPlain(row.Key, !row.Deleted && slices.ContainsFunc(patch.Snapshots,
				func(snapshot change.Snapshot) bool { return snapshot.Shard == row.Shard && snapshot.Low == row.Version }))
			isFenced = isFenced || w.state.FindShard(row.Shard).Fence != 0
		}
	})
	if err == nil {
		err = w.store.loader.requireLoadEnd(ctx, w.transaction)
	}
	if err == nil {
		err = w.store.lostWrites.queueSave(ctx, w.transaction, rows, true)
	}
	if err == nil {
		err = w.storeChanges(ctx, rows)
	}
	// The store may already have confirmed the fence, and with it that it holds no row of the shard.
	if err == nil && w.hasHeldRow && isFenced {
		return failure.New(failure.Unavailable, "%s cannot hold back a row of a patch during a handoff", w.store.name)
	}
	return err
}

// acceptTruncation records the table's new files. With a column grant, the change would otherwise look like a rewrite.
const acceptTruncation = "DO $$ BEGIN UPDATE {meta}.accepted_storage SET file_nodes = NULL FROM (SELECT FROM {meta}.store " +
	"FOR NO KEY UPDATE) locked; PERFORM {meta}.find_alteration(); END $$"

// Reset implements change.Sink.
func (s *Store) Reset(ctx context.Context, reset *change.Reset) error {
	if reset.Action == change.ActionStop {
		return stopStore(ctx, s, reset)
	}
	return s.states.update(ctx, s.shards, func(t *transaction) error {
		err := t.state.ApplyReset(reset)
		if err == nil && reset.Action == change.ActionFinish && s.options.Log >= 0 {
			// No handoff can follow, so a restarted server need not wait for a confirmation (R18).
			t.batch.Queue(s.expand("UPDATE {meta}.store SET has_fence = false"))
		}
		if err == nil && reset.Discard {
			t.markReplicated()
			t.batch.Queue(s.expand(terminateExportSessions), exportLock)
			t.batch.Queue(s.expand("TRUNCATE {table}, {meta}.row_version", "{table}", t.Table.QuotedName()))
			t.batch.Queue(s.expand(acceptTruncation))
			t.batch.Queue(pgddl.BuildCutoverReversal(t.Table))
			s.heldRows.queueShardRemoval(t.batch, s.shards)
		}
		return err
	})
}

// AddReceipts implements change.Store.
func (s *Store) AddReceipts(ctx context.Context, page *change.ReceiptPage) error {
	if err := s.states.waitUntilPassed(ctx, change.ListTargets(page.Snapshots)); err != nil {
		return err
	}
	return s.states.update(ctx, s.shards, func(t *transaction) error {
		receipts := receiptMap{}
		for _, receipt := range page.Receipts {
			receipts.add(receipt)
		}
		t.queueReceipts(t.batch, absolutePositions, receipts)
		return t.state.ApplyReceipts(page)
	})
}

// DeliverRelease implements change.Store.
func (s *Store) DeliverRelease(ctx context.Context, released []change.Ownership) error {
	shards := make([]int, len(released))
	for i, owner := range released {
		shards[i] = owner.Shard
	}
	stopWatching := s.pools.watchStateLocks(ctx, shards)
	defer stopWatching()
	return s.states.update(ctx, shards, func(t *transaction) error {
		stopWatching()
		for _, owner := range released {
			t.state.ApplyRelease(owner)
		}
		return nil
	})
}
