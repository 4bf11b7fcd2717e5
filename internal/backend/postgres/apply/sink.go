package apply

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Sink stores the changes, chunks and repairs that a store receives.
type Sink struct {
	store      *meta.Store
	HeldRows   *HeldRowTable
	LostWrites *lostWriteTable
	loader     *tableLoader
	orphans    orphanSweep
	replays    replayModes
	// triggerFiredAt is when a user's trigger last fired for replicated rows, in Unix nanoseconds.
	triggerFiredAt atomic.Int64
	// batchDelay is the first result of GetBatchDelay.
	batchDelay atomic.Int64
	// wideBindings has, by log, the last *meta.Binding that has passed requireWideColumns.
	wideBindings sync.Map
	// partPermits leaves half of the pool to the other logs and the handoffs, however many logs have large transactions.
	partPermits *semaphore.Weighted
	// PrepareTotalJoin, unless nil, precedes a Join of the total log. Its result runs if the cursor moves to position.
	PrepareTotalJoin func(ctx context.Context, position uint64) (func(*meta.Transaction) error, error)
}

// NewSink returns the sink of store, and starts to retry its held rows. In a shard, ensureSlot ends the first load, and
// the sink joins shardLoads. Any other store passes nil for both.
func NewSink(store *meta.Store, ensureSlot func(context.Context) error, shardLoads *LoaderSet) *Sink {
	k := &Sink{store: store, HeldRows: newHeldRowTable(store), LostWrites: &lostWriteTable{store: store}}
	k.loader = &tableLoader{store: store, ensureSlot: ensureSlot, siblings: shardLoads, chunkPermit: make(chan struct{}, 1)}
	k.partPermits = semaphore.NewWeighted(max(1, int64(store.Pools.Sink.Config().MaxConns)/2))
	if shardLoads != nil {
		shardLoads.loaders[store.Options.Log].Store(k.loader)
	}
	store.Workers.Go(func() { k.HeldRows.retryContinuously(store.Lifetime) })
	return k
}

// listLogShards returns the shards whose state a log's records can change.
func listLogShards(s *meta.Store, log change.LogID) []int {
	if log == change.TotalLog || len(s.Shards) == 1 {
		return s.Shards
	}
	return []int{int(log)}
}

// Join implements change.Sink.
func (k *Sink) Join(ctx context.Context, join *change.Join) (result change.BatchResult, err error) {
	s := k.store
	var completeJoin func(*meta.Transaction) error
	if k.PrepareTotalJoin != nil && join.Log == change.TotalLog {
		if completeJoin, err = k.PrepareTotalJoin(ctx, join.Position); err != nil {
			return result, err
		}
	}
	err = s.States.Update(ctx, s.Shards, func(t *meta.Transaction) (err error) {
		// The join would adopt the peer's epoch, and so hide a lost handoff from the confirmation.
		for _, shard := range listLogShards(s, join.Log) {
			if s.HasLog() && slices.Contains(t.State.UnconfirmedShards, shard) {
				return s.Confirmation.NewUnconfirmedError(shard)
			}
		}
		// An alteration of every table then costs one repair, not two.
		if err := (tabledef.TableDefinition{Store: s}).InvalidateIfAltered(ctx, t); err != nil {
			return err
		}
		if err := requireWideColumns(ctx, s, t.Connection, join.Log); err != nil {
			return err
		}
		before := t.State.Clone()
		result, err = t.State.ApplyJoin(join)
		// A held row may have been deleted in the gap, and the repair compares only the table.
		var invalidated []int
		for i, shard := range t.State.Shards {
			// The store may have lost an epoch as the owner. Only its confirmation can tell, and advance the sequences.
			if shard.Epoch > before.Shards[i].Epoch+1 && s.HasLog() && slices.Contains(t.State.UnconfirmedShards, shard.Shard) {
				return s.Confirmation.NewUnconfirmedError(shard.Shard)
			}
			if shard.Floor != before.Shards[i].Floor {
				invalidated = append(invalidated, shard.Shard)
				k.LostWrites.queueGap(t.Batch, before, &before.Shards[i])
			}
		}
		if err := k.queueHeldRowSave(ctx, t, invalidated); err != nil {
			return err
		}
		queueHeldShardRemoval(t.Batch, s, invalidated)
		if voided := t.State.TakeVoidedReceipts(); len(voided) > 0 {
			t.Batch.Queue(s.Expand("DELETE FROM {meta}.receipt WHERE shard = ANY($1)"), voided)
		}
		previous := before.FindCursor(join.Log)
		if err != nil || completeJoin == nil || previous != nil && previous.Position == result.Cursor {
			return err
		}
		return completeJoin(t)
	})
	return result, err
}

