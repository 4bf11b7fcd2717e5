package memorystore

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
)

// copyRow returns row in its stored form, sharing no memory with the argument.
func (s *Store) copyRow(row change.Row) change.Row {
	row.Key = bytes.Clone(row.Key)
	switch {
	case row.Deleted:
		row.Value = nil
	case s.options.IsProjected:
		row.Value = s.options.AppendProjection(nil, row.Value)
	default:
		row.Value = bytes.Clone(row.Value)
	}
	return row
}

// storeRow writes row, which copyRow returned, to each replica whose stored version satisfies replaces.
func (s *Store) storeRow(row change.Row, replaces func(stored change.Version) bool) {
	for _, replica := range s.replicas {
		if stored, _ := replica.get(row.Key); !replaces(stored.Version) {
			continue
		}
		if row.Deleted && mutation.Enabled(mutation.Tombstones) {
			replica.rows.Delete(row.Key)
		} else {
			replica.set(row)
		}
	}
}

// storeRecord applies the row and the receipt of a record that passed the guard.
func (s *Store) storeRecord(record *change.Record) {
	if record.IsRow() {
		row := record.ToRow()
		s.storeRow(s.copyRow(row), func(change.Version) bool { return true })
	}
	if receipt, hasReceipt := record.GetReceipt(); hasReceipt && s.options.Self != change.NoLog {
		s.storeReceipt(receipt)
	}
}

func (s *Store) deleteVoidedReceipts() {
	for _, shard := range s.state.TakeVoidedReceipts() {
		maps.DeleteFunc(s.receipts, func(key receiptKey, _ change.Receipt) bool { return key.shard == shard })
	}
}

func (s *Store) storeReceipt(receipt change.Receipt) {
	s.deleteVoidedReceipts()
	key := receiptKey{receipt.Shard, receipt.Request.Session}
	if stored, found := s.receipts[key]; !found || receipt.Supersedes(&stored) {
		s.receipts[key] = receipt
	}
}

// Join implements change.Sink.
func (s *Store) Join(ctx context.Context, join *change.Join) (result change.BatchResult, err error) {
	err = s.commit(ctx, nil, func() (err error) {
		result, err = s.state.ApplyJoin(join)
		return err
	})
	return result, err
}

// Apply implements change.Sink.
func (s *Store) Apply(ctx context.Context, batch *change.Batch) (result change.BatchResult, err error) {
	err = s.commit(ctx, nil, func() (err error) {
		result, err = s.state.ApplyBatch(batch, func(record *change.Record) {
			s.storeRecord(record)
			if s.options.LogsReplicatedChanges && s.options.Self != change.NoLog && record.IsRow() {
				s.state.Head++
				replicated := *record
				replicated.Position = s.state.Head
				s.appendToLog(replicated)
			}
		})
		return err
	})
	return result, err
}

type chunkWriter struct {
	store *Store
	rows  []change.Row
}

// NewChunkWriter implements change.Sink.
func (s *Store) NewChunkWriter() change.ChunkWriter { return &chunkWriter{store: s} }

func (w *chunkWriter) Add(row *change.Row) error {
	if len(w.rows) > 0 && bytes.Compare(w.rows[len(w.rows)-1].Key, row.Key) >= 0 {
		return failure.New(failure.Invalid, "chunk row %q is not in key order", row.Key)
	}
	w.rows = append(w.rows, w.store.copyRow(*row))
	return nil
}

func (w *chunkWriter) Commit(ctx context.Context, chunk *change.Chunk) error {
	for _, row := range w.rows {
		hasSnapshot := slices.ContainsFunc(chunk.Snapshots, func(snapshot change.Snapshot) bool { return snapshot.Shard == row.Shard })
		if !hasSnapshot || !chunk.Range.Contains(row.Key) {
			return failure.New(failure.Invalid, "row %q of shard %d is outside the chunk", row.Key, row.Shard)
		}
	}
	return w.store.commit(ctx, change.ListTargets(chunk.Snapshots), func() error {
		isNew, err := w.store.state.ApplyChunk(chunk)
		if isNew {
			for _, row := range w.rows {
				w.store.storeRow(row, func(stored change.Version) bool { return change.PassesGuard(row.Version, stored) })
			}
		}
		return err
	})
}

func (w *chunkWriter) Close() { w.rows = nil }

// Repair implements change.Sink.
func (s *Store) Repair(ctx context.Context, patch *change.Patch) error {
	return s.commit(ctx, change.ListTargets(patch.Snapshots), func() error {
		return s.state.ApplyPatch(patch, func(row *change.Row, replaces func(change.Version) bool) {
			s.storeRow(s.copyRow(*row), replaces)
		})
	})
}

// Reset implements change.Sink.
func (s *Store) Reset(ctx context.Context, reset *change.Reset) error {
	return s.commit(ctx, nil, func() error {
		err := s.state.ApplyReset(reset)
		if err == nil && reset.Action == change.ActionStop {
			s.log.isRetained = false // The leader of a stopped rowstore table does this by itself.
		}
		if err == nil && reset.Discard {
			for _, replica := range s.replicas {
				replica.rows.Clear(false)
			}
		}
		return err
	})
}

// AddReceipts implements change.Store.
func (s *Store) AddReceipts(ctx context.Context, page *change.ReceiptPage) error {
	return s.commit(ctx, change.ListTargets(page.Snapshots), func() error {
		err := s.state.ApplyReceipts(page)
		if err == nil {
			for _, receipt := range page.Receipts {
				s.storeReceipt(receipt)
			}
		}
		return err
	})
}

// CollectTombstones raises each shard's floor to its checkpoint, deletes the tombstones through it (R4),
// and returns how many it deleted from the first replica.
func (s *Store) CollectTombstones() (collectedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limits := map[int]change.Version{}
	for i := range s.state.Shards {
		shard := &s.state.Shards[i]
		limits[shard.Shard] = s.state.RaiseFloor(shard, s.state.GetCheckpoint(shard))
	}
	for _, replica := range s.replicas {
		for _, row := range slices.Collect(replica.iterate(change.KeyRange{})) {
			if row.Deleted && !limits[row.Shard].Less(row.Version) {
				replica.rows.Delete(row.Key)
				if replica.index == 0 {
					collectedCount++
				}
			}
		}
	}
	return collectedCount
}
