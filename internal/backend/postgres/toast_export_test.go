package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// DecodeUpdateWithoutValues returns the reader's record for an update of key whose WAL record lacks a TOAST value.
func (s *logTable) DecodeUpdateWithoutValues(ctx context.Context, key []byte, transactionID uint32) (record change.Record, err error) {
	err = s.base.Binder.ConnectBound(ctx, s.base.Pools.Sink, func(_ *pgx.Conn, bound *meta.Binding) error {
		session, err := capture.NewTailSession(ctx, s.LogTailer, bound, 0, nil)
		if err != nil {
			return err
		}
		session.TransactionID, session.Epochs[0] = transactionID, change.InitialEpoch
		return session.SetRow(ctx, &record, pgtable.Change{Key: key, UnchangedColumns: []int{0}}, 1)
	})
	return record, err
}
