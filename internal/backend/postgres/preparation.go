package postgres

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/prepare"
)

// AddShardKeys gives each co-located table that lacks the shard key that column, and fills it. Total must not be nil.
func (c *Cluster) AddShardKeys(ctx context.Context, options prepare.Options) (prepare.Result, error) {
	return prepare.Run(ctx, c.base.Total, options)
}
