package postgres

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/seqrange"
)

// SaveSequenceCheckpoints is a step of CollectGarbageContinuously.
func SaveSequenceCheckpoints(ctx context.Context, store Store) error {
	return seqrange.SaveSequenceCheckpoints(ctx, store.getTable().base)
}
