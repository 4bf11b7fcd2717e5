package postgres

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/rowapi"
)

// DropExpiredReceipts is the step of CollectGarbageContinuously that follows an abort.
func DropExpiredReceipts(ctx context.Context, store Store) error {
	return rowapi.DropExpiredReceipts(ctx, store.getTable().base)
}
