package tabledef

import (
	"context"
	_ "embed"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

//go:embed partition.sql
var PartitionScript string

const followPartitionsQuery = "SELECT {meta}.follow_partitions($1)"

// FollowPartitions starts the repair of the rows that a partition has brought or taken away. It does nothing for
// plain tables. The caller may hold a connection of the sink's pool.
func FollowPartitions(ctx context.Context, s *meta.Store, bound *meta.Binding) error {
	if !hasPartitionedTable(bound) {
		return nil
	}
	return s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		var fault *string
		err := connection.QueryRow(ctx, s.Expand(followPartitionsQuery), listKeyExpressions(bound)).Scan(&fault)
		if fault == nil {
			return err
		}
		return failure.New(failure.Halted, "table %s of %s %s", bound.Table.QuotedName(), s.Name, *fault)
	})
}

func hasPartitionedTable(bound *meta.Binding) bool {
	return slices.ContainsFunc(bound.Tables, func(table *meta.Binding) bool { return table.Table.PartitionKey != "" })
}

// listKeyExpressions returns the argument of followPartitionsQuery.
func listKeyExpressions(bound *meta.Binding) (expressions []string) {
	for _, table := range bound.Tables {
		expressions = append(expressions, table.BuildKeyExpression("stored"))
	}
	return expressions
}
