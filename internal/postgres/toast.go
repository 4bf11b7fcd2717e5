package postgres

import (
	"bytes"
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/wait"
)

// toastReader supplies the TOAST values that an update left unchanged, and that its WAL record therefore lacks. Such
// updates exist only from a table's first TOAST value until widen_replica_identity has run, or if it cannot use FULL.
type toastReader struct {
	store *Store
	bound *binding
}

// isVisibleQuery takes the low 32 bits of the id of a committed transaction.
const isVisibleQuery = `SELECT pg_visible_in_snapshot(
	(next_id + (($1 - next_id + 2147483648) & 4294967295) - 2147483648)::text::xid8, snapshot)
	FROM pg_current_snapshot() snapshot, LATERAL (SELECT pg_snapshot_xmax(snapshot)::text::int8) ids(next_id)`

// completeValue returns the whole value of an update by the given transaction, or isSuperseded if a later change, which
// the log has too, has replaced the row. If it can prove neither, it drops the slot, so that the sinks are repaired.
func (r toastReader) completeValue(
	ctx context.Context,
	update pgtable.Change,
	transactionID uint32,
) (value []byte, isSuperseded bool, err error) {
	stored, writerID, err := r.readRowAfter(ctx, update.Key, transactionID)
	if err != nil || writerID == 0 {
		return nil, true, err
	}
	cells, err := r.bound.Schema.DecodeCells(nil, update.Key, update.Value)
	if err != nil {
		return nil, false, err
	}
	storedCells, err := r.bound.Schema.DecodeCells(nil, update.Key, stored)
	if err != nil {
		return nil, false, err
	}
	for _, index := range update.UnchangedColumns {
		cells[index] = storedCells[index]
	}
	// A subtransaction's id is above that of its transaction.
	switch distance := int32(writerID - transactionID); {
	case distance < 0 || !bytes.Equal(r.bound.Schema.AppendValue(nil, cells), stored):
		return nil, true, nil
	case distance == 0:
		return stored, false, nil
	}
	// The writer is a subtransaction of the update, or a later transaction that may have changed only the TOAST values.
	err = logHead{r.store, r.store.applicationPool}.execute(ctx, "SELECT {meta}.drop_slot()")
	if err == nil {
		err = failure.New(
			failure.Truncated,
			"the log of %s lacks a TOAST value of row %s",
			r.store.name,
			r.bound.Schema.FormatKey(update.Key),
		)
	}
	return nil, false, err
}

// readRowAfter returns a row's value and xmin, or 0 if there is no row, once a committed transaction is visible.
func (r toastReader) readRowAfter(
	ctx context.Context,
	key []byte,
	transactionID uint32,
) (value []byte, writerID uint32, err error) {
	const pollInterval = 10 * time.Millisecond
	for {
		var isVisible bool
		err = r.store.connect(ctx, r.store.applicationPool, func(connection *pgx.Conn) error {
			batch, keys := &pgx.Batch{}, [][]byte{key}
			batch.Queue("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
			batch.Queue(isVisibleQuery, int64(transactionID)).
				QueryRow(func(row pgx.Row) error { return row.Scan(&isVisible) })
			values, err := r.bound.queueRowRead(batch, r.bound.selectRows, keys)
			if err != nil {
				return err
			}
			live, err := r.bound.queueLiveRowRead(batch, keys)
			if err != nil {
				return err
			}
			batch.Queue("COMMIT")
			err = connection.SendBatch(ctx, batch).Close()
			value, writerID = values[string(key)], live.rows[string(key)].writerID
			return err
		})
		if err == nil && !isVisible {
			err = wait.SleepOrFail(ctx, pollInterval)
		}
		if err != nil || isVisible {
			return value, writerID, err
		}
	}
}
