package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/schema"
)

// limitSequences keeps the source's sequences below the shards' ranges, and returns the statements that lift the limits.
func limitSequences(ctx context.Context, connection *pgx.Conn, table *pgtable.Table) (undo []string, err error) {
	for _, column := range table.Columns {
		if column.Sequence == "" {
			continue
		}
		var maximum int64
		if err := connection.QueryRow(ctx, "SELECT seqmax FROM pg_sequence WHERE seqrelid = $1::text::regclass", column.Sequence).Scan(&maximum); err != nil {
			return nil, err
		}
		if limit := column.GetSequenceLimit(); maximum > limit {
			if _, err := connection.Exec(ctx, fmt.Sprintf("ALTER SEQUENCE %s MAXVALUE %d", column.Sequence, limit)); err != nil {
				return nil, err
			}
			undo = append(undo, fmt.Sprintf("%s%s MAXVALUE %d", alterSequence, column.Sequence, maximum))
		}
	}
	return undo, nil
}

const alterSequence = "ALTER SEQUENCE IF EXISTS "

// findUnusedRange returns the values that a new table of shard may issue for a column of s, the total table.
// An earlier table of a shard may have issued part of the range.
func (s *Store) findUnusedRange(ctx context.Context, column *pgtable.Column, shard int) (pgtable.SequenceRange, error) {
	values := column.GetSequenceRange(shard, s.options.ShardCount)
	if cellType := column.GetCellType(); cellType != schema.Int64 && cellType != schema.Decimal {
		return values, nil
	}
	err := s.connectBound(ctx, s.applicationPool, func(connection *pgx.Conn, bound *binding) error {
		// The search may scan the table. It is needed only if the limit predates this split, because an earlier one had a cutover.
		var hadCutover bool
		err := connection.QueryRow(ctx, s.expand(`SELECT seqmax = $2 AND NOT EXISTS (SELECT FROM {meta}.store, unnest(undo) statement WHERE starts_with(statement, $3))
			FROM pg_sequence WHERE seqrelid = $1::text::regclass`), column.Sequence, column.GetSequenceLimit(), alterSequence+column.Sequence+" ").Scan(&hadCutover)
		if err != nil || !hadCutover && column.Name != bound.Table.PrimaryKey[0] {
			return err
		}
		query := fmt.Sprintf("SELECT coalesce(max(%[1]s)::int8 + 1, $1) FROM %[2]s WHERE %[1]s BETWEEN $1::int8 AND $2::int8", pgtable.Quote(column.Name), bound.Table.QuotedName())
		return connection.QueryRow(ctx, query, values.First, values.Last).Scan(&values.First)
	})
	return values, err
}
