package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// DecodeUpdateWithoutValues returns the reader's record for an update of key whose WAL record lacks a TOAST value.
func (s *Store) DecodeUpdateWithoutValues(ctx context.Context, key []byte, transactionID uint32) (record change.Record, err error) {
	err = s.binder.connectBound(ctx, s.pools.sink, func(_ *pgx.Conn, bound *binding) error {
		session, err := newTailSession(ctx, s, bound, 0, nil)
		if err != nil {
			return err
		}
		session.transactionID, session.epochs[0] = transactionID, change.InitialEpoch
		return session.setRow(ctx, &record, pgtable.Change{Key: key, UnchangedColumns: []int{0}}, 1)
	})
	return record, err
}
