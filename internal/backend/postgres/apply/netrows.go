package apply

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// maxPreviousRowCount bounds the rows that are in memory to complete partial updates. Each has a TOAST value.
const maxPreviousRowCount = 64

// reduceChanges returns the last row or tombstone of each key in the first count of changes.
//
// It completes a partial update from the key's previous row. Where the sink is not known to have that row, the key's
// range is being copied or repaired, and the update is skipped: a later record has the whole row.
func reduceChanges(
	ctx context.Context, w *rowWriter, changes []*change.Record,
) (rows []change.Row, count int, err error) {
	keys, count := listPartiallyUpdatedKeys(w.State.State, changes)
	previousValues, err := readCurrentValues(ctx, w, keys)
	if err != nil {
		return nil, 0, err
	}
	rows = make([]change.Row, 0, count)
	indexes := make(map[string]int, count)
	for _, record := range changes[:count] {
		row := record.ToRow()
		index, isRepeated := indexes[string(row.Key)]
		if record.IsPartialUpdate() {
			previous, isLive := previousValues[string(row.Key)]
			if isRepeated {
				previous, isLive = rows[index].Value, !rows[index].Deleted
			}
			if !isLive {
				continue
			}
			row.Value, err = w.FindTable(row.Key).CopyColumns(row.Key, row.Value, previous, record.KeptColumns)
			if err != nil {
				return nil, 0, err
			}
		}
		w.SetPlain(row.Key, !row.Deleted && !record.Outcome.IsApplied())
		if isRepeated {
			rows[index] = row
		} else {
			indexes[string(row.Key)], rows = len(rows), append(rows, row)
		}
	}
	return rows, count, nil
}

// listPartiallyUpdatedKeys returns at most maxPreviousRowCount keys: those in copied ranges that have a partial update
// in the first count of changes.
func listPartiallyUpdatedKeys(state *change.State, changes []*change.Record) (keys [][]byte, count int) {
	isListed := map[string]bool{}
	for i, record := range changes {
		if !record.IsPartialUpdate() || isListed[string(record.Key)] ||
			!record.IsReference() && !state.FindShard(record.Shard).Copied.Contains(record.Key) {
			continue
		}
		if len(keys) == maxPreviousRowCount {
			return keys, i
		}
		keys, isListed[string(record.Key)] = append(keys, record.Key), true
	}
	return keys, len(changes)
}

// readCurrentValues returns the value of each of keys that has a held row, or else a stored one.
func readCurrentValues(ctx context.Context, w *rowWriter, keys [][]byte) (map[string][]byte, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	values, err := queueStoredValueRead(w.Transaction, keys)
	if err != nil {
		return nil, err
	}
	query := w.store.Expand("SELECT key, value FROM {meta}.held_row WHERE " + isAnyRowHeld + " AND key = ANY($1)")
	w.Batch.Queue(query, keys).Query(func(rows pgx.Rows) error {
		var key, value []byte
		_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
			values[string(key)] = value
			return nil
		})
		return err
	})
	return values, w.Flush(ctx)
}

// queueStoredValueRead returns a map that has the value of each of keys that has a row, once t's batch has run.
func queueStoredValueRead(t *meta.Transaction, keys [][]byte) (map[string][]byte, error) {
	values := make(map[string][]byte, len(keys))
	for table, tableKeys := range t.PartitionKeysByTable(keys) {
		if err := table.QueueRowReadInto(values, t.Batch, table.SeekRows, tableKeys); err != nil {
			return nil, err
		}
	}
	return values, nil
}
