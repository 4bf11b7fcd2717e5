package migrate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// longTransactionAge is how long a transaction has to last before a migration avoids its table.
const longTransactionAge = time.Second

// lockHolder is a transaction that keeps ALTER TABLE from a store's table, as a report or a dump does.
//
// The streams wait from the source's change of a column until the last write side's. So the source is not altered while
// such a transaction is known to run long there.
type lockHolder struct {
	store *meta.Store
	// processID is 0 for a prepared transaction.
	processID int
}

func (h *lockHolder) Error() string {
	return fmt.Sprintf("a long transaction, of process %d, holds the table of %s, and the streams would wait for it: "+
		"run the migration again once it has ended", h.processID, h.store.Name)
}

// lockHoldersQuery selects the holders of the tables $1, among the virtual transactions $2 unless that is NULL.
// It leaves out process $3, and the lock of a vacuum, which ALTER TABLE cancels if it is automatic.
const lockHoldersQuery = `SELECT array_agg(virtualtransaction), coalesce(min(pid), 0) FROM pg_locks
	WHERE relation IN (SELECT to_regclass(name) FROM unnest($1::text[]) name)
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND granted AND mode <> 'ShareUpdateExclusiveLock' AND (virtualtransaction = ANY($2)) IS NOT FALSE AND pid IS DISTINCT FROM $3`

// requireNoLockHolder returns Unavailable if waitForLockHolders finds one.
func requireNoLockHolder(ctx context.Context, stores []*meta.Store, timeout time.Duration) error {
	holders, err := waitForLockHolders(ctx, stores, timeout)
	if len(holders) > 0 {
		return failure.New(failure.Unavailable, "%v", holders[0])
	}
	return err
}

// waitForLockHolders waits until the transactions that now hold the tables of stores have ended.
// It returns one that has outlasted timeout for each store that has any.
func waitForLockHolders(ctx context.Context, stores []*meta.Store, timeout time.Duration) ([]*lockHolder, error) {
	return waitForOtherLockHolders(ctx, stores, timeout, 0)
}

func waitForOtherLockHolders(ctx context.Context, stores []*meta.Store, timeout time.Duration, ownProcessID uint32) ([]*lockHolder, error) {
	const pollInterval = 50 * time.Millisecond
	// transactions is nil for a store before its first query.
	holders, transactions := make([]*lockHolder, len(stores)), make([][]string, len(stores))
	for index, store := range stores {
		holders[index] = &lockHolder{store: store}
	}
	for deadline := (time.Time{}); ; {
		isLast := !deadline.IsZero() && time.Now().After(deadline)
		err := forEachByDatabase(stores, func(i int, s *meta.Store) error {
			if holders[i] == nil {
				return nil
			}
			err := connectInDatabase(ctx, s, func(connection *pgx.Conn) error {
				return connection.QueryRow(ctx, lockHoldersQuery, s.ListTableNames(), transactions[i], ownProcessID).
					Scan(&transactions[i], &holders[i].processID)
			})
			if len(transactions[i]) == 0 {
				holders[i] = nil
			}
			return err
		})
		remaining := slices.DeleteFunc(slices.Clone(holders), func(holder *lockHolder) bool { return holder == nil })
		if err != nil || len(remaining) == 0 || isLast {
			return remaining, err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(timeout)
		}
		if err := wait.SleepOrFail(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}