// Apply implements change.Sink.
func (k *Sink) Apply(ctx context.Context, batch *change.Batch) (result change.BatchResult, err error) {
	shards, mode := listLogShards(k.store, batch.Log), writeMode{}
	modify := func(w *rowWriter) (err error) {
		if err := k.requireWideBinding(ctx, batch.Log, w.Transaction); err != nil {
			return err
		}
		result, err = k.applyBatch(ctx, w, batch)
		return err
	}
	if !slices.ContainsFunc(batch.Records, func(record change.Record) bool { return record.IsHandoff() }) {
		err = k.attemptUpdate(ctx, k.store.States.UpdateSpeculatively, shards, mode, func(w *rowWriter) error {
			if !k.isKnownToBeWide(batch.Log, w.Binding) {
				return meta.ErrMisspeculated
			}
			return modify(w)
		})
		// A binding that is out of date can also make the server reject a row.
		if !mode.adaptTo(err) && !errors.Is(err, meta.ErrMisspeculated) && !conn.IsRejectedRow(err) {
			return result, err
		}
	}
	err = k.updateRows(ctx, shards, mode, modify)
	return result, err
}

// Repair implements change.Sink.
func (k *Sink) Repair(ctx context.Context, patch *change.Patch) error {
	s := k.store
	if err := s.States.WaitUntilPassed(ctx, change.ListTargets(patch.Snapshots)); err != nil {
		return err
	}
	return k.loader.retryAfterLoadEnd(ctx, func() error {
		return k.updateRows(ctx, s.Shards, writeMode{}, func(w *rowWriter) error { return k.applyPatch(ctx, w, patch) })
	})
}

func (k *Sink) applyPatch(ctx context.Context, w *rowWriter, patch *change.Patch) error {
	heldVersions := w.heldRows.queueVersionRead(w.Batch, meta.ListKeys(patch.Rows))
	versions, err := w.ReadStoredVersions(ctx, patch.Rows)
	if err != nil {
		return err
	}
	var rows []change.Row
	isFenced := false
	err = w.State.ApplyPatch(patch, func(row *change.Row, replaces func(change.Version) bool) {
		if replaces(cmp.Or(heldVersions[string(row.Key)], versions.Get(row.Key, false))) {
			rows = append(rows, *row)
			// A row without an exact entry has its snapshot's Low as its version.
			w.SetPlain(row.Key, !row.Deleted && slices.ContainsFunc(patch.Snapshots,
				func(snapshot change.Snapshot) bool { return snapshot.Shard == row.Shard && snapshot.Low == row.Version }))
			isFenced = isFenced || w.State.FindShard(row.Shard).Fence != 0
		}
	})
	if err == nil {
		err = k.loader.requireLoadEnd(ctx, w.Transaction)
	}
	if err == nil {
		err = k.LostWrites.queueSave(ctx, w.Transaction, rows, true)
	}
	if err == nil {
		err = w.storeChanges(ctx, rows)
	}
	// The store may already have confirmed the fence, and with it that it holds no row of the shard.
	if err == nil && w.hasHeldRow && isFenced {
		return failure.New(failure.Unavailable, "%s cannot hold back a row of a patch during a handoff", w.store.Name)
	}
	return err
}

// Reset implements change.Sink.
func (k *Sink) Reset(ctx context.Context, reset *change.Reset) error {
	s := k.store
	if reset.Action == change.ActionStop {
		return stopStore(ctx, s, reset)
	}
	return s.States.Update(ctx, s.Shards, func(t *meta.Transaction) error {
		err := t.State.ApplyReset(reset)
		if err == nil && reset.Action == change.ActionFinish && s.Options.Log >= 0 {
			// No handoff can follow, so a restarted server need not wait for a confirmation (R18).
			t.Batch.Queue(s.Expand("UPDATE {meta}.store SET has_fence = false"))
		}
		if err == nil && reset.Discard {
			t.MarkReplicated()
			t.Batch.Queue(s.Expand(meta.TerminateExportSessions), meta.ExportLock)
			t.Batch.Queue("TRUNCATE " + listColocatedNames(s) + s.Expand(", {meta}.row_version, {meta}.streamed_batch"))
			t.Batch.Queue(s.Expand("SELECT {meta}.accept_truncation()"))
			for _, table := range t.Tables[:len(s.Group.ListColocated())] {
				t.Batch.Queue(pgddl.BuildCutoverReversal(table.Table))
			}
			queueHeldShardRemoval(t.Batch, s, s.Shards)
		}
		return err
	})
}

// AddReceipts implements change.Store.
func (k *Sink) AddReceipts(ctx context.Context, page *change.ReceiptPage) error {
	s := k.store
	if err := s.States.WaitUntilPassed(ctx, change.ListTargets(page.Snapshots)); err != nil {
		return err
	}
	return s.States.Update(ctx, s.Shards, func(t *meta.Transaction) error {
		receipts := meta.ReceiptMap{}
		for _, receipt := range page.Receipts {
			receipts.Add(receipt)
		}
		t.QueueReceipts(t.Batch, meta.AbsolutePositions, receipts)
		return t.State.ApplyReceipts(page)
	})
}

// DeliverRelease implements change.Store.
func (k *Sink) DeliverRelease(ctx context.Context, released []change.Ownership) error {
	shards := make([]int, len(released))
	for i, owner := range released {
		shards[i] = owner.Shard
	}
	stopWatching := k.store.WatchStateLocks(ctx, shards)
	defer stopWatching()
	return k.store.States.Update(ctx, shards, func(t *meta.Transaction) error {
		stopWatching()
		for _, owner := range released {
			t.State.ApplyRelease(owner)
		}
		return nil
	})
}
