package postgres

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
)

// MirrorPartitions is a step of tabledef.MirrorPartitionsContinuously.
func MirrorPartitions(ctx context.Context, store Store) error {
	return tabledef.MirrorPartitions(ctx, store.getTable().base)
}
