package tabledef

import (
	"context"
	_ "embed"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

//go:embed partition.sql
var PartitionScript string

const followPartitionsQuery = "SELECT {meta}.follow_partitions($1)"

// FollowPartitions starts the repair of the rows that a partition has brought or taken away. It does nothing for a
// plain table. The caller may hold a connection of the sink's pool.
func FollowPartitions(ctx context.Context, s *meta.Store, bound *meta.Binding) error {
	if bound.Table.PartitionKey == "" {
		return nil
	}
	return s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		var fault *string
		err := connection.QueryRow(ctx, s.Expand(followPartitionsQuery), bound.BuildKeyExpression("stored")).Scan(&fault)
		if fault == nil {
			return err
		}
		return failure.New(failure.Halted, "table %s of %s %s", bound.Table.QuotedName(), s.Name, *fault)
	})
}
