package capture

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// toastReader supplies the TOAST values that an update left unchanged, and that its WAL record therefore lacks. Such
// updates exist in a table that has few TOAST values, or that cannot use REPLICA IDENTITY FULL.
type toastReader struct {
	store *meta.Store
	bound *meta.Binding
	cache *lookupCache
}

const (
	// lookupCost allows 300 lookups a second, which take about a tenth of the reader's time.
	lookupCost = time.Second / 300
	// A row whose lookups are all superseded reaches no sink, so few of those are allowed.
	supersededLookupCost = time.Second
	maxLookupDebt        = 3 * time.Second
)

// lookupBudget decides when a toastReader's lookups cost more than logging every old row would.
type lookupBudget struct {
	// paidTime is when the lookups so far are paid for.
	paidTime    time.Time
	isExhausted atomic.Bool
}

func (b *lookupBudget) addLookup(isSuperseded, hasOwnWriter bool) {
	cost := lookupCost
	if isSuperseded {
		cost = supersededLookupCost
	}
	debt := max(time.Until(b.paidTime), 0) + cost
	// A provisional record would cost a repair if the reader were far behind.
	if b.paidTime = time.Now().Add(debt); debt > maxLookupDebt || !isSuperseded && !hasOwnWriter {
		b.isExhausted.Store(true)
	}
}

// storedRow is a row as the table has it now. value is nil if there is none.
type storedRow struct {
	value    []byte
	writerID uint32
	// epoch is that of the row's shard.
	epoch uint32
	// readLSN is the end of the WAL after the read.
	readLSN  pglogrepl.LSN
	snapshot transactionSnapshot
}

// findUpdatedRow returns the row that has the values of an update by the given transaction, or isSuperseded if a later
// change, which the log has too, has replaced it. If the row has another writer, provisionalQueue must decide that.
func (r toastReader) findUpdatedRow(
	ctx context.Context,
	update pgtable.Change,
	transactionID uint32,
) (stored storedRow, isSuperseded bool, err error) {
	if stored, err = r.readRowAfter(ctx, update.Key, transactionID); err != nil || stored.writerID == 0 {
		return stored, true, err
	}
	updated, err := r.bound.CopyColumns(update.Key, update.Value, stored.value, update.UnchangedColumns)
	if err != nil {
		return stored, false, err
	}
	// Another xmin proves no later record, because a move between partitions or a rewrite of the table logs none.
	return stored, !bytes.Equal(updated, stored.value), nil
}

// readRowAfter returns a row once a committed transaction is visible.
func (r toastReader) readRowAfter(ctx context.Context, key []byte, transactionID uint32) (stored storedRow, err error) {
	const pollInterval = 10 * time.Millisecond
	if cached, isCached := r.cache.findRow(key, transactionID); isCached {
		return cached, nil
	}
	r.cache.removeRow(key)
	for {
		err = r.store.Pools.Connect(ctx, r.store.Pools.Application, func(connection *pgx.Conn) error {
			batch, keys := &pgx.Batch{}, [][]byte{key}
			batch.Queue("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
			batch.Queue(snapshotQuery).QueryRow(stored.snapshot.scanRow)
			values, err := r.bound.QueueRowRead(batch, r.bound.SelectRows, keys)
			if err != nil {
				return err
			}
			live, err := r.bound.QueueLiveRowRead(batch, keys)
			if err != nil {
				return err
			}
			const query = "SELECT pg_current_wal_insert_lsn()::text, coalesce(min(epoch), 0) FROM {meta}.ownership WHERE shard = $1"
			batch.Queue(r.store.Expand(query), r.bound.ComputeShard(key)).
				QueryRow(func(row pgx.Row) error { return row.Scan(&stored.readLSN, &stored.epoch) })
			batch.Queue("COMMIT")
			err = connection.SendBatch(ctx, batch).Close()
			stored.value, stored.writerID = values[string(key)], live.Rows[string(key)].WriterID
			return err
		})
		isVisible := stored.snapshot.isVisible(transactionID)
		if err == nil && !isVisible {
			err = wait.SleepOrFail(ctx, pollInterval)
		}
		if err != nil || isVisible {
			return stored, err
		}
	}
}
