package postgres

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/change"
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
	err = s.update(ctx, s.shards, func(t *transaction) (err error) {
		result, err = t.state.ApplyJoin(join)
		return err
	})
	return result, err
}

// updateRows is update for a change that returns rows to store. It retries a uniqueness conflict once, without the rows that can cause a false one.
func (s *Store) updateRows(ctx context.Context, shards []int, modify func(*transaction) ([]change.Row, error)) error {
	attempt := func(isRetry bool) error {
		return s.update(ctx, shards, func(t *transaction) error {
			rows, err := modify(t)
			if err == nil && isRetry {
				err = s.removeStaleConflicts(ctx, t, rows)
			}
			if err != nil {
				return err
			}
			return t.queueRows(rows, isRetry)
		})
	}
	err := attempt(false)
	if isUniqueViolation(err) {
		err = attempt(true)
	}
	return err
}

// Apply implements change.Sink.
func (s *Store) Apply(ctx context.Context, batch *change.Batch) (result change.BatchResult, err error) {
	err = s.updateRows(ctx, s.listLogShards(batch.Log), func(t *transaction) (rows []change.Row, err error) {
		rows = make([]change.Row, 0, len(batch.Records))
		indexes, receipts := make(map[string]int, len(batch.Records)), receiptMap{}
		result, err = t.state.ApplyBatch(batch, func(record *change.Record) {
			if receipt, hasReceipt := record.GetReceipt(); hasReceipt && s.hasLog() {
				receipts.add(receipt)
			}
			if !record.IsRow() {
				return
			}
			row := record.ToRow()
			if index, isRepeated := indexes[string(row.Key)]; isRepeated {
				rows[index] = row
			} else {
				indexes[string(row.Key)], rows = len(rows), append(rows, row)
			}
		})
		if err != nil {
			return nil, err
		}
		s.isIncomplete.Store(!t.state.IsComplete())
		t.queueReceipts(t.batch, absolutePositions, receipts)
		return rows, nil
	})
	return result, err
}

// Repair implements change.Sink.
func (s *Store) Repair(ctx context.Context, patch *change.Patch) error {
	if err := s.waitUntilPassed(ctx, change.ListTargets(patch.Snapshots)); err != nil {
		return err
	}
	return s.retryAfterLoadEnd(ctx, func() error {
		return s.updateRows(ctx, s.shards, func(t *transaction) ([]change.Row, error) {
			keys := make([][]byte, len(patch.Rows))
			for i := range patch.Rows {
				keys[i] = patch.Rows[i].Key
			}
			versions, _ := queueVersionRead(t.batch, t.selectVersions, keys)
			if err := t.flush(ctx); err != nil {
				return nil, err
			}
			var rows []change.Row
			err := t.state.ApplyPatch(patch, func(row *change.Row, replaces func(change.Version) bool) {
				if replaces(versions.get(row.Key, false)) {
					rows = append(rows, *row)
				}
			})
			if err == nil {
				err = s.requireLoadEnd(ctx, t)
			}
			return rows, err
		})
	})
}

// Reset implements change.Sink.
func (s *Store) Reset(ctx context.Context, reset *change.Reset) error {
	return s.update(ctx, s.shards, func(t *transaction) error {
		err := t.state.ApplyReset(reset)
		if err == nil && reset.Discard {
			t.markReplicated()
			t.batch.Queue(s.expand("TRUNCATE {table}, {meta}.row_version", "{table}", t.Table.QuotedName()))
		}
		return err
	})
}

// AddReceipts implements change.Store.
func (s *Store) AddReceipts(ctx context.Context, page *change.ReceiptPage) error {
	if err := s.waitUntilPassed(ctx, change.ListTargets(page.Snapshots)); err != nil {
		return err
	}
	return s.update(ctx, s.shards, func(t *transaction) error {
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
	return s.update(ctx, shards, func(t *transaction) error {
		for _, owner := range released {
			t.state.ApplyRelease(owner)
		}
		return nil
	})
}
